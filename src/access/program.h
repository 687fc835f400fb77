#ifndef TWINLEAF_ACCESS_PROGRAM_H_
#define TWINLEAF_ACCESS_PROGRAM_H_

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/increment.h"
#include "access/write_conflicts.h"
#include "base/cursor.h"
#include "base/identifiers.h"
#include "base/key_range.h"
#include "base/status.h"

namespace twinleaf::io {
class Clock;
struct Environment;
}  // namespace twinleaf::io

// The leaf side of the boundary between SQL and the transactional key-value layer. That layer runs
// opaque programs next to the data: plan fragments in production, small scripts in the simulator.
namespace twinleaf::access {

struct TableVersion {
  TableId table_id = 0;
  uint64_t version = 0;
};

// No table has this id. Its barrier is a catalog version that has restricted who may write. See
// DataSession::SetAdmittedCatalogVersion().
inline constexpr TableId kReadOnlyBarrierId = 0xfe000001;

// What an aggregator asks leaves to run. `code` crosses each link once; later calls send `id`.
struct Program {
  enum class Kind : uint8_t {
    // Reads only, and is expected to read few rows.
    kShortRead,
    // Reads only, and runs on a scan loop unless it proves short.
    kScan,
    // Locks or writes. Runs on a fiber of the shard's loop, on one partition at a time.
    kWrite,
  };
  // What a kWrite program does, as far as sharing a row with other transactions is concerned.
  enum class Effect : uint8_t {
    kAny,
    // It takes one lock, in whichever partition. A transaction's later calls of it are skipped.
    kLockOnly,
    // It locks each key before it reads it, scans nothing, and has no output that is read.
    kInsertion,
    // It locks one row before it reads it, and changes or deletes only that row.
    kRowChange,
    // Like kRowChange, and it may call PartitionAccess::TryIncrement().
    kIncrement,
  };
  using Id = std::pair<uint64_t, uint64_t>;

  Program(Kind program_kind, std::vector<TableVersion> table_versions, std::string program_code,
          Effect program_effect = Effect::kAny);

  Kind kind;
  // A partition that has fenced one of these versions answers errors::kStaleSchema.
  std::vector<TableVersion> tables;
  std::string code;
  Effect effect;  // Only the aggregator uses it.
  Id id;          // XXH3-128 of `kind`, `tables` and `code`.
  // For the coordinator: it only reads, and equal arguments and data give it equal output. So
  // concurrent calls may share one run.
  bool is_deterministic = false;
  // For the coordinator: the next wide reads that pin a snapshot without trying one round first.
  // A program starts with some, because a failed attempt repays itself only by later successes.
  mutable std::atomic<uint32_t> pinned_read_count = 4;
  // For the coordinator: a stream of the latest call had several chunks.
  mutable std::atomic<bool> has_long_output = false;
  // For the coordinator: a run on one partition streams its output, but one on several must sort
  // all of it first.
  mutable std::atomic<bool> prefers_single_partitions = false;
};

// Two locks are compatible if both are kShared, or both kIncrement, which only TryIncrement()
// takes.
enum class LockMode : uint8_t { kShared, kExclusive, kIncrement };
enum class LockWait : uint8_t { kWait, kNoWait };

// When a read keeps the lock of its key. The lock of a row also protects its entries in unique
// indexes, and a transaction that waits for a row must not hold those: the row's holder may need
// them. So a search keeps an entry only if it is absent, and its row only if it is present.
enum class LockRetention : uint8_t { kAlways, kIfAbsent, kIfPresent };

// A condition on the values of entries. Used on one thread, and never suspends.
class RowFilter {
 public:
  virtual ~RowFilter() = default;

  // Returns false only if `value` fails the condition whenever it is tested.
  virtual bool MayMatch(std::string_view value) = 0;
  virtual size_t GetMemorySize() const = 0;
};

struct RangeLock {
  LockMode mode = LockMode::kShared;  // Not kIncrement.
  LockWait wait = LockWait::kWait;
  // Optional. Locks the row of an index entry before the entry is locked, as the row's writers do.
  // It only avoids deadlocks: it can be called for other entries than the cursor returns.
  std::function<Status(std::string_view entry_value)> lock_row;
  // Optional, and only for kExclusive. Other transactions may then lock and write the keys of the
  // range while neither the old nor the new value matches, so the cursor's other entries can
  // change.
  std::shared_ptr<RowFilter> filter;
};

// One partition as a running program sees it, the writes of its own transaction included. Keys
// must not start with a zero byte, which marks the transaction layer's metadata. Any call may
// suspend the fiber. A program returns every error of these calls unchanged, except
// errors::kLockNotAvailable, because some of them make the leaf run it again.
//
// A read-only program sees one consistent state. A kWrite program sees the latest state, which can
// change between calls, so it relies only on what it reads under a lock.
class PartitionAccess {
 public:
  virtual ~PartitionAccess() = default;

  virtual PartitionId GetPartitionId() const = 0;

  // Returns whether `key` exists, and replaces `*value` if it does.
  virtual StatusOr<bool> Get(std::string_view key, std::string* value) = 0;

  // Announces keys that Get() will soon be asked for, so that one cache miss loads them all. The
  // bytes stay valid until the next call of this function or the end of the run.
  virtual void AnnounceKeys(std::span<const std::string_view> /*keys*/) {}

  // Returns nothing unless the transaction has written `key`. Only for read-only programs.
  virtual StatusOr<std::optional<OwnWrite>> FindOwnWrite(std::string_view /*key*/) {
    return std::nullopt;
  }

