#include "execution/sequences/allocator_round.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "io/environment.h"

namespace twinleaf::execution {
namespace {

constexpr Duration kSuspectedAllocatorTimeout = std::chrono::milliseconds(25);
constexpr Duration kFirstAllocatorRetryDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxAllocatorRetryDelay = std::chrono::milliseconds(40);

}  // namespace

void AllocatorObservations::RecordReply(uint32_t allocator, bool is_read, uint64_t value) {
  const std::lock_guard lock(mutex_);
  values_[allocator] = std::max(values_[allocator], value);
  suspected_readers_ &= ~(AllocatorMask{1} << allocator);
  if (!is_read) suspected_writers_ &= ~(AllocatorMask{1} << allocator);
}

void AllocatorObservations::Suspect(AllocatorMask allocators, bool is_read) {
  const std::lock_guard lock(mutex_);
  (is_read ? suspected_readers_ : suspected_writers_) |= allocators;
}

AllocatorMask AllocatorObservations::GetSuspectedAllocators(bool is_read) const {
  const std::lock_guard lock(mutex_);
  return is_read ? suspected_readers_ : suspected_readers_ | suspected_writers_;
}

uint64_t AllocatorObservations::GetHighestValue() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::max(values_);
}

uint64_t AllocatorObservations::GetValueReachedBy(int allocator_count) const {
  std::unique_lock lock(mutex_);
  std::array values = values_;
  lock.unlock();
  std::ranges::sort(values, std::greater());
  return values.at(allocator_count - 1);
}

AllocatorMask AllocatorObservations::GetAllocatorsAtOrAbove(uint64_t value) const {
  const std::lock_guard lock(mutex_);
  AllocatorMask allocators = 0;
  for (uint32_t i = 0; i < kMaxAllocatorCount; ++i) {
    if (values_[i] >= value) allocators |= AllocatorMask{1} << i;
  }
  return allocators;
}

AllocatorRound::AllocatorRound(access::DataClient& client,
                               std::shared_ptr<const AllocatorGroup> group,
                               std::shared_ptr<AllocatorObservations> observations,
                               std::shared_ptr<io::FiberEvent> event,
                               const AllocatorRequest& request)
    : client_(client),
      state_(std::make_shared<State>(
          State{std::move(group), std::move(observations), std::move(event), request})),
      start_time_(client.GetEnvironment().clock->GetMonotonicTime()) {
  state_->suspected = state_->observations->GetSuspectedAllocators(state_->IsRead());
}

void AllocatorRound::Send(AllocatorMask allocators) {
  allocators &= state_->group->GetFullMask() & ~sent_;
  if (allocators == 0) return;
  last_send_time_ = client_.GetEnvironment().clock->GetMonotonicTime();
  sent_ |= allocators;
  state_->pending |= allocators;
  for (uint32_t allocator = 0; allocator < kMaxAllocatorCount; ++allocator) {
    if ((allocators >> allocator & 1) == 0) continue;
    client_.StartBackgroundFiber(
        [client = &client_, allocator, state = state_] { RunRequest(*client, allocator, *state); });
  }
}

void AllocatorRound::RunRequest(access::DataClient& client, uint32_t allocator, State& state) {
  const AllocatorMask bit = AllocatorMask{1} << allocator;
  const AllocatorRequest& request = state.request;
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  for (Duration delay = kFirstAllocatorRetryDelay; !state.is_closed;
       delay = std::min(2 * delay, kMaxAllocatorRetryDelay)) {
    const StatusOr<std::optional<AllocatorState>> reply =
        state.group->CallAllocator(*session, allocator, request);
    if (!reply.ok()) {
      state.error.Update(reply.status());
      state.failed |= bit;
      break;
    }
    if (const std::optional<AllocatorState>& previous = *reply) {
      const uint64_t next =
          std::min(std::max(previous->value, request.floor) + request.count, request.limit);
      state.observations->RecordReply(allocator, state.IsRead(), std::max(previous->value, next));
      state.previous_values[allocator] = previous->value;
      state.answered |= bit;
      break;
    }
    state.failed |= bit;
    if ((state.suspected & bit) != 0) break;
    state.event->Notify();
    io::SleepFiber(delay);
  }
  state.pending &= ~bit;
  state.event->Notify();
}

Status AllocatorRound::Wait(absl::FunctionRef<bool()> is_done, MonotonicTime deadline) {
  const io::Environment& environment = client_.GetEnvironment();
  io::Timer timer(environment.loop);
  while (state_->error.ok() && !is_done() && state_->pending != 0) {
    const MonotonicTime end_time =
        (state_->pending & ~state_->suspected) != 0
            ? deadline
            : std::min(deadline, last_send_time_ + kSuspectedAllocatorTimeout);
    const MonotonicTime now = environment.clock->GetMonotonicTime();
    if (now >= end_time) break;
    if (end_time != MonotonicTime::max())
      timer.Start(end_time - now, [this] { state_->event->Notify(); });
    state_->event->Wait();
  }
  return state_->error;
}

void AllocatorRound::SuspectSilent(AllocatorMask allocators) {
  state_->observations->Suspect(allocators & sent_ & ~state_->answered, state_->IsRead());
}

uint64_t AllocatorRound::GetHighestPreviousValue() const {
  return std::ranges::max(state_->previous_values);
}

}  // namespace twinleaf::execution
