#ifndef TWINLEAF_STORAGE_LSM_SEGMENT_CHUNK_H_
#define TWINLEAF_STORAGE_LSM_SEGMENT_CHUNK_H_

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "storage/lsm/level_set.h"
#include "storage/lsm/stored_segment.h"

// The chunks in which one LSM tree sends a partition to another. A chunk is a sequence of pieces.
// The runs follow each other from the newest to the oldest, and the keys of a run ascend.
namespace twinleaf::storage {

// Further runs of level 0 are merged with the memtables, so that no copy stalls its receiver.
inline constexpr size_t kMaxCopiedLevel0RunCount = 12;
inline constexpr size_t kMaxCopiedRunCount = kLastLevel + kMaxCopiedLevel0RunCount + 1;

// Precedes the bytes of a piece: adjacent segments as they are stored or, if `segments` is empty,
// entries in the encoding of a data block.
struct PieceHeader {
  void Write(ByteWriter& writer) const {
    for (const uint64_t field : {run_index, size, uint64_t{segments.size()}})
      writer.WriteVarint(field);
    if (segments.empty()) return;
    for (const SegmentSizes& sizes : segments) {
      for (const uint32_t field : {sizes.data_size, sizes.index_size, sizes.filter_size})
        writer.WriteVarint(field);
    }
    for (const uint64_t field : {address.table_number, address.offset, statistics.entry_count,
                                 statistics.deletion_count, statistics.max_deletion_excess}) {
      writer.WriteVarint(field);
    }
  }

  // Marks `reader` as failed if the header is malformed.
  static PieceHeader Read(ByteReader& reader) {
    PieceHeader header{reader.ReadVarint(), reader.ReadVarint()};
    if (header.run_index >= kMaxCopiedRunCount) reader.MarkFailed();
    header.segments.resize(reader.ReadCount());
    if (header.segments.empty()) return header;
    uint64_t total_size = 0;
    for (SegmentSizes& sizes : header.segments) {
      for (uint32_t* field : {&sizes.data_size, &sizes.index_size, &sizes.filter_size})
        *field = static_cast<uint32_t>(reader.ReadVarint());
      total_size += sizes.GetTotalSize();
    }
    header.address = {reader.ReadVarint(), reader.ReadVarint()};
    header.statistics = {reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()};
    if (total_size != header.size ||
        header.statistics.deletion_count > header.statistics.entry_count) {
      reader.MarkFailed();
    }
    return header;
  }

  uint64_t run_index = 0;  // In the PartitionCopy.
  uint64_t size = 0;       // Of the bytes that follow.
  std::vector<SegmentSizes> segments;
  BlockAddress address;  // Of the first segment in the source's table.
  // The segments' share of their table's statistics, by size. Only compactions use it.
  Table::Statistics statistics;
};

// Returns the segments of a piece, or nothing if one of them is damaged.
inline std::optional<std::vector<VerifiedSegment>> VerifyPiece(const PieceHeader& header,
                                                               std::string_view bytes) {
  std::vector<VerifiedSegment> segments;
  BlockAddress address = header.address;
  for (const SegmentSizes& sizes : header.segments) {
    std::optional<VerifiedSegment> segment =
        VerifySegment(address, sizes, bytes.substr(0, sizes.GetTotalSize()));
    if (!segment) return std::nullopt;
    segments.push_back(*std::move(segment));
    bytes.remove_prefix(sizes.GetTotalSize());
    address.offset += sizes.GetTotalSize();
  }
  return segments;
}

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_SEGMENT_CHUNK_H_
