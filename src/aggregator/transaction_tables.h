#ifndef TWINLEAF_AGGREGATOR_TRANSACTION_TABLES_H_
#define TWINLEAF_AGGREGATOR_TRANSACTION_TABLES_H_

#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"

namespace twinleaf::aggregator {

// The tables that one transaction has used. A schema change publishes its definition before it
// waits for open transactions, so their later statements could otherwise reach other rows or
// columns under the same names.
class TransactionTables {
 public:
  void Add(std::span<const catalog::TablePointer> tables, bool is_write);
  // The first call gives the catalog that was known before the transaction took its snapshot.
  void RecordSnapshot(const catalog::Catalog& catalog) {
    if (!snapshot_next_id_) snapshot_next_id_ = catalog.next_id();
  }
  void Clear() {
    entries_.clear();
    snapshot_next_id_.reset();
  }

  // Fails if one of `tables` has replaced a recorded table, or is one whose name, rows or column
  // order has been replaced. The error is 1412 if both uses are plain reads, else
  // errors::kRetryable.
  // A plain read also gets 1412 for a table that was created after the snapshot.
  Status Check(std::span<const catalog::TablePointer> tables, bool is_write) const;
  // The same for all written tables, which also fails if `catalog` lacks one.
  Status CheckWrittenTables(const catalog::Catalog& catalog) const;

 private:
  struct Entry {
    catalog::TablePointer table;
    bool is_written = false;
  };

  std::vector<Entry> entries_;
  std::optional<catalog::StorageId> snapshot_next_id_;
};

// Returns whether a name has passed from one column to another between two versions of a table.
bool HasReassignedColumnName(const catalog::Table& earlier, const catalog::Table& later);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_TRANSACTION_TABLES_H_
