#ifndef TWINLEAF_AGGREGATOR_SESSION_SESSION_H_
#define TWINLEAF_AGGREGATOR_SESSION_SESSION_H_

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "aggregator/connection/message_memory.h"
#include "aggregator/session/table_locks.h"
#include "aggregator/session/temporary_tables.h"
#include "aggregator/session/transaction_control.h"
#include "aggregator/session/user_lock_undo_log.h"
#include "aggregator/sql_thread.h"
#include "aggregator/statements/statement_compiler.h"
#include "expression/evaluation_context.h"
#include "io/fiber.h"
#include "io/phase_timer.h"
#include "io/tls_stream.h"
#include "planner/planner.h"

namespace twinleaf::ddl {
struct SharedStatement;
}

namespace twinleaf::aggregator {

struct ProgramState;

// Who a session belongs to.
struct Identity {
  uint32_t connection_id = 0;
  std::string user;
  std::string account_host;
  uint64_t account_id = 0;
  std::string client_host;
  bool uses_tls = false;
  io::TlsParameters tls_parameters;
  // Until Session::ConfirmAccount() has succeeded, what the login has accepted.
  std::optional<std::string> unconfirmed_credentials;
  // mysqldump takes any error of SHOW TABLES for an empty database, and exits with 0. So its
  // catalog is confirmed by the preceding COM_INIT_DB, whose failure ends the dump.
  bool is_dump_program = false;
  // It applies the changes of another server, also under super_read_only.
  bool is_replication_applier = false;
  // Of such an applier. It outlives the session, and describes its current schema change.
  const ddl::SharedStatement* shared_statement = nullptr;
};

// The settings of the session that a statement keeps from the time at which it was prepared.
struct PreparedSettings {
  std::string database;
  Collation collation = kDefaultCollation;
};

// The statements of PREPARE.
struct NamedStatements {
  struct Entry {
    std::shared_ptr<const PreparedText> prepared;
    PreparedSettings settings;
    bool is_running = false;  // Then a procedure that it calls cannot replace it.
  };

