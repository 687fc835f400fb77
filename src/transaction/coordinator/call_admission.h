#ifndef TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>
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

  LinkWindows* link_ = nullptr;
  FlowId flow_;
  CallWindow permission_;
  MonotonicTime update_time_;  // Of `permission_`.
  uint32_t sent_count_ = 0;
  uint32_t granted_count_ = 0;  // The admitted waiters whose fibers have not continued yet.
  bool is_watched_ = false;     // It is in CallAdmission::watched_windows_.
  boost::intrusive::list<Waiter> waiters_;
};

// The windows of one link. They outlast its failures.
class LinkWindows {
 public:
  // The result stays valid while it has calls or waiters, and otherwise until the next call.
  FlowWindow& FindOrCreateWindow(FlowId flow) {
    return last_window_ != nullptr && last_window_->flow_ == flow ? *last_window_ : LookUp(flow);
  }

 private:
  friend class CallAdmission;

  static constexpr size_t kMinPurgeSize = 64;

  FlowWindow& LookUp(FlowId flow);

  absl::node_hash_map<FlowId, FlowWindow> windows_;
  FlowWindow* last_window_ = nullptr;
  size_t next_purge_size_ = kMinPurgeSize;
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

  // Ends all waits with kUndecided.
  void ReleaseWaiters();

 private:
  uint32_t GetLimit(const FlowWindow& window) const;
  bool HasRoom(const FlowWindow& window) const;
  // Ends a pause that has lasted until `now`, and forgets an old overload.
  static void ExpirePermission(FlowWindow& window, MonotonicTime now);
  void AdmitWaiters(FlowWindow& window);
  static void EndWait(FlowWindow& window, FlowWindow::Waiter& waiter, AdmissionResult result);
  void Tick();

  const io::Clock* clock_;
  const rpc::Transport* transport_;
  std::vector<FlowWindow*> watched_windows_;  // Includes all that have waiters.
  io::Timer timer_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_CALL_ADMISSION_H_
