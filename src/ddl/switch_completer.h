#ifndef TWINLEAF_DDL_SWITCH_COMPLETER_H_
#define TWINLEAF_DDL_SWITCH_COMPLETER_H_

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "io/fiber.h"

namespace twinleaf::ddl {

// Completes each catalog::PendingSwitch once for one SQL thread: fences the table's older versions,
// and moves a restarted sequence past the stored values. Both steps are idempotent and need no
// master. The job takes them too.
class SwitchCompleter {
 public:
  // Both arguments must outlive this object.
  SwitchCompleter(const Resources& resources, CatalogStore& store)
      : resources_(resources), store_(store), fibers_(resources.environment.loop) {}

  // Call it on a fiber, before a statement locks or writes rows of `tables`, which belong to
  // `catalog`. Fails with errors::kRetryable if a partition is unavailable, or if older
  // transactions delay the fence for seconds.
  Status CompleteSwitches(const catalog::Catalog& catalog,
                          std::span<const catalog::TablePointer> tables, bool is_insertion);

 private:
  struct Attempt {
    uint64_t version = 0;
    std::optional<Status> result;
  };

  Status WaitForSwitch(const catalog::TablePointer& table);
  Status RunSwitch(const catalog::TablePointer& table);

  const Resources& resources_;
  CatalogStore& store_;
  // The newest catalog version that is known to have no pending switch.
  std::optional<uint64_t> settled_version_;
  std::map<TableId, std::shared_ptr<Attempt>> attempts_;
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_SWITCH_COMPLETER_H_
