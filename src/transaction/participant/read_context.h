#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_READ_CONTEXT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_READ_CONTEXT_H_

#include <algorithm>
#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "access/program.h"
#include "base/node_memory.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "io/long_work.h"
#include "transaction/participant/versions/row_view.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

// One run of a read-only program.
class ReadContext : public access::ProgramContext, public ReadController {
 public:
  // `output` is cleared. Both arguments must outlive the run.
  ReadContext(const Call* call, std::string* output) : call_(call), output_(output) {
    output->clear();
    partitions_.reserve(call->targets.size());
  }

  // Adds the view of the next target. Its controller is this run.
  void AddView(const RowView& view) { partitions_.emplace_back(view, this); }

  void set_clock(const io::Clock* clock) { program_clock_ = clock; }

  // Returns the index of a target whose row store has reported damage.
  std::optional<size_t> FindDamagedTarget() const;

  // The work so far. A step is about 50 ns: one row of a cursor or of a computation.
  size_t step_count() const { return step_count_; }

  size_t GetPartitionCount() const override { return partitions_.size(); }
  access::PartitionAccess& GetPartition(size_t index) override { return partitions_[index]; }
  std::string_view GetSharedArguments() const override { return call_->shared_arguments; }
  std::string_view GetPartitionArguments(size_t index) const override {
    return call_->targets[index].arguments;
  }
  std::string& GetOutput() override { return *output_; }
  const io::Clock* GetClock() const override { return program_clock_; }
  Status CountComputedRows(size_t row_count) final {
    step_count_ += row_count;
    return FlushOutputIfFull();
  }

 protected:
  // Follows the lookup of a value of `size` bytes, above kMaxUnreservedValueSize. Returns whether
  // the run may keep it. If not, the value is freed, and looked up again after
  // WaitForValueMemory().
  virtual bool TryReserveValue(size_t size) = 0;
  virtual Status WaitForValueMemory(size_t size) = 0;

  size_t step_count_ = 0;

 private:
  // The steps of a lookup or a seek, beside its first row.
  static constexpr size_t kSearchStepCount = 9;
  static constexpr size_t kBytesPerStep = 256;
  static constexpr size_t kMaxUnreservedValueSize = size_t{1} << 20;

  Status AdmitLargeValue(RowView& view, std::string_view key, std::string* value);

  class ReadOnlyAccess final : public access::PartitionAccess {
   public:
    ReadOnlyAccess(const RowView& row_view, ReadContext* run) : view(row_view), run_(run) {}

    PartitionId GetPartitionId() const override { return view.partition(); }
    StatusOr<bool> Get(std::string_view key, std::string* value) override {
      run_->step_count_ += kSearchStepCount;
      StatusOr<bool> exists = view.Get(key, value);
      run_->step_count_ += value->size() / kBytesPerStep;
      if (value->size() > kMaxUnreservedValueSize && exists.value_or(false)) [[unlikely]] {
        TL_RETURN_IF_ERROR(run_->AdmitLargeValue(view, key, value));
      }
      return exists;
    }
    StatusOr<std::optional<access::OwnWrite>> FindOwnWrite(std::string_view key) override {
      run_->step_count_ += kSearchStepCount;
      return view.FindOwnWrite(key);
    }
    std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction) override {
      run_->step_count_ += kSearchStepCount;
      return view.Scan(range, direction);
    }
    Status Lock(std::string_view key, access::LockMode mode, access::LockWait wait) override;
    Status Put(std::string_view key, std::string_view value) override;
    Status Delete(std::string_view key) override;

    RowView view;

   private:
    ReadContext* run_;
  };

  const Call* call_;
  const io::Clock* program_clock_ = nullptr;
  std::string* output_;
  List<ReadOnlyAccess> partitions_;
};

// A run that never waits, for the shard's loop and for workers. It fails instead, and says why.
class BoundedRun final : public ReadContext {
 public:
  BoundedRun(const Call* call, std::string* output, size_t max_step_count)
      : ReadContext(call, output), max_step_count_(max_step_count) {}

