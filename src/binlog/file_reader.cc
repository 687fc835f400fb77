#include "binlog/file_reader.h"

#include <chrono>
#include <optional>

#include "base/errors.h"
#include "base/gtid_set.h"
#include "binlog/transaction_reader.h"
#include "transaction/recovery/messages.h"

namespace twinleaf::binlog {
namespace {

// These two bound the work of a reader that starts in the middle of a file. They determine the
// positions that clients store, so they are part of StoredFormat::kBinaryLog.
constexpr uint64_t kMaxFileSize = uint64_t{16} << 20;
constexpr Timestamp kMaxFileDuration = std::chrono::seconds(10) / std::chrono::microseconds(1);

// Numbers the transactions, and divides them into files.
class FileDivider final : public TransactionVisitor {
 public:
  FileDivider(const Stream& stream, FileVisitor& visitor) : stream_(stream), visitor_(visitor) {}

  Status StartFile(const FileStart& file) {
    position_ = {file.number, kFirstEventOffset, file.previous_gtid_number};
    transaction_count_ = 0;
    timestamp_ = file.previous_timestamp;
    TL_RETURN_IF_ERROR(visitor_.VisitFile(file));
    TL_RETURN_IF_ERROR(AddEvent(MakeFormatDescriptionEvent()));
    GtidSet previous_gtids;
    previous_gtids.AddRange(stream_.uuid(), 1, file.previous_gtid_number);
    return AddEvent({EventType::kPreviousGtids, previous_gtids.Encode()});
  }

  Status VisitTransaction(Timestamp timestamp, const ResumePoint& start,
                          const TransactionEvents& events) override {
    TL_RETURN_IF_ERROR(RotateIfDue(start));
    timestamp_ = timestamp;
    if (++transaction_count_ == 1) last_allowed_timestamp_ = timestamp + kMaxFileDuration;
    TL_RETURN_IF_ERROR(AddEvent(MakeGtidEvent({stream_.uuid(), ++position_.last_gtid_number,
                                               transaction_count_, GetCommitTime(timestamp)},
                                              events)));
    return events.visit_events([this](const Event& event) { return AddEvent(event); });
  }

  Status VisitProgress(const ResumePoint& point) override {
    TL_RETURN_IF_ERROR(RotateIfDue(point));
    return visitor_.VisitProgress(point, position_);
  }

  const FilePosition& position() const { return position_; }

 private:
  Status AddEvent(const Event& event) {
    TL_RETURN_IF_ERROR(visitor_.VisitEvent(event, timestamp_, position_));
    position_.offset += event.GetSize();
    return OkStatus();
  }

  // Whenever a reader finds a rotation due, all readers do before the next transaction.
  Status RotateIfDue(const ResumePoint& point) {
    if (transaction_count_ == 0 ||
        (position_.offset < kMaxFileSize && point.timestamp < last_allowed_timestamp_)) {
      return OkStatus();
    }
    const uint64_t next_number = position_.file_number + 1;
    TL_RETURN_IF_ERROR(
        AddEvent(MakeRotateEvent(stream_.FormatFileName(next_number), kFirstEventOffset)));
    return StartFile(
        {next_number, position_.last_gtid_number, timestamp_, position_.offset, point});
  }

  const Stream& stream_;
  FileVisitor& visitor_;
  FilePosition position_;
  uint64_t transaction_count_ = 0;  // In the current file.
  Timestamp timestamp_ = 0;         // Of the last transaction.
  Timestamp last_allowed_timestamp_ = 0;
};

}  // namespace

WallTime GetCommitTime(Timestamp timestamp) {
  return transaction::recovery::EstimateWallTime(timestamp);
}

StatusOr<FilePosition> ReadFiles(const ReaderContext& context, const Stream& stream,
                                 const FileStart& first_file, Timestamp end_timestamp,
                                 FileVisitor& visitor) {
  FileDivider divider(stream, visitor);
  TL_RETURN_IF_ERROR(divider.StartFile(first_file));
  TL_RETURN_IF_ERROR(
      ReadTransactions(context, stream, first_file.resume_point, end_timestamp, divider));
  return divider.position();
}

StatusOr<FilePosition> FindPosition(const ReaderContext& context, const Stream& stream,
                                    Timestamp timestamp) {
  TL_ASSIGN_OR_RETURN(
      const std::optional<FileStart> file,
      FindFile(context, stream, UINT64_MAX, [timestamp](const FileStart& candidate) {
        return candidate.previous_timestamp <= timestamp;
      }));
  if (!file) {
    return MakeError(errors::kBinaryLogUnreadable,
                     "The snapshot of the transaction is older than the binary log");
  }
  FileVisitor visitor;
  return ReadFiles(context, stream, *file, timestamp, visitor);
}

}  // namespace twinleaf::binlog
