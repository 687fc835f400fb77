#include "ddl/schema_change_log.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/errors.h"
#include "catalog/entry_format.h"
#include "catalog/entry_keys.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "io/fiber.h"

namespace twinleaf::ddl {
namespace {

using topology::SchemaChange;

// Together, the attempts outlast a failover.
constexpr Duration kStoreTimeout = std::chrono::seconds(10);

void DescribeEntries(const topology::CatalogState& base, const topology::CatalogChange& change,
                     SchemaChange& description) {
  std::map<std::string, const std::string*> new_values;
  for (const std::string& key : change.deletes()) new_values[key] = nullptr;
  for (const auto& [key, value] : change.puts()) new_values[key] = &value;
  for (const auto& [key, value] : new_values) {
    SchemaChange::Entry& entry = *description.add_entries();
    entry.set_key(key);
    if (value != nullptr) entry.set_new_value(*value);
    const auto old_entry = base.entries().find(key);
    if (old_entry != base.entries().end()) entry.set_old_value(old_entry->second);
  }
}

// Each of `stream_count` parallel streams reads the partitions of one residue class, and needs a
// copy in one of them.
Status StoreSchemaChange(const Resources& resources, uint32_t stream_count, SchemaChange& change) {
  const uint32_t partition_count = resources.data_client->GetPartitionCount();
  const io::Clock& clock = *resources.environment.clock;
  const MonotonicTime deadline = clock.GetMonotonicTime() + kStoreTimeout;
  for (uint32_t attempt = 0;; ++attempt) {
    const auto choose_partition = [&](uint32_t residue) {
      const uint32_t class_size = (partition_count - residue - 1) / stream_count + 1;
      return residue + attempt % class_size * stream_count;
    };
    change.mutable_address()->set_token((*resources.environment.random)());
    change.mutable_address()->set_partition_id(choose_partition(0));
    execution::StoredEntry entry{.key = MakeSchemaChangeKey(change.address()),
                                 .value = catalog::SerializeEntry(change)};
    execution::RepairTransaction transaction = BeginChangeLogTransaction(*resources.data_client);
    for (uint32_t residue = 0; residue < stream_count; ++residue) {
      entry.partition = choose_partition(residue);
      transaction.PutEntry(entry);
    }
    const Status status = transaction.Finish(OkStatus());
    if (status.ok()) return OkStatus();
    if (clock.GetMonotonicTime() > deadline) {
      return MakeError(errors::kRetryable, "The change log has not accepted the schema change: {}",
                       GetMessage(status));
    }
    io::SleepFiber(kRetryDelay);
  }
}

bool IsBeingNumbered(const catalog::Table& table) {
  return table.change_settings &&
         std::ranges::any_of(table.columns, [](const catalog::Column& column) {
           return IsInternalName(column.name) && column.sequence_id != 0;
         });
}

// Returns whether a reader of the binary log will get rows of `table` only when a job publishes
// them.
bool HasUnpublishedRows(const catalog::Table& table) {
  return IsInternalName(table.database) || IsInternalName(table.name) || IsBeingNumbered(table);
}

// Returns whether a reader will read the logs again from the start of `job`, which has allocated
// the id of its load or sequence then.
StatusOr<bool> WillPublishRows(const Job& job) {
  if (HasEnded(job)) return false;
  if (job.operation() == "LOAD DATA") return true;
  for (const Step& step : job.steps()) {
    for (const TableChange& change : step.tables()) {
      if (change.table_id() != job.table_id() || change.definition().empty()) continue;
      TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                          catalog::DecodeTable(change.definition()));
      if (IsBeingNumbered(*table)) return true;
    }
  }
  return false;
}

// Each step of a job also stores the job.
StatusOr<bool> IsStepOfUnloggedJob(const topology::CatalogChange& change) {
  topology::CatalogState changed_entries;
  *changed_entries.mutable_entries() = change.puts();
  TL_ASSIGN_OR_RETURN(const JobMap jobs, DecodeJobs(changed_entries));
  return std::ranges::any_of(jobs,
                             [](const auto& entry) { return entry.second.omits_binary_log(); });
}

bool HasOpenRereadPeriod(const topology::BinaryLogState& log) {
  return !log.reread_periods().empty() && log.reread_periods().rbegin()->end_timestamp() == 0;
}

// Starts or ends the last period, as the `next` version of the catalog requires.
Status UpdateRereadPeriods(const topology::CatalogState& next, const catalog::Catalog& next_catalog,
                           uint64_t timestamp, topology::BinaryLogState& log) {
  constexpr int kMaxPeriodCount = 32;
  TL_ASSIGN_OR_RETURN(const JobMap jobs, DecodeJobs(next));
  bool is_needed = std::ranges::any_of(
      next_catalog.tables(), [](const auto& entry) { return HasUnpublishedRows(*entry.second); });
  for (auto job = jobs.begin(); job != jobs.end() && !is_needed; ++job) {
    TL_ASSIGN_OR_RETURN(is_needed, WillPublishRows(job->second));
  }
  if (is_needed == HasOpenRereadPeriod(log)) return OkStatus();
  auto& periods = *log.mutable_reread_periods();
  if (!is_needed) {
    periods.rbegin()->set_end_timestamp(timestamp);
    return OkStatus();
  }
  if (periods.size() == kMaxPeriodCount) {
    // Of the older half, the shortest period is the least likely to exceed the ordinary retention.
    periods.erase(std::ranges::min_element(
        periods.begin(), periods.begin() + kMaxPeriodCount / 2, {},
        [](const auto& period) { return period.end_timestamp() - period.start_timestamp(); }));
  }
  periods.Add()->set_start_timestamp(timestamp);
  return OkStatus();
}

}  // namespace