  Status CountRows(size_t row_count) override;
  Status WaitForOutcome(WriteSet& write_set) override;
  Status FlushOutputIfFull() override;
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override;

  StatusOr<const io::Environment*> GetSpillEnvironment() override { return ExceedBudget(); }

  bool has_exceeded_budget() const { return has_exceeded_budget_; }
  // The write set whose outcome the run needed, or null.
  WriteSet* blocker() const { return blocker_; }

 private:
  bool TryReserveValue(size_t /*size*/) override { return false; }
  Status WaitForValueMemory(size_t /*size*/) override { return ExceedBudget(); }
  Status ExceedBudget();

  size_t max_step_count_;
  bool has_exceeded_budget_ = false;
  WriteSet* blocker_ = nullptr;
};

// What the shard's loop tells a run on a scan loop.
struct ScanSignals : std::enable_shared_from_this<ScanSignals> {
  // Thread-safe.
  void WakeRun();
  // Returns the chunks that may be unacknowledged. Each costs several wake-ups, so a large window
  // is divided into few large chunks.
  uint32_t GetFullCredit() const {
    return static_cast<uint32_t>(std::clamp<size_t>(window_size / kChunkUnit, 1, 4));
  }

  io::EventLoop* scan_loop = nullptr;
  bool may_stream = true;  // If not, the run fails once its output fills a chunk.
  size_t window_size =
      kChunkUnit;        // The bytes that may be unacknowledged. Constant during the run.
  io::FiberEvent event;  // Only on `scan_loop`.
  std::atomic<bool> is_cancelled = false;
  std::atomic<uint32_t> chunk_credit = 0;
};

// A run on a fiber of a scan loop. It takes turns with the other scans, streams its output, and
// waits for the receiver and for outcomes.
class StreamingRun final : public ReadContext {
 public:
  // The arguments are those of Reply.
  using ChunkSender = absl::AnyInvocable<void(std::string chunk, size_t split_chunk_size)>;

  // `send_chunk` runs on the scan loop. The run is one of up to `part_count` of its query on this
  // shard, and belongs to `long_class` once it is long.
  StreamingRun(const Call* call, std::string* output, const io::Environment& shard_environment,
               io::WorkClass long_class, uint32_t part_count, std::shared_ptr<ScanSignals> signals,
               ChunkSender send_chunk)
      : ReadContext(call, output),
        chunk_size_(signals->window_size / signals->GetFullCredit()),
        full_credit_(signals->GetFullCredit()),
        shard_environment_(shard_environment),
        clock_(*shard_environment.clock),
        long_class_(long_class),
        time_slice_(part_count),
        signals_(std::move(signals)),
        send_chunk_(std::move(send_chunk)) {}

  Status CountRows(size_t row_count) override;
  Status WaitForOutcome(WriteSet& write_set) override;
  Status FlushOutputIfFull() override;
  Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) override;

  // Spill files use only its disk and its workers, which are thread-safe.
  StatusOr<const io::Environment*> GetSpillEnvironment() override { return &shard_environment_; }

 private:
  bool TryReserveValue(size_t size) override;
  Status WaitForValueMemory(size_t size) override;
  // Waits until `min_credit` chunks may be sent, and sends `chunk`.
  Status SendChunk(uint32_t min_credit, std::string& chunk, size_t split_chunk_size);
  Status SendOutputInParts();
  // Charges what the run keeps while it waits for its receiver. Only the first call can fail.
  Status ReserveStreamMemory();
  Status CheckCancellation() const;

  size_t chunk_size_;
  uint32_t full_credit_;
  const io::Environment& shard_environment_;
  const io::Clock& clock_;
  io::WorkClass long_class_;
  io::TimeSlice time_slice_;
  std::shared_ptr<ScanSignals> signals_;
  ChunkSender send_chunk_;
  size_t slice_start_step_count_ = 0;
  size_t timed_step_count_ = 0;  // At the last read of the clock.
  StreamReservation stream_memory_;
  size_t stream_size_ = 0;           // Of `stream_memory_`.
  MemoryReservation excess_memory_;  // The growth for which `stream_memory_` had no room.
  MemoryReservation value_memory_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_READ_CONTEXT_H_
