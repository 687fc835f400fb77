#include "ddl/standby/promotion.h"

#include <algorithm>
#include <string>
#include <string_view>

#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/jobs/job.h"
#include "ddl/migrations/upgrade_failure.h"
#include "ddl/standby/standby_state.h"
#include "topology/default_settings.h"

namespace twinleaf::ddl {
namespace {

// The state of the source's own logs and sessions, and the variables that stop its writes for a
// switchover.
constexpr std::string_view kSourceOnlyKeys[] = {"change_log", "log_archive", "temporary_ids",
                                                "variable/read_only", "variable/super_read_only"};

// The standby has the rows of such jobs, but does not record the changes of rows for them.
Status RollBackReversibleJobs(topology::CatalogState& state, WallTime now) {
  CatalogSnapshot snapshot;
  TL_ASSIGN_OR_RETURN(snapshot.jobs, DecodeJobs(state));
  for (auto [id, job] : snapshot.jobs) {
    if (!IsReversible(job)) continue;
    RemoveUpgradeFailures(job);
    TL_ASSIGN_OR_RETURN(snapshot.catalog, catalog::Catalog::Decode(state, snapshot.catalog.get()));
    catalog::CatalogEditor editor(*snapshot.catalog);
    TL_RETURN_IF_ERROR(
        JobEditor(snapshot, editor, now)
            .RollBackJob(job, MakeError(errors::kInterrupted, "The standby was promoted")));
    for (const std::string& key : editor.change().deletes()) state.mutable_entries()->erase(key);
    for (const auto& [key, value] : editor.change().puts()) (*state.mutable_entries())[key] = value;
  }
  return catalog::Catalog::Decode(state, snapshot.catalog.get()).status();
}

}  // namespace

Status AdoptSourceCatalog(topology::CatalogState source, const topology::CatalogState& standby,
                          WallTime now, catalog::CatalogEditor& editor) {
  TL_RETURN_IF_ERROR(RollBackReversibleJobs(source, now));
  for (const auto& [key, value] : source.entries()) {
    const bool is_set_locally = standby.entries().contains(key) &&
                                (key.starts_with("account/") || key.starts_with("variable/"));
    if (!is_set_locally && std::ranges::count(kSourceOnlyKeys, key) == 0) {
      editor.PutEntry(key, value);
    }
  }
  archive::Settings archive_settings = archive::ReadSettings(standby);
  if (archive_settings.expiry_seconds() == archive::kDefaultExpirySeconds) {
    archive_settings.set_expiry_seconds(archive::ReadSettings(source).expiry_seconds());
    topology::CatalogChange change;
    archive::PutSettings(archive_settings, standby, change);
    for (const auto& [key, value] : change.puts()) editor.PutEntry(key, value);
  }
  editor.DeleteEntry(kStandbyStateKey);
  return OkStatus();
}

topology::SettingsChange AdoptSourceSettings(const archive::RecoveryPoint& source,
                                             const topology::ClusterSettings& standby) {
  topology::SettingsChange change;
  if (source.is_election_manual()) change.set_is_election_manual(true);
  if (source.has_spare_delay_seconds() &&
      standby.spare_delay_seconds() == topology::kDefaultSpareDelaySeconds) {
    change.set_spare_delay_seconds(source.spare_delay_seconds());
  }
  return change;
}

}  // namespace twinleaf::ddl
