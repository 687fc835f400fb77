#include "aggregator/statements/standby_statement.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "aggregator/accounts/foreign_roles.h"
#include "aggregator/statements/account_backup.h"
#include "archive/recovery_point.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/backup/log_archive.h"
#include "ddl/standby/standby_state.h"

namespace twinleaf::aggregator {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// It outlasts a failover and an election.
constexpr Duration kPromotionErrorTimeout = std::chrono::seconds(20);
// For reads of the archive that only add a warning.
constexpr Duration kCheckTimeout = std::chrono::seconds(3);

const topology::CatalogState& GetCatalogState(Session& session) {
  return session.thread().control().GetMap()->state().catalog();
}

const ddl::Resources& GetResources(Session& session) {
  return session.thread().schema_service().resources();
}

uint64_t GetWallTime(Session& session) { return ddl::ReadWallTime(GetResources(session)); }

void AddWarning(const Status& status, Session& session) {
  if (!status.ok()) session.evaluation().warnings.Add(status);
}

// Returns the result of `access`, which gets the files at `location`.
template <typename Access>
auto ReadSource(const std::string& location, Session& session, Access access)
    -> decltype(access(std::declval<archive::ArchiveFiles>())) {
  const ddl::Resources& resources = GetResources(session);
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, ddl::LocateSource(resources, location));
  return ddl::AccessStorage(
      resources, files.location(), kCheckTimeout, [&] { return session.CheckInterrupt(); },
      [files, access = std::move(access)] { return access(files); });
}

StatusOr<topology::CatalogState> ReadLatestCatalog(const archive::ArchiveFiles& files) {
  TL_ASSIGN_OR_RETURN(const std::optional<archive::RecoveryPoint> point, FindRecoveryPoint(files));
  return point ? ReadCatalog(files, *point) : topology::CatalogState();
}

// Returns the text of the column `Error`, or an empty one. A promotion needs the latest catalog.
std::string DescribeError(const ddl::StandbyState& state, Session& session) {
  if (!state.error().empty()) return state.error();
  const auto source = ReadSource(state.location(), session, ReadLatestCatalog);
  const Status status = source.ok() ? CheckPasswordsAreReadable(*source, session) : source.status();
  return status.ok() ? "" : std::string(GetMessage(status));
}

Status SetPromotionRequest(bool is_promoting, Session& session) {
  return session.thread().ChangeCatalog([&](const Metadata&,
                                            catalog::CatalogEditor& editor) -> Status {
    TL_ASSIGN_OR_RETURN(ddl::StandbyState state, ddl::ReadStandbyState(GetCatalogState(session)));
    state.set_is_promoting(is_promoting);
    editor.PutEntry(ddl::kStandbyStateKey, catalog::SerializeEntry(state));
    return OkStatus();
  });
}

Status WaitForPromotion(Session& session) {
  // A long round removes the error of the previous one, even if it then fails in the same way.
  Duration error_duration{};
  while (ddl::IsStandby(GetCatalogState(session))) {
    TL_ASSIGN_OR_RETURN(const auto state, ddl::ReadStandbyState(GetCatalogState(session)));
    if (!state.is_promoting()) {
      return MakeError(errors::kInterrupted, "Another session has withdrawn the promotion");
    }
    if (!state.error().empty() && error_duration > kPromotionErrorTimeout) {
      return MakeError(errors::kIo, "The standby cannot be promoted: {}", state.error());
    }
    const MonotonicTime start_time = session.thread().GetTime();
    TL_RETURN_IF_ERROR(session.Sleep(kPollInterval));
    if (!state.error().empty()) error_duration += session.thread().GetTime() - start_time;
  }
  return OkStatus();
}

}  // namespace

