#include "storage/lsm/table_format.h"

#include <lz4.h>
#include <xxhash.h>

#include <cstring>

namespace twinleaf::storage {
namespace {

constexpr size_t kCacheLineSize = 64;
constexpr size_t kMaxPrefetchedIndexSize = 2048;

BlockTrailer ReadTrailer(std::string_view block) {
  ByteReader reader(block.substr(block.size() - sizeof(BlockTrailer)));
  return {reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint32_t>()};
}

}  // namespace

BlockTrailer MakeBlockTrailer(BlockAddress address, std::string_view payload,
                              uint32_t uncompressed_size) {
  const uint64_t fields[] = {XXH3_64bits(payload.data(), payload.size()), address.table_number,
                             address.offset, uncompressed_size};
  return {uncompressed_size, static_cast<uint32_t>(XXH3_64bits(fields, sizeof(fields)))};
}

std::optional<std::string_view> CompressBlock(std::string_view contents, ByteBuffer& buffer) {
  const int capacity = LZ4_compressBound(contents.size());
  char* const output = buffer.Reserve(capacity);
  const size_t size = LZ4_compress_default(contents.data(), output, contents.size(), capacity);
  if (size == 0 || size > contents.size() - contents.size() / 8) return std::nullopt;
  return std::string_view(output, size);
}

size_t GetBlockContentSize(std::string_view block) {
  return std::max<size_t>(block.size(), ReadTrailer(block).uncompressed_size);
}

std::optional<std::string_view> DecodeBlock(BlockAddress address, std::string_view block,
                                            ByteBuffer& buffer) {
  if (block.size() < sizeof(BlockTrailer)) return std::nullopt;
  const auto [size, checksum] = ReadTrailer(block);
  block.remove_suffix(sizeof(BlockTrailer));
  if (MakeBlockTrailer(address, block, size).checksum != checksum) return std::nullopt;
  if (size == 0) return block;
  char* const output = buffer.Reserve(size);
  if (LZ4_decompress_safe(block.data(), output, block.size(), size) != static_cast<int>(size)) {
    return std::nullopt;
  }
  return std::string_view(output, size);
}

std::string BlockIndex::Encode(const std::vector<Block>& blocks, size_t prefix_size) {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed<uint32_t>(blocks.size());
  writer.WriteFixed<uint32_t>(prefix_size);
  std::string separators;
  for (const Block& block : blocks) {
    if (&block != &blocks.front()) separators.append(block.separator, prefix_size);
    writer.WriteFixed<uint32_t>(block.end_offset);
    writer.WriteFixed<uint32_t>(separators.size());
  }
  return bytes + separators;
}

size_t BlockIndex::Search(std::string_view key, bool is_inclusive) const {
  for (size_t offset = 0; offset < std::min(bytes_.size(), kMaxPrefetchedIndexSize);
       offset += kCacheLineSize) {
    __builtin_prefetch(bytes_.data() + offset);
  }
  key.remove_prefix(LoadWord(1));
  const char* const separators = bytes_.data() + 2 * (block_count() + 1) * sizeof(uint32_t);
  size_t first = 1;
  for (size_t end = block_count(); first < end;) {
    const size_t middle = (first + end) / 2;
    const std::string_view separator(separators + LoadWord(2 * middle + 1),
                                     separators + LoadWord(2 * middle + 3));
    separator.compare(key) < (is_inclusive ? 1 : 0) ? first = middle + 1 : end = middle;
  }
  return first - 1;
}

}  // namespace twinleaf::storage
