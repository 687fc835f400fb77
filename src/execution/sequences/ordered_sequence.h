#ifndef TWINLEAF_EXECUTION_SEQUENCES_ORDERED_SEQUENCE_H_
#define TWINLEAF_EXECUTION_SEQUENCES_ORDERED_SEQUENCE_H_

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "access/data_session.h"
#include "base/status.h"
#include "execution/sequences/ordered_claim.h"
#include "io/event_loop.h"
#include "io/fiber.h"

namespace twinleaf::execution {

// Batches the requests of one process for an ordered sequence. One OrderedClaim runs at a time, and
// serves only requests that were queued before it began. No values are cached. Thread-safe. Calls
// must be made on a fiber, with the DataClient of the calling thread.
class OrderedSequence : public std::enable_shared_from_this<OrderedSequence> {
 public:
  struct Request {
    uint64_t floor = 0;
    uint64_t count = 0;  // Zero only raises the sequence to `floor`.
    uint64_t max_value = kMaxSequenceValue;
  };

  struct Result {
    // If the values from this one on exceed Request::max_value, none of them may be used.
    uint64_t first_value = 0;
    bool has_missed_quorum = false;
  };

  StatusOr<Result> Submit(access::DataClient& client, Sequence sequence, const Request& request);

  // Returns whether all later claims are known to start at `floor` or above.
  bool HasReached(uint64_t floor, bool needs_leases) const;

 private:
  // What the requests of one version of the table share.
  struct Definition {
    uint64_t table_version = 0;
    bool needs_leases = false;
    bool is_changing = false;
    std::shared_ptr<const AllocatorGroup> allocators;
  };

  struct Waiter {
    Request request;
    std::shared_ptr<const Definition> definition;
    io::EventLoop* loop = nullptr;
    StatusOr<Result> result;
    io::FiberEvent event;  // Only used on `loop`.
  };
  using Batch = std::vector<std::shared_ptr<Waiter>>;

  // Runs on a background fiber of `client` until the queue is empty.
  void ServeQueue(access::DataClient& client);
  // Returns an empty batch, and ends the serving, if the queue is empty.
  Batch TakeBatch();
  // Sets the results of `batch`, or moves its waiters back to the queue.
  Status ServeBatch(access::DataClient& client, Batch& batch);
  Status RaiseForLeasedColumn(OrderedClaim& claim, const Definition& definition, uint64_t floor);

  const std::shared_ptr<AllocatorObservations> observations_ =
      std::make_shared<AllocatorObservations>();
  OrderedClaim::Hints hints_;  // Only the serving fiber uses it.

  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Waiter>> queue_;
  std::shared_ptr<const Definition> definition_;  // Of the latest request.
  bool is_serving_ = false;
  // No later claim that has a read quorum starts below the first, and none at all below the second.
  uint64_t quorum_floor_ = 0;
  uint64_t strict_floor_ = 0;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_SEQUENCES_ORDERED_SEQUENCE_H_
