#include "replication/checksum_service.h"

#include <xxhash.h>

#include "access/sorted_run.h"
#include "base/errors.h"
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

  topology::ChecksumRequest request;
  Lsn lsn = 0;
  PartitionScan scan;
  uint64_t checksum = 0;
};

void ChecksumService::StartChecksum(const topology::ChecksumRequest& request, Lsn lsn) {
  const auto job = std::make_shared<Job>(
      Job{request,
          lsn,
          {*context_->store, request.partition_id(), context_->store->CreateUncachedSnapshot()}});
  job->AddToChecksum(job->scan.metadata());
  ContinueChecksum(job);
}

void ChecksumService::ContinueChecksum(const std::shared_ptr<Job>& job) {
  context_->blocking_tasks->Run(
      [job] {
        TL_RETURN_IF_ERROR(job->scan.ReadChunk());
        if (HasIngestionMarker(job->scan.rows())) {
          return MakeError(errors::kRetryable, "LOAD DATA is adding rows");
        }
        job->AddToChecksum(job->scan.rows());
        return OkStatus();
      },
      [this, job](const Status& status) {
        if (HasErrorCode(status, errors::kCorruption)) {
          report_corruption_(job->request.partition_id());
        }
        if (!status.ok()) return RefuseRequest(job->request, GetMessage(status));
        if (!job->scan.is_finished()) return ContinueChecksum(job);
        topology::ChecksumReport report;
        report.set_lsn(job->lsn);
        report.set_row_count(job->scan.row_count());
        report.set_checksum(job->checksum);
        SendReport(job->request, std::move(report));
      });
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
