#include "transaction/recovery/recovery_coordinator.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "transaction/protocol/protocol.h"
#include "transaction/recovery/decision_rule.h"
#include "transaction/recovery/leaf_requests.h"
#include "transaction/recovery/withdrawal_registry.h"

namespace twinleaf::transaction::recovery {
namespace {

using access::ReportedBranch;

LostInterval EncodeInterval(const access::LostInterval& interval) {
  LostInterval encoded;
  encoded.set_partition_id(interval.partition);
  encoded.set_loss_epoch(interval.loss_epoch);
  encoded.set_begin_timestamp(interval.begin_timestamp);
  encoded.set_end_timestamp(interval.end_timestamp);
  return encoded;
}

ReportedBranch MakeReportedBranch(ReportedBranch::Outcome outcome, PartitionId partition,
                                  const Transaction& transaction,
                                  std::vector<PartitionId> other_partitions) {
  const Id& id = transaction.id();
  ReportedBranch branch{
      outcome, fmt::format("{}-{:016x}", id.start_timestamp(), id.coordinator_id()),
      EstimateWallTime(transaction.timestamp()), partition, std::move(other_partitions)};
  for (const Transaction::Write& write : transaction.writes()) {
    branch.writes.push_back(
        {write.key(), write.is_deletion(),
         write.has_value() ? std::optional(write.value()) : std::nullopt,
         write.has_previous_value() ? std::optional(write.previous_value()) : std::nullopt,
         write.is_increment()});
  }
  for (int i = 0; i < std::min(transaction.table_ids_size(), transaction.table_versions_size());
       ++i) {
    branch.table_versions[transaction.table_ids(i)] = transaction.table_versions(i);
  }
  if (transaction.has_first_write_index())
    branch.first_write_index = transaction.first_write_index();
  branch.has_key_changes = transaction.has_key_changes();
  return branch;
}

StatusOr<Reply> ListBranches(RecoveryClient& client, std::span<const PartitionId> partition_ids) {
  PartitionEntries entries;
  for (const PartitionId id : partition_ids) entries.try_emplace(id);
  return AskPrimaries(client, Request::LIST_BRANCHES, std::move(entries));
}

void VisitTransactions(const Reply& reply,
                       absl::FunctionRef<void(PartitionId, const Transaction&)> visit) {
  for (const PartitionEntry& entry : reply.partitions()) {
    for (const Transaction& transaction : entry.transactions()) visit(entry.id(), transaction);
  }
}

// One attempt to decide all transactions that FORCE affects.
class DecisionRound {
 public:
  DecisionRound(RecoveryClient& client, const access::RecoveryScope& scope)
      : client_(client),
        scope_(scope),
        partition_count_(client.control().GetMap()->partition_count()) {}

  Status Run() {
    TL_RETURN_IF_ERROR(StoreIntervals(/*is_resolved=*/false));
    TL_RETURN_IF_ERROR(FindTransactions());
    TL_RETURN_IF_ERROR(FreezeBranches());
    TL_RETURN_IF_ERROR(SearchLogs());
    TL_RETURN_IF_ERROR(FindWithdrawals());
    for (const auto& [id, transaction] : transactions_) {
      TL_RETURN_IF_ERROR(ReportIfInDoubt(id, transaction));
    }
    TL_RETURN_IF_ERROR(EndBranches());
    if (scope_.available_partitions.size() < partition_count_) return OkStatus();
    return StoreIntervals(/*is_resolved=*/true);
  }

 private:
  bool IsAvailable(PartitionId id) const {
    return std::ranges::binary_search(scope_.available_partitions, id);
  }

  Status StoreIntervals(bool is_resolved) {
    PartitionEntries entries;
    for (const access::LostInterval& interval : scope_.intervals) {
      if (!IsAvailable(interval.partition)) continue;
      LostInterval& stored = *entries[interval.partition].mutable_interval();
      stored = EncodeInterval(interval);
      stored.set_is_resolved(is_resolved);
    }
    return AskPrimaries(client_, Request::STORE_INTERVALS, std::move(entries)).status();
  }

  Status FindTransactions() {
    TL_ASSIGN_OR_RETURN(const Reply reply, ListBranches(client_, scope_.available_partitions));
    VisitTransactions(reply, [this](PartitionId, const Transaction& branch) {
      const auto affects_branch = [&branch](const access::LostInterval& interval) {
        return branch.id().start_timestamp() <= interval.end_timestamp &&
               MayInvolve(branch, interval.partition);
      };
      if (!branch.is_frozen() && std::ranges::none_of(scope_.intervals, affects_branch)) return;
      TransactionAnswers& transaction = transactions_[DecodeId(branch.id())];
      if (transaction.are_participants_known) return;
      transaction.are_participants_known = !branch.participant_ids().empty();
      transaction.partition_ids.clear();
      for (PartitionId id = 0; id < partition_count_; ++id) {
        if (MayInvolve(branch, id)) transaction.partition_ids.push_back(id);
      }
    });
    return OkStatus();
  }

