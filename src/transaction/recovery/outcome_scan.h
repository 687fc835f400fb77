#ifndef TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_
#define TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_

#include <map>
#include <memory>
#include <set>

#include "access/increment.h"
#include "replication/replicated_log.h"
#include "storage/log/committed_log_reader.h"
#include "transaction/log/change_decoder.h"
#include "transaction/recovery/messages.h"

namespace twinleaf::transaction::recovery {

// One pass over the retained logs of a shard's copies, for the outcomes that a LogFilter selects.
class OutcomeScan {
 public:
  // `request` is of the kind START_LOG_SCAN.
  OutcomeScan(replication::ReplicatedLog& log, Request request, access::FieldCodec field_codec);

  // Fills `page` on the current fiber. Returns false if the shard lacks one of the copies.
  bool ReadPage(Reply& page);

  uint64_t id() const { return request_.scan_id(); }

 private:
  struct PartitionScan {
    PartitionEntry results;  // Its transactions are those since the last page.
    std::unique_ptr<ChangeDecoder> decoder;
  };

  void AddRecord(const storage::CommittedRecord& stored);
  bool MayBeCut(const Transaction& commit) const;
  void AddCommit(const Record& commit, PartitionEntry& results);
  void StartGap(PartitionScan& partition) const;

  const Request request_;
  const access::FieldCodec field_codec_;
  std::set<TransactionId> ids_;
  std::map<PartitionId, PartitionScan> partitions_;
  std::shared_ptr<storage::CommittedLogReader> reader_;
  size_t page_size_ = 0;
};

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_
