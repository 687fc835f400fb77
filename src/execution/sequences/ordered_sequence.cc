#include "execution/sequences/ordered_sequence.h"

#include <algorithm>
#include <utility>

#include "io/environment.h"
#include "io/phase_timer.h"

namespace twinleaf::execution {
namespace {

// A larger request has a batch of its own, because it needs the owners of several stripes.
constexpr uint64_t kMaxBatchedValueCount = 4096;

}  // namespace

StatusOr<OrderedSequence::Result> OrderedSequence::Submit(access::DataClient& client,
                                                          Sequence sequence,
                                                          const Request& request) {
  const auto waiter = std::make_shared<Waiter>();
  waiter->request = request;
  waiter->loop = client.GetEnvironment().loop;
  const bool needs_leases = NeedsLeases(sequence);
  std::unique_lock lock(mutex_);
  if (definition_ == nullptr || definition_->table_version != sequence.table.version ||
      definition_->needs_leases != needs_leases) {
    definition_ = std::make_shared<Definition>(
        Definition{sequence.table.version, needs_leases,
                   sequence.column().sequence_mode == catalog::SequenceMode::kChanging,
                   std::make_shared<AllocatorGroup>(sequence, client.GetPartitionCount())});
  }
  waiter->definition = definition_;
  queue_.push_back(waiter);
  const bool starts_serving = !std::exchange(is_serving_, true);
  lock.unlock();
  if (starts_serving) {
    client.StartBackgroundFiber(
        [self = shared_from_this(), client = &client] { self->ServeQueue(*client); });
  }
  const io::PhaseScope phase(Phase::kClusterWait);
  waiter->event.Wait();
  return std::move(waiter->result);
}

bool OrderedSequence::HasReached(uint64_t floor, bool needs_leases) const {
  const std::lock_guard lock(mutex_);
  return floor <= (needs_leases ? strict_floor_ : quorum_floor_);
}

void OrderedSequence::ServeQueue(access::DataClient& client) {
  for (Batch batch = TakeBatch(); !batch.empty(); batch = TakeBatch()) {
    if (const Status status = ServeBatch(client, batch); !status.ok()) {
      for (const std::shared_ptr<Waiter>& waiter : batch) waiter->result = status;
    }
    // One task wakes all waiters of a thread.
    while (!batch.empty()) {
      io::EventLoop* loop = batch.front()->loop;
      const auto same_loop = std::ranges::stable_partition(
          batch, [loop](const std::shared_ptr<Waiter>& waiter) { return waiter->loop != loop; });
      auto notify = [waiters = Batch(same_loop.begin(), same_loop.end())] {
        for (const std::shared_ptr<Waiter>& waiter : waiters) waiter->event.Notify();
      };
      batch.erase(same_loop.begin(), same_loop.end());
      loop == client.GetEnvironment().loop ? notify() : loop->Post(std::move(notify));
    }
  }
}

OrderedSequence::Batch OrderedSequence::TakeBatch() {
  const uint64_t highest_value = observations_->GetHighestValue();
  const std::lock_guard lock(mutex_);
  Batch batch;
  uint64_t floor = highest_value;
  uint64_t count = 0;
  while (!queue_.empty()) {
    const Waiter& waiter = *queue_.front();
    floor = std::max(floor, waiter.request.floor);
    count += waiter.request.count;
    // A request that fails must not make the others fail.
    if (!batch.empty() &&
        (waiter.definition != batch.front()->definition || count > kMaxBatchedValueCount ||
         floor + count > std::min(waiter.request.max_value, batch.front()->request.max_value))) {
      break;
    }
    batch.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  is_serving_ = !batch.empty();
  return batch;
}

Status OrderedSequence::ServeBatch(access::DataClient& client, Batch& batch) {
  const Definition& definition = *batch.front()->definition;
  Request total;
  uint64_t explicit_floor = 0;
  for (const std::shared_ptr<Waiter>& waiter : batch) {
    const Request& request = waiter->request;
    total = {std::max(total.floor, request.floor), total.count + request.count,
             std::min(total.max_value, request.max_value)};
    if (request.count == 0) explicit_floor = std::max(explicit_floor, request.floor);
  }
  OrderedClaim claim(client, definition.allocators, observations_, hints_);
  uint64_t next = total.floor;
  if (total.count != 0) {
    TL_ASSIGN_OR_RETURN(
        next, claim.Claim(total.floor, total.count, total.max_value, definition.needs_leases));
  }
  const bool is_exhausted = total.count != 0 && next + total.count - 1 > total.max_value;
  if (is_exhausted && batch.size() > 1) {
    // The first request is served alone now, so the queue shrinks in any case.
    std::unique_lock lock(mutex_);
    queue_.insert(queue_.begin(), batch.begin() + 1, batch.end());
    lock.unlock();
    batch.resize(1);
    return ServeBatch(client, batch);
  }
  if (definition.needs_leases && explicit_floor != 0) {
    TL_RETURN_IF_ERROR(RaiseForLeasedColumn(claim, definition, explicit_floor));
  } else if (total.count == 0) {
    TL_RETURN_IF_ERROR(claim.Raise(explicit_floor));
  }
  for (const std::shared_ptr<Waiter>& waiter : batch) {
    waiter->result = Result{next, claim.has_missed_quorum()};
    next += waiter->request.count;
  }
  const uint64_t reached_floor =
      std::max(claim.GetQuorumFloor(), is_exhausted || claim.has_missed_quorum() ? 0 : next);
  const std::lock_guard lock(mutex_);
  quorum_floor_ = std::max(quorum_floor_, reached_floor);
  return OkStatus();
}

Status OrderedSequence::RaiseForLeasedColumn(OrderedClaim& claim, const Definition& definition,
                                             uint64_t floor) {
  if (definition.is_changing) {
    // An aggregator with an unordered version keeps its block unless an allocator is above it.
    TL_ASSIGN_OR_RETURN(const uint64_t highest_value, claim.ReadHighestValue());
    floor = std::max(floor, highest_value + 1);
  }
  // Later explicit values below the present ones then need no allocator.
  floor = std::max(floor, observations_->GetHighestValue());
  TL_RETURN_IF_ERROR(claim.RaiseEverywhere(floor));
  if (definition.is_changing) io::SleepFiber(kSequenceLeaseWaitDuration);
  const std::lock_guard lock(mutex_);
  strict_floor_ = std::max(strict_floor_, floor);
  return OkStatus();
}

}  // namespace twinleaf::execution
