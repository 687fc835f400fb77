#include <spdlog/spdlog.h>

#include <array>
#include <string>
#include <vector>

#include "aggregator/accounts/credential_rotation.h"
#include "aggregator/connection/connection_id.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/log_archive_statement.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/standby_statement.h"
#include "base/errors.h"
#include "ddl/recovery/data_loss_report.h"
#include "io/await_callback.h"
#include "topology/change_log_state.h"
#include "topology/placement.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

using ClusterStatementKind = sql::ClusterStatement::Kind;

constexpr Duration kProgressInterval = std::chrono::milliseconds(50);
constexpr Duration kChecksumPollInterval = std::chrono::milliseconds(5);
constexpr Duration kProgressTimeout = std::chrono::seconds(60);
constexpr Duration kFailureDetectionTimeout = std::chrono::seconds(5);
constexpr Duration kElectionTimeout = std::chrono::seconds(20);

Value GetNodeName(const topology::ClusterState& state, NodeId id) {
  const topology::Node* node = topology::FindNode(state, id);
  return node == nullptr ? Value::Null() : Value::String(node->name());
}

Status ExplainRebalance(const Request& request) {
  const topology::ClusterState& state = request.session.thread().control().GetMap()->state();
  std::vector<Row> rows;
  for (const topology::PartitionMove& move : topology::PlanRebalance(state)) {
    rows.push_back({Value::Uint(move.partition), GetNodeName(state, move.source_id),
                    GetNodeName(state, move.target_id)});
  }
  return request.result.SendTable({"Partition", "Source", "Target"}, rows);
}

std::string_view GetResultName(topology::CopyComparison::Result result) {
  constexpr std::array<std::string_view, 4> kNames{"equal", "different", "single copy", "failed"};
  return kNames[static_cast<size_t>(result)];
}

Status CheckReplicas(const Request& request) {
  Session& session = request.session;
  const auto wait = [&] { return session.Sleep(kChecksumPollInterval); };
  TL_ASSIGN_OR_RETURN(const std::vector<topology::CopyComparison> comparisons,
                      session.thread().copy_checker().CompareCopies(wait));
  const topology::ClusterMapPointer map = session.thread().control().GetMap();
  std::vector<Row> rows;
  for (const topology::CopyComparison& comparison : comparisons) {
    std::string detail = comparison.error;
    for (const auto& [node_id, report] : comparison.reports) {
      const topology::Node* node = map->FindNode(node_id);
      if (node == nullptr) continue;
      detail += fmt::format("{}{}: {} rows at LSN {}, checksum {:016x}", detail.empty() ? "" : "; ",
                            node->name(), report.row_count(), report.lsn(), report.checksum());
      if (!report.archive_result().empty()) detail += ", " + report.archive_result();
    }
    rows.push_back({Value::Uint(rows.size()), Value::String(GetResultName(comparison.result)),
                    Value::String(detail)});
  }
  return request.result.SendTable({"Partition", "Result", "Detail"}, rows);
}

bool IsNamed(const sql::ClusterStatement& statement, const topology::Node& node) {
  return std::ranges::any_of(statement.nodes, [&](const std::string& text) {
    return node.name() == text || node.address() == text;
  });
}

// The partitions of a missing partner refuse service only once the master has given up on it. They
// have the disk that ATTACH LEAF ... FORCE has accepted, if the leaf has the boot of `before`.
void ForceLaterRefusals(const sql::ClusterStatement& statement, const topology::ClusterMap& before,
                        SqlThread& thread) {
  const topology::ClusterMapPointer map = thread.control().GetMap();
  for (const topology::Partition& partition : map->state().partitions()) {
    if (partition.refusal() == topology::Partition::NO_REFUSAL ||
        partition.refusal() == topology::Partition::DIVERGED_COPY) {
      continue;
    }
    const topology::Node* leaf = map->FindNode(partition.primary_node_id());
    if (leaf == nullptr || leaf->is_down() || !IsNamed(statement, *leaf) ||
        !before.HasBoot(leaf->id(), leaf->boot_id())) {
      continue;
    }
    // A partner that has returned with its disk can end the refusal without a loss.
    const auto has_returned = [&](const topology::Copy& copy) {
      const topology::Node* node = map->FindNode(copy.node_id());
      return node != nullptr && node != leaf && !node->is_down() && copy.boot_id() != 0;
    };
    if (std::ranges::any_of(partition.copies(), has_returned)) continue;
    topology::MapChange change;
    change.mutable_node()->set_action(topology::NodeChange::ATTACH);
    change.mutable_node()->add_nodes(leaf->address());
    change.mutable_node()->set_accepts_data_loss(true);
    // The next version of the map causes another attempt.
    return thread.SubmitChange(std::move(change)).IgnoreError();
  }
}

