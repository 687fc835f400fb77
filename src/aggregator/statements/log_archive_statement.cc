#include "aggregator/statements/log_archive_statement.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "archive/base_copy.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/log_archive.h"

namespace twinleaf::aggregator {
namespace {

archive::Settings ReadSettings(Session& session) {
  return archive::ReadSettings(session.thread().control().GetMap()->state().catalog());
}

StatusOr<archive::ArchiveFiles> LocateFiles(const archive::Settings& settings, Session& session) {
  return archive::ArchiveFiles::Locate(session.thread().environment(),
                                       session.thread().options().storage, settings);
}

template <typename Access>
auto AccessStorage(Session& session, Access access) {
  return ddl::AccessStorage(
      session.thread().schema_service().resources(), [&] { return session.CheckInterrupt(); },
      std::move(access));
}

Status ChangeSettings(absl::FunctionRef<void(archive::Settings&)> edit, Session& session) {
  return session.ChangeCatalog([&](const Metadata&, catalog::CatalogEditor& editor) {
    archive::Settings settings = ReadSettings(session);
    edit(settings);
    topology::CatalogChange change;
    archive::PutSettings(settings, session.thread().control().GetMap()->state().catalog(), change);
    for (const auto& [key, value] : change.puts()) editor.PutEntry(key, value);
    return OkStatus();
  });
}

Status ActivateArchive(const archive::Settings& activation, Session& session) {
  return ChangeSettings(
      [&](archive::Settings& settings) {
        const uint64_t expiry_seconds = settings.expiry_seconds();
        settings = activation;
        settings.set_expiry_seconds(expiry_seconds);
      },
      session);
}

// Fails unless the archive reaches the present soon.
Status WaitUntilArchived(const archive::Settings& settings, Session& session) {
  TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(settings, session));
  access::DataClient& client = session.thread().data_client();
  const uint64_t now = client.ReadClock();
  std::optional<PartitionId> late_partition;
  const auto is_sufficient = [&](const archive::Inventory& inventory) {
    late_partition.reset();
    for (PartitionId id = 0; id < client.GetPartitionCount() && !late_partition; ++id) {
      const auto ranges = inventory.GetRanges(id);
      if (ranges.empty() || ranges.back().closed_timestamp < now ||
          ranges.back().closed_timestamp < ranges.back().start_timestamp) {
        late_partition = id;
      }
    }
    return !late_partition;
  };
  TL_RETURN_IF_ERROR(ddl::WaitForInventory(
                         session.thread().schema_service().resources(), files,
                         [&] { return session.CheckInterrupt(); }, is_sufficient)
                         .status());
  if (!late_partition) return OkStatus();
  return MakeError(
      errors::kIo,
      "The log of partition {} has not reached archive '{}'. All nodes need the same "
      "storage as their --backup-dir or --s3-endpoint; the leaves' logs name the cause",
      *late_partition, settings.location());
}

}  // namespace

Status SetLogArchive(std::string_view location, Session& session) {
  session.SynchronizeMetadata();
  const io::Environment& environment = session.thread().environment();
  const archive::Settings previous = ReadSettings(session);
  archive::Settings next;
  next.set_location(std::string(location));
  if (!location.empty()) {
    next.set_id((*environment.random)() | 1);
    next.set_start_wall_time(archive::CountMicroseconds(environment.clock->GetWallTime()));
    TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(next, session));
    next.set_location(files.location().name());
    const uint64_t cluster_id = session.thread().control().GetMap()->state().cluster_id();
    TL_RETURN_IF_ERROR(AccessStorage(session, [=] { return files.Initialize(cluster_id); }));
  }
  if (next.location() == previous.location()) return OkStatus();
  if (!previous.location().empty()) {
    const Status status = WaitUntilArchived(previous, session);
    TL_RETURN_IF_ERROR(session.CheckInterrupt());
    if (!status.ok()) session.evaluation().warnings.Add(status);
  }
  TL_RETURN_IF_ERROR(ActivateArchive(next, session));
  if (location.empty()) return OkStatus();
  Status status = WaitUntilArchived(next, session);
  if (!status.ok() && ReadSettings(session).id() == next.id()) {
    TL_RETURN_IF_ERROR(ActivateArchive(previous, session));
  }
  return status;
}

Status SetLogArchiveExpiry(uint64_t seconds, Session& session) {
  return ChangeSettings([&](archive::Settings& settings) { settings.set_expiry_seconds(seconds); },
                        session);
}

Status ShowLogArchive(const Request& request) {
  Session& session = request.session;
  const archive::Settings settings = ReadSettings(session);
  std::vector<Row> rows;
  if (!settings.location().empty()) {
    TL_ASSIGN_OR_RETURN(const archive::ArchiveFiles files, LocateFiles(settings, session));
    TL_ASSIGN_OR_RETURN(const archive::Inventory inventory,
                        AccessStorage(session, [files] { return files.ReadInventory(); }));
    const auto format = [&](uint64_t timestamp) {
      return Value::String(ddl::FormatTimestamp(std::max(timestamp, settings.start_wall_time()),
                                                session.settings().time_zone));
    };
    for (const archive::TimestampRange& range :
         inventory.ListCompleteRanges(session.thread().data_client().GetPartitionCount())) {
      rows.push_back({Value::String(settings.location()), format(range.start), format(range.end)});
    }
  }
  return request.result.SendTable({"Location", "Start", "End"}, rows);
}

Status AddBaseCopies(Session& session, topology::NodeChange& change) {
  SqlThread& thread = session.thread();
  const std::string name =
      archive::ReadSettings(thread.control().GetMap()->state().catalog()).location();
  if (name.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(
      const archive::Location location,
      archive::Location::Resolve(thread.environment(), thread.options().storage, name));
  TL_ASSIGN_OR_RETURN(const auto copies, AccessStorage(session, [location] {
                        return archive::ListBaseCopies(location);
                      }));
  for (const auto& [id, copy] : copies) change.add_log_ends()->set_partition_id(id);
  return OkStatus();
}

}  // namespace twinleaf::aggregator
