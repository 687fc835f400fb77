#ifndef TWINLEAF_LEAF_LOAD_STAGE_SERVICE_H_
#define TWINLEAF_LEAF_LOAD_STAGE_SERVICE_H_

#include "rpc/transport.h"
#include "storage/row_store.h"
#include "topology/control_client.h"

namespace twinleaf::leaf {

// Makes `transport` answer the requests of ddl::LoadStageClient. The arguments must outlive it.
void ServeLoadStages(rpc::Transport* transport, topology::ControlClient* control,
                     storage::RowStore* store);

}  // namespace twinleaf::leaf

#endif  // TWINLEAF_LEAF_LOAD_STAGE_SERVICE_H_