Status StartStandby(const std::string& location, Session& session) {
  const ddl::Resources& resources = GetResources(session);
  const auto check_interrupt = [&] { return session.CheckInterrupt(); };
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, ddl::LocateSource(resources, location));
  TL_ASSIGN_OR_RETURN(
      const std::optional<archive::RecoveryPoint> latest,
      ddl::AccessStorage(resources, check_interrupt, [files] { return FindRecoveryPoint(files); }));
  if (!latest) {
    return MakeError(errors::kInvalidArgument, "'{}' is not a log archive with a recovery point",
                     files.location().name());
  }
  const archive::RecoveryPoint& point = *latest;
  TL_RETURN_IF_ERROR(ddl::CheckStandbySource(point, *session.thread().control().GetMap()));
  TL_ASSIGN_OR_RETURN(const topology::CatalogState source,
                      ddl::AccessStorage(resources, check_interrupt,
                                         [files, point] { return ReadCatalog(files, point); }));
  AddWarning(CheckPasswordsAreReadable(source, session), session);
  return session.ChangeCatalog([&](const Metadata& metadata, catalog::CatalogEditor& editor) {
    // The partitions would still have the fences of dropped tables, whose ids the source uses too.
    if (!metadata.catalog->databases().empty() || metadata.catalog->next_id() != 1) {
      return MakeError(errors::kInvalidArgument,
                       "A standby must be a new cluster, which has no database and has never had "
                       "a table");
    }
    ddl::StandbyState state =
        ddl::ReadStandbyState(GetCatalogState(session)).value_or(ddl::StandbyState());
    if (!state.location().empty() && state.source_cluster_id() != point.cluster_id()) {
      return MakeError(errors::kInvalidArgument, "This cluster is the standby of another source");
    }
    state.set_location(files.location().name());
    state.set_source_cluster_id(point.cluster_id());
    state.set_start_wall_time(GetWallTime(session));
    editor.PutEntry(ddl::kStandbyStateKey, catalog::SerializeEntry(state));
    return OkStatus();
  });
}

Status PromoteStandby(Session& session) {
  session.SynchronizeMetadata();
  TL_ASSIGN_OR_RETURN(const auto state, ddl::ReadStandbyState(GetCatalogState(session)));
  const topology::CatalogState standby_catalog = GetCatalogState(session);
  TL_RETURN_IF_ERROR(SetPromotionRequest(true, session));
  if (Status status = WaitForPromotion(session); !status.ok()) {
    if (SetPromotionRequest(false, session).ok()) return status;
    if (ddl::IsStandby(GetCatalogState(session))) {
      return MakeError(GetErrorCode(status), "{}, but the promotion is still requested",
                       GetMessage(status));
    }
  }
  session.thread().WaitForAggregators();
  const auto check_archive = [&resources =
                                  GetResources(session)](const archive::ArchiveFiles& files) {
    return ddl::CheckArchiveContinues(resources, files.location().name());
  };
  AddWarning(ReadSource(state.location(), session, check_archive), session);
  AddWarning(CheckPasswordsAreReadable(GetCatalogState(session), session), session);
  if (auto source = ReadSource(state.location(), session, ReadLatestCatalog); source.ok()) {
    TL_ASSIGN_OR_RETURN(const auto warnings, RemoveForeignRoles(standby_catalog, *source));
    for (const Status& warning : warnings) AddWarning(warning, session);
  }
  const auto progress = ddl::ListStandbyProgress(GetResources(session));
  if (!progress.ok()) return OkStatus();
  session.evaluation().warnings.Add(
      MakeError(
          errors::kInternal, "The promoted state is that of {}",
          ddl::FormatTimestamp(ddl::GetReachedWallTime(*progress), session.settings().time_zone)),
      Warning::Level::kNote);
  return OkStatus();
}

Status ShowStandbyStatus(const Request& request) {
  Session& session = request.session;
  session.SynchronizeMetadata();
  std::vector<Row> rows;
  if (ddl::IsStandby(GetCatalogState(session))) {
    TL_ASSIGN_OR_RETURN(const auto state, ddl::ReadStandbyState(GetCatalogState(session)));
    TL_ASSIGN_OR_RETURN(const auto progress, ddl::ListStandbyProgress(GetResources(session)));
    const bool is_loaded = std::ranges::all_of(progress, &ddl::StandbyProgress::is_copy_loaded);
    const char* const activity = is_loaded ? "applying" : "copying";
    Row& row = rows.emplace_back(5, Value::Null());
    row[0] = Value::String(state.location());
    row[1] = Value::String(state.is_promoting() ? "promoting" : activity);
    if (const uint64_t time = ddl::GetReachedWallTime(progress); time != 0) {
      row[2] = Value::String(ddl::FormatTimestamp(time, session.settings().time_zone));
      const uint64_t lag = std::max(GetWallTime(session), time) - time;
      row[3] = Value::String(fmt::format("{:.3f}", static_cast<double>(lag) / 1e6));
    }
    if (const std::string error = DescribeError(state, session); !error.empty()) {
      row[4] = Value::String(error);
    }
  }
  return request.result.SendTable({"Location", "State", "Applied_until", "Lag_seconds", "Error"},
                                  rows);
}

}  // namespace twinleaf::aggregator
