#ifndef TWINLEAF_IO_WORK_CLASS_H_
#define TWINLEAF_IO_WORK_CLASS_H_

#include <cstddef>
#include <cstdint>

namespace twinleaf::io {

// The classes of a CpuScheduler, from the most urgent. The first three are the foreground classes.
enum class WorkClass : uint8_t {
  kControl,      // Leases, replication, commits, rollbacks and decisions.
  kTransaction,  // The statements of admitted transactions.
  kStatement,    // New short statements, and logins.
  kLongQuery,    // Statements that have run for long.
  kBackground,   // Copies, jobs, checks and backups.
};
inline constexpr size_t kWorkClassCount = 5;

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_WORK_CLASS_H_
