#include "ddl/migrations/collation_upgrader.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <set>
#include <string>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/lookup_indexes.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/migrations/generated_values.h"
#include "ddl/migrations/prefix_indexes.h"
#include "ddl/migrations/upgrade_failure.h"
#include "ddl/parallel.h"
#include "io/await_callback.h"
#include "topology/partition_rules.h"

namespace twinleaf::ddl {
namespace {

constexpr std::string_view kOperation = "UPGRADE COLLATION";
constexpr std::string_view kGeneratedValuesOperation = "UPGRADE GENERATED VALUES";
constexpr std::string_view kLookupIndexesOperation = "DROP LOOKUP INDEXES";
constexpr Duration kMaxRetryDelay = std::chrono::seconds(10);

bool IsUpgrade(const Job& job) {
  return job.operation() == kOperation || job.operation() == kGeneratedValuesOperation ||
         job.operation() == kLookupIndexesOperation;
}

std::string_view GetOperation(const CollationUpgrade& upgrade) {
  if (upgrade.drops_lookup_indexes) return kLookupIndexesOperation;
  return upgrade.computes_generated_values ? kGeneratedValuesOperation : kOperation;
}

// The catalog has this entry once the job of the column has been rolled back.
std::string MakeFailureKey(const catalog::Table& table, uint32_t position) {
  return fmt::format("{}{}/{}", kUpgradeFailurePrefix, table.id, table.columns[position].id);
}

std::vector<std::string> ListFailureKeys(const CollationUpgrade& upgrade) {
  if (upgrade.drops_lookup_indexes)
    return {fmt::format("{}{}/lookup_indexes", kUpgradeFailurePrefix, upgrade.table->id)};
  if (!upgrade.checked_positions.empty())
    return {fmt::format("{}{}/generated_key_check", kUpgradeFailurePrefix, upgrade.table->id)};
  if (upgrade.replaced_keys == ReplacedKeys::kForeign)
    return {fmt::format("{}{}/generated_foreign_keys", kUpgradeFailurePrefix, upgrade.table->id)};
  if (upgrade.replaced_keys == ReplacedKeys::kPrimaryAndShard)
    return {fmt::format("{}{}/generated_keys", kUpgradeFailurePrefix, upgrade.table->id)};
  if (upgrade.replaced_keys == ReplacedKeys::kUniqueAndChecks)
    return {fmt::format("{}{}/generated_values", kUpgradeFailurePrefix, upgrade.table->id)};
  if (upgrade.computes_generated_values)
    return {fmt::format("{}{}/unconstrained_values", kUpgradeFailurePrefix, upgrade.table->id)};
  if (upgrade.positions.empty())
    return {fmt::format("{}{}/indexes", kUpgradeFailurePrefix, upgrade.table->id)};
  std::vector<std::string> keys;
  keys.reserve(upgrade.positions.size());
  for (const uint32_t position : upgrade.positions)
    keys.push_back(MakeFailureKey(*upgrade.table, position));
  return keys;
}

// Returns the jobs that can correct the generated values of `table`. Each runs only if the earlier
// ones have failed: new keys move all rows, so the first job just checks them, and they can
// violate a constraint, so the last ones keep them.
std::vector<CollationUpgrade> ListGeneratedValueAttempts(const catalog::TablePointer& table,
                                                         const catalog::Catalog& catalog) {
  const auto make_upgrade = [&](ReplacedKeys keys) {
    std::vector<uint32_t> positions = ListLegacyGeneratedColumns(*table, catalog, keys);
    const bool rewrites_rows = !positions.empty();
    return CollationUpgrade{.table = table,
                            .positions = std::move(positions),
                            .rewrites_rows = rewrites_rows,
                            .computes_generated_values = true,
                            .replaced_keys = keys};
  };
  const CollationUpgrade without_constraints = make_upgrade(ReplacedKeys::kNone);
  const CollationUpgrade without_keys = make_upgrade(ReplacedKeys::kUniqueAndChecks);
  const CollationUpgrade with_keys = make_upgrade(ReplacedKeys::kPrimaryAndShard);
  const CollationUpgrade with_foreign_keys = make_upgrade(ReplacedKeys::kForeign);
  CollationUpgrade with_check = without_keys;
  std::ranges::set_difference(with_foreign_keys.positions, without_keys.positions,
                              std::back_inserter(with_check.checked_positions), std::greater());
  std::vector<CollationUpgrade> attempts;
  if (!with_check.checked_positions.empty()) attempts.push_back(with_check);
  if (with_foreign_keys.positions != with_keys.positions) attempts.push_back(with_foreign_keys);
  if (with_keys.positions != without_keys.positions) attempts.push_back(with_keys);
  if (without_keys.positions != without_constraints.positions) attempts.push_back(without_keys);
  if (!without_constraints.positions.empty()) attempts.push_back(without_constraints);
  return attempts;
}

// Collects the legacy columns that reference the one at `position`, directly or through others.
void CollectLegacyChildren(const catalog::Catalog& catalog, const catalog::Table& table,
                           uint32_t position, std::set<const catalog::Column*>* children) {
  std::vector<std::pair<const catalog::Table*, uint32_t>> parents = {{&table, position}};
  while (!parents.empty()) {
    const auto [parent, parent_position] = parents.back();
    parents.pop_back();
    for (const auto& [child, key] : catalog.GetReferencingKeys(*parent)) {
      for (size_t i = 0; i < key->columns.size(); ++i) {
        const catalog::Column& column = child->columns[key->columns[i]];
        if (parent->FindColumn(key->parent_columns[i]) == parent_position &&
            HasLegacyEquality(column.type) && children->insert(&column).second) {
          parents.emplace_back(child.get(), key->columns[i]);
        }
      }
    }
  }
}

// A child that differs from its parent would fail the jobs of both, and a failed job is not
// repeated. So a parent waits for its children, unless it is one of them.
bool WaitsForChild(const catalog::Catalog& catalog, const catalog::Table& table,
                   uint32_t position) {
  std::set<const catalog::Column*> children;
  CollectLegacyChildren(catalog, table, position, &children);
  return !children.empty() && !children.contains(&table.columns[position]);
}

bool HasValidSuccessor(const catalog::Column& column) {
  DataType type = column.type;
  type.collation = GetCurrentVersion(type.collation);
  return !type.HasMembers() || ValidateColumnType(type, column.name).ok();
}

bool AreAllCopiesAvailable(const topology::ClusterMap& map) {
  const auto get_leaf = MakeLeafLookup(map.state());
  return std::ranges::all_of(map.state().partitions(), [&](const topology::Partition& partition) {
    return IsServing(partition, get_leaf) && partition.unrepaired_epoch() == 0 &&
           CountAvailableCopies(partition, get_leaf) == partition.copies_size();
  });
}

// Release 0.4.0 gave foreign keys lookup indexes without auto_global_indexes.
std::vector<CollationUpgrade> ListLookupIndexRemovals(const CatalogSnapshot& snapshot,
                                                      const topology::CatalogState& state) {
  std::vector<CollationUpgrade> removals;
  if (snapshot.has_auto_global_indexes) return removals;
  for (const auto& [id, table] : snapshot.catalog->tables()) {
    const CollationUpgrade removal{.table = table, .drops_lookup_indexes = true};
    if (HasForeignKeyLookupIndex(*table) && table->CheckUniqueKeys().ok() &&
        !state.entries().contains(ListFailureKeys(removal)[0])) {
      removals.push_back(removal);
    }
  }
  return removals;
}

}  // namespace

std::vector<CollationUpgrade> ListCollationUpgrades(const catalog::Catalog& catalog,
                                                    const topology::CatalogState& state,
                                                    const CollationScopes& colliding_scopes) {
  std::vector<CollationUpgrade> upgrades;
  for (const auto& [id, table] : catalog.tables()) {
    if (!table->CheckUniqueKeys().ok()) continue;
    CollationUpgrade in_place{table};
    CollationUpgrade keys{.table = table, .rewrites_rows = true};
    for (uint32_t position = 0; position < table->columns.size(); ++position) {
      const catalog::Column& column = table->columns[position];
      if (column.is_hidden || column.type.collation == GetCurrentVersion(column.type.collation) ||
          state.entries().contains(MakeFailureKey(*table, position)) ||
          colliding_scopes.contains({table->database, column.type.collation}) ||
          !HasValidSuccessor(column) || WaitsForChild(catalog, *table, position)) {
        continue;
      }
      if (!DependsOnWeights(*table, position)) {
        in_place.positions.push_back(position);
      } else if (IsKeyColumn(*table, position)) {
        keys.positions.push_back(position);
      } else {
        upgrades.push_back({table, {position}, /*rewrites_rows=*/true});
      }
    }
    if (!in_place.positions.empty()) upgrades.push_back(std::move(in_place));
    if (!keys.positions.empty()) upgrades.push_back(std::move(keys));
    const CollationUpgrade indexes{.table = table, .rewrites_rows = true};
    if (HasLegacyIndex(*table, cluster_version::kBaseline) &&
        !state.entries().contains(ListFailureKeys(indexes)[0]))
      upgrades.push_back(indexes);
  }
  std::ranges::stable_sort(upgrades, {}, &CollationUpgrade::rewrites_rows);
  return upgrades;
}

std::vector<CollationUpgrade> ListGeneratedValueUpgrades(const catalog::Catalog& catalog,
                                                         const topology::CatalogState& state) {
  std::vector<CollationUpgrade> upgrades;
  for (const auto& [id, table] : catalog.tables()) {
    // This version also has other keys of full-text indexes.
    const CollationUpgrade indexes{.table = table, .rewrites_rows = true};
    if (HasLegacyIndex(*table, cluster_version::kSafetyFixes) && table->CheckUniqueKeys().ok() &&
        !state.entries().contains(ListFailureKeys(indexes)[0])) {
      upgrades.push_back(indexes);
    }
    for (CollationUpgrade& attempt : ListGeneratedValueAttempts(table, catalog)) {
      if (state.entries().contains(ListFailureKeys(attempt)[0])) continue;
      if (table->CheckUniqueKeys().ok()) upgrades.push_back(std::move(attempt));
      break;
    }
  }
  return upgrades;
}

Status PlanChange(const CollationUpgrade& upgrade, ChangeBuilder& builder) {
  const catalog::Table& table = *upgrade.table;
  TL_RETURN_IF_ERROR(builder.LockTable(table));
  builder.DescribeJob(GetOperation(upgrade), {table.database, table.name});
  Job& job = builder.job();
  job.set_table_id(table.id);
  const auto plan_indexes =
      upgrade.drops_lookup_indexes ? PlanLookupIndexRemoval : PlanLegacyIndexRebuild;
  if (upgrade.computes_generated_values) {
    TL_RETURN_IF_ERROR(PlanCurrentGeneratedValues(upgrade.table, upgrade.positions,
                                                  upgrade.checked_positions, builder));
  } else {
    TL_RETURN_IF_ERROR(upgrade.positions.empty()
                           ? plan_indexes(upgrade.table, builder)
                           : PlanCurrentWeights(upgrade.table, upgrade.positions, builder));
  }
  for (Step& step : *job.mutable_rollback_steps()) {
    for (const std::string& key : ListFailureKeys(upgrade)) (*step.mutable_puts())[key] = "1";
  }
  return builder.FinishJob();
}

bool HasSpaceForRewrite(const topology::ClusterStatus& status) {
  const auto has_space = [&](const topology::Copy& copy) {
    const auto usage = status.disk_usages.find(copy.node_id());
    return usage != status.disk_usages.end() &&
           usage->second.free_bytes() / 2 >= usage->second.stored_bytes();
  };
  return std::ranges::all_of(status.map->state().partitions(), [&](const auto& partition) {
    return std::ranges::all_of(partition.copies(), has_space);
  });
}

CollationUpgrader::CollationUpgrader(const Resources& resources, CatalogStore& store)
    : resources_(resources), store_(store), fibers_(resources.environment.loop) {
  const auto handle_map_change = [upgrader = weak_factory_.GetPointer()] {
    if (upgrader) upgrader->HandleMapChange();
  };
  resources.control_client->AddMapListener(handle_map_change);
  resources.environment.loop->Post(handle_map_change);
}

std::vector<CollationUpgrade> CollationUpgrader::ListDueUpgrades() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  const topology::CatalogState& state = map->state().catalog();
  const std::pair<uint64_t, ClusterVersion> versions(state.version(),
                                                     map->state().cluster_version());
  if (map->state().master_id() != resources_.control_client->GetNodeId() ||
      settled_versions_ == versions) {
    return {};
  }
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  const auto is_running_upgrade = [](const auto& entry) {
    return !HasEnded(entry.second) && IsUpgrade(entry.second);
  };
  if (!snapshot.ok() || std::ranges::any_of((*snapshot)->jobs, is_running_upgrade)) return {};
  std::vector<CollationUpgrade> upgrades = ListCollationUpgrades(
      *(*snapshot)->catalog, state, key_checker_.ListCollidingScopes(*(*snapshot)->catalog));
  if (versions.second >= cluster_version::kSafetyFixes) {
    // They come first, because they need no disk space.
    const std::vector<CollationUpgrade> removals = ListLookupIndexRemovals(**snapshot, state);
    upgrades.insert(upgrades.begin(), removals.begin(), removals.end());
    std::ranges::move(ListGeneratedValueUpgrades(*(*snapshot)->catalog, state),
                      std::back_inserter(upgrades));
  }
  if (upgrades.empty()) {
    settled_versions_ = versions;
  } else if (!AreAllCopiesAvailable(*map)) {
    upgrades.clear();
  }
  return upgrades;
}

