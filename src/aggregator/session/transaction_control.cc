#include "aggregator/session/transaction_control.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

using TransactionStatementKind = sql::TransactionStatement::Kind;

constexpr size_t kMaxSavepointCount = 4096;

Status MakeReadOnlyError() {
  return MakeError(errors::kReadOnlyTransaction,
                   "Cannot execute statement in a READ ONLY transaction.");
}

Status MakeHiddenRollbackError() {
  return MakeError(errors::kRetryable,
                   "The transaction was rolled back by an error that a handler has caught; run "
                   "ROLLBACK, and try restarting transaction");
}

}  // namespace

bool TransactionControl::LocksAllReads() const {
  constexpr access::Isolation kSerializable = access::Isolation::kSerializable;
  if (IsOpen()) return isolation_ == kSerializable;
  return !settings_->autocommit && next_isolation_.value_or(settings_->isolation) == kSerializable;
}

bool TransactionControl::IsReadCommitted() const {
  return (IsOpen() ? isolation_ : next_isolation_.value_or(settings_->isolation)) ==
         access::Isolation::kReadCommitted;
}

bool TransactionControl::HasAssignedReadCommitted() const {
  return IsReadCommitted() && (IsOpen() ? has_assigned_isolation_ : IsNextIsolationAssigned());
}

bool TransactionControl::IsNextIsolationAssigned() const {
  return next_isolation_ ? !is_next_isolation_default_ : settings_->has_assigned_isolation;
}

Status TransactionControl::PrepareStatement(bool is_write) {
  if (is_write && refuses_writes_) return MakeHiddenRollbackError();
  if (!settings_->autocommit && !IsOpen()) Begin();
  has_accessed_data_ = true;
  if (is_write && IsReadOnly()) return MakeReadOnlyError();
  has_written_ |= is_write;
  // A statement that commits by itself is the next transaction too.
  next_isolation_.reset();
  next_is_read_only_.reset();
  return OkStatus();
}

void TransactionControl::AddTables(const ExecutablePlan& plan, const catalog::Catalog& catalog) {
  if (IsOpen() && (LocksRows(plan) || isolation_ != access::Isolation::kReadCommitted)) {
    tables_.Add(plan, catalog);
  }
}

Status TransactionControl::RunAtomically(absl::FunctionRef<Status()> write) {
  if (IsOpen()) {
    const uint64_t savepoint = data_->CreateSavepoint();
    Status status = write();
    if (!status.ok() && IsOpen()) TL_RETURN_IF_ERROR(data_->RollbackToSavepoint(savepoint));
    return status;
  }
  const bool had_assigned_isolation = HasAssignedReadCommitted();
  next_isolation_ = access::Isolation::kReadCommitted;
  next_is_read_only_ = false;
  Begin();
  has_assigned_isolation_ = had_assigned_isolation;
  Status status = write();
  if (status.ok()) return Commit();
  Rollback();
  return status;
}

Status TransactionControl::Execute(const sql::TransactionStatement& statement) {
  if (refuses_writes_) [[unlikely]] {
    if (statement.kind == TransactionStatementKind::kCommit) return MakeHiddenRollbackError();
    if (statement.kind == TransactionStatementKind::kBegin ||
        statement.kind == TransactionStatementKind::kRollback) {
      refuses_writes_ = has_lost_transaction_ = false;
    }
  }
  if (statement.kind == TransactionStatementKind::kBegin) {
    has_dump_snapshot_ = false;
    if (IsOpen()) TL_RETURN_IF_ERROR(Commit());
    if (statement.is_read_only) next_is_read_only_ = statement.is_read_only;
    // MySQL ignores the clause at any other level than its default, REPEATABLE READ.
    if (statement.with_consistent_snapshot && !IsNextIsolationAssigned()) {
      next_isolation_ = access::Isolation::kRepeatableRead;
    }
    Begin();
    has_accessed_data_ = statement.with_consistent_snapshot;
    return statement.with_consistent_snapshot ? data_->AcquireTransactionSnapshot() : OkStatus();
  }
  if (statement.kind != TransactionStatementKind::kCommit &&
      statement.kind != TransactionStatementKind::kRollback) {
    return ExecuteSavepointStatement(statement);
  }
  const bool is_commit = statement.kind == TransactionStatementKind::kCommit;
  if (!statement.and_chain) return EndTransaction(is_commit);
  has_dump_snapshot_ = false;
  if (!IsOpen()) {
    Begin();
    return OkStatus();
  }
  const bool had_assigned_isolation = has_assigned_isolation_;
  TL_RETURN_IF_ERROR(EndTransaction(is_commit));
  TL_RETURN_IF_ERROR(ConfigureNextTransaction(isolation_, is_read_only_));
  Begin();
  has_assigned_isolation_ = had_assigned_isolation;
  return OkStatus();
}