bool HaveEqualPartitions(const topology::ClusterMap& first, const topology::ClusterMap& second) {
  const auto serialize = &topology::Partition::SerializeAsString;
  return std::ranges::equal(first.state().partitions(), second.state().partitions(), {}, serialize,
                            serialize);
}

// The master moves the copies whether or not anybody waits.
Status WaitUntilSettled(const sql::ClusterStatement& statement, const topology::ClusterMap& before,
                        Session& session) {
  SqlThread& thread = session.thread();
  topology::ClusterMapPointer previous;
  MonotonicTime deadline;
  while (true) {
    const topology::ClusterMapPointer map = thread.control().GetMap();
    const uint32_t unsettled_count = topology::CountUnsettledPartitions(map->state());
    if (unsettled_count == 0 && !(statement.is_forced && map->state().needs_validation()))
      return OkStatus();
    if (previous == nullptr || previous->version() != map->version()) {
      // Only the repair after FORCE makes progress without a change of a partition.
      if (previous == nullptr || !HaveEqualPartitions(*previous, *map) ||
          (statement.is_forced && map->state().needs_validation())) {
        deadline = thread.GetTime() + kProgressTimeout;
      }
      previous = map;
      if (statement.is_forced && statement.kind == ClusterStatementKind::kAttachLeaf) {
        ForceLaterRefusals(statement, before, thread);
      }
    }
    if (thread.GetTime() > deadline) {
      session.evaluation().warnings.Add(
          unsettled_count == 0
              ? MakeError(errors::kInternal,
                          "Constraints are still being validated; see SHOW CLUSTER EVENTS")
              : MakeError(errors::kInternal,
                          "{} partitions are still being moved or copied; see SHOW PARTITIONS",
                          unsettled_count));
      return OkStatus();
    }
    TL_RETURN_IF_ERROR(session.Sleep(kProgressInterval));
  }
}

// The master keeps a leaf in the map while the current file of the binary log needs it.
Status WaitForBinaryLogToLeave(const sql::ClusterStatement& statement, Session& session) {
  SqlThread& thread = session.thread();
  const auto is_leaving = [&](const topology::Node& node) {
    return node.assignment() == topology::Node::REMOVING && !node.is_down() &&
           IsNamed(statement, node);
  };
  for (const MonotonicTime deadline = thread.GetTime() + kProgressTimeout;;) {
    const topology::ClusterMapPointer map = thread.control().GetMap();
    if (!ReadChangeLogState(map->state().catalog()).has_binary_log() ||
        std::ranges::none_of(map->state().nodes(), is_leaving)) {
      return OkStatus();
    }
    if (thread.GetTime() > deadline) break;
    TL_RETURN_IF_ERROR(session.Sleep(kProgressInterval));
  }
  session.evaluation().warnings.Add(MakeError(
      errors::kInternal,
      "The binary log may need the leaves; keep them running while SHOW LEAVES lists them"));
  return OkStatus();
}

// Passes on what the repair after FORCE has reported after `map_version`.
void AddRepairWarnings(uint64_t map_version, Session& session) {
  for (const topology::ClusterEvent& event :
       session.thread().control().GetMap()->state().events()) {
    if (event.map_version() <= map_version || event.kind() != "repair_warning") continue;
    session.evaluation().warnings.Add(MakeErrorFromText(errors::kInternal, event.detail()));
  }
  if (session.thread().control().GetMap()->state().catalog().entries().contains(
          ddl::kOpenDataLossReportKey)) {
    session.evaluation().warnings.Add(
        MakeError(errors::kInternal,
                  "information_schema.DATA_LOSS is incomplete until all partitions serve"));
  }
}

// Waits until every node has stored and activated the cluster version of the map.
Status WaitForClusterVersion(Session& session) {
  const MonotonicTime deadline = session.thread().GetTime() + kProgressTimeout;
  while (true) {
    topology::ClusterStatus status = session.thread().QueryClusterStatus();
    const topology::ClusterState& state = status.map->state();
    const auto pending = std::ranges::find_if(state.nodes(), [&](const topology::Node& node) {
      return !node.is_down() && status.cluster_versions[node.id()] < state.cluster_version();
    });
    if (pending == state.nodes().end()) return OkStatus();
    if (session.thread().GetTime() > deadline) {
      session.evaluation().warnings.Add(
          MakeError(errors::kInternal, "Node '{}' has not activated cluster version {} yet",
                    pending->name(), state.cluster_version()));
      return OkStatus();
    }
    TL_RETURN_IF_ERROR(session.Sleep(kProgressInterval));
  }
}

