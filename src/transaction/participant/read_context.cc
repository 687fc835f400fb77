#include "transaction/participant/read_context.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/errors.h"
#include "base/interruption.h"
#include "io/fiber_buffers.h"
#include "io/long_work.h"
#include "transaction/participant/shard_state.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxBoundedOutputSize = 256 << 10;
constexpr size_t kStepsPerTimeSlice = 8192;
constexpr size_t kStepsPerClockRead = 512;
// The stack, cursors and pinned blocks of a run that waits for its receiver.
constexpr size_t kStreamOverhead = 96 << 10;
// The buffers of a stream count as at most this share of the budget, so that a few streams are
// admitted whatever the size of their rows.
constexpr size_t kMaxStreamBufferShare = 16;
// A value that is looked up is also decoded and written to the output. Those two copies account for
// themselves.
constexpr size_t kValueCopyCount = 3;
constexpr size_t kMaxShortStepMemory = 1 << 20;
// A step that yields keeps its memory from the other scans, so only a long one does.
constexpr Duration kFirstStepSlice = std::chrono::milliseconds(100);
constexpr Duration kLaterStepSlice = std::chrono::milliseconds(1);
constexpr Duration kStepMemoryPollPeriod = std::chrono::milliseconds(5);
// Of a row of output.
constexpr size_t kOutputStepCount = 2;

Status MakeReadOnlyError() {
  return MakeError(errors::kInternal, "a read-only program cannot lock or write");
}

}  // namespace

Status ReadContext::ReadOnlyAccess::Lock(std::string_view, access::LockMode, access::LockWait) {
  return MakeReadOnlyError();
}

Status ReadContext::ReadOnlyAccess::Put(std::string_view, std::string_view) {
  return MakeReadOnlyError();
}

Status ReadContext::ReadOnlyAccess::Delete(std::string_view) { return MakeReadOnlyError(); }

std::optional<size_t> ReadContext::FindDamagedTarget() const {
  for (size_t i = 0; i < partitions_.size(); ++i) {
    if (partitions_[i].view.has_store_error()) return i;
  }
  return std::nullopt;
}

Status ReadContext::AdmitLargeValue(RowView& view, std::string_view key, std::string* value) {
  const size_t size = value->size();
  if (TryReserveValue(size)) return OkStatus();
  std::string().swap(*value);
  TL_RETURN_IF_ERROR(WaitForValueMemory(size));
  return view.Get(key, value).status();
}

Status BoundedRun::RunLongStep(size_t /*memory_size*/, absl::FunctionRef<void()> /*step*/) {
  return ExceedBudget();
}

Status BoundedRun::CountRows(size_t row_count) {
  step_count_ += row_count;
  return step_count_ > max_step_count_ ? ExceedBudget() : OkStatus();
}

Status BoundedRun::WaitForOutcome(WriteSet& write_set) {
  blocker_ = &write_set;
  return MakeErrorFromText(errors::kRunDeferred, "");
}

Status BoundedRun::FlushOutputIfFull() {
  return GetOutput().size() > kMaxBoundedOutputSize ? ExceedBudget() : CountRows(kOutputStepCount);
}

Status BoundedRun::ExceedBudget() {
  has_exceeded_budget_ = true;
  return MakeErrorFromText(errors::kRunDeferred, "");
}

void ScanSignals::WakeRun() {
  scan_loop->Post([signals = shared_from_this()] { signals->event.Notify(); });
}

Status StreamingRun::CountRows(size_t row_count) {
  step_count_ += row_count;
  if (step_count_ - std::max(timed_step_count_, slice_start_step_count_) < kStepsPerClockRead)
    return OkStatus();
  timed_step_count_ = step_count_;
  time_slice_.YieldIfExpired(clock_, long_class_);
  if (time_slice_.is_long()) io::SetFiberWorkClass(long_class_);
  // A simulated clock does not advance, and a chunk ends the slice.
  if (step_count_ - slice_start_step_count_ >= kStepsPerTimeSlice) {
    slice_start_step_count_ = step_count_;
    time_slice_.Yield(long_class_);
  }
  return CheckCancellation();
}

Status StreamingRun::WaitForOutcome(WriteSet& write_set) {
  // The snapshot keeps `write_set` until the shard has heard of the run's end, which is later.
  shard_environment_.loop->Post(
      [&write_set, signals = signals_] { write_set.AddWaiter([signals] { signals->WakeRun(); }); });
  if (!WaitUntil(signals_->scan_loop, signals_->event, kOutcomeTimeout,
                 [&] { return write_set.IsFinal() || signals_->is_cancelled; })) {
    return MakeUndecidedRowError();
  }
  return CheckCancellation();
}