execution::RepairTransaction BeginChangeLogTransaction(access::DataClient& client) {
  constexpr TableId kUnusedTableId = 0xfe000000;
  return {client, catalog::Table{.id = kUnusedTableId}};
}

void ListIndexStorageIds(const catalog::Catalog& catalog, topology::ChangeLogState& state) {
  state.clear_index_storage_ids();
  for (const auto& [id, table] : catalog.tables()) {
    for (const catalog::Index& index : std::span(table->indexes).subspan(1)) {
      if (!index.shadow || !index.shadow->stores_rows) state.add_index_storage_ids(index.id);
    }
  }
  std::sort(state.mutable_index_storage_ids()->begin(), state.mutable_index_storage_ids()->end());
}

Status LogSchemaChange(const Resources& resources, const catalog::Catalog& catalog,
                       topology::CatalogChange& change) {
  const topology::ClusterMapPointer map = resources.control_client->GetMap();
  const topology::CatalogState& base = map->state().catalog();
  topology::ChangeLogState state = ReadChangeLogState(base);
  if (!LogsSchemaChanges(state)) return OkStatus();
  if (base.version() != change.expected_version()) {
    return MakeError(errors::kVersionConflict, "The catalog has version {}, expected {}",
                     base.version(), change.expected_version());
  }
  SchemaChange description;
  DescribeEntries(base, change, description);
  const auto make_next_state = [&] {
    topology::CatalogState next = base;
    ApplySchemaChange(description, next);
    return next;
  };
  if (std::ranges::none_of(description.entries(), catalog::IsDefinitionKey,
                           &SchemaChange::Entry::key)) {
    if (!HasOpenRereadPeriod(state.binary_log())) return OkStatus();
    TL_RETURN_IF_ERROR(UpdateRereadPeriods(make_next_state(), catalog,
                                           resources.data_client->ReadClock(),
                                           *state.mutable_binary_log()));
    if (!HasOpenRereadPeriod(state.binary_log())) PutChangeLogState(std::move(state), change);
    return OkStatus();
  }
  *description.mutable_previous() = state.last_schema_change();
  description.mutable_address()->set_sequence_number(description.previous().sequence_number() + 1);
  // Unlike the version of this node, that of the map never decreases along the chain of changes.
  if (map->state().cluster_version() >= cluster_version::kSafetyFixes) {
    description.mutable_address()->set_cluster_version(map->state().cluster_version());
  }
  description.set_base_catalog_version(base.version());
  description.set_start_timestamp(resources.data_client->ReadClock());
  description.set_first_unused_id(catalog.next_id());
  TL_ASSIGN_OR_RETURN(const bool is_unlogged, IsStepOfUnloggedJob(change));
  description.set_is_unlogged(is_unlogged);
  TL_RETURN_IF_ERROR(StoreSchemaChange(
      resources, std::max(state.binary_log().parallel_stream_count(), 1U), description));
  *state.mutable_last_schema_change() = description.address();
  state.set_min_timestamp(resources.data_client->ReadClock());
  if (state.has_binary_log()) {
    const topology::CatalogState next = make_next_state();
    TL_ASSIGN_OR_RETURN(const auto next_catalog, catalog::Catalog::Decode(next, &catalog));
    ListIndexStorageIds(*next_catalog, state);
    if (map->state().cluster_version() >= cluster_version::kSafetyFixes) {
      TL_RETURN_IF_ERROR(UpdateRereadPeriods(next, *next_catalog, state.min_timestamp(),
                                             *state.mutable_binary_log()));
    }
  }
  PutChangeLogState(std::move(state), change);
  return OkStatus();
}

}  // namespace twinleaf::ddl
