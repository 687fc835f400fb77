#ifndef TWINLEAF_TOPOLOGY_COPY_CHECKER_H_
#define TWINLEAF_TOPOLOGY_COPY_CHECKER_H_

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/environment.h"
#include "rpc/transport.h"
#include "topology/control_client.h"
#include "topology/copy_check.pb.h"

namespace twinleaf::topology {

struct CopyComparison {
  enum class Result { kEqual, kDifferent, kSingleCopy, kFailed };

  Result result = Result::kFailed;
  // The cause of kFailed or kSingleCopy.
  std::string error;
  // All have the same LSN. For kDifferent, they also say where each leaf has saved its copy.
  std::map<NodeId, ChecksumReport> reports;
};

// Compares the in-sync copies of each partition by checksum, while writes continue. One instance
// per aggregator shard, used only on its loop.
class CopyChecker {
 public:
  // Handles the service kCopyCheck of `transport`.
  CopyChecker(const io::Environment& environment, rpc::Transport* transport,
              ControlClient* control);
  CopyChecker(const CopyChecker&) = delete;
  CopyChecker& operator=(const CopyChecker&) = delete;

  // Returns one entry per partition id. Each primary shard works on one partition at a time. A
  // partition is compared again if its copies change meanwhile, or if a leaf that is up is about to
  // have a second copy, until no partition has got a result for 30 s. `wait` lets the loop run for
  // a moment, and its error ends the call.
  StatusOr<std::vector<CopyComparison>> CompareCopies(absl::FunctionRef<Status()> wait);

 private:
  // One request for the checksums of a partition.
  struct Attempt {
    PartitionId partition_id = 0;
    Partition partition;
    MonotonicTime deadline;
    CopyComparison comparison;
    // A later attempt is expected to get two checksums.
    bool is_retryable = false;
  };

  // Makes one attempt for each of `partition_ids` that has a primary.
  StatusOr<std::vector<Attempt>> RunAttempts(const std::vector<PartitionId>& partition_ids,
                                             bool archives_copies,
                                             absl::FunctionRef<Status()> wait);
  Status ArchiveDifferentCopies(std::vector<CopyComparison>& comparisons,
                                absl::FunctionRef<Status()> wait);
  uint64_t SendRequest(PartitionId id, bool archives_copies);
  bool FinishAttempt(Attempt& attempt) const;
  void FailAttempt(Attempt& attempt, std::string_view error, bool is_transient) const;
  void HandleReport(const rpc::Message& message);
  void HandleLinkFailure(rpc::Endpoint endpoint);

  const io::Environment environment_;
  rpc::Transport* transport_;
  ControlClient* control_;
  std::map<uint64_t, Attempt> attempts_;
};

}  // namespace twinleaf::topology

#endif  // TWINLEAF_TOPOLOGY_COPY_CHECKER_H_