Status StreamingRun::FlushOutputIfFull() {
  if (GetOutput().size() < chunk_size_) return CountRows(kOutputStepCount);
  if (!signals_->may_stream) {
    return MakeError(errors::kOutOfMemory,
                     "A leaf has reached its limit of long results that clients have not read");
  }
  TL_RETURN_IF_ERROR(ReserveStreamMemory());
  TL_RETURN_IF_ERROR(GetOutput().size() > kMaxUnsplitChunkSize ? SendOutputInParts()
                                                               : SendChunk(1, GetOutput(), 0));
  GetOutput().reserve(chunk_size_ + chunk_size_ / 8);
  // A chunk can cost much more than its steps say, as in a backup, so it ends the turn.
  return CountRows(kStepsPerTimeSlice);
}

Status StreamingRun::ReserveStreamMemory() {
  // A row that exceeds the chunk is also in the batch of its cursor.
  const size_t buffer_size = io::SumFiberBufferSizes() + 2 * (GetOutput().size() - chunk_size_);
  const size_t size = 2 * chunk_size_ + kStreamOverhead +
                      std::min(buffer_size, GetMemoryBudget() / kMaxStreamBufferShare);
  if (size <= stream_size_ + excess_memory_.size()) return OkStatus();
  Status status = stream_memory_.Resize(size);
  if (status.ok()) stream_size_ = size;
  if (stream_size_ == 0) return status;
  excess_memory_.ForceResize(size - stream_size_);
  return OkStatus();
}

Status StreamingRun::SendChunk(uint32_t min_credit, std::string& chunk, size_t split_chunk_size) {
  while (signals_->chunk_credit < min_credit && !signals_->is_cancelled) signals_->event.Wait();
  TL_RETURN_IF_ERROR(CheckCancellation());
  --signals_->chunk_credit;
  send_chunk_(std::exchange(chunk, {}), split_chunk_size);
  return OkStatus();
}

Status StreamingRun::SendOutputInParts() {
  const std::string output = std::exchange(GetOutput(), {});
  MemoryReservation memory;
  memory.ForceResize(output.size());
  for (size_t offset = 0; offset < output.size(); offset += chunk_size_) {
    std::string part = output.substr(offset, chunk_size_);
    TL_RETURN_IF_ERROR(offset == 0 ? SendChunk(full_credit_, part, output.size())
                                   : SendChunk(1, part, 0));
  }
  return OkStatus();
}

Status StreamingRun::RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) {
  // A wait would let the other scans of the loop load their large values too. So it waits only for
  // steps that have yielded.
  thread_local size_t running_step_count = 0;
  MemoryReservation memory;
  while (!memory.TryResize(memory_size, memory_size <= kMaxShortStepMemory
                                            ? MemoryPriority::kShort
                                            : MemoryPriority::kLong)) {
    if (running_step_count == 0 || memory_size > GetMemoryBudget())
      return MakeMemoryError("A step of the statement", memory_size);
    io::SleepFiber(kStepMemoryPollPeriod);
    TL_RETURN_IF_ERROR(CheckCancellation());
  }
  ++running_step_count;
  const absl::Cleanup end_step = [] { --running_step_count; };
  MonotonicTime yield_time = clock_.GetMonotonicTime() + kFirstStepSlice;
  const bool is_complete = RunInterruptibly(step, [&] {
    if (clock_.GetMonotonicTime() >= yield_time) {
      io::YieldFiber();
      yield_time = clock_.GetMonotonicTime() + kLaterStepSlice;
    }
    return signals_->is_cancelled.load();
  });
  return is_complete ? OkStatus() : MakeCancelledError();
}

bool StreamingRun::TryReserveValue(size_t size) {
  // The other copies are made in this turn, before another run can take their room.
  slice_start_step_count_ = step_count_;
  if (!value_memory_.TryResize(size * kValueCopyCount)) return false;
  value_memory_.ForceResize(size);
  return true;
}

Status StreamingRun::WaitForValueMemory(size_t size) {
  TL_RETURN_IF_ERROR(
      io::WaitForMemory("Reading a large row", size * kValueCopyCount, value_memory_));
  TryReserveValue(size);
  return CheckCancellation();
}

Status StreamingRun::CheckCancellation() const {
  return signals_->is_cancelled ? MakeCancelledError() : OkStatus();
}

}  // namespace twinleaf::transaction
