#include "aggregator/session/session.h"

#include <algorithm>
#include <atomic>
#include <tuple>
#include <utility>

#include "access/retry_reason.h"
#include "aggregator/connection/connection_id.h"
#include "aggregator/diagnostics/slow_query_log.h"
#include "aggregator/replication/binary_log.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "binlog/schema_statements.h"
#include "ddl/names.h"
#include "introspection/information_schema.h"
#include "io/phase_timer.h"
#include "mysql/constants.h"
#include "mysql/response.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kVariableOverhead = 128;
constexpr int kMaxRetryCount = 100;
constexpr Duration kLoadRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kSnapshotLoadTimeout = std::chrono::milliseconds(500);
constexpr Duration kStaleSchemaRetryDelay = std::chrono::milliseconds(20);

// An object that another aggregator has just created or changed can cause these errors.
bool IsMetadataError(ErrorCode code) {
  return code == errors::kUnknownTable || code == errors::kUnknownColumn ||
         code == errors::kUnknownDatabase || code == errors::kDatabaseAccessDenied ||
         code == errors::kTableAccessDenied || code == errors::kPrivilegeRequired ||
         code == errors::kValueCountMismatch || code == errors::kUnknownIndex ||
         code == errors::kNoDefaultValue || code == errors::kUnknownRoutine ||
         code == errors::kRoutineAccessDenied;
}

// The levels of the warnings that the list has only counted are unknown, so it then stays as it is.
void RemoveNotes(WarningList& warnings) {
  if (warnings.count() != warnings.stored().size()) return;
  const WarningList all_warnings = std::exchange(warnings, {});
  for (const Warning& warning : all_warnings.stored()) {
    if (warning.level != Warning::Level::kNote) warnings.Add(warning);
  }
}

// The account of MakeProgressIdentity().
const Account& GetProgressAccount() {
  static const Account* account = [] {
    auto* result = new Account();
    Account::Grant& grant = *result->add_grants();
    grant.set_database(std::string(binlog::kReplicationDatabase));
    grant.set_table(std::string(kAnyObject));
    grant.set_privileges(privilege::kAllOnTable);
    return result;
  }();
  return *account;
}

}  // namespace

Session::Session(SqlThread* thread, Identity identity)
    : thread_(thread),
      identity_(std::move(identity)),
      user_name_(fmt::format("{}@{}", identity_.user, identity_.client_host)),
      account_name_(fmt::format("{}@{}", identity_.user, identity_.account_host)),
      variables_(thread->GetMetadata()->global_variables),
      transaction_(thread->data_client().CreateSession(), &variables_.settings(),
                   &thread->schema_service().cutover_completer()) {
  evaluation_.session = this;
  transaction_.data().set_account_id(static_cast<uint32_t>(identity_.account_id) | 1);
  // It can be long, and only its global value is read.
  variables_.Set("gtid_purged", Value::String("")).IgnoreError();
}

uint16_t Session::GetStatusFlags() const {
  uint16_t flags = settings().GetStatusFlags();
  // Some drivers send COMMIT and ROLLBACK only with this flag.
  if (transaction_.IsOpen() || transaction_.has_lost_transaction()) {
    flags |= mysql::server_status::kInTransaction;
    if (transaction_.IsReadOnly()) flags |= mysql::server_status::kInReadOnlyTransaction;
  }
  return flags;
}

planner::PlanSettings Session::GetPlanSettings() const {
  planner::PlanSettings plan = settings().plan;
  if (prepared_settings_ != nullptr) plan.connection_collation = prepared_settings_->collation;
  return plan;
}

WallTime Session::GetStatementTime() const {
  if (settings().timestamp != WallTime()) return settings().timestamp;
  if (!statement_time_) statement_time_ = thread_->environment().clock->GetWallTime();
  return *statement_time_;
}

void Session::BeginStatement(MonotonicTime arrival_time) {
  PinMetadata();
  // The visibility of definitions depends on the account too. This call sends no request.
  if (identity_.unconfirmed_credentials && thread_->HasConfirmedAccounts()) [[unlikely]] {
    ConfirmAccount().IgnoreError();
  }
  set_shape(nullptr, StatementClass::kOther);
  partition_access_count_ = read_row_count_ = 0;
  start_time_ = thread_->GetTime();
  timer_.emplace(thread_->environment().clock, Phase::kAggregatorQueue,
                 std::min(arrival_time, start_time_));
  timer_->SwitchPhase(Phase::kAggregatorExecution, start_time_);
  outer_timer_ = io::ExchangePhaseTimer(&*timer_);
  statement_time_.reset();
  time_slice_ = {};
  deadline_ = MonotonicTime::max();
  is_interrupted_ = false;
  has_assigned_insert_id_ = false;
}

