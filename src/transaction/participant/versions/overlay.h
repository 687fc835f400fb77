#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_OVERLAY_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_OVERLAY_H_

#include <absl/container/btree_map.h>

#include <atomic>
#include <boost/container/flat_map.hpp>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/increment.h"
#include "base/identifiers.h"
#include "base/task.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

class SpilledRuns;

// The writes of an open transaction in one partition. An empty value is a deletion.
struct WriteBuffer : absl::btree_map<std::string, std::optional<std::string>, std::less<>> {
  std::shared_ptr<const SpilledRuns> spilled_runs;  // The earlier writes, if there are any.
};

// The writes of one transaction in one partition, from their log record until the row store has
// them. Scan loops and workers read `batch`, the state and the timestamp; only the shard writes.
class WriteSet {
 public:
  enum class State : uint8_t {
    kPending,    // A commit record has been appended and is not committed yet.
    kPreparing,  // A prepare record has been appended and is not committed yet.
    kPrepared,   // A client may have been told that the transaction is committed.
    kCommitted,
    kAborted,
    kUnknown,  // The partition stopped before the outcome was known.
  };

  WriteSet(TransactionId id, std::string batch) : transaction(id), batch_(std::move(batch)) {}

  // The final mutation of each key, sorted. An empty value is a deletion.
  using Index = boost::container::flat_map<std::string_view, std::optional<std::string_view>>;

  // These two are called before the set is published. A set with an index is added to an overlay in
  // constant time.
  void BuildIndex();
  void Initialize(State state, Timestamp timestamp) {
    state_.store(state, std::memory_order_relaxed);
    timestamp_.store(timestamp, std::memory_order_relaxed);
  }

  // Runs the waiters if `state` is final.
  void SetState(State state);
  void Commit(Timestamp commit_timestamp);

  // Runs `waiter` once the state is final, at once if it is. Only on the shard's loop.
  void AddWaiter(Task waiter);

  bool IsFinal() const { return state() >= State::kCommitted; }
  std::string_view batch() const { return batch_; }
  const Index& index() const { return index_; }
  State state() const { return state_.load(std::memory_order_acquire); }
  // The prepare timestamp until the state is kCommitted; it never decreases.
  Timestamp timestamp() const { return timestamp_.load(std::memory_order_relaxed); }

  const TransactionId transaction;
  // A snapshot has waited for the outcome in vain, so the next ones do not.
  bool has_timed_out = false;
  // Of a prepared transaction. Empty if they are unknown.
  absl::InlinedVector<PartitionId, 4> participants;
  // Of the record of a set that was created as kPending.
  Lsn lsn = 0;
  // The result of EncodeIncrements(), and what applies it. Set before the set is published.
  std::string increments;
  access::FieldCodec field_codec;
  // If set, it has the writes instead of the batch. Set before the set is published.
  std::shared_ptr<const SpilledRuns> spilled_runs;
  // In the list of the partition.
  std::list<std::shared_ptr<WriteSet>>::iterator position;

 private:
  const std::string batch_;
  Index index_;
  std::atomic<State> state_ = State::kPreparing;
  std::atomic<Timestamp> timestamp_;
  std::vector<Task> waiters_;
};

// Indexes write sets by key. It does not own them.
class Overlay {
 public:
  struct Version {
    std::optional<std::string_view> value;  // Empty for a deletion.
    WriteSet* write_set = nullptr;
    // A client may have seen the transaction commit before the reader began.
    bool may_precede_reader = false;
    // `value` is an operand that applies to the preceding version.
    bool is_increment = false;
    uint32_t sequence_number = 0;  // Of the call of Add(). It wraps around.
  };
  // The versions of one key are in log order, except among successive increments.
  using Versions = absl::btree_multimap<std::string_view, Version>;

  void Add(WriteSet* write_set, bool may_precede_reader = false);
  void Remove(const WriteSet* write_set);

  const Versions& versions() const { return versions_; }
  // A version without a value for each set with an index. versions() has only their increments.
  const std::vector<Version>& indexed_sets() const { return indexed_sets_; }
  // The same for each set with spilled runs.
  const std::vector<Version>& spilled_sets() const { return spilled_sets_; }
  // Returns the versions of `key` in memory, and `versions`, which the caller has read from disk.
  Versions CollectVersions(std::string_view key, std::vector<Version> versions = {}) const;

 private:
  Versions versions_;
  std::vector<Version> indexed_sets_;
  std::vector<Version> spilled_sets_;
  uint32_t next_sequence_number_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_OVERLAY_H_