  void AddAnswers(const Reply& reply) {
    VisitTransactions(reply, [this](PartitionId partition, const Transaction& answer) {
      const auto transaction = transactions_.find(DecodeId(answer.id()));
      if (transaction == transactions_.end()) return;
      PartitionAnswer& stored = transaction->second.answers[partition];
      if (stored.state == Transaction::PREPARED) {
        if (answer.state() != Transaction::COMMITTED) return;
        transaction->second.applied_timestamp = answer.timestamp();
        return;
      }
      const bool is_forced =
          std::ranges::count(scope_.intervals, partition, &access::LostInterval::partition) != 0;
      stored = {
          answer.state(), answer.timestamp(), is_forced,
          is_forced && client_.control().GetMap()->GetPartition(partition).has_unverified_tail()};
      stored.is_staged = answer.is_staged();
    });
  }

  Status FreezeBranches() {
    PartitionEntries entries;
    for (const auto& [id, transaction] : transactions_) {
      for (const PartitionId partition : transaction.partition_ids) {
        if (!IsAvailable(partition)) continue;
        *entries[partition].add_transactions()->mutable_id() = EncodeId(id);
      }
    }
    TL_ASSIGN_OR_RETURN(const Reply reply,
                        AskPrimaries(client_, Request::FREEZE_BRANCHES, std::move(entries)));
    AddAnswers(reply);
    // The others have ended by themselves since they were listed.
    std::erase_if(transactions_, [](const auto& entry) {
      return !entry.second.FindMaxTimestamp(Transaction::PREPARED) &&
             !entry.second.FindMaxTimestamp(Transaction::ABORTED);
    });
    return OkStatus();
  }

  Status SearchLogs() {
    LogFilter filter;
    filter.set_start_timestamp(kMaxTimestamp);
    std::set<PartitionId> partition_ids;
    // No commit timestamp is below a prepare timestamp.
    std::map<TransactionId, Timestamp> min_commit_timestamps;
    for (const auto& [id, transaction] : transactions_) {
      const auto timestamp = transaction.FindMaxTimestamp(Transaction::PREPARED);
      const Decision decision = DecideTransaction(transaction);
      if (!timestamp || (decision.state == Transaction::COMMITTED && !decision.is_in_doubt))
        continue;
      std::vector<PartitionId> searched_ids;
      if (decision.state == Transaction::PREPARED || decision.is_in_doubt) {
        searched_ids = transaction.ListPartitionsWithGap();
      }
      // A new primary recovers a branch as prepared, although it has applied some of its rows.
      for (const auto& [partition, answer] : transaction.answers) {
        if (answer.state == Transaction::PREPARED && answer.is_staged)
          searched_ids.push_back(partition);
      }
      if (searched_ids.empty()) continue;
      min_commit_timestamps[id] = *timestamp;
      *filter.add_ids() = EncodeId(id);
      filter.set_start_timestamp(std::min(filter.start_timestamp(), *timestamp - 1));
      partition_ids.insert(searched_ids.begin(), searched_ids.end());
    }
    const auto add_page = [this](const Reply& page) {
      AddAnswers(page);
      return OkStatus();
    };
    TL_ASSIGN_OR_RETURN(auto gaps,
                        ScanLogs(client_, std::vector(partition_ids.begin(), partition_ids.end()),
                                 filter, {}, add_page));
    for (const auto& [id, timestamp] : min_commit_timestamps) {
      for (auto& [partition, answer] : transactions_[id].answers) {
        if (partition_ids.contains(partition)) answer.has_gap = gaps[partition] >= timestamp;
      }
    }
    return OkStatus();
  }

  Status FindWithdrawals() {
    std::vector<TransactionId> ids;
    for (const auto& [id, transaction] : transactions_) {
      if (transaction.IsPreparedEverywhere()) ids.push_back(id);
    }
    TL_ASSIGN_OR_RETURN(const auto is_withdrawn, QueryWithdrawals(client_, ids));
    for (const TransactionId id : ids) {
      if (is_withdrawn.contains(id)) transactions_[id].is_withdrawn = is_withdrawn.at(id);
    }
    return OkStatus();
  }

  // Adds `decision` to the entry of each partition that may have a branch of the transaction.
  static void AddBranches(TransactionId id, const TransactionAnswers& transaction,
                          const Decision& decision, PartitionEntries& entries) {
    for (const auto& [partition, answer] : transaction.answers) {
      if (answer.state != Transaction::PREPARED && answer.state != Transaction::ABORTED) continue;
      Transaction& branch = *entries[partition].add_transactions();
      *branch.mutable_id() = EncodeId(id);
      branch.set_state(decision.state);
      branch.set_timestamp(decision.commit_timestamp);
    }
  }