  std::map<std::string, Entry> entries;
  size_t text_size = 0;
  size_t state_size = 0;  // Without the texts, which are shared and account for themselves.
  PreparedMemory memory;
};

// The SQL state of one logged-in client. Statements run on a fiber, one at a time, between
// BeginStatement() and EndStatement().
class Session final : public expression::SessionAccess,
                      public planner::VariableSource,
                      public planner::TableVisibility {
 public:
  Session(SqlThread* thread, Identity identity);

  SqlThread& thread() const { return *thread_; }
  const Identity& identity() const { return identity_; }
  SystemVariables& variables() { return variables_; }
  const SessionSettings& settings() const { return variables_.settings(); }
  NamedStatements& named_statements() { return named_statements_; }
  TransactionControl& transaction() { return transaction_; }
  const TransactionControl& transaction() const { return transaction_; }
  // Returns zero unless the open transaction has a snapshot.
  uint64_t GetSnapshotTimestamp() const { return transaction_.data().GetSnapshotTimestamp(); }
  TemporaryTables& temporary_tables() { return temporary_tables_; }
  const UserLocks& user_locks() const { return user_locks_; }
  TableLocks& table_locks() { return table_locks_; }
  const TableLocks& table_locks() const { return table_locks_; }
  // Returns whether it has locks that outlast its transactions.
  bool HasSessionLocks() const { return user_locks_.HasLocks() || table_locks_.HasLocks(); }
  StatementCompiler& compiler() { return compiler_; }
  expression::EvaluationContext& evaluation() { return evaluation_; }
  // The error of the last statement that cleared the diagnostics.
  const Status& last_error() const { return last_error_; }
  uint16_t GetStatusFlags() const;
  // Returns the value of NOW() for the running statement.
  WallTime GetStatementTime() const;

  bool IsInStatement() const { return metadata_ != nullptr; }
  // The time since `arrival_time` counts as a wait in the aggregator's queue.
  void BeginStatement(MonotonicTime arrival_time = MonotonicTime::max());
  void EndStatement(const Status& status, const ResultWriter& result);

  // Runs `command`, which needs the statement's state but does not count as a statement.
  template <typename Command>
  Status RunCommand(Command command) {
    BeginStatement();
    Status status = table_locks_.CheckValidity();
    if (status.ok()) status = command();
    EndCommand(status);
    return status;
  }

  // Forgets the previous statement's warnings and error.
  void ClearDiagnostics();

  // These are valid during a statement.
  const Metadata& metadata() const { return *metadata_; }
  // Includes the privileges of the active roles. Has none if the account has been dropped.
  const Account& account() const { return *account_; }
  // The same without the roles' privileges.
  const Account& GetStoredAccount() const;
  const RoleSet& active_roles() const { return active_roles_; }
  // Activates those of `roles` that are granted to the account.
  void ActivateRoles(RoleSet roles);
  // Fails if read_only or super_read_only forbids this session's writes. Call it after the
  // statement's admission past table locks, because those variables change under the global lock.
  Status CheckServerIsWritable() const;
  // Makes `*request` cover only this user's connections, unless the account has `privilege`.
  void RestrictToOwnConnections(Privileges privilege, PeerRequest* request);
  // An administrator can log in without the cluster's confirmation of the account. This gets it,
  // and must precede each use of a privilege. If the credentials were obsolete, the session then
  // counts as that of a dropped account.
  Status ConfirmAccount();
  // Waits until the other aggregators have this one's catalog, and warns of those that may still
  // use the old `subject`.
  void WaitForAggregators(std::string_view subject);
  // As in SqlThread. Then calls WaitForAggregators().
  Status ChangeCatalog(absl::FunctionRef<Status(const Metadata&, catalog::CatalogEditor&)> edit);
  MonotonicTime start_time() const { return start_time_; }
  std::string_view statement_text() const { return statement_text_; }
  // `text` is what SHOW PROCESSLIST reports; it must stay valid until EndStatement().
  void set_statement_text(std::string_view text) { statement_text_ = text; }
  void set_deadline(MonotonicTime deadline) { deadline_ = std::min(deadline_, deadline); }
  // Adds the statement to the statistics of `shape`, unless that is null, when it ends.
  void set_shape(ShapePointer shape, StatementClass statement_class) {
    shape_ = std::move(shape);
    statement_class_ = statement_class;
  }
  // For the statistics of that shape.
  void CountAccesses(uint64_t partition_count, uint64_t read_row_count) {
    partition_access_count_ += partition_count;
    read_row_count_ += read_row_count;
  }

  // Moves the statement to the thread's metadata.
  void PinMetadata();
  // Moves the statement to the newest metadata that can be had. Returns whether that has changed.
  bool SynchronizeMetadata();

  // Runs `attempt` again with newer metadata for as long as its error may come from an old version.
  template <typename Attempt>
  Status RunWithCurrentMetadata(Attempt attempt) {
    Status status = attempt();
    for (RetryCounts counts; !status.ok() && PrepareRetry(counts, &status);) {
      status = attempt();
    }
    return status;
  }

  // UndoSideEffects() restores the user variables, LAST_INSERT_ID() and the user-level locks as of
  // the last KeepSideEffects(), before a plan runs again. It fails as UserLockUndoLog::Undo() does.
  void KeepSideEffects();
  Status UndoSideEffects();

  Status UseDatabase(std::string_view name);
  // Selects `name`, which may be empty, without a check.
  void set_database(std::string_view name);
  // The database that the client has selected, whichever one the statement runs in.
  const std::string& selected_database() const { return database_; }
  PreparedSettings CopySettingsForPrepare() const {
    return {database_, settings().plan.connection_collation};
  }
  // Runs the rest of the statement with `prepared`, which must stay valid until its end.
  void set_prepared_settings(const PreparedSettings* prepared) { prepared_settings_ = prepared; }
  planner::PlanSettings GetPlanSettings() const;
  // Returns `name`, or the current database if it is empty.
  StatusOr<std::string> ResolveDatabase(std::string_view name) const;

  // Reports the new value of `variable` to the client if session_track_system_variables lists it.
  void TrackVariable(const VariableDefinition& variable);
  // Returns the changes since the previous call, as mysql::Completion::state_changes.
  std::string TakeStateChanges() { return std::exchange(state_changes_, {}); }
  // Reports that the session has new state, if session_track_state_change is on.
  void TrackStateChange();

  // Makes the running statement, if there is one, fail soon.
  void Interrupt();
  // Lets other statements run now and then. Fails after Interrupt() or the deadline.
  Status CheckInterrupt();
  // Only the failure of CheckInterrupt(), for another `deadline`.
  Status GetInterruptStatus(MonotonicTime now, MonotonicTime deadline) const;
  // Like Sleep(), but `event` ends the wait early.
  Status WaitForEvent(io::FiberEvent& event, Duration timeout);
  // A statement in the reserve of ConnectionMemory fails instead of sleeping or waiting for a lock.
  bool uses_reserve() const { return uses_reserve_; }
  void set_uses_reserve(bool uses_reserve) { uses_reserve_ = uses_reserve; }
  Duration GetLockWaitTimeout() const;

  std::string_view GetDatabase() const override {
    return prepared_settings_ == nullptr ? database_ : prepared_settings_->database;
  }
  std::string_view GetUser() const override { return user_name_; }
  std::string_view GetCurrentUser() const override { return account_name_; }
  std::string GetCurrentRoles() const override { return FormatRoles(active_roles_); }
  uint64_t CreateUniqueNumber() override;
  std::string_view GetServerVersion() const override { return kServerVersion; }
  uint64_t GetConnectionId() const override { return identity_.connection_id; }
  uint64_t GetLastInsertId() const override { return last_insert_id_; }
  void SetLastInsertId(uint64_t id) override;
  int64_t GetRowCount() const override { return row_count_; }
  uint64_t GetFoundRows() const override { return found_row_count_; }
  Value GetUserVariable(std::string_view name) const override;
  Collation GetUserVariableCollation(std::string_view name) const override;
  Status SetUserVariable(std::string_view name, const Value& value, const DataType& type) override;
  Status Sleep(Duration duration) override;
  expression::UserLockAccess& GetUserLocks() override { return user_lock_undo_log_; }
  StatusOr<Value> CallStoredFunction(const expression::StoredFunctionCall& call) override;
  StatusOr<Value> GetSystemVariable(sql::VariableScope scope, std::string_view name) const override;
  Status CheckVisible(const sql::TableName& name) const override;

  // For stored programs; see program_context.cc.
  ProgramState& programs();
  bool IsInFunction() const { return is_in_function_; }
  // The definer of the running routine, or else the client's account.
  AccountName GetCurrentAccountName() const;
  void set_last_error(Status error) { last_error_ = std::move(error); }
  // Calls `run` with the database, SQL mode, collation and privileges that `routine` runs with.
  Status RunInRoutineContext(const catalog::Routine& routine, absl::FunctionRef<Status()> run);
  // Runs a statement of a stored program inside the client's statement, whose interruption and
  // deadline apply. Without a `result`, ROW_COUNT() and FOUND_ROWS() stay as they are.
  Status RunNestedStatement(const ResultWriter* result, absl::FunctionRef<Status()> execute);
  // CheckInterrupt() between two such statements.
  Status CheckProgramInterrupt();

  // Whether strings of the running statement were changed by conversion from latin1.
  bool has_converted_text() const { return has_converted_text_; }
  void set_has_converted_text(bool is_converted) { has_converted_text_ = is_converted; }

  // Whether the running statement has called SetLastInsertId().
  bool has_assigned_insert_id() const { return has_assigned_insert_id_; }

 private:
  struct UserVariable {
    Value value;
    Collation collation = kDefaultCollation;  // Of a string.
  };

  struct RetryCounts {
    int for_loads = 0;
    int for_metadata = 0;
  };

  Status StoreUserVariable(std::string_view name, UserVariable variable);
  void RecordStatement(const Status& status, const ResultWriter& result);
  // The steps of EndStatement() that nested statements share. `result` can be null.
  void AddToShape(const PhaseTimes& times, MonotonicTime now, const Status& status,
                  const ResultWriter* result);
  void RecordOutcome(const Status& status, const ResultWriter* result);
  void ReleaseStatementState(const Status& status);
  Status RunAsDefiner(std::string_view name, std::string_view host,
                      absl::FunctionRef<Status()> run);
  void EndCommand(const Status& status);
  // Returns false, and may replace `*error`, if the statement has failed for good.
  bool PrepareRetry(RetryCounts& counts, Status* error);
  // Waits before the next attempt of a statement that has met a load, or fails after a timeout.
  Status WaitForLoad(int retry_count, const Status& reason);
  // Returns NULL unless `name` reports the state of the server or of this session.
  Value FindComputedVariable(std::string_view name) const;

  SqlThread* thread_;
  Identity identity_;
  std::string user_name_;
  std::string account_name_;
  std::string database_;
  std::string state_changes_;
  SystemVariables variables_;
  TemporaryTables temporary_tables_{&thread_->temporary_storage()};  // Outlasts the transaction.
  TransactionControl transaction_;
  TableLocks table_locks_{this};
  std::map<std::string, UserVariable, std::less<>> user_variables_;
  MessageMemory variable_memory_{/*uncounted_size=*/4096};
  UserLocks user_locks_{this};
  UserLockUndoLog user_lock_undo_log_{&user_locks_};
  // As of KeepSideEffects(): the variables that were assigned since, and the two insert id members.
  std::map<std::string, UserVariable, std::less<>> saved_variables_;
  std::pair<uint64_t, bool> saved_insert_id_;
  NamedStatements named_statements_;
  std::shared_ptr<ProgramState> program_state_;  // Null until its first use.
  StatementCompiler compiler_{thread_};
  expression::EvaluationContext evaluation_;
  Status last_error_;
  uint64_t previous_warning_count_ = 0;
  bool had_error_ = false;
  uint64_t last_insert_id_ = 0;
  int64_t row_count_ = 0;
  uint64_t found_row_count_ = 0;

  MetadataPointer metadata_;
  const Account* account_ = nullptr;
  RoleSet active_roles_;
  std::optional<AccountName> definer_;  // Set while it replaces the account of `identity_`.
  std::unique_ptr<Account> account_with_roles_;  // Null until a role is active.
  uint64_t account_version_ = 0;                 // Of the metadata that holds `account_`.
  std::string_view statement_text_;
  const PreparedSettings* prepared_settings_ = nullptr;
  ShapePointer shape_;
  uint64_t partition_access_count_ = 0;
  uint64_t read_row_count_ = 0;
  const uint64_t account_hash_ = std::hash<std::string>()(account_name_);
  StatementClass statement_class_ = StatementClass::kOther;
  MonotonicTime start_time_;
  std::optional<io::PhaseTimer> timer_;             // The fiber's, during a statement.
  io::PhaseTimer* outer_timer_ = nullptr;           // The fiber's before the statement.
  mutable std::optional<WallTime> statement_time_;  // Read from the clock at its first use.
  io::TimeSlice time_slice_;
  MonotonicTime deadline_;
  io::FiberEvent* sleep_event_ = nullptr;
  bool is_interrupted_ = false;
  bool uses_reserve_ = false;
  bool has_converted_text_ = false;
  bool has_assigned_insert_id_ = false;
  bool is_in_function_ = false;
  // Then a metadata error is final, because the statement may have sent rows.
  bool has_failed_function_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_SESSION_H_
