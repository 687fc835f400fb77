#ifndef TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_
#define TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"
#include "catalog/table.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/jobs/job.pb.h"
#include "io/fiber.h"

// The load of a dump pauses row expiration with a lock, which ends soon after the last connection.
// The master records each pause in the catalog as a hold. That keeps the rows for days if the load
// is known to be unfinished, and for hours if the rows suggest that it may be continued.
namespace twinleaf::ddl {

// An unfinished load of the table `name` also pauses the table of this name, which cannot exist.
std::string MakeLoadMarkerName(std::string_view name);

// Makes `step` store the hold of an unfinished load for the restored table `id`. It ends once
// `child_count` foreign keys reference the table.
void AddExpirationHold(TableId id, size_t child_count, WallTime now, Step& step);

class ExpirationHolds {
 public:
  // The arguments must outlive this object.
  ExpirationHolds(const Resources& resources, CatalogStore& store);

  // Records the pause of `table` in the background, unless its hold is recent.
  void RecordPause(const catalog::Table& table);
  // Calls RecordPause() if this node knows of a pause of `table`. The locks of an unfinished load
  // also count if they have the name that `table` had before a RENAME.
  void PollPause(const catalog::Table& table);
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

  // Forgets what this node saw in an earlier term, because another master has run since.
  void DiscardStaleState();
  // Without a `value`, it deletes the entry `key`.
  void QueueChange(const std::string& key, std::optional<std::string> value);
  void SubmitChanges();

  const Resources& resources_;
  CatalogStore& store_;
  std::map<std::string, std::optional<std::string>> pending_changes_;
  std::map<std::string, Interruptions> interruptions_;  // By the key of the hold.
  // When this master last saw the marker of an unfinished load, or first saw the hold of one.
  std::map<std::string, WallTime> marker_times_;  // By the key of the hold.
  std::set<std::string> reported_keys_;           // Of the unfinished holds that the log names.
  std::map<TableId, WallTime> pass_times_;        // The start of the last pass that met no hold.
  // The database and the name under which each table was paused at the last poll.
  std::map<TableId, std::pair<std::string, std::string>> paused_names_;
  uint64_t term_ = 0;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_JOBS_EXPIRATION_HOLDS_H_
