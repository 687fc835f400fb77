#ifndef TWINLEAF_REPLICATION_RESTART_ARCHIVE_REPLAY_H_
#define TWINLEAF_REPLICATION_RESTART_ARCHIVE_REPLAY_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string_view>

#include "io/fiber.h"
#include "replication/shard_context.h"

namespace twinleaf::replication {

class ArchiveReplay;

// Storage outside the cluster that has committed states and records of partitions.
class LogArchive {
 public:
  virtual ~LogArchive() = default;

  virtual bool IsEnabled() const = 0;
  // Passes what it has beyond `replay.committed()` to `replay`. Runs on a fiber.
  virtual Status ReplayPartition(ArchiveReplay& replay) = 0;
};

// After FORCE, extends the chosen copy with the log archive before that copy becomes the primary.
// It waits for an unreadable archive for as long as the archive is enabled, because the records
// could not be added later. The copy has no other role meanwhile.
class ArchiveReplay {
 public:
  // Returns whether `log` is that of a forced primary which has not fixed its loss point yet.
  static bool IsNeeded(const ShardContext& context, const LogArchive* archive,
                       const PartitionLog& log);

  ArchiveReplay(ShardContext* context, LogArchive* archive, PartitionLog* log);

  // Only then may it be destroyed while the runtime runs.
  bool has_ended() const { return fibers_.size() == 0; }
  Epoch loss_epoch() const { return loss_epoch_; }
  PartitionId partition() const { return log_.id(); }
  LogPosition committed() const { return log_.committed(); }

  // Replaces the copy by the state at `position`. `load` adds the rows and returns the metadata.
  Status ReplaceCopy(
      LogPosition position,
      absl::FunctionRef<StatusOr<storage::Metadata>(storage::PartitionLoader&)> load);
  // Takes consecutive committed records, from the one after committed() on.
  Status AppendRecord(LogPosition position, std::string_view batch);

 private:
  bool IsCancelled() const;
  void RunUntilReplayed();
  Status CommitAppendedRecords();

  ShardContext& context_;
  LogArchive& archive_;
  PartitionLog& log_;
  const Epoch loss_epoch_;
  Lsn archived_lsn_ = 0;
  size_t uncommitted_size_ = 0;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_RESTART_ARCHIVE_REPLAY_H_