void Session::RecordStatement(const Status& status, const ResultWriter& result) {
  const MonotonicTime now = thread_->GetTime();
  const PhaseTimes times = timer_->GetTimes(now);
  const Duration duration = times.GetTotal();
  thread_->statistics().RecordStatement(statement_class_, duration, status);
  thread_->phase_histograms()[static_cast<size_t>(statement_class_)].Record(times, duration);
  if (duration > settings().long_query_time) [[unlikely]] {
    LogSlowStatement(*this, shape_.get(), *timer_, status, result);
  }
  if (const uint64_t number = transaction_.data().TakeDeadlockVictimNumber()) [[unlikely]] {
    DeadlockVictim victim;
    victim.set_transaction_number(number);
    victim.set_connection_id(identity_.connection_id);
    victim.set_account(account_name_);
    if (shape_ != nullptr) victim.set_shape(shape_->text);
    victim.set_is_restarted(!HasErrorCode(status, errors::kRetryable));
    thread_->statement_statistics().RecordVictim(std::move(victim));
  }
  if (shape_ != nullptr) AddToShape(times, now, status, &result);
}

void Session::AddToShape(const PhaseTimes& times, MonotonicTime now, const Status& status,
                         const ResultWriter* result) {
  const bool is_fan_out = !shape_->fan_out_advice.cause.empty() &&
                          partition_access_count_ >= thread_->data_client().GetPartitionCount();
  thread_->statement_statistics().RecordExecution(
      shape_, account_name_, account_hash_,
      {.execution_count = 1,
       .error_count = !status.ok(),
       .warning_count = evaluation_.warnings.count(),
       .sent_row_count = result ? result->row_count() : 0,
       .affected_row_count = result ? result->affected_row_count : 0,
       .read_row_count = read_row_count_,
       .partition_count = partition_access_count_},
      is_fan_out, times, now);
}

void Session::EndStatement(const Status& status, const ResultWriter& result) {
  RecordStatement(status, result);
  RecordOutcome(status, &result);
  EndCommand(status);
}

void Session::RecordOutcome(const Status& status, const ResultWriter* result) {
  if (result != nullptr) {
    row_count_ = status.ok() && !result->has_rows() ? result->affected_row_count : -1;
    found_row_count_ = result->found_row_count.value_or(found_row_count_);
  }
  if (!status.ok()) last_error_ = status;
  if (!settings().records_notes) RemoveNotes(evaluation_.warnings);
  if (HasErrorCode(status, errors::kOutcomeUnknown)) {
    user_locks_.NoteUnknownOutcome();
    temporary_tables_.NoteUnknownOutcome();
  }
  if (is_in_function_) return;
  has_failed_function_ = false;
  KeepSideEffects();
  transaction_.RecordSnapshot(*metadata_->catalog);
  transaction_.RecordOutcome(status);
}

void Session::ReleaseStatementState(const Status& status) {
  // Clients take this error to mean that the whole transaction was rolled back.
  if (!status.ok() && HasErrorCode(status, errors::kRetryable)) transaction_.Rollback();
  if (!transaction_.IsOpen()) {
    transaction_.used_resources().Clear();
    temporary_tables_.ReleaseDroppedTables();
  }
  table_locks_.EndStatement();
  statement_text_ = {};
  prepared_settings_ = nullptr;
  compiler_.EndStatement();
}

void Session::EndCommand(const Status& status) {
  ReleaseStatementState(status);
  io::ExchangePhaseTimer(outer_timer_);
  metadata_.reset();
}

Status Session::CheckServerIsWritable() const {
  const SessionSettings& global = thread_->GetMetadata()->global_variables.settings();
  if (!global.is_server_read_only || identity_.is_replication_applier) [[likely]] {
    return OkStatus();
  }
  const bool is_super = CheckPrivileges(*account_, privilege::kSuper).ok();
  if (is_super && !global.is_server_super_read_only) return OkStatus();
  // This code is MySQL's ER_OPTION_PREVENTS_STATEMENT.
  return MakeError(errors::kNoMaster,
                   "The MySQL server is running with the --{}read-only option so it cannot execute "
                   "this statement",
                   is_super ? "super-" : "");
}

