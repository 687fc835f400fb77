#include "aggregator/programs/routine_frame.h"

#include <utility>

#include "aggregator/statements/planned_statement.h"
#include "base/check.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {

RoutineFrame::RoutineFrame(std::shared_ptr<const ddl::CompiledRoutine> routine, Session* session)
    : routine_(std::move(routine)),
      session_(*session),
      caller_(session->programs().frame),
      values_(routine_->variable_types.size()) {}

RoutineFrame::~RoutineFrame() { ResizeCharge(0).IgnoreError(); }

Status RoutineFrame::ResizeCharge(size_t size) {
  if (size == charged_size_) return OkStatus();
  MessageMemory& memory = session_.programs().memory;
  TL_RETURN_IF_ERROR(memory.Resize(memory.size() - charged_size_ + size));
  charged_size_ = size;
  return OkStatus();
}

Row RoutineFrame::CopyParameters(const sql::PlanInputs& inputs) const {
  Row parameters;
  parameters.reserve(inputs.variable_slots.size());
  for (const uint32_t slot : inputs.variable_slots) parameters.push_back(values_[slot]);
  return parameters;
}

void RoutineFrame::ClearVariable(uint32_t slot) {
  ResizeCharge(charged_size_ - std::exchange(values_[slot], {}).GetHeapSize()).IgnoreError();
}

Status RoutineFrame::AssignVariable(uint32_t slot, TypedValue source) {
  ClearVariable(slot);
  TL_ASSIGN_OR_RETURN(Value value,
                      ConvertForVariable(std::move(source), routine_->variable_types[slot],
                                         routine_->program->variables[slot].name, session_));
  values_[slot] = std::move(value);
  Status status = ChargeMemory(values_[slot].GetHeapSize());
  if (!status.ok()) values_[slot] = {};
  return status;
}

StatusOr<Value> ConvertForVariable(TypedValue source, const DataType& type, std::string_view name,
                                   Session& session) {
  if (source.value.is_null()) return Value::Null();
  const SessionSettings& settings = session.settings();
  ConversionContext context{
      .time_zone = settings.time_zone,
      .statement_time = type.IsTemporal() ? session.GetStatementTime() : WallTime(),
      .strict = settings.plan.is_strict,
      .allow_zero_dates = settings.allows_zero_dates,
      .allow_zero_date_parts = settings.allows_zero_date_parts};
  TL_RETURN_IF_ERROR(AssignToColumn(source.type, type, {name}, context, &source.value));
  session.evaluation().warnings.Append(context.warnings);
  return std::move(source.value);
}

Status AssignToTarget(const sql::Expression& target, TypedValue source, Session& session) {
  if (!target.variable_slot) {
    return session.SetUserVariable(
        target.name,
        ConvertForUserVariable(source.value, source.type, session.settings().time_zone),
        source.type);
  }
  RoutineFrame* frame = session.programs().frame;
  TL_CHECK(frame != nullptr, "variable {}", target.name);
  return frame->AssignVariable(*target.variable_slot, std::move(source));
}

}  // namespace twinleaf::aggregator
