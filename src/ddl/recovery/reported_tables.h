#ifndef TWINLEAF_DDL_RECOVERY_REPORTED_TABLES_H_
#define TWINLEAF_DDL_RECOVERY_REPORTED_TABLES_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "access/forced_recovery.h"
#include "ddl/catalog_store.h"
#include "ddl/recovery/row_upgrader.h"

// Interprets the writes that FORCE finds in logs, which can predate schema changes and include
// those of schema jobs.
namespace twinleaf::ddl {

// One write of a branch, in terms of its table's present definition.
struct ReportedChange {
  const access::ReportedBranch::Write* write = nullptr;
  const catalog::Table* table = nullptr;
  // A definition whose primary index has the write's key.
  const catalog::Table* key_definition = nullptr;
  // Absent if the log lacks the value, or if a later schema change cannot be repeated on it.
  std::optional<Row> row;
  std::optional<Row> previous_row;
  // False if the write may be only one side of a row's move, which the repair has completed.
  bool is_reversible = false;
  // The table is a parent or a child.
  bool has_foreign_keys = false;
};

class ReportedTables {
 public:
  // Only the branches in `reference_partition` report the changes of reference tables.
  static StatusOr<ReportedTables> Create(const CatalogSnapshot& snapshot,
                                         std::optional<PartitionId> reference_partition,
                                         const io::Environment& environment);

  // Returns access::RecoveryScope::key_prefixes.
  std::vector<std::string> ListKeyPrefixes() const;

  bool HasChanges(const access::ReportedBranch& branch) const;
  // The results point into `branch` and this object.
  std::vector<ReportedChange> ListChanges(const access::ReportedBranch& branch);

 private:
  struct TableHistory {
    Status AddRewrite(const Rewrite& rewrite, const catalog::TablePointer& definition,
                      const io::Environment& environment);
    std::optional<Row> DecodeRow(const std::optional<std::string>& value);

    catalog::TablePointer table;
    bool has_foreign_keys = false;
    RowUpgrader upgrader;
    // A row with fewer stored columns lacks a value that cannot be computed again.
    size_t min_column_count = 0;
  };
  // A present or former primary index.
  struct RowIndex {
    // Returns false if `branch` may have written the index as the shadow of another one.
    bool WasPrimaryFor(const access::ReportedBranch& branch) const;

    std::shared_ptr<TableHistory> history;
    catalog::TablePointer definition;
    // The index was certainly the primary one in these versions of the table.
    uint64_t min_version = 0;
    uint64_t max_version = UINT64_MAX;
    // Replaces `min_version` for a branch without versions.
    WallTime min_commit_time;
  };

  Status AddFormerIndex(const Job& job);
  // Returns null unless a write of `key` in `partition` is reported.
  const RowIndex* FindIndex(PartitionId partition, const std::string& key) const;

  std::optional<PartitionId> reference_partition_;
  std::map<std::string, RowIndex> indexes_by_key_prefix_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_REPORTED_TABLES_H_
