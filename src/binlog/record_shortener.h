#ifndef TWINLEAF_BINLOG_RECORD_SHORTENER_H_
#define TWINLEAF_BINLOG_RECORD_SHORTENER_H_

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "binlog/large_values.h"
#include "topology/change_log.pb.h"
#include "transaction/log/record.h"

namespace twinleaf::binlog {

// Collects the pieces of large rows and before-images in spill files, and gives the records rows
// with placeholders instead. So no such row is ever in memory.
class RecordShortener {
 public:
  // `values` must outlive this object.
  explicit RecordShortener(LargeValueStore* values) : values_(values) {}

  // Lets a new cursor skip the pieces that have arrived.
  void DescribeProgress(topology::ChangeLogRequest::Partition& partition) const;
  Status AddImagePiece(const topology::ChangeLogReply::Partition& page);
  // Returns `payload`, a record of `page`, or its replacement in `*storage`.
  StatusOr<std::string_view> ShortenRecord(const topology::ChangeLogReply::Partition& page,
                                           std::string_view payload, std::string* storage);

 private:
  using BytesPointer = std::shared_ptr<spill::SpilledBytes>;
  struct PendingImages {
    Lsn lsn = 0;
    BytesPointer batch;
  };

  // Each of these appends to `output`.
  Status ShortenRow(std::string_view key, const SpilledRange& row, Timestamp timestamp,
                    spill::SpilledBytes::Reader& reader, std::string* output);
  Status ShortenImages(const BytesPointer& batch, Timestamp timestamp, std::string* output);
  // Returns false if `record` has no piece of a large row.
  StatusOr<bool> ShortenRowPiece(PartitionId partition, const transaction::Record& record,
                                 std::string* output);

  LargeValueStore* values_;
  std::map<PartitionId, PendingImages> images_;
  std::map<std::pair<PartitionId, transaction::TransactionId>, BytesPointer> partial_rows_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_RECORD_SHORTENER_H_
