#include "aggregator/transaction_control.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace twinleaf::aggregator {
namespace {

using Kind = sql::TransactionStatement::Kind;

constexpr size_t kMaxSavepointCount = 4096;

Status MakeReadOnlyError() {
  return MakeError(errors::kReadOnlyTransaction,
                   "Cannot execute statement in a READ ONLY transaction.");
}

}  // namespace

bool TransactionControl::LocksAllReads() const {
  constexpr access::Isolation kSerializable = access::Isolation::kSerializable;
  if (IsOpen()) return isolation_ == kSerializable;
  return !settings_->autocommit && next_isolation_.value_or(settings_->isolation) == kSerializable;
}

Status TransactionControl::PrepareStatement(bool is_write) {
  if (!settings_->autocommit && !IsOpen()) Begin();
  has_accessed_data_ = true;
  const bool is_refused = is_write && IsReadOnly();
  // A statement that commits by itself is the next transaction too.
  next_isolation_.reset();
  next_is_read_only_.reset();
  return is_refused ? MakeReadOnlyError() : OkStatus();
}

Status TransactionControl::Execute(const sql::TransactionStatement& statement) {
  if (statement.kind == Kind::kBegin) {
    if (IsOpen()) TL_RETURN_IF_ERROR(Commit());
    if (statement.is_read_only) next_is_read_only_ = statement.is_read_only;
    // MySQL ignores the clause at any other level than its default, REPEATABLE READ.
    if (statement.with_consistent_snapshot && !next_isolation_ &&
        !settings_->has_assigned_isolation) {
      next_isolation_ = access::Isolation::kRepeatableRead;
    }
    Begin();
    has_accessed_data_ = statement.with_consistent_snapshot;
    return statement.with_consistent_snapshot ? data_->AcquireTransactionSnapshot() : OkStatus();
  }
  if (statement.kind != Kind::kCommit && statement.kind != Kind::kRollback) {
    return ExecuteSavepointStatement(statement);
  }
  const bool was_open = IsOpen();
  if (statement.kind == Kind::kCommit) {
    TL_RETURN_IF_ERROR(Commit());
  } else if (was_open) {
    data_->RollbackAndWait();
  }
  if (!statement.and_chain) return OkStatus();
  if (was_open) TL_RETURN_IF_ERROR(ConfigureNextTransaction(isolation_, is_read_only_));
  Begin();
  return OkStatus();
}

Status TransactionControl::Commit() { return IsOpen() ? data_->Commit() : OkStatus(); }

void TransactionControl::Rollback() {
  if (IsOpen()) data_->Rollback();
}

Status TransactionControl::PrepareDefinitionChange() {
  return IsReadOnly() ? MakeReadOnlyError() : Commit();
}

Status TransactionControl::ConfigureNextTransaction(std::optional<access::Isolation> isolation,
                                                    std::optional<bool> is_read_only) {
  if (IsOpen()) {
    return MakeError(
        errors::kTransactionInProgress,
        "Transaction characteristics can't be changed while a transaction is in progress");
  }
  if (isolation) next_isolation_ = isolation;
  if (is_read_only) next_is_read_only_ = is_read_only;
  return OkStatus();
}

Status TransactionControl::AcquireReadSnapshot() {
  next_isolation_ = access::Isolation::kRepeatableRead;
  TL_RETURN_IF_ERROR(
      Execute({.kind = Kind::kBegin, .is_read_only = true, .with_consistent_snapshot = true}));
  holds_read_snapshot_ = true;
  return OkStatus();
}

Status TransactionControl::ReleaseTableLocks() {
  return std::exchange(holds_read_snapshot_, false) ? Commit() : OkStatus();
}

void TransactionControl::Begin() {
  isolation_ = std::exchange(next_isolation_, std::nullopt).value_or(settings_->isolation);
  is_read_only_ = std::exchange(next_is_read_only_, std::nullopt).value_or(settings_->is_read_only);
  has_accessed_data_ = false;
  holds_read_snapshot_ = false;
  savepoints_.clear();
  data_->BeginTransaction(isolation_);
}

Status TransactionControl::ExecuteSavepointStatement(const sql::TransactionStatement& statement) {
  if (!IsOpen()) savepoints_.clear();
  const auto found = std::ranges::find_if(savepoints_, [&](const Savepoint& savepoint) {
    return absl::EqualsIgnoreCase(savepoint.name, statement.savepoint);
  });
  if (statement.kind == Kind::kSavepoint) {
    if (found != savepoints_.end()) savepoints_.erase(found);
    if (savepoints_.size() == kMaxSavepointCount) {
      return MakeError(errors::kTransactionTooLarge, "A transaction can have at most {} savepoints",
                       kMaxSavepointCount);
    }
    if (!settings_->autocommit && !IsOpen()) Begin();
    if (!IsOpen()) return OkStatus();
    savepoints_.push_back({.name = statement.savepoint});
    if (has_accessed_data_) savepoints_.back().id = data_->CreateSavepoint();
    return OkStatus();
  }
  if (found == savepoints_.end()) {
    return MakeError(errors::kUnknownSavepoint, "SAVEPOINT {} does not exist", statement.savepoint);
  }
  if (statement.kind == Kind::kReleaseSavepoint) {
    savepoints_.erase(found, savepoints_.end());
    return OkStatus();
  }
  savepoints_.erase(found + 1, savepoints_.end());
  if (const std::optional<uint64_t> id = found->id) return data_->RollbackToSavepoint(*id);
  // As in MySQL, this also releases the locks and the snapshot.
  data_->RollbackAndWait();
  data_->BeginTransaction(isolation_);
  has_accessed_data_ = false;
  return OkStatus();
}

}  // namespace twinleaf::aggregator
