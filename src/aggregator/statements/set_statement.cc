#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/replication/binary_log.h"
#include "aggregator/replication/dump_position.h"
#include "aggregator/statements/handlers.h"
#include "aggregator/statements/log_archive_statement.h"
#include "aggregator/statements/planned_statement.h"
#include "aggregator/statements/variable_hints.h"
#include "base/errors.h"
#include "topology/change_log_state.h"

namespace twinleaf::aggregator {
namespace {

constexpr std::string_view kIsolationName = "transaction_isolation";
constexpr std::string_view kReadOnlyName = "transaction_read_only";
constexpr Duration kBarrierTimeout = std::chrono::seconds(10);  // It covers a failover.
constexpr Duration kBarrierRetryDelay = std::chrono::milliseconds(100);
// By sql::IsolationLevel.
constexpr std::string_view kIsolationNames[] = {"READ-UNCOMMITTED", "READ-COMMITTED",
                                                "REPEATABLE-READ", "SERIALIZABLE"};

// Collects assignments of system variables, so that an invalid one changes nothing.
class VariableUpdate {
 public:
  explicit VariableUpdate(Session* session) : session_(session), variables_(session->variables()) {}

  // Without a `value`, the variable gets its default.
  Status Add(sql::VariableScope scope, std::string_view name, std::optional<Value> value) {
    TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable(name));
    const bool is_cluster_setting = name == "auto_master_election" ||
                                    name == "spare_delay_seconds" ||
                                    name.starts_with("log_archive");
    if (scope != sql::VariableScope::kGlobal) {
      if (IsGlobalOnly(name) || is_cluster_setting) {
        return MakeError(errors::kGlobalVariable,
                         "Variable '{}' is a GLOBAL variable and should be set with SET GLOBAL",
                         name);
      }
      const SystemVariables& globals = session_->metadata().global_variables;
      TL_RETURN_IF_ERROR(AddSessionValue(scope, *variable, value.value_or(globals.Get(*variable))));
      if (name == "sql_log_bin")
        return AddSessionLogging(variables_.Get(*variable).GetUint() != 0 || IsFromDump());
      if (variable->name != kIsolationName) return OkStatus();
      const bool is_default = !value && !globals.settings().has_assigned_isolation;
      is_next_isolation_default_ = is_default;
      if (is_default && scope != sql::VariableScope::kDefault)
        variables_.ClearIsolationAssignment();
      return OkStatus();
    }
    if (IsSessionOnly(name)) {
      return MakeError(errors::kSessionVariable,
                       "Variable '{}' is a SESSION variable and can't be used with SET GLOBAL",
                       name);
    }
    TL_RETURN_IF_ERROR(session_->ConfirmAccount());
    TL_RETURN_IF_ERROR(CheckPrivileges(session_->account(), privilege::kSuper));
    // A stored level counts as assigned, even if it equals the default.
    if (!value && variable->name == kIsolationName) {
      global_values_.emplace_back(variable->name, Value::Null());
      return OkStatus();
    }
    SystemVariables defaults;
    if (!value) value = defaults.Get(*variable);
    if (is_cluster_setting) return AddClusterSetting(*variable, *value);
    if (name == "log_bin") {
      TL_RETURN_IF_ERROR(ConvertVariableValue(*variable, &*value));
      enables_binary_log_ = value->GetUint() != 0;
      return OkStatus();
    }
    if (value->is_null()) return MakeUnsupportedError("NULL as a global value");
    TL_RETURN_IF_ERROR(defaults.Set(*variable, *value));
    const Value converted = defaults.Get(*variable);
    if (name == "gtid_purged") {
      const std::string_view text = converted.GetString();
      TL_ASSIGN_OR_RETURN(imported_gtids_,
                          GtidSet::Parse(text.substr(text.starts_with('+') ? 1 : 0)));
      TL_RETURN_IF_ERROR(CheckDumpPosition(imported_gtids_, *session_));
      // MySQL omits the rows of a dump because its replicas then lack these GTIDs, and are refused.
      // This log does not have them, so a replica must get the rows.
      if (!session_->transaction().IsOpen()) omits_binary_log_ = false;
      return OkStatus();
    }
    global_values_.emplace_back(variable->name, converted);
    if (name != "read_only" && name != "super_read_only") return OkStatus();
    // As in MySQL, super_read_only implies read_only.
    const bool is_on = converted.GetUint() != 0;
    global_values_.emplace_back(is_on ? "read_only" : "super_read_only", converted);
    stops_writes_ |= is_on;
    return OkStatus();
  }

