#ifndef TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_CHANGE_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_CHANGE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "base/key_range.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "execution/maintenance/key_scan.h"
#include "plan/statement.h"
#include "types/value.h"

// The data steps of schema changes. Each call is one short transaction on `session`, which must
// not be in a transaction, and must be made on a fiber. Repeat a call after errors::kRetryable,
// errors::kOutcomeUnknown, errors::kLockWaitTimeout or errors::kStatementTimeout.
namespace twinleaf::execution {

struct StatementContext;

// Returns the keys of an index or of a sequence, for DataClient::RaiseTableBarrier().
KeyRange GetStorageRange(catalog::StorageId id);

// Returns whether any partition has a row of `table`.
StatusOr<bool> HasRows(access::DataClient& client, const catalog::TablePointer& table);

struct AutoIncrementValue {
  // Above every value that was generated or inserted before, as far as the available allocators
  // know.
  uint64_t next = 1;
  bool has_all_allocators = true;
};
// Returns `table.auto_increment_start` if the table has no AUTO_INCREMENT column.
StatusOr<AutoIncrementValue> ReadAutoIncrementValue(access::DataClient& client,
                                                    const catalog::Table& table);

// The progress of a pass over the rows of a table. A job can store it and resume from it. A batch
// stays within one partition.
struct TablePosition {
  // An empty `next_key` ends the partition.
  void AdvanceTo(std::string_view next_key) {
    key = next_key;
    if (key.empty()) ++partition;
  }

  PartitionId partition = 0;  // Equals the partition count at the end.
  std::string key;            // Where the next batch starts in `partition`; empty at its start.
  uint64_t row_count = 0;     // The rows of all batches so far.
  // How often the timeouts are doubled, because the next row alone has exceeded them.
  uint32_t timeout_shift = 0;
};

// Returns the options of a batch that locks rows or entries at `position`.
access::StatementOptions MakeBatchOptions(const TablePosition& position);

// Fails if a job must not add data to `partition`, because a full disk would stop its leaf.
Status CheckDiskSpace(const access::PartitionAccess& partition);

// Adds the entries of `index`, an index of `table` in state kWriteOnly, for the next rows, at most
// about `max_row_count`, and advances `position`. Older versions of `table` must have been fenced.
// Returns whether rows remain. Fails with error 1062 if the index is unique and a key repeats.
// With a `change_log_id`, it visits only the rows whose keys that change log has.
StatusOr<bool> BackfillIndexBatch(access::DataClient& client, access::DataSession& session,
                                  const catalog::TablePointer& table, const catalog::Index& index,
                                  uint32_t max_row_count, TablePosition& position,
                                  catalog::StorageId change_log_id = 0,
                                  expression::EvaluationHost* host = nullptr);

// The same for `key`, a foreign key of `table` in state kWriteOnly. Fails with error 1452 if a row
// has no parent.
StatusOr<bool> ValidateForeignKeyBatch(access::DataClient& client, access::DataSession& session,
                                       const catalog::Catalog& catalog,
                                       const catalog::TablePointer& table,
                                       const catalog::ForeignKey& key, uint32_t max_row_count,
                                       TablePosition& position);

// The same for any condition, such as a CHECK or NOT NULL: `validate` gets all columns of each row.
StatusOr<bool> ValidateRowBatch(access::DataClient& client, access::DataSession& session,
                                const catalog::TablePointer& table,
                                absl::FunctionRef<Status(RowView)> validate, uint32_t max_row_count,
                                TablePosition& position);

// Stores each row again after `update` has changed it, and maintains the indexes. `update` must not
// change the primary key or the shard key. Foreign keys and CHECK constraints are not tested.
StatusOr<bool> RewriteRowBatch(access::DataClient& client, access::DataSession& session,
                               const catalog::TablePointer& table,
                               absl::FunctionRef<Status(std::span<Value>)> update,
                               uint32_t max_row_count, TablePosition& position,
                               expression::EvaluationHost* host = nullptr);

// Deletes the rows of `target` with `keys` in the partition of `position`, if they match `filter`,
// and counts them there. It runs the actions of foreign keys. It skips locked rows, and those that
// a child restricts directly.
Status DeleteRowBatch(StatementContext& context, const catalog::Catalog& catalog,
                      const plan::WriteTarget& target, std::span<const std::string> keys,
                      const ColumnFilter& filter, TablePosition& position);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_SCHEMA_CHANGE_H_
