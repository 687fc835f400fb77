#include "storage/lsm/table_writer.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/errors.h"
#include "storage/lsm/bloom_filter.h"
#include "storage/store_key.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kBlockContentSize = 4096;
constexpr size_t kMaxSegmentBlockCount = 128;
constexpr size_t kMaxSegmentSize = 1 << 20;
// The disk gets a table in parts of this size, so that a write of the log never queues behind much.
constexpr size_t kWriteSize = 256 << 10;

size_t GetSharedPrefixSize(std::string_view left, std::string_view right) {
  const size_t max_size = std::min(left.size(), right.size());
  size_t size = 0;
  while (size + sizeof(uint64_t) <= max_size &&
         std::memcmp(&left[size], &right[size], sizeof(uint64_t)) == 0) {
    size += sizeof(uint64_t);
  }
  while (size < max_size && left[size] == right[size]) ++size;
  return size;
}

}  // namespace

TableWriter::TableWriter(TableDirectory* directory, const TableOptions& options)
    : directory_(*directory),
      options_(options),
      number_(directory->AllocateNumber()),
      path_(directory->GetTablePath(number_)) {}

TableWriter::~TableWriter() {
  if (file_ != nullptr) directory_.disk().RemoveImmutableFile(path_).IgnoreError();
}

Status TableWriter::AddEntry(const StoredEntry& entry) {
  const std::string_view key = entry.key;
  const size_t shared_size = GetSharedPrefixSize(key, last_key_);
  const int order =
      key.substr(shared_size, 1).compare(std::string_view(last_key_).substr(shared_size, 1));
  if (order < 0 || (order == 0 && entry.sequence >= last_sequence_)) {
    return MakeError(errors::kCorruption, "the entries for {} are not in key order", path_);
  }
  // All entries of a key stay in one block.
  if (order > 0 && !block_.empty()) {
    if (StartsSegment(entry, shared_size)) {
      TL_RETURN_IF_ERROR(FinishSegment());
    } else if (block_.size() + key.size() + entry.value.size() > kBlockContentSize) {
      const bool is_segment_full = segment_blocks_.size() == kMaxSegmentBlockCount ||
                                   GetSize() + block_.size() - segment_offset_ >= kMaxSegmentSize;
      TL_RETURN_IF_ERROR(is_segment_full ? FinishSegment() : FinishBlock());
    }
  }
  const bool is_first = segment_blocks_.empty();
  if (is_first) segment_first_key_ = key;
  segment_prefix_size_ = is_first ? key.size() : std::min(segment_prefix_size_, shared_size);
  if (block_.empty()) segment_blocks_.push_back({std::string(key.substr(0, shared_size + 1))});
  AppendBlockEntry(entry, &block_);

  segment_hashes_.push_back(HashFilterKey(key));
  const std::string_view prefix = GetKeyPrefix(key);
  if (prefix.size() > (is_first ? 0 : shared_size) && prefix.size() < key.size()) {
    segment_hashes_.push_back(HashFilterKey(prefix));
  }
  last_key_ = key;
  last_sequence_ = entry.sequence;
  ++statistics_.entry_count;
  if (entry.is_deletion) {
    ++statistics_.deletion_count;
    statistics_.max_deletion_excess = std::max(statistics_.max_deletion_excess, ++deletion_excess_);
  } else if (deletion_excess_ > 0) {
    --deletion_excess_;
  }
  // The writer of a rebuild can wait long for its next row. No version follows sequence 0.
  return entry.sequence == 0 && block_.size() > kMaxSegmentSize ? FinishSegment() : OkStatus();
}

Status TableWriter::AddSegments(std::span<const VerifiedSegment> segments,
                                const Table::Statistics& statistics) {
  if (!block_.empty()) TL_RETURN_IF_ERROR(FinishSegment());
  for (const VerifiedSegment& segment : segments) {
    if (segment.first_key <= last_key_) {
      return MakeError(errors::kCorruption, "the segments for {} are not in key order", path_);
    }
    for (const HashedBlock& block : segment.blocks) TL_RETURN_IF_ERROR(AppendBlock(block).status());
    last_key_ = segment.last_key;
    ListSegment(segment.sizes, segment.first_key);
  }
  last_sequence_ = 0;
  statistics_.entry_count += statistics.entry_count;
  statistics_.deletion_count += statistics.deletion_count;
  statistics_.max_deletion_excess =
      std::max(statistics_.max_deletion_excess, statistics.max_deletion_excess);
  return OkStatus();
}

// Damage then concerns one partition, and the size of a dropped index is known without I/O.
bool TableWriter::StartsSegment(const StoredEntry& entry, size_t shared_size) const {
  const size_t prefix_size = std::min(segment_prefix_size_, shared_size);
  if (prefix_size >= kPartitionPrefixSize + access::kIndexPrefixSize) return false;
  return prefix_size < kPartitionPrefixSize || segment_blocks_.size() > 1 ||
         block_.size() + entry.value.size() > kBlockContentSize;
}

