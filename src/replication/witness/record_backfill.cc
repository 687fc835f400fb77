#include "replication/witness/record_backfill.h"

#include <algorithm>

#include "topology/witness_selection.h"

namespace twinleaf::replication {
namespace {

// Each adds one run to a write that commits wait for.
constexpr int kMaxRunningJobCount = 4;
constexpr uint64_t kFullComparisonRoundCount = 10;

}  // namespace

void RecordBackfill::StartRound() {
  if (running_job_count_ > 0 || records_->IsFull()) return;
  const topology::ClusterMap& map = *control_->GetMap();
  const NodeId own_id = control_->GetNodeId();
  const auto is_logged_here = [own_id](const topology::Partition& partition) {
    return partition.witness_log_epoch() != 0 &&
           std::ranges::count(partition.witness_ids(), own_id) != 0;
  };
  const std::set<PartitionId>& ids = logged_partitions_.SelectPartitions(map, is_logged_here);
  ++round_count_;
  std::erase_if(completions_, [&](const auto& entry) {
    return !ids.contains(entry.first) ||
           (round_count_ + entry.first) % kFullComparisonRoundCount == 0;
  });
  for (const PartitionId id : ids) {
    const topology::Partition& partition = map.GetPartition(id);
    Job job{{id, partition.witness_log_epoch()}, topology::ListRecordHolders(partition)};
    std::erase_if(job.source_ids, [&](NodeId source_id) {
      return source_id == own_id || topology::MakeLeafLookup(map.state())(source_id).is_down;
    });
    job.completion = {partition.witness_log_epoch(), partition.witness_version(),
                      job.source_ids.size(), records_->GetRanges(job.log_id).ranges().size()};
    if (job.source_ids.empty() || IsStillComplete(job)) continue;
    completions_.erase(id);
    waiting_jobs_.push_back(std::move(job));
  }
  StartJobs();
}

// Missed records begin a new range, or else leave the log's end behind the primary's position.
bool RecordBackfill::IsStillComplete(const Job& job) const {
  const auto completion = completions_.find(job.log_id.partition);
  const auto& ranges = records_->GetRanges(job.log_id).ranges();
  return completion != completions_.end() && completion->second == job.completion &&
         !ranges.empty() &&
         ranges.rbegin()->first >= states_->GetState(job.log_id.partition).position;
}

void RecordBackfill::StartJobs() {
  for (; running_job_count_ < kMaxRunningJobCount && !waiting_jobs_.empty();
       waiting_jobs_.pop_front()) {
    ++running_job_count_;
    QuerySource(std::make_unique<Job>(std::move(waiting_jobs_.front())));
  }
}

void RecordBackfill::QuerySource(std::unique_ptr<Job> job) {
  job->max_position = states_->GetState(job->log_id.partition).position;
  const Job& query = *job;
  reader_->QuerySummary(
      query.source_ids.back(), query.log_id, /*fence_epoch=*/0,
      [this, job = std::move(job)](std::optional<WitnessSummary> summary) mutable {
        job->is_complete &= summary.has_value();
        if (!summary) return FinishSource(std::move(job));
        job->source_records = std::move(summary->records);
        CommitAndContinue(std::move(job));
      });
}

void RecordBackfill::CommitAndContinue(std::unique_ptr<Job> job) {
  commit_([this, job = std::move(job)](const Status&) mutable { CopyNextRun(std::move(job)); });
}

void RecordBackfill::CopyNextRun(std::unique_ptr<Job> job) {
  const std::optional<LogPosition> position =
      records_->GetRanges(job->log_id).FindMissingPosition(job->source_records);
  if (!position || *position > job->max_position) return FinishSource(std::move(job));
  job->is_complete = false;
  if (records_->IsFull()) return FinishSource(std::move(job));
  const Job& read = *job;
  reader_->ReadRun(read.source_ids.back(), read.log_id, *position,
                   [this, job = std::move(job)](std::optional<RecordRun> run) mutable {
                     if (!run) return FinishSource(std::move(job));
                     records_->AppendRecords(job->log_id, run->range, run->batches);
                     CommitAndContinue(std::move(job));
                   });
}

void RecordBackfill::FinishSource(std::unique_ptr<Job> job) {
  job->source_ids.pop_back();
  if (!job->source_ids.empty()) return QuerySource(std::move(job));
  if (job->is_complete) completions_[job->log_id.partition] = job->completion;
  --running_job_count_;
  StartJobs();
}

}  // namespace twinleaf::replication
