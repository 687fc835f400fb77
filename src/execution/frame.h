#ifndef TWINLEAF_EXECUTION_FRAME_H_
#define TWINLEAF_EXECUTION_FRAME_H_

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "access/program.h"
#include "base/status.h"
#include "execution/call_channel.h"
#include "execution/index_patch.h"
#include "execution/memory_budget.h"
#include "execution/operator_measurement.h"
#include "execution/statement.h"
#include "expression/evaluation_context.h"
#include "plan/node.h"

// The execution model. An operator is immutable and pushes rows to a callback, keeping its state on
// the fiber's stack, so a cached plan runs without any set-up. See
// journal/design/execution-model.md.
namespace twinleaf::execution {

class Frame;
class ScanBatch;

// Receives the row that the slots hold. Its error ends the producer, which returns it unchanged.
using RowConsumer = absl::FunctionRef<Status()>;
// Receives a batch that is not empty, and removes the rows that it has handled or does not need.
// The RowConsumer then gets the others. See docs/internals/batch-scans.md.
using BatchConsumer = absl::FunctionRef<Status(ScanBatch* batch)>;

// What a consumer returns once it needs no more rows. Whoever passed that consumer clears it.
inline Status StopRows() { return absl::CancelledError(); }
// What the consumer of an EachPartition returns to go on with the next partition.
inline Status SkipPartition() { return {absl::StatusCode::kOutOfRange, ""}; }

class Operator {
 public:
  virtual ~Operator() = default;

  virtual Status Run(Frame& frame, RowConsumer consume) const = 0;
  // Like Run(), but offers the rows of a long scan to `consume_batch` first. All batches of one
  // operator and frame are the same object.
  virtual Status RunBatches(Frame& frame, RowConsumer consume,
                            BatchConsumer /*consume_batch*/) const {
    return Run(frame, consume);
  }
};

using OperatorPointer = std::unique_ptr<const Operator>;

struct CompiledSubquery {
  plan::Subquery definition;
  OperatorPointer root;  // Null if this part of the plan does not evaluate the subquery.
  uint32_t state_index = 0;
  bool depends_on_partition = false;
};

// What the operators of one statement or fragment share.
struct FrameLayout {
  std::vector<DataType> slot_types;
  std::vector<CompiledSubquery> subqueries;
  uint32_t state_count = 0;
};

// What an operator keeps between its runs.
struct OperatorState {
  virtual ~OperatorState() = default;
};

// The state of one run of a statement on an aggregator, or of a fragment on a leaf.
class Frame final : private expression::SubqueryEvaluator, private expression::EvaluationHost {
 public:
  // On an aggregator. With `is_single_call`, the first call of a Remote is the last of the
  // statement.
  Frame(const FrameLayout& layout, StatementContext& statement, CallChannel& channel,
        bool is_single_call);
  // On a leaf.
  Frame(const FrameLayout& layout, expression::EvaluationContext& evaluation,
        access::ProgramContext& program, uint32_t partition_count, uint32_t max_recursion_depth);
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;
  ~Frame() override {
    evaluation_.subqueries = outer_subqueries_;
    evaluation_.host = outer_host_;
  }

  std::span<Value> slots() { return slots_; }
  Value& operator[](plan::Slot slot) { return slots_[slot]; }
  const DataType& GetType(plan::Slot slot) const { return layout_.slot_types[slot]; }
  expression::EvaluationContext& evaluation() { return evaluation_; }
  MemoryBudget* memory() { return &memory_; }
  // Of the cluster.
  uint32_t partition_count() const { return partition_count_; }
  uint32_t max_recursion_depth() const { return max_recursion_depth_; }

  // Null on a leaf.
  StatementContext* statement() { return statement_; }
  CallChannel* channel() { return channel_; }
  bool is_single_call() const { return is_single_call_; }

  // Null on an aggregator.
  access::ProgramContext* program() { return program_; }
  access::PartitionAccess* partition() { return partition_; }
  std::vector<IndexPatch>& index_patches() { return index_patches_; }
  std::string_view GetPartitionArguments() const {
    return program_->GetPartitionArguments(partition_index_);
  }
  void SelectPartition(size_t index) {
    partition_ = &program_->GetPartition(index);
    partition_index_ = index;
  }
  // EachPartition visits the partitions of the run from `begin` to `end`, exclusive.
  struct PartitionRange {
    size_t begin = 0;
    size_t end = 0;
  };
  PartitionRange partition_range() const { return partition_range_; }
  void RestrictPartitions(PartitionRange range) {
    partition_range_ = range;
    SelectPartition(range.begin);
  }

  Status Evaluate(const plan::Expression& expression, Value* result) {
    return expression->Evaluate(slots_, evaluation_, result);
  }
  // A null `condition` is true.
  StatusOr<bool> TestCondition(const plan::Expression& condition) {
    if (condition == nullptr) return true;
    return condition->EvaluateCondition(slots_, evaluation_);
  }
  Status Compute(std::span<const plan::Computation> computations);

