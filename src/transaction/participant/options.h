#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_OPTIONS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_OPTIONS_H_

#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace twinleaf::transaction {

// Tests turn these off, one at a time, to show that a checker detects the consequence. No flag or
// configuration file reaches them.
struct Safeguards {
  // A query about a write in flight is answered from the partition's stored outcomes.
  bool looks_up_outcomes = true;
  // A read that meets a prepared row waits for the outcome.
  bool waits_for_prepared_rows = true;
  // A new primary's timestamps start above those of every snapshot that its predecessor served.
  bool restores_timestamp_ceiling = true;
  // A call that prepares by itself is refused after a query has found no trace of it.
  bool fences_late_prepares = true;
  // A transaction that has built on the writes of an undecided one drops them if that one aborts.
  bool checks_commit_dependency = true;
  // An increment is admitted only if it fits beside the undecided increments of its key.
  bool counts_undecided_increments = true;
  // A lost lock is not used again until its promise has expired.
  bool keeps_lock_promises = true;
  // A table lock refuses the programs of the aggregators that its holder cannot reach, and waits
  // for their open transactions.
  bool fences_unreachable_aggregators = true;
  bool drains_fenced_transactions = true;
  // The writes of a holder whose table lock may have expired are refused.
  bool fences_expired_lock_holders = true;
  // A holder learns who has written while it could not reach the shard.
  bool reports_unfenced_writes = true;
};

struct EngineOptions {
  // The bytes of writes and locks that one transaction may keep in memory for one partition.
  size_t max_branch_size = size_t{128} << 20;
  // The written keys at which it spills at the latest. Releasing their locks is one step of
  // the shard's loop, and so is restoring them after a failover.
  size_t max_branch_key_count = 131072;
  // The bytes at which it spills at the latest. See ShouldSpillBranch().
  size_t max_unspilled_size = size_t{64} << 20;
  // Branches above the first size end in later turns of the loop. A turn prepares or ends about the
  // second size: a long one delays every request and can be taken for a failure of the leaf.
  size_t max_small_branch_size = size_t{64} << 10;
  size_t max_time_slice_size = size_t{2} << 20;
  // Once the branches of a commit on this shard exceed the first size, those that are not small are
  // logged in parts of the second size. See StagedCommitter.
  size_t max_unstaged_size = size_t{8} << 20;
  size_t staged_part_size = size_t{1} << 20;
  // The bytes of the shard's recent states, beyond which the oldest are dropped. See ShardHistory.
  size_t max_history_size = size_t{64} << 20;
  // In bytes. See CommitPipeline::AdmitWriter().
  size_t stalled_write_reserve = size_t{256} << 10;
  // Bounds the fibers of waiting writes and of commits (a half each), and of waiting reads and
  // scans (a quarter each). Each takes two of the process's 65,530 memory mappings.
  size_t max_fiber_count = 16384;
  // The steps of a read on the shard's loop, about 0.4 ms. See ReadContext::step_count().
  size_t max_inline_step_count = 8192;
  // The scan loops for each shard of the leaf. Coordinators split a scan into this many calls.
  uint32_t scan_parallelism = 1;
  // An outcome that no coordinator has released is deleted after one to three of these periods.
  Duration outcome_retention = std::chrono::seconds(60);
  // The period of close records in partitions without changes. Each costs one sync on both leaves.
  // See LogCloser.
  Duration idle_close_period = std::chrono::seconds(5);
  // The commits that IncrementHistory observes before a program shares its rows.
  uint64_t increment_training_count = 8;
  // A row whose queue has had this many waiters for a while refuses further ones, so that it cannot
  // take all connections and fibers.
  size_t max_lock_waiter_count = 512;
  Safeguards safeguards;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_OPTIONS_H_