// Returns once each node that answers has this thread's map, and so refuses a removed aggregator.
Status WaitForMapToSpread(Session& session) {
  SqlThread& thread = session.thread();
  const uint64_t version = thread.control().GetMap()->version();
  const MonotonicTime deadline = thread.GetTime() + kProgressTimeout;
  const auto is_outdated = [version](const auto& entry) { return entry.second < version; };
  while (std::ranges::any_of(thread.QueryClusterStatus().map_versions, is_outdated)) {
    if (thread.GetTime() > deadline) {
      session.evaluation().warnings.Add(
          MakeError(errors::kInternal, "Some nodes do not have map version {} yet", version));
      break;
    }
    TL_RETURN_IF_ERROR(session.Sleep(kProgressInterval));
  }
  return OkStatus();
}

void AddLogEnds(const topology::ClusterStatus& status, topology::NodeChange& change) {
  for (const topology::PartitionStatus& partition : status.partitions) {
    for (const auto& [node_id, copy] : partition.copies) {
      if (!copy.has_last_lsn()) continue;
      topology::NodeChange::LogEnd& end = *change.add_log_ends();
      end.set_partition_id(copy.partition_id());
      end.set_node_id(node_id);
      end.set_epoch(copy.last_epoch());
      end.set_lsn(copy.last_lsn());
    }
  }
}

Status ChangeNodes(const sql::ClusterStatement& statement, topology::NodeChange::Action action,
                   Session& session) {
  SqlThread& thread = session.thread();
  topology::MapChange change;
  change.mutable_node()->set_action(action);
  change.mutable_node()->set_role(statement.kind == ClusterStatementKind::kRemoveAggregator
                                      ? topology::Node::AGGREGATOR
                                      : topology::Node::LEAF);
  change.mutable_node()->mutable_nodes()->Add(statement.nodes.begin(), statement.nodes.end());
  change.mutable_node()->set_accepts_data_loss(statement.is_forced);
  if (statement.is_forced) AddLogEnds(thread.QueryClusterStatus(), *change.mutable_node());
  if (statement.is_forced && action == topology::NodeChange::REMOVE) {
    // The master refuses the change if it needs a base copy that is not listed.
    const Status status = AddBaseCopies(session, *change.mutable_node());
    TL_RETURN_IF_ERROR(session.CheckInterrupt());
    if (!status.ok()) spdlog::warn("Cannot read the log archive: {}", GetMessage(status));
  }
  return thread.SubmitChange(std::move(change));
}

Status BecomeMaster(SqlThread& thread, bool is_forced) {
  return io::AwaitCallback<Status>(
      [&](auto callback) { thread.control().BecomeMaster(is_forced, callback); });
}

// The leaves' rows have the placement and the schemas of the newest map, so it must not be lost.
Status ForceElection(SqlThread& thread) {
  const topology::ClusterStatus status = thread.QueryClusterStatus();
  bool has_leaf_answered = status.map->state().home_leaf_ids().empty();
  for (const auto& [node_id, map_version] : status.map_versions) {
    const topology::Node* node = status.map->FindNode(node_id);
    has_leaf_answered |= node != nullptr && node->role() == topology::Node::LEAF;
    if (map_version <= thread.control().GetMap()->version() || status.master_id != 0) continue;
    thread.control().ReportNewerMap(node_id, map_version);
    return MakeError(errors::kRetryable,
                     "This aggregator is fetching version {} of the cluster map; try again",
                     map_version);
  }
  Status result = BecomeMaster(thread, /*is_forced=*/has_leaf_answered);
  if (has_leaf_answered || !HasErrorCode(result, errors::kNoMaster)) return result;
  return MakeError(errors::kNoMaster,
                   "No leaf answers, so this aggregator's cluster map may be older than the data; "
                   "start the leaves first");
}

// Until a new master has answered a heartbeat, the next statement could not confirm its account.
void WaitForMasterHeartbeat(Session& session) {
  SqlThread& thread = session.thread();
  const MonotonicTime deadline = thread.GetTime() + kFailureDetectionTimeout;
  while (!thread.control().HasMaster() && thread.GetTime() < deadline) {
    if (!session.Sleep(kProgressInterval).ok()) return;
  }
}

