#include "binlog/activation.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/errors.h"
#include "binlog/change_source.h"
#include "binlog/leaf_client.h"
#include "ddl/jobs/job.h"
#include "ddl/schema_change_log.h"
#include "io/await_callback.h"
#include "io/fiber.h"

namespace twinleaf::binlog {
namespace {

using topology::ChangeLogState;
using topology::ClusterMap;

// Commits what `edit` does to the newest state. Calls it again after a concurrent change.
Status ChangeState(const ReaderContext& context,
                   absl::FunctionRef<Status(const ClusterMap&, ChangeLogState&)> edit) {
  topology::ControlClient& control = *context.resources.control_client;
  while (true) {
    TL_RETURN_IF_ERROR(
        io::AwaitCallback<Status>([&](auto callback) { control.SynchronizeMap(callback); }));
    const topology::ClusterMapPointer map = control.GetMap();
    ChangeLogState state = ReadChangeLogState(map->state().catalog());
    TL_RETURN_IF_ERROR(edit(*map, state));
    topology::MapChange change;
    change.mutable_catalog()->set_expected_version(map->state().catalog().version());
    PutChangeLogState(std::move(state), *change.mutable_catalog());
    Status status = io::AwaitCallback<Status>(
        [&](auto callback) { control.SubmitChange(std::move(change), callback); });
    if (!HasErrorCode(status, errors::kVersionConflict)) return status;
    TL_RETURN_IF_ERROR(context.check_interrupt());
  }
}

// A reader finds the rows of a load or a rewrite from the schema change that has started it.
Status CheckNoJobWritesRows(const ClusterMap& map, const catalog::Catalog& catalog) {
  TL_ASSIGN_OR_RETURN(const ddl::JobMap jobs, ddl::DecodeJobs(map.state().catalog()));
  for (const auto& [id, job] : jobs) {
    const catalog::TablePointer table = catalog.FindTable(job.table_id());
    const bool is_changing = table != nullptr && table->change_settings.has_value();
    for (const ddl::Step& step : job.steps()) {
      if (!is_changing &&
          std::ranges::none_of(step.tables(), &ddl::TableChange::ingested_load_ids_size))
        continue;
      return MakeError(errors::kRetryable,
                       "The binary log cannot start until job {} ({}) has ended", id,
                       job.operation());
    }
  }
  return OkStatus();
}

// A reader starts at a record whose ceiling precedes its position. Directly after an upgrade from
// 0.3.0 or a rebuild, a log can lack one. The attempt to read makes each partition log a ceiling.
StatusOr<Timestamp> ChooseStartTimestamp(const ReaderContext& context, const Stream& stream,
                                         uint64_t catalog_version) {
  constexpr Duration kRetryDelay = std::chrono::milliseconds(500);
  const auto ignore = [](const auto&) { return OkStatus(); };
  while (true) {
    TL_RETURN_IF_ERROR(stream.CheckValidity(*context.GetMap()));
    TL_ASSIGN_OR_RETURN(const Timestamp timestamp,
                        ReadLeafClocks(context, stream.partitions(), catalog_version));
    Status status = ReadCommits(context, stream, timestamp, timestamp + 1, ignore, ignore);
    if (status.ok()) return timestamp;
    if (!HasErrorCode(status, errors::kBinaryLogUnreadable)) return status;
    io::SleepFiber(kRetryDelay);
  }
}

}  // namespace

Status StartBinaryLog(const ReaderContext& context, uint32_t parallel_stream_count) {
  TL_RETURN_IF_ERROR(ChangeState(context, [&](const ClusterMap& map, ChangeLogState& state) {
    if (state.has_binary_log()) return OkStatus();
    topology::BinaryLogState& log = *state.mutable_binary_log();
    log.set_id((*context.resources.environment.random)() | 1);
    log.set_parallel_stream_count(std::min(parallel_stream_count, map.partition_count()));
    log.set_loss_epoch_sum(SumLossEpochs(map.state()));
    ddl::ListIndexStorageIds(*context.resources.get_catalog(), state);
    return CheckNoJobWritesRows(map, *context.resources.get_catalog());
  }));
  const uint64_t catalog_version = context.GetMap()->state().catalog().version();
  return ChangeState(context, [&](const ClusterMap& map, ChangeLogState& state) -> Status {
    if (!state.has_binary_log() || state.binary_log().start_timestamp() != 0) return OkStatus();
    TL_ASSIGN_OR_RETURN(const Stream stream, Stream::Create(map, state.binary_log(), 0));
    TL_ASSIGN_OR_RETURN(const Timestamp timestamp,
                        ChooseStartTimestamp(context, stream, catalog_version));
    state.set_min_timestamp(std::max(state.min_timestamp(), timestamp));
    state.mutable_binary_log()->set_start_timestamp(timestamp);
    state.mutable_binary_log()->set_start_sequence_number(
        state.last_schema_change().sequence_number());
    return OkStatus();
  });
}

Status StopBinaryLog(const ReaderContext& context) {
  return ChangeState(context, [](const ClusterMap&, ChangeLogState& state) {
    state.clear_binary_log();
    state.clear_index_storage_ids();
    return OkStatus();
  });
}

}  // namespace twinleaf::binlog