void Session::RestrictToOwnConnections(Privileges privilege, PeerRequest* request) {
  const Status confirmation = ConfirmAccount();
  if (!confirmation.ok()) evaluation_.warnings.Add(confirmation);
  // A dropped account has no name, so it gets no access to a new account of that name.
  if (!confirmation.ok() || !CheckPrivileges(*account_, privilege).ok()) {
    request->set_user(account_->name());
  }
}

Status Session::ConfirmAccount() {
  if (!identity_.unconfirmed_credentials) [[likely]] {
    return OkStatus();
  }
  TL_RETURN_IF_ERROR(thread_->ConfirmAccounts());
  const MetadataPointer metadata = thread_->GetMetadata();
  const Account* current = metadata->accounts.Find(identity_.user, identity_.account_host);
  const auto credentials = std::exchange(identity_.unconfirmed_credentials, std::nullopt);
  if (current == nullptr || SerializeCredentials(*current) != credentials) {
    identity_.account_id = (*thread_->environment().random)();
    ActivateRoles({});
  } else if (FormatGrants(*current, *current) !=
             FormatGrants(GetStoredAccount(), GetStoredAccount())) {
    return MakeError(errors::kRetryable, "The account's privileges have changed; try again");
  }
  return OkStatus();
}

Status Session::ChangeCatalog(
    absl::FunctionRef<Status(const Metadata&, catalog::CatalogEditor&)> edit) {
  TL_RETURN_IF_ERROR(
      thread_->ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
        // read_only may have been turned on since the statement's admission.
        if (table_locks_.expects_definition_change()) TL_RETURN_IF_ERROR(CheckServerIsWritable());
        return edit(metadata, editor);
      }));
  WaitForAggregators("accounts and global variables");
  return OkStatus();
}

void Session::WaitForAggregators(std::string_view subject) {
  for (const std::string& name : thread_->WaitForAggregators()) {
    evaluation_.warnings.Add(
        MakeError(errors::kInternal,
                  "The aggregator '{}' has not confirmed the change. If it is running, it uses the "
                  "old {} until it reaches the cluster",
                  name, subject));
  }
}

void Session::ClearDiagnostics() {
  had_error_ = !last_error_.ok();
  previous_warning_count_ = evaluation_.warnings.count() + had_error_;
  if (previous_warning_count_ == 0) return;
  evaluation_.warnings = {};
  last_error_ = OkStatus();
}

bool Session::SynchronizeMetadata() {
  const bool has_changed = thread_->SynchronizeMetadata(metadata_->version()).value_or(false);
  PinMetadata();
  return has_changed;
}

void Session::KeepSideEffects() {
  saved_variables_.clear();
  saved_insert_id_ = {last_insert_id_, has_assigned_insert_id_};
  user_lock_undo_log_.Clear();
}

Status Session::UndoSideEffects() {
  std::tie(last_insert_id_, has_assigned_insert_id_) = saved_insert_id_;
  Status status = user_lock_undo_log_.Undo();
  for (auto& [name, variable] : std::exchange(saved_variables_, {})) {
    status.Update(StoreUserVariable(name, std::move(variable)));
  }
  return status;
}

Status Session::UseDatabase(std::string_view name) {
  return RunWithCurrentMetadata([&]() -> Status {
    if (name.empty()) return MakeError(errors::kNoDatabaseSelected, "No database selected");
    // mysqldump --all-databases selects each listed database, whatever the account's privileges.
    const bool is_listed_mysql = name == "mysql" && settings().lists_mysql_database;
    if (!introspection::IsInformationSchema(name) &&
        !(is_listed_mysql && identity().is_dump_program)) {
      if (!IsVisible(*account_, name)) return CheckPrivileges(*account_, privilege::kSelect, name);
      if (!is_listed_mysql && metadata_->catalog->FindDatabase(name) == nullptr) {
        return MakeError(errors::kUnknownDatabase, "Unknown database '{}'", name);
      }
    }
    set_database(name);
    return OkStatus();
  });
}

void Session::set_database(std::string_view name) {
  database_ = name;
  variables_.ClearDatabaseCharacterSet();
  TrackStateChange();
  if (settings().tracks_schema) mysql::AppendSchemaChange(name, &state_changes_);
}