// The master removes only an aggregator that it has declared down, which takes it a moment.
Status WaitForFailureDetection(const sql::ClusterStatement& statement, Session& session) {
  SqlThread& thread = session.thread();
  const MonotonicTime deadline = thread.GetTime() + kFailureDetectionTimeout;
  while (thread.GetTime() < deadline) {
    const topology::ClusterStatus status = thread.QueryClusterStatus();
    const auto is_undetected = [&](const topology::Node& node) {
      return IsNamed(statement, node) && !node.is_down() &&
             !status.map_versions.contains(node.id());
    };
    if (status.master_id == 0 || std::ranges::none_of(status.map->state().nodes(), is_undetected)) {
      break;
    }
    TL_RETURN_IF_ERROR(session.Sleep(kProgressInterval));
  }
  return OkStatus();
}

Status SubmitCommand(const sql::ClusterStatement& statement, Session& session) {
  SqlThread& thread = session.thread();
  topology::MapChange change;
  switch (statement.kind) {
    case ClusterStatementKind::kAddLeaf:
      return ChangeNodes(statement, topology::NodeChange::ADD, session);
    case ClusterStatementKind::kRemoveAggregator:
      TL_RETURN_IF_ERROR(WaitForFailureDetection(statement, session));
      [[fallthrough]];
    case ClusterStatementKind::kRemoveLeaf:
      return ChangeNodes(statement, topology::NodeChange::REMOVE, session);
    case ClusterStatementKind::kDetachLeaf:
      return ChangeNodes(statement, topology::NodeChange::DETACH, session);
    case ClusterStatementKind::kAttachLeaf:
      return ChangeNodes(statement, topology::NodeChange::ATTACH, session);
    case ClusterStatementKind::kRebalancePartitions:
      change.mutable_rebalance();
      return thread.SubmitChange(std::move(change));
    case ClusterStatementKind::kMovePartition:
      if (thread.control().GetMap()->state().cluster_version() < cluster_version::kPeakLoad) {
        return MakeUnsupportedError("MOVE PARTITION before FINALIZE UPGRADE");
      }
      change.mutable_partition_move()->set_partition_id(statement.partition_id);
      change.mutable_partition_move()->set_leaf(statement.nodes.front());
      return thread.SubmitChange(std::move(change));
    case ClusterStatementKind::kRestoreRedundancy:
      change.mutable_restore_redundancy();
      return thread.SubmitChange(std::move(change));
    case ClusterStatementKind::kFinalizeUpgrade:
      change.mutable_finalize_upgrade();
      return thread.SubmitChange(std::move(change));
    case ClusterStatementKind::kSetAsMaster:
      TL_RETURN_IF_ERROR(statement.is_forced ? ForceElection(thread)
                                             : BecomeMaster(thread, /*is_forced=*/false));
      WaitForMasterHeartbeat(session);
      return OkStatus();
    case ClusterStatementKind::kStartStandby:
      return StartStandby(statement.location, session);
    case ClusterStatementKind::kPromoteStandby:
      return PromoteStandby(session);
    case ClusterStatementKind::kCheckReplicas:
    case ClusterStatementKind::kReloadTls:
    case ClusterStatementKind::kShowLogArchive:
    case ClusterStatementKind::kShowStandbyStatus:
    case ClusterStatementKind::kRotatePasswordKey:
      break;
  }
  return OkStatus();
}

// Returns whether a node that `statement` removes from `before` has started to leave in `after`.
bool HasRemovalStarted(const sql::ClusterStatement& statement, const topology::ClusterMap& before,
                       const topology::ClusterMap& after) {
  if (statement.kind != ClusterStatementKind::kRemoveLeaf &&
      statement.kind != ClusterStatementKind::kRemoveAggregator)
    return false;
  return std::ranges::any_of(before.state().nodes(), [&](const topology::Node& node) {
    const topology::Node* current = after.FindNode(node.id());
    return node.assignment() != topology::Node::REMOVING && IsNamed(statement, node) &&
           (current == nullptr || current->assignment() == topology::Node::REMOVING);
  });
}

// Repeats a command whose master failed while it held it. Only a removal and FORCE are not
// idempotent: their names can refer to other nodes afterwards.
Status RunCommand(const sql::ClusterStatement& statement, Session& session) {
  SqlThread& thread = session.thread();
  const topology::ClusterMapPointer before = thread.control().GetMap();
  Status first_status = SubmitCommand(statement, session);
  if (!HasErrorCode(first_status, errors::kOutcomeUnknown) || statement.is_forced) {
    return first_status;
  }
  const MonotonicTime deadline = thread.GetTime() + kElectionTimeout;
  while (thread.GetTime() < deadline && session.Sleep(kProgressInterval).ok()) {
    Status status = io::AwaitCallback<Status>(
        [&](auto callback) { thread.control().SynchronizeMap(callback); });
    if (status.ok() && !HasRemovalStarted(statement, *before, *thread.control().GetMap())) {
      status = SubmitCommand(statement, session);
    }
    if (!HasErrorCode(status, errors::kNoMaster) &&
        !HasErrorCode(status, errors::kOutcomeUnknown)) {
      return status;
    }
  }
  return first_status;
}

}  // namespace

