#ifndef TWINLEAF_ACCESS_DATA_SESSION_H_
#define TWINLEAF_ACCESS_DATA_SESSION_H_

#include <chrono>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "access/program.h"
#include "access/sorted_run.h"
#include "base/identifiers.h"
#include "base/key_range.h"
#include "base/phase_times.h"
#include "base/status.h"
#include "base/task.h"
#include "base/time.h"

// The aggregator side of the boundary between SQL and the transactional key-value layer.
namespace twinleaf::access {

struct Target {
  PartitionId partition = 0;
  std::string_view arguments;
};

// The output of one call: one stream of chunks for each run of the program. Destroying it cancels
// unfinished reads. It must be destroyed before the statement ends.
class CallResult {
 public:
  virtual ~CallResult() = default;

  // For a kWrite program, stream `i` belongs to target `i`.
  virtual size_t GetStreamCount() const = 0;

  // Waits for the next non-empty chunk of `stream_index`. Returns an empty view at the end. The
  // view is valid until the next read of that stream.
  virtual StatusOr<std::string_view> ReadChunk(size_t stream_index) = 0;
};

// kSerializable is kReadCommitted for a caller whose programs lock all that they read.
enum class Isolation : uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

inline constexpr Duration kMinDeadlockCheckedWait = std::chrono::seconds(1);

struct StatementOptions {
  // The statement makes at most one call. With one target it then takes a single round trip,
  // commit included, and a snapshot covers only the targets. Otherwise all read-only calls share
  // one snapshot of every available partition, taken at the first of them.
  bool is_single_call = false;
  // The caller can run the statement again after any call, as long as IsSnapshotPinned() is false.
  // Short reads then involve only their targets, and fail with RetryReason::kSnapshotConflict if
  // they meet a concurrent write or are long. The next attempt should not set this.
  bool is_restartable = false;
  // If the statement is the victim of a deadlock, and no earlier one has taken locks, a call
  // releases the locks and fails with RetryReason::kDeadlock. The transaction stays open. After
  // earlier locks, this applies from the first call to several partitions on, and EndStatement()
  // releases only the locks since then.
  bool restarts_after_deadlock = false;
  // It locks rows of a reference table exclusively, copy by copy, and so can deadlock with a reader
  // of several copies. `restarts_after_deadlock` then also applies after earlier statements have
  // taken locks, and EndStatement() releases only the statement's own.
  bool locks_all_copies = false;
  // If it is false, an autocommit write of one partition does not wait for a failover. It fails
  // with errors::kOutcomeUnknown as soon as its leaf is suspected.
  bool needs_outcome = true;
  // It can use the partitions that are closed until their repair after FORCE has ended.
  bool is_repair = false;
  Duration timeout = Duration::max();
  // With less than kMinDeadlockCheckedWait, a deadlock that includes the statement ends by this
  // timeout, and never at the expense of another transaction.
  Duration lock_wait_timeout = std::chrono::seconds(50);
};

// The storage id of all move records (execution/recovery/move_record.h).
inline constexpr uint32_t kMoveRecordStorageId = 0;

// The value of an index's map counter once one of its rows has moved without a record.
inline constexpr uint64_t kHasUnrecordedMoves = 2;

struct MoveRecordPlacement {
  PartitionId holder = 0;  // The partition that stores the record.
  Epoch epoch = 0;         // Of the partition that the record is about.
  uint64_t timestamp = 0;
  // The log archive can restore the partition without its last commits.
  bool is_archived = false;
};

class DataSession;
class ForcedRecovery;

// No table has this id. It is among the tables of a commit that the binary log omits.
inline constexpr TableId kUnloggedCommitId = 0xfe000002;

// Work that a transaction defers until just before its commit.
class CommitHook {
 public:
  virtual ~CommitHook() = default;

  // Precedes each call of a kWrite program.
  virtual void HandleWrite(const Program& program) = 0;
  virtual bool IsDue() const = 0;
  // Runs as a statement of its own if IsDue(). An error rolls back the transaction.
  virtual Status Run(DataSession& session) = 0;
};

// The transaction state of one client connection. Used on one loop; calls that wait must be made
// on a fiber. Destruction rolls back an open transaction without waiting.
//
// After errors::kRetryable or errors::kOutcomeUnknown the transaction is over. After any other
// error only the statement is rolled back. Routing changes are retried inside this class.
class DataSession {
 public:
  virtual ~DataSession() = default;

  // Sends nothing. Outside a transaction, each statement commits by itself.
  virtual void BeginTransaction(Isolation isolation) = 0;
  virtual bool IsInTransaction() const = 0;
  virtual Status Commit() = 0;
  virtual void Rollback() = 0;
  // Also waits until the leaves that answer have released the locks.
  virtual void RollbackAndWait() = 0;

