#include "storage/lsm/tree_exporter.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>
#include <utility>
#include <variant>
#include <vector>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/lsm/entry_merger.h"
#include "storage/lsm/segment_chunk.h"
#include "storage/lsm/table_source.h"

namespace twinleaf::storage {
namespace {

// The entries of `range` in `layers` and `runs`, which are merged and sent one by one.
struct EntryPart {
  KeyRange range;
  std::vector<TableRun> runs;                       // The newest first.
  std::vector<std::shared_ptr<WriteLayer>> layers;  // The newest first, and newer than `runs`.
};

// Adjacent segments, all of whose entries belong to the copy.
struct SegmentPart {
  TablePointer table;
  std::span<const Table::Segment> segments;
};

Table::Statistics EstimateStatistics(const Table& table, uint64_t size) {
  const auto scale = [&](uint64_t count) {
    const auto product = static_cast<unsigned __int128>(count) * size;
    return static_cast<uint64_t>((product + table.GetSize() - 1) / table.GetSize());
  };
  const Table::Statistics& total = table.statistics();
  return {scale(total.entry_count), scale(total.deletion_count), total.max_deletion_excess};
}

class TreeExporter final : public SegmentExporter {
 public:
  TreeExporter(const TreeReader& snapshot, PartitionId partition, size_t chunk_size)
      : range_{EncodeStoreKey(partition, CheckpointingRowStore::kFirstRowKey),
               EncodeStoreRangeEnd(partition, "")},
        sequence_(snapshot.sequence()),
        chunk_size_(chunk_size),
        version_(snapshot.version()) {}

  StatusOr<std::string> ReadChunk() override {
    if (version_ != nullptr) PlanParts(*std::exchange(version_, nullptr));
    std::string chunk;
    // The rest of a chunk that is nearly full would be a small read.
    while (!parts_.empty() && chunk.size() < chunk_size_ / 2) {
      auto& [run_index, part] = parts_.front();
      SegmentPart* const segments = std::get_if<SegmentPart>(&part);
      TL_ASSIGN_OR_RETURN(const bool is_part_finished,
                          segments != nullptr
                              ? AppendSegments(run_index, *segments, &chunk)
                              : AppendEntries(run_index, std::get<EntryPart>(part), &chunk));
      if (is_part_finished) parts_.pop_front();
    }
    return chunk;
  }

  bool IsFinished() const override { return version_ == nullptr && parts_.empty(); }
  uint64_t EstimateRemainingSize() const override { return remaining_size_; }

 private:
  // The memtables come first, so that their memory is released at once.
  void PlanParts(const TreeVersion& version) {
    PartitionCopy runs;
    for (const TableRun& run : version.levels->runs | std::views::reverse) {
      TableRun selected_run = SelectLiveSlices(run, version);
      if (!selected_run.empty() || runs.size() < kLastLevel)
        runs.push_back(std::move(selected_run));
    }
    const size_t stored_run_count = std::min(runs.size(), kMaxCopiedRunCount - 1);
    parts_.emplace_back(
        stored_run_count,
        EntryPart{range_, {runs.rbegin(), runs.rend() - stored_run_count}, version.layers});
    for (size_t run_index = stored_run_count; run_index-- > 0;) {
      for (const TableSlice& slice : runs[run_index].slices()) PlanSlice(run_index, slice);
    }
  }

  // Returns the partition's part of `run`, without the ranges that the layers have deleted.
  TableRun SelectLiveSlices(const TableRun& run, const TreeVersion& version) const {
    TableRun selected_run;
    for (const TableSlice& slice : run.FindSlices(range_)) {
      TableSlice selected(slice.table, KeyBounds(range_).Intersect(slice.range));
      if (selected.size > 0) selected_run.AddSlice(std::move(selected));
    }
    for (const auto& layer : version.layers) {
      layer->VisitRangeDeletions(range_, sequence_, [&](const RangeDeletion& deletion) {
        selected_run.RemoveRange(deletion.range);
        return !selected_run.empty();
      });
    }
    return selected_run;
  }

