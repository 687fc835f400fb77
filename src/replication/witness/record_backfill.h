#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_

#include <absl/functional/any_invocable.h>

#include <deque>
#include <memory>
#include <utility>
#include <vector>

#include "replication/witness/record_store.h"
#include "replication/witness/witness_reader.h"
#include "replication/witness/witness_store.h"
#include "topology/control_client.h"
#include "topology/partition_filter.h"

namespace twinleaf::replication {

// Copies the records that a witness lacks, because it is new or has lagged behind, from the other
// present and former witnesses of its partitions. The primary takes no part.
class RecordBackfill {
 public:
  // Runs its argument once the records that were appended to the store so far are durable or lost.
  using Committer = absl::AnyInvocable<void(StatusCallback)>;

  RecordBackfill(topology::ControlClient* control, WitnessReader* reader,
                 const WitnessStore* states, RecordStore* records, Committer commit)
      : control_(control),
        reader_(reader),
        states_(states),
        records_(records),
        commit_(std::move(commit)) {}

  // Compares each log with that of each other witness, unless the last round still runs.
  void StartRound();

 private:
  struct Job {
    WitnessLogId log_id;
    std::vector<NodeId> source_ids;  // The last one is being read.
    // Later records may be on their way from the primary.
    LogPosition max_position;
    RecordRangeSet source_records;
  };

  void StartJobs();
  void QuerySource(std::unique_ptr<Job> job);
  void CommitAndContinue(std::unique_ptr<Job> job);
  void CopyNextRun(std::unique_ptr<Job> job);
  void FinishSource(std::unique_ptr<Job> job);

  topology::ControlClient* control_;
  WitnessReader* reader_;
  const WitnessStore* states_;
  RecordStore* records_;
  Committer commit_;
  std::deque<Job> waiting_jobs_;
  int running_job_count_ = 0;
  // Those whose witness log this node stores.
  topology::PartitionFilter logged_partitions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_
