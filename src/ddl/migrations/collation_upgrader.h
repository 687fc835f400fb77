#ifndef TWINLEAF_DDL_MIGRATIONS_COLLATION_UPGRADER_H_
#define TWINLEAF_DDL_MIGRATIONS_COLLATION_UPGRADER_H_

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "base/status.h"
#include "base/weak_pointer.h"
#include "ddl/catalog_store.h"
#include "ddl/context.h"
#include "ddl/definitions/change_builder.h"
#include "ddl/migrations/generated_values.h"
#include "ddl/migrations/legacy_keys.h"
#include "io/fiber.h"

// Gives the columns with a legacy collation the weights of MySQL, by ordinary schema jobs. See
// journal/bugs/fixed/sql/legacy-collation-weights.md. The same scheduler runs the jobs that compute
// the generated values of earlier releases again, and those that drop the lookup indexes of foreign
// keys.
namespace twinleaf::ddl {

// The columns of one job: all that need no work on rows, all of the table's keys, or one other.
// Without `positions`, the job rebuilds the table's legacy prefix indexes.
struct CollationUpgrade {
  catalog::TablePointer table;
  std::vector<uint32_t> positions;
  bool rewrites_rows = false;
  bool computes_generated_values = false;  // Those at `positions`. No collation changes.
  bool drops_lookup_indexes = false;       // Those of its foreign keys. Nothing else changes.
  // The generated columns of keys, and their generated inputs, are either
  // compared with their expressions, or included in `positions`, or neither.
  std::vector<uint32_t> checked_positions = {};
  ReplacedKeys replaced_keys = ReplacedKeys::kNone;
};

// Omits the columns in `colliding_scopes`, those with members that would be equal, those that must
// wait for a referencing one, and those whose job was rolled back. `catalog` is decoded from
// `state`.
std::vector<CollationUpgrade> ListCollationUpgrades(const catalog::Catalog& catalog,
                                                    const topology::CatalogState& state,
                                                    const CollationScopes& colliding_scopes = {});
// Needs cluster_version::kSafetyFixes. Omits the tables whose job was rolled back.
std::vector<CollationUpgrade> ListGeneratedValueUpgrades(const catalog::Catalog& catalog,
                                                         const topology::CatalogState& state);
Status PlanChange(const CollationUpgrade& upgrade, ChangeBuilder& builder);

// Returns whether each leaf with a copy has reported that twice the size of its data is free.
bool HasSpaceForRewrite(const topology::ClusterStatus& status);

// Starts one such job at a time, while this node is the master and all copies are available.
// Otherwise it rolls the job back if it can, and starts it again later.
class CollationUpgrader {
 public:
  // Both arguments must outlive this object.
  CollationUpgrader(const Resources& resources, CatalogStore& store);

 private:
  // Returns none while no job may start.
  std::vector<CollationUpgrade> ListDueUpgrades();
  // Returns 0 if there is none.
  uint64_t FindJobToPostpone();
  Status PostponeJob(uint64_t job_id);
  void HandleMapChange();
  Status StartNextJob();

  const Resources& resources_;
  CatalogStore& store_;
  // The newest versions of the catalog and of the cluster that are known to need no job.
  std::optional<std::pair<uint64_t, ClusterVersion>> settled_versions_;
  LegacyKeyChecker key_checker_;
  bool is_running_ = false;
  WeakPointerFactory<CollationUpgrader> weak_factory_{this};
  io::FiberGroup fibers_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_COLLATION_UPGRADER_H_
