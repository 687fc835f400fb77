#include "replication/checksum_service.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "access/sorted_run.h"
#include "base/errors.h"
#include "replication/archive_file.h"
#include "replication/partition_scan.h"
#include "storage/write_batch.h"

namespace twinleaf::replication {
namespace {

// Once a load has this marker, each copy ingests its rows at a time of its own.
bool HasIngestionMarker(std::string_view rows) {
  bool has_marker = false;
  storage::VisitMutations(rows, [&](const storage::Mutation& row) {
    const auto load_id = access::ParseLoadRangeBegin(row.key.substr(0, 1 + sizeof(access::LoadId)));
    has_marker |= load_id && row.key == access::MakeMarkerKey(*load_id, access::LoadStage::kIngest);
  });
  return has_marker;
}

}  // namespace

struct ChecksumService::Job {
  void AddToChecksum(std::string_view bytes) {
    checksum = XXH3_64bits_withSeed(bytes.data(), bytes.size(), checksum);
  }

  // Appends the scan's present chunk to the archive, if there is one. Blocks.
  void ArchiveChunk() {
    if (archive == nullptr || !archive_status.ok()) return;
    archive_status = WriteChunk();
    if (!archive_status.ok()) archive->Discard();
  }

  Status WriteChunk() const {
    if (archive->size() + scan.rows().size() + scan.metadata().size() > max_archive_size) {
      return MakeError(errors::kIo, "the free disk space allows only {} bytes", max_archive_size);
    }
    TL_RETURN_IF_ERROR(archive->AppendBatch(scan.rows()));
    if (!scan.is_finished()) return OkStatus();
    TL_RETURN_IF_ERROR(archive->AppendBatch(scan.metadata()));
    return archive->Finish();
  }

  // Blocks.
  Status ReadChunk() {
    TL_RETURN_IF_ERROR(scan.ReadChunk());
    if (HasIngestionMarker(scan.rows())) {
      return MakeError(errors::kRetryable, "LOAD DATA is adding rows");
    }
    AddToChecksum(scan.rows());
    ArchiveChunk();
    return OkStatus();
  }

  topology::ChecksumRequest request;
  Lsn lsn = 0;
  PartitionScan scan;
  uint64_t checksum = 0;
  std::unique_ptr<ArchiveFile> archive;
  uint64_t max_archive_size = 0;
  Status archive_status;
  Duration step_duration{};
};

void ChecksumService::StartChecksum(const topology::ChecksumRequest& request, Lsn lsn) {
  if (context_->store->HasPendingIngestion(request.partition_id()))
    return RefuseRequest(request, "a load or an index build is adding rows");
  const auto job = std::make_shared<Job>(
      Job{request,
          lsn,
          {*context_->store, request.partition_id(), context_->store->CreateUncachedSnapshot()}});
  job->AddToChecksum(job->scan.metadata());
  if (request.archives_copy() &&
      archive_results_.emplace(request.partition_id(), "being saved").second) {
    job->archive = std::make_unique<ArchiveFile>(
        context_->environment.disk, context_->archive_directory,
        fmt::format("partition-{}-check-lsn-{}", request.partition_id(), lsn));
    job->max_archive_size = GetRemainingArchiveSpace();
  }
  jobs_.push_back(job);
  RunNextStep();
}

// A full disk would stop both leaves at once. So all files of a shard together take at most half of
// its share of the free space.
uint64_t ChecksumService::GetRemainingArchiveSpace() const {
  const topology::Node* leaf = context_->control->GetMap()->FindNode(context_->local.node_id);
  const uint32_t shard_count = leaf == nullptr ? 1 : std::max(leaf->shard_count(), 1U);
  const uint64_t free_size = context_->store->GetFreeDiskSize() / shard_count;
  return (free_size - std::min(free_size, archived_size_)) / 2;
}

void ChecksumService::RecordArchiveResult(const Job& job, const Status& status,
                                          topology::ChecksumReport& report) {
  const PartitionId id = job.request.partition_id();
  if (job.archive == nullptr) {
    const auto result = archive_results_.find(id);
    if (result != archive_results_.end()) report.set_archive_result(result->second);
  } else if (status.ok()) {
    archived_size_ += job.archive->size();
    report.set_archive_result(archive_results_[id] = "saved to " + job.archive->path());
    spdlog::error("partition {}: the copies differ; this one is {}", id, report.archive_result());
  } else {
    archive_results_.erase(id);
    report.set_archive_result(fmt::format("not saved: {}", GetMessage(status)));
  }
}

void ChecksumService::HandleTick(uint64_t requests_per_second) {
  constexpr uint64_t kBusyRequestsPerSecond = 500;
  pacer_.HandleTick(!jobs_.empty(), requests_per_second >= kBusyRequestsPerSecond);
}

void ChecksumService::RunNextStep() {
  if (jobs_.empty() || is_step_running_ || pause_timer_.is_pending()) return;
  is_step_running_ = true;
  const std::shared_ptr<Job> job = jobs_.front();
  context_->blocking_tasks->Run(
      [job, clock = context_->environment.clock] {
        const MonotonicTime start_time = clock->GetMonotonicTime();
        Status status = job->ReadChunk();
        if (!status.ok() && job->archive != nullptr) job->archive->Discard();
        job->step_duration = clock->GetMonotonicTime() - start_time;
        return status;
      },
      [this, job](const Status& status) {
        is_step_running_ = false;
        jobs_.pop_front();
        status.ok() && !job->scan.is_finished() ? jobs_.push_back(job) : FinishJob(*job, status);
        const Duration pause = pacer_.FinishStep(job->step_duration);
        if (pause == Duration::zero()) return RunNextStep();
        pause_timer_.Start(pause, [this] { RunNextStep(); });
      });
}

void ChecksumService::FinishJob(const Job& job, const Status& status) {
  if (HasErrorCode(status, errors::kCorruption)) report_corruption_(job.request.partition_id());
  topology::ChecksumReport report;
  if (job.request.archives_copy()) {
    RecordArchiveResult(job, status.ok() ? job.archive_status : status, report);
  }
  if (!status.ok()) {
    report.set_error(std::string(GetMessage(status)));
    report.set_is_read_error(!HasErrorCode(status, errors::kRetryable));
  }
  report.set_lsn(job.lsn);
  report.set_row_count(job.scan.row_count());
  report.set_checksum(job.checksum);
  SendReport(job.request, std::move(report));
}

void ChecksumService::RefuseRequest(const topology::ChecksumRequest& request,
                                    std::string_view reason) {
  topology::ChecksumReport report;
  report.set_error(std::string(reason));
  SendReport(request, std::move(report));
}

void ChecksumService::SendReport(const topology::ChecksumRequest& request,
                                 topology::ChecksumReport report) {
  report.set_request_id(request.id());
  transport_->SendProtobuf(
      {request.requester_node_id(), static_cast<ShardIndex>(request.requester_shard())},
      rpc::Service::kCopyCheck, report);
}

}  // namespace twinleaf::replication
