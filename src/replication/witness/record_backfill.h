#ifndef TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_
#define TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_

#include <absl/functional/any_invocable.h>

#include <deque>
#include <map>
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

  // Compares each log with that of each other witness, unless the last round still runs. A log
  // that was complete is compared only in every tenth round, until it shows a sign of a new gap.
  void StartRound();

 private:
  // What a log was like when no other witness had further records.
  struct Completion {
    bool operator==(const Completion&) const = default;

    Epoch log_epoch = 0;
    uint64_t witness_version = 0;
    size_t source_count = 0;
    size_t range_count = 0;
  };
  struct Job {
    WitnessLogId log_id;
    std::vector<NodeId> source_ids;  // The last one is being read.
    // Later records may be on their way from the primary.
    LogPosition max_position;
    RecordRangeSet source_records;
    Completion completion;    // As of the job's start.
    bool is_complete = true;  // The finished sources have answered, and had nothing else.
  };

  bool IsStillComplete(const Job& job) const;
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
  uint64_t round_count_ = 0;
  std::map<PartitionId, Completion> completions_;
  // Those whose witness log this node stores.
  topology::PartitionFilter logged_partitions_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_WITNESS_RECORD_BACKFILL_H_
