#include "transaction/participant/admission/call_queue.h"

#include <chrono>

#include "base/check.h"
#include "base/cluster_version.h"
#include "base/overload_error.h"

namespace twinleaf::transaction {
namespace {

// Most writes are answered within this time, and so need no CallStarted.
constexpr Duration kStartReportPeriod = std::chrono::milliseconds(10);
// Bounds the wait of a call whose flow's cost was underestimated.
constexpr uint64_t kMaxQueuedTickCount = CountTicks(std::chrono::seconds(1));
constexpr Duration kMaxPause = std::chrono::milliseconds(200);
// Longer work must not keep the short calls of its flow waiting. It has limits of its own.
constexpr Duration kMaxResourceUseDuration = std::chrono::milliseconds(200);
// A turn would hold back the replies of short calls for several such calls.
constexpr Duration kMinSlowCallCost = std::chrono::microseconds(300);
// The first yield fetches the short calls that have arrived meanwhile, and the second sends their
// replies. More could starve the slow call.
constexpr int kMaxYieldCount = 2;
// Smaller arguments are bounded by the number of calls.
constexpr size_t kMaxUnchargedArgumentSize = size_t{4} << 10;

}  // namespace

CallQueue::ResourceUse::ResourceUse(CallQueue* queue, FlowId flow, int max_concurrency)
    : queue_(*queue),
      flow_(queue->queue_.FindOrCreateFlow(flow)),
      slot_count_((FairQueue::kSlotCount + max_concurrency - 1) / max_concurrency),
      start_time_(queue->shard_.environment.clock->GetMonotonicTime()) {
  queue_.resource_uses_.push_back(*this);
  queue_.queue_.TakeSlots(flow_, slot_count_);
  queue_.SetReady(queue_.queue_.HasRunnableItem());
}

void CallQueue::ResourceUse::End() {
  if (!is_linked()) return;
  queue_.resource_uses_.erase(queue_.resource_uses_.iterator_to(*this));
  const Duration duration = std::min(
      queue_.shard_.environment.clock->GetMonotonicTime() - start_time_, kMaxResourceUseDuration);
  const Duration slot_time = queue_.queue_.ReleaseSlots(flow_, slot_count_, duration);
  queue_.detector_.AddCall(queue_.queue_.backlog(), slot_time);
  queue_.SetReady(queue_.queue_.HasRunnableItem());
}

CallQueue::CallQueue(ShardState* shard)
    : WorkQueue(&shard->environment.loop->GetScheduler(), io::WorkClass::kStatement),
      shard_(*shard),
      report_timer_(shard->environment.loop) {
  shard_.call_queue = this;
}

CallQueue::~CallQueue() {
  for (const auto& [id, peer] : shard_.peers) DropPeer(*peer);
}

FairQueue::Flow* CallQueue::AdmitCall(Peer& peer, const Header& header) {
  FairQueue::Flow& flow = queue_.FindOrCreateFlow(header.flow);
  const Backlog& backlog = queue_.backlog();
  if (!header.partition || backlog.count < OverloadDetector::kAlwaysAdmittedCount) return &flow;
  const bool has_room =
      detector_.AcceptsLongFlows(backlog) ||
      (detector_.AcceptsAnyFlow(backlog) &&
       (header.flow.is_admitted || header.is_further_part || !queue_.HasLongBacklog(flow)));
  if (has_room && (header.argument_size <= kMaxUnchargedArgumentSize ||
                   !IsMemoryBudgetExceeded(MemoryPriority::kLong))) {
    return &flow;
  }
  RefuseCall(peer, header);
  return nullptr;
}

void CallQueue::AddEntry(Peer& peer, const Header& header, FairQueue::Flow& flow,
                         std::unique_ptr<Entry> entry) {
  entry->header = header;
  entry->peer = &peer;
  entry->link_id = peer.id;
  entry->is_counted = !header.is_further_part;
  entry->fencing_token = peer.GetFencingToken(header.request_id);
  entry->arrival = shard_.arrival;
  entry->arrival_tick = tick_count_;
  if (header.argument_size > kMaxUnchargedArgumentSize)
    entry->memory.ForceResize(header.argument_size);
  queue_.Push(flow, *entry);
  entries_by_peer_[peer.id].push_back(*entry.release());
  ++peer.queued_call_count;
  SetReady(queue_.HasRunnableItem());
}

std::unique_ptr<CallQueue::Entry> CallQueue::TakeEntry(Entry& entry) {
  PeerEntries& entries = entries_by_peer_.at(entry.link_id);
  entries.erase(entries.iterator_to(entry));
  --entry.peer->queued_call_count;
  SetReady(queue_.HasRunnableItem());
  return std::unique_ptr<Entry>(&entry);
}

void CallQueue::RemoveEntries(Peer& peer, bool sends_replies,
                              absl::FunctionRef<bool(const Header&)> is_selected) {
  if (peer.queued_call_count == 0) return;
  PeerEntries& entries = entries_by_peer_.at(peer.id);
  for (auto next = entries.begin(); next != entries.end();) {
    Entry& entry = *next++;
    if (!is_selected(entry.header)) continue;
    if (sends_replies) {
      Reply reply{entry.header.request_id, MakeCancelledError()};
      reply.window = ComputeWindow(entry);
      shard_.SendReply(peer, reply);
    }
    queue_.Remove(entry);
    TakeEntry(entry);
  }
}

void CallQueue::CancelRequest(Peer& peer, uint64_t request_id) {
  RemoveEntries(peer, /*sends_replies=*/true,
                [&](const Header& header) { return header.request_id == request_id; });
}

void CallQueue::CancelTransaction(Peer& peer, Timestamp transaction) {
  RemoveEntries(peer, /*sends_replies=*/true,
                [&](const Header& header) { return header.transaction == transaction; });
}

void CallQueue::DropPeer(Peer& peer) {
  RemoveEntries(peer, /*sends_replies=*/false, [](const Header&) { return true; });
  TL_CHECK(peer.queued_call_count == 0);
  entries_by_peer_.erase(peer.id);
}

// A coordinator of release 0.4.1 accepts no CallStarted, without which waiters would fill a window.
bool CallQueue::HasWindows() const {
  return shard_.transport->GetClusterVersion() >= cluster_version::kPeakLoad;
}

CallWindow CallQueue::ComputeWindow(const Entry& entry) const {
  if (!HasWindows() || !entry.is_counted) return {};
  return {queue_.ComputeLinkLimit(entry, detector_.GetAllowance()), !detector_.is_overloaded()};
}

void CallQueue::RefuseCall(Peer& peer, const Header& header) {
  shard_.refusals.AddRefusals(RefusalCause::kQueueingDelay);
  Reply reply{header.request_id, MakeOverloadError("the queue of the leaf of partition {} is full",
                                                   *header.partition)};
  if (HasWindows()) {
    // The other half of the backlog keeps the shard busy until the link sends again.
    const Duration pause = std::min(detector_.EstimateDelay(queue_.backlog()) / 2, kMaxPause);
    reply.window = {1, !detector_.is_overloaded(),
                    static_cast<uint32_t>(pause / std::chrono::microseconds(1))};
  }
  shard_.SendReply(peer, reply);
}

bool CallQueue::YieldBeforeSlowCall(const Entry& entry) {
  const bool has_run = std::exchange(has_run_since_yield_, true);
  if (entry.flow->item_cost() < kMinSlowCallCost) [[likely]] {
    return false;
  }
  // Under overload, the capacity that batching gains matters more.
  if (!has_run || yield_count_ == kMaxYieldCount || detector_.is_overloaded()) {
    yield_count_ = 0;
    return false;
  }
  ++yield_count_;
  has_run_since_yield_ = false;
  SetReady(false);
  shard_.environment.loop->DeferFlush([this] { SetReady(queue_.HasRunnableItem()); });
  return true;
}

void CallQueue::RunNextUnit() {
  running_backlog_ = queue_.backlog();
  auto& front = static_cast<Entry&>(queue_.GetFront());
  if (YieldBeforeSlowCall(front)) return;
  Peer& peer = *front.peer;
  shard_.arrival = front.arrival;
  const uint64_t request_id = front.header.request_id;
  if (tick_count_ - front.arrival_tick > kMaxQueuedTickCount && front.header.partition &&
      running_backlog_.count > OverloadDetector::kAlwaysAdmittedCount) [[unlikely]] {
    queue_.Remove(front);
    return RefuseCall(peer, TakeEntry(front)->header);
  }
  peer.starting_call = {request_id, ComputeWindow(front)};
  running_flow_id_ = front.header.flow;
  queue_.PopFront();
  const std::unique_ptr<Entry> entry = TakeEntry(front);
  const FencingToken last_token =
      std::exchange(peer.last_token, {request_id, entry->fencing_token});
  const size_t operation_count = peer.operations.size();
  entry->Start();
  peer.last_token = last_token;
  if (std::exchange(peer.starting_call, {}).window.limit == 0 ||
      peer.operations.size() == operation_count) {
    return;
  }
  started_calls_.push_back({peer.id, request_id});
  if (!report_timer_.is_pending())
    report_timer_.Start(kStartReportPeriod, [this] { ReportStartedCalls(); });
}

void CallQueue::HandleUnitCost(Duration cost) {
  detector_.AddCall(running_backlog_, cost);
  if (const std::optional<FlowId> id = std::exchange(running_flow_id_, std::nullopt))
    queue_.RecordCost(queue_.FindOrCreateFlow(*id), cost);
}

void CallQueue::ReportStartedCalls() {
  for (const StartedCall& call : earlier_started_calls_) {
    Peer* peer = shard_.FindPeer(call.peer_id);
    if (peer == nullptr) continue;
    const auto operation = peer->operations.find(call.request_id);
    if (operation == peer->operations.end()) continue;
    peer->channel.Send(CallStarted{call.request_id, operation->second->window()});
  }
  earlier_started_calls_.clear();
  std::swap(earlier_started_calls_, started_calls_);
  if (!earlier_started_calls_.empty())
    report_timer_.Start(kStartReportPeriod, [this] { ReportStartedCalls(); });
}

bool CallQueue::Tick() {
  ++tick_count_;
  const MonotonicTime now = shard_.environment.clock->GetMonotonicTime();
  while (!resource_uses_.empty() &&
         now - resource_uses_.front().start_time_ >= kMaxResourceUseDuration) {
    resource_uses_.front().End();
  }
  detector_.EndPeriod(queue_.backlog(), now - std::exchange(tick_time_, now));
  return queue_.backlog().count != 0 || !resource_uses_.empty() || detector_.is_overloaded();
}

}  // namespace twinleaf::transaction
