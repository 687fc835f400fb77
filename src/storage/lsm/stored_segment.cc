#include "storage/lsm/stored_segment.h"

#include <utility>

#include "base/check.h"
#include "storage/lsm/bloom_filter.h"

namespace twinleaf::storage {
namespace {

// Returns the first and the last key of a data block, or nothing if it is malformed.
std::optional<std::pair<std::string, std::string>> ReadBlockBounds(const HashedBlock& block) {
  ByteBuffer buffer;
  const std::optional<std::string_view> contents = DecompressBlock(block, buffer);
  if (!contents) return std::nullopt;
  ByteReader reader(*contents);
  StoredEntry entry;
  ReadBlockEntry(reader, &entry);
  const std::string_view first_key = entry.key;
  while (!reader.empty()) ReadBlockEntry(reader, &entry);
  if (!reader.ok()) return std::nullopt;
  return std::pair(std::string(first_key), std::string(entry.key));
}

}  // namespace

std::optional<VerifiedSegment> VerifySegment(BlockAddress address, const SegmentSizes& sizes,
                                             std::string_view bytes) {
  TL_CHECK(bytes.size() == sizes.GetTotalSize(), "the segment has {} bytes, expected {}",
           bytes.size(), sizes.GetTotalSize());
  const auto verify_block = [&](uint64_t offset, size_t size) {
    return VerifyBlock({address.table_number, address.offset + offset}, bytes.substr(offset, size));
  };
  const std::optional<HashedBlock> index_block = verify_block(sizes.data_size, sizes.index_size);
  const std::optional<HashedBlock> filter_block =
      verify_block(uint64_t{sizes.data_size} + sizes.index_size, sizes.filter_size);
  if (!index_block || !filter_block || !IsValidFilterSize(filter_block->payload.size())) {
    return std::nullopt;
  }
  const BlockIndex index(index_block->payload);
  if (!index.HasValidOffsets(sizes.data_size)) return std::nullopt;

  VerifiedSegment segment{sizes};
  segment.blocks.reserve(index.block_count() + 2);
  for (size_t i = 0; i < index.block_count(); ++i) {
    const uint32_t offset = index.GetBlockOffset(i);
    const std::optional<HashedBlock> block =
        verify_block(offset, index.GetBlockOffset(i + 1) - offset);
    if (!block) return std::nullopt;
    segment.blocks.push_back(*block);
  }
  const auto first_bounds = ReadBlockBounds(segment.blocks.front());
  const auto last_bounds =
      index.block_count() == 1 ? first_bounds : ReadBlockBounds(segment.blocks.back());
  if (!first_bounds || !last_bounds) return std::nullopt;
  segment.first_key = first_bounds->first;
  segment.last_key = last_bounds->second;
  if (segment.first_key > segment.last_key ||
      !index.HasValidPrefix(segment.first_key, segment.last_key)) {
    return std::nullopt;
  }
  segment.blocks.push_back(*index_block);
  segment.blocks.push_back(*filter_block);
  return segment;
}

}  // namespace twinleaf::storage
