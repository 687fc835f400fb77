#include "execution/frame.h"

#include <algorithm>
#include <limits>

#include "base/errors.h"
#include "execution/evaluation_host.h"
#include "execution/malformed_error.h"
#include "io/fiber.h"
#include "io/long_work.h"
#include "types/key_encoding.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kMinimumStackSpace = size_t{128} << 10;
constexpr uint32_t kMaxSubqueryDepth = 128;

struct SubqueryCache : OperatorState {
  Row arguments;
  const access::PartitionAccess* partition = nullptr;
  Value result;
};

bool IsNonzero(const Value& value) { return ConvertToDouble(value) != 0; }

}  // namespace

Frame::Frame(const FrameLayout& layout, StatementContext& statement, CallChannel& channel,
             bool is_single_call)
    : layout_(layout),
      evaluation_(*statement.evaluation),
      outer_subqueries_(evaluation_.subqueries),
      partition_count_(channel.partition_count()),
      max_recursion_depth_(statement.max_recursion_depth),
      is_single_call_(is_single_call),
      statement_(&statement),
      channel_(&channel),
      slots_(layout.slot_types.size()) {
  evaluation_.subqueries = this;
}

Frame::Frame(const FrameLayout& layout, expression::EvaluationContext& evaluation,
             access::ProgramContext& program, uint32_t partition_count,
             uint32_t max_recursion_depth)
    : layout_(layout),
      evaluation_(evaluation),
      outer_subqueries_(evaluation_.subqueries),
      partition_count_(partition_count),
      max_recursion_depth_(max_recursion_depth),
      program_(&program),
      slots_(layout.slot_types.size()) {
  evaluation_.subqueries = this;
  RestrictPartitions({0, program.GetPartitionCount()});
}

Status Frame::Compute(std::span<const plan::Computation> computations) {
  for (const plan::Computation& computation : computations) {
    TL_RETURN_IF_ERROR(Evaluate(computation.value, &slots_[computation.slot]));
  }
  return OkStatus();
}

void Frame::AppendKey(std::span<const plan::Slot> slots, std::string* key) {
  for (const plan::Slot slot : slots) {
    AppendKeyPart(slots_[slot], GetType(slot), SortOrder::kAscending, key);
  }
}

void Frame::AppendKey(std::span<const plan::SortKey> keys, std::string* key) {
  for (const plan::SortKey& part : keys) {
    AppendKeyPart(slots_[part.slot], GetType(part.slot),
                  part.is_descending ? SortOrder::kDescending : SortOrder::kAscending, key);
  }
}

void Frame::WriteSlots(std::span<const plan::Slot> slots, std::string* output) {
  ByteWriter writer(output);
  for (const plan::Slot slot : slots) WriteValue(slots_[slot], writer);
}

void Frame::ReadSlots(std::span<const plan::Slot> slots, ByteReader& reader) {
  for (const plan::Slot slot : slots) ReadValue(reader, &slots_[slot]);
}

Status Frame::ReportWork(uint64_t work) { return CheckInterrupt(work / kWorkPerRow); }

Status Frame::RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) {
  if (program_ != nullptr) return program_->RunLongStep(memory_size, step);
  if (statement_->long_work != nullptr) {
    return statement_->long_work->RunInterruptibleStep("A step of the statement", memory_size, step,
                                                       [this] { return CheckInterrupt(0); });
  }
  step();
  return OkStatus();
}

StatusOr<const io::Environment*> Frame::GetSpillEnvironment() {
  if (program_ != nullptr) return program_->GetSpillEnvironment();
  return statement_->long_work == nullptr ? nullptr : &statement_->long_work->environment();
}

Status Frame::CheckInterrupt(size_t row_count) {
  if (program_ != nullptr) return program_->CountComputedRows(row_count);
  return statement_->check_interrupt ? statement_->check_interrupt() : OkStatus();
}

