#include "archive/lost_objects.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace twinleaf::archive {
namespace {

// Returns the state that `run` had in `index`, or null. `run` can be the later part of a stored
// run.
const Run* FindRun(const ObjectIndex& index, const Run& run) {
  const auto found = std::ranges::find_if(index.runs(), [&](const Run& other) {
    return other.partition() == run.partition() && other.timeline() == run.timeline() &&
           other.first_lsn() <= run.first_lsn() && run.first_lsn() <= other.last_lsn();
  });
  return found == index.runs().end() ? nullptr : &*found;
}

// Returns the first LSN of `run` that the object of `index` or a later one holds.
Lsn FindFirstLsn(const ObjectIndex& index, const Run& run) {
  for (const ObjectIndex::Section& section : index.sections()) {
    if (section.partition() == run.partition() && section.timeline() == run.timeline() &&
        section.first_lsn() >= run.first_lsn()) {
      return section.first_lsn();
    }
  }
  const Run* earlier_state = FindRun(index, run);
  return earlier_state == nullptr ? run.first_lsn() : earlier_state->last_lsn() + 1;
}

}  // namespace

void ExcludeLostRecords(const ObjectIndex& previous, const ObjectIndex& next,
                        std::vector<Run>& runs) {
  for (Run& run : std::exchange(runs, {})) {
    if (run.last_object_timestamp() <= previous.timestamp() ||
        run.first_object_timestamp() >= next.timestamp()) {
      runs.push_back(std::move(run));
      continue;
    }
    if (const Run* earlier_state = FindRun(previous, run)) {
      Run& head = runs.emplace_back(run);
      head.set_last_lsn(earlier_state->last_lsn());
      head.set_closed_timestamp(earlier_state->closed_timestamp());
      head.set_closed_wall_time(earlier_state->closed_wall_time());
      head.set_last_object_timestamp(earlier_state->last_object_timestamp());
    }
    if (run.last_object_timestamp() < next.timestamp()) continue;
    run.set_first_lsn(FindFirstLsn(next, run));
    run.set_start_timestamp(std::max(run.start_timestamp(), next.previous_timestamp()));
    run.set_first_object_timestamp(next.timestamp());
    run.clear_has_expired_records();
    runs.push_back(std::move(run));
  }
}

StatusOr<bool> ObjectVerifier::VerifyNextObjects(const ArchiveFiles& files,
                                                 std::span<const std::string> streams,
                                                 Limits limits) {
  bool has_marked_object = false;
  size_t started_stream_count = 0;
  uint64_t byte_count = 0;
  for (size_t i = 0; i < limits.object_count && byte_count < limits.byte_count; ++i) {
    if (next_timestamp_ == 0) {
      if (started_stream_count++ == streams.size()) break;
      const auto next_stream = std::ranges::upper_bound(streams, stream_);
      stream_ = next_stream == streams.end() ? streams.front() : *next_stream;
    }
    TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk& disk) -> Status {
      if (next_timestamp_ == 0) {
        TL_ASSIGN_OR_RETURN(next_timestamp_, files.FindLastObject(stream_, UINT64_MAX));
        if (next_timestamp_ == 0) return OkStatus();
      }
      const StatusOr<ObjectIndex> index = files.VerifyObject(disk, stream_, next_timestamp_);
      if (index.ok()) {
        for (const auto& section : index->sections()) byte_count += section.stored_size();
        next_timestamp_ = index->previous_timestamp();
        return OkStatus();
      }
      if (!IsLostObjectError(index.status())) return index.status();
      TL_ASSIGN_OR_RETURN(const bool is_new, files.MarkLostObject(stream_, next_timestamp_));
      if (is_new) spdlog::error("{}", GetMessage(index.status()));
      has_marked_object |= is_new;
      TL_ASSIGN_OR_RETURN(next_timestamp_, files.FindLastObject(stream_, next_timestamp_ - 1));
      return OkStatus();
    }));
  }
  return has_marked_object;
}

}  // namespace twinleaf::archive
