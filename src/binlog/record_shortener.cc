#include "binlog/record_shortener.h"

#include <algorithm>
#include <vector>

#include "access/key_class.h"
#include "base/errors.h"
#include "storage/metadata.h"
#include "storage/write_batch.h"
#include "topology/change_log_state.h"
#include "types/row_encoding.h"
#include "types/value_header.h"

namespace twinleaf::binlog {
namespace {

using spill::SpilledBytes;
using storage::Mutation;
using topology::ChangeLogReply;

// Parses the bytes from `offset` on with `read`, which needs at most `max_size`, and advances.
Status ReadHeader(SpilledBytes::Reader& source, uint64_t& offset, size_t max_size,
                  absl::FunctionRef<void(ByteReader&)> read) {
  std::string bytes;
  TL_RETURN_IF_ERROR(source.AppendRange(offset, max_size, &bytes));
  ByteReader reader(bytes);
  read(reader);
  if (!reader.ok()) return MakeError(errors::kCorruption, "A large row of the log is malformed");
  offset += bytes.size() - reader.remaining().size();
  return OkStatus();
}

}  // namespace

void RecordShortener::DescribeProgress(topology::ChangeLogRequest::Partition& partition) const {
  const auto images = images_.find(partition.id());
  if (images == images_.end()) return;
  partition.set_image_lsn(images->second.lsn);
  partition.set_image_offset(images->second.batch->size());
}

Status RecordShortener::AddImagePiece(const ChangeLogReply::Partition& page) {
  PendingImages& images = images_[page.id()];
  if (page.image_offset() == 0 || images.lsn != page.image_lsn())
    images = {page.image_lsn(), std::make_shared<SpilledBytes>()};
  if (page.image_offset() != images.batch->size()) {
    return MakeError(errors::kRetryable, "A before-image continues at offset {}, expected {}",
                     page.image_offset(), images.batch->size());
  }
  return images.batch->Append(page.image_piece(), values_->spiller());
}

Status RecordShortener::ShortenRow(std::string_view key, const SpilledRange& row,
                                   Timestamp timestamp, SpilledBytes::Reader& reader,
                                   std::string* output) {
  // Only the entries of tables are lists of values, and only the rows among them are read.
  if (row.size < LargeValueStore::kMinValueSize || key.starts_with(topology::kChangeLogKeyPrefix) ||
      access::ClassifyKey(key) != access::KeyClass::kOrdinary) {
    return reader.AppendRange(row.offset, row.size, output);
  }
  const uint64_t end = row.offset + row.size;
  uint64_t copied_end = row.offset;
  // The values follow the format version.
  for (uint64_t offset = row.offset + 1; offset < end;) {
    const uint64_t start = offset;
    ValueHeader header;
    const Status status =
        ReadHeader(reader, offset, std::min<uint64_t>(ValueHeader::kMaxSize, end - offset),
                   [&](ByteReader& bytes) { header = ReadValueHeader(bytes); });
    if (HasErrorCode(status, errors::kCorruption) || header.payload_size > end - offset) break;
    TL_RETURN_IF_ERROR(status);
    const SpilledRange payload{row.bytes, offset, header.payload_size};
    offset += payload.size;
    if (header.long_kind == ValueKind::kNull || payload.size < LargeValueStore::kMinValueSize)
      continue;
    TL_RETURN_IF_ERROR(reader.AppendRange(copied_end, start - copied_end, output));
    TL_ASSIGN_OR_RETURN(const std::string placeholder, values_->AddValue(payload, timestamp));
    Value value;
    value.SetBytes(header.long_kind, placeholder);
    ByteWriter writer(output);
    WriteValue(value, writer);
    copied_end = offset;
  }
  return reader.AppendRange(copied_end, end - copied_end, output);
}

Status RecordShortener::ShortenImages(const BytesPointer& batch, Timestamp timestamp,
                                      std::string* output) {
  constexpr size_t kMaxHeaderSize = 11;
  SpilledBytes::Reader reader(batch.get());
  for (uint64_t offset = 0; offset < batch->size();) {
    Mutation::Kind kind{};
    uint64_t size = 0;
    TL_RETURN_IF_ERROR(ReadHeader(reader, offset, kMaxHeaderSize, [&](ByteReader& bytes) {
      kind = bytes.ReadFixed<Mutation::Kind>();
      size = bytes.ReadVarint();
    }));
    std::string key;
    TL_RETURN_IF_ERROR(reader.AppendRange(offset, size, &key));
    offset += key.size();
    TL_RETURN_IF_ERROR(ReadHeader(reader, offset, kMaxHeaderSize,
                                  [&](ByteReader& bytes) { size = bytes.ReadVarint(); }));
    size = std::min(size, batch->size() - offset);
    std::string row;
    TL_RETURN_IF_ERROR(ShortenRow(key, {batch, offset, size}, timestamp, reader, &row));
    AppendMutation(Mutation{kind, key, row}, output);
    offset += size;
  }
  return OkStatus();
}

// See StagedCommitter::ApplyLargeValue().
StatusOr<bool> RecordShortener::ShortenRowPiece(PartitionId partition,
                                                const transaction::Record& record,
                                                std::string* output) {
  std::vector<Mutation> mutations;
  storage::VisitMutations(record.rows, [&](const Mutation& entry) { mutations.push_back(entry); });
  if (mutations.empty() || !storage::IsMetadataKey(mutations[0].key)) return false;
  const std::pair id(partition, record.transaction);
  if (mutations[0].kind == Mutation::Kind::kPut)
    partial_rows_[id] = std::make_shared<SpilledBytes>();
  const auto entry = partial_rows_.find(id);
  if (entry == partial_rows_.end()) return false;
  const BytesPointer row = entry->second;
  TL_RETURN_IF_ERROR(row->Append(mutations[0].value, values_->spiller()));
  if (mutations.back().kind != Mutation::Kind::kMoveToRow) return true;
  partial_rows_.erase(id);
  const std::string_view key = mutations.back().value;
  SpilledBytes::Reader reader(row.get());
  std::string value;
  TL_RETURN_IF_ERROR(ShortenRow(key, {row, 0, row->size()}, record.timestamp, reader, &value));
  AppendMutation(Mutation{Mutation::Kind::kPut, key, value}, output);
  return true;
}

StatusOr<std::string_view> RecordShortener::ShortenRecord(const ChangeLogReply::Partition& page,
                                                          std::string_view payload,
                                                          std::string* storage) {
  constexpr size_t kMinFirstPieceSize = LargeValueStore::kMinValueSize / 4;
  const bool has_images = page.image_lsn() != 0;
  if (!has_images && partial_rows_.empty() && payload.size() < kMinFirstPieceSize) return payload;
  TL_ASSIGN_OR_RETURN(transaction::Record record, transaction::DecodeRecord(payload));
  if (record.type != transaction::RecordType::kAppliedPart) return payload;
  std::string images;
  if (has_images) {
    const auto pending = images_.extract(page.id());
    if (pending.empty() || pending.mapped().lsn != page.image_lsn()) {
      return MakeError(errors::kRetryable, "Record {} of partition {} lacks its before-images",
                       page.image_lsn(), page.id());
    }
    TL_RETURN_IF_ERROR(ShortenImages(pending.mapped().batch, record.timestamp, &images));
    record.before_images = images;
  }
  std::string rows;
  TL_ASSIGN_OR_RETURN(const bool is_piece, ShortenRowPiece(page.id(), record, &rows));
  if (!is_piece && !has_images) return payload;
  if (is_piece) record.rows = rows;
  storage->clear();
  EncodeRecord(record, storage);
  return std::string_view(*storage);
}

}  // namespace twinleaf::binlog
