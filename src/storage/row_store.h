#ifndef TWINLEAF_STORAGE_ROW_STORE_H_
#define TWINLEAF_STORAGE_ROW_STORE_H_

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "access/sorted_run.h"
#include "base/cursor.h"
#include "base/errors.h"
#include "base/identifiers.h"
#include "base/key_range.h"
#include "base/status.h"
#include "base/task.h"
#include "storage/disk_claim.h"
#include "storage/metadata.h"

namespace twinleaf::io {
class FileDescriptor;
}

namespace twinleaf::storage {

enum class ReadMode {
  kCacheOnly,  // Fails with errors::kCacheMiss instead of reading the disk.
  kBlocking,
};

struct BlockRead;

// What a cache-only read has needed from the disk.
struct MissingBlock {
  // RocksDB: the part of a file that is still to be read.
  std::shared_ptr<const io::FileDescriptor> file;
  uint64_t offset = 0;
  size_t size = 0;
  // The LSM engine: the reads that it has started.
  std::vector<std::shared_ptr<BlockRead>> reads;
};

// A read that has waited for this many blocks, each time to start again, should block instead.
inline constexpr int kMaxBlockWaitCount = 6;

// Receives the number of entries that the runs of a load have in one partition.
using LoadCallback = absl::AnyInvocable<void(StatusOr<uint64_t>)>;

// Reads committed rows. A damaged block gives errors::kCorruption.
class RowReader {
 public:
  virtual ~RowReader() = default;

  // Returns whether `key` exists, and replaces `*value` if it does.
  virtual StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                             std::string* value) = 0;

  // The cursor must not outlive this reader.
  virtual std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                                       ScanDirection direction, ReadMode mode) = 0;
};

// Reads the rows that one partition had at its creation, in the engine's stored form, for the
// PartitionLoader of a store with the same RowStore::GetSegmentFormat(). Its calls are made one at
// a time on any thread. It must not outlive its store.
class SegmentExporter {
 public:
  virtual ~SegmentExporter() = default;

  // Returns the next chunk, which has about a megabyte, or one large row, and may be empty. Blocks.
  // A damaged block gives errors::kCorruption. No call may follow an error.
  virtual StatusOr<std::string> ReadChunk() = 0;
  virtual bool IsFinished() const = 0;
  // Returns about how many bytes the remaining chunks have, once one has been read.
  virtual uint64_t EstimateRemainingSize() const = 0;
};

// Builds a new copy of a partition beside the present one. Its calls block, and are made one at a
// time on any thread. Destroying it before Finish() has succeeded discards the new copy.
class PartitionLoader {
 public:
  virtual ~PartitionLoader() = default;

  // Adds a batch of puts of rows. Keys ascend within and across calls.
  virtual Status AddRows(std::string_view batch) = 0;
  // Adds the next chunk of a SegmentExporter, and verifies each of its checksums. A damaged chunk
  // gives errors::kCorruption. AddRows() may then add only RowStore::MakeSnapshotPrefix().
  virtual Status AddSegments(std::string_view /*chunk*/) {
    return MakeError(errors::kUnsupported, "this storage engine copies only rows");
  }

  // Makes the rows, `metadata` and `position` durable. After a crash, the store has the old copy or
  // the new one, and the new one if this call has returned. RowStore::DropPartition(), Publish()
  // and RowStore::InstallPartition() must follow, and no Apply() may come between.
  virtual Status Finish(const Metadata& metadata, LogPosition position) = 0;

  // Moves the finished copy into the store.
  virtual Status Publish() = 0;
};

struct FlushSpace {
  uint64_t unflushed_size = 0;      // Of the writes that the next flushes will store.
  uint64_t free_size = UINT64_MAX;  // One store's share of the free bytes, including the reserve.
};

// The committed state of the partitions of one leaf shard. Used on the shard's loop, and so are
// its own cursors, which are invalid after the next Apply(). The write-ahead log makes writes
// durable; this store does so only at checkpoints.
//
// After a crash a partition has the position and metadata of its last checkpoint, but its rows may
// reflect later records too. Applying the log from that position to its end makes them agree.
class RowStore : public RowReader {
 public:
  // Returns the position of the last applied record of each partition in the store.
  virtual std::map<PartitionId, LogPosition> GetAppliedPositions() const = 0;

