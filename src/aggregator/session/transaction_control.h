#ifndef TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_CONTROL_H_
#define TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_CONTROL_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "access/data_session.h"
#include "aggregator/connection/message_memory.h"
#include "aggregator/session/system_variables.h"
#include "aggregator/session/transaction_tables.h"
#include "base/status.h"
#include "locking/resource_set.h"
#include "sql/ast.h"

namespace twinleaf::aggregator {

// MySQL's rules for when a session's transactions start and end. Calls must be made on a fiber.
class TransactionControl {
 public:
  // `settings` and `cutovers` must outlive this object.
  TransactionControl(std::unique_ptr<access::DataSession> data, const SessionSettings* settings,
                     ddl::CutoverCompleter* cutovers)
      : data_(std::move(data)), settings_(settings), cutovers_(cutovers) {}

  access::DataSession& data() const { return *data_; }
  bool IsOpen() const { return data_->IsInTransaction(); }
  void set_statement_start_time(MonotonicTime time) { statement_start_time_ = time; }
  // These two describe the open transaction.
  MonotonicTime start_time() const { return start_time_; }
  access::Isolation isolation() const { return isolation_; }
  bool MayHoldLocks() const { return IsOpen() && has_accessed_data_; }
  bool IsReadOnly() const {
    return IsOpen() ? is_read_only_ : next_is_read_only_.value_or(settings_->is_read_only);
  }
  // Returns whether the next statement is part of a SERIALIZABLE transaction. One that commits by
  // itself is serializable on a snapshot.
  bool LocksAllReads() const;
  // Return whether the next statement has READ COMMITTED, and whether by assignment, not by
  // default.
  bool IsReadCommitted() const;
  bool HasAssignedReadCommitted() const;
  // Returns whether the transaction of the next statement continues after it, and may write.
  bool CanWriteAfterStatement() const {
    return (IsOpen() || !settings_->autocommit) && !IsReadOnly();
  }

  // Call it before a statement that uses tables. Starts a transaction if autocommit is off, and
  // refuses a write in a read-only one.
  Status PrepareStatement(bool is_write);

  // As in TransactionTables, for the open transaction if there is one. Under READ COMMITTED, plain
  // reads are not recorded.
  void AddTables(const ExecutablePlan& plan, const catalog::Catalog& catalog);
  // Call it after each statement, with the catalog that it has used.
  void RecordSnapshot(const catalog::Catalog& catalog) {
    if (IsOpen() && data_->IsSnapshotPinned()) tables_.RecordSnapshot(catalog);
  }
  // Call it before `plan` runs. Also applies CheckCutovers(), with or without a transaction.
  Status CheckTables(const ExecutablePlan& plan, const catalog::Catalog& catalog) {
    if (!IsOpen()) return CheckCutovers(plan, catalog, nullptr, *cutovers_);
    TL_RETURN_IF_ERROR(tables_.Check(plan, catalog));
    TL_RETURN_IF_ERROR(CheckCutovers(plan, catalog, &tables_, *cutovers_));
    tables_.RecordAttempt(plan);
    return OkStatus();
  }
  const catalog::Catalog& RestoreDefaults(const catalog::Catalog& catalog) {
    return IsOpen() ? tables_.RestoreDefaults(catalog) : catalog;
  }
  Status CheckWrittenTables(const catalog::Catalog& catalog) const {
    return IsOpen() ? tables_.CheckWrittenTables(catalog) : OkStatus();
  }

  // Makes the plans that `write` runs one atomic statement. Call PrepareStatement() first.
  Status RunAtomically(absl::FunctionRef<Status()> write);

  Status Execute(const sql::TransactionStatement& statement);

  // Commits the open transaction, if there is one.
  Status Commit();
  void Rollback();

  // Call it after each statement.
  void RecordOutcome(const Status& status) {
    if (!IsOpen() && std::exchange(has_written_, false) && status.ok()) ++commit_count_;
  }
  // Counts the committed transactions and statements that may have changed data or definitions.
  uint64_t commit_count() const { return commit_count_; }

  // A handler of a stored program can hide errors::kRetryable from the client, so that the rest of
  // a transaction would commit without its start. After this call, writes and commits fail with
  // that error until ROLLBACK or START TRANSACTION. `was_in_transaction` is false for a statement
  // that would have committed by itself.
  void RefuseWrites(bool was_in_transaction) {
    refuses_writes_ = true;
    has_lost_transaction_ |= was_in_transaction;
  }
  // Call it when the outermost stored program ends. The refusal lasts only if a transaction was
  // lost, and the client is not told so.
  void EndProgram(bool reports_rollback) {
    has_lost_transaction_ &= !reports_rollback;
    refuses_writes_ = has_lost_transaction_;
  }
  bool has_lost_transaction() const { return has_lost_transaction_; }

  // Commits as a schema or account change does first, and refuses it in a read-only session.
  Status PrepareDefinitionChange();

  // Sets characteristics for the next transaction only.
  Status ConfigureNextTransaction(std::optional<access::Isolation> isolation,
                                  std::optional<bool> is_read_only);

  // Makes the isolation level of that call count as the default, although it was set.
  void ClearNextIsolationAssignment() { is_next_isolation_default_ = true; }

  // These drop what ConfigureNextTransaction() has set, as an assignment for the session does.
  void ResetNextIsolation() { next_isolation_.reset(); }
  void ResetNextAccessMode() { next_is_read_only_.reset(); }

  // Stands for the LOCK TABLES of mysqldump: reads see one snapshot until EndDumpSnapshot(), the
  // start of a transaction or Rollback(). COMMIT and ROLLBACK statements keep it, as they keep
  // locks.
  Status StartDumpSnapshot();
  Status EndDumpSnapshot();

  // What table locks wait for. It is cleared when the transaction ends.
  locking::ResourceSet& used_resources() { return used_resources_; }

 private:
  bool IsNextIsolationAssigned() const;

  struct Savepoint {
    std::string name;
    std::optional<uint64_t> id;  // None if the transaction had not accessed data yet.
  };

  void Begin();
  void ClearSavepoints();
  Status EndTransaction(bool is_commit);
  Status ExecuteSavepointStatement(const sql::TransactionStatement& statement);

  std::unique_ptr<access::DataSession> data_;
  const SessionSettings* settings_;
  ddl::CutoverCompleter* cutovers_;
  MonotonicTime statement_start_time_;
  MonotonicTime start_time_;
  std::vector<Savepoint> savepoints_;  // Oldest first.
  MessageMemory savepoint_memory_{/*uncounted_size=*/size_t{16} << 10, MemoryPriority::kShort};
  TransactionTables tables_;
  locking::ResourceSet used_resources_;
  std::optional<access::Isolation> next_isolation_;
  bool is_next_isolation_default_ = false;
  std::optional<bool> next_is_read_only_;
  access::Isolation isolation_ = access::Isolation::kReadCommitted;
  bool has_assigned_isolation_ = false;
  bool is_read_only_ = false;
  bool has_accessed_data_ = false;  // The transaction has used a table or taken a snapshot.
  bool has_dump_snapshot_ = false;
  bool has_written_ = false;
  bool refuses_writes_ = false;
  bool has_lost_transaction_ = false;  // Implies `refuses_writes_`.
  uint64_t commit_count_ = 0;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_CONTROL_H_
