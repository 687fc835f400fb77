#include "expression/call_cost.h"

#include <algorithm>
#include <map>

#include "base/errors.h"
#include "base/node_memory.h"
#include "expression/expression.h"
#include "types/conversion.h"

namespace twinleaf::expression {
namespace {

constexpr uint64_t kBytesPerWorkUnit = 4;
constexpr uint64_t kRegexCallWork = 4096;
// A function builds its result in a string, which can have spare capacity, and copies it.
constexpr size_t kMemoryPerByte = 2;
constexpr size_t kRegexMemoryPerByte = 6;
constexpr size_t kRegexMemoryPerSet = 8192;
constexpr size_t kJsonMemoryPerByte = 16;
constexpr size_t kJsonMemoryPerContainer = 80;
constexpr uint64_t kJsonWorkPerByte = 6;
constexpr size_t kMaxShortResultSize = size_t{256} << 10;

uint64_t GetTextSize(const Value& value) {
  const bool has_text = value.kind() == ValueKind::kString || value.kind() == ValueKind::kJson;
  return has_text ? value.GetString().size() : 0;
}

// Returns the size of the result of SPACE(count), REPEAT(text, count) or LPAD(text, count, unit).
uint64_t GetRepeatedSize(RowView arguments) {
  const int64_t count = arguments[arguments.size() == 1 ? 0 : 1].GetInt();
  const uint64_t unit_size = arguments.size() == 2 ? GetTextSize(arguments[0]) : 1;
  const uint64_t size = std::clamp<int64_t>(count, 0, kMaxStringSize + 1) * unit_size;
  return size > kMaxStringSize ? 0 : size;
}

// Returns whether `pattern` may have a lookaround, an atomic group or a possessive quantifier.
bool DiscardsBacktrackingState(std::string_view pattern) {
  constexpr std::string_view kTokens[] = {"(?=", "(?!", "(?>", "(?<", "*+", "++", "?+", "}+"};
  return std::ranges::any_of(kTokens, [&](std::string_view token) {
    return pattern.find(token) != std::string_view::npos;
  });
}

// Arrays and objects of a few bytes take more memory than kJsonMemoryPerByte allows for.
size_t EstimateJsonMemory(size_t text_size, RowView arguments) {
  const size_t usual_size = text_size * kJsonMemoryPerByte;
  size_t container_count = 0;
  for (const Value& argument : arguments) {
    if (GetTextSize(argument) < kMaxShortResultSize) continue;
    container_count += std::ranges::count_if(argument.GetString(),
                                             [](char byte) { return byte == '[' || byte == '{'; });
  }
  return std::max(usual_size, usual_size / 2 + container_count * kJsonMemoryPerContainer);
}

// Fails the first long step, and many short ones.
class ShortEvaluationHost final : public EvaluationHost {
 public:
  Status ReportWork(uint64_t work) override {
    constexpr uint64_t kMaxWork = 1 << 20;
    return (total_work_ += work) <= kMaxWork ? OkStatus()
                                             : MakeErrorFromText(errors::kInterrupted, "");
  }
  Status RunLongStep(size_t /*memory_size*/, absl::FunctionRef<void()> /*step*/) override {
    return MakeErrorFromText(errors::kInterrupted, "");
  }
  std::shared_ptr<void>& GetRunState(const void* owner) override { return states_[owner]; }

