#include "aggregator/session/expiration_control.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "aggregator/session/table_accesses.h"
#include "ddl/jobs/expiration_holds.h"
#include "locking/cluster_lock.h"

namespace twinleaf::aggregator {
namespace {

using locking::Mode;
using locking::ResourceSet;

constexpr Duration kMaintenancePeriod = std::chrono::milliseconds(500);
// How long a pause outlasts its last user.
constexpr Duration kPauseRetention = std::chrono::seconds(30);

ResourceSet ListDeletionAccesses(const catalog::Table& table, const catalog::Catalog& catalog) {
  ResourceSet accesses;
  accesses.Add(table.id, Mode::kWrite);
  AddRelatedTables(table, planner::TableOperation::kDelete, catalog, accesses);
  return accesses;
}

}  // namespace

locking::Resource MakeExpirationResource(std::string_view database, std::string_view table_name) {
  // No database has an empty name.
  return locking::MakeNameResource("",
                                   absl::StrCat(locking::MakeNameResource(database, table_name)));
}

ExpirationPause::ExpirationPause(locking::LockService* service, locking::Resource resource)
    : service_(service), resource_(resource) {
  AcquireLock();
}

ExpirationPause::~ExpirationPause() = default;

void ExpirationPause::ReacquireLostLock() {
  if (lock_->CheckValidity().ok()) return;
  is_pending_ = false;
  AcquireLock();
}

void ExpirationPause::AcquireLock() {
  ResourceSet resources;
  resources.Add(resource_, Mode::kRead);
  lock_ = std::make_unique<locking::ClusterLock>(service_, resources, /*is_urgent=*/true, [this] {
    if (lock_ != nullptr && lock_->IsConfirmed()) is_pending_ = false;
  });
}

ExpirationControl::ExpirationControl(const io::Environment& environment,
                                     locking::LockService* lock_service)
    : clock_(environment.clock), lock_service_(lock_service), timer_(environment.loop) {}

std::unique_ptr<locking::BackgroundUse> ExpirationControl::RegisterExpiration(
    const catalog::Table& table, const catalog::Catalog& catalog) {
  ResourceSet accesses = ListDeletionAccesses(table, catalog);
  accesses.Add(MakeExpirationResource(table.database, table.name), Mode::kWrite);
  return std::make_unique<locking::BackgroundUse>(&lock_service_->gate(), std::move(accesses));
}

bool ExpirationControl::IsPaused(const catalog::Table& table) const {
  return lock_service_->gate().HasLocks() &&
         IsPaused(MakeExpirationResource(table.database, table.name));
}

bool ExpirationControl::HasRemotePause(const catalog::Table& table) {
  ResourceSet resources;
  resources.Add(MakeExpirationResource(table.database, table.name), Mode::kWrite);
  return lock_service_->HasRemoteConflict(resources);
}

std::vector<sql::TableName> ExpirationControl::ListPausesForInsertion(
    const catalog::Catalog& catalog, std::string_view database, const ResourceSet& accesses,
    bool may_add_children) {
  if (std::exchange(catalog_version_, catalog.version()) != catalog.version()) {
    expiring_tables_.clear();
    for (const auto& [id, table] : catalog.tables()) {
      if (!table->FindTtlColumn()) continue;
      expiring_tables_.push_back({{table->database, table->name},
                                  MakeExpirationResource(table->database, table->name),
                                  ListDeletionAccesses(*table, catalog),
                                  !catalog.GetReferencingKeys(*table).empty()});
    }
  }
  std::vector<sql::TableName> names;
  for (const ExpiringTable& table : expiring_tables_) {
    const bool is_related = table.has_children && table.deletion_accesses.ConflictsWith(accesses);
    const bool may_continue_load =
        (table.has_children || may_add_children) && table.name.database == database;
    if (is_related || (may_continue_load && IsPaused(table.resource))) {
      names.push_back(table.name);
    }
  }
  return names;
}

std::shared_ptr<const ExpirationPause> ExpirationControl::PauseExpiration(
    locking::Resource resource) {
  PauseEntry& entry = GetEntry(resource);
  entry.end_time = clock_->GetMonotonicTime() + kPauseRetention;
  return entry.pause;
}

std::shared_ptr<ExpirationPause> ExpirationControl::MarkUnfinishedLoad(
    const sql::TableName& table) {
  PauseEntry& entry =
      GetEntry(MakeExpirationResource(table.database, ddl::MakeLoadMarkerName(table.name)));
  entry.is_marker = true;
  return entry.pause;
}

ExpirationControl::PauseEntry& ExpirationControl::GetEntry(locking::Resource resource) {
  PauseEntry& entry = pauses_[resource];
  if (entry.pause == nullptr) {
    entry.pause = std::make_shared<ExpirationPause>(lock_service_, resource);
  }
  if (!timer_.is_pending()) timer_.Start(kMaintenancePeriod, [this] { MaintainPauses(); });
  return entry;
}

// A global read lock also conflicts with the resource, so this looks for the resource itself.
bool ExpirationControl::IsPaused(locking::Resource resource) const {
  ResourceSet resources;
  resources.Add(resource, Mode::kRead);
  return std::ranges::any_of(lock_service_->gate().registry().entries(), [&](const auto& entry) {
    return entry.second.resources == resources;
  });
}

void ExpirationControl::MaintainPauses() {
  const MonotonicTime now = clock_->GetMonotonicTime();
  for (auto& [resource, entry] : pauses_) {
    if (entry.is_marker ? entry.pause->TakeInterruption() : entry.pause.use_count() > 1)
      entry.end_time = now + kPauseRetention;
    entry.pause->ReacquireLostLock();
  }
  std::erase_if(pauses_, [now](const auto& item) {
    return item.second.pause.use_count() == 1 && now >= item.second.end_time;
  });
  if (!pauses_.empty()) timer_.Start(kMaintenancePeriod, [this] { MaintainPauses(); });
}

}  // namespace twinleaf::aggregator
