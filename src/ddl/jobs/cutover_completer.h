#ifndef TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_
#define TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>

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

// Makes every partition refuse the views of the versions before `catalog`.
Status RaiseViewBarrier(const catalog::Catalog& catalog, access::DataClient& client);

// What a statement is about to use.
struct StatementObjects {
  std::span<const catalog::TablePointer> tables;
  std::span<const planner::TableUse> views;
  bool locks_rows = false;
  bool may_hold_row_locks = false;  // Of the statement's transaction, in any table.
  // Returns whether a barrier at that version waits for the statement's transaction.
  absl::FunctionRef<bool(access::TableVersion)> has_written_older_version;
};

// Completes each catalog::PendingCutover, and each step of definitions/cutover_steps.h, once for
// one SQL thread: fences the older versions, and moves a restarted sequence past the stored values.
// Both steps are idempotent and need no master. The job takes them too.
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

  // Call it before every statement, with `objects` of `catalog`. While a cutover step of one of
  // them is not fenced, it fails with RetryReason::kTableIsBusy. It fails with errors::kRetryable
  // instead if a partition is unavailable, or if the job waits for the statement's own transaction.
  Status CheckCutoverSteps(const catalog::Catalog& catalog, const StatementObjects& objects);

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
  // Starts FenceStep() unless it runs or has succeeded. Returns the errors of CheckCutoverSteps().
  Status PollFence(const Job& job);
  Status FenceStep(const Job& job);

  const Resources& resources_;
  CatalogStore& store_;
  // The newest catalog version that is known to have no pending switch.
  std::optional<uint64_t> settled_version_;
  std::map<TableId, std::shared_ptr<Attempt>> attempts_;
  // The newest catalog version that is known to have no job at or just before a cutover step.
  std::optional<uint64_t> fenced_version_;
  // By the id of a job and its number of remaining steps.
  std::map<std::pair<uint64_t, int>, std::shared_ptr<Attempt>> step_attempts_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_CUTOVER_COMPLETER_H_
