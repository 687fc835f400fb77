#ifndef TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_
#define TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "archive/archive_files.h"
#include "base/status.h"
#include "ddl/context.h"

// An aggregator's use of the log archive, which the leaves write.
namespace twinleaf::ddl {

// Reads the inventory until `is_sufficient` accepts it, or for about twice the time of a failover,
// and returns the last one. Needs a fiber.
StatusOr<archive::Inventory> WaitForInventory(
    const Resources& resources, const archive::ArchiveFiles& files,
    absl::FunctionRef<Status()> check_interrupt,
    absl::FunctionRef<bool(const archive::Inventory&)> is_sufficient);

// Waits until the archive, if there is one, has every partition's log up to the present. Fails
// after the timeout of WaitForInventory().
Status WaitUntilArchived(const Resources& resources, absl::FunctionRef<Status()> check_interrupt);

// Returns a commit timestamp as a DATETIME(6) of `time_zone`.
std::string FormatTimestamp(uint64_t timestamp, const TimeZone& time_zone);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_BACKUP_LOG_ARCHIVE_H_
