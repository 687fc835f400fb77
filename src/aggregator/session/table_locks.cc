#include "aggregator/session/table_locks.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "aggregator/session/session.h"
#include "aggregator/session/table_accesses.h"
#include "base/errors.h"
#include "ddl/jobs/expiration_holds.h"
#include "ddl/jobs/job.h"
#include "io/phase_timer.h"
#include "locking/cluster_lock.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

using locking::Mode;
using locking::ResourceSet;

constexpr Duration kLockPollPeriod = std::chrono::milliseconds(100);
constexpr Duration kExpirationPollPeriod = std::chrono::milliseconds(2);

// A job can outlive its statement, and even its aggregator.
StatusOr<bool> HasConflictingJob(const ResourceSet& locked, const SqlThread& thread) {
  TL_ASSIGN_OR_RETURN(const ddl::JobMap jobs,
                      ddl::DecodeJobs(thread.control().GetMap()->state().catalog()));
  return std::ranges::any_of(jobs, [&](const auto& item) {
    const ddl::Job& job = item.second;
    if (ddl::HasEnded(job) || job.operation() == "BACKUP DATABASE") return false;
    ResourceSet written;
    if (job.operation() != "LOAD DATA") written.Add(locking::kDefinitions, Mode::kWrite);
    for (const TableId id : job.locked_table_ids()) written.Add(id, Mode::kWrite);
    return locked.ConflictsWith(written);
  });
}

bool HasAnyTableOrView(const ResourceSet& resources, const catalog::Catalog& catalog) {
  for (const auto& [database_name, database] : catalog.databases()) {
    for (const auto& [name, table] : database.tables) {
      if (resources.FindMode(table->id)) return true;
    }
    for (const auto& [name, view] : database.views) {
      if (resources.FindMode(locking::MakeNameResource(database_name, name))) return true;
    }
  }
  return false;
}

Status MakeReadLockError(std::string_view table_name) {
  return MakeError(errors::kTableNotLockedForWrite,
                   "Table '{}' was locked with a READ lock and can't be updated", table_name);
}

// `mode` is that in which the session has locked `name`, if it has.
Status CheckLockMode(std::optional<Mode> mode, planner::TableOperation operation,
                     const std::string& name) {
  if (!mode)
    return MakeError(errors::kTableNotLocked, "Table '{}' was not locked with LOCK TABLES", name);
  return *mode < GetAccessMode(operation) ? MakeReadLockError(name) : OkStatus();
}

// Returns the mode in which `resource`, whose present name is `name`, can be used as `alias`.
std::optional<Mode> FindAliasMode(std::span<const LockedAlias> locks, locking::Resource resource,
                                  std::string_view name, std::string_view alias) {
  std::optional<Mode> mode;
  for (const LockedAlias& lock : locks) {
    if (lock.resource == resource &&
        (!lock.alias || catalog::AreNamesEqual(lock.alias->empty() ? name : *lock.alias, alias))) {
      mode = std::max(mode.value_or(lock.mode), lock.mode);
    }
  }
  return mode;
}

}  // namespace

struct TableLocks::HeldLock {
  HeldLock(TableLocks* owner, Kind kind, const ResourceSet& resources)
      : change_timer(owner->session_->thread().environment().loop),
        lock(&owner->session_->thread().lock_service(), resources, kind == Kind::kStatement,
             [this, owner] {
               change_timer.Start(Duration::zero(), [owner] { owner->HandleLockChange(); });
             }) {}

  io::Timer change_timer;
  locking::ClusterLock lock;
  ResourceSet permitted_resources;
  std::vector<LockedAlias> aliases;
  size_t state_hash = 0;             // See HashProtectedState().
  uint64_t checked_map_version = 0;  // It has `state_hash`.
};

TableLocks::TableLocks(Session* session)
    : session_(session),
      gate_(&session->thread().lock_service().gate()),
      used_resources_(&session->transaction().used_resources()) {
  gate_->AddSession(used_resources_);
}

TableLocks::~TableLocks() {
  gate_->RemoveSession(used_resources_);
  for (const auto& marker : load_markers_) marker->RecordInterruption();
}

Status TableLocks::Acquire(Kind kind, const ResourceSet& resources) {
  const SqlThread& thread = session_->thread();
  // A lock that waited for a job would block other sessions for as long as there is no master.
  for (const MonotonicTime deadline = ComputeDeadline();;) {
    TL_ASSIGN_OR_RETURN(bool has_job, HasConflictingJob(resources, thread));
    if (has_job) {
      TL_RETURN_IF_ERROR(Wait(thread.GetTime() + kLockPollPeriod, deadline));
      continue;
    }
    auto held = std::make_unique<HeldLock>(this, kind, resources);
    TL_RETURN_IF_ERROR(WaitForConfirmation(*held, deadline));
    TL_ASSIGN_OR_RETURN(has_job, HasConflictingJob(resources, thread));
    if (has_job) continue;
    held->state_hash = HashProtectedState(*held);
    GetLock(kind) = std::move(held);
    session_->PinMetadata();
    return OkStatus();
  }
}

