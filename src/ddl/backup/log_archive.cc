#include "ddl/backup/log_archive.h"

#include <atomic>
#include <chrono>

#include "archive/settings.h"
#include "base/errors.h"
#include "io/fiber.h"
#include "types/temporal.h"

namespace twinleaf::ddl {

StatusOr<archive::Inventory> ReadInventory(const Resources& resources,
                                           const archive::ArchiveFiles& files, Duration timeout,
                                           absl::FunctionRef<Status()> check_interrupt) {
  const io::Clock& clock = *resources.environment.clock;
  MonotonicTime progress_time = clock.GetMonotonicTime();
  const auto progress = std::make_shared<std::atomic<size_t>>(0);
  const auto check_read = [&] {
    const MonotonicTime now = clock.GetMonotonicTime();
    if (progress->exchange(0) != 0) progress_time = now;
    if (now <= progress_time + timeout) return check_interrupt();
    return MakeError(errors::kIo, "Log archive '{}' does not answer", files.location().name());
  };
  return AccessStorage(resources, check_read,
                       [files, progress] { return files.ReadInventory(progress.get()); });
}

StatusOr<archive::Inventory> WaitForInventory(
    const Resources& resources, const archive::ArchiveFiles& files,
    absl::FunctionRef<Status()> check_interrupt,
    absl::FunctionRef<bool(const archive::Inventory&)> is_sufficient) {
  constexpr Duration kTimeout = std::chrono::seconds(20);
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kTimeout;
  while (true) {
    const MonotonicTime start_time = clock.GetMonotonicTime();
    TL_ASSIGN_OR_RETURN(archive::Inventory inventory,
                        ReadInventory(resources, files, kTimeout, check_interrupt));
    if (is_sufficient(inventory) || start_time > deadline) return inventory;
    TL_RETURN_IF_ERROR(check_interrupt());
    io::SleepFiber(std::chrono::milliseconds(250));
  }
}

uint64_t ReadWallTime(const Resources& resources) {
  return archive::ReadWallTime(*resources.environment.clock, *resources.control_client);
}

std::string FormatTimestamp(uint64_t timestamp, const TimeZone& time_zone) {
  const DateTime utc =
      DateTime::FromEpochMicroseconds(static_cast<int64_t>(timestamp)).value_or(DateTime{});
  std::string text;
  AppendDateTime(time_zone.ConvertToLocal(utc), kMaxFractionalDigits, &text);
  return text;
}

}  // namespace twinleaf::ddl
