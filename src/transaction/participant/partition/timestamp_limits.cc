#include "transaction/participant/partition/timestamp_limits.h"

#include "base/check.h"
#include "transaction/log/metadata.h"

namespace twinleaf::transaction {
namespace {

Timestamp ReadTimestamp(const storage::Metadata& metadata, MetadataKind kind) {
  return FindMetadata<Timestamp>(metadata, MetadataKey(kind)).value_or(0);
}

}  // namespace

// Only a malformed record stores a closed timestamp above the ceiling.
TimestampLimits::TimestampLimits(const storage::Metadata& metadata)
    : inherited_ceiling_(std::max(ReadTimestamp(metadata, MetadataKind::kCeiling),
                                  ReadTimestamp(metadata, MetadataKind::kClosed))),
      closed_timestamp_(ReadTimestamp(metadata, MetadataKind::kClosed)) {}

void TimestampLimits::AddRecord(const Record& record, Lsn lsn) {
  if (record.timestamp == 0) return;
  TL_CHECK(record.timestamp <= ceiling_, "timestamp {} is above the ceiling {}", record.timestamp,
           ceiling_);
  max_appended_timestamp_ = std::max(max_appended_timestamp_, record.timestamp);
  if (record.type == RecordType::kHousekeeping) return;
  TL_CHECK(record.timestamp > closed_timestamp_,
           "timestamp {} is not above the closed timestamp {}", record.timestamp,
           closed_timestamp_);
  if (record.type == RecordType::kClose) {
    closed_timestamp_ = record.timestamp;
    close_lsn_ = lsn;
  } else {
    max_change_timestamp_ = std::max(max_change_timestamp_, record.timestamp);
  }
}

void TimestampLimits::SetCeiling(Timestamp ceiling, Lsn lsn) {
  ceiling_ = ceiling;
  ceiling_lsn_ = lsn;
  committed_ceiling_ = std::min(committed_ceiling_, ceiling);
  pending_ceilings_.push_back({lsn, ceiling});
}

void TimestampLimits::HandleCommitted(Lsn lsn) {
  for (; !pending_ceilings_.empty() && pending_ceilings_.front().lsn <= lsn;
       pending_ceilings_.pop_front()) {
    committed_ceiling_ = std::min(pending_ceilings_.front().ceiling, ceiling_);
  }
}

}  // namespace twinleaf::transaction
