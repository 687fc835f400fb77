#include "execution/batch/scan_batch.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/cluster_version.h"
#include "expression/batch/scalar_encoder.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

BatchThresholds batch_thresholds;

std::vector<uint32_t> ListOrdinals(const EntryDecoder& decoder) {
  std::vector<uint32_t> ordinals;
  for (uint32_t ordinal = 0; ordinal < decoder.slots().size(); ++ordinal) {
    if (decoder.slots()[ordinal] >= 0) ordinals.push_back(ordinal);
  }
  return ordinals;
}

}  // namespace

const BatchThresholds& GetBatchThresholds() { return batch_thresholds; }

void SetBatchThresholdsForTesting(const BatchThresholds& thresholds) {
  batch_thresholds = thresholds;
}

struct ScanBatch::Column {
  explicit Column(expression::CacheBudget* budget) : encoder(budget, /*may_pad_decimals=*/false) {}

  // For a column of the scan: its index in `reader_`, and its value in the rows that lack it.
  std::optional<size_t> reader_index;
  Value initial_value;
  bool is_computed = false;
  std::unique_ptr<ScalarVector> vector;
  uint64_t generation = 0;  // For which `vector` is valid.
  expression::ScalarEncoder encoder;
  expression::FailureBackoff backoff;
};

ScanBatch::ScanBatch(Frame& frame, const EntryDecoder& decoder)
    : BatchEvaluator(frame.slots(), &frame.evaluation(), GetCacheSizeLimit() / 2),
      frame_(frame),
      charge_(frame.memory()),
      reader_(ListOrdinals(decoder)),
      columns_(frame.slots().size()) {
  for (size_t index = 0; const uint32_t ordinal : ListOrdinals(decoder)) {
    Column& column = GetOrAddColumn(decoder.slots()[ordinal]);
    column.reader_index = index++;
    column.initial_value = decoder.initial_values()[ordinal];
  }
}

ScanBatch::~ScanBatch() = default;

bool ScanBatch::SelectEntries(std::span<const Cursor::Entry> entries) {
  for (Column* column : computed_columns_) column->is_computed = false;
  computed_columns_.clear();
  ReplaceRows(entries.size());
  return reader_.SelectRows(entries, GetConstantFormatVersion<StoredFormat::kRow>());
}

void ScanBatch::FilterRows(const ScalarVector& condition) {
  reader_.FilterRows(condition);
  if (selection().size() == row_count()) return;
  for (Column* column : computed_columns_) {
    ScalarVector& vector = *column->vector;
    size_t kept_count = 0;
    for (size_t i = 0, count = row_count(); i < count; ++i) {
      vector.scalars[kept_count] = vector.scalars[i];
      vector.is_null[kept_count] = vector.is_null[i];
      kept_count += condition.scalars[i] != 0 ? 1 : 0;
    }
  }
  ReplaceRows(selection().size());
}

bool ScanBatch::ApplyConjuncts(std::span<const plan::Expression> conjuncts) {
  for (const plan::Expression& conjunct : conjuncts) {
    if (row_count() == 0) break;
    const ScalarVector* const condition =
        expression::IsBatchable(*conjunct) ? EvaluateCondition(*conjunct) : nullptr;
    if (condition == nullptr) return false;
    FilterRows(*condition);
  }
  return true;
}

void ScanBatch::RemoveAllRows() {
  reader_.ClearSelection();
  ReplaceRows(0);
}

void ScanBatch::AddComputedColumn(plan::Slot slot, const ScalarVector& values) {
  Column& column = GetOrAddColumn(slot);
  if (column.vector == nullptr) column.vector = std::make_unique<ScalarVector>();
  *column.vector = values;
  if (!std::exchange(column.is_computed, true)) computed_columns_.push_back(&column);
  // A result that has read the slot's earlier values is outdated.
  if (std::exchange(column.generation, 0) == generation() || column.reader_index)
    ReplaceRows(row_count());
}

ScanBatch::Column& ScanBatch::GetOrAddColumn(plan::Slot slot) {
  if (columns_[slot] == nullptr) [[unlikely]] {
    columns_[slot] = std::make_unique<Column>(cache_budget());
    cache_budget()->used_size += sizeof(Column) + 2 * sizeof(ScalarVector);
  }
  return *columns_[slot];
}

const ScalarVector* ScanBatch::GetColumn(plan::Slot slot) {
  if (slot >= columns_.size()) return nullptr;
  Column& column = GetOrAddColumn(slot);
  if (!column.is_computed && column.generation != generation()) {
    if (!column.backoff.TryStep([&] { return FillVector(slot, column); })) return nullptr;
    column.generation = generation();
  }
  return column.vector.get();
}

bool ScanBatch::FillVector(plan::Slot slot, Column& column) {
  if (column.vector == nullptr) column.vector = std::make_unique<ScalarVector>();
  ScalarVector& vector = *column.vector;
  if (!column.reader_index) {
    if (!column.encoder.EncodeValue(frame_[slot], vector, 0)) return false;
    vector.RepeatFirstValue();
  } else if (!reader_.LocateColumn(*column.reader_index)) {
    return false;
  } else if (reader_.ReadScalars(*column.reader_index, vector)) {
    return true;
  } else if (reader_.ReadTexts(*column.reader_index, texts_, vector)) {
    if (!column.encoder.EncodeTexts(std::span(texts_).first(row_count()), vector)) return false;
  } else {
    for (size_t i = 0; i < row_count(); ++i) {
      if (!LoadSlot(slot, i) || !column.encoder.EncodeValue(frame_[slot], vector, i)) return false;
    }
  }
  vector.format = column.encoder.format();
  return true;
}

bool ScanBatch::LoadSlot(plan::Slot slot, size_t index) {
  if (slot >= columns_.size()) return false;
  const Column* const column = columns_[slot].get();
  if (column == nullptr) return true;
  if (column->is_computed) column->vector->DecodeValue(index, &frame_[slot]);
  if (column->is_computed || !column->reader_index) return true;
  if (!reader_.LocateColumn(*column->reader_index)) return false;
  ByteReader reader(reader_.GetRemainingBytes(*column->reader_index, index));
  if (reader.empty()) {
    frame_[slot] = column->initial_value;
  } else {
    ReadValue(reader, &frame_[slot]);
  }
  return reader.ok();
}

bool ScanBatch::GetColumns(std::span<const plan::Slot> slots,
                           std::vector<const ScalarVector*>* columns) {
  columns->clear();
  return std::ranges::all_of(
      slots, [&](plan::Slot slot) { return columns->emplace_back(GetColumn(slot)) != nullptr; });
}

bool ScanBatch::LoadSlots(std::span<const plan::Slot> slots, size_t index) {
  return std::ranges::all_of(slots, [&](plan::Slot slot) { return LoadSlot(slot, index); });
}

}  // namespace twinleaf::execution
