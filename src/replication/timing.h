#ifndef TWINLEAF_REPLICATION_TIMING_H_
#define TWINLEAF_REPLICATION_TIMING_H_

#include <chrono>

#include "base/time.h"

// Only the lease depends on these for safety. Timeouts that blame a peer count ticks and not time,
// so a node that was itself paused does not blame anybody when it resumes.
namespace twinleaf::replication {

// The period of heartbeats, retries and progress reports.
inline constexpr Duration kTickPeriod = std::chrono::milliseconds(100);

// The holder counts a lease from the time of its request, the grantor from the request's arrival.
inline constexpr Duration kLeaseDuration = std::chrono::milliseconds(500);
// The grantor's longer count covers clock rates that differ by up to 10%.
inline constexpr Duration kGrantDuration = kLeaseDuration * 11 / 10;

// A peer that has been silent for this long is reported to the master.
inline constexpr int kUnresponsiveTickCount = 4;
// The link to a silent peer is opened anew, so that TCP's backoff does not delay the recovery.
inline constexpr int kReconnectTickCount = 24;
// A primary asks to drop a replica that has held up its commits or its lease for this long. The
// master normally acts earlier.
inline constexpr int kReplicaTimeoutTickCount = 14;

// A witness that has owed an answer for this long is replaced, and then not chosen for the next.
inline constexpr int kWitnessTimeoutTickCount = 4;
inline constexpr int kWitnessSuspicionTickCount = 100;
// A partition with a replica sends its position to the witnesses with this period.
inline constexpr int kWitnessRefreshTickCount = 50;

// A restarted primary waits this long for the veto of nodes whose answers it does not need.
inline constexpr Duration kVetoTimeout = std::chrono::milliseconds(300);
// It waits this long for its partner before it seeks other evidence, which costs a copy.
inline constexpr Duration kPartnerRestartTimeout = std::chrono::seconds(3);
// After this time it reports that evidence is missing.
inline constexpr Duration kVerificationReportDelay = std::chrono::seconds(4);

// A drained primary serves again if the master has not completed the move within this time.
inline constexpr Duration kHandOverTimeout = std::chrono::seconds(1);
inline constexpr Duration kMoveRetryDelay = std::chrono::seconds(2);
// A move waits this long for the end of large commits.
inline constexpr Duration kLargeCommitTimeout = std::chrono::seconds(20);

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_TIMING_H_
