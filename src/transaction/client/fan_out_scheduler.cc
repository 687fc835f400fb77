#include "transaction/client/fan_out_scheduler.h"

#include <algorithm>

#include "transaction/client/request_batch.h"

namespace twinleaf::transaction {
namespace {

// The first size is divided among the streams of a result, within the other two per stream.
constexpr size_t kTotalWindowSize = size_t{2} << 20;
constexpr size_t kMinWideWindowSize = size_t{64} << 10;
constexpr size_t kMaxWindowSize = size_t{512} << 10;
// Once streams take this part of the memory budget, those of a result share the smaller size.
constexpr size_t kWideWindowDivisor = 8;
constexpr size_t kReducedTotalWindowSize = size_t{256} << 10;

// The admitted fan-outs of one queue require at most this part of the memory budget.
constexpr size_t kQueueDivisor = 8;
// One fan-out takes this part of the unused half of the budget for larger windows.
constexpr size_t kSpareMemoryDivisor = 8;
// The entries of a target in the snapshot, the requests and the messages.
constexpr size_t kTargetOverhead = 48;

}  // namespace

size_t ChooseWindowSize(size_t stream_count) {
  if (StreamReservation::GetTotalSize() + kTotalWindowSize > GetMemoryBudget() / kWideWindowDivisor)
    return std::max(kReducedTotalWindowSize / stream_count, kMinWindowSize);
  return std::clamp(kTotalWindowSize / stream_count, kMinWideWindowSize, kMaxWindowSize);
}

FanOutScheduler::Admission::Admission(FanOutScheduler& scheduler, const access::Program& program,
                                      StatementWaiter& waiter)
    : queue_(program.kind == access::Program::Kind::kScan ? scheduler.scans_
                                                          : scheduler.short_reads_),
      program_(program),
      waiter_(waiter) {}

FanOutScheduler::Admission::~Admission() {
  if (memory_.size() == 0) {
    queue_.waiters.remove(this);
    return;
  }
  memory_.Cancel();
  queue_.admitted_size -= required_size_;
  queue_.AdmitWaiters();
}

Status FanOutScheduler::Admission::Wait(size_t target_count, size_t stream_count) {
  total_window_size_ = stream_count * kMinWindowSize;
  required_size_ = target_count * kTargetOverhead + stream_count * sizeof(Request) +
                   total_window_size_ * kMaxChunkOvershootFactor;
  queue_.waiters.push_back(this);
  queue_.AdmitWaiters();
  while (memory_.size() == 0 && waiter_.interruption.ok()) waiter_.event.Wait();
  TL_RETURN_IF_ERROR(waiter_.interruption);

  const size_t limit = GetMemoryBudget() / 2;
  const size_t spare_size = (limit - std::min(limit, GetReservedMemory())) / kSpareMemoryDivisor;
  const size_t increase =
      std::min(stream_count * ChooseWindowSize(stream_count) - total_window_size_,
               spare_size / kMaxChunkOvershootFactor);
  total_window_size_ += increase;
  memory_.ForceResize(required_size_ + increase * kMaxChunkOvershootFactor);
  return OkStatus();
}

void FanOutScheduler::Queue::AdmitWaiters() {
  while (!waiters.empty()) {
    // A burst of long results must not delay the short ones.
    auto next = std::ranges::find_if(
        waiters, [](const Admission* waiter) { return !waiter->program_.has_long_output; });
    if (next == waiters.end()) next = waiters.begin();
    Admission& admission = **next;
    const size_t size = admission.required_size_;
    if (admitted_size != 0 && (admitted_size + size > GetMemoryBudget() / kQueueDivisor ||
                               !admission.memory_.TryResize(size, MemoryPriority::kShort))) {
      return;
    }
    admission.memory_.ForceResize(size);
    admitted_size += size;
    waiters.erase(next);
    admission.waiter_.event.Notify();
  }
}

}  // namespace twinleaf::transaction