void TableLocks::set_permitted_resources(ResourceSet resources, std::vector<LockedAlias> aliases) {
  GetLock(Kind::kTables)->aliases = std::move(aliases);
  GetLock(Kind::kTables)->permitted_resources = std::move(resources);
}

Status TableLocks::Confirm(Kind kind) {
  if (!Holds(kind)) return OkStatus();
  GetLock(kind)->lock.StartConfirmation();
  Status status = WaitForConfirmation(*GetLock(kind), ComputeDeadline());
  TL_RETURN_IF_ERROR(CheckValidity());
  if (const Status warning = GetLock(kind)->lock.CheckVerified(); !warning.ok()) {
    session_->evaluation().warnings.Add(warning);
  }
  return status;
}

void TableLocks::Release(Kind kind) { GetLock(kind).reset(); }

Status TableLocks::AdmitStatement(std::span<const planner::TableUse> uses,
                                  const ResourceSet& accesses) {
  if (IsLoadingDump()) [[unlikely]] {
    const auto insertion =
        std::ranges::find(uses, planner::TableOperation::kInsert, &planner::TableUse::operation);
    if (insertion != uses.end()) {
      TL_RETURN_IF_ERROR(PauseExpirationForInsertion(insertion->database, accesses));
    }
  }
  if (HasLocks() || gate_->HasLocks()) [[unlikely]] {
    TL_RETURN_IF_ERROR(CheckOwnLocks(uses, accesses));
    TL_RETURN_IF_ERROR(WaitForOtherSessions(accesses, ComputeDeadline()));
  }
  if (!uses.empty() && accesses.HasWrites()) TL_RETURN_IF_ERROR(AdmitWrite());
  used_resources_->AddAll(accesses);
  return OkStatus();
}

Status TableLocks::AdmitDefinitionChange(std::span<const planner::TableUse> uses,
                                         ResourceSet accesses) {
  accesses.Add(locking::kDefinitions, Mode::kWrite);
  TL_RETURN_IF_ERROR(CheckOwnLocks(uses, accesses));
  TL_RETURN_IF_ERROR(AdmitClusterWide(uses, std::move(accesses), ComputeDeadline()));
  ExpectDefinitionChange();
  is_loading_definitions_ |= IsLoadingDump();
  return session_->CheckServerIsWritable();
}

Status TableLocks::AdmitExpiringTable(const sql::TableName& table, bool has_rows) {
  if (!IsLoadingDump() ||
      session_->metadata().catalog->FindTable(table.database, table.name) != nullptr) {
    return OkStatus();
  }
  return PauseExpiration(table, /*may_lack_children=*/has_rows);
}

Status TableLocks::AdmitNewName(const sql::TableName& old_name, const sql::TableName& new_name) {
  const auto is_paused = [&](const std::string& name) {
    return session_->thread().expiration_control().IsPaused(
        {.database = old_name.database, .name = name});
  };
  if (!IsLoadingDump() || !is_paused(old_name.name)) return OkStatus();
  return PauseExpiration(new_name, is_paused(ddl::MakeLoadMarkerName(old_name.name)));
}

void TableLocks::HandleQuit() {
  // A dump that saves the setting in this variable restores it and the SQL mode at its end.
  const Value saved_checks = session_->GetUserVariable("old_foreign_key_checks");
  if (saved_checks.is_null() ||
      (ConvertToInteger(saved_checks) == 0 && session_->settings().generates_id_for_zero)) {
    load_markers_.clear();
  }
}

void TableLocks::EndStatement() {
  session_->transaction().data().SetAdmittedCatalogVersion(0);
  if (!IsLoadingDump() && !used_resources_->HasWrites()) {
    expiration_pauses_.clear();
    load_markers_.clear();
    is_loading_definitions_ = false;
  }
  if (expects_definition_change_ || HasLocks()) UpdateLocksAfterStatement();
}

// This aggregator's catalog may be stale, or become stale before the write arrives, so the leaves
// compare its version with their barriers.
Status TableLocks::AdmitWrite() {
  TL_RETURN_IF_ERROR(session_->CheckServerIsWritable());
  if (!session_->identity().is_replication_applier) {
    session_->transaction().data().SetAdmittedCatalogVersion(
        session_->thread().GetMetadata()->version());
  }
  return OkStatus();
}

bool TableLocks::IsLoadingDump() const {
  const SessionSettings& settings = session_->settings();
  if (settings.checks_foreign_keys || session_->identity().is_replication_applier) return false;
  // If no session checks foreign keys, only NO_AUTO_VALUE_ON_ZERO distinguishes a dump.
  return !settings.generates_id_for_zero ||
         session_->thread().GetMetadata()->global_variables.settings().checks_foreign_keys;
}

