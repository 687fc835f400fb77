#ifndef TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "rpc/transport.h"
#include "transaction/protocol/flow.h"

namespace twinleaf::transaction {

class LinkWindows;

// A statement that asks for room on the links of one call.
struct AdmissionRequest {
  FlowId flow;
  io::FiberEvent* event = nullptr;       // Its fiber waits on this.
  const Status* interruption = nullptr;  // An error ends the wait, once `event` is notified.
  std::optional<MonotonicTime> wait_start_time;
  // The transaction was admitted elsewhere, and makes its first call to this overloaded shard.
  bool is_first_contact = false;
};

enum class AdmissionResult : uint8_t {
  kAdmitted,
  kRefused,
  // The statement was interrupted, or its link may have changed.
  kUndecided,
};

// The calls of one flow on one link that are not known to have begun, and the statements that wait
// to send further ones. Only CallAdmission changes it.
class FlowWindow {
 private:
  friend class CallAdmission;
  friend class LinkWindows;

  struct Waiter : boost::intrusive::list_base_hook<> {
    AdmissionRequest* request = nullptr;
    std::optional<AdmissionResult> result;
  };
  using WaiterList = boost::intrusive::list<Waiter>;

  bool HasWaiters() const { return !waiters_.empty() || !first_contacts_.empty(); }

  LinkWindows* link_ = nullptr;
  FlowId flow_;
  CallWindow permission_;
  MonotonicTime update_time_;  // Of `permission_`.
  uint32_t sent_count_ = 0;
  uint32_t granted_count_ = 0;  // The admitted waiters whose fibers have not continued yet.
  bool is_watched_ = false;     // It is in CallAdmission::watched_windows_.
  WaiterList waiters_;
  WaiterList first_contacts_;  // They follow all of `waiters_`.
};

// The windows of one link. They outlast its failures.
class LinkWindows {
 public:
  // The result stays valid while it has calls or waiters, and otherwise until the next call.
  FlowWindow& FindOrCreateWindow(FlowId flow) {
    return last_window_ != nullptr && last_window_->flow_ == flow ? *last_window_ : LookUp(flow);
  }

  // Returns whether admitted statements with the account and shape of `flow` wait for room.
  bool HasAdmittedWaiters(FlowId flow) const;

  // According to the latest window of any flow.
  bool is_overloaded() const { return is_overloaded_; }

 private:
  friend class CallAdmission;

  static constexpr size_t kMinPurgeSize = 64;

  FlowWindow& LookUp(FlowId flow);

  absl::node_hash_map<FlowId, FlowWindow> windows_;
  FlowWindow* last_window_ = nullptr;
  size_t next_purge_size_ = kMinPurgeSize;
  bool is_overloaded_ = false;
};

// Keeps the calls that one thread has sent to a shard, and that have not begun there, within the
// windows that the shard announces. The excess waits during a burst, and is refused after a short
// wait during an overload. Used only on that thread's loop. See docs/internals/admission.md.
class CallAdmission {
 public:
  // The limit of a window that its shard has not announced yet.
  static constexpr uint32_t kInitialLimit = 32;

  CallAdmission(const io::Environment& environment, const rpc::Transport* transport)
      : clock_(environment.clock), transport_(transport), timer_(environment.loop) {}

  // Suspends the fiber while the window of `request` on `link` is full. After kAdmitted, the room
  // lasts until the fiber waits again.
  AdmissionResult WaitForRoom(LinkWindows& link, AdmissionRequest& request);

  // Counts a call that is sent. The result must be passed to RemoveCall().
  static FlowWindow* AddCall(LinkWindows& link, FlowId flow);
  // The call has begun or ended. Its shard may have announced a `permission` with that.
  void RemoveCall(FlowWindow& window, const CallWindow* permission, MonotonicTime now);

  // Notes the end of a transaction of the kind `flow`, which has called `called_links`.
  void RecordTransaction(FlowId flow, std::span<const LinkWindows* const> called_links);
  // If nearly all transactions of the kind `flow` call one overloaded shard, and admitted ones wait
  // for it, suspends the fiber briefly. Returns false if they still wait then.
  bool AdmitTransaction(FlowId flow) const;

  // Ends all waits with kUndecided.
  void ReleaseWaiters();

 private:
  // An overloaded link that recent transactions of one kind have called.
  struct Bottleneck {
    const LinkWindows* link = nullptr;
    int call_count = 0;  // Of the transactions that have called it.
    int miss_count = 0;  // Of the others.
  };

  bool IsBottleneckFull(FlowId flow) const;
  uint32_t GetLimit(const FlowWindow& window) const;
  bool HasRoom(const FlowWindow& window) const;
  // Ends a pause that has lasted until `now`, and forgets an old overload.
  static void ExpirePermission(FlowWindow& window, MonotonicTime now);
  void AdmitWaiters(FlowWindow& window);
  static void EndWait(FlowWindow::WaiterList& waiters, FlowWindow::Waiter& waiter,
                      AdmissionResult result);
  void Tick();

  const io::Clock* clock_;
  const rpc::Transport* transport_;
  std::vector<FlowWindow*> watched_windows_;             // Includes all that have waiters.
  absl::flat_hash_map<FlowId, Bottleneck> bottlenecks_;  // By the flow of the first call.
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_