// The aggregator's ordinal, then a counter that is at least the wall time in microseconds.
uint64_t Session::CreateUniqueNumber() {
  constexpr int kCounterBitCount = 53;
  static std::atomic<uint64_t> last_counter = 0;
  const uint64_t now =
      thread_->environment().clock->GetWallTime().time_since_epoch() / std::chrono::microseconds(1);
  uint64_t last = last_counter;
  while (!last_counter.compare_exchange_weak(last, std::max(last + 1, now))) {
  }
  return uint64_t{GetAggregatorOrdinal(identity_.connection_id)} << kCounterBitCount |
         std::max(last + 1, now);
}

void Session::TrackStateChange() {
  if (settings().tracks_state_change) mysql::AddStateChangeFlag(&state_changes_);
}

void Session::TrackVariable(const VariableDefinition& variable) {
  if (variable.name != "session_track_state_change") TrackStateChange();
  if (!variables_.IsTracked(variable)) return;
  mysql::AppendVariableChange(
      variable.name, FormatVariableValue(variable, variables_.Get(variable)), &state_changes_);
}

StatusOr<std::string> Session::ResolveDatabase(std::string_view name) const {
  if (!name.empty()) return std::string(name);
  if (GetDatabase().empty()) return MakeError(errors::kNoDatabaseSelected, "No database selected");
  return std::string(GetDatabase());
}

void Session::Interrupt() {
  if (!IsInStatement()) return;
  is_interrupted_ = true;
  transaction_.data().Interrupt();
  if (sleep_event_ != nullptr) sleep_event_->Notify();
}

Status Session::CheckInterrupt() {
  // Other statements may wait for the locks of a write.
  const io::WorkClass long_class = statement_class_ == StatementClass::kRead
                                       ? io::WorkClass::kLongQuery
                                       : io::WorkClass::kStatement;
  const MonotonicTime now = time_slice_.YieldIfExpired(*thread_->environment().clock, long_class);
  return GetInterruptStatus(now, deadline_);
}

Status Session::GetInterruptStatus(MonotonicTime now, MonotonicTime deadline) const {
  if (is_interrupted_) return MakeError(errors::kInterrupted, "Query execution was interrupted");
  if (now < deadline) return OkStatus();
  return MakeError(errors::kStatementTimeout,
                   "Query execution was interrupted, maximum statement execution time exceeded");
}

Duration Session::GetLockWaitTimeout() const {
  if (uses_reserve_) return std::chrono::milliseconds(10);
  return std::chrono::seconds(settings().lock_wait_timeout_seconds);
}

void Session::SetLastInsertId(uint64_t id) {
  last_insert_id_ = id;
  has_assigned_insert_id_ = true;
}

Value Session::GetUserVariable(std::string_view name) const {
  const auto found = user_variables_.find(name);
  return found == user_variables_.end() ? Value::Null() : found->second.value;
}

Collation Session::GetUserVariableCollation(std::string_view name) const {
  const auto found = user_variables_.find(name);
  return found == user_variables_.end() ? kDefaultCollation : found->second.collation;
}

Status Session::SetUserVariable(std::string_view name, const Value& value, const DataType& type) {
  TrackStateChange();
  if (!saved_variables_.contains(name)) {
    saved_variables_.emplace(name,
                             UserVariable{GetUserVariable(name), GetUserVariableCollation(name)});
  }
  // A date or time has become text of the character set that yields to all others.
  const Collation other_collation =
      type.id == TypeId::kJson ? Collation::kUtf8mb4Bin : Collation::kLatin1SwedishCi;
  return StoreUserVariable(name, {value, type.IsString() ? type.collation : other_collation});
}

Status Session::StoreUserVariable(std::string_view name, UserVariable variable) {
  const auto get_size = [&](const Value& stored) {
    return stored.is_null() ? 0 : kVariableOverhead + name.size() + stored.GetHeapSize();
  };
  TL_RETURN_IF_ERROR(variable_memory_.Resize(
      variable_memory_.size() - get_size(GetUserVariable(name)) + get_size(variable.value)));
  if (variable.value.is_null()) {
    user_variables_.erase(std::string(name));
  } else {
    user_variables_[std::string(name)] = std::move(variable);
  }
  return OkStatus();
}

Status Session::Sleep(Duration duration) {
  TL_RETURN_IF_ERROR(CheckInterrupt());
  io::FiberEvent event;
  return WaitForEvent(event, duration);
}

