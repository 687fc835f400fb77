#include "replication/restart/witness_replay.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "replication/restart/divergence.h"
#include "replication/timing.h"
#include "topology/partition_rules.h"
#include "topology/witness_selection.h"

namespace twinleaf::replication {
namespace {

// A witness can gain records, from other witnesses or from a primary that still runs.
constexpr Duration kRefreshPeriod = std::chrono::seconds(1);
// A replay is large while its metadata values and unapplied records of at least the first size sum
// up to the second.
constexpr size_t kMinPartSize = 16 << 10;
constexpr size_t kMinLargeReplaySize = 256 << 10;
// A shard runs one large replay for each such share of the leaf's memory limit, and at least one.
constexpr uint64_t kMemoryPerLargeReplay = uint64_t{1} << 30;
// A large replay that reads nothing for this long no longer delays the others.
constexpr Duration kLargeReplayTimeout = std::chrono::seconds(2);

size_t SumPartSizes(const storage::Metadata& metadata, const PartitionLog& log) {
  size_t size = 0;
  const auto add_part = [&size](std::string_view part) {
    if (part.size() >= kMinPartSize) size += part.size();
  };
  for (const auto& [key, value] : metadata) add_part(value);
  for (Lsn lsn = log.committed().lsn + 1; lsn <= log.last().lsn; ++lsn)
    add_part(log.GetRecord(lsn).batch);
  return size;
}

}  // namespace

bool WitnessReplay::CanContinueStaleCopy(const ShardContext& context, const CopyState& copy) {
  const topology::Partition& partition = context.GetPartition(copy.log.id());
  const topology::Copy* own = topology::FindCopy(partition, context.local.node_id);
  if (own == nullptr || copy.is_corrupt || !context.IsBootRegistered() ||
      context.IsMapOlderThan(copy.log)) {
    return false;
  }
  // As in ClassifyDivergence(), the rows of an older copy can differ from what its log shows.
  Epoch min_epoch = partition.loss_epoch();
  if (own->boot_id() == 0) {
    min_epoch = std::max({min_epoch, partition.uncompared_epoch(), partition.forced_epoch()});
  }
  return copy.log.committed().epoch >= min_epoch;
}

void WitnessReplay::QueryWitnesses() {
  const topology::Partition& partition = GetPartition();
  if (std::exchange(log_epoch_, partition.witness_log_epoch()) != partition.witness_log_epoch()) {
    sources_.clear();
    records_ = {};
    run_.reset();
  }
  for (const NodeId node_id : topology::ListRecordHolders(partition)) QuerySource(node_id);
  if (fence_epoch_ == 0) return;
  for (const NodeId node_id : partition.lease_voter_ids()) QuerySource(node_id);
}

void WitnessReplay::QuerySource(NodeId node_id) {
  Source& source = sources_[node_id];
  if (context_->GetTime() < source.next_query_time ||
      std::exchange(source.is_query_pending, true)) {
    return;
  }
  context_->witnesses->reader().QuerySummary(
      node_id, {log_->id(), log_epoch_}, fence_epoch_,
      [replay = weak_factory_.GetPointer(), node_id,
       log_epoch = log_epoch_](std::optional<WitnessSummary> summary) {
        if (!replay || replay->log_epoch_ != log_epoch) return;
        replay->sources_[node_id] = {.has_finished_query = true};
        replay->SetSummary(node_id, std::move(summary));
      });
}

void WitnessReplay::SetSummary(NodeId node_id, std::optional<WitnessSummary> summary) {
  Source& changed = sources_[node_id];
  changed.next_query_time = context_->GetTime() + (summary ? kRefreshPeriod : kTickPeriod / 2);
  changed.summary = std::move(summary);
  records_ = {};
  for (const auto& [id, source] : sources_) {
    if (!source.summary) continue;
    for (const auto& [last, range] : source.summary->records.ranges()) records_.Add(range);
  }
  context_->schedule_advance();
}

size_t WitnessReplay::CountAnswers(const NodeIds& node_ids, bool must_be_verified) const {
  return std::ranges::count_if(node_ids, [&](NodeId node_id) {
    const auto source = sources_.find(node_id);
    if (source == sources_.end()) return false;
    const std::optional<WitnessSummary>& summary = source->second.summary;
    return summary && (summary->is_verified || !must_be_verified);
  });
}

bool WitnessReplay::HasAskedAll() const {
  return std::ranges::all_of(topology::ListRecordHolders(GetPartition()), [this](NodeId node_id) {
    const auto source = sources_.find(node_id);
    return (source != sources_.end() && source->second.has_finished_query) ||
           context_->IsNodeDown(node_id);
  });
}

bool WitnessReplay::HasReadQuorum() const {
  const NodeIds& ids = GetPartition().witness_ids();
  return CountAnswers(ids) >= GetReadQuorumSize(ids.size());
}

bool WitnessReplay::HasVerifiedQuorum() const {
  const NodeIds& ids = GetPartition().witness_ids();
  const size_t quorum_size = GetReadQuorumSize(ids.size());
  return CountAnswers(ids, /*must_be_verified=*/true) >= quorum_size ||
         CountAnswers(ids) > quorum_size;
}

bool WitnessReplay::HasFenceQuorum() const {
  // A primary that ends after a fence may have committed more once that fence was lost.
  if (fence_epoch_ == 0 ? HasPrimaryEnded() : had_primary_ended_) return HasReadQuorum();
  const NodeIds& ids = GetPartition().witness_ids();
  return CountAnswers(ids) >= GetFenceQuorumSize(ids.size());
}

bool WitnessReplay::HasFencedLease() const {
  const NodeIds& voter_ids = GetPartition().lease_voter_ids();
  return HasFenceQuorum() &&
         voter_ids.size() - CountAnswers(voter_ids) < GetMajoritySize(voter_ids.size());
}

WitnessState WitnessReplay::GetMergedState() const {
  WitnessState merged;
  for (const auto& [id, source] : sources_) {
    if (source.summary) merged.Merge(source.summary->state);
  }
  return merged;
}

LogPosition WitnessReplay::GetTarget() const {
  const LogPosition target = std::max(GetMergedState().position, log_->last());
  return records_.ranges().empty() ? target : std::max(target, records_.ranges().rbegin()->first);
}

bool WitnessReplay::CanReachTarget() const {
  const LogPosition target = GetTarget();
  return target == log_->last() || FindChain(target);
}

std::optional<RecordChain> WitnessReplay::FindChain(LogPosition end) const {
  // A later primary has written that record.
  if (end.epoch > GetPartition().epoch()) return std::nullopt;
  RecordChain chain = records_.GetChain(end);
  const Lsn common_lsn = log_->FindCommonLsn(chain.epoch_ends);
  if (common_lsn + 1 < chain.first_lsn || !CanTruncateLocalLog(*context_, *log_, common_lsn)) {
    return std::nullopt;
  }
  return chain;
}

std::optional<RecordChain> WitnessReplay::FindLongestChain() const {
  const auto& ranges = records_.ranges();
  for (auto entry = ranges.rbegin(); entry != ranges.rend() && entry->first > log_->last();
       ++entry) {
    if (std::optional<RecordChain> chain = FindChain(entry->first)) return chain;
  }
  return std::nullopt;
}

WitnessReplay::Progress WitnessReplay::ReplayToTarget() {
  const LogPosition target = GetTarget();
  if (target == log_->last()) return Progress::kComplete;
  const std::optional<RecordChain> chain = FindChain(target);
  if (!chain) return HasAskedAll() ? Progress::kGap : Progress::kPending;
  return ReplayChain(*chain, target.lsn) ? Progress::kComplete : Progress::kPending;
}

bool WitnessReplay::ReplayCommittedPrefix() {
  const std::optional<RecordChain> chain = FindLongestChain();
  return !chain || ReplayChain(*chain, chain->committed_lsn);
}

bool WitnessReplay::ReplayLongestPrefix() {
  if (!HasAskedAll()) return false;
  const std::optional<RecordChain> chain = FindLongestChain();
  if (!chain) return true;
  const LogPosition end = chain->epoch_ends.back();
  return ReplayChain(*chain, end.epoch == GetTarget().epoch ? end.lsn : chain->committed_lsn);
}

bool WitnessReplay::ReplayChain(const RecordChain& chain, Lsn last_lsn) {
  Lsn common_lsn = log_->FindCommonLsn(chain.epoch_ends);
  const Lsn committed_lsn = std::min(common_lsn, chain.committed_lsn);
  if (!context_->RequireSuccess(log_->Commit(committed_lsn, context_->observer))) return false;
  if (common_lsn >= last_lsn) {
    EndLargeReplay();
    return true;
  }
  // Records stay in memory until they are applied, which waits for their sync or for an ingestion.
  if (run_ && log_->committed().lsn < committed_lsn) return false;
  if (const std::optional<RecordRun> run = std::exchange(run_, std::nullopt)) {
    AppendRun(*run, chain, common_lsn + 1, last_lsn);
    common_lsn = log_->FindCommonLsn(chain.epoch_ends);
    if (common_lsn >= last_lsn) {
      EndLargeReplay();
      return true;
    }
  }
  ReadRun(chain.GetPosition(common_lsn + 1));
  return false;
}

void WitnessReplay::AppendRun(const RecordRun& run, const RecordChain& chain, Lsn first_lsn,
                              Lsn last_lsn) {
  if (run.range.first_lsn > first_lsn) return;
  ByteReader reader(run.batches);
  for (Lsn lsn = run.range.first_lsn; lsn <= std::min(run.range.last_lsn, last_lsn); ++lsn) {
    const std::string_view batch = reader.ReadString();
    if (lsn < first_lsn) continue;
    const LogPosition position = chain.GetPosition(lsn);
    if (position.epoch != run.range.epoch || !log_->CanAppend(position, batch)) return;
    log_->Append(position, batch, *context_->log_writer, Urgency::kImmediate);
  }
}

bool WitnessReplay::AdmitRead() {
  if (SumPartSizes(context_->store->GetMetadata(log_->id()), *log_) < kMinLargeReplaySize) {
    EndLargeReplay();
    return true;
  }
  const MonotonicTime now = context_->GetTime();
  auto& times = context_->large_replay_times;
  if (!times.contains(log_->id())) {
    std::erase_if(times,
                  [&](const auto& entry) { return now - entry.second > kLargeReplayTimeout; });
    if (times.size() >=
        std::max<uint64_t>(context_->options.leaf_memory_size / kMemoryPerLargeReplay, 1)) {
      return false;
    }
  }
  times[log_->id()] = now;
  return true;
}

void WitnessReplay::EndLargeReplay() {
  if (context_->large_replay_times.erase(log_->id()) != 0) context_->schedule_advance();
}

void WitnessReplay::ReadRun(LogPosition position) {
  if (read_source_id_ != 0 || !AdmitRead()) return;
  std::vector<NodeId> holder_ids;
  for (const auto& [id, source] : sources_) {
    if (source.summary && source.summary->records.Find(position) != nullptr)
      holder_ids.push_back(id);
  }
  // Only a malformed summary gives a chain with a record that no witness has.
  if (holder_ids.empty()) return;
  read_source_id_ = holder_ids[log_->id() % holder_ids.size()];
  context_->witnesses->reader().ReadRun(
      read_source_id_, {log_->id(), log_epoch_}, position,
      [replay = weak_factory_.GetPointer(), log_epoch = log_epoch_](std::optional<RecordRun> run) {
        if (!replay) return;
        const NodeId source_id = std::exchange(replay->read_source_id_, 0);
        replay->context_->schedule_advance();
        if (replay->log_epoch_ != log_epoch) return;
        replay->run_ = std::move(run);
        if (replay->run_) return;
        replay->sources_[source_id].has_finished_query = false;
        replay->SetSummary(source_id, std::nullopt);
      });
}

}  // namespace twinleaf::replication