Status ExecuteStatement(const sql::ClusterStatement& statement, const Request& request) {
  Session& session = request.session;
  // These two can be the remedy for an aggregator that reaches no other node.
  if (Status status = session.ConfirmAccount();
      !status.ok() && statement.kind != ClusterStatementKind::kSetAsMaster &&
      statement.kind != ClusterStatementKind::kReloadTls) {
    return status;
  }
  TL_RETURN_IF_ERROR(session.RunWithCurrentMetadata(
      [&] { return CheckPrivileges(session.account(), privilege::kSuper); }));
  if (statement.is_explain) {
    if (statement.kind == ClusterStatementKind::kRebalancePartitions)
      return ExplainRebalance(request);
    return MakeUnsupportedError("EXPLAIN of cluster statements other than REBALANCE PARTITIONS");
  }
  if (statement.kind == ClusterStatementKind::kShowLogArchive) return ShowLogArchive(request);
  if (statement.kind == ClusterStatementKind::kShowStandbyStatus) return ShowStandbyStatus(request);
  TL_RETURN_IF_ERROR(session.transaction().Commit());
  if (statement.kind == ClusterStatementKind::kCheckReplicas) return CheckReplicas(request);
  if (statement.kind == ClusterStatementKind::kReloadTls) return ReloadCertificate(session);
  if (statement.kind == ClusterStatementKind::kRotatePasswordKey)
    return ReencryptPasswords(session);
  const topology::ClusterMapPointer before = session.thread().control().GetMap();
  const uint64_t start_timestamp = session.thread().data_client().ReadClock();
  TL_RETURN_IF_ERROR(RunCommand(statement, session));
  spdlog::info("User {:?} ran the cluster statement {:?}", session.GetUser(),
               session.statement_text());
  if (statement.kind == ClusterStatementKind::kFinalizeUpgrade)
    return WaitForClusterVersion(session);
  if (statement.kind == ClusterStatementKind::kRemoveAggregator) return WaitForMapToSpread(session);
  if (statement.kind == ClusterStatementKind::kSetAsMaster ||
      statement.kind == ClusterStatementKind::kStartStandby ||
      statement.kind == ClusterStatementKind::kPromoteStandby) {
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(WaitUntilSettled(statement, *before, session));
  if (statement.is_forced) AddRepairWarnings(before->version(), session);
  if (statement.kind != ClusterStatementKind::kRemoveLeaf || statement.is_forced) return OkStatus();
  TL_RETURN_IF_ERROR(WaitForBinaryLogToLeave(statement, session));
  return WaitForLogOfRemovedLeaves(*before, start_timestamp, session);
}

Status ExecuteStatement(const sql::KillStatement& statement, const Request& request) {
  Session& session = request.session;
  TL_ASSIGN_OR_RETURN(const Row values, EvaluateExpressions({statement.connection_id}, request));
  const Int128 id = values[0].is_null() ? 0 : ConvertToInteger(values[0]);
  if (id <= 0 || id > UINT32_MAX)
    return MakeError(errors::kUnknownConnection, "Unknown thread id: {}", id);
  PeerRequest kill;
  kill.set_kind(statement.is_query ? PeerRequest::KILL_QUERY : PeerRequest::KILL_CONNECTION);
  kill.set_connection_id(static_cast<uint32_t>(id));
  session.RestrictToOwnConnections(privilege::kSuper, &kill);
  const PeerService::Replies answers =
      session.thread().peers().Broadcast(kill, GetAggregatorOrdinal(kill.connection_id()));
  for (const PeerReply& reply : answers.replies) {
    if (reply.is_killed()) return session.CheckInterrupt();
    if (reply.has_connection())
      return MakeError(errors::kKillDenied, "You are not owner of thread {}", id);
  }
  if (answers.is_complete)
    return MakeError(errors::kUnknownConnection, "Unknown thread id: {}", id);
  return MakeError(errors::kInternal, "The aggregator of thread {} does not answer", id);
}

}  // namespace twinleaf::aggregator
