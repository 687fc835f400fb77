#ifndef TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_
#define TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "base/errors.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// Runs the RESTART_SEQUENCE task of `step`, if there is one, on the table `table_id` of `catalog`.
// That can be the version before `step`.
Status RestartSequence(const Resources& resources, const catalog::Catalog& catalog,
                       TableId table_id, const Step& step);

// Completes each catalog::PendingCutover once for one SQL thread: fences the table's older
// versions, and moves a restarted sequence past the stored values. Both steps are idempotent and
// need no master. The job takes them too.
class CutoverCompleter {
 public:
  // Both arguments must outlive this object.
  CutoverCompleter(const Resources& resources, CatalogStore& store)
      : resources_(resources), store_(store), fibers_(resources.environment.loop) {}

  // Call it on a fiber, before a statement locks or writes rows of `tables`, which belong to
  // `catalog`. A switch is overdue if a partition is unavailable, or if older transactions delay
  // the fence for seconds. The statement then goes on if it is safe beside the previous version. A
  // write locks both keys of its row, but other locks need `locks_former_keys` of
  // planner::PlanContext, or else this fails with RetryReason::kTableIsBusy. If no unique key would
  // detect a value that a restarted sequence repeats, it fails with errors::kRetryable.
  Status CompleteCutovers(const catalog::Catalog& catalog,
                          std::span<const catalog::TablePointer> tables,
                          std::span<const TableId> write_only_ids, bool is_insertion,
                          bool locks_former_keys);
  bool HasTimedOutCutover() const;

 private:
  struct Attempt {
    uint64_t version = 0;
    bool has_timed_out = false;  // This or an earlier attempt has failed or timed out.
    std::optional<Status> result;
  };

  // Without `is_required`, it does not wait for an overdue switch.
  Status WaitForCutover(const catalog::TablePointer& table, bool is_required);
  StatusOr<bool> RestartsSequence(TableId table_id);
  Status RunCutover(const catalog::TablePointer& table);

  const Resources& resources_;
  CatalogStore& store_;
  // The newest catalog version that is known to have no pending switch.
  std::optional<uint64_t> settled_version_;
  std::map<TableId, std::shared_ptr<Attempt>> attempts_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_