Status TableLocks::PauseExpirationForInsertion(std::string_view database,
                                               const ResourceSet& accesses) {
  SqlThread& thread = session_->thread();
  const MetadataPointer metadata = thread.GetMetadata();
  const catalog::Catalog& catalog = *metadata->catalog;
  for (const sql::TableName& name : thread.expiration_control().ListPausesForInsertion(
           catalog, database, accesses, is_loading_definitions_)) {
    // A script that creates a table and fills only other ones is no load of that table.
    const catalog::TablePointer table = catalog.FindTable(name.database, name.name);
    const bool is_loaded = table != nullptr && (accesses.FindMode(table->id) == Mode::kWrite ||
                                                !catalog.GetReferencingKeys(*table).empty());
    TL_RETURN_IF_ERROR(PauseExpiration(name, is_loading_definitions_ && is_loaded));
  }
  return OkStatus();
}

Status TableLocks::PauseExpiration(const sql::TableName& table, bool may_lack_children) {
  SqlThread& thread = session_->thread();
  const std::shared_ptr<const ExpirationPause> pause = thread.expiration_control().PauseExpiration(
      MakeExpirationResource(table.database, table.name));
  if (std::ranges::count(expiration_pauses_, pause) == 0) expiration_pauses_.push_back(pause);
  // An application that only inserts without checks can end in any way.
  if (may_lack_children || !session_->settings().generates_id_for_zero) {
    const auto marker = thread.expiration_control().MarkUnfinishedLoad(table);
    if (std::ranges::count(load_markers_, marker) == 0) load_markers_.push_back(marker);
  }
  for (const MonotonicTime deadline = ComputeDeadline(); pause->is_pending();) {
    TL_RETURN_IF_ERROR(Wait(thread.GetTime() + kExpirationPollPeriod, deadline));
  }
  return OkStatus();
}

Status TableLocks::AdmitChangedTables(std::span<const TableId> table_ids) {
  ResourceSet accesses = *used_resources_;
  for (const TableId id : table_ids) accesses.Add(id, Mode::kWrite);
  if (accesses == *used_resources_) {
    // read_only may have been turned on since the statement's admission.
    return expects_definition_change_ ? session_->CheckServerIsWritable() : OkStatus();
  }
  MonotonicTime deadline = ComputeDeadline();
  if (HasLocks()) {
    const std::chrono::seconds timeout(session_->settings().lock_wait_timeout_seconds);
    deadline = std::min(deadline, session_->thread().GetTime() + timeout);
  }
  TL_RETURN_IF_ERROR(AdmitClusterWide({}, std::move(accesses), deadline));
  return session_->CheckServerIsWritable();
}

Status TableLocks::AdmitClusterWide(std::span<const planner::TableUse> uses, ResourceSet accesses,
                                    MonotonicTime deadline) {
  SqlThread& thread = session_->thread();
  while (true) {
    const MetadataPointer metadata = thread.GetMetadata();
    // The name covers a table that this aggregator does not know yet.
    for (const auto& [database, name, operation, aliases] : uses) {
      accesses.Add(FindResource(*metadata->catalog, database, name), GetAccessMode(operation));
      accesses.Add(locking::MakeNameResource(database, name), GetAccessMode(operation));
    }
    TL_RETURN_IF_ERROR(WaitForOtherSessions(accesses, deadline));
    if (thread.GetMetadata()->version() != metadata->version()) continue;
    used_resources_->AddAll(accesses);
    if (!thread.lock_service().HasRemoteConflict(accesses)) return OkStatus();
    used_resources_->Clear();
    TL_RETURN_IF_ERROR(Wait(thread.GetTime() + kLockPollPeriod, deadline));
  }
}

Status TableLocks::CheckHasOnlyWriteLocks() const {
  if (!Holds(Kind::kTables)) return OkStatus();
  const ResourceSet& permitted = locks_[static_cast<size_t>(Kind::kTables)]->permitted_resources;
  for (const auto& [id, table] : session_->metadata().catalog->tables()) {
    if (permitted.FindMode(id) == Mode::kRead) return MakeReadLockError(table->name);
  }
  return OkStatus();
}

MonotonicTime TableLocks::ComputeDeadline() const {
  return session_->thread().GetTime() +
         std::chrono::seconds(session_->settings().table_lock_timeout_seconds);
}

Status TableLocks::Wait(MonotonicTime wake_time, MonotonicTime deadline) {
  const MonotonicTime now = session_->thread().GetTime();
  if (now >= deadline) {
    return MakeError(errors::kLockWaitTimeout,
                     "Lock wait timeout exceeded; try restarting transaction");
  }
  const io::PhaseScope phase(Phase::kLockWait);
  is_waiting_ = true;
  Status status = session_->WaitForEvent(event_, std::min(wake_time, deadline) - now);
  is_waiting_ = false;
  return status;
}