  // Returns null outside a transaction. The slot ends with the transaction's locks and writes, so
  // the pointer is valid only until the next call.
  virtual std::unique_ptr<CommitHook>* GetCommitHookSlot() { return nullptr; }

  // Takes the snapshot of a kRepeatableRead transaction now instead of at its first read.
  virtual Status AcquireTransactionSnapshot() = 0;

  // A savepoint names the state between two calls. Locks are kept on a rollback to it.
  virtual uint64_t CreateSavepoint() = 0;
  virtual Status RollbackToSavepoint(uint64_t savepoint) = 0;

  // Returns a partition that is believed to be available, for data that every partition has.
  // Sends nothing.
  virtual PartitionId ChooseAvailablePartition() = 0;

  // Returns the partition in which the transaction takes shared locks on reference tables, which is
  // `preferred` if it has none yet. With two copies, it would deadlock with a writer of the row.
  virtual PartitionId ChooseReferenceCopy(PartitionId preferred) { return preferred; }

  // The holder is `partition` itself, unless that has a stale copy and another pair is available.
  // Raises the map counter `index_id` to 1 in the background, and in that case
  // kMoveRecordStorageId.
  // Otherwise it returns nothing if the partition's disk has no room to spare for key change
  // records.
  virtual std::optional<MoveRecordPlacement> PlaceMoveRecord(PartitionId partition,
                                                             uint32_t index_id) = 0;

  // Raises the map counter `index_id` to kHasUnrecordedMoves in the background.
  virtual void ReportUnrecordedMove(uint32_t /*index_id*/) {}

  // Makes the session depend on a lock that ends if this aggregator is declared down after version
  // `map_version` of the cluster map; zero removes the dependency. A leaf that knows of such a
  // declaration refuses the session's commits with errors::kRetryable. The session's reads see all
  // commits that will ever succeed under the locks that had ended by `map_version`.
  virtual void SetFencingToken(uint64_t map_version) = 0;

  // States that the catalog at `catalog_version` permits the session's writes. A partition whose
  // barrier kReadOnlyBarrierId is above that refuses its kWrite calls with errors::kStaleSchema.
  // Zero, the default, exempts the session.
  virtual void SetAdmittedCatalogVersion(uint64_t catalog_version) = 0;

  // The result expires once every commit that has ended with errors::kOutcomeUnknown is decided.
  // That can be after the session's destruction.
  virtual std::weak_ptr<const void> WatchUndecidedCommits() const { return {}; }

  virtual void BeginStatement(const StatementOptions& options) = 0;

  // Runs `program` on distinct partitions, in parallel. Arguments are copied. A kWrite call returns
  // when every run has finished, with the first error if one failed; a read-only call may return
  // earlier and report errors from ReadChunk(). Several results can be open at once.
  // A RetryReason comes before any chunk of the call, and asks the caller to end the statement and
  // run it again.
  virtual StatusOr<std::unique_ptr<CallResult>> Call(const std::shared_ptr<const Program>& program,
                                                     std::string_view shared_arguments,
                                                     std::span<const Target> targets) = 0;

  // Returns whether the statement's reads use a snapshot that concurrent writes cannot invalidate.
  virtual bool IsSnapshotPinned() const { return true; }

  // Returns the timestamp of the last commit that a pinned snapshot can see, or zero without one.
  virtual uint64_t GetSnapshotTimestamp() const { return 0; }

  // Returns null if the transaction has no write conflict with its snapshot.
  virtual const WriteConflicts* GetWriteConflicts() const { return nullptr; }

  // Undoes the statement's writes if `status` is an error; otherwise keeps them, and commits them
  // outside a transaction. Returns the result that the client gets.
  virtual Status EndStatement(Status status) = 0;

  // Makes the running statement fail soon with errors::kInterrupted, unless it is committing.
  // Called from another task of the same loop.
  virtual void Interrupt() = 0;

  // The number under which leaves report the locks of the latest transaction that has made a kWrite
  // call, or zero.
  uint64_t transaction_number() const { return transaction_number_; }

  // Returns the number of the latest transaction that was the victim of a deadlock since the last
  // call, or zero.
  uint64_t TakeDeadlockVictimNumber() { return std::exchange(deadlock_victim_number_, 0); }

  // Whether the binary log omits the session's commits. It must not change within a transaction,
  // and needs cluster_version::kSafetyFixes.
  bool omits_binary_log() const { return omits_binary_log_; }
  void set_omits_binary_log(bool is_omitted) { omits_binary_log_ = is_omitted; }

  // Leaves share their capacity fairly among these numbers. The cluster's own work has zero.
  uint32_t account_id() const { return account_id_; }
  void set_account_id(uint32_t id) { account_id_ = id; }

 protected:
  void set_transaction_number(uint64_t number) { transaction_number_ = number; }
  void NoteDeadlock() { deadlock_victim_number_ = transaction_number_; }