 private:
  std::map<const void*, std::shared_ptr<void>> states_;
  uint64_t total_work_ = 0;
};

}  // namespace

CostModel GetCostModel(FunctionId id) {
  using enum FunctionId;
  // The first entry that contains `id` applies.
  static constexpr std::pair<FunctionSet, CostModel> kModels[] = {
      {kRegexFunctions, CostModel::kRegex},
      {{kJsonContains, kJsonContainsPath, kJsonExtract, kJsonOverlaps, kJsonSearch},
       CostModel::kJsonSearch},
      {kJsonFunctions | FunctionSet{kMemberOf}, CostModel::kJson},
      {{kRepeat, kSpace, kLpad, kRpad}, CostModel::kRepetition},
      {{kLike, kLocate, kInstr, kReplace, kSubstringIndex, kFindInSet}, CostModel::kSearch},
      {{kFulltextMatch, kFulltextRank}, CostModel::kFulltext},
  };
  for (const auto& [functions, model] : kModels) {
    if (functions.Contains(id)) return model;
  }
  return CostModel::kLinear;
}

StepCost EstimateCallCost(CostModel model, RowView arguments) {
  uint64_t size = model == CostModel::kRepetition ? GetRepeatedSize(arguments) : 0;
  for (const Value& argument : arguments) size += GetTextSize(argument);
  StepCost cost{size / kBytesPerWorkUnit, size * kMemoryPerByte};
  if (model == CostModel::kFulltext) cost.work = size;
  if (model == CostModel::kRegex) {
    const size_t set_count = CountCharacterSets(arguments[1].GetString());
    cost = {kRegexCallWork * (1 + set_count) + size,
            size * kRegexMemoryPerByte + set_count * kRegexMemoryPerSet};
    // ICU's step limit counts a run such as `.*` once, unless the match backtracks through it.
    if (DiscardsBacktrackingState(arguments[1].GetString())) {
      const uint64_t text_size = std::min(GetTextSize(arguments[0]), uint64_t{1} << 16);
      cost.work += text_size * text_size * GetTextSize(arguments[1]) / 256;
    }
    // Each character can be a match, and a replacement can repeat the whole text.
    if (arguments.size() > 2) cost.work += GetTextSize(arguments[0]) * GetTextSize(arguments[2]);
  }
  if (model == CostModel::kJson || model == CostModel::kJsonSearch) {
    cost = {size * kJsonWorkPerByte, EstimateJsonMemory(size, arguments)};
  }
  if (model == CostModel::kSearch || model == CostModel::kJsonSearch) {
    cost.work += GetTextSize(arguments[0]) * (size - GetTextSize(arguments[0])) / kBytesPerWorkUnit;
  }
  return cost;
}

StepCost EstimateConversionCost(const Value& value, bool parses_json) {
  if (parses_json) return EstimateCallCost(CostModel::kJson, {&value, 1});
  return {.work = GetTextSize(value) / kBytesPerWorkUnit};
}

Status ReserveResultMemory(size_t result_size, MemoryReservation& memory) {
  const size_t size = result_size * kMemoryPerByte;
  if (size < kMaxShortResultSize || size <= memory.size() || memory.TryResize(size + size / 16))
    return OkStatus();
  return MakeMemoryError("The result of a function", size);
}

size_t CountCharacterSets(std::string_view pattern) {
  size_t count = 0;
  for (size_t i = 0; i + 1 < pattern.size(); ++i) {
    if (pattern[i] == '\\') {
      ++i;
      if (pattern[i] == 'p' || pattern[i] == 'P') ++count;
    } else if (pattern[i] == '[') {
      ++count;
    }
  }
  return count;
}

Status EvaluateIfShort(const Expression& expression, EvaluationContext context, Value* result) {
  ShortEvaluationHost host;
  context.host = &host;
  return expression.Evaluate({}, context, result);
}

Value EvaluateShortConstant(const Expression& expression) {
  if (expression.HasAny(~0U)) return Value::Null();
  Value value;
  return EvaluateIfShort(expression, {}, &value).ok() ? value : Value::Null();
}

void CheckResultMemory(const Value& result, EvaluationContext& context) {
  const size_t size = result.GetHeapSize();
  if (size >= kMinCheckedResultSize &&
      IsMemoryBudgetExceeded(size <= kMaxShortResultSize ? MemoryPriority::kShort
                                                         : MemoryPriority::kLong)) {
    context.Fail(MakeMemoryError("The result of a function", size));
  }
}

}  // namespace twinleaf::expression
