#ifndef TWINLEAF_REPLICATION_OPEN_REPLICATED_LOG_H_
#define TWINLEAF_REPLICATION_OPEN_REPLICATED_LOG_H_

#include <memory>
#include <string>

#include "base/status.h"
#include "io/environment.h"
#include "replication/options.h"
#include "replication/replicated_log.h"
#include "rpc/transport.h"
#include "storage/row_store.h"
#include "topology/control_client.h"

namespace twinleaf::replication {

// Opens or creates the write-ahead log of one leaf shard in `directory` and replays it into
// `store`. Blocks, so it belongs in start-up code. Once the loop runs, the result follows the map
// of `control` and handles the services kReplication, kCatchUp and kWitness of `transport`. Set its
// observer before that. The pointers must outlive the result.
StatusOr<std::unique_ptr<ReplicatedLog>> OpenReplicatedLog(
    const io::Environment& environment, rpc::Transport* transport, topology::ControlClient* control,
    storage::RowStore* store, const std::string& directory, const Options& options = {});

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_OPEN_REPLICATED_LOG_H_