  // A cursor does not see the writes that are made after it was created.
  virtual std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection direction) = 0;

  // Locks `key`, which need not exist, until the transaction ends. Only for kWrite programs.
  // Returns errors::kLockNotAvailable if `wait` is kNoWait and the lock conflicts.
  virtual Status Lock(std::string_view key, LockMode mode, LockWait wait) = 0;

  // Like Scan(), but the cursor locks all keys from the start of the scan to its current entry, or
  // to the end of `range` once it has no more. Only for kWrite programs.
  virtual std::unique_ptr<Cursor> ScanAndLock(const KeyRange& range, ScanDirection direction,
                                              const RangeLock& /*lock*/) {
    return Scan(range, direction);
  }

  // Like Lock(), but then calls `should_keep`, and releases a new lock unless that returns true.
  virtual Status LockConditionally(std::string_view key, LockMode mode, LockWait wait,
                                   absl::FunctionRef<StatusOr<bool>()> should_keep);

  // Like LockConditionally(), but returns false instead of waiting.
  StatusOr<bool> TryLock(std::string_view key, LockMode mode,
                         absl::FunctionRef<StatusOr<bool>()> should_keep);

  // Lock() followed by Get(). The result is stable only if `retention` keeps the lock.
  StatusOr<bool> LockAndGet(std::string_view key, LockMode mode, LockWait wait,
                            LockRetention retention, std::string* value);

  // Locks `key` exclusively, and buffers a write. Only for kWrite programs.
  virtual Status Put(std::string_view key, std::string_view value) = 0;
  virtual Status Delete(std::string_view key) = 0;

  // Returns about the microseconds since 1970, or zero if the disk has no room to spare for key
  // change records. Only for kWrite programs.
  virtual uint64_t CreateMoveTimestamp() { return 0; }

  // Returns a number of microseconds that exceeds every result that this partition has given to an
  // open or committed transaction, also before a failover. Only for kWrite programs.
  virtual uint64_t CreateTimestamp() { return 0; }

  // Returns whether TryIncrement() can succeed in this run.
  virtual bool AllowsIncrements() const { return false; }

  // Buffers `increments`, which have distinct fields, without excluding the increments of other
  // transactions. That needs that the key exists, its value
  // satisfies `accepts_value`, and the bounds hold however those transactions end. `accepts_value`
  // does not suspend, and ignores the fields that can be incremented.
  // After kNoMatch, the transaction has no new lock.
  virtual StatusOr<IncrementResult> TryIncrement(
      std::string_view /*key*/, std::span<const Increment> /*increments*/,
      absl::FunctionRef<bool(std::string_view)> /*accepts_value*/) {
    return IncrementResult::kNeedsLock;
  }

  // If the transaction has increments on `key`, the key exists until the transaction ends.
  virtual bool HasIncrements(std::string_view /*key*/) const { return false; }

  // In a write program, returns whether the leaf has only the space that is reserved for its log.
  virtual bool IsDiskNearlyFull() const { return false; }
};

// One run of a program. A read-only run covers all target partitions of one leaf shard, so that it
// can aggregate across them; a kWrite run covers one partition.
class ProgramContext {
 public:
  virtual ~ProgramContext() = default;

  virtual size_t GetPartitionCount() const = 0;
  virtual PartitionAccess& GetPartition(size_t index) = 0;

  // The arguments that all targets of the call share, and those of one partition.
  virtual std::string_view GetSharedArguments() const = 0;
  virtual std::string_view GetPartitionArguments(size_t index) const = 0;

  // The chunk of output that is being built. What it holds on return is the last chunk.
  virtual std::string& GetOutput() = 0;

  // Marks a point at which the output may be cut into a chunk, such as the end of a row. Suspends
  // the fiber while the receiver is behind.
  virtual Status FlushOutputIfFull() = 0;

  // Long computations call it regularly, at points at which the output may be cut, so that they can
  // yield and be cancelled. `row_count` leaves out the rows of cursors.
  virtual Status CountComputedRows(size_t /*row_count*/) { return FlushOutputIfFull(); }
  // Runs `step`, which cannot yield, takes milliseconds or more and needs `memory_size` bytes,
  // where it delays no other request. `step` must not use this context. On an error it has not run.
  virtual Status RunLongStep(size_t /*memory_size*/, absl::FunctionRef<void()> step) {
    step();
    return OkStatus();
  }

  // Only for measuring durations. It can be null.
  virtual const io::Clock* GetClock() const { return nullptr; }

  // Returns the environment for the run's spill files, which suspend its fiber. Null means that the
  // run must do without them.
  virtual StatusOr<const io::Environment*> GetSpillEnvironment() { return nullptr; }
};

// Immutable, so several threads and fibers can run it at once.
class LoadedProgram {
 public:
  virtual ~LoadedProgram() = default;

  // If it fails, its writes are discarded. It has no other side effects, so it can run again.
  virtual Status Run(ProgramContext& context) const = 0;

  // Returns false for the programs of background work, such as backups and index builds.
  virtual bool IsPartOfStatement() const { return false; }

  // Returns false for a kWrite program that changes nothing that a query can return. Its commits do
  // not end a table lock.
  virtual bool ChangesVisibleRows() const { return true; }
};

// Decodes Program::code, which is untrusted input.
using ProgramLoader = StatusOr<std::shared_ptr<const LoadedProgram>> (*)(std::string_view code);

}  // namespace twinleaf::access

#endif  // TWINLEAF_ACCESS_PROGRAM_H_
