#ifndef TWINLEAF_TRANSACTION_LOG_CHANGE_MERGER_H_
#define TWINLEAF_TRANSACTION_LOG_CHANGE_MERGER_H_

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "access/increment.h"
#include "base/status.h"
#include "transaction/log/change_decoder.h"

namespace twinleaf::transaction {

// What one change does in one partition.
struct PartitionChange {
  PartitionId partition = 0;
  decltype(Record::tables) tables;
  // A commit has one mutation for each key. Counter rows have their values in commit order, and
  // always have before-images.
  ChangedRows batches;
};

struct MergedChange {
  // kCommit for any transaction. A kSchemaBarrier, kDeleteRanges or kIngest has one partition.
  RecordType type = RecordType::kCommit;
  Timestamp timestamp = 0;
  TransactionId transaction;
  absl::InlinedVector<PartitionChange, 1> partitions;  // Sorted.
};

// Merges the logs of several partitions into whole transactions in commit order. Its output does
// not depend on how the calls for different partitions interleave.
class ChangeMerger {
 public:
  // Yields the changes above `start_timestamp`. Each log starts as ChangeDecoder requires. With a
  // `spiller`, AddRecord() keeps the rows beyond its threshold in files, and can suspend the fiber.
  ChangeMerger(std::span<const PartitionId> partitions, Timestamp start_timestamp,
               access::FieldCodec field_codec, spill::ChunkSpiller* spiller = nullptr);

  // Adds the next committed record of `partition`. Fails as ChangeDecoder::AddRecord() does.
  Status AddRecord(PartitionId partition, std::string_view payload);

  // Removes the next change, if it is at or below both closed_timestamp() and `max_timestamp`.
  std::optional<MergedChange> TakeChange(Timestamp max_timestamp = kMaxTimestamp);

  // All changes at or below it have been added. It is at least the start timestamp.
  Timestamp closed_timestamp() const { return *closed_timestamps_.begin(); }
  Timestamp GetClosedTimestamp(PartitionId partition) const;
  // The highest timestamp of a change so far, or zero.
  Timestamp max_change_timestamp() const { return max_change_timestamp_; }
  // The approximate memory of the changes that have not been taken, including incomplete ones.
  size_t buffered_size() const { return buffered_size_; }

 private:
  using Order = std::tuple<Timestamp, TransactionId, PartitionId>;

  // The increments of one transaction in one row.
  struct CounterChange {
    Order order;
    std::string key;
    std::string value;  // With the increments that precede it in commit order, as far as known.
    absl::InlinedVector<std::pair<uint32_t, int64_t>, 2> amounts_by_field;
  };
  struct BufferedChange {
    size_t EstimateSize() const;

    RecordType type = RecordType::kCommit;
    PartitionChange change;
    std::vector<CounterChange> counters;
  };
  struct PartitionLog {
    ChangeDecoder decoder;
    // By key, the elements of the buffered changes, in commit order.
    absl::flat_hash_map<std::string, std::deque<CounterChange*>> counters;
  };

  static std::vector<CounterChange> DecodeCounters(const Record& record, const Order& order);
  // Adds the amounts of `counter`, times `sign`, to `row`.
  void AddAmounts(const CounterChange& counter, int sign, std::string* row) const;
  // Moves `counter` before the changes of `queue` that were logged earlier but commit later.
  // Returns its index in `queue`.
  size_t ReorderCounter(const std::deque<CounterChange*>& queue, CounterChange& counter) const;
  // Applies the increments of a commit that is not above the start timestamp.
  Status AddEarlierIncrements(PartitionId partition, std::string_view payload);
  bool ShouldSpill() const { return spiller_ != nullptr && buffered_size_ > spiller_->threshold(); }
  StatusOr<std::optional<Record>> DecodeChange(ChangeDecoder& decoder, std::string_view payload);
  Status AddChange(PartitionId partition, const Record& record);
  PartitionChange ReleaseChange(BufferedChange& buffered);

  const Timestamp start_timestamp_;
  const access::FieldCodec field_codec_;
  spill::ChunkSpiller* const spiller_;
  std::map<PartitionId, PartitionLog> logs_;
  std::multiset<Timestamp> closed_timestamps_;  // One for each partition.
  absl::btree_map<Order, std::unique_ptr<BufferedChange>> changes_;
  Timestamp max_change_timestamp_ = 0;
  size_t buffered_size_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_LOG_CHANGE_MERGER_H_