uint64_t CollationUpgrader::FindJobToPostpone() {
  const topology::ClusterMapPointer map = resources_.control_client->GetMap();
  if (map->state().master_id() != resources_.control_client->GetNodeId()) return 0;
  const StatusOr<SnapshotPointer> snapshot = store_.GetSnapshot();
  if (!snapshot.ok()) return 0;
  for (const auto& [id, job] : (*snapshot)->jobs) {
    if (IsUpgrade(job) && IsReversible(job) && !AreAllCopiesAvailable(*map)) return id;
  }
  return 0;
}

Status CollationUpgrader::PostponeJob(uint64_t job_id) {
  return store_.UpdateJob(job_id, [](Job job, JobEditor& editor) {
    if (!IsReversible(job))
      return MakeError(errors::kStaleSchema, "Schema job {} has changed", job.id());
    RemoveUpgradeFailures(job);
    return editor.RollBackJob(
        std::move(job),
        MakeError(errors::kInterrupted, "The job starts again once all copies are available"));
  });
}

void CollationUpgrader::HandleMapChange() {
  const auto has_work = [this] { return FindJobToPostpone() != 0 || !ListDueUpgrades().empty(); };
  if (is_running_ || !has_work()) return;
  is_running_ = true;
  fibers_.Start([this, has_work] {
    Status logged_status;
    for (Duration delay = kRetryDelay; has_work(); delay = std::min(2 * delay, kMaxRetryDelay)) {
      const uint64_t version = resources_.control_client->GetMap()->state().catalog().version();
      const uint64_t job_id = FindJobToPostpone();
      const Status status = job_id != 0 ? PostponeJob(job_id) : StartNextJob();
      if (delay == kMaxRetryDelay && !status.ok() && std::exchange(logged_status, status) != status)
        spdlog::warn("The upgrade of legacy collations or generated values waits: {:?}",
                     GetMessage(status));
      store_.WaitForChange(version, delay);
    }
    is_running_ = false;
  });
}