Status Session::WaitForEvent(io::FiberEvent& event, Duration timeout) {
  if (is_interrupted_) return CheckInterrupt();
  if (uses_reserve_) return MakeCommandLimitError();
  constexpr Duration kMaxDuration = std::chrono::years(1);
  io::Timer timer(thread_->environment().loop);
  timer.Start(std::min({timeout, deadline_ - thread_->GetTime(), kMaxDuration}),
              [&event] { event.Notify(); });
  sleep_event_ = &event;
  event.Wait();
  sleep_event_ = nullptr;
  return CheckInterrupt();
}

StatusOr<Value> Session::GetSystemVariable(sql::VariableScope scope, std::string_view name) const {
  TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable(name));
  if (Value value = FindComputedVariable(name); !value.is_null()) return value;
  TL_ASSIGN_OR_RETURN(auto log_value, FindBinaryLogVariable(name, compiler_.GetMap(), *this));
  if (log_value) return *std::move(log_value);
  const bool is_global = scope == sql::VariableScope::kGlobal || IsGlobalOnly(name);
  return (is_global ? metadata_->global_variables : variables_).Get(*variable);
}

Status Session::CheckVisible(const sql::TableName& name) const {
  if (metadata_->catalog->FindTemporaryTable(name.database, name.name) != nullptr) {
    return OkStatus();
  }
  // RESTORE fills such a table, and assumes that nothing else writes it.
  if (ddl::IsInternalName(name.database) || ddl::IsInternalName(name.name)) {
    return MakeError(errors::kUnknownTable, "Table '{}.{}' doesn't exist", name.database,
                     name.name);
  }
  if (IsVisible(*account_, name.database, name.name) ||
      introspection::IsInformationSchema(name.database) ||
      introspection::FindVirtualTable(name.database, name.name) != nullptr) {
    return OkStatus();
  }
  return MakeError(errors::kTableAccessDenied, "Access denied to user '{}' for table '{}'",
                   account_name_, name.name);
}

void Session::PinMetadata() {
  if (is_in_function_) [[unlikely]] {
    return;
  }
  metadata_ = thread_->GetMetadata();
  if (!temporary_tables_.empty()) [[unlikely]] {
    metadata_ = temporary_tables_.ExtendMetadata(metadata_);
    account_version_ = UINT64_MAX;  // The copy is replaced without a new version.
  } else if (std::exchange(account_version_, metadata_->version()) == metadata_->version() &&
             account_ != nullptr) {
    return;
  }
  ActivateRoles(account_ == nullptr ? ListDefaultRoles(GetStoredAccount()) : active_roles_);
}

const Account& Session::GetStoredAccount() const {
  if (definer_) [[unlikely]] {
    const Account* account = metadata_->accounts.Find(definer_->user, definer_->host);
    return account == nullptr ? Account::default_instance() : *account;
  }
  if (identity_.is_replication_applier && identity_.user.empty()) return GetProgressAccount();
  const Account* account = metadata_->accounts.Find(identity_.user, identity_.account_host);
  return account != nullptr && account->id() == identity_.account_id ? *account
                                                                     : Account::default_instance();
}

void Session::ActivateRoles(RoleSet roles) {
  account_ = &GetStoredAccount();
  const RoleSet granted_roles = ListGrantedRoles(*account_);
  std::erase_if(roles, [&](const AccountName& role) { return !granted_roles.contains(role); });
  active_roles_ = std::move(roles);
  if (active_roles_.empty()) return;
  if (account_with_roles_ == nullptr) account_with_roles_ = std::make_unique<Account>();
  *account_with_roles_ = metadata_->accounts.MergeRoles(*account_, active_roles_);
  account_ = account_with_roles_.get();
}

Status Session::WaitForLoad(int retry_count, const Status& reason) {
  // A snapshot from between the load's commit and its ingestion never gets the rows.
  const bool has_snapshot = transaction_.data().IsSnapshotPinned();
  const Duration timeout = has_snapshot
                               ? kSnapshotLoadTimeout
                               : std::chrono::seconds(settings().lock_wait_timeout_seconds);
  if (retry_count * kLoadRetryDelay >= timeout) {
    return MakeError(has_snapshot ? errors::kRetryable : errors::kLockWaitTimeout,
                     "{}; try restarting transaction", GetMessage(reason));
  }
  const io::PhaseScope phase(Phase::kClusterWait);
  TL_RETURN_IF_ERROR(Sleep(kLoadRetryDelay));
  PinMetadata();
  return OkStatus();
}

