#ifndef TWINLEAF_STORAGE_CHECKPOINTING_ROW_STORE_H_
#define TWINLEAF_STORAGE_CHECKPOINTING_ROW_STORE_H_

#include <absl/container/node_hash_map.h>

#include <string>
#include <string_view>

#include "base/errors.h"
#include "storage/row_store.h"
#include "storage/write_batch.h"

namespace twinleaf::storage {

// The engine-independent part of a RowStore. It keeps each partition's position and metadata in
// memory, and at a checkpoint writes them to the engine as the row kStateKey. The engine must lose
// only a suffix of its writes in a crash.
class CheckpointingRowStore : public RowStore {
 public:
  static constexpr std::string_view kStateKey{"\0", 1};
  // Has GetMaxReflectedLsn() as a varint, and is written before the rows of that record.
  static constexpr std::string_view kReflectedLsnKey{"\0\0", 2};
  // The lowest key that is not a metadata key.
  static constexpr std::string_view kFirstRowKey = "\1";

  static std::string EncodeState(const Metadata& metadata, LogPosition position);
  static StatusOr<LogPosition> DecodeState(PartitionId partition, std::string_view state,
                                           Metadata* metadata);

  std::map<PartitionId, LogPosition> GetAppliedPositions() const final;
  std::optional<Lsn> GetMaxReflectedLsn(PartitionId partition) const final;
  void EnableReflectedLsns() final { are_reflected_lsns_enabled_ = true; }
  std::string MakeSnapshotPrefix() const final;
  Status Apply(PartitionId partition, LogPosition position, std::string_view batch) final;
  void SetIngestionListener(std::function<void()> listener) final;
  bool HasPendingIngestion(PartitionId partition) const final;
  void AdvanceLoad(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                   LoadCallback callback) final;
  const Metadata& GetMetadata(PartitionId partition) const final;
  void Checkpoint(StatusCallback callback) final;
  Status DropPartition(PartitionId partition) final;
  void InstallPartition(PartitionId partition, Metadata metadata, LogPosition position) override;

 protected:
  // Adopts the value of a partition's kStateKey row when the store opens. Its rows must be
  // readable.
  Status RestoreState(PartitionId partition, std::string_view state);

  // Adds `mutation` to the next atomic write. An empty range end means the end of the partition.
  // kIngest comes once the rows are ingested, so it only deletes the range.
  virtual void StageMutation(PartitionId partition, const Mutation& mutation) = 0;
  virtual Status WriteStagedMutations() = 0;
  // Runs after the mutations of a record are staged. An engine may write them with later ones, if
  // its readers see them meanwhile.
  virtual Status FinishRecord() { return WriteStagedMutations(); }
  // Runs before the first record of a partition that starts empty.
  virtual void HandleNewPartition(PartitionId /*partition*/) {}
  // Writes the staged mutations, makes all writes durable, and runs `callback` on the loop.
  virtual void Flush(StatusCallback callback) = 0;

  // As AdvanceLoad(), which sets `needs_marker`. The callback never runs inside this call.
  virtual void RunLoadStage(PartitionId partition, access::LoadId load_id, access::LoadStage stage,
                            bool needs_marker, LoadCallback callback) = 0;
  // Returns whether the load has reached LoadStage::kIngest since its range was last deleted.
  virtual bool IsIngested(PartitionId partition, access::LoadId load_id) const = 0;

 private:
  struct PartitionState {
    LogPosition position;
    Metadata metadata;
    bool has_changed = false;
    std::optional<Lsn> max_reflected_lsn;  // The value of kReflectedLsnKey.
    // Of the ingestion that the next record waits for: null, errors::kIngestionPending, or its
    // failure.
    std::shared_ptr<Status> ingestion_status;
  };

  void StageReflectedLsn(PartitionId partition, Lsn lsn, PartitionState& state);
  // Returns OK if the load `load_id` has been ingested.
  Status RequireIngestion(PartitionId partition, access::LoadId load_id, PartitionState& state);

  std::function<void()> ingestion_listener_;
  bool are_reflected_lsns_enabled_ = false;
  absl::node_hash_map<PartitionId, PartitionState> partitions_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_CHECKPOINTING_ROW_STORE_H_
