#include "ddl/backup/log_archive.h"

#include <chrono>
#include <vector>

#include "archive/settings.h"
#include "base/errors.h"
#include "io/fiber.h"
#include "types/temporal.h"

namespace twinleaf::ddl {

StatusOr<archive::Inventory> WaitForInventory(
    const Resources& resources, const archive::ArchiveFiles& files,
    absl::FunctionRef<Status()> check_interrupt,
    absl::FunctionRef<bool(const archive::Inventory&)> is_sufficient) {
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + std::chrono::seconds(20);
  while (true) {
    TL_ASSIGN_OR_RETURN(archive::Inventory inventory, files.ReadInventory());
    if (is_sufficient(inventory) || clock.GetMonotonicTime() > deadline) return inventory;
    TL_RETURN_IF_ERROR(check_interrupt());
    io::SleepFiber(std::chrono::milliseconds(250));
  }
}

Status WaitUntilArchived(const Resources& resources, absl::FunctionRef<Status()> check_interrupt) {
  const topology::ClusterMapPointer map = resources.control_client->GetMap();
  const auto settings = archive::ReadSettings(map->state().catalog());
  if (settings.location().empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(
      const archive::ArchiveFiles files,
      archive::ArchiveFiles::Locate(resources.environment, resources.storage, settings));
  const uint64_t timestamp = resources.data_client->ReadClock();
  const auto is_sufficient = [&](const archive::Inventory& inventory) {
    const std::vector<archive::TimestampRange> ranges =
        inventory.ListCompleteRanges(map->partition_count());
    return !ranges.empty() && ranges.back().end >= timestamp;
  };
  TL_ASSIGN_OR_RETURN(const archive::Inventory inventory,
                      WaitForInventory(resources, files, check_interrupt, is_sufficient));
  if (is_sufficient(inventory)) return OkStatus();
  return MakeError(errors::kIo, "Log archive '{}' has not reached timestamp {}",
                   settings.location(), timestamp);
}

std::string FormatTimestamp(uint64_t timestamp, const TimeZone& time_zone) {
  const DateTime utc =
      DateTime::FromEpochMicroseconds(static_cast<int64_t>(timestamp)).value_or(DateTime{});
  std::string text;
  AppendDateTime(time_zone.ConvertToLocal(utc), kMaxFractionalDigits, &text);
  return text;
}

}  // namespace twinleaf::ddl
