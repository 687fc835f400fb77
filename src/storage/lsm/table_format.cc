#include "storage/lsm/table_format.h"

#include <absl/base/optimization.h>
#include <lz4.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>

namespace twinleaf::storage {
namespace {

constexpr size_t kMaxCompressionRatio = 255;
constexpr size_t kMaxPrefetchedIndexSize = 2048;

BlockTrailer ReadTrailer(std::string_view block) {
  ByteReader reader(block.substr(block.size() - sizeof(BlockTrailer)));
  return {reader.ReadFixed<uint32_t>(), reader.ReadFixed<uint32_t>()};
}

}  // namespace

HashedBlock HashBlock(std::string_view payload, uint32_t uncompressed_size) {
  return {payload, uncompressed_size, XXH3_64bits(payload.data(), payload.size())};
}

BlockTrailer MakeBlockTrailer(BlockAddress address, const HashedBlock& block) {
  const uint64_t fields[] = {block.payload_hash, address.table_number, address.offset,
                             block.uncompressed_size};
  return {block.uncompressed_size, static_cast<uint32_t>(XXH3_64bits(fields, sizeof(fields)))};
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

std::optional<HashedBlock> VerifyBlock(BlockAddress address, std::string_view block) {
  if (block.size() < sizeof(BlockTrailer)) return std::nullopt;
  const auto [size, checksum] = ReadTrailer(block);
  const HashedBlock hashed = HashBlock(block.substr(0, block.size() - sizeof(BlockTrailer)), size);
  if (MakeBlockTrailer(address, hashed).checksum != checksum) return std::nullopt;
  return hashed;
}

std::optional<std::string_view> DecompressBlock(const HashedBlock& block, ByteBuffer& buffer) {
  const auto [payload, size, hash] = block;
  if (size == 0) return payload;
  if (size > kMaxCompressionRatio * payload.size()) return std::nullopt;
  char* const output = buffer.Reserve(size);
  if (LZ4_decompress_safe(payload.data(), output, payload.size(), size) != static_cast<int>(size)) {
    return std::nullopt;
  }
  return std::string_view(output, size);
}

std::optional<std::string_view> DecodeBlock(BlockAddress address, std::string_view block,
                                            ByteBuffer& buffer) {
  const std::optional<HashedBlock> hashed = VerifyBlock(address, block);
  return hashed ? DecompressBlock(*hashed, buffer) : std::nullopt;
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

bool BlockIndex::HasValidOffsets(uint32_t data_size) const {
  constexpr size_t kPairSize = 2 * sizeof(uint32_t);
  if (bytes_.size() < kPairSize || block_count() == 0 ||
      block_count() >= bytes_.size() / kPairSize) {
    return false;
  }
  size_t separator_end = 0;
  for (size_t index = 1; index <= block_count(); ++index) {
    if (GetBlockOffset(index) <= GetBlockOffset(index - 1) + sizeof(BlockTrailer) ||
        LoadWord(2 * index + 1) < separator_end) {
      return false;
    }
    separator_end = LoadWord(2 * index + 1);
  }
  return GetBlockOffset(block_count()) == data_size &&
         (block_count() + 1) * kPairSize + separator_end == bytes_.size();
}

bool BlockIndex::HasValidPrefix(std::string_view first_key, std::string_view last_key) const {
  const size_t prefix_size = LoadWord(1);
  // The bounds of a single key can be shorter than that key.
  return block_count() == 1 || (prefix_size <= first_key.size() &&
                                last_key.starts_with(first_key.substr(0, prefix_size)));
}

size_t BlockIndex::Search(std::string_view key, bool is_inclusive) const {
  if (block_count() == 1) return 0;
  for (size_t offset = 0; offset < std::min(bytes_.size(), kMaxPrefetchedIndexSize);
       offset += ABSL_CACHELINE_SIZE) {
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
