#ifndef TWINLEAF_STORAGE_LSM_TABLE_RUN_H_
#define TWINLEAF_STORAGE_LSM_TABLE_RUN_H_

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "storage/lsm/table_writer.h"

namespace twinleaf::storage {

inline constexpr uint64_t kMaxTableSize = uint64_t{64} << 20;

// The entries of a table within a key range. The table's other entries may have been deleted.
struct TableSlice {
  TableSlice(TablePointer slice_table, KeyBounds bounds);

  TablePointer table;
  KeyRange range;
  uint64_t size;  // From Table::EstimateSize().
};

// Slices with disjoint ranges, in key order. Only the first two methods do I/O.
class TableRun {
 public:
  StatusOr<LookupResult> Get(const LookupRequest& request, FilterUse filter_use,
                             std::string* value) const {
    const TableSlice* const slice = FindSlice(request.key);
    if (slice == nullptr) return LookupResult::kNoEntry;
    return slice->table->Get(request, filter_use, value);
  }

  // Caches the indexes and then the filters, as far as that evicts nothing. Blocks.
  void PreloadBlocks(FilterUse filter_use) const {
    for (const TableSlice& slice : slices_) slice.table->PreloadIndexes();
    for (const TableSlice& slice : slices_) slice.table->PreloadFilters(filter_use);
  }

  // Returns null if no slice contains `key`.
  const TableSlice* FindSlice(std::string_view key) const;
  // If no slice overlaps `bounds`, the empty result has the position that such a slice would have.
  std::span<const TableSlice> FindSlices(KeyBounds bounds) const;

  // Asserts that `slice` overlaps no other.
  void AddSlice(TableSlice slice);
  // Removes the keys of `bounds`, by shortening, splitting and removing slices.
  void RemoveRange(KeyBounds bounds);
  // Removes the keys of `slice` from the slices of its table.
  void RemoveSlice(const TableSlice& slice);

  // The run must not be empty.
  KeyBounds GetBounds() const { return {slices_.front().range.begin, slices_.back().range.end}; }
  std::span<const TableSlice> slices() const { return slices_; }
  bool empty() const { return slices_.empty(); }

 private:
  std::vector<TableSlice> slices_;
};

uint64_t SumSliceSizes(std::span<const TableSlice> slices);

// Writes entries with ascending keys into tables of about `table_size` bytes. Its calls block.
class TableRunWriter {
 public:
  TableRunWriter(TableDirectory* directory, const TableOptions& options,
                 uint64_t table_size = kMaxTableSize)
      : directory_(directory), options_(options), table_size_(table_size) {}

  Status AddEntry(const StoredEntry& entry);
  // See TableWriter.
  Status AddSegments(std::span<const VerifiedSegment> segments,
                     const Table::Statistics& statistics);
  // Makes the next entry start another table, which may lie anywhere outside the earlier ones.
  Status FinishTable();
  // Returns all tables.
  StatusOr<TableRun> FinishRun();

  size_t CountFinishedTables() const { return run_.slices().size(); }
  // Returns the size of the unfinished table.
  uint64_t GetTableSize() const { return writer_ ? writer_->GetSize() : 0; }

 private:
  TableDirectory* const directory_;
  const TableOptions options_;
  const uint64_t table_size_;
  std::optional<TableWriter> writer_;
  TableRun run_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_RUN_H_
