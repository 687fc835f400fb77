#ifndef TWINLEAF_IO_FAIR_QUEUE_H_
#define TWINLEAF_IO_FAIR_QUEUE_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "io/flow_id.h"

namespace twinleaf::io {

// The size of a queue, in counted items and in the estimated time that they need.
struct Backlog {
  size_t count = 0;
  Duration cost{};
};

// Orders items by start-time fair queueing on two levels: the execution time is shared max-min
// fairly among accounts, and within an account among its flows. The items of one flow stay in FIFO
// order. A flow also has a fixed number of slots for the work that its begun items do elsewhere,
// and is skipped while all are taken. Owns no item and reads no clock.
class FairQueue {
 public:
  // The share of an admitted flow, relative to that of another flow of its account.
  static constexpr int kAdmittedWeight = 4;

  static constexpr int kSlotCount = 1024;  // Of each flow.

  class Flow;

  struct Item : boost::intrusive::list_base_hook<> {
    uint64_t link_id = 0;
    bool is_counted = true;  // If not, it is a part of an earlier item, and adds to no size.
    Flow* flow = nullptr;    // Set by Push().
  };

 private:
  // An account or a flow.
  struct Member : boost::intrusive::set_base_hook<> {
    bool operator<(const Member& other) const { return virtual_time < other.virtual_time; }

    Duration virtual_time{};  // At which its next item starts.
  };

  // The members of one level that have an item that may begin.
  struct Level {
    void AddMember(Member& member);
    // Charges `cost` to the first member, which stays only if it `has_items`.
    void ChargeFirstMember(Duration cost, bool has_items);

    boost::intrusive::multiset<Member> members;
    Duration virtual_time{};
  };

  struct Account : Member {
    Level flows;
    size_t flow_count = 0;
    size_t backlogged_flow_count = 0;
  };

 public:
  class Flow : Member {
   public:
    Duration item_cost() const { return item_cost_; }

   private:
    friend class FairQueue;

    Duration GetItemDelay() const { return item_cost_ + item_slot_time_; }
    bool IsRunnable() const { return !items_.empty() && taken_slot_count_ < kSlotCount; }

    Account* account_ = nullptr;
    bool is_admitted_ = false;
    Duration item_cost_ = std::chrono::microseconds(10);  // A moving average.
    // Another one, of the time for which an item occupies all slots.
    Duration item_slot_time_{};
    int taken_slot_count_ = 0;
    size_t item_count_ = 0;  // The counted ones.
    boost::intrusive::list<Item> items_;
    absl::flat_hash_map<uint64_t, uint32_t> item_counts_by_link_;
  };

  // The result stays valid while it has items or taken slots, and otherwise until the next call.
  Flow& FindOrCreateFlow(FlowId id);

  void Push(Flow& flow, Item& item);
  bool HasRunnableItem() const { return !runnable_accounts_.members.empty(); }
  // Both require that. PopFront() charges the item's estimated cost to its flow and account.
  Item& GetFront();
  void PopFront();
  void Remove(Item& item);

  // Updates the estimated cost of the items of `flow` with the measured `cost` of one.
  void RecordCost(Flow& flow, Duration cost);

  // The count may exceed the free slots. ReleaseSlots() returns the equivalent time of all slots.
  void TakeSlots(Flow& flow, int count);
  Duration ReleaseSlots(Flow& flow, int count, Duration held_duration);

  // Returns how many items of its flow the link of the queued and counted `item` may have
  // outstanding, so that the backlog converges to the larger of the two sizes of `allowance`. The
  // result is at least 1.
  uint32_t ComputeLinkLimit(const Item& item, Backlog allowance) const;

  // Returns whether `flow` has at least half of its fair share of the queued items.
  bool HasLongBacklog(const Flow& flow) const;

  const Backlog& backlog() const { return backlog_; }

 private:
  // Returns the divisor of the fair share of `flow`, which has items.
  size_t CountCompetitors(const Flow& flow) const;
  void UnlinkItem(Item& item);
  // Adds `flow` to the levels, or removes it, as Flow::IsRunnable() demands.
  void UpdateLevels(Flow& flow);
  void ChangeEstimate(Flow& flow, Duration& estimate, Duration change);
  void EraseIdleFlows();

  static constexpr size_t kMinPurgeSize = 1024;

  absl::node_hash_map<FlowId, Flow> flows_;
  absl::node_hash_map<uint32_t, Account> accounts_;
  Level runnable_accounts_;
  size_t backlogged_account_count_ = 0;
  Backlog backlog_;
  size_t next_purge_size_ = kMinPurgeSize;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_FAIR_QUEUE_H_
