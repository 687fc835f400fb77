#ifndef TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_
#define TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_

#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "io/fiber.h"

// The load of a dump pauses row expiration with a lock, which ends soon after the last connection.
// No statement marks the end of a load, so the master records each pause in the catalog as a hold,
// which keeps the rows for some hours if the load may be continued.
namespace twinleaf::ddl {

class ExpirationHolds {
 public:
  // The arguments must outlive this object.
  ExpirationHolds(const Resources& resources, CatalogStore& store);

  // Records the pause of `table` in the background, unless its hold is recent.
  void RecordPause(const catalog::Table& table);
  // Records that a pass over the table `id`, which began at `start_time`, has ended without errors.
  void RecordPass(TableId id, WallTime start_time);
  // Deletes, in the background, the holds of tables that `catalog` lacks or has without a TTL.
  void DeleteObsoleteHolds(const catalog::Catalog& catalog);

  // Returns whether `table` has a hold that forbids a pass now. Deletes a hold that has ended. Must
  // be called on a fiber.
  StatusOr<bool> CheckHold(const catalog::TablePointer& table, const catalog::Catalog& catalog);

 private:
  // The periods without a pause that this master has seen since a hold began.
  struct Interruptions {
    WallTime hold_start_time;
    WallTime last_pause_time;
    Duration total_duration{};  // Of those before `last_pause_time`.
  };

  // Without a `value`, it deletes the entry `key`.
  void QueueChange(const std::string& key, std::optional<std::string> value);
  void SubmitChanges();

  const Resources& resources_;
  CatalogStore& store_;
  std::map<std::string, std::optional<std::string>> pending_changes_;
  std::map<std::string, Interruptions> interruptions_;  // By the key of the hold.
  std::map<TableId, WallTime> pass_times_;  // The start of the last pass that met no hold.
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_