  Status Apply() {
    SqlThread& thread = session_->thread();
    TransactionControl& transaction = session_->transaction();
    if (next_isolation_ || next_is_read_only_) {
      TL_RETURN_IF_ERROR(transaction.ConfigureNextTransaction(next_isolation_, next_is_read_only_));
      if (next_isolation_ && is_next_isolation_default_) transaction.ClearNextIsolationAssignment();
    }
    if (cluster_change_.has_settings()) TL_RETURN_IF_ERROR(thread.SubmitChange(cluster_change_));
    if (archive_expiry_) TL_RETURN_IF_ERROR(SetLogArchiveExpiry(*archive_expiry_, *session_));
    if (archive_location_) TL_RETURN_IF_ERROR(SetLogArchive(*archive_location_, *session_));
    TL_RETURN_IF_ERROR(StoreGlobalValues());
    if (enables_binary_log_) TL_RETURN_IF_ERROR(SetBinaryLogging(*enables_binary_log_, *session_));
    if (enables_autocommit_ && transaction.IsOpen()) TL_RETURN_IF_ERROR(transaction.Commit());
    if (omits_binary_log_) transaction.data().set_omits_binary_log(*omits_binary_log_);
    session_->variables() = std::move(variables_);
    for (const VariableDefinition* variable : assigned_variables_) {
      if (variable->name == kIsolationName && !next_isolation_) transaction.ResetNextIsolation();
      if (variable->name == kReadOnlyName && !next_is_read_only_) transaction.ResetNextAccessMode();
      session_->TrackVariable(*variable);
    }
    return OkStatus();
  }

 private:
  Status StoreGlobalValues() {
    if (global_values_.empty() && imported_gtids_.empty()) return OkStatus();
    // The lock waits for the transactions that have written, so none commits after the change.
    constexpr auto kLockKind = TableLocks::Kind::kGlobal;
    TableLocks& locks = session_->table_locks();
    const bool needs_lock = stops_writes_ && !locks.Holds(kLockKind);
    if (needs_lock) {
      if (session_->transaction().IsOpen() || locks.Holds(TableLocks::Kind::kTables))
        return MakeLockedTablesError();
      locking::ResourceSet resources;
      resources.Add(locking::kAllResources, locking::Mode::kRead);
      TL_RETURN_IF_ERROR(locks.Acquire(kLockKind, resources));
    }
    Status status =
        session_->ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
          for (const auto& [name, value] : global_values_) PutGlobalVariable(name, value, editor);
          return imported_gtids_.empty()
                     ? OkStatus()
                     : AddImportedGtids(imported_gtids_, metadata,
                                        session_->thread().GetClusterVersion(), editor);
        });
    if (status.ok() && stops_writes_) status = RaiseReadOnlyBarrier();
    // Without the lock, a transaction could have written before the barrier and still be open.
    if (status.ok() && stops_writes_) status = locks.Confirm(kLockKind);
    if (needs_lock) locks.Release(kLockKind);
    return status;
  }

  // Makes the leaves refuse the writes that an aggregator has admitted with an older catalog.
  Status RaiseReadOnlyBarrier() {
    SqlThread& thread = session_->thread();
    const access::TableVersion barrier{access::kReadOnlyBarrierId, thread.GetMetadata()->version()};
    for (const MonotonicTime deadline = thread.GetTime() + kBarrierTimeout;;) {
      Status status = thread.data_client().RaiseTableBarrier(barrier, {});
      if (!HasErrorCode(status, errors::kRetryable)) return status;
      // An unavailable partition needs no barrier if no aggregator has an older catalog.
      const std::vector<std::string> outdated_names = thread.WaitForAggregators();
      if (outdated_names.empty()) return OkStatus();
      if (thread.GetTime() >= deadline) {
        return MakeError(errors::kRetryable,
                         "read_only is on, but the aggregator '{}' has not confirmed that and may "
                         "still write, because {}",
                         outdated_names.front(), GetMessage(status));
      }
      TL_RETURN_IF_ERROR(session_->Sleep(kBarrierRetryDelay));
    }
  }

  Status AddSessionValue(sql::VariableScope scope, const VariableDefinition& variable,
                         Value value) {
    const bool is_isolation = variable.name == kIsolationName;
    const bool is_access_mode = variable.name == kReadOnlyName;
    // Without a scope, these two apply to the next transaction only.
    if (scope == sql::VariableScope::kDefault && (is_isolation || is_access_mode)) {
      SystemVariables next;
      TL_RETURN_IF_ERROR(next.Set(variable, std::move(value)));
      if (is_isolation) next_isolation_ = next.settings().isolation;
      if (is_access_mode) next_is_read_only_ = next.settings().is_read_only;
      return OkStatus();
    }
    const bool had_autocommit = variables_.settings().autocommit;
    TL_RETURN_IF_ERROR(variables_.Set(variable, std::move(value)));
    enables_autocommit_ |= variables_.settings().autocommit && !had_autocommit;
    if (is_isolation) next_isolation_.reset();
    if (is_access_mode) next_is_read_only_.reset();
    assigned_variables_.insert(&variable);
    return OkStatus();
  }

  // Recognizes mysqldump's assignment of sql_log_bin. The rows of a dump are logged even if its
  // gtid_purged is a comment or its last statement.
  bool IsFromDump() const {
    return session_->statement_text().find("@@SESSION.SQL_LOG_BIN= 0") != std::string_view::npos &&
           !session_->GetUserVariable("mysqldump_temp_log_bin").is_null();
  }

  // Without a binary log, an assignment that MySQL would refuse only has no effect.
  Status AddSessionLogging(bool is_logged) {
    constexpr ErrorCode kLoggingChangeInTransaction{1694, "HY000"};
    SqlThread& thread = session_->thread();
    TransactionControl& transaction = session_->transaction();
    if (is_logged != transaction.data().omits_binary_log() ||
        thread.GetClusterVersion() < cluster_version::kSafetyFixes) {
      omits_binary_log_.reset();
      return OkStatus();
    }
    Status status = is_logged ? OkStatus() : session_->ConfirmAccount();
    if (!is_logged) status.Update(CheckPrivileges(session_->account(), privilege::kSuper));
    const bool has_log =
        topology::ReadChangeLogState(thread.control().GetMap()->state().catalog()).has_binary_log();
    if (transaction.IsOpen() && (has_log || !is_logged)) {
      status.Update(MakeError(kLoggingChangeInTransaction,
                              "Cannot modify @@session.sql_log_bin inside a transaction"));
    }
    if (status.ok()) omits_binary_log_ = !is_logged;
    return has_log ? status : OkStatus();
  }

  Status AddClusterSetting(const VariableDefinition& variable, Value value) {
    TL_RETURN_IF_ERROR(ConvertVariableValue(variable, &value));
    if (variable.name == "log_archive") {
      archive_location_ = value.is_null() ? "" : value.GetString();
      return OkStatus();
    }
    if (variable.name == "log_archive_expire_seconds") {
      archive_expiry_ = value.GetUint();
      return OkStatus();
    }
    topology::SettingsChange& change = *cluster_change_.mutable_settings();
    if (variable.name == "auto_master_election") {
      change.set_is_election_manual(value.GetUint() == 0);
    } else {
      change.set_spare_delay_seconds(std::min<uint64_t>(value.GetUint(), UINT32_MAX));
    }
    return OkStatus();
  }

  Session* session_;
  SystemVariables variables_;
  std::set<const VariableDefinition*> assigned_variables_;  // Those of `variables_`.
  std::optional<access::Isolation> next_isolation_;
  bool is_next_isolation_default_ = false;
  std::optional<bool> next_is_read_only_;
  bool enables_autocommit_ = false;
  bool stops_writes_ = false;
  GtidSet imported_gtids_;
  std::optional<bool> enables_binary_log_;
  std::optional<bool> omits_binary_log_;
  std::vector<std::pair<std::string_view, Value>> global_values_;
  topology::MapChange cluster_change_;
  std::optional<std::string> archive_location_;
  std::optional<uint64_t> archive_expiry_;
};

