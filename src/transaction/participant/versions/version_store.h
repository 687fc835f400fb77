#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_VERSION_STORE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_VERSION_STORE_H_

#include <algorithm>
#include <deque>
#include <list>
#include <memory>
#include <vector>

#include "transaction/log/record.h"
#include "transaction/participant/versions/overlay.h"

namespace twinleaf::transaction {

using WriteSetList = std::list<std::shared_ptr<WriteSet>>;

// The row versions of one partition that the single-version row store cannot supply: the write sets
// that it does not have yet, and a short history of those that it has applied.
class VersionStore {
 public:
  using Subscriber = std::vector<std::shared_ptr<WriteSet>>;

  // All stored rows are at or below `start_timestamp`.
  explicit VersionStore(Timestamp start_timestamp)
      : history_start_(start_timestamp), max_applied_timestamp_(start_timestamp) {}

  // Makes `write_set` visible to readers and snapshots, according to its state.
  void AddWriteSet(const std::shared_ptr<WriteSet>& write_set);
  void RemoveWriteSet(const WriteSet& write_set);
  // Makes the prepared `write_set` visible, before its commit record is appended.
  void CommitWriteSet(WriteSet& write_set, Timestamp timestamp);
  // Precedes the first of several records that apply the committed `write_set`.
  void StartApplying(const WriteSet& write_set);

  // Once record `lsn` is committed, `write_set` becomes kPrepared if `type` is kPrepare, and
  // kCommitted otherwise. It then moves to the history, unless `type` is kStagedCommit.
  void AwaitRecord(Lsn lsn, RecordType type, std::shared_ptr<WriteSet> write_set) {
    pending_records_.push_back({lsn, type, std::move(write_set)});
  }
  // Returns the set that awaits record `lsn`, or null.
  std::shared_ptr<WriteSet> FindPendingSet(Lsn lsn) const;
  void HandleCommitted(Lsn lsn);
  // Gives the undecided write sets the state kUnknown.
  void Stop();

  // An unsealed snapshot subscribes its list, to which AddWriteSet() then appends.
  void AddSubscriber(Subscriber* subscriber) { subscribers_.push_back(subscriber); }
  void RemoveSubscriber(Subscriber* subscriber) { std::erase(subscribers_, subscriber); }
  bool has_subscribers() const { return !subscribers_.empty(); }

  const WriteSetList& write_sets() const { return write_sets_; }
  const Overlay& overlay() const { return overlay_; }
  // The last applied write sets. Those that it lacks are at or below history_start().
  const std::deque<std::shared_ptr<WriteSet>>& history() const { return history_; }
  Timestamp history_start() const { return history_start_; }
  Timestamp max_applied_timestamp() const { return max_applied_timestamp_; }
  // At or above the timestamp of every write that is applied or known to be committed.
  Timestamp max_commit_timestamp() const {
    return std::max(max_applied_timestamp_, max_decided_timestamp_);
  }

 private:
  struct PendingRecord {
    Lsn lsn = 0;
    RecordType type = RecordType::kCommit;
    std::shared_ptr<WriteSet> write_set;
  };

  void AddToHistory(std::shared_ptr<WriteSet> write_set);

  WriteSetList write_sets_;  // In log order for each key.
  Overlay overlay_;
  std::deque<PendingRecord> pending_records_;
  std::deque<std::shared_ptr<WriteSet>> history_;
  std::vector<Subscriber*> subscribers_;
  Timestamp history_start_;
  Timestamp max_applied_timestamp_;
  Timestamp max_decided_timestamp_ = 0;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_VERSIONS_VERSION_STORE_H_
