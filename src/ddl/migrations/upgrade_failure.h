#ifndef TWINLEAF_DDL_MIGRATIONS_UPGRADE_FAILURE_H_
#define TWINLEAF_DDL_MIGRATIONS_UPGRADE_FAILURE_H_

#include <string_view>

#include "ddl/jobs/job.h"

namespace twinleaf::ddl {

// The rollback of an upgrade job stores catalog entries with this prefix, so that the job does not
// start again.
inline constexpr std::string_view kUpgradeFailurePrefix = "failed_upgrade/";

// Lets the upgrade start again after a rollback of `job` whose cause is not the job itself.
inline void RemoveUpgradeFailures(Job& job) {
  for (Step& step : *job.mutable_rollback_steps()) {
    auto& puts = *step.mutable_puts();
    for (auto entry = puts.begin(); entry != puts.end();) {
      entry =
          entry->first.starts_with(kUpgradeFailurePrefix) ? puts.erase(entry) : std::next(entry);
    }
  }
}

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_UPGRADE_FAILURE_H_
