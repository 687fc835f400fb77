#include "transaction/log/change_decoder.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "storage/metadata.h"
#include "storage/write_batch.h"

namespace twinleaf::transaction {

Status ChangedRows::Spill(spill::ChunkSpiller& spiller) {
  TL_RETURN_IF_ERROR(spiller.SpillChunk(rows));
  return spiller.SpillChunk(before_images);
}

StatusOr<std::optional<Record>> ChangeDecoder::AddRecord(std::string_view payload) {
  TL_ASSIGN_OR_RETURN(Record record, DecodeRecord(payload));
  switch (record.type) {
    case RecordType::kUntyped:
      return MakeError(errors::kCorruption, "a record of log format 1 has no timestamp");
    case RecordType::kClose:
      closed_timestamp_ = std::max(closed_timestamp_, record.timestamp);
      return std::nullopt;
    case RecordType::kAppliedPart:
      if (record.timestamp > start_timestamp_) TL_RETURN_IF_ERROR(AddAppliedPart(record));
      return std::nullopt;
    case RecordType::kCommit:
    case RecordType::kCommitPrepared:
    case RecordType::kSchemaBarrier:
    case RecordType::kDeleteRanges:
    case RecordType::kIngest:
      break;
    default:
      return std::nullopt;
  }
  if (record.timestamp <= closed_timestamp_) {
    return MakeError(errors::kCorruption, "a change at timestamp {} follows the close record of {}",
                     record.timestamp, closed_timestamp_);
  }
  if (record.timestamp <= start_timestamp_) return std::nullopt;
  if (record.part_count == 0) return record;
  auto parts = incomplete_transactions_.extract(record.transaction);
  const uint64_t part_count = parts.empty() ? 0 : parts.mapped().part_count;
  if (part_count != record.part_count) {
    return MakeError(errors::kCorruption,
                     "the commit at timestamp {} follows {} parts, expected {}", record.timestamp,
                     part_count, record.part_count);
  }
  completed_rows_ = std::move(parts.mapped().batches);
  record.rows = completed_rows_.rows.last_chunk();
  record.before_images = completed_rows_.before_images.last_chunk();
  return record;
}

Status ChangeDecoder::SpillParts(spill::ChunkSpiller& spiller) {
  for (auto& [id, parts] : incomplete_transactions_) {
    TL_RETURN_IF_ERROR(parts.batches.Spill(spiller));
  }
  return OkStatus();
}

size_t ChangeDecoder::GetPartSize() const {
  size_t size = 0;
  for (const auto& [id, parts] : incomplete_transactions_) size += parts.batches.GetMemorySize();
  return size;
}

ChangedRows ChangeDecoder::TakeRows(const Record& change) {
  if (change.part_count != 0) return std::move(completed_rows_);
  return {spill::ChunkBuffer(change.rows), spill::ChunkBuffer(change.before_images)};
}

Status ChangeDecoder::AddAppliedPart(const Record& record) {
  using storage::Mutation;
  AppliedParts& parts = incomplete_transactions_[record.transaction];
  if (record.part_index == 0) {
    parts = {.batches = {.before_images = std::move(parts.batches.before_images)},
             .last_image_key = std::move(parts.last_image_key)};
  }
  if (record.part_index != parts.part_count) {
    return MakeError(errors::kCorruption,
                     "the commit at timestamp {} has part_index {}, expected {}", record.timestamp,
                     record.part_index, parts.part_count);
  }
  ++parts.part_count;
  storage::VisitMutations(record.before_images, [&](const Mutation& image) {
    // A new primary that repeats a part finds the new values in the row store.
    if (image.key <= parts.last_image_key) return;
    parts.last_image_key = image.key;
    storage::AppendMutation(image, &parts.batches.before_images.last_chunk());
  });
  std::string& rows = parts.batches.rows.last_chunk();
  storage::VisitMutations(record.rows, [&](const Mutation& mutation) {
    if (!storage::IsMetadataKey(mutation.key)) {
      storage::AppendMutation(mutation, &rows);
    } else if (mutation.kind == Mutation::Kind::kMoveToRow) {
      storage::AppendMutation({Mutation::Kind::kPut, mutation.value, parts.partial_value}, &rows);
      parts.partial_value.clear();
    } else {
      parts.partial_value.append(mutation.value);
    }
  });
  return OkStatus();
}

}  // namespace twinleaf::transaction