Status TransactionControl::Commit() {
  return refuses_writes_ ? MakeHiddenRollbackError() : EndTransaction(/*is_commit=*/true);
}

Status TransactionControl::EndTransaction(bool is_commit) {
  ResetNextIsolation();
  ResetNextAccessMode();
  ClearSavepoints();
  if (!IsOpen() || has_dump_snapshot_) return OkStatus();
  Status status;
  if (is_commit) {
    status = data_->Commit();
  } else {
    data_->RollbackAndWait();
  }
  used_resources_.Clear();
  if (std::exchange(has_written_, false) && is_commit && status.ok()) ++commit_count_;
  return status;
}

void TransactionControl::Rollback() {
  if (IsOpen()) data_->Rollback();
  has_written_ = false;
}

Status TransactionControl::PrepareDefinitionChange() {
  // The implicit commit ends the access mode of a single transaction.
  TL_RETURN_IF_ERROR(Commit());
  has_written_ = true;
  const bool stays_read_only = settings_->is_read_only || has_dump_snapshot_;
  return stays_read_only ? MakeReadOnlyError() : OkStatus();
}

Status TransactionControl::ConfigureNextTransaction(std::optional<access::Isolation> isolation,
                                                    std::optional<bool> is_read_only) {
  if (IsOpen()) {
    return MakeError(
        errors::kTransactionInProgress,
        "Transaction characteristics can't be changed while a transaction is in progress");
  }
  if (isolation) {
    next_isolation_ = isolation;
    is_next_isolation_default_ = false;
  }
  if (is_read_only) next_is_read_only_ = is_read_only;
  return OkStatus();
}

Status TransactionControl::StartDumpSnapshot() {
  next_isolation_ = access::Isolation::kRepeatableRead;
  TL_RETURN_IF_ERROR(Execute({.kind = TransactionStatementKind::kBegin,
                              .is_read_only = true,
                              .with_consistent_snapshot = true}));
  has_dump_snapshot_ = true;
  return OkStatus();
}

Status TransactionControl::EndDumpSnapshot() {
  return std::exchange(has_dump_snapshot_, false) ? Commit() : OkStatus();
}

void TransactionControl::ClearSavepoints() {
  std::vector<Savepoint>().swap(savepoints_);
  savepoint_memory_.Release();
}

void TransactionControl::Begin() {
  start_time_ = statement_start_time_;
  has_assigned_isolation_ = IsNextIsolationAssigned();
  isolation_ = std::exchange(next_isolation_, std::nullopt).value_or(settings_->isolation);
  is_read_only_ = std::exchange(next_is_read_only_, std::nullopt).value_or(settings_->is_read_only);
  has_accessed_data_ = false;
  // The transaction of the snapshot has ended with an error.
  has_dump_snapshot_ = false;
  ClearSavepoints();
  tables_.Clear();
  data_->BeginTransaction(isolation_);
}

Status TransactionControl::ExecuteSavepointStatement(const sql::TransactionStatement& statement) {
  if (!IsOpen()) ClearSavepoints();
  const auto found = std::ranges::find_if(savepoints_, [&](const Savepoint& savepoint) {
    return absl::EqualsIgnoreCase(savepoint.name, statement.savepoint);
  });
  if (statement.kind == TransactionStatementKind::kSavepoint) {
    if (found != savepoints_.end()) savepoints_.erase(found);
    if (savepoints_.size() == kMaxSavepointCount) {
      return MakeError(errors::kTransactionTooLarge, "A transaction can have at most {} savepoints",
                       kMaxSavepointCount);
    }
    if (!settings_->autocommit && !IsOpen()) Begin();
    if (!IsOpen()) return OkStatus();
    size_t size = sizeof(Savepoint) + statement.savepoint.size();
    for (const Savepoint& savepoint : savepoints_)
      size += sizeof(Savepoint) + savepoint.name.size();
    TL_RETURN_IF_ERROR(savepoint_memory_.Resize(size));
    savepoints_.push_back({.name = statement.savepoint});
    if (has_accessed_data_) savepoints_.back().id = data_->CreateSavepoint();
    return OkStatus();
  }
  if (found == savepoints_.end()) {
    return MakeError(errors::kUnknownSavepoint, "SAVEPOINT {} does not exist", statement.savepoint);
  }
  if (statement.kind == TransactionStatementKind::kReleaseSavepoint) {
    savepoints_.erase(found, savepoints_.end());
    return OkStatus();
  }
  savepoints_.erase(found + 1, savepoints_.end());
  if (const std::optional<uint64_t> id = found->id) return data_->RollbackToSavepoint(*id);
  // As in MySQL, this also releases the locks and the snapshot.
  data_->RollbackAndWait();
  data_->BeginTransaction(isolation_);
  has_accessed_data_ = false;
  tables_.Clear();
  used_resources_.Clear();
  return OkStatus();
}

}  // namespace twinleaf::aggregator
