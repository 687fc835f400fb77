#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_CALL_QUEUE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_CALL_QUEUE_H_

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <concepts>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/node_memory.h"
#include "io/cpu_scheduler.h"
#include "io/fair_queue.h"
#include "transaction/participant/admission/overload_detector.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

using io::FairQueue;

// Holds the calls that a shard has received and not begun, and begins them one by one in the turns
// of the loop's scheduler. All other messages are handled when they arrive, so they overtake these.
// It bounds the queue, and tells the coordinators how much to send. A call that it refuses or
// cancels has had no effect. See docs/internals/admission.md.
class CallQueue final : private io::WorkQueue {
 public:
  // While it exists, a begun call uses a resource other than the shard's loop. At most
  // `max_concurrency` calls of one flow begin to do that, so that the others stay in the queue,
  // where they are bounded and delay no other flow. A use stops counting after a timeout.
  class ResourceUse : public boost::intrusive::list_base_hook<> {
   public:
    ResourceUse(CallQueue* queue, FlowId flow, int max_concurrency);
    ResourceUse(const ResourceUse&) = delete;
    ResourceUse& operator=(const ResourceUse&) = delete;
    ~ResourceUse() { End(); }

   private:
    friend class CallQueue;

    void End();

    CallQueue& queue_;
    FairQueue::Flow& flow_;
    const int slot_count_;
    const MonotonicTime start_time_;
  };

  // `shard` must outlive the queue.
  explicit CallQueue(ShardState* shard);
  ~CallQueue() override;

  // Calls `start(peer, copy of message)` later, or refuses the request. `Message` is a Call or
  // PinSnapshot. During `start`, the per-request fields of `peer` describe this request.
  template <typename Message, typename Starter>
  void Push(Peer& peer, const Message& message, Starter start) {
    Header header{.request_id = message.request_id, .flow = message.flow};
    if constexpr (std::derived_from<Message, Call>) {
      header.transaction = message.transaction;
      header.partition = message.targets[0].partition.id;
      header.argument_size = message.GetArgumentSize();
    }
    if constexpr (std::is_same_v<Message, Read>) header.is_further_part = message.is_further_part;
    if (FairQueue::Flow* flow = AdmitCall(peer, header)) {
      AddEntry(peer, header, *flow,
               std::make_unique<TypedEntry<Message, Starter>>(message, std::move(start)));
    }
  }

  // These answer the matching calls of `peer` with errors::kInterrupted.
  void CancelRequest(Peer& peer, uint64_t request_id);
  void CancelTransaction(Peer& peer, Timestamp transaction);
  // Must precede the destruction of `peer`.
  void DropPeer(Peer& peer);

  // Call it every kTickPeriod. Returns whether further ticks are needed.
  bool Tick();

 private:
  struct Header {
    uint64_t request_id = 0;
    FlowId flow;
    Timestamp transaction = 0;
    // Named in a refusal. A request without one is never refused.
    std::optional<PartitionId> partition;
    size_t argument_size = 0;
    bool is_further_part = false;
  };

  struct Entry : FairQueue::Item {
    virtual ~Entry() = default;
    virtual void Start() = 0;

    Header header;
    Peer* peer = nullptr;
    uint64_t fencing_token = 0;
    RequestArrival arrival;
    uint64_t arrival_tick = 0;
    MemoryReservation memory;
    boost::intrusive::list_member_hook<> peer_hook;
  };

  template <typename Message, typename Starter>
  struct TypedEntry final : Entry {
    TypedEntry(const Message& borrowed_message, Starter start)
        : message(borrowed_message), starter(std::move(start)) {}
    void Start() override { starter(*peer, *message); }

    OwnedMessage<Message> message;
    Starter starter;
  };

  // Owns its entries, which are in the order of their arrival.
  using PeerEntries = boost::intrusive::list<
      Entry, boost::intrusive::member_hook<Entry, boost::intrusive::list_member_hook<>,
                                           &Entry::peer_hook>>;

  struct StartedCall {
    PeerId peer_id = 0;
    uint64_t request_id = 0;
  };

  // Returns the flow of the call, or null if it has refused the call.
  FairQueue::Flow* AdmitCall(Peer& peer, const Header& header);
  void AddEntry(Peer& peer, const Header& header, FairQueue::Flow& flow,
                std::unique_ptr<Entry> entry);
  // `entry` has left `queue_`.
  std::unique_ptr<Entry> TakeEntry(Entry& entry);
  // Removes the calls of `peer` that satisfy `is_selected`, and answers them if `sends_replies`.
  void RemoveEntries(Peer& peer, bool sends_replies,
                     absl::FunctionRef<bool(const Header&)> is_selected);
  void RefuseCall(Peer& peer, const Header& header);
  bool HasWindows() const;
  CallWindow ComputeWindow(const Entry& entry) const;

  // Returns whether it has ended the turn, so that no reply waits for the slow call `entry`.
  bool YieldBeforeSlowCall(const Entry& entry);
  void RunNextUnit() override;
  void HandleUnitCost(Duration cost) override;
  // Sends CallStarted for the calls that have been running for a whole period.
  void ReportStartedCalls();

  ShardState& shard_;
  FairQueue queue_;
  OverloadDetector detector_;
  absl::flat_hash_map<PeerId, PeerEntries> entries_by_peer_;
  boost::intrusive::list<ResourceUse> resource_uses_;  // Those that count, the oldest first.
  uint64_t tick_count_ = 0;
  MonotonicTime tick_time_;

  // Of the running unit. It has no flow if it has begun no call.
  std::optional<FlowId> running_flow_id_;
  Backlog running_backlog_;
  bool has_run_since_yield_ = false;
  int yield_count_ = 0;  // Since the last slow call.

  // The calls that were still running when their unit ended, in this period and the previous one.
  std::vector<StartedCall> started_calls_;
  std::vector<StartedCall> earlier_started_calls_;
  io::Timer report_timer_;
};

// Encloses each wait of a call's fiber for a read from the disk.
class DiskWait {
 public:
  DiskWait(CallQueue* queue, FlowId flow) : use_(queue, flow, kMaxConcurrency) {}

 private:
  // Enough for the throughput of a fast disk.
  static constexpr int kMaxConcurrency = 256;

  CallQueue::ResourceUse use_;
  io::PhaseScope phase_{Phase::kDiskRead};
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ADMISSION_CALL_QUEUE_H_
