#include "binlog/indexer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "binlog/assignment.h"
#include "binlog/file_reader.h"
#include "topology/change_log_state.h"

namespace twinleaf::binlog {
namespace {

using namespace std::chrono_literals;

// The start of an empty file follows the logs, so that it neither expires nor gets slow to read.
constexpr Timestamp kMaxEmptyFileAge = 10s / 1us;
constexpr Duration kMaxPurgePeriod = 1min;

constexpr Duration kReportPeriod = 1s;

// Tells all leaf threads that they need not retain their logs before `timestamp` for the indexer of
// `stream`. The next report makes up for a lost one.
void ReportProgress(const ddl::Resources& resources, const Stream& stream, Timestamp timestamp) {
  topology::ChangeLogRequest request;
  topology::ChangeLogRequest::IndexProgress& progress = *request.mutable_index_progress();
  progress.set_log_id(stream.state().id());
  progress.set_stream_index(stream.index());
  progress.set_timestamp(timestamp);
  const topology::ClusterMapPointer map = resources.control_client->GetMap();
  if (map->state().cluster_version() < cluster_version::kSafetyFixes) return;
  for (const topology::Node& node : map->state().nodes()) {
    if (node.role() != topology::Node::LEAF || node.is_down()) continue;
    for (ShardIndex shard = 0; shard < static_cast<ShardIndex>(node.shard_count()); ++shard)
      resources.transport->SendProtobuf({node.id(), shard}, rpc::Service::kChangeLog, request);
  }
}

class IndexWriter final : public FileVisitor {
 public:
  IndexWriter(const ReaderContext& context, const Stream& stream,
              const Indexer::Callbacks& callbacks)
      : context_(context), stream_(stream), callbacks_(callbacks) {}

  Status VisitFile(const FileStart& file) override {
    file_ = file;
    TL_RETURN_IF_ERROR(StoreFile(context_, stream_, file_));
    ReportProgressIfDue();
    return OkStatus();
  }

  Status VisitProgress(const ResumePoint& point, const FilePosition& position) override {
    if (std::exchange(last_gtid_number_, position.last_gtid_number) != position.last_gtid_number) {
      callbacks_.record_lag(context_.resources.environment.clock->GetWallTime() -
                            GetCommitTime(point.timestamp));
    }
    if (position.last_gtid_number == file_.previous_gtid_number &&
        point.timestamp > file_.resume_point.timestamp + kMaxEmptyFileAge) {
      file_.resume_point = point;
      TL_RETURN_IF_ERROR(StoreFile(context_, stream_, file_));
    }
    ReportProgressIfDue();
    const MonotonicTime now = context_.GetTime();
    const Duration period = callbacks_.get_retention_period();
    if (now - last_purge_time_ < std::min(period, kMaxPurgePeriod)) return OkStatus();
    const std::optional<WallTime> wall_time =
        context_.resources.control_client->GetConfirmedWallTime();
    if (!wall_time) return OkStatus();
    last_purge_time_ = now;
    // Commit timestamps follow the clock that is furthest ahead.
    const auto timestamp =
        std::min<Timestamp>(point.timestamp, wall_time->time_since_epoch() / 1us);
    // The next purge makes up for a failed one.
    PurgeFiles(context_, stream_, timestamp - std::min<Timestamp>(timestamp, period / 1us))
        .IgnoreError();
    return OkStatus();
  }

 private:
  void ReportProgressIfDue() {
    if (context_.GetTime() < next_report_time_) return;
    next_report_time_ = context_.GetTime() + kReportPeriod;
    ReportProgress(context_.resources, stream_, file_.resume_point.timestamp);
  }

  const ReaderContext& context_;
  const Stream& stream_;
  const Indexer::Callbacks& callbacks_;
  FileStart file_;
  uint64_t last_gtid_number_ = 0;
  MonotonicTime next_report_time_ = MonotonicTime::min();
  MonotonicTime last_purge_time_ = context_.GetTime();
};

}  // namespace

Indexer::Indexer(const ddl::Resources& resources, LeafClient& leaves,
                 io::LongWorkScheduler& scheduler, Callbacks callbacks)
    : resources_(resources),
      leaves_(leaves),
      scheduler_(scheduler),
      callbacks_(std::move(callbacks)) {
  RunAfterMapChanges(*resources.control_client, start_timer_, [this] { StartAssignedStreams(); });
}

void Indexer::StartAssignedStreams() {
  const topology::BinaryLogState log =
      ReadChangeLogState(resources_.control_client->GetMap()->state().catalog()).binary_log();
  assigned_indexes_.clear();
  for (uint32_t index = 0; log.start_timestamp() != 0 && index <= log.parallel_stream_count();
       ++index) {
    if (!IsAssignedToThread(resources_, index)) continue;
    assigned_indexes_.insert(index);
    if (!running_indexes_.insert(index).second) continue;
    fibers_.Start([this, index] {
      IndexStreamWithRetries(index);
      running_indexes_.erase(index);
    });
  }
}

void Indexer::IndexStreamWithRetries(uint32_t stream_index) {
  // The search for missing records reads all logs, so it is repeated rarely.
  uint64_t unreadable_log_id = 0;
  MonotonicTime retry_time;
  for (const io::Clock& clock = *resources_.environment.clock;
       assigned_indexes_.contains(stream_index); io::SleepFiber(1s)) {
    const StatusOr<Stream> stream =
        Stream::Find(*resources_.control_client->GetMap(), stream_index);
    if (!stream.ok() ||
        (stream->state().id() == unreadable_log_id && clock.GetMonotonicTime() < retry_time)) {
      continue;
    }
    const Status status = IndexStream(*stream);
    if (!assigned_indexes_.contains(stream_index)) return;
    spdlog::warn("stream {} of the binary log is not indexed: {}", stream_index,
                 GetMessage(status));
    if (HasErrorCode(status, errors::kBinaryLogUnreadable))
      ReportProgress(resources_, *stream, transaction::kMaxTimestamp);
    unreadable_log_id = stream->state().id();
    retry_time =
        clock.GetMonotonicTime() + (HasErrorCode(status, errors::kBinaryLogUnreadable) ? 60s : 5s);
  }
}

Status Indexer::IndexStream(const Stream& stream) {
  io::TimeSlice time_slice;
  const ReaderContext context{
      resources_, leaves_, [&] {
        time_slice.YieldIfExpired(*scheduler_.environment().clock, io::WorkClass::kStatement);
        if (assigned_indexes_.contains(stream.index())) return OkStatus();
        return MakeError(errors::kInterrupted, "The stream is no longer assigned to this thread");
      }};
  TL_ASSIGN_OR_RETURN(const std::optional<FileStart> file,
                      FindFile(context, stream, UINT64_MAX, [](const FileStart&) { return true; }));
  if (!file) return MakeError(errors::kCorruption, "The index of the binary log has no file");
  IndexWriter writer(context, stream, callbacks_);
  return ReadFiles(context, stream, *file, transaction::kMaxTimestamp, writer).status();
}

}  // namespace twinleaf::binlog
