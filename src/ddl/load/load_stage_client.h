#ifndef TWINLEAF_DDL_LOAD_LOAD_STAGE_CLIENT_H_
#define TWINLEAF_DDL_LOAD_LOAD_STAGE_CLIENT_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>

#include "access/sorted_run.h"
#include "io/environment.h"
#include "io/fiber.h"
#include "rpc/transport.h"
#include "topology/control_client.h"

namespace twinleaf::ddl {

// Asks the copies of a partition to merge and ingest the runs of a load. One per SQL thread.
class LoadStageClient {
 public:
  LoadStageClient(const io::Environment& environment, rpc::Transport* transport,
                  topology::ControlClient* control);

  // Waits on a fiber until every in-sync copy of `partition` has reached `stage`, whose marker must
  // have been committed. Fails with errors::kRetryable if a copy is unavailable or lacks the
  // marker, and with the error of `check_interrupt`, which it calls regularly. Returns the lowest
  // number of entries that a copy has merged.
  StatusOr<uint64_t> AdvanceLoad(PartitionId partition, access::LoadId load_id,
                                 access::LoadStage stage,
                                 absl::FunctionRef<Status()> check_interrupt);

 private:
  struct Request {
    rpc::Endpoint receiver;
    io::FiberEvent* event = nullptr;
    std::optional<Status> reply;
    uint64_t entry_count = 0;
  };

  Status WaitForReply(const Request& request, absl::FunctionRef<Status()> check_interrupt) const;

  const io::Environment environment_;
  rpc::Transport* transport_;
  topology::ControlClient* control_;
  std::map<uint64_t, Request> requests_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_LOAD_LOAD_STAGE_CLIENT_H_
