#ifndef TWINLEAF_TRANSACTION_COORDINATOR_REQUEST_BATCH_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_REQUEST_BATCH_H_

#include <algorithm>
#include <memory>

#include "base/errors.h"
#include "io/fiber.h"
#include "transaction/coordinator/router.h"

namespace twinleaf::transaction {

// What the fiber of a statement waits on.
struct StatementWaiter {
  io::FiberEvent event;
  // Why the statement should end early. Whoever sets it notifies `event`.
  Status interruption;
  // Of all its requests. See access::DataSession::SetFencingToken().
  uint64_t fencing_token = 0;
  FlowId flow;  // Of its present call.
  // Owned by the resolutions of the session's commits, until they have an outcome.
  std::weak_ptr<const void> undecided_commits;
};

// The requests of one round, one per link. Destruction abandons those in flight.
class RequestBatch {
 public:
  RequestBatch(Router* router, StatementWaiter* waiter) : router_(router), waiter_(waiter) {}
  RequestBatch(const RequestBatch&) = delete;
  RequestBatch& operator=(const RequestBatch&) = delete;
  ~RequestBatch() { Clear(); }

  // Adds `target_index` to the request for `link`. All targets are added before the first request
  // starts, without a wait in between.
  void AddTarget(Link* link, uint32_t target_index) {
    if (link->batch_index >= requests_.size() || requests_[link->batch_index].link != link) {
      link->batch_index = requests_.size();
      Request& request = requests_.emplace_back();
      request.link = link;
      request.event = &waiter_->event;
      request.fencing_token = waiter_->fencing_token;
    }
    requests_[link->batch_index].target_indexes.push_back(target_index);
  }

  // Waits until no request satisfies `is_awaited`, or until one satisfies `ends_wait`, which is
  // then returned. If `is_interruptible`, an interruption ends the wait too. It ends with
  // WaitForRevealedCommits().
  template <typename IsAwaited, typename EndsWait>
  Request* Wait(bool is_interruptible, IsAwaited is_awaited, EndsWait ends_wait) {
    for (LeafWaitScope leaf_wait(requests_);; waiter_->event.Wait()) {
      const auto request = std::ranges::find_if(requests_, ends_wait);
      if (request != requests_.end() || std::ranges::none_of(requests_, is_awaited)) {
        leaf_wait.End();
        WaitForRevealedCommits();
        return request != requests_.end() ? &*request : nullptr;
      }
      if (is_interruptible && !waiter_->interruption.ok()) return nullptr;
    }
  }

  // Waits until every later snapshot includes the commits that the replies so far can reveal.
  void WaitForRevealedCommits() {
    for (const Request& request : requests_) {
      router_->cluster_clock().WaitUntilPassed(request.revealed_time);
    }
  }

  // Waits for the end of every request, whatever happens.
  void WaitForAll() {
    Wait(
        false, [](const Request& request) { return request.is_in_flight(); },
        [](const Request&) { return false; });
  }

  void Clear() {
    for (Request& request : requests_) {
      if (request.is_in_flight()) router_->AbandonRequest(request);
    }
    requests_.clear();
  }

  StatementWaiter& waiter() const { return *waiter_; }
  List<Request>& requests() { return requests_; }
  const List<Request>& requests() const { return requests_; }

 private:
  Router* router_;
  StatementWaiter* waiter_;
  List<Request> requests_;
};

inline bool IsUsable(const Link* link) { return link != nullptr && !link->is_suspected; }

// Returns whether a request without side effects should be routed and sent again.
inline bool NeedsRerouting(const Request& request) {
  if (!request.has_reply) return request.link->is_suspected;
  return HasErrorCode(request.status, errors::kNotServing) ||
         HasErrorCode(request.status, errors::kInDoubt);
}

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_REQUEST_BATCH_H_
