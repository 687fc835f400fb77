#ifndef TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_
#define TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "access/increment.h"
#include "replication/replicated_log.h"
#include "storage/log/committed_log_reader.h"
#include "transaction/log/change_decoder.h"
#include "transaction/participant/shard_state.h"
#include "transaction/recovery/messages.h"

namespace twinleaf::transaction::recovery {

// One pass over the retained logs of a shard's copies, for the outcomes that a LogFilter selects.
class OutcomeScan {
 public:
  // `request` is of the kind START_LOG_SCAN.
  OutcomeScan(ShardState& shard, Request request);

  // Fills `page` on the current fiber. Returns false if the shard lacks one of the copies, or
  // cannot use its temporary files.
  bool ReadPage(Reply& page);

  uint64_t id() const { return request_.scan_id(); }

 private:
  struct PartitionScan {
    PartitionEntry results;  // Its transactions are those since the last page.
    std::unique_ptr<ChangeDecoder> decoder;
    // The transactions whose parts so far have a key with Request::key_change_prefix.
    std::set<TransactionId> key_change_ids;
  };

  // A commit whose rows the decoder has spilled. Each of their chunks becomes one fragment.
  struct SpilledCommit {
    PartitionId partition = 0;
    Transaction next_fragment;  // Without the rows.
    ChangedRows batches;
    size_t row_chunk_index = 0;
    size_t image_chunk_index = 0;
    std::string images;  // Those that were read, and follow the last fragment's keys.
  };

  void AddRecord(const storage::CommittedRecord& stored);
  bool MayBeCut(const Transaction& commit) const;
  void AddCommit(Record commit, PartitionScan& partition);
  Status SpillParts();
  // Adds the next fragment of the first of `spilled_commits_` to its partition's results.
  Status AddFragment();
  void StartGap(PartitionScan& partition) const;

  const Request request_;
  const access::FieldCodec field_codec_;
  std::set<TransactionId> ids_;
  std::map<PartitionId, PartitionScan> partitions_;
  std::shared_ptr<storage::CommittedLogReader> reader_;
  bool has_more_records_ = true;
  spill::ChunkSpiller spiller_;
  std::deque<SpilledCommit> spilled_commits_;
  size_t page_size_ = 0;
};

}  // namespace twinleaf::transaction::recovery

#endif  // TWINLEAF_TRANSACTION_RECOVERY_OUTCOME_SCAN_H_