  // Returns an LSN such that the rows, also after a crash, reflect no record that is later than
  // both it and the applied position. It is absent unless the store has saved one for the
  // partition.
  virtual std::optional<Lsn> GetMaxReflectedLsn(PartitionId partition) const = 0;
  // Saves that LSN for every partition from its next record on, which needs cluster version 6. No
  // rows may reflect a record after their applied position. A saved LSN is always maintained.
  virtual void EnableReflectedLsns() = 0;
  // Returns the batch that a PartitionLoader gets before rows that reflect no later record.
  virtual std::string MakeSnapshotPrefix() const = 0;

  // Applies a committed record. A partition that is absent starts empty. Returns
  // errors::kIngestionPending for a load that has not reached LoadStage::kIngest; it then starts
  // that stage, and the caller applies the record again when the ingestion listener runs.
  virtual Status Apply(PartitionId partition, LogPosition position, std::string_view batch) = 0;
  virtual void SetIngestionListener(std::function<void()> listener) = 0;
  // Returns whether a record of `partition` waits to be applied again. The store may then have a
  // part of that record, although the applied position precedes it.
  virtual bool HasPendingIngestion(PartitionId partition) const = 0;

  // Brings a load to `stage` in the background, and then runs `callback` on the loop. Fails with
  // errors::kRetryable if the partition lacks the marker of `stage`, and with an
  // access::DuplicateEntry if two entries of the runs have one key.
  virtual void AdvanceLoad(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                           LoadCallback callback) = 0;

  // The reference is valid until the next call that changes the store.
  virtual const Metadata& GetMetadata(PartitionId partition) const = 0;

  // Returns the present rows of all partitions. Any threads may read and destroy the snapshot,
  // which must not outlive the store.
  virtual std::shared_ptr<RowReader> CreateSnapshot() = 0;
  // Like CreateSnapshot(), but its blocking reads bypass all caches, and so find damaged files.
  virtual std::shared_ptr<RowReader> CreateUncachedSnapshot() = 0;

  // Runs `read`, which must not suspend its fiber. Its cache-only reads of this store and its
  // snapshots may also take some blocks from the operating system's cache. Returns the first block
  // that was not there.
  virtual std::optional<MissingBlock> RunNonBlockingRead(absl::FunctionRef<void()> read) = 0;
  // Suspends the fiber until `block` is in that cache. Returns false at once if it cannot.
  virtual bool WaitForBlock(const MissingBlock& block) = 0;

  // Returns about how many stored bytes the rows from `first_key` on take, or 0 if that is unknown.
  // Blocks; any thread.
  virtual uint64_t EstimateSize(PartitionId partition, std::string_view first_key) const = 0;

  // Returns the bytes that the partition has in files, or nothing if the engine would need I/O.
  virtual std::optional<uint64_t> GetPartitionSize(PartitionId /*partition*/) const {
    return std::nullopt;
  }

  // Makes everything that has been applied so far durable, then runs `callback` on the loop.
  virtual void Checkpoint(StatusCallback callback) = 0;

  // Removes a partition, durably by the next checkpoint. A crash before that leaves it absent or
  // as it was.
  virtual Status DropPartition(PartitionId partition) = 0;

  // Identifies the chunks that this store exports and loads, or returns 0 if it copies only rows.
  virtual uint32_t GetSegmentFormat() const { return 0; }
  // Returns null if GetSegmentFormat() is 0.
  virtual std::unique_ptr<SegmentExporter> CreateSegmentExporter(PartitionId /*partition*/) {
    return nullptr;
  }

  virtual std::unique_ptr<PartitionLoader> CreateLoader(PartitionId partition) = 0;
  virtual void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) = 0;

  // Returns whether compaction is so far behind that new writes should be refused.
  virtual bool IsWriteStalled() const = 0;

  // Returns whether it is half as far behind. Large writes should then wait, so that small ones are
  // never refused because of them.
  virtual bool IsWriteBacklogged() const = 0;

  // Returns why compactions fail, as when the disk has no room for one.
  virtual Status GetBackgroundError() const = 0;

  // Returns whether the disk has only the space that is claimed, or reserved for the log and for
  // flushes.
  virtual bool IsDiskNearlyFull() const = 0;
  // Returns whether the log and the flushes have used half of that reserve.
  virtual bool IsDiskReserveLow() const = 0;
  // Makes a system call.
  virtual FlushSpace GetFlushSpace() const = 0;
  virtual const ClaimedDiskSize& GetClaimedDiskSize() const = 0;

  // Return the bytes of the store's files, and those by which they can grow on their disk.
  virtual uint64_t GetStoredSize() const = 0;
  virtual uint64_t GetFreeDiskSize() const = 0;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_STORE_H_