Status Frame::EvaluateSubquery(uint32_t subquery_index, RowView arguments,
                               expression::EvaluationContext& /*context*/, Value* result) {
  if (subquery_index >= layout_.subqueries.size() ||
      layout_.subqueries[subquery_index].root == nullptr) {
    return MakeMalformedError("subquery reference");
  }
  const CompiledSubquery& subquery = layout_.subqueries[subquery_index];
  const access::PartitionAccess* partition = subquery.depends_on_partition ? partition_ : nullptr;
  std::unique_ptr<OperatorState>& state = GetState(subquery.state_index);
  if (const auto* cache = static_cast<const SubqueryCache*>(state.get());
      cache != nullptr && cache->partition == partition &&
      std::ranges::equal(cache->arguments, arguments)) {
    *result = cache->result;
    return OkStatus();
  }

  TL_RETURN_IF_ERROR(CheckStackSpace());
  if (subquery_depth_ == kMaxSubqueryDepth) {
    return MakeError(errors::kNestingTooDeep, "Subqueries are nested more than {} levels deep",
                     kMaxSubqueryDepth);
  }
  ++subquery_depth_;
  Value value;
  const Status status = RunSubquery(subquery, &value);
  --subquery_depth_;
  TL_RETURN_IF_ERROR(status);

  if (subquery.definition.is_deterministic) {
    if (state == nullptr) state = std::make_unique<SubqueryCache>();
    auto& cache = static_cast<SubqueryCache&>(*state);
    cache.arguments.assign(arguments.begin(), arguments.end());
    cache.partition = partition;
    cache.result = value;
  }
  *result = std::move(value);
  return OkStatus();
}

Status Frame::RunSubquery(const CompiledSubquery& subquery, Value* result) {
  using Kind = plan::Subquery::Kind;
  const plan::Subquery& definition = subquery.definition;
  if (definition.kind != Kind::kScalar) *result = Value::Bool(false);
  bool has_row = false;
  bool is_true = false;
  Status status = subquery.root->Run(*this, [&]() -> Status {
    if (definition.kind == Kind::kScalar) {
      if (std::exchange(has_row, true)) {
        return MakeError(errors::kSubqueryHasSeveralRows, "Subquery returns more than 1 row");
      }
      return Evaluate(definition.value, result);
    }
    if (definition.kind == Kind::kAny) {
      Value value;
      TL_RETURN_IF_ERROR(Evaluate(definition.value, &value));
      if (value.is_null()) result->SetNull();
      if (value.is_null() || !IsNonzero(value)) return OkStatus();
    }
    is_true = true;
    return StopRows();
  });
  if (!is_true) return status;
  *result = Value::Bool(true);
  return OkStatus();
}

Status CheckStackSpace() {
  if (io::GetRemainingStackSize() >= kMinimumStackSpace) return OkStatus();
  return MakeError(errors::kNestingTooDeep, "The statement is nested too deeply to be executed");
}

StatusOr<uint64_t> EvaluateRowCount(const plan::Expression& expression, Frame& frame) {
  if (expression == nullptr) return 0;
  Value value;
  TL_RETURN_IF_ERROR(frame.Evaluate(expression, &value));
  const Int128 count = value.is_null() ? -1 : ConvertToInteger(value);
  if (count < 0) {
    return MakeError(errors::kInvalidArgument, "A row count or offset is NULL or negative");
  }
  return static_cast<uint64_t>(std::min<Int128>(count, std::numeric_limits<uint64_t>::max()));
}

StatusOr<uint64_t> EvaluateLimitEnd(const plan::RowLimit& limit, Frame& frame) {
  TL_ASSIGN_OR_RETURN(const uint64_t count, EvaluateRowCount(limit.count, frame));
  TL_ASSIGN_OR_RETURN(const uint64_t offset, EvaluateRowCount(limit.offset, frame));
  if (count == 0) return 0;
  return count + std::min(offset, std::numeric_limits<uint64_t>::max() - count);
}

}  // namespace twinleaf::execution