bool Session::PrepareRetry(RetryCounts& counts, Status* error) {
  const std::optional<access::RetryReason> reason = access::GetRetryReason(*error);
  if (is_in_function_ || (std::exchange(has_failed_function_, false) && !reason)) return false;
  if (reason == access::RetryReason::kTableIsBusy) {
    *error = WaitForLoad(counts.for_loads++, *error);
    return error->ok();
  }
  const int retry_count = counts.for_metadata++;
  if (reason != access::RetryReason::kStaleSchema) {
    if (!IsMetadataError(GetErrorCode(*error)) || retry_count >= kMaxRetryCount) return false;
    const StatusOr<bool> has_changed = thread_->ConfirmMetadata(metadata_->version());
    PinMetadata();
    if (Status status = transaction_.CheckWrittenTables(*metadata_->catalog); !status.ok()) {
      *error = std::move(status);
      return false;
    }
    if (has_changed.ok()) return *has_changed;
    // A master may have acknowledged a change just before it failed.
    *error = MakeError(errors::kRetryable,
                       "{} in this aggregator's schema, and neither a master nor the voters "
                       "confirm that it is the newest; try restarting transaction",
                       GetMessage(*error));
    return false;
  }
  if (retry_count >= kMaxRetryCount) {
    *error = MakeError(errors::kRetryable,
                       "The table definition has changed, and this aggregator has not received "
                       "the new version; try restarting transaction");
    return false;
  }
  const io::PhaseScope phase(Phase::kClusterWait);
  *error = SynchronizeMetadata() ? OkStatus() : Sleep(kStaleSchemaRetryDelay);
  PinMetadata();
  return error->ok();
}

Value Session::FindComputedVariable(std::string_view name) const {
  const ServerOptions& options = thread_->options();
  const topology::ClusterSettings& cluster = compiler_.GetMap().state().settings();
  if (name == "auto_master_election") return Value::Bool(!cluster.is_election_manual());
  if (name == "spare_delay_seconds") return Value::Uint(cluster.spare_delay_seconds());
  if (name.starts_with("log_archive")) {
    const archive::Settings settings = archive::ReadSettings(compiler_.GetMap().state().catalog());
    if (name == "log_archive") return Value::String(settings.location());
    if (name == "log_archive_expire_seconds") return Value::Uint(settings.expiry_seconds());
  }
  if (name == "connect_timeout")
    return Value::Uint(options.connect_timeout / std::chrono::seconds(1));
  if (name == "error_count") return Value::Uint(had_error_);
  if (name == "warning_count") return Value::Uint(previous_warning_count_);
  if (name == "have_ssl") return Value::String(options.tls_context ? "YES" : "DISABLED");
  if (name == "identity" || name == "last_insert_id") return Value::Uint(last_insert_id_);
  if (name == "max_allowed_packet") return Value::Uint(options.max_allowed_packet);
  if (name == "max_connections") return Value::Uint(options.max_connections);
  if (name == "max_prepared_stmt_count") return Value::Uint(options.max_prepared_statement_count);
  if (name == "require_secure_transport") return Value::Bool(options.require_tls);
  if (name == "timestamp") {
    return Value::FromDecimal({GetStatementTime().time_since_epoch() / std::chrono::microseconds(1),
                               kMaxFractionalDigits});
  }
  if (name == "port") {
    const std::string& address = options.listen_address;
    return Value::Uint(std::strtoul(address.c_str() + address.rfind(':') + 1, nullptr, 10));
  }
  if (name == "hostname") {
    const topology::Node* node = compiler_.GetMap().FindNode(thread_->control().GetNodeId());
    return Value::String(node == nullptr ? "" : node->name());
  }
  if (name != "character_set_database" && name != "collation_database") return Value::Null();
  const catalog::Database* database = metadata_->catalog->FindDatabase(GetDatabase());
  const CollationInfo& collation = GetCollationInfo(settings().database_collation.value_or(
      database == nullptr ? kDefaultCollation
                          : FindCollation(database->collation).value_or(kDefaultCollation)));
  return Value::String(name == "collation_database" ? collation.name
                                                    : collation.character_set_name);
}

}  // namespace twinleaf::aggregator