bool IsDefault(const sql::VariableAssignment& assignment) {
  return assignment.value->kind == sql::Expression::Kind::kDefault;
}

}  // namespace

Status ExecuteStatement(const sql::SetStatement& statement, const Request& request) {
  sql::ExpressionList expressions;
  for (const sql::VariableAssignment& assignment : statement.assignments) {
    expressions.push_back(IsDefault(assignment) ? std::make_shared<sql::Expression>()
                                                : assignment.value);
  }
  std::vector<DataType> types;
  Row values;
  TL_RETURN_IF_ERROR(RunWithVariableHints(request, [&]() -> Status {
    // MySQL checks the privilege for FOR UPDATE in DO, but not in SET.
    TL_ASSIGN_OR_RETURN(values, EvaluateExpressions(std::move(expressions), request, &types,
                                                    /*checks_lock_privilege=*/false));
    return OkStatus();
  }));
  VariableUpdate update(&request.session);
  for (size_t i = 0; i < values.size(); ++i) {
    const sql::VariableAssignment& assignment = statement.assignments[i];
    if (assignment.is_user_variable) continue;
    TL_RETURN_IF_ERROR(update.Add(assignment.scope, assignment.name,
                                  IsDefault(assignment) ? std::nullopt : std::optional(values[i])));
  }
  TL_RETURN_IF_ERROR(update.Apply());
  for (size_t i = 0; i < values.size(); ++i) {
    const sql::VariableAssignment& assignment = statement.assignments[i];
    if (assignment.is_user_variable)
      TL_RETURN_IF_ERROR(request.session.SetUserVariable(assignment.name, values[i], types[i]));
  }
  return OkStatus();
}

Status ExecuteStatement(const sql::SetTransactionStatement& statement, const Request& request) {
  VariableUpdate update(&request.session);
  if (statement.isolation) {
    const std::string_view level = kIsolationNames[static_cast<size_t>(*statement.isolation)];
    TL_RETURN_IF_ERROR(update.Add(statement.scope, kIsolationName, Value::String(level)));
  }
  if (statement.is_read_only) {
    TL_RETURN_IF_ERROR(
        update.Add(statement.scope, kReadOnlyName, Value::Bool(*statement.is_read_only)));
  }
  return update.Apply();
}

}  // namespace twinleaf::aggregator