  // Appends a key whose byte order is the order of the slots' values.
  void AppendKey(std::span<const plan::Slot> slots, std::string* key);
  void AppendKey(std::span<const plan::SortKey> keys, std::string* key);

  void WriteSlots(std::span<const plan::Slot> slots, std::string* output);
  void ReadSlots(std::span<const plan::Slot> slots, ByteReader& reader);

  // Called for each row of a loop, so that a long run can yield and be cancelled.
  Status CountRow() {
    if (++row_count_ % kRowsPerInterruptCheck != 0) [[likely]] {
      return OkStatus();
    }
    return CheckInterrupt(kRowsPerInterruptCheck);
  }
  // Runs `step`, which takes milliseconds or more and does not evaluate expressions, on another
  // thread.
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override;
  // Returns the environment for spill files, or null if the run has none.
  StatusOr<const io::Environment*> GetSpillEnvironment();

  // Like GetSpillEnvironment(), but also returns null if a buffer of `size` bytes should stay in
  // memory.
  StatusOr<const io::Environment*> CheckSpillThreshold(size_t size) {
    if (!memory_.ShouldSpill(size)) [[likely]] {
      return nullptr;
    }
    return GetSpillEnvironment();
  }

  // Enlarges a large string, vector or hash table on another thread, shortly before an insertion
  // would.
  template <typename Container>
  Status GrowAhead(Container& container) {
    const size_t byte_count = container.size() * sizeof(typename Container::value_type);
    if (byte_count < kMaxInlineGrowthSize || container.size() < container.capacity() / 32 * 27)
        [[likely]] {
      return OkStatus();
    }
    return RunLongStep(byte_count, [&] { container.reserve(2 * container.size()); });
  }
  // For the rows of a cursor, which yields by itself.
  void NoteScannedRows(size_t count) { scanned_row_count_ += count; }

  uint64_t row_count() const { return row_count_ + scanned_row_count_; }

  // The index entries that scans have examined. An entry and its row count as one.
  void CountReadRows(size_t count) { read_row_count_ += count; }
  uint64_t read_row_count() const { return read_row_count_; }

  // Those of the statement on an aggregator, and those of the run on a leaf.
  OperatorMeasurements& measurements() {
    return statement_ != nullptr && statement_->measurements != nullptr ? *statement_->measurements
                                                                        : measurements_;
  }

  // Returns the state that OperatorBuilder::AllocateState() reserved, which starts as null.
  std::unique_ptr<OperatorState>& GetState(uint32_t index) {
    if (states_.empty()) states_.resize(layout_.state_count);
    return states_[index];
  }

 private:
  static constexpr uint32_t kRowsPerInterruptCheck = 256;
  static constexpr size_t kMaxInlineGrowthSize = size_t{2} << 20;

  Status EvaluateSubquery(uint32_t subquery_index, RowView arguments,
                          expression::EvaluationContext& context, Value* result) override;
  Status RunSubquery(const CompiledSubquery& subquery, Value* result);
  Status CheckInterrupt(size_t row_count);
  Status ReportWork(uint64_t work) override;
  std::shared_ptr<void>& GetRunState(const void* owner) override { return run_states_[owner]; }

  const FrameLayout& layout_;
  expression::EvaluationContext& evaluation_;
  expression::SubqueryEvaluator* outer_subqueries_;
  expression::EvaluationHost* outer_host_ =
      std::exchange(evaluation_.host, static_cast<EvaluationHost*>(this));
  uint32_t partition_count_;
  uint32_t max_recursion_depth_;
  uint64_t row_count_ = 0;
  uint64_t scanned_row_count_ = 0;
  uint64_t read_row_count_ = 0;
  uint32_t subquery_depth_ = 0;
  bool is_single_call_ = false;
  StatementContext* statement_ = nullptr;
  CallChannel* channel_ = nullptr;
  access::ProgramContext* program_ = nullptr;
  access::PartitionAccess* partition_ = nullptr;
  size_t partition_index_ = 0;
  PartitionRange partition_range_;
  absl::InlinedVector<Value, 48> slots_;
  std::vector<IndexPatch> index_patches_;
  MemoryBudget memory_;
  OperatorMeasurements measurements_;
  std::vector<std::unique_ptr<OperatorState>> states_;
  std::map<const void*, std::shared_ptr<void>> run_states_;
};

// Returns errors::kNestingTooDeep if little of the fiber's stack is left.
Status CheckStackSpace();

// Evaluates a row count or offset. A null `expression` gives 0.
StatusOr<uint64_t> EvaluateRowCount(const plan::Expression& expression, Frame& frame);
// Returns offset + count, saturated.
StatusOr<uint64_t> EvaluateLimitEnd(const plan::RowLimit& limit, Frame& frame);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_FRAME_H_
