#include "storage/lsm/table_run.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace twinleaf::storage {

TableSlice::TableSlice(TablePointer slice_table, KeyBounds bounds)
    : table(std::move(slice_table)),
      range{std::string(bounds.begin), std::string(bounds.end)},
      size(table->EstimateSize(bounds)) {}

const TableSlice* TableRun::FindSlice(std::string_view key) const {
  const auto slice = std::ranges::partition_point(
      slices_, [&](const TableSlice& other) { return other.range.end <= key; });
  return slice != slices_.end() && slice->range.begin <= key ? &*slice : nullptr;
}

std::span<const TableSlice> TableRun::FindSlices(KeyBounds bounds) const {
  const auto first = std::ranges::partition_point(
      slices_, [&](const TableSlice& slice) { return slice.range.end <= bounds.begin; });
  return {first, std::find_if(first, slices_.end(), [&](const TableSlice& slice) {
            return slice.range.begin >= bounds.end;
          })};
}

void TableRun::AddSlice(TableSlice slice) {
  const std::span<const TableSlice> overlapping = FindSlices(slice.range);
  TL_CHECK(overlapping.empty(), "table {} overlaps table {} in one run", slice.table->number(),
           overlapping.front().table->number());
  slices_.insert(slices_.begin() + (overlapping.data() - slices_.data()), std::move(slice));
}

void TableRun::RemoveRange(KeyBounds bounds) {
  const std::span<const TableSlice> overlapping = FindSlices(bounds);
  if (overlapping.empty()) return;
  TableSlice remainders[] = {
      {overlapping.front().table, {overlapping.front().range.begin, bounds.begin}},
      {overlapping.back().table, {bounds.end, overlapping.back().range.end}}};
  const auto first = slices_.begin() + (overlapping.data() - slices_.data());
  slices_.erase(first, first + overlapping.size());
  for (TableSlice& remainder : remainders) {
    if (remainder.size > 0) AddSlice(std::move(remainder));
  }
}

void TableRun::RemoveSlice(const TableSlice& slice) {
  std::vector<KeyRange> ranges;
  for (const TableSlice& other : FindSlices(slice.range)) {
    if (other.table != slice.table) continue;
    ranges.push_back({std::max(other.range.begin, slice.range.begin),
                      std::min(other.range.end, slice.range.end)});
  }
  for (const KeyRange& range : ranges) RemoveRange(range);
}

uint64_t SumSliceSizes(std::span<const TableSlice> slices) {
  uint64_t size = 0;
  for (const TableSlice& slice : slices) size += slice.size;
  return size;
}

Status TableRunWriter::AddEntry(const StoredEntry& entry) {
  if (!writer_) writer_.emplace(directory_, options_);
  TL_RETURN_IF_ERROR(writer_->AddEntry(entry));
  return writer_->GetSize() < table_size_ ? OkStatus() : FinishTable();
}

Status TableRunWriter::AddSegments(std::span<const VerifiedSegment> segments,
                                   const Table::Statistics& statistics) {
  if (!writer_) writer_.emplace(directory_, options_);
  TL_RETURN_IF_ERROR(writer_->AddSegments(segments, statistics));
  return writer_->GetSize() < table_size_ ? OkStatus() : FinishTable();
}

Status TableRunWriter::FinishTable() {
  if (!writer_) return OkStatus();
  TL_ASSIGN_OR_RETURN(const TablePointer table, writer_->Finish());
  writer_.reset();
  const std::string end = std::string(table->segments().back().last_key) + '\0';
  run_.AddSlice({table, {table->segments().front().first_key, end}});
  return OkStatus();
}

StatusOr<TableRun> TableRunWriter::FinishRun() {
  TL_RETURN_IF_ERROR(FinishTable());
  return std::exchange(run_, {});
}

}  // namespace twinleaf::storage
