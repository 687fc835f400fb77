#ifndef TWINLEAF_STORAGE_LSM_LSM_TREE_H_
#define TWINLEAF_STORAGE_LSM_LSM_TREE_H_

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "io/environment.h"
#include "storage/lsm/compactor.h"
#include "storage/lsm/tree_reader.h"

namespace twinleaf::storage {

// The memory of this many full memtables is reserved: one that is written, those that wait for
// their flush, and the last flushed one, which snapshots may still read.
inline constexpr size_t kReservedMemtableCount = 4;

// An ordered map of store keys on disk: a log-structured merge tree without a log. A crash loses
// the layers that have not been flushed, and nothing else. See journal/design/storage-engine.md.
//
// One thread, the writer, makes all calls that are not marked thread-safe. It never waits for I/O,
// unless it ignores IsWriteStalled() for long. Readers must not outlive the tree.
class LsmTree {
 public:
  // Counts the sealed layers.
  using LayerNumber = uint64_t;

  struct Options {
    io::TableDisk* disk = nullptr;
    io::WorkerPool* workers = nullptr;  // May be null.
    size_t memtable_size = 0;
    std::shared_ptr<IndexCache> index_cache;
    uint64_t reserved_disk_size = 0;  // See StoreSizes.
    ClaimedDiskSize claimed_disk_size = MakeClaimedDiskSize();
  };

  // Creates the directory and an empty tree, unless `path` has one. Blocks.
  static Status PrepareDirectory(io::TableDisk& disk, const std::string& path);

  LsmTree(const std::string& path, const Options& options);
  ~LsmTree() { Stop(); }

  // Must succeed before any other call. Blocks.
  Status Open();
  // Ends the background work, and makes WaitForFlush() fail. Blocks.
  void Stop();

  void PutRow(std::string_view key, std::string_view value);
  void DeleteRow(std::string_view key);
  // `range` is not empty, and lies in one partition. Its space is freed after the flush.
  void DeleteRange(KeyRange range);
  // Ends a group of writes that a crash must not separate. Returns the error of a failed flush,
  // after which nothing becomes durable.
  Status FinishWrites();

  // Starts the flush of all writes so far, and returns the number to wait for.
  LayerNumber SealLayer();
  // Returns that number without sealing the layer.
  LayerNumber GetLayerNumber() const { return sealed_layer_count_ + (has_writes_ ? 1 : 0); }
  LayerNumber sealed_layer_count() const { return sealed_layer_count_; }  // Thread-safe.
  // Returns whether the unsealed layer has a range deletion in `range`.
  bool HasUnsealedDeletion(const KeyRange& range) const;
  // Returns whether the range deletions of the unsealed layer free enough disk space, or take
  // enough memory, to justify its flush. Each flush adds a run to level 0, and so causes
  // compactions.
  bool NeedsFlushOfDeletions() const;
  // Runs `callback` on another thread, once the sealed layers are durable.
  void RunAfterFlush(StatusCallback callback);
  // Thread-safe. Blocks until the layers up to `number` are durable.
  Status WaitForFlush(LayerNumber number);

  // The result is valid until the next write.
  TreeReader GetLatestReader() { return {GetVersion(), kLatestSequence}; }
  TreeReader CreateSnapshot() { return {GetVersion(), sequence_++}; }

  // See RowStore.
  bool IsWriteStalled() const { return GetBacklog() > 1; }
  bool IsWriteBacklogged() const { return GetBacklog() > 0.5; }
  uint64_t GetUnflushedSize() const { return sealed_size_ + layer_->memtable().GetSize(); }
  // IsWriteBacklogged() without the runs of level 0.
  bool IsFlushBacklogged() const { return GetFlushBacklog() > 0.5; }

  // The rest is thread-safe.

  // Returns about how many bytes of tables `range` takes.
  uint64_t EstimateSize(const KeyRange& range) const;
  // Returns the size of the tables that the manifest lists.
  uint64_t stored_size() const { return stored_size_; }
  TableDirectory& directory() { return directory_; }
  // For ingestions. They lie below all layers that have not been flushed.
  LevelEditor& editor() { return editor_; }
  Compactor& compactor() { return compactor_; }

 private:
  std::shared_ptr<const TreeVersion> GetVersion();
  // Returns about how many bytes of tables a deletion of `range` frees. It needs no I/O.
  uint64_t EstimateDeletedSize(const KeyRange& range);
  // Returns the work that flushes or compactions have left, as a share of the limit.
  double GetBacklog() const;
  double GetFlushBacklog() const;
  void ChangeVersion(absl::FunctionRef<void(TreeVersion&)> change);
  Status GetFlushError() const;

  // These run on the flush thread.
  Status FlushLayer(WriteLayer& layer);
  void SpillRetainedLayers();

  const size_t memtable_size_;
  BlockPool block_pool_;
  TableDirectory directory_;

  // The writer's state.
  std::shared_ptr<WriteLayer> layer_;
  bool has_writes_ = false;
  // The range deletions of `layer_`, and about the stored bytes that they cover.
  size_t range_deletion_count_ = 0;
  uint64_t deleted_size_ = 0;
  Sequence sequence_ = 1;
  std::atomic<LayerNumber> sealed_layer_count_ = 0;
  // It spares reads the mutex, and keeps no file while the writer is idle.
  std::weak_ptr<const TreeVersion> cached_version_;

  std::atomic<bool> is_cached_version_stale_ = true;
  std::atomic<bool> has_flush_error_ = false;
  // Of the layers that wait for a flush. Each counts with at most `memtable_size_`.
  std::atomic<size_t> sealed_size_ = 0;
  std::atomic<uint64_t> stored_size_ = 0;
  mutable std::mutex mutex_;
  std::condition_variable flush_condition_;
  std::shared_ptr<const TreeVersion> version_;
  LayerNumber flushed_layer_count_ = 0;
  Status flush_error_;

  // The flushed layers that still have a memtable. Only for the flush thread.
  std::vector<std::weak_ptr<WriteLayer>> retained_layers_;

  LevelEditor editor_;
  Compactor compactor_;
  io::ThreadPool flush_thread_{1, "flush"};
  io::ThreadPool preload_thread_{1, "index-preload"};
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_LSM_TREE_H_
