#ifndef TWINLEAF_LEAF_SHARD_H_
#define TWINLEAF_LEAF_SHARD_H_

#include <memory>
#include <string>
#include <vector>

#include "access/program.h"
#include "archive/statistics.h"
#include "archive/storage_options.h"
#include "base/status.h"
#include "base/task.h"
#include "io/environment.h"
#include "replication/options.h"
#include "rpc/transport.h"
#include "storage/row_store.h"
#include "topology/control_client.h"
#include "transaction/participant/options.h"

namespace twinleaf::leaf {

// One single-threaded part of a leaf: the pair protocol and the transaction engine over one row
// store. It handles the services kReplication, kWitness, kRequest, kResolution and
// kLoadStage.
class Shard {
 public:
  // Everything that is pointed to must outlive the shard.
  struct Options {
    io::Environment environment;
    // The loops that run scans; at least one. The shards of a leaf may share them.
    std::vector<io::Environment> scan_environments;
    rpc::Transport* transport = nullptr;
    topology::ControlClient* control = nullptr;
    storage::RowStore* store = nullptr;
    // Holds the write-ahead log. It is created if it is missing.
    std::string directory;
    access::ProgramLoader program_loader = nullptr;
    access::FieldCodec field_codec;
    replication::Options replication;
    transaction::EngineOptions engine;
    archive::StorageOptions archive_storage;
  };

  // Recovers the log. Blocks, so call it before the runtime starts. Destroy the shard after the
  // runtime has stopped.
  static StatusOr<std::unique_ptr<Shard>> Open(const Options& options);

  virtual ~Shard() = default;

  // Runs `callback` on the shard's loop once its reads and snapshots have ended, or after a
  // timeout. They outlive the hand-over of their partitions, so a graceful stop waits for this.
  // Thread-safe.
  virtual void NotifyWhenIdle(Task callback) = 0;

  virtual const archive::Statistics& GetArchiveStatistics() const = 0;
};

}  // namespace twinleaf::leaf

#endif  // TWINLEAF_LEAF_SHARD_H_
