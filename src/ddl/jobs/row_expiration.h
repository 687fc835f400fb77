#ifndef TWINLEAF_DDL_JOBS_ROW_EXPIRATION_H_
#define TWINLEAF_DDL_JOBS_ROW_EXPIRATION_H_

#include <cstdint>
#include <map>

#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/jobs/expiration_holds.h"
#include "ddl/jobs/fallback_limiter.h"
#include "ddl/jobs/job.pb.h"
#include "io/fiber.h"
#include "jobs/task_service.h"

// Deletes the rows whose TTL has ended.
namespace twinleaf::ddl {

// One batch of EXPIRE_ROWS. It deletes at most `max_row_count` rows as DELETE does, and skips those
// that are locked, that a foreign key restricts, or whose actions fail or keep timing out. The
// caller has checked read_only in `catalog`. Must be called on a fiber.
Status ExpireRows(const Resources& resources, const catalog::Catalog& catalog,
                  const catalog::TablePointer& table, uint32_t max_row_count,
                  execution::TablePosition& position);

// Returns whether a row of `table` had expired at `time`. Must be called on a fiber.
StatusOr<bool> HasExpiredRow(access::DataClient& client, const catalog::Table& table,
                             WallTime time);

// Starts passes over the tables with a TTL while this node is the master. A pass stores nothing and
// reserves no table: a new master starts again, and finds only the rows that remain.
class ExpirationScheduler {
 public:
  // The arguments must outlive this object.
  ExpirationScheduler(const Resources& resources, CatalogStore& store, jobs::TaskService& tasks);

 private:
  // Returns null if this node is not the master, or if the table has no TTL.
  catalog::TablePointer FindExpiringTable(TableId id);
  void StartDuePasses();
  // Also true if the hold of the table could not be checked.
  bool IsHeld(TableId id);
  void RunPass(TableId id);
  // Advances `cursor` for a limited time. It finishes the cursor if the table's rows no longer
  // expire.
  Status RunSlice(TableId id, FallbackLimiter& limiter, Cursor& cursor);

  const Resources& resources_;
  CatalogStore& store_;
  jobs::TaskService& tasks_;
  ExpirationHolds holds_;
  uint64_t catalog_version_ = 0;
  std::map<TableId, MonotonicTime> due_times_;  // The maximum during a pass.
  io::Timer timer_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_ROW_EXPIRATION_H_
