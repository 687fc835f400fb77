#ifndef TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_
#define TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "archive/archive_files.h"
#include "base/errors.h"
#include "base/status.h"
#include "ddl/context.h"
#include "ddl/parallel.h"
#include "io/fiber.h"

// An aggregator's use of the log archive, which the leaves write. The functions that wait need a
// fiber.
namespace twinleaf::ddl {

// Returns the result of `access`, which uses the storage, or an earlier error of `check_interrupt`.
// Nothing interrupts a call of stalled storage, so `access` can outlast the caller and must own all
// that it uses.
template <typename Access>
auto AccessStorage(const Resources& resources, absl::FunctionRef<Status()> check_interrupt,
                   Access access) -> decltype(access()) {
  struct State {
    io::FiberEvent event;
    std::optional<decltype(access())> result;
  };
  const auto state = std::make_shared<State>();
  resources.storage_fibers->Start([state, access = std::move(access)] {
    state->result = access();
    state->event.Notify();
  });
  io::Timer timer(resources.environment.loop);
  timer.StartPeriodic(kRetryDelay, [state] { state->event.Notify(); });
  for (state->event.Wait(); !state->result; state->event.Wait()) {
    TL_RETURN_IF_ERROR(check_interrupt());
  }
  return *std::move(state->result);
}

// Like AccessStorage(), but it also fails once the storage of `location` has taken `timeout`.
template <typename Access>
auto AccessStorage(const Resources& resources, const archive::Location& location, Duration timeout,
                   absl::FunctionRef<Status()> check_interrupt, Access access) {
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + timeout;
  const auto check_deadline = [&] {
    if (clock.GetMonotonicTime() <= deadline) return check_interrupt();
    return MakeError(errors::kIo, "Log archive '{}' does not answer", location.name());
  };
  return AccessStorage(resources, check_deadline, std::move(access));
}

// Fails once no stream has been read for `timeout`. With many streams, it takes longer than that.
StatusOr<archive::Inventory> ReadInventory(const Resources& resources,
                                           const archive::ArchiveFiles& files, Duration timeout,
                                           absl::FunctionRef<Status()> check_interrupt);

// Reads the inventory until `is_sufficient` accepts it, or for about twice the time of a failover,
// and returns the last one.
StatusOr<archive::Inventory> WaitForInventory(
    const Resources& resources, const archive::ArchiveFiles& files,
    absl::FunctionRef<Status()> check_interrupt,
    absl::FunctionRef<bool(const archive::Inventory&)> is_sufficient);

// See archive::ReadWallTime().
uint64_t ReadWallTime(const Resources& resources);

// Returns microseconds since 1970 as a DATETIME(6) of `time_zone`.
std::string FormatTimestamp(uint64_t timestamp, const TimeZone& time_zone);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_
