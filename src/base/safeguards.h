#ifndef TWINLEAF_BASE_SAFEGUARDS_H_
#define TWINLEAF_BASE_SAFEGUARDS_H_

#include <cstdint>

namespace twinleaf {

// Rules of the protocols that tests remove, to show that a checker detects the consequence.
enum class Safeguard : uint8_t {
  // A primary needs a lease from each replica, and its successor waits for that lease to expire.
  kChecksLease,
  // A successor skips that wait only once every aggregator routes by a map that names it.
  kChecksRouting,
  // A replica refuses the stream of a primary that has been replaced.
  kChecksEpoch,
  // A record commits only after every in-sync replica has stored it.
  kWaitsForReplicas,
  // A restarted copy needs evidence that its log is complete before it serves.
  kVerifiesRestart,
  // A query about a write in flight is answered from the partition's stored outcomes.
  kLooksUpOutcomes,
  // A read that meets a prepared row waits for the outcome.
  kWaitsForPreparedRows,
  // A new primary's timestamps start above those of every snapshot that its predecessor served.
  kRestoresTimestampCeiling,
  // A call that prepares by itself is refused after a query has found no trace of it.
  kFencesLatePrepares,
  // A transaction that has built on the writes of an undecided one drops them if that one aborts.
  kChecksPreviousWriter,
  // An increment is admitted only if it fits beside the undecided increments of its key.
  kCountsUndecidedIncrements,
};

// Always returns true. Only tests link another definition: tests/support/safeguard_override.h.
bool IsSafeguardEnabled(Safeguard safeguard);

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_SAFEGUARDS_H_