  Status ReportIfInDoubt(TransactionId id, const TransactionAnswers& transaction) {
    const Decision decision = DecideTransaction(transaction);
    if (!decision.is_in_doubt) return OkStatus();
    PartitionEntries entries;
    AddBranches(id, transaction, decision, entries);
    for (auto& [partition, entry] : entries)
      entry.mutable_transactions(0)->set_first_write_index(0);
    const auto outcome = decision.state == Transaction::COMMITTED
                             ? ReportedBranch::Outcome::kCommittedInDoubt
                             : ReportedBranch::Outcome::kRolledBackInDoubt;
    while (!entries.empty()) {
      TL_ASSIGN_OR_RETURN(const Reply reply,
                          AskPrimaries(client_, Request::FREEZE_BRANCHES,
                                       std::exchange(entries, {}), scope_.key_prefixes));
      std::vector<ReportedBranch> branches;
      VisitTransactions(reply, [&](PartitionId partition, const Transaction& branch) {
        branches.push_back(
            MakeReportedBranch(outcome, partition, branch, transaction.ListPartitionsWithGap()));
        if (branch.next_key().empty()) return;
        Transaction& next = *entries[partition].add_transactions();
        *next.mutable_id() = branch.id();
        next.set_next_key(branch.next_key());
        next.set_first_write_index(branch.first_write_index() + branch.writes_size());
      });
      TL_RETURN_IF_ERROR(scope_.report_branches(std::move(branches)));
    }
    return OkStatus();
  }

  Status EndBranches() {
    PartitionEntries entries;
    for (const auto& [id, transaction] : transactions_) {
      const Decision decision = DecideTransaction(transaction);
      if (decision.state != Transaction::PREPARED) AddBranches(id, transaction, decision, entries);
    }
    return AskPrimaries(client_, Request::END_BRANCHES, std::move(entries)).status();
  }

