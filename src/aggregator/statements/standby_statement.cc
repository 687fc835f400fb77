#include "aggregator/statements/standby_statement.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <vector>

#include "archive/recovery_point.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/backup/log_archive.h"
#include "ddl/standby/standby_state.h"
#include "mysql/password.h"

namespace twinleaf::aggregator {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// It outlasts a failover and an election.
constexpr Duration kPromotionErrorTimeout = std::chrono::seconds(20);

const topology::CatalogState& GetCatalogState(Session& session) {
  return session.thread().control().GetMap()->state().catalog();
}

const ddl::Resources& GetResources(Session& session) {
  return session.thread().schema_service().resources();
}

uint64_t GetWallTime(Session& session) {
  return archive::CountMicroseconds(session.thread().environment().clock->GetWallTime());
}

Status WarnOfUnreadablePasswords(const topology::CatalogState& source, Session& session) {
  TL_ASSIGN_OR_RETURN(const AccountDirectory directory, AccountDirectory::Decode(source));
  const mysql::ClusterSecrets secrets = session.thread().options().get_cluster_secrets();
  for (const auto& [key, account] : directory.accounts()) {
    if (mysql::ReencryptPasswordRecord(account.password_record(), secrets)) continue;
    session.evaluation().warnings.Add(
        MakeError(errors::kInternal,
                  "The source has another cluster secret, so its accounts will have to log in "
                  "over TLS here until their passwords are set again"));
    break;
  }
  return OkStatus();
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
  MonotonicTime deadline = session.thread().GetTime() + kPromotionErrorTimeout;
  while (ddl::IsStandby(GetCatalogState(session))) {
    TL_ASSIGN_OR_RETURN(const auto state, ddl::ReadStandbyState(GetCatalogState(session)));
    if (!state.is_promoting()) {
      return MakeError(errors::kInterrupted, "Another session has withdrawn the promotion");
    }
    if (state.error().empty()) deadline = session.thread().GetTime() + kPromotionErrorTimeout;
    if (session.thread().GetTime() > deadline) {
      return MakeError(errors::kIo, "The standby cannot be promoted: {}", state.error());
    }
    TL_RETURN_IF_ERROR(session.Sleep(kPollInterval));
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
  TL_RETURN_IF_ERROR(WarnOfUnreadablePasswords(source, session));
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
  TL_RETURN_IF_ERROR(SetPromotionRequest(true, session));
  if (Status status = WaitForPromotion(session); !status.ok()) {
    if (SetPromotionRequest(false, session).ok()) return status;
    if (ddl::IsStandby(GetCatalogState(session))) {
      return MakeError(GetErrorCode(status), "{}, but the promotion is still requested",
                       GetMessage(status));
    }
  }
  session.thread().WaitForAggregators();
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
    if (!state.error().empty()) row[4] = Value::String(state.error());
  }
  return request.result.SendTable({"Location", "State", "Applied_until", "Lag_seconds", "Error"},
                                  rows);
}

}  // namespace twinleaf::aggregator
