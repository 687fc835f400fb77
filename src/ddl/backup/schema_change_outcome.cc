#include "ddl/backup/schema_change_outcome.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "archive/range_reader.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "catalog/catalog.pb.h"
#include "catalog/entry_format.h"
#include "catalog/entry_keys.h"
#include "ddl/backup/log_archive.h"
#include "ddl/backup/restore_point.h"
#include "topology/change_log_state.h"
#include "transaction/log/write_decoder.h"

namespace twinleaf::ddl {
namespace {

using Attempt = LogSummary::SchemaChangeAttempt;
using topology::SchemaChangeAddress;

// Searches the log above `until_timestamp` for the change that has taken effect with the sequence
// number of `attempt`. The next attempt names it, and so does an object written before that one.
class OutcomeSearch {
 public:
  OutcomeSearch(archive::ArchiveFiles files, SchemaChangeAddress attempt, uint64_t until_timestamp)
      : files_(std::move(files)), attempt_(std::move(attempt)), until_timestamp_(until_timestamp) {}

  void Cancel() { is_cancelled_ = true; }

  // Returns whether the attempt has taken effect, or nothing if the archive does not show that.
  StatusOr<std::optional<bool>> Run(const archive::Inventory& inventory, uint32_t partition_count) {
    // Nearly all attempts are stored in the same partition.
    for (uint32_t i = 0; i < partition_count; ++i) {
      const PartitionId id = (attempt_.partition_id() + i) % partition_count;
      for (const archive::LogRange& range : inventory.GetRanges(id)) {
        if (range.closed_timestamp < until_timestamp_) continue;
        TL_RETURN_IF_ERROR(ReadRange(range));
        if (is_effective_) return is_effective_;
      }
    }
    return was_pending_ ? std::optional(false) : std::nullopt;
  }

 private:
  Status ReadRange(const archive::LogRange& range) {
    archive::RangeReader reader(files_, range.runs, until_timestamp_ - 1);
    transaction::WriteDecoder writes;
    while (!is_effective_ && !is_cancelled_) {
      TL_ASSIGN_OR_RETURN(const bool has_record, reader.Next());
      if (!has_record) break;
      TL_ASSIGN_OR_RETURN(const transaction::Record record,
                          transaction::DecodeRecord(reader.payload()));
      TL_RETURN_IF_ERROR(writes.VisitWrites(
          record, [this](const storage::Mutation& write) { return AddWrite(write); }));
      if (record.type != transaction::RecordType::kClose) continue;
      AddIndex(reader.index(), record.timestamp);
      if (record.timestamp > end_timestamp_) break;
    }
    return OkStatus();
  }

  Status AddWrite(const storage::Mutation& write) {
    if (write.kind != storage::Mutation::Kind::kPut ||
        !write.key.starts_with(topology::kSchemaChangePrefix)) {
      return OkStatus();
    }
    topology::SchemaChange change;
    if (!change.ParseFromString(std::string(write.value))) {
      return MakeError(errors::kCorruption, "A schema change in the log archive is malformed");
    }
    AddEffectiveChange(change.previous());
    return OkStatus();
  }

  void AddIndex(const archive::ObjectIndex& index, uint64_t closed_timestamp) {
    const SchemaChangeAddress& last_change = index.last_schema_change();
    AddEffectiveChange(last_change);
    if (last_change.sequence_number() > attempt_.sequence_number()) {
      // The next attempt was logged before this object was written.
      end_timestamp_ = std::min(
          end_timestamp_, index.timestamp() + archive::CountMicroseconds(archive::kMaxClockSkew));
    } else if (last_change.sequence_number() < attempt_.sequence_number()) {
      was_pending_ |= closed_timestamp >= until_timestamp_;
    }
  }

  void AddEffectiveChange(const SchemaChangeAddress& address) {
    if (address.sequence_number() != attempt_.sequence_number()) return;
    is_effective_ = address.token() == attempt_.token();
  }

