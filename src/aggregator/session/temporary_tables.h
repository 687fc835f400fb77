#ifndef TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_TABLES_H_
#define TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_TABLES_H_

#include <memory>
#include <vector>

#include "aggregator/connection/message_memory.h"
#include "aggregator/metadata.h"
#include "aggregator/session/temporary_storage.h"
#include "aggregator/statements/statement_cache.h"

namespace twinleaf::aggregator {

// The temporary tables of one session. Its destruction drops them.
class TemporaryTables {
 public:
  explicit TemporaryTables(TemporaryStorage* storage) : storage_(*storage) {}
  TemporaryTables(const TemporaryTables&) = delete;
  TemporaryTables& operator=(const TemporaryTables&) = delete;
  ~TemporaryTables();

  bool empty() const { return tables_.empty(); }

  // The session must pin its metadata again after these. AddTable() takes over the storage of
  // `table`, also if it fails for lack of memory.
  Status AddTable(const catalog::TablePointer& table);
  // Unless `keeps_rows`, the rows are deleted after the transaction.
  void RemoveTable(const catalog::TablePointer& table, bool keeps_rows = false);

  // Returns `base` with these tables.
  const MetadataPointer& ExtendMetadata(const MetadataPointer& base);
  // Replaces the thread's cache. Requires ExtendMetadata().
  planner::PlanCache<ExecutablePlan>& plans() { return *plans_; }

  void NoteUnknownOutcome() { has_unknown_outcome_ = true; }
  // Call it when the session has no transaction.
  void ReleaseDroppedTables() {
    if (dropped_ids_.empty()) return;
    storage_.ReleaseStorage(dropped_ids_, !has_unknown_outcome_);
    dropped_ids_.clear();
  }

 private:
  void DropStorage(const catalog::Table& table);

  TemporaryStorage& storage_;
  std::vector<catalog::TablePointer> tables_;
  size_t table_size_ = 0;  // The estimated memory of `tables_`.
  std::vector<catalog::StorageId> dropped_ids_;
  MetadataPointer metadata_;  // Null after a change.
  std::unique_ptr<planner::PlanCache<ExecutablePlan>> plans_;
  MessageMemory memory_{/*uncounted_size=*/0};
  bool has_unknown_outcome_ = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_SESSION_TEMPORARY_TABLES_H_
