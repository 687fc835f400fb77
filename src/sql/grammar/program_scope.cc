#include "sql/grammar/program_scope.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "types/collation.h"

namespace twinleaf::sql {
namespace {

std::string MakeScopeKey(ProgramScope::NameKind kind, std::string_view name) {
  return static_cast<char>(kind) + ConvertCase(name, LetterCase::kLower, kDefaultCollation);
}

std::string CreatePlanKey() {
  static std::atomic<uint64_t> last_number = 0;
  // No other kind of key starts with this control character.
  return fmt::format("\x1d{:x}", ++last_number);
}

}  // namespace

bool ProgramScope::Declare(NameKind kind, std::string_view name, size_t index) {
  return blocks_.back().emplace(MakeScopeKey(kind, name), static_cast<uint32_t>(index)).second;
}

bool ProgramScope::DeclareVariable(ProgramVariable variable) {
  program_.variables.push_back(std::move(variable));
  return Declare(NameKind::kVariable, program_.variables.back().name,
                 program_.variables.size() - 1);
}

bool ProgramScope::DeclareCondition(std::string_view name, ConditionValue value) {
  conditions_.push_back(std::move(value));
  return Declare(NameKind::kCondition, name, conditions_.size() - 1);
}

bool ProgramScope::DeclareCursor(std::string_view name, EmbeddedStatement query) {
  program_.cursors.push_back(std::move(query));
  return Declare(NameKind::kCursor, name, program_.cursors.size() - 1);
}

std::optional<uint32_t> ProgramScope::FindIndex(NameKind kind, std::string_view name) const {
  const std::string key = MakeScopeKey(kind, name);
  for (auto block = blocks_.rbegin(); block != blocks_.rend(); ++block) {
    if (const auto found = block->find(key); found != block->end()) return found->second;
  }
  return std::nullopt;
}

const ConditionValue* ProgramScope::FindCondition(std::string_view name) const {
  const std::optional<uint32_t> index = FindIndex(NameKind::kCondition, name);
  return index ? &conditions_[*index] : nullptr;
}

ExpressionPointer ProgramScope::MakeTarget(std::string_view name) const {
  const std::optional<uint32_t> slot = FindIndex(NameKind::kVariable, name);
  if (!slot) return nullptr;
  return std::make_shared<const Expression>(Expression{.kind = Expression::Kind::kParameter,
                                                       .variable_slot = slot,
                                                       .text = std::string(variable_collation_),
                                                       .name = std::string(name),
                                                       .type = program_.variables[*slot].type});
}

ExpressionPointer ProgramScope::MakeOperand(std::string_view name) {
  const ExpressionPointer target = MakeTarget(name);
  if (target == nullptr) return nullptr;
  auto operand = std::make_shared<Expression>(*target);
  const uint32_t slot = operand->variable_slot.value_or(0);
  operand->parameter_index = std::ranges::find(operand_slots_, slot) - operand_slots_.begin();
  if (operand->parameter_index == operand_slots_.size()) operand_slots_.push_back(slot);
  return operand;
}

PlanInputs ProgramScope::TakeInputs() {
  return {std::exchange(operand_slots_, {}), CreatePlanKey()};
}

}  // namespace twinleaf::sql