Status TableWriter::FinishBlock() {
  const std::optional<std::string_view> compressed = CompressBlock(block_, compressed_bytes_);
  TL_RETURN_IF_ERROR(
      AppendBlock(HashBlock(compressed.value_or(block_), compressed ? block_.size() : 0)).status());
  segment_blocks_.back().end_offset = GetSize() - segment_offset_;
  block_.clear();
  if (block_.capacity() > kWriteSize) {
    block_.shrink_to_fit();
    compressed_bytes_ = {};
  }
  return OkStatus();
}

Status TableWriter::FinishSegment() {
  TL_RETURN_IF_ERROR(FinishBlock());
  SegmentSizes sizes{segment_blocks_.back().end_offset};
  const std::string index = BlockIndex::Encode(segment_blocks_, segment_prefix_size_);
  TL_ASSIGN_OR_RETURN(sizes.index_size, AppendBlock(HashBlock(index)));
  const std::string filter = BuildBloomFilter(segment_hashes_, options_.filter_bits_per_key);
  TL_ASSIGN_OR_RETURN(sizes.filter_size, AppendBlock(HashBlock(filter)));
  ListSegment(sizes, segment_first_key_);
  segment_blocks_.clear();
  segment_hashes_.clear();
  return OkStatus();
}

void TableWriter::ListSegment(const SegmentSizes& sizes, std::string_view first_key) {
  TL_CHECK(segment_offset_ + sizes.GetTotalSize() == GetSize(),
           "the segment at offset {} of {} has {} bytes, but ends at {}", segment_offset_, path_,
           sizes.GetTotalSize(), GetSize());
  ByteWriter writer(&encoded_segments_);
  for (const uint32_t size : {sizes.data_size, sizes.index_size, sizes.filter_size}) {
    writer.WriteVarint(size);
  }
  writer.WriteString(first_key);
  writer.WriteString(last_key_);
  ++segment_count_;
  segment_offset_ = GetSize();
}

StatusOr<TablePointer> TableWriter::Finish() {
  if (!block_.empty()) TL_RETURN_IF_ERROR(FinishSegment());
  std::string payload;
  ByteWriter writer(&payload);
  for (const uint64_t count : {statistics_.entry_count, statistics_.deletion_count,
                               statistics_.max_deletion_excess, segment_count_}) {
    writer.WriteVarint(count);
  }
  // With long keys the directory is large, and OpenTable() reads it again.
  TL_RETURN_IF_ERROR(AppendBlock(HashBlock(encoded_segments_.insert(0, payload))).status());
  std::string().swap(encoded_segments_);
  payload.clear();
  writer.WriteFixed<uint64_t>(segment_offset_);
  writer.WriteFixed<uint32_t>(kLsmFormatVersion);
  TL_RETURN_IF_ERROR(AppendBlock(HashBlock(payload)).status());
  TL_RETURN_IF_ERROR(WriteBytes(output_));
  TL_RETURN_IF_ERROR(file_->Sync());
  TL_ASSIGN_OR_RETURN(TablePointer table, directory_.OpenTable(number_));
  table->set_is_obsolete(true);
  file_.reset();
  return table;
}

StatusOr<uint32_t> TableWriter::AppendBlock(const HashedBlock& block) {
  const std::string_view payload = block.payload;
  const BlockTrailer trailer = MakeBlockTrailer({number_, GetSize()}, block);
  for (std::string_view bytes :
       {payload, std::string_view(reinterpret_cast<const char*>(&trailer), sizeof(trailer))}) {
    while (output_.size() + bytes.size() > kWriteSize) {
      const size_t size = kWriteSize - output_.size();
      TL_RETURN_IF_ERROR(WriteBytes(output_.append(bytes.substr(0, size))));
      output_.clear();
      bytes.remove_prefix(size);
    }
    output_.append(bytes);
  }
  return payload.size() + sizeof(trailer);
}

Status TableWriter::WriteBytes(std::string_view bytes) {
  if (options_.reserved_size > 0) {
    TL_ASSIGN_OR_RETURN(const uint64_t free_size, directory_.disk().GetFreeSize(directory_.path()));
    if (free_size < options_.reserved_size + *directory_.claimed_size() + bytes.size()) {
      return MakeError(errors::kDiskFull,
                       "No space left on device: {} needs space that is reserved for the log",
                       path_);
    }
  }
  if (file_ == nullptr) {
    TL_ASSIGN_OR_RETURN(file_, directory_.disk().CreateImmutableFile(path_));
  }
  written_size_ += bytes.size();
  directory_.AddWrittenSize(bytes.size());
  return file_->Append(bytes);
}

}  // namespace twinleaf::storage