Status TableLocks::WaitForConfirmation(HeldLock& held, MonotonicTime deadline) {
  while (held.lock.CheckValidity().ok() && !held.lock.IsConfirmed()) {
    TL_RETURN_IF_ERROR(Wait(deadline, deadline));
  }
  return held.lock.CheckValidity();
}

Status TableLocks::WaitForOtherSessions(const ResourceSet& accesses, MonotonicTime deadline) {
  absl::InlinedVector<locking::LockId, static_cast<size_t>(Kind::kCount)> own_ids;
  for (const auto& held : locks_) {
    if (held != nullptr) own_ids.push_back(held->lock.id());
  }
  locking::StatementGate::Waiter waiter(gate_, [this] { event_.Notify(); });
  while (waiter.IsBlocked(*used_resources_, accesses, {own_ids.data(), own_ids.size()})) {
    TL_RETURN_IF_ERROR(Wait(deadline, deadline));
  }
  return OkStatus();
}

Status TableLocks::CheckOwnLocks(std::span<const planner::TableUse> uses,
                                 const ResourceSet& accesses) {
  if (Holds(Kind::kTables)) {
    const ResourceSet& permitted = GetLock(Kind::kTables)->permitted_resources;
    for (const auto& [database, name, operation, aliases] : uses) {
      const locking::Resource resource =
          FindResource(*session_->metadata().catalog, database, name);
      TL_RETURN_IF_ERROR(CheckLockMode(permitted.FindMode(resource), operation, name));
      for (const std::string& alias : aliases) {
        TL_RETURN_IF_ERROR(
            CheckLockMode(FindAliasMode(GetLock(Kind::kTables)->aliases, resource, name, alias),
                          operation, alias));
      }
    }
  }
  if (!Holds(Kind::kGlobal) || !accesses.HasWrites()) return OkStatus();
  return MakeConflictingReadLockError();
}

Status TableLocks::CheckHeldLocks() {
  const uint64_t map_version = session_->thread().control().GetMap()->version();
  for (const auto& held : locks_) {
    if (held == nullptr) continue;
    loss_.Update(held->lock.CheckValidity());
    if (!expects_definition_change_ &&
        std::exchange(held->checked_map_version, map_version) != map_version &&
        HashProtectedState(*held) != held->state_hash) {
      loss_.Update(locking::MakeLostLockError(
          "FORCE, or a schema change that they could not reach, has changed a locked table"));
    }
  }
  if (loss_.ok()) return loss_;
  spdlog::warn("Connection {}: {}", session_->identity().connection_id, GetMessage(loss_));
  session_->transaction().Rollback();
  used_resources_->Clear();
  locks_ = {};
  return loss_;
}

void TableLocks::HandleLockChange() {
  event_.Notify();
  // The leaves refuse a running statement's writes only until the lock is released.
  if (!session_->IsInStatement()) return CheckValidity().IgnoreError();
  for (const auto& held : locks_) {
    if (held != nullptr && !held->lock.CheckValidity().ok()) session_->Interrupt();
  }
}

void TableLocks::UpdateLocksAfterStatement() {
  if (std::exchange(expects_definition_change_, false)) AcceptDefinitions();
  CheckValidity().IgnoreError();
  Release(Kind::kStatement);
}

void TableLocks::AcceptDefinitions() {
  for (const auto& held : locks_) {
    if (held != nullptr) held->state_hash = HashProtectedState(*held);
  }
  // As in MySQL, dropping the last locked table ends the lock.
  if (Holds(Kind::kTables) && GetLock(Kind::kTables)->lock.CheckValidity().ok() &&
      !HasAnyTableOrView(GetLock(Kind::kTables)->permitted_resources,
                         *session_->thread().GetMetadata()->catalog)) {
    Release(Kind::kTables);
  }
}

// No leaf fences a change of the catalog or the loss of a partition's data, so the holder detects
// these.
size_t TableLocks::HashProtectedState(const HeldLock& held) const {
  SqlThread& thread = session_->thread();
  return HashLockedDefinitions(held.lock.resources(), *thread.GetMetadata()->catalog) +
         thread.control().GetMap()->loss_epoch_sum();
}

Status MakeConflictingReadLockError() {
  return MakeError(errors::kConflictingReadLock,
                   "Can't execute the query because you have a conflicting read lock");
}

Status MakeLockedTablesError() {
  return MakeError(errors::kLockedTablesOrActiveTransaction,
                   "Can't execute the given command because you have active locked tables or an "
                   "active transaction");
}

}  // namespace twinleaf::aggregator
