#ifndef TWINLEAF_STORAGE_LSM_TABLE_FORMAT_H_
#define TWINLEAF_STORAGE_LSM_TABLE_FORMAT_H_

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "storage/lsm/entry.h"

// The blocks of a table file. docs/internals/storage-format.md specifies the file.
namespace twinleaf::storage {

// Of the directory, the manifest and the tables.
inline constexpr uint32_t kLsmFormatVersion =
    GetConstantFormatVersion<StoredFormat::kLsmRowStore>();

// Memory that is reused, and never initialized.
class ByteBuffer {
 public:
  // Returns room for `size` bytes. The earlier contents are lost.
  char* Reserve(size_t size) {
    if (size > capacity_) {
      capacity_ = size + size / 8;
      bytes_ = std::make_unique_for_overwrite<char[]>(capacity_);
    }
    return bytes_.get();
  }
  size_t capacity() const { return capacity_; }

 private:
  std::unique_ptr<char[]> bytes_;
  size_t capacity_ = 0;
};

// Checksums cover it, so a block that the disk returns from another position counts as damaged.
struct BlockAddress {
  uint64_t table_number = 0;
  uint64_t offset = 0;
};

// Follows the payload of every block.
struct BlockTrailer {
  uint32_t uncompressed_size = 0;  // Zero if the payload is not compressed.
  uint32_t checksum = 0;
};

// The last block: the offset of the list of segments, and the format version.
inline constexpr size_t kFooterSize = sizeof(uint64_t) + sizeof(uint32_t) + sizeof(BlockTrailer);

// A block without its address. Its checksum at any address follows from these fields alone, so a
// copied block keeps the hash that was verified.
struct HashedBlock {
  std::string_view payload;
  uint32_t uncompressed_size = 0;
  uint64_t payload_hash = 0;
};

HashedBlock HashBlock(std::string_view payload, uint32_t uncompressed_size = 0);
BlockTrailer MakeBlockTrailer(BlockAddress address, const HashedBlock& block);

// Returns the LZ4 form of `contents` in `buffer`, or nothing if it saves too little.
std::optional<std::string_view> CompressBlock(std::string_view contents, ByteBuffer& buffer);

// `block` is a payload and its trailer. Returns the size of its contents, without any check.
size_t GetBlockContentSize(std::string_view block);
// Returns nothing if `block` is damaged, or belongs to another address.
std::optional<HashedBlock> VerifyBlock(BlockAddress address, std::string_view block);
// Returns the contents, which lie in `block` or in `buffer`, or nothing if they are malformed.
std::optional<std::string_view> DecompressBlock(const HashedBlock& block, ByteBuffer& buffer);
// Does both of these.
std::optional<std::string_view> DecodeBlock(BlockAddress address, std::string_view block,
                                            ByteBuffer& buffer);

// The contents of a data block are entries, by ascending key and then by descending sequence.
inline void AppendBlockEntry(const StoredEntry& entry, std::string* contents) {
  const uint64_t tag = entry.sequence << 1 | (entry.is_deletion ? 1 : 0);
  if ((entry.value.size() | tag | entry.key.size()) < 0x80) [[likely]] {
    const char header[] = {static_cast<char>(entry.value.size()), static_cast<char>(tag),
                           static_cast<char>(entry.key.size())};
    contents->append(header, sizeof(header)).append(entry.key).append(entry.value);
    return;
  }
  ByteWriter writer(contents);
  writer.WriteVarint(entry.value.size());
  writer.WriteVarint(tag);
  writer.WriteString(entry.key);
  writer.WriteRaw(entry.value);
}

[[gnu::always_inline]] inline void ReadBlockEntry(ByteReader& reader, StoredEntry* entry) {
  const std::string_view bytes = reader.remaining();
  uint64_t value_size = 0;
  uint64_t tag = 0;
  if (bytes.size() >= 3 && ((bytes[0] | bytes[1] | bytes[2]) & 0x80) == 0) [[likely]] {
    value_size = static_cast<uint8_t>(bytes[0]);
    tag = static_cast<uint8_t>(bytes[1]);
    reader.ReadRaw(3);
    entry->key = reader.ReadRaw(static_cast<uint8_t>(bytes[2]));
  } else {
    value_size = reader.ReadVarint();
    tag = reader.ReadVarint();
    entry->key = reader.ReadString();
  }
  entry->value = reader.ReadRaw(value_size);
  entry->sequence = tag >> 1;
  entry->is_deletion = (tag & 1) != 0;
}

// Finds the data blocks of a segment. It holds the end of each block, and the shortest key that
// separates it from the previous one. Those are stored without the prefix that all keys share.
class BlockIndex {
 public:
  struct Block {
    std::string separator;
    uint32_t end_offset = 0;
  };

  // The separators of `blocks` still have the shared prefix, which has `prefix_size` bytes.
  static std::string Encode(const std::vector<Block>& blocks, size_t prefix_size);

  // Borrows the result of Encode().
  explicit BlockIndex(std::string_view bytes) : bytes_(bytes) {}

  // Returns whether the other methods are safe for a segment with `data_size` bytes of blocks. The
  // searches also need HasValidPrefix() for the bounds of its keys.
  bool HasValidOffsets(uint32_t data_size) const;
  bool HasValidPrefix(std::string_view first_key, std::string_view last_key) const;

  size_t block_count() const { return LoadWord(0); }
  // Returns the offset within the segment. `index` may be block_count().
  uint32_t GetBlockOffset(size_t index) const { return index == 0 ? 0 : LoadWord(2 * index); }

  // Returns the only block that can hold `key`, a whole key from the segment's first to its last.
  size_t FindBlock(std::string_view key) const { return Search(key, /*is_inclusive=*/true); }
  // The same for the keys just below `key`.
  size_t FindBlockBefore(std::string_view key) const { return Search(key, /*is_inclusive=*/false); }

 private:
  uint32_t LoadWord(size_t index) const {
    uint32_t word = 0;
    std::memcpy(&word, bytes_.data() + index * sizeof(word), sizeof(word));
    return word;
  }
  size_t Search(std::string_view key, bool is_inclusive) const;

  std::string_view bytes_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TABLE_FORMAT_H_
