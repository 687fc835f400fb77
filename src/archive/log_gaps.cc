#include "archive/log_gaps.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <string>
#include <vector>

#include "archive/settings.h"
#include "topology/change_log_state.h"

namespace twinleaf::archive {
namespace {

std::string GetDirectory(const ArchiveFiles& files) {
  return fmt::format("gaps/{:016x}", files.archive_id());
}

std::string GetPath(const ArchiveFiles& files, const LogGap& gap) {
  return fmt::format("{}/{}-{}-{}-{}", GetDirectory(files), gap.partition, gap.timeline,
                     gap.first_lsn, gap.last_lsn);
}

std::optional<LogGap> ParseGapFileName(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  LogGap gap;
  const bool is_valid = fields.size() == 4 && absl::SimpleAtoi(fields[0], &gap.partition) &&
                        absl::SimpleAtoi(fields[1], &gap.timeline) &&
                        absl::SimpleAtoi(fields[2], &gap.first_lsn) &&
                        absl::SimpleAtoi(fields[3], &gap.last_lsn);
  return is_valid ? std::optional(gap) : std::nullopt;
}

// Returns the gap that lacks `record`, or null.
const LogGap* FindGap(const std::set<LogGap>& gaps, const storage::CommittedRecord& record) {
  const auto [epoch, lsn] = record.position;
  const auto found =
      std::find_if(gaps.lower_bound({record.partition}), gaps.lower_bound({record.partition + 1}),
                   [&](const LogGap& gap) {
                     return gap.timeline <= epoch && gap.first_lsn <= lsn && lsn <= gap.last_lsn;
                   });
  return found == gaps.end() || found->partition != record.partition ? nullptr : &*found;
}

}  // namespace

StatusOr<std::set<LogGap>> ReadGapList(const ArchiveFiles& files) {
  std::set<LogGap> gaps;
  TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk&) -> Status {
    TL_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                        files.location().ListDirectory(GetDirectory(files)));
    for (const std::string& name : names) {
      if (const std::optional<LogGap> gap = ParseGapFileName(name)) gaps.insert(*gap);
    }
    return OkStatus();
  }));
  return gaps;
}

Status WriteGapList(const ArchiveFiles& files, const std::set<LogGap>& gaps) {
  TL_ASSIGN_OR_RETURN(const std::set<LogGap> stored_gaps, ReadGapList(files));
  std::vector<LogGap> changed_gaps;
  std::ranges::set_symmetric_difference(gaps, stored_gaps, std::back_inserter(changed_gaps));
  const Location& location = files.location();
  return location.RunOnWorkers(changed_gaps.size(), [&](io::Disk& disk, size_t i) {
    const std::string path = GetPath(files, changed_gaps[i]);
    return gaps.contains(changed_gaps[i]) ? location.WriteFile(path, "\n")
                                          : disk.RemoveFile(location.GetPath(path));
  });
}

Status FillGaps(const ShardResources& resources, const ArchiveFiles& files,
                const std::set<LogGap>& gaps) {
  const topology::ClusterMapPointer map = resources.control->GetMap();
  std::vector<PartitionId> partitions;
  for (const LogGap& gap : gaps) {
    // Only for the present timeline does the epoch of a record show that it belongs to the gap.
    if (gap.partition < map->partition_count() &&
        gap.timeline == map->GetPartition(gap.partition).loss_epoch()) {
      partitions.push_back(gap.partition);
    }
  }
  if (partitions.empty()) return OkStatus();
  const auto reader = resources.log->CreateHistoryReader(partitions, WallTime());
  const std::string stream = files.MakeStreamName((*resources.environment.random)());
  StreamEncoder encoder;
  const auto add_record = [&](const storage::CommittedRecord& record) {
    const LogGap* gap = FindGap(gaps, record);
    if (gap == nullptr ||
        gap->timeline != resources.control->GetMap()->GetPartition(gap->partition).loss_epoch()) {
      return;
    }
    encoder.AddRecord(gap->partition, gap->timeline, record.position, record.batch);
  };
  for (bool continues = true; continues;) {
    continues = reader->ReadNextRecords(add_record);
    if (encoder.buffered_size() < (continues ? kObjectSize : 1)) continue;
    const uint64_t now = ReadWallTime(*resources.environment.clock, *resources.control);
    const topology::ChangeLogState state =
        topology::ReadChangeLogState(resources.control->GetMap()->state().catalog());
    TL_RETURN_IF_ERROR(files.location().RunOnWorker([&](io::Disk&) {
      const std::string object = encoder.FinishObject(now, 0, state.last_schema_change());
      resources.statistics->written_byte_count += object.size();
      return files.WriteObject(map->state().cluster_id(), stream, encoder.index().timestamp(),
                               object);
    }));
  }
  return OkStatus();
}

}  // namespace twinleaf::archive
