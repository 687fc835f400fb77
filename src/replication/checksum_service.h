#ifndef TWINLEAF_REPLICATION_CHECKSUM_SERVICE_H_
#define TWINLEAF_REPLICATION_CHECKSUM_SERVICE_H_

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "replication/checksum_pacer.h"
#include "replication/shard_context.h"
#include "topology/copy_check.pb.h"

namespace twinleaf::replication {

// The leaf's side of topology::CopyChecker.
class ChecksumService {
 public:
  // `report_corruption` receives a partition whose rows cannot be read.
  ChecksumService(ShardContext* context, rpc::Transport* transport,
                  absl::AnyInvocable<void(PartitionId)> report_corruption)
      : context_(context),
        transport_(transport),
        report_corruption_(std::move(report_corruption)),
        pause_timer_(context->environment.loop) {}

  // Reports the checksum of the partition's present state, which is that after `lsn`. Workers
  // compute it from a snapshot, one paced step of one partition at a time. If `request` says so,
  // they also save that state to a file, once for each partition and boot.
  void StartChecksum(const topology::ChecksumRequest& request, Lsn lsn);

  void RefuseRequest(const topology::ChecksumRequest& request, std::string_view reason);

  void RecordLogSync(Duration duration) { pacer_.RecordLogSync(duration); }
  // `requests_per_second` is the shard's load.
  void HandleTick(uint64_t requests_per_second);

 private:
  struct Job;

  void RunNextStep();
  void FinishJob(const Job& job, const Status& status);
  uint64_t GetRemainingArchiveSpace() const;
  void RecordArchiveResult(const Job& job, const Status& status, topology::ChecksumReport& report);
  void SendReport(const topology::ChecksumRequest& request, topology::ChecksumReport report);

  ShardContext* context_;
  rpc::Transport* transport_;
  absl::AnyInvocable<void(PartitionId)> report_corruption_;
  std::deque<std::shared_ptr<Job>> jobs_;  // They take turns. The first one has the next step.
  bool is_step_running_ = false;
  ChecksumPacer pacer_;
  io::Timer pause_timer_;
  std::map<PartitionId, std::string> archive_results_;
  uint64_t archived_size_ = 0;
};

}  // namespace twinleaf::replication

#endif  // TWINLEAF_REPLICATION_CHECKSUM_SERVICE_H_
