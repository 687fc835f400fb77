#ifndef TWINLEAF_EXECUTION_WRITE_RELOCATED_ROWS_H_
#define TWINLEAF_EXECUTION_WRITE_RELOCATED_ROWS_H_

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "execution/memory_budget.h"
#include "execution/write/table_writer.h"

namespace twinleaf::execution {

// The rows whose keys a cascade or an alias of a statement has changed, and that it may still
// update.
class RelocatedRows {
 public:
  explicit RelocatedRows(MemoryBudget* memory) : charge_(memory) {}

  Status RecordUpdate(const TableWriter& table, RowView old_row, RowView new_row);
  // Gives `*row`, which was read before the cascades, its present key.
  void UpdateLocator(const TableWriter& table, Row* row);
  // Forgets the updates since the last UpdateLocator(), which were undone.
  void DiscardLatestUpdates() { latest_updates_.clear(); }

 private:
  struct Update {
    std::string old_key;
    std::string new_key;
    Row locator;
  };

  std::vector<Update> latest_updates_;
  absl::flat_hash_map<std::string, Row> rows_;                   // By original key.
  absl::flat_hash_map<std::string, std::string> original_keys_;  // By present key.
  MemoryCharge charge_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_RELOCATED_ROWS_H_
