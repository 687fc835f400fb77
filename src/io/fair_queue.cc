#include "io/fair_queue.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace twinleaf::io {
namespace {

constexpr Duration kMinItemCost = std::chrono::microseconds(1);
// A measurement includes any preemption of the thread, so one counts as at most this multiple of
// the estimate.
constexpr int kMaxCostSampleFactor = 8;
constexpr int kCostSampleDivisor = 16;
constexpr double kMaxLinkLimit = 1 << 20;

// Returns the part of `allowance` for one of `member_count` members, which has `own_size` of the
// `total_size` of all. That is an equal part, or more while the others leave theirs unused.
double DivideAllowance(double allowance, double own_size, double total_size, size_t member_count) {
  const auto divisor = static_cast<double>(member_count);
  return std::max(allowance / divisor, own_size + (allowance - total_size) / divisor);
}

}  // namespace

// A member gets no credit for the time in which it was idle.
void FairQueue::Level::AddMember(Member& member) {
  member.virtual_time = std::max(member.virtual_time, virtual_time);
  members.insert(member);
}

void FairQueue::Level::ChargeFirstMember(Duration cost, bool has_items) {
  Member& member = *members.begin();
  virtual_time = member.virtual_time;
  member.virtual_time += cost;
  if (has_items && members.size() == 1) return;
  members.erase(members.begin());
  if (has_items) members.insert(member);
  // Without competition, no debt is left.
  if (members.empty()) virtual_time = member.virtual_time;
}

FairQueue::Flow& FairQueue::FindOrCreateFlow(FlowId id) {
  if (flows_.size() >= next_purge_size_) EraseIdleFlows();
  const auto [entry, is_new] = flows_.try_emplace(id);
  Flow& flow = entry->second;
  if (is_new) {
    flow.account_ = &accounts_[id.account];
    flow.is_admitted_ = id.is_admitted;
    ++flow.account_->flow_count;
  }
  return flow;
}

void FairQueue::EraseIdleFlows() {
  absl::erase_if(flows_, [](const auto& entry) {
    if (!entry.second.items_.empty() || entry.second.taken_slot_count_ != 0) return false;
    --entry.second.account_->flow_count;
    return true;
  });
  absl::erase_if(accounts_, [](const auto& entry) { return entry.second.flow_count == 0; });
  next_purge_size_ = std::max(kMinPurgeSize, 2 * flows_.size());
}

void FairQueue::UpdateLevels(Flow& flow) {
  if (flow.IsRunnable() == flow.is_linked()) return;
  Account& account = *flow.account_;
  auto& flows = account.flows.members;
  if (flow.IsRunnable()) {
    if (flows.empty()) runnable_accounts_.AddMember(account);
    return account.flows.AddMember(flow);
  }
  flows.erase(flows.iterator_to(flow));
  auto& accounts = runnable_accounts_.members;
  if (flows.empty()) accounts.erase(accounts.iterator_to(account));
}

void FairQueue::Push(Flow& flow, Item& item) {
  if (flow.items_.empty() && flow.account_->backlogged_flow_count++ == 0)
    ++backlogged_account_count_;
  item.flow = &flow;
  flow.items_.push_back(item);
  UpdateLevels(flow);
  if (!item.is_counted) return;
  ++flow.item_count_;
  ++flow.item_counts_by_link_[item.link_id];
  ++backlog_.count;
  backlog_.cost += flow.GetItemDelay();
}

FairQueue::Item& FairQueue::GetFront() {
  TL_CHECK(HasRunnableItem());
  auto& account = static_cast<Account&>(*runnable_accounts_.members.begin());
  return static_cast<Flow&>(*account.flows.members.begin()).items_.front();
}

void FairQueue::PopFront() {
  Item& item = GetFront();
  Flow& flow = *item.flow;
  UnlinkItem(item);
  Level& flows = flow.account_->flows;
  flows.ChargeFirstMember(flow.item_cost_ / (flow.is_admitted_ ? kAdmittedWeight : 1),
                          !flow.items_.empty());
  runnable_accounts_.ChargeFirstMember(flow.item_cost_, !flows.members.empty());
  if (item.is_counted && flow.item_slot_time_ != Duration::zero())
    ChangeEstimate(flow, flow.item_slot_time_, -flow.item_slot_time_ / kCostSampleDivisor);
}

void FairQueue::Remove(Item& item) {
  UnlinkItem(item);
  UpdateLevels(*item.flow);
}

void FairQueue::UnlinkItem(Item& item) {
  Flow& flow = *item.flow;
  flow.items_.erase(flow.items_.iterator_to(item));
  if (flow.items_.empty() && --flow.account_->backlogged_flow_count == 0)
    --backlogged_account_count_;
  if (!item.is_counted) return;
  --flow.item_count_;
  const auto link = flow.item_counts_by_link_.find(item.link_id);
  if (--link->second == 0) flow.item_counts_by_link_.erase(link);
  --backlog_.count;
  backlog_.cost -= flow.GetItemDelay();
  TL_CHECK((backlog_.count == 0) == (backlog_.cost == Duration::zero()));
}

void FairQueue::ChangeEstimate(Flow& flow, Duration& estimate, Duration change) {
  estimate += change;
  backlog_.cost += change * static_cast<int64_t>(flow.item_count_);
}

void FairQueue::RecordCost(Flow& flow, Duration cost) {
  const Duration sample = std::clamp(cost, kMinItemCost, kMaxCostSampleFactor * flow.item_cost_);
  ChangeEstimate(flow, flow.item_cost_, (sample - flow.item_cost_) / kCostSampleDivisor);
}

void FairQueue::TakeSlots(Flow& flow, int count) {
  flow.taken_slot_count_ += count;
  UpdateLevels(flow);
}

Duration FairQueue::ReleaseSlots(Flow& flow, int count, Duration held_duration) {
  TL_CHECK(count <= flow.taken_slot_count_);
  // Slots that were taken beyond kSlotCount have prolonged each other.
  const Duration slot_time = held_duration * count / std::max(flow.taken_slot_count_, kSlotCount);
  ChangeEstimate(flow, flow.item_slot_time_, slot_time / kCostSampleDivisor);
  TakeSlots(flow, -count);
  return slot_time;
}

size_t FairQueue::CountCompetitors(const Flow& flow) const {
  return backlogged_account_count_ * flow.account_->backlogged_flow_count;
}

uint32_t FairQueue::ComputeLinkLimit(const Item& item, Backlog allowance) const {
  const Flow& flow = *item.flow;
  const auto flow_size = static_cast<double>(flow.item_count_);
  const std::chrono::duration<double, Duration::period> item_cost = flow.GetItemDelay();
  const size_t flow_count = CountCompetitors(flow);
  const double flow_limit =
      std::max(DivideAllowance(static_cast<double>(allowance.count), flow_size,
                               static_cast<double>(backlog_.count), flow_count),
               DivideAllowance(allowance.cost / item_cost, flow_size, backlog_.cost / item_cost,
                               flow_count));
  const double link_limit = DivideAllowance(flow_limit, flow.item_counts_by_link_.at(item.link_id),
                                            flow_size, flow.item_counts_by_link_.size());
  return static_cast<uint32_t>(std::ceil(std::clamp(link_limit, 1.0, kMaxLinkLimit)));
}

bool FairQueue::HasLongBacklog(const Flow& flow) const {
  return flow.item_count_ * CountCompetitors(flow) >= backlog_.count / 2;
}

}  // namespace twinleaf::io
