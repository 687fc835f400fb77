#ifndef TWINLEAF_LOCKING_PROTOCOL_H_
#define TWINLEAF_LOCKING_PROTOCOL_H_

#include <chrono>
#include <cstdint>

#include "base/identifiers.h"
#include "base/time.h"

// The identifiers and the timing of table locks. docs/internals/table-locks.md has the protocol.
namespace twinleaf::locking {

using LockId = uint64_t;

// Identifies one boot of one SQL thread. It equals the id of that thread's transaction coordinator.
using ThreadId = uint64_t;
inline ThreadId MakeThreadId(BootId boot_id, ShardIndex shard) { return boot_id + shard; }

// A lock with this priority goes before the locks and statements that already wait.
inline constexpr uint64_t kUrgentPriority = 0;

inline constexpr Duration kRenewalPeriod = std::chrono::milliseconds(200);
// A participant's lease expires this long after the arrival of the last request.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(1870);
// The holder counts a lease from the time at which it sent the request. Its shorter count covers
// clock rates that differ by up to 10%.
inline constexpr Duration kHolderLeaseDuration = kLeaseDuration * 10 / 11;
// After this time without a reply, the holder no longer waits for a participant, and has the leaves
// fence it if it is a SQL thread.
inline constexpr Duration kReplyTimeout = std::chrono::milliseconds(600);
// Each thread that a request lists enforces the lock for at least this long after the request was
// sent, on any clock.
inline constexpr Duration kThreadListLifetime = (kHolderLeaseDuration - kReplyTimeout) * 10 / 11;
// TCP's backoff would keep a link silent long after a network partition has ended.
inline constexpr Duration kLinkTimeout = std::chrono::seconds(3);

// The participant that votes for an arbiter node.
inline constexpr ShardIndex kArbiterShard = 0;
// For this long after a vote for the expiry, an arbiter's replies do not count for the holder's
// quorum. The poller counts the shorter time from its query.
inline constexpr Duration kVoteDuration = kReplyTimeout;
inline constexpr Duration kPollerVoteDuration = kVoteDuration * 10 / 11;

inline int64_t EncodeTime(MonotonicTime time) { return time.time_since_epoch().count(); }
inline MonotonicTime DecodeTime(int64_t time) { return MonotonicTime(Duration(time)); }

}  // namespace twinleaf::locking

#endif  // TWINLEAF_LOCKING_PROTOCOL_H_