 private:
  uint64_t transaction_number_ = 0;
  uint64_t deadlock_victim_number_ = 0;
  uint32_t account_id_ = 0;
  bool omits_binary_log_ = false;
};

// Records which keys are written. A put or deletion of a key that starts with one of
// `tracked_prefixes` also puts an empty entry, in the same partition and transaction, whose key is
// `key_prefix` followed by that key. No prefix starts with another.
struct ChangeLog {
  std::string key_prefix;
  std::vector<std::string> tracked_prefixes;
};

// Returns the key of the catalog entry that DataClient::RaiseMapCounter() writes.
inline std::string MakeMapCounterKey(uint32_t id) { return "counter/" + std::to_string(id); }

// What a DataClient has seen acknowledged. A restarted leaf detects a stale disk by comparing its
// log with the positions that the clients of the aggregators have.
struct CommitEvidence {
  uint64_t timestamp = 0;  // No commit of the client is above it.
  // By ascending partition. Missing ones are zero.
  std::vector<std::pair<PartitionId, LogPosition>> positions;
};

// One aggregator thread's access to all partitions. Calls that wait must be made on a fiber.
class DataClient {
 public:
  virtual ~DataClient() = default;

  virtual uint32_t GetPartitionCount() const = 0;

  virtual const io::Environment& GetEnvironment() const = 0;
  // Runs `task` at once on a fiber that can outlast its caller, and that ends with this object.
  virtual void StartBackgroundFiber(Task task) = 0;

  // Logs a warning, and adds it to SHOW CLUSTER EVENTS if a master gets it. Does not wait. For rare
  // use, because it is a new version of the map. Needs cluster_version::kPeakLoad.
  virtual void ReportEvent(std::string_view kind, std::string_view detail) = 0;

  // Returns a timestamp above this thread's commits so far, and below those that start later.
  virtual uint64_t ReadClock() { return 0; }

  // A thread that has another one commit on its behalf passes that thread's evidence to its own
  // client before it relies on those commits. Its later timestamps are then above theirs.
  virtual CommitEvidence GetCommitEvidence() = 0;
  virtual void ObserveCommitEvidence(const CommitEvidence& evidence) = 0;

  // Sends nothing, and takes little memory until the session is used.
  virtual std::unique_ptr<DataSession> CreateSession() = 0;

  // Makes every partition refuse, durably, programs for versions of the table below
  // `minimum.version`. Waits until the transactions that wrote under such versions have ended,
  // then deletes `obsolete_ranges` in every partition. Idempotent; retry it after an error.
  virtual Status RaiseTableBarrier(TableVersion minimum,
                                   std::span<const KeyRange> obsolete_ranges) = 0;

  // Fences like RaiseTableBarrier(), and makes every partition maintain `log`, durably, until a
  // higher version of `owner` is fenced. Writes that `log` misses have committed or aborted on
  // return. Does not wait for open transactions. Idempotent; retry it after an error.
  virtual Status StartChangeLog(TableVersion owner, const ChangeLog& log) = 0;

  // Fences like RaiseTableBarrier(), and then replaces the runs of a load (access/sorted_run.h) by
  // their entries.
  virtual Status RaiseTableBarrierAndIngest(TableVersion minimum, LoadId load_id) = 0;

  // RaiseTableBarrierAndIngest() for one partition, or RaiseTableBarrier() if `load_id` is zero.
  virtual Status RaisePartitionBarrier(PartitionId partition, TableVersion minimum,
                                       std::span<const KeyRange> obsolete_ranges,
                                       LoadId load_id) = 0;

  // Waits until the transactions that have locked or written rows of the table so far have ended,
  // and reads see their writes. It delays no statement.
  virtual Status WaitForTransactions(TableId table_id) = 0;

  // Returns the requests that each leaf has answered since the last call.
  virtual std::map<NodeId, PhaseTotals> TakeLeafRoundTrips() { return {}; }

  // Returns null if this client has no cluster to recover.
  virtual ForcedRecovery* GetForcedRecovery() { return nullptr; }

  // A counter of the cluster map starts at zero, only rises, and needs no partition. It is for rare
  // use: a raise needs the master, and is a new version of the catalog. A read needs the master or
  // a majority of the voters, and sees every earlier raise. Both can fail with errors::kRetryable.
  virtual Status RaiseMapCounter(uint32_t id, uint64_t value) = 0;
  virtual StatusOr<uint64_t> ReadMapCounter(uint32_t id) = 0;
  // These never wait. The first keeps trying in the background, and the second reads this node's
  // map.
  virtual void RaiseMapCounterLater(uint32_t id, uint64_t value) = 0;
  virtual StatusOr<uint64_t> ReadLocalMapCounter(uint32_t id) = 0;
};

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_DATA_SESSION_H_
