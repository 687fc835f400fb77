#include "transaction/log/record.h"

#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/log/metadata.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;

bool HasKind(const Mutation& mutation, MetadataKind kind) {
  return mutation.key.starts_with(MetadataKey(kind).view());
}

bool IsHousekeeping(const Mutation& mutation) {
  return storage::IsMetadataKey(mutation.key) && !HasKind(mutation, MetadataKind::kPrepared) &&
         !HasKind(mutation, MetadataKind::kVote) &&
         !HasKind(mutation, MetadataKind::kPartialValue) &&
         !HasKind(mutation, MetadataKind::kSchemaVersionBarrier) &&
         !(HasKind(mutation, MetadataKind::kOutcome) && mutation.kind == Mutation::Kind::kPut);
}

bool IsValidBatch(std::string_view batch) {
  return storage::VisitMutations(batch, [](const Mutation&) {});
}

Status MakeMalformedRecordError(std::string_view part) {
  return MakeError(errors::kCorruption, "a log record has a malformed {}", part);
}

}  // namespace

void EncodeRecord(const Record& record, std::string* payload) {
  if (record.type != RecordType::kHousekeeping) {
    payload->push_back(storage::kBatchHeaderTag);
    EncodeAsString(payload, record.rows.size(), record.counter_rows.size(), record);
  }
  for (const std::string_view batch :
       {record.rows, record.counter_rows, record.internal_mutations}) {
    if (!batch.empty()) payload->append(batch);
  }
}

StatusOr<Record> DecodeRecord(std::string_view payload) {
  Record record;
  ByteReader reader(payload);
  if (ByteReader header(storage::ReadBatchHeader(reader)); !header.empty()) {
    record.rows = reader.ReadRaw(header.ReadVarint());
    record.counter_rows = reader.ReadRaw(header.ReadVarint());
    if (!header.ok() || !DecodeFields(header.remaining(), record)) reader.MarkFailed();
    if (reader.ok() &&
        (record.type == RecordType::kHousekeeping || record.type > RecordType::kClose)) {
      return MakeError(errors::kCorruption, "the header of a log record has the unknown type {}",
                       static_cast<int>(record.type));
    }
  }
  if (!reader.ok()) return MakeMalformedRecordError("header");
  record.internal_mutations = reader.remaining();
  const auto inspect_mutation = [&](const Mutation& mutation) {
    if (record.type == RecordType::kHousekeeping && !IsHousekeeping(mutation)) {
      record.type = RecordType::kUntyped;
    }
    if (mutation.kind != Mutation::Kind::kPut) return;
    if (HasKind(mutation, MetadataKind::kCeiling)) {
      record.ceiling = DecodeMetadata<Timestamp>(mutation.value);
    } else if (record.type == RecordType::kPrepare && HasKind(mutation, MetadataKind::kPrepared)) {
      record.rows = DecodeMetadata<PreparedValue>(mutation.value).batch;
    }
  };
  if (!storage::VisitMutations(record.internal_mutations, inspect_mutation) ||
      !IsValidBatch(record.rows) || !IsValidBatch(record.counter_rows) ||
      !IsValidBatch(record.increments) || !IsValidBatch(record.before_images)) {
    return MakeMalformedRecordError("batch");
  }
  return record;
}

}  // namespace twinleaf::transaction