  RecoveryClient& client_;
  const access::RecoveryScope& scope_;
  const uint32_t partition_count_;
  std::map<TransactionId, TransactionAnswers> transactions_;
};

// Only the anchor of a commit with more than kMaxSharedParticipantCount participants lists them.
// For each such commit in the intervals of `filter` whose anchor has kept its record, returns the
// participants that have an interval.
StatusOr<std::map<TransactionId, std::set<PartitionId>>> FindForcedParticipants(
    RecoveryClient& client, std::span<const PartitionId> partition_ids, const LogFilter& filter) {
  std::map<TransactionId, std::set<PartitionId>> forced_participants;
  if (client.control().GetMap()->partition_count() <= kMaxSharedParticipantCount)
    return forced_participants;
  Timestamp end_timestamp = 0;
  for (const LostInterval& interval : filter.intervals())
    end_timestamp = std::max(end_timestamp, interval.end_timestamp());
  // A leaf returns only the commits that involve the partition of an interval.
  LogFilter anchor_filter;
  anchor_filter.set_start_timestamp(filter.start_timestamp());
  for (const PartitionId id : partition_ids) {
    LostInterval& interval = *anchor_filter.add_intervals();
    interval.set_partition_id(id);
    interval.set_begin_timestamp(filter.start_timestamp());
    interval.set_end_timestamp(end_timestamp);
  }
  const auto add_page = [&](const Reply& page) {
    VisitTransactions(page, [&](PartitionId, const Transaction& commit) {
      if (std::cmp_less_equal(commit.participant_ids_size(), kMaxSharedParticipantCount)) return;
      std::set<PartitionId>& ids = forced_participants[DecodeId(commit.id())];
      for (const LostInterval& interval : filter.intervals()) {
        if (MayInvolve(commit, interval.partition_id())) ids.insert(interval.partition_id());
      }
    });
    return OkStatus();
  };
  TL_RETURN_IF_ERROR(ScanLogs(client, partition_ids, anchor_filter, {}, add_page).status());
  return forced_participants;
}

}  // namespace

StatusOr<std::vector<access::LostInterval>> RecoveryCoordinator::MeasureLostIntervals(
    std::span<const PartitionId> forced_partitions,
    std::span<const PartitionId> available_partitions) {
  TL_ASSIGN_OR_RETURN(const Reply forced, ListBranches(client_, forced_partitions));
  TL_ASSIGN_OR_RETURN(const Reply available, ListBranches(client_, available_partitions));
  const Timestamp end = std::max(forced.clock(), available.clock());
  std::vector<access::LostInterval> intervals;
  for (const PartitionEntry& entry : forced.partitions()) {
    const Timestamp begin = entry.interval().begin_timestamp();
    intervals.push_back({entry.id(), entry.interval().loss_epoch(), begin, end,
                         EstimateWallTime(begin), EstimateWallTime(end)});
  }
  return intervals;
}

StatusOr<std::vector<PartitionId>> RecoveryCoordinator::ListPartitionsFencedBeforeLoss(
    std::span<const PartitionId> forced_partitions, access::TableVersion table) {
  PartitionEntries entries;
  for (const PartitionId id : forced_partitions) entries[id].set_table_id(table.table_id);
  TL_ASSIGN_OR_RETURN(const Reply reply,
                      AskPrimaries(client_, Request::LIST_BRANCHES, std::move(entries)));
  std::vector<PartitionId> ids;
  for (const PartitionEntry& entry : reply.partitions()) {
    if (entry.barrier_at_loss() > table.version) ids.push_back(entry.id());
  }
  return ids;
}

Status RecoveryCoordinator::DecideTransactions(const access::RecoveryScope& scope) {
  return DecisionRound(client_, scope).Run();
}

StatusOr<std::vector<PartitionId>> RecoveryCoordinator::ReportCutTransactions(
    const access::RecoveryScope& scope) {
  if (scope.key_prefixes.empty()) return std::vector<PartitionId>();
  LogFilter filter;
  filter.set_start_timestamp(kMaxTimestamp);
  std::vector<PartitionId> forced_ids;
  for (const access::LostInterval& interval : scope.intervals) {
    if (!std::ranges::binary_search(scope.available_partitions, interval.partition)) continue;
    *filter.add_intervals() = EncodeInterval(interval);
    filter.set_start_timestamp(std::min(filter.start_timestamp(), interval.begin_timestamp));
    forced_ids.push_back(interval.partition);
  }

  // A forced partition has some of the commits that follow its last close record.
  std::set<std::pair<PartitionId, TransactionId>> surviving_branches;
  const auto add_surviving_branches = [&](const Reply& page) {
    VisitTransactions(page, [&](PartitionId partition, const Transaction& commit) {
      surviving_branches.emplace(partition, DecodeId(commit.id()));
    });
    return OkStatus();
  };
  // By forced partition, a bound on the commits that it has, and that its log no longer shows.
  TL_ASSIGN_OR_RETURN(auto unread_timestamps,
                      ScanLogs(client_, forced_ids, filter, {}, add_surviving_branches));
  TL_ASSIGN_OR_RETURN(const Reply forced, ListBranches(client_, forced_ids));
  for (const PartitionEntry& entry : forced.partitions()) {
    if (!entry.interval().has_max_surviving_timestamp()) continue;
    Timestamp& timestamp = unread_timestamps[entry.id()];
    timestamp = std::min(timestamp, entry.interval().max_surviving_timestamp());
  }
  TL_ASSIGN_OR_RETURN(const auto forced_participants,
                      FindForcedParticipants(client_, scope.available_partitions, filter));

  const auto report_page = [&](const Reply& page) {
    for (const PartitionEntry& entry : page.partitions()) {
      for (const TableId id : entry.loaded_table_ids()) scope.report_load(id);
    }
    std::vector<ReportedBranch> branches;
    VisitTransactions(page, [&](PartitionId partition, const Transaction& commit) {
      const auto participants = forced_participants.find(DecodeId(commit.id()));
      std::set<PartitionId> lost_ids;
      auto outcome = ReportedBranch::Outcome::kPossiblyCut;
      for (const LostInterval& interval : filter.intervals()) {
        if (participants != forced_participants.end() &&
            !participants->second.contains(interval.partition_id())) {
          continue;
        }
        if (MayContainCommit(interval, commit) &&
            !surviving_branches.contains({interval.partition_id(), DecodeId(commit.id())})) {
          lost_ids.insert(interval.partition_id());
          if (commit.timestamp() > unread_timestamps[interval.partition_id()])
            outcome = ReportedBranch::Outcome::kCut;
        }
      }
      if (lost_ids.empty()) return;
      branches.push_back(
          MakeReportedBranch(outcome, partition, commit, {lost_ids.begin(), lost_ids.end()}));
    });
    return branches.empty() ? OkStatus() : scope.report_branches(std::move(branches));
  };
  TL_ASSIGN_OR_RETURN(const auto gaps,
                      ScanLogs(client_, scope.available_partitions, filter, scope.key_prefixes,
                               report_page, scope.key_change_prefix));
  std::vector<PartitionId> ids_with_gap;
  ids_with_gap.reserve(gaps.size());
  for (const auto& [id, timestamp] : gaps) ids_with_gap.push_back(id);
  return ids_with_gap;
}

}  // namespace twinleaf::transaction::recovery