  const archive::ArchiveFiles files_;
  const SchemaChangeAddress attempt_;
  const uint64_t until_timestamp_;
  uint64_t end_timestamp_ = UINT64_MAX;
  std::optional<bool> is_effective_;
  // A leaf's catalog still lacked the change after `until_timestamp_`.
  bool was_pending_ = false;
  bool is_cancelled_ = false;
};

// Returns whether `attempt` has taken effect, or nothing if the archive ends before the evidence.
StatusOr<std::optional<bool>> SearchOutcome(const OwnedJob& job, const TaskContext& context,
                                            const Attempt& attempt) {
  const Resources& resources = job.resources();
  const archive::Settings& settings = context.archive_position().settings();
  const auto partition_count = static_cast<uint32_t>(context.archive_position().timelines_size());
  TL_ASSIGN_OR_RETURN(
      const archive::ArchiveFiles files,
      archive::ArchiveFiles::Locate(resources.environment, resources.storage, settings));
  const auto check_interrupt = [&] { return job.CheckInterrupt(); };
  // This cluster's own archive can still be catching up.
  const bool can_grow =
      archive::ReadSettings(resources.control_client->GetMap()->state().catalog()).id() ==
      settings.id();
  const uint64_t now = resources.data_client->ReadClock();
  TL_ASSIGN_OR_RETURN(
      archive::Inventory inventory,
      WaitForInventory(resources, files, check_interrupt, [&](const archive::Inventory& candidate) {
        const auto ranges = candidate.ListCompleteRanges(partition_count);
        return !can_grow || (!ranges.empty() && ranges.back().end >= now);
      }));
  const auto search =
      std::make_shared<OutcomeSearch>(files, attempt.change().address(), context.until_timestamp());
  const absl::Cleanup cancel_search = [&] { search->Cancel(); };
  return AccessStorage(resources, check_interrupt,
                       [search, inventory = std::move(inventory), partition_count] {
                         return search->Run(inventory, partition_count);
                       });
}

bool AffectsDatabase(const topology::SchemaChange& change, std::string_view database) {
  const auto is_own_table = [&](std::string_view bytes) {
    const auto table = catalog::ParseEntry<catalog::stored::Table>(bytes);
    return !table.ok() || table->database() == database;
  };
  return std::ranges::any_of(change.entries(), [&](const topology::SchemaChange::Entry& entry) {
    const std::string_view key = entry.key();
    if (key.starts_with(catalog::kTablePrefix)) {
      return (entry.has_old_value() && is_own_table(entry.old_value())) ||
             (entry.has_new_value() && is_own_table(entry.new_value()));
    }
    if (catalog::IsObjectKey(key)) return catalog::ParseObjectKey(key).first == database;
    return key.starts_with(catalog::kDatabasePrefix) &&
           key.substr(catalog::kDatabasePrefix.size()) == database;
  });
}

std::string MakeFirstKey(uint64_t sequence_number) {
  SchemaChangeAddress address;
  address.set_sequence_number(sequence_number);
  return topology::MakeSchemaChangeKey(address);
}

}  // namespace

StatusOr<SchemaChangeAddress> FindLastSchemaChange(const OwnedJob& job, const Manifest& manifest,
                                                   std::string_view database,
                                                   std::span<const TaskReport> reports,
                                                   TaskContext& context,
                                                   std::vector<Status>* warnings) {
  topology::CatalogState backup_catalog;
  *backup_catalog.mutable_entries() = manifest.replay_entries();
  const uint64_t backup_sequence_number =
      topology::ReadChangeLogState(backup_catalog).last_schema_change().sequence_number();
  std::set<std::string> effective_keys;
  std::vector<const Attempt*> attempts;
  for (const TaskReport& report : reports) {
    const auto& keys = report.log().effective_schema_change_keys();
    effective_keys.insert(keys.begin(), keys.end());
    for (const Attempt& attempt : report.log().schema_change_attempts()) {
      attempts.push_back(&attempt);
    }
  }
  std::ranges::sort(attempts, std::greater(), [](const Attempt* attempt) {
    return std::pair(attempt->change().address().sequence_number(), attempt->timestamp());
  });
  for (const Attempt* attempt : attempts) {
    const SchemaChangeAddress& address = attempt->change().address();
    if (address.sequence_number() <= backup_sequence_number) break;
    if (attempt->timestamp() > context.until_timestamp()) continue;
    if (effective_keys.contains(topology::MakeSchemaChangeKey(address))) return address;
    // The keys are sorted by sequence number. If only later numbers are known, as in objects that
    // were written with a delay, some attempt with this number has taken effect.
    const auto key = effective_keys.lower_bound(MakeFirstKey(address.sequence_number()));
    if (key == effective_keys.end() || *key < MakeFirstKey(address.sequence_number() + 1)) continue;
    if (!AffectsDatabase(attempt->change(), database)) continue;
    TL_ASSIGN_OR_RETURN(const std::optional<bool> is_effective,
                        SearchOutcome(job, context, *attempt));
    if (is_effective.value_or(false)) return address;
    if (is_effective.has_value()) continue;
    const ArchivePosition& position = context.archive_position();
    const std::string message = fmt::format(
        "Log archive '{}' lacks the outcome of the schema change at {}",
        position.settings().location(),
        FormatTimestamp(ConvertToWallTime(attempt->timestamp(), context), job.session().time_zone));
    if (warnings == nullptr || attempt->timestamp() <= position.end_timestamp()) {
      return MakeError(errors::kInvalidArgument,
                       "{}. Restore an earlier moment, or repeat the statement once the archive "
                       "has caught up",
                       message);
    }
    warnings->push_back(
        MakeError(errors::kInvalidArgument, "{}, so the restore stops before it", message));
    context.set_until_wall_time(ConvertToWallTime(attempt->timestamp() - 1, context));
    context.set_until_timestamp(attempt->timestamp() - 1);
  }
  return SchemaChangeAddress();
}

}  // namespace twinleaf::ddl