Status CollationUpgrader::StartNextJob() {
  const bool has_space = HasSpaceForRewrite(io::AwaitCallback<topology::ClusterStatus>(
      [&](auto callback) { resources_.control_client->QueryClusterStatus(callback); }));
  TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
  TL_RETURN_IF_ERROR(key_checker_.CheckKeys(resources_, *snapshot->catalog));
  // A later version can have further keys.
  if (resources_.control_client->GetMap()->state().catalog().version() !=
      snapshot->catalog->version())
    return OkStatus();
  if (resources_.has_session_locks && resources_.has_session_locks()) {
    return MakeError(errors::kRetryable, "a session has locked tables");
  }
  if (resources_.is_read_only && resources_.is_read_only()) {
    return MakeError(errors::kRetryable, "read_only is on");
  }
  SessionContext session{.allow_zero_dates = true, .allow_zero_date_parts = true};
  session.active_version = resources_.control_client->GetMap()->state().cluster_version();
  const WallTime now = resources_.environment.clock->GetWallTime();
  Status status;
  for (const CollationUpgrade& upgrade : ListDueUpgrades()) {
    if (upgrade.rewrites_rows && !has_space) {
      return MakeError(errors::kRetryable,
                       "a leaf has not reported free disk space of twice the size of its data");
    }
    ChangeBuilder builder(*snapshot, session, now);
    status = PlanChange(upgrade, builder);
    if (HasErrorCode(status, errors::kLockWaitTimeout)) continue;
    if (status.ok()) {
      TL_RETURN_IF_ERROR(
          JobEditor(*snapshot, builder.editor(), now).StartJob(builder.job()).status());
    } else {
      spdlog::warn("The job {} skips table {:?}: {:?}", GetOperation(upgrade),
                   upgrade.table->database + "." + upgrade.table->name, GetMessage(status));
      for (const std::string& key : ListFailureKeys(upgrade)) builder.editor().PutEntry(key, "1");
    }
    return store_.Submit(builder.editor());
  }
  return status;
}

}  // namespace twinleaf::ddl