  void PlanSlice(size_t run_index, const TableSlice& slice) {
    const auto plan_entries = [&](std::string begin, std::string end) {
      EntryPart part{{std::move(begin), std::move(end)}, std::vector<TableRun>(1)};
      part.runs.front().AddSlice(slice);
      parts_.emplace_back(run_index, std::move(part));
    };
    const std::span<const Table::Segment> overlapping = slice.table->FindSegments(slice.range);
    if (overlapping.empty()) return;
    const bool is_first_cut = overlapping.front().first_key < slice.range.begin;
    const bool is_last_cut = overlapping.back().last_key >= slice.range.end;
    const size_t cut_count = size_t{is_first_cut} + size_t{is_last_cut};
    if (overlapping.size() <= cut_count) return plan_entries(slice.range.begin, slice.range.end);
    const auto whole = overlapping.subspan(is_first_cut ? 1 : 0, overlapping.size() - cut_count);
    if (is_first_cut) plan_entries(slice.range.begin, std::string(whole.front().first_key));
    parts_.emplace_back(run_index, SegmentPart{slice.table, whole});
    remaining_size_ += whole.back().GetEndOffset() - whole.front().offset;
    if (is_last_cut) plan_entries(std::string(overlapping.back().first_key), slice.range.end);
  }

  // These two append one piece, and return whether it is the last one of `part`.
  StatusOr<bool> AppendSegments(size_t run_index, SegmentPart& part, std::string* chunk) {
    const Table& table = *part.table;
    PieceHeader header{.run_index = run_index,
                       .address = {table.number(), part.segments.front().offset}};
    for (const Table::Segment& segment : part.segments) {
      const SegmentSizes sizes{segment.data_size, segment.index_size, segment.filter_size};
      if (header.size > 0 && chunk->size() + header.size + sizes.GetTotalSize() > chunk_size_)
        break;
      header.segments.push_back(sizes);
      header.size += sizes.GetTotalSize();
    }
    header.statistics = EstimateStatistics(table, header.size);
    ByteWriter writer(chunk);
    header.Write(writer);
    chunk->resize(chunk->size() + header.size);
    const std::span<char> bytes = std::span(*chunk).last(header.size);
    TL_RETURN_IF_ERROR(
        table.ReadBytes(header.address.offset, bytes, ReadMode::kBlocking, io::CacheUse::kDirect));
    if (!VerifyPiece(header, {bytes.data(), bytes.size()})) {
      return MakeError(errors::kCorruption, "{} is damaged within the {} bytes at offset {}",
                       table.path(), header.size, header.address.offset);
    }
    remaining_size_ -= header.size;
    part.segments = part.segments.subspan(header.segments.size());
    return part.segments.empty();
  }

  StatusOr<bool> AppendEntries(size_t run_index, const EntryPart& part, std::string* chunk) {
    if (!merger_) {
      const ScanRequest request{
          .bounds = part.range, .sequence = sequence_, .fills_index_cache = false};
      merger_.emplace(ScanDirection::kForward);
      for (const auto& layer : part.layers) merger_->AddSource(layer->CreateSource(request));
      for (const TableRun& run : part.runs) merger_->AddSource(CreateTableSource(run, request));
    }
    std::string entries;
    bool is_finished = false;
    while (!is_finished && chunk->size() + entries.size() < chunk_size_) {
      const StoredEntry* const entry = merger_->Next();
      is_finished = entry == nullptr;
      if (is_finished || IsInDeletedRange(part, *entry)) continue;
      AppendBlockEntry({entry->key, entry->value, /*sequence=*/0, entry->is_deletion}, &entries);
    }
    TL_RETURN_IF_ERROR(merger_->status());
    if (is_finished) merger_.reset();
    if (entries.empty()) return is_finished;
    ByteWriter writer(chunk);
    PieceHeader{run_index, entries.size()}.Write(writer);
    writer.WriteRaw(entries);
    return is_finished;
  }

  bool IsInDeletedRange(const EntryPart& part, const StoredEntry& entry) const {
    return std::ranges::any_of(part.layers, [&](const auto& layer) {
      return entry.sequence < layer->FindDeletionSequence(entry.key, sequence_);
    });
  }

  const KeyRange range_;
  const Sequence sequence_;
  const size_t chunk_size_;
  std::shared_ptr<const TreeVersion> version_;  // Until the first chunk.
  // What remains to be sent, each with the index of its run in the PartitionCopy.
  std::deque<std::pair<size_t, std::variant<EntryPart, SegmentPart>>> parts_;
  std::optional<EntryMerger> merger_;  // Reads the first of `parts_`.
  uint64_t remaining_size_ = 0;        // Of the segments in `parts_`.
};

}  // namespace

std::unique_ptr<SegmentExporter> CreateTreeExporter(const TreeReader& snapshot,
                                                    PartitionId partition, size_t chunk_size) {
  return std::make_unique<TreeExporter>(snapshot, partition, chunk_size);
}

}  // namespace twinleaf::storage
