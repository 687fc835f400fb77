#ifndef TWINLEAF_EXECUTION_ROW_SORTER_H_
#define TWINLEAF_EXECUTION_ROW_SORTER_H_

#include <cstdint>
#include <limits>
#include <string_view>

#include "execution/frame.h"
#include "execution/memory_budget.h"
#include "spill/external_sorter.h"

namespace twinleaf::execution {

// A spill::ExternalSorter that keeps to the memory budget of a frame.
class RowSorter {
 public:
  explicit RowSorter(Frame& frame, uint64_t limit = std::numeric_limits<uint64_t>::max())
      : frame_(frame),
        charge_(frame.memory()),
        sorter_([&frame] { return frame.CountRow(); }, limit) {}

  Status AddEntry(std::string_view key, std::string_view value) {
    sorter_.AddEntry(key, value);
    TL_ASSIGN_OR_RETURN(const io::Environment* environment,
                        frame_.CheckSpillThreshold(sorter_.GetMemorySize()));
    return environment == nullptr ? charge_.Resize(sorter_.GetMemorySize()) : Spill(*environment);
  }

  Status VisitEntries(spill::ExternalSorter::EntryVisitor visit) {
    if (environment_ != nullptr) TL_RETURN_IF_ERROR(Spill(*environment_));
    return sorter_.VisitEntries(visit);
  }

  StatusOr<Cursor::Entry> Truncate() { return sorter_.Truncate(); }
  size_t buffered_entry_count() const { return sorter_.buffered_entry_count(); }
  uint64_t GetTotalSize() const { return sorter_.spilled_size() + sorter_.GetMemorySize(); }

 private:
  Status Spill(const io::Environment& environment) {
    environment_ = &environment;
    TL_RETURN_IF_ERROR(sorter_.Spill(environment));
    charge_.Release(charge_.size());
    return OkStatus();
  }

  Frame& frame_;
  MemoryCharge charge_;
  spill::ExternalSorter sorter_;
  const io::Environment* environment_ = nullptr;  // Set by the first spill.
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_ROW_SORTER_H_
