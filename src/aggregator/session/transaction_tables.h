#ifndef TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_TABLES_H_
#define TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_TABLES_H_

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "access/program.h"
#include "base/status.h"
#include "catalog/catalog.h"

namespace twinleaf::ddl {
class CutoverCompleter;
}  // namespace twinleaf::ddl

namespace twinleaf::aggregator {

struct ExecutablePlan;

// The tables that one transaction has used. A schema change can publish its definition before it
// waits for open transactions, so their later statements could otherwise reach other rows or
// columns under the same names.
class TransactionTables {
 public:
  void Add(const ExecutablePlan& plan, const catalog::Catalog& catalog);
  // Call it before `plan` runs. An attempt can leave locks, even if a new plan then replaces it.
  void RecordAttempt(const ExecutablePlan& plan);
  // The first call gives the catalog that was known before the transaction took its snapshot.
  void RecordSnapshot(const catalog::Catalog& catalog) {
    if (!snapshot_next_id_) snapshot_next_id_ = catalog.next_id();
  }
  void Clear() {
    entries_.clear();
    may_hold_row_locks_ = false;
    view_hashes_.clear();
    snapshot_next_id_.reset();
    compared_version_ = 0;
    private_catalog_.reset();
  }

  // Fails if a table or view of `plan` has replaced a recorded one, if the name, rows or column
  // order of one of its tables have been replaced, or if it queries a table that is newer than the
  // snapshot. The error is errors::kRetryable if one of the two uses has written or locked rows,
  // else 1412.
  Status Check(const ExecutablePlan& plan, const catalog::Catalog& catalog) const;
  // Fails with errors::kRetryable if `catalog` lacks a written table, or has replaced it in that
  // way.
  Status CheckWrittenTables(const catalog::Catalog& catalog) const;
  bool may_hold_row_locks() const { return may_hold_row_locks_; }
  // Returns whether a barrier at `version` waits for the transaction.
  bool HasWrittenOlderVersion(access::TableVersion version) const;

  // Returns `catalog`, or a copy in which the written tables have the column defaults of their
  // first write. The copy is valid until a call with another version.
  const catalog::Catalog& RestoreDefaults(const catalog::Catalog& catalog);

 private:
  struct Entry {
    catalog::TablePointer table;
    bool is_written = false;
  };

  std::vector<Entry> entries_;
  bool may_hold_row_locks_ = false;
  // Of the query of each view, by its database and name.
  std::map<std::pair<std::string, std::string>, size_t> view_hashes_;
  std::optional<catalog::StorageId> snapshot_next_id_;
  // The last argument of RestoreDefaults(), and its copy if one was needed.
  uint64_t compared_version_ = 0;
  std::unique_ptr<catalog::Catalog> private_catalog_;
};

// Applies ddl::CutoverCompleter::CheckCutoverSteps() to `plan`. `used_tables` is null outside a
// transaction.
Status CheckCutovers(const ExecutablePlan& plan, const catalog::Catalog& catalog,
                     const TransactionTables* used_tables, ddl::CutoverCompleter& cutovers);

// Returns whether `plan` is a write or a locking read.
bool LocksRows(const ExecutablePlan& plan);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TRANSACTION_TABLES_H_
