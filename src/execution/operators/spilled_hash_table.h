#ifndef TWINLEAF_EXECUTION_OPERATORS_SPILLED_HASH_TABLE_H_
#define TWINLEAF_EXECUTION_OPERATORS_SPILLED_HASH_TABLE_H_

#include <memory>
#include <string>
#include <string_view>

#include "execution/frame.h"
#include "execution/row_sorter.h"
#include "spill/sorted_run.h"

namespace twinleaf::execution {

// A multimap that exceeds the memory: a spill file that is sorted by the hashes of the keys. A
// lookup reads one small block, beside the values that it finds.
class SpilledHashTable {
 public:
  // Both arguments must outlive it.
  SpilledHashTable(Frame& frame, const io::Environment& environment)
      : frame_(frame), environment_(environment), sorter_(std::make_unique<RowSorter>(frame)) {}

  Status AddEntry(std::string_view key, std::string_view value);

  // Must be called between the last AddEntry() and the first VisitValues().
  Status Finish();

  // Visits the values of `key` in the order in which they were added.
  Status VisitValues(std::string_view key, absl::FunctionRef<Status(ByteReader&)> visit) const;

 private:
  Frame& frame_;
  const io::Environment& environment_;
  std::unique_ptr<RowSorter> sorter_;
  std::string entry_;
  std::shared_ptr<const spill::FileRun> run_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_SPILLED_HASH_TABLE_H_
