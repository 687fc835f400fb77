#include "transaction/engine/read_run.h"

#include <utility>

#include "base/errors.h"
#include "transaction/engine/shard_state.h"
#include "transaction/timed_wait.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxBoundedOutputSize = 256 << 10;
constexpr size_t kStepsPerTurn = 8192;
// Of a row of output.
constexpr size_t kOutputStepCount = 2;

// Ends a BoundedRun that must be repeated. It never leaves the shard.
constexpr ErrorCode kRunDeferred{60022, "HY000"};

Status MakeReadOnlyError() {
  return MakeError(errors::kInternal, "a read-only program cannot lock or write");
}

}  // namespace

Status ReadRun::ReadOnlyAccess::Lock(std::string_view, access::LockMode, access::LockWait) {
  return MakeReadOnlyError();
}

Status ReadRun::ReadOnlyAccess::Put(std::string_view, std::string_view) {
  return MakeReadOnlyError();
}

Status ReadRun::ReadOnlyAccess::Delete(std::string_view) { return MakeReadOnlyError(); }

std::optional<size_t> ReadRun::FindDamagedTarget() const {
  for (size_t i = 0; i < partitions_.size(); ++i) {
    if (partitions_[i].view.has_corruption()) return i;
  }
  return std::nullopt;
}

Status BoundedRun::CountRows(size_t row_count) {
  step_count_ += row_count;
  return step_count_ > max_step_count_ ? ExceedBudget() : OkStatus();
}

Status BoundedRun::WaitForOutcome(WriteSet& write_set) {
  blocker_ = &write_set;
  return MakeErrorFromText(kRunDeferred, "");
}

Status BoundedRun::FlushOutputIfFull() {
  return GetOutput().size() > kMaxBoundedOutputSize ? ExceedBudget() : CountRows(kOutputStepCount);
}

Status BoundedRun::ExceedBudget() {
  has_exceeded_budget_ = true;
  return MakeErrorFromText(kRunDeferred, "");
}

void ScanSignals::WakeRun() {
  scan_loop->Post([signals = shared_from_this()] { signals->event.Notify(); });
}

Status StreamingRun::CountRows(size_t row_count) {
  step_count_ += row_count;
  if (step_count_ - turn_start_step_count_ < kStepsPerTurn) return OkStatus();
  turn_start_step_count_ = step_count_;
  io::YieldFiber();
  return CheckCancellation();
}

Status StreamingRun::WaitForOutcome(WriteSet& write_set) {
  // The snapshot keeps `write_set` until the shard has heard of the run's end, which is later.
  shard_loop_->Post(
      [&write_set, signals = signals_] { write_set.AddWaiter([signals] { signals->WakeRun(); }); });
  if (!WaitUntil(signals_->scan_loop, signals_->event, kOutcomeTimeout,
                 [&] { return write_set.IsFinal() || signals_->is_cancelled; })) {
    return MakeUndecidedRowError();
  }
  return CheckCancellation();
}

Status StreamingRun::FlushOutputIfFull() {
  if (GetOutput().size() < chunk_size_) return CountRows(kOutputStepCount);
  while (signals_->chunk_credit == 0 && !signals_->is_cancelled) signals_->event.Wait();
  TL_RETURN_IF_ERROR(CheckCancellation());
  --signals_->chunk_credit;
  send_chunk_(std::exchange(GetOutput(), {}));
  GetOutput().reserve(chunk_size_ + chunk_size_ / 8);
  // A chunk can cost much more than its steps say, as in a backup, so it ends the turn.
  return CountRows(kStepsPerTurn);
}

Status StreamingRun::CheckCancellation() const {
  return signals_->is_cancelled ? MakeCancelledError() : OkStatus();
}

}  // namespace twinleaf::transaction
