#ifndef TWINLEAF_EXECUTION_BATCH_SCAN_BATCH_H_
#define TWINLEAF_EXECUTION_BATCH_SCAN_BATCH_H_

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "execution/frame.h"
#include "execution/table_codec.h"
#include "expression/batch/batch_evaluator.h"
#include "types/column_reader.h"

namespace twinleaf::execution {

// When a scan uses batches.
struct BatchThresholds {
  // Of the whole run. The set-up of a ScanBatch takes as long as this many rows save.
  uint64_t min_scanned_row_count = 256;
  // Of one Cursor::NextBatch().
  size_t min_entry_count = 6;
};

const BatchThresholds& GetBatchThresholds();
void SetBatchThresholdsForTesting(const BatchThresholds& thresholds);

// The selected rows among some consecutive entries of a scan. It serves all batches of that scan in
// one run. Slots that are neither columns of the scan nor computed keep the frame's values.
// See docs/internals/batch-scans.md.
class ScanBatch final : public expression::BatchEvaluator, public OperatorState {
 public:
  // `frame` must outlive this object.
  ScanBatch(Frame& frame, const EntryDecoder& decoder);
  ~ScanBatch() override;

  // Selects up to kMaxVectorSize `entries`. Returns false if one has an unknown format.
  bool SelectEntries(std::span<const Cursor::Entry> entries);
  // Charges the caches to the frame's memory.
  Status ChargeMemory() { return charge_.Resize(cache_budget()->used_size); }

  // The indexes of the selected entries, ascending.
  std::span<const uint8_t> selection() const { return reader_.selection(); }
  // Keeps the rows whose scalar in `condition` is not zero.
  void FilterRows(const ScalarVector& condition);
  // Removes the rows that fail one of `conjuncts`, in order. Returns false at the first that must
  // be evaluated one row at a time.
  bool ApplyConjuncts(std::span<const plan::Expression> conjuncts);
  void RemoveAllRows();

  // Makes `values` those of `slot` until the next batch.
  void AddComputedColumn(plan::Slot slot, const ScalarVector& values);

  const ScalarVector* GetColumn(plan::Slot slot) override;
  bool LoadSlot(plan::Slot slot, size_t index) override;
  // These do the same for several slots. The first replaces `*columns`.
  bool GetColumns(std::span<const plan::Slot> slots, std::vector<const ScalarVector*>* columns);
  bool LoadSlots(std::span<const plan::Slot> slots, size_t index);

  // Returns the state of the operator `owner`, which the first call constructs from `arguments`.
  template <typename State, typename... Arguments>
  State& GetState(const void* owner, Arguments... arguments) {
    std::unique_ptr<OperatorState>& state = states_[owner];
    if (state == nullptr) state = std::make_unique<State>(arguments...);
    return static_cast<State&>(*state);
  }

 private:
  struct Column;

  Column& GetOrAddColumn(plan::Slot slot);
  bool FillVector(plan::Slot slot, Column& column);

  Frame& frame_;
  MemoryCharge charge_;
  ColumnReader reader_;
  std::vector<std::unique_ptr<Column>> columns_;  // By slot.
  std::vector<Column*> computed_columns_;
  std::map<const void*, std::unique_ptr<OperatorState>> states_;
  std::array<std::string_view, kMaxVectorSize> texts_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_BATCH_SCAN_BATCH_H_
