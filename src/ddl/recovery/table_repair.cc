#include "ddl/recovery/table_repair.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "access/forced_recovery.h"
#include "base/errors.h"
#include "ddl/parallel.h"
#include "ddl/recovery/conflicting_rows.h"
#include "ddl/recovery/key_change_replay.h"
#include "ddl/recovery/move_history.h"
#include "ddl/recovery/rewrite_history.h"
#include "ddl/recovery/row_upgrader.h"
#include "execution/maintenance/schema_change.h"
#include "execution/recovery/repair_access.h"
#include "execution/sequences/sequence_allocators.h"
#include "io/fiber.h"
#include "sql/formatter.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

using catalog::Index;
using catalog::StorageId;
using execution::IndexCodec;
using execution::MakeMoveRecordPrefix;
using execution::RepairTransaction;
using execution::StoredEntry;
using Entries = std::vector<StoredEntry>;
using Values = std::vector<std::optional<std::string>>;

constexpr uint32_t kMaxRepairEntryCount = 1024;
constexpr size_t kConcurrentRepairCount = 8;
constexpr size_t kConcurrentSmallPartitionCount = 32;
constexpr Duration kScanPollPeriod = std::chrono::milliseconds(10);
constexpr uint64_t kClaimedNumberCount = 16;

StatusOr<Value> GenerateNoNumber(const catalog::Column& /*column*/) { return Value::Null(); }

// Returns `table` with the columns of the primary key of `former` that it lacks, as hidden ones.
catalog::Table AddFormerKeyColumns(catalog::Table table, const catalog::Table& former) {
  for (const catalog::IndexColumn& part : former.GetPrimaryIndex().columns) {
    if (table.FindColumnById(former.columns[part.position].id)) continue;
    table.columns.push_back(former.columns[part.position]);
    table.columns.back().is_hidden = true;
  }
  return table;
}

class TableRepair {
 public:
  TableRepair(const Resources& resources, CatalogStore& store, const topology::ClusterState& state,
              const catalog::Table& table, size_t* large_scan_count,
              absl::FunctionRef<Status()> check_cancellation)
      : environment_(resources.environment),
        client_(*resources.data_client),
        control_(*resources.control_client),
        store_(store),
        state_(state),
        table_(table),
        large_scan_count_(*large_scan_count),
        check_cancellation_(check_cancellation),
        primary_(table, table.GetPrimaryIndex()) {
    for (PartitionId id = 0; id < client_.GetPartitionCount(); ++id) {
      all_partitions_.push_back(id);
      if (IsUnrepaired(id)) unrepaired_partitions_.push_back(id);
    }
  }

  StatusOr<RepairResult> Run(const JobMap& jobs, const LossSummary& loss) {
    TL_RETURN_IF_ERROR(LoadRewrites(jobs));
    TL_RETURN_IF_ERROR(ReplayMoves());
    for (uint32_t position = 0; position < table_.columns.size(); ++position) {
      if (table_.columns[position].sequence_id != 0) TL_RETURN_IF_ERROR(RaiseSequence(position));
    }
    for (auto& [id, numbering] : numberings_) {
      if (!FindSequenceColumn(numbering)) TL_RETURN_IF_ERROR(FindUnusedNumbers(numbering));
    }
    for (size_t i = 0; i < key_rewrites_.size(); ++i) {
      TL_RETURN_IF_ERROR(FindMissingPartitions(key_rewrites_[i], loss));
      TL_RETURN_IF_ERROR(RepeatKeyRewrite(key_rewrites_[i], i + 1 < key_rewrites_.size()
                                                                ? *key_rewrites_[i + 1].definition
                                                                : table_));
    }
    TL_RETURN_IF_ERROR(UpgradeRows());
    if (table_.is_reference) TL_RETURN_IF_ERROR(CopyReferenceRows());
    // The hidden index of the primary key comes first, because its repair can delete rows.
    for (const bool is_hidden : {true, false}) {
      for (const Index& index : std::span(table_.indexes).subspan(1)) {
        if (index.is_hidden != is_hidden || index.state != catalog::SchemaState::kPublic) continue;
        const IndexCodec codec(table_, index);
        if (index.is_fulltext) {
          TL_RETURN_IF_ERROR(RebuildFulltextIndex(codec));
          continue;
        }
        TL_RETURN_IF_ERROR(DeleteObsoleteEntries(codec));
        TL_RETURN_IF_ERROR(AddMissingEntries(codec));
      }
    }
    const uint64_t version = key_rewrites_.empty() ? 0 : GetBuildVersion(key_rewrites_.back()) + 1;
    if (version != 0 || !obsolete_ranges_.empty()) {
      TL_RETURN_IF_ERROR(client_.RaiseTableBarrier({table_.id, version}, obsolete_ranges_));
    }
    TL_ASSIGN_OR_RETURN(std::vector<std::string> warnings, ListWarnings());
    TL_ASSIGN_OR_RETURN(const bool lacks_records, LacksKeyChangeRecords(loss));
    return RepairResult{std::move(violated_index_ids_),
                        lacks_records || LacksFormerRows() || MayLackMoveRecords(),
                        std::move(warnings)};
  }

 private:
  struct KeyRewrite {
    const Rewrite* rewrite = nullptr;
    catalog::TablePointer definition;
    // No copy was stale when writers ceased to maintain the former rows.
    bool has_reached_all_copies = false;
    int64_t end_microseconds = INT64_MAX;      // Of the job.
    std::set<PartitionId> missing_partitions;  // They may lack rows of the new index.
  };

  // A column to which a rewrite has given generated values.
  struct Numbering {
    // It and the columns into which later rewrites have converted it, with their definitions.
    std::vector<std::pair<catalog::TablePointer, catalog::ColumnId>> columns;
    execution::ValueRange unused_numbers;
  };

  Epoch GetUnrepairedEpoch(PartitionId id) const {
    return state_.partitions(static_cast<int>(id)).unrepaired_epoch();
  }
  bool IsUnrepaired(PartitionId id) const { return GetUnrepairedEpoch(id) != 0; }

  // `source` is the entry from which `row` was decoded.
  StoredEntry EncodeEntry(const IndexCodec& codec, const Row& row,
                          const StoredEntry& source) const {
    StoredEntry entry{table_.is_reference ? source.partition
                                          : codec.GetPartition(row, all_partitions_.size())};
    codec.EncodeKey(row, &entry.key);
    codec.EncodeValue(row, &entry.value);
    return entry;
  }

  StatusOr<StoredEntry> ConvertEntry(const IndexCodec& source_codec, const StoredEntry& source,
                                     const IndexCodec& codec) const {
    Row row;
    TL_RETURN_IF_ERROR(source_codec.DecodeValue(source.value, &row));
    return EncodeEntry(codec, row, source);
  }

  // Calls `visit` for each batch of entries, and commits what it has written.
  Status VisitEntries(std::span<const PartitionId> partitions, StorageId id,
                      BatchVisitor visit) const {
    return VisitRange(partitions, execution::GetStorageRange(id), visit);
  }

  Status VisitRange(std::span<const PartitionId> partitions, const KeyRange& range,
                    BatchVisitor visit) const {
    if (partitions.empty()) return OkStatus();
    std::vector<PartitionId> small_ids;
    std::vector<PartitionId> large_ids;
    for (bool is_measured = false; !is_measured;) {
      TL_RETURN_IF_ERROR(check_cancellation_());
      RepairTransaction scan(client_, table_);
      const auto found = scan.FindPartitionsWithEntries(partitions, range);
      const Status status = scan.Finish(found.status());
      is_measured = status.ok();
      if (is_measured) {
        for (const auto& [id, is_small] : *found) (is_small ? small_ids : large_ids).push_back(id);
      } else {
        TL_RETURN_IF_ERROR(WaitBeforeRetry(status, /*can_shrink=*/false));
      }
    }
    TL_RETURN_IF_ERROR(RunInParallel(
        environment_.loop, small_ids.size(), kConcurrentSmallPartitionCount,
        [&](size_t index) { return VisitPartition(small_ids[index], range, visit); }));
    return RunInParallel(environment_.loop, large_ids.size(), kConcurrentRepairCount,
                         [&](size_t index) {
                           while (large_scan_count_ >= kConcurrentRepairCount)
                             io::SleepFiber(kScanPollPeriod);
                           ++large_scan_count_;
                           const absl::Cleanup end_scan = [this] { --large_scan_count_; };
                           return VisitPartition(large_ids[index], range, visit);
                         });
  }

  Status VisitPartition(PartitionId partition, KeyRange range, BatchVisitor visit) const {
    for (uint32_t max_count = kMaxRepairEntryCount; range.begin != range.end;) {
      TL_RETURN_IF_ERROR(check_cancellation_());
      const Status status = VisitBatch(partition, max_count, visit, range);
      if (!status.ok()) TL_RETURN_IF_ERROR(WaitBeforeRetry(status, max_count > 1));
      max_count = std::clamp(status.ok() ? 2 * max_count : max_count / 4, 1U, kMaxRepairEntryCount);
    }
    return OkStatus();
  }

  // Returns `error` if a retry cannot end it.
  Status WaitBeforeRetry(const Status& error, bool can_shrink) const {
    if (HasErrorCode(error, errors::kRetryable) &&
        !AreAllPartitionsServing(control_.GetMap()->state()))
      return error;
    // Large rows can exceed a limit of the transaction.
    if (HasErrorCode(error, errors::kStaleSchema) || (!IsTransient(error) && !can_shrink))
      return error;
    // The random part keeps two batches that need one key from timing out together again.
    io::SleepFiber(kRetryDelay + Duration((*environment_.random)() %
                                          (kConcurrentRepairCount * kRetryDelay.count())));
    return OkStatus();
  }

  Status VisitBatch(PartitionId partition, uint32_t max_count, BatchVisitor visit,
                    KeyRange& range) const {
    RepairTransaction scan(client_, table_);
    const StatusOr<Entries> entries = scan.ScanEntries(partition, range, max_count);
    TL_RETURN_IF_ERROR(scan.Finish(entries.status()));
    RepairTransaction transaction(client_, table_);
    Status status = visit(*entries, transaction);
    // Another master may have ended the repair, after which clients change the entries. So the
    // voters confirm this one while the locks are held.
    if (status.ok() && transaction.has_writes()) {
      status = transaction.SendWrites();
      if (status.ok()) status = store_.Synchronize().status();
    }
    status.Update(check_cancellation_());
    TL_RETURN_IF_ERROR(transaction.Finish(std::move(status)));
    range.begin = entries->empty() ? range.end : entries->back().key + '\0';
    return OkStatus();
  }

  // Returns the position of the column that now generates the values, if there still is one.
  std::optional<uint32_t> FindSequenceColumn(const Numbering& numbering) const {
    const std::optional<uint32_t> position = table_.FindColumnById(numbering.columns.back().second);
    return position && table_.columns[*position].sequence_id != 0 ? position : std::nullopt;
  }

  Status AddRewrite(const Rewrite& rewrite, const catalog::TablePointer& definition) {
    // A row that gets no number keeps its NULL.
    const auto nullable = std::make_shared<catalog::Table>(*definition);
    for (const catalog::ColumnId id : rewrite.task().column_ids()) {
      const catalog::Column& column = definition->columns[*definition->FindColumnById(id)];
      for (auto& [first_id, numbering] : numberings_) {
        const auto source = definition->FindColumnById(numbering.columns.back().second);
        if (source && column.generation_mode != catalog::GenerationMode::kInsertion &&
            column.generation_expression ==
                sql::QuoteIdentifier(definition->columns[*source].name)) {
          numbering.columns.emplace_back(definition, id);
        }
      }
      if (column.sequence_id == 0) continue;
      numberings_[id].columns = {{definition, id}};
      nullable->columns[*definition->FindColumnById(id)].type.nullable = true;
    }
    // One without new columns would only erase dropped ones, which an earlier key can still have.
    if (rewrite.task().column_ids().empty()) return OkStatus();
    return upgrader_.AddRewrite(rewrite, nullable, environment_);
  }

  Status LoadRewrites(const JobMap& jobs) {
    // A rewrite of keys is of no use once the table's rows have been replaced, as by TRUNCATE.
    const auto continue_key_rewrites = [this](const catalog::Table& next) {
      if (!key_rewrites_.empty() &&
          FindNewPrimaryIndex(*key_rewrites_.back().definition)->id != next.GetPrimaryIndex().id) {
        key_rewrites_.clear();
      }
    };
    for (const auto& [id, job] : jobs) {
      if (job.table_id() != table_.id || !job.has_rewrite() || IsReversible(job)) continue;
      TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                          catalog::DecodeTable(job.rewrite().definition()));
      TL_RETURN_IF_ERROR(AddRewrite(job.rewrite(), definition));
      if (FindNewPrimaryIndex(*definition) == nullptr) continue;
      continue_key_rewrites(*definition);
      key_rewrites_.push_back({&job.rewrite(), definition,
                               job.steps_size() <= 1 && job.rewrite().stale_partitions().empty()});
      if (HasEnded(job)) key_rewrites_.back().end_microseconds = job.end_time_microseconds();
      if (HasEnded(job) && !job.rewrite().retains_former_rows()) {
        obsolete_ranges_.push_back(execution::GetStorageRange(definition->GetPrimaryIndex().id));
      }
    }
    continue_key_rewrites(table_);
    return OkStatus();
  }

  // A lost pair delays the repair only if the index is known to have had moves.
  StatusOr<std::vector<PartitionId>> ListPossibleHolders(StorageId index_id) const {
    TL_ASSIGN_OR_RETURN(const uint64_t counter, client_.ReadLocalMapCounter(index_id));
    const topology::ClusterMap& map = *control_.GetMap();
    std::vector<PartitionId> ids = all_partitions_;
    std::erase_if(ids, [&](PartitionId id) {
      return counter == 0 && !IsServing(map.GetPartition(id), MakeLeafLookup(map.state()));
    });
    return ids;
  }

  Status ReplayMoves() {
    std::vector<StorageId> index_ids = {primary_.index().id};
    for (const KeyRewrite& change : key_rewrites_) {
      index_ids.push_back(change.definition->GetPrimaryIndex().id);
    }
    const auto add_holders = [this](const Entries& records, RepairTransaction&) {
      moves_.AddHolders(records);
      return OkStatus();
    };
    for (const StorageId id : index_ids) {
      TL_ASSIGN_OR_RETURN(const std::vector<PartitionId> partitions, ListPossibleHolders(id));
      if (!key_rewrites_.empty()) {
        TL_RETURN_IF_ERROR(
            VisitRange(partitions, MakePrefixRange(MakeMoveRecordPrefix(id)), add_holders));
      }
      TL_RETURN_IF_ERROR(ReplayKeyChangeRecords(
          state_, id, partitions, std::bind_front(&TableRepair::VisitRange, this),
          [&](const StoredEntry& row, RepairTransaction& transaction) {
            // A former row has either been deleted, or been recorded by the rewrite.
            return id == primary_.index().id ? DisplaceRow(row, transaction) : OkStatus();
          }));
    }
    return OkStatus();
  }

  Status VisitPresentAndFormerRows(BatchVisitor visit) const {
    for (const KeyRewrite& change : key_rewrites_) {
      TL_RETURN_IF_ERROR(
          VisitEntries(all_partitions_, change.definition->GetPrimaryIndex().id, visit));
    }
    return VisitEntries(all_partitions_, primary_.index().id, visit);
  }

  // Without its sequence, a nullable column can have a NULL that a client has stored.
  bool MayLackNumber(const StoredEntry& row, const Numbering& numbering) const {
    const std::optional<uint32_t> position = table_.FindColumnById(numbering.columns.back().second);
    if (!position) return !key_rewrites_.empty();
    const catalog::Column& column = table_.columns[*position];
    return column.sequence_id != 0 || !column.type.nullable ||
           execution::CountStoredColumns(row.value) <= numbering.columns.front().second;
  }

  // Replaces the sequence that a later schema change has dropped.
  Status FindUnusedNumbers(Numbering& numbering) {
    // Only a table that needs numbers may wait for a lost pair.
    bool needs_numbers = !key_rewrites_.empty();
    const auto test_rows = [&](const Entries& rows, RepairTransaction&) -> Status {
      for (const StoredEntry& row : rows) {
        const auto note_request = [&](const catalog::Column& column) -> StatusOr<Value> {
          needs_numbers |=
              column.id == numbering.columns.front().second && MayLackNumber(row, numbering);
          return Value::Null();
        };
        TL_RETURN_IF_ERROR(upgrader_.UpgradeRow(row.value, primary_, note_request).status());
      }
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(VisitEntries(unrepaired_partitions_, primary_.index().id, test_rows));
    if (!needs_numbers) return OkStatus();
    Int128 maximum = 0;
    TL_RETURN_IF_ERROR(
        VisitPresentAndFormerRows([&](const Entries& rows, RepairTransaction&) -> Status {
          for (const auto& [definition, id] : numbering.columns) {
            const IndexCodec codec(*definition, definition->GetPrimaryIndex());
            const uint32_t position = *definition->FindColumnById(id);
            for (const StoredEntry& stored : rows) {
              TL_ASSIGN_OR_RETURN(const Row row,
                                  upgrader_.UpgradeRow(stored.value, codec, GenerateNoNumber));
              if (!row[position].is_null())
                maximum = std::max(maximum, ConvertToInteger(row[position]));
            }
          }
          return OkStatus();
        }));
    numbering.unused_numbers = {static_cast<uint64_t>(std::min<Int128>(maximum, INT64_MAX)) + 1,
                                UINT64_MAX};
    return OkStatus();
  }

  Status RaiseSequence(uint32_t position) {
    Int128 maximum = 0;
    const auto update_maximum = [&](const Entries& entries, RepairTransaction&) -> Status {
      for (const StoredEntry& entry : entries) {
        TL_ASSIGN_OR_RETURN(const Row row,
                            upgrader_.UpgradeRow(entry.value, primary_, GenerateNoNumber));
        if (!row[position].is_null()) maximum = std::max(maximum, ConvertToInteger(row[position]));
      }
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(VisitPresentAndFormerRows(update_maximum));
    const auto floor =
        static_cast<uint64_t>(std::min<Int128>(maximum, execution::kMaxSequenceValue)) + 1;
    return execution::SequenceAllocators(client_, {table_, position})
        .SkipLostValues(floor, [this](PartitionId id) { return IsUnrepaired(id); });
  }

  StatusOr<Row> UpgradeRow(const StoredEntry& entry, const IndexCodec& codec) {
    return upgrader_.UpgradeRow(
        entry.value, codec, [&](const catalog::Column& column) -> StatusOr<Value> {
          Numbering& numbering = numberings_.at(column.id);
          if (!MayLackNumber(entry, numbering)) return Value::Null();
          execution::ValueRange& numbers = numbering.unused_numbers;
          if (const auto position = FindSequenceColumn(numbering);
              position && numbers.begin == numbers.end) {
            TL_ASSIGN_OR_RETURN(numbers, execution::SequenceAllocators(client_, {table_, *position})
                                             .ClaimForRepair(kClaimedNumberCount));
          }
          return Value::Uint(numbers.begin++);
        });
  }

  // Returns the version of the table under which `change` has built its index. Its definition has
  // the version from before the step that rewrites the rows; see transition.cc.
  static uint64_t GetBuildVersion(const KeyRewrite& change) {
    return change.definition->version + 2;
  }

  // The map does not show what an old disk lacks, but that disk's fence of the table does.
  Status FindMissingPartitions(KeyRewrite& change, const LossSummary& loss) const {
    const uint64_t archived_timestamp = change.rewrite->archived_timestamp();
    if (archived_timestamp != 0 && archived_timestamp <= loss.begin_timestamp) return OkStatus();
    const catalog::Table building_table{.id = table_.id, .version = GetBuildVersion(change)};
    TL_ASSIGN_OR_RETURN(const std::vector<PartitionId> complete_ids,
                        client_.GetForcedRecovery()->ListPartitionsFencedBeforeLoss(
                            unrepaired_partitions_, {table_.id, building_table.version}));
    for (const PartitionId id : unrepaired_partitions_) {
      if (std::ranges::count(complete_ids, id) != 0) continue;
      // The present fence counts only where no job can have raised it since FORCE.
      const topology::Partition& partition = state_.partitions(static_cast<int>(id));
      const bool was_stale = GetUnrepairedEpoch(id) < partition.loss_epoch();
      // Records of the witnesses or of the log archive can have given the job to a stale copy.
      const bool was_extended = partition.loss_point().last_epoch() >= GetUnrepairedEpoch(id);
      const bool may_have_whole_job = loss.begin_microseconds > change.end_microseconds &&
                                      (was_extended || change.has_reached_all_copies);
      if (may_have_whole_job || (was_stale && change.has_reached_all_copies) ||
          !MayHaveMissedRewrite(*change.rewrite, state_, id)) {
        RepairTransaction probe(client_, building_table);
        const Status status = probe.Finish(
            probe.ScanEntries(id, execution::GetStorageRange(primary_.index().id), /*max_count=*/0)
                .status());
        if (HasErrorCode(status, errors::kStaleSchema)) continue;
        TL_RETURN_IF_ERROR(status);
      }
      change.missing_partitions.insert(id);
    }
    return OkStatus();
  }

  // Returns the entry of `codec` for `former`. It keeps the former key, as those of the job do.
  StatusOr<StoredEntry> ConvertFormerRow(const IndexCodec& former_codec, const StoredEntry& former,
                                         const IndexCodec& codec) {
    const catalog::Table& target = codec.table();
    TL_ASSIGN_OR_RETURN(Row row, UpgradeRow(former, codec));
    Row former_row;
    TL_RETURN_IF_ERROR(former_codec.DecodeValue(former.value, &former_row));
    for (const catalog::IndexColumn& part : former_codec.index().columns) {
      row[*target.FindColumnById(former_codec.table().columns[part.position].id)] =
          former_row[part.position];
    }
    for (const catalog::IndexColumn& part : codec.index().columns) {
      Value& value = row[part.position];
      if (value.is_null()) value = GetZeroValue(target.columns[part.position].type);
    }
    return EncodeEntry(codec, row, former);
  }

  // Returns the indexes of the `former_rows` whose new entries are lost. `rows` has the entries
  // that their values imply, which differ from the job's if a partition has lost an update.
  StatusOr<std::vector<size_t>> FindLostRows(const KeyRewrite& change, const Entries& former_rows,
                                             const Entries& rows,
                                             RepairTransaction& transaction) const {
    const StorageId index_id = FindNewPrimaryIndex(*change.definition)->id;
    TL_ASSIGN_OR_RETURN(
        const MoveHistory::Records copies,
        moves_.ReadRecords(MakeMoveRecordPrefix(index_id), former_rows, transaction));
    Entries targets(rows.size());
    for (size_t i = 0; i < rows.size(); ++i) {
      targets[i] = copies[i] ? StoredEntry{copies[i]->target_partition, copies[i]->target_key}
                             : StoredEntry{rows[i].partition, rows[i].key};
    }
    Entries repaired_keys;
    for (const StoredEntry& target : targets) {
      repaired_keys.push_back(
          {target.partition, execution::KeyChangeRecordKey{target.partition, target.key}.Encode(
                                 index_id, execution::KeyChangeRecordKind::kRepairedKey)});
    }
    TL_ASSIGN_OR_RETURN(const Values repairs, transaction.ReadValues(repaired_keys));
    std::vector<size_t> indexes;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (!repairs[i] && change.missing_partitions.contains(targets[i].partition)) {
        indexes.push_back(i);
      }
    }
    return indexes;
  }

  // Copies the former rows that the change has moved to a partition which has lost them.
  Status RepeatKeyRewrite(const KeyRewrite& change, const catalog::Table& next_definition) {
    const IndexCodec former_codec(*change.definition, change.definition->GetPrimaryIndex());
    const catalog::Table target = AddFormerKeyColumns(next_definition, *change.definition);
    const IndexCodec codec(target, target.GetPrimaryIndex());
    const auto copy_rows = [&](const Entries& former_rows,
                               RepairTransaction& transaction) -> Status {
      Entries rows;
      for (const StoredEntry& former : former_rows) {
        TL_ASSIGN_OR_RETURN(rows.emplace_back(), ConvertFormerRow(former_codec, former, codec));
      }
      TL_ASSIGN_OR_RETURN(const std::vector<size_t> lost_indexes,
                          FindLostRows(change, former_rows, rows, transaction));
      Entries sources;
      Entries insertions;
      for (const size_t i : lost_indexes) {
        if (change.missing_partitions.contains(rows[i].partition)) {
          sources.push_back(former_rows[i]);
          insertions.push_back(std::move(rows[i]));
        } else {
          TL_RETURN_IF_ERROR(DisplaceRow(former_rows[i], transaction));
        }
      }
      return InsertFormerRows(former_codec, sources, insertions, transaction);
    };
    return VisitEntries(all_partitions_, former_codec.index().id, copy_rows);
  }

  // Replaces `former_rows` by their new entries `rows`, or displaces them if a key is taken.
  Status InsertFormerRows(const IndexCodec& former_codec, const Entries& former_rows,
                          const Entries& rows, RepairTransaction& transaction) {
    TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(rows));
    std::map<std::pair<PartitionId, std::string>, std::optional<std::string>> values_by_key;
    for (size_t i = 0; i < rows.size(); ++i) {
      // A repeated repair could generate another key for the row.
      transaction.DeleteEntry(former_rows[i]);
      std::optional<std::string>& value =
          values_by_key.try_emplace({rows[i].partition, rows[i].key}, values[i]).first->second;
      if (!value) {
        transaction.PutEntry(rows[i]);
        value = rows[i].value;
        continue;
      }
      // One copy of a reference table stands for all, unless one that lost nothing replaces them.
      if (table_.is_reference &&
          (rows[i].partition != 0 || unrepaired_partitions_ != all_partitions_)) {
        continue;
      }
      TL_ASSIGN_OR_RETURN(const StoredEntry owner,
                          ConvertEntry(former_codec, {.value = *value}, former_codec));
      if (owner.key != former_rows[i].key) {
        TL_RETURN_IF_ERROR(DisplaceRow(former_rows[i], transaction));
      }
    }
    return OkStatus();
  }

  Status UpgradeRows() {
    const auto upgrade = [&](const Entries& rows, RepairTransaction& transaction) -> Status {
      for (const StoredEntry& stored : rows) {
        TL_ASSIGN_OR_RETURN(const StoredEntry unchanged, ConvertEntry(primary_, stored, primary_));
        TL_ASSIGN_OR_RETURN(const Row row, UpgradeRow(stored, primary_));
        const StoredEntry upgraded = EncodeEntry(primary_, row, stored);
        if (upgraded != unchanged) transaction.PutEntry(upgraded);
        has_oversized_key_ |= HasOversizedKey(table_, row);
      }
      return OkStatus();
    };
    return VisitEntries(unrepaired_partitions_, primary_.index().id, upgrade);
  }

  // Returns a partition that has lost nothing, preferably one that serves, or else the one with the
  // most rows. An epoch does not show what an old or damaged disk lacks.
  StatusOr<PartitionId> ChooseReferenceSource() const {
    std::optional<PartitionId> unavailable_id;
    for (const PartitionId id : all_partitions_) {
      if (IsUnrepaired(id)) continue;
      if (IsServing(state_.partitions(static_cast<int>(id)), MakeLeafLookup(state_))) return id;
      unavailable_id = id;
    }
    if (unavailable_id) return *unavailable_id;
    std::vector<uint64_t> row_counts(all_partitions_.size());
    const auto count_rows = [&](const Entries& rows, RepairTransaction&) {
      for (const StoredEntry& row : rows) ++row_counts[row.partition];
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(VisitEntries(all_partitions_, primary_.index().id, count_rows));
    return std::ranges::max(all_partitions_, {}, [&](PartitionId id) {
      return std::pair(row_counts[id], GetUnrepairedEpoch(id));
    });
  }

  Status CopyReferenceRows() {
    TL_ASSIGN_OR_RETURN(const PartitionId source, ChooseReferenceSource());
    const auto relocate = [](Entries entries, PartitionId partition) {
      for (StoredEntry& entry : entries) entry.partition = partition;
      return entries;
    };
    const auto delete_surplus = [&](const Entries& rows, RepairTransaction& transaction) -> Status {
      TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(relocate(rows, source)));
      for (size_t i = 0; i < rows.size(); ++i) {
        if (!values[i]) transaction.DeleteEntry(rows[i]);
      }
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(VisitEntries(unrepaired_partitions_, primary_.index().id, delete_surplus));
    return RunInParallel(environment_.loop, unrepaired_partitions_.size(), kConcurrentRepairCount,
                         [&](size_t index) {
                           const auto copy_rows = [&](const Entries& source_rows,
                                                      RepairTransaction& transaction) -> Status {
                             const Entries rows =
                                 relocate(source_rows, unrepaired_partitions_[index]);
                             TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(rows));
                             for (size_t i = 0; i < rows.size(); ++i) {
                               if (values[i] != rows[i].value) transaction.PutEntry(rows[i]);
                             }
                             return OkStatus();
                           };
                           return VisitEntries({&source, 1}, primary_.index().id, copy_rows);
                         });
  }

  std::span<const PartitionId> GetAffectedPartitions(const Index& index) const {
    return index.is_global ? all_partitions_ : unrepaired_partitions_;
  }

  // Returns the counterparts of `sources` in `codec`, and removes each pair that lies only in
  // partitions which have lost nothing.
  StatusOr<Entries> SelectCounterparts(const IndexCodec& source_codec, const IndexCodec& codec,
                                       Entries& sources) const {
    Entries counterparts;
    for (StoredEntry& source : std::exchange(sources, {})) {
      TL_ASSIGN_OR_RETURN(StoredEntry counterpart, ConvertEntry(source_codec, source, codec));
      if (!IsUnrepaired(source.partition) && !IsUnrepaired(counterpart.partition)) continue;
      sources.push_back(std::move(source));
      counterparts.push_back(std::move(counterpart));
    }
    return counterparts;
  }

  Status RebuildFulltextIndex(const IndexCodec& codec) {
    const auto delete_entries = [](const Entries& entries, RepairTransaction& transaction) {
      for (const StoredEntry& entry : entries) transaction.DeleteEntry(entry);
      return OkStatus();
    };
    TL_RETURN_IF_ERROR(VisitEntries(unrepaired_partitions_, codec.index().id, delete_entries));
    const auto add_entries = [&](const Entries& rows, RepairTransaction& transaction) -> Status {
      Row row;
      for (const StoredEntry& source : rows) {
        TL_RETURN_IF_ERROR(primary_.DecodeValue(source.value, &row));
        StoredEntry entry{source.partition};
        codec.EncodeValue(row, &entry.value);
        codec.VisitKeys(row, &entry.key, [&] { transaction.PutEntry(entry); });
      }
      return OkStatus();
    };
    return VisitEntries(unrepaired_partitions_, primary_.index().id, add_entries);
  }

  Status DeleteObsoleteEntries(const IndexCodec& codec) {
    const auto delete_entries = [&](Entries entries, RepairTransaction& transaction) -> Status {
      TL_ASSIGN_OR_RETURN(Entries rows, SelectCounterparts(codec, primary_, entries));
      TL_ASSIGN_OR_RETURN(Values values, transaction.ReadValues(rows));
      TL_ASSIGN_OR_RETURN(const Values locked_values, transaction.ReadValues(entries));
      for (size_t i = 0; i < rows.size(); ++i) {
        if (locked_values[i] != entries[i].value) continue;
        if (values[i]) {
          rows[i].value = *std::move(values[i]);
          TL_ASSIGN_OR_RETURN(const StoredEntry expected, ConvertEntry(primary_, rows[i], codec));
          if (expected == entries[i]) continue;
        }
        transaction.DeleteEntry(entries[i]);
      }
      return OkStatus();
    };
    return VisitEntries(GetAffectedPartitions(codec.index()), codec.index().id, delete_entries);
  }

  Status AddMissingEntries(const IndexCodec& codec) {
    const auto add_entries = [&](Entries rows, RepairTransaction& transaction) -> Status {
      TL_ASSIGN_OR_RETURN(const Entries entries, SelectCounterparts(primary_, codec, rows));
      TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(entries));
      std::map<std::string, std::optional<std::string>> values_by_key;
      for (size_t i = 0; i < rows.size(); ++i) {
        std::optional<std::string>& value =
            values_by_key.try_emplace(entries[i].key, values[i]).first->second;
        if (value == entries[i].value) continue;
        if (value) {
          TL_ASSIGN_OR_RETURN(
              const bool is_key_free,
              ResolveDuplicate(codec, rows[i], {entries[i].partition, entries[i].key, *value},
                               transaction));
          if (!is_key_free) continue;
        }
        transaction.PutEntry(entries[i]);
        value = entries[i].value;
      }
      return OkStatus();
    };
    return VisitEntries(GetAffectedPartitions(codec.index()), primary_.index().id, add_entries);
  }

  // `row` has the unique key of `other_entry`. Returns whether that entry's row is deleted.
  StatusOr<bool> ResolveDuplicate(const IndexCodec& codec, const StoredEntry& row,
                                  const StoredEntry& other_entry, RepairTransaction& transaction) {
    if (!codec.index().is_hidden) {
      violated_index_ids_.insert(codec.index().id);
      return false;
    }
    // An unrepaired partition has lost the write that freed the key.
    TL_ASSIGN_OR_RETURN(const StoredEntry other_row, ConvertEntry(codec, other_entry, primary_));
    StoredEntry displaced = IsUnrepaired(row.partition) ? row : other_row;
    TL_ASSIGN_OR_RETURN(Values values, transaction.ReadValues({&displaced, 1}));
    if (values[0]) {
      displaced.value = *std::move(values[0]);
      TL_RETURN_IF_ERROR(DisplaceRow(displaced, transaction));
      transaction.DeleteEntry(displaced);
    }
    return !IsUnrepaired(row.partition);
  }

  // Copies `source`, a present or former row, to the side table.
  Status DisplaceRow(const StoredEntry& source, RepairTransaction& transaction) {
    if (exception_table_ == nullptr) {
      TL_ASSIGN_OR_RETURN(exception_table_, FindOrCreateExceptionTable(store_, table_));
    }
    TL_ASSIGN_OR_RETURN(const Row row,
                        upgrader_.UpgradeRow(source.value, primary_, GenerateNoNumber));
    transaction.PutEntry(
        EncodeConflictingRow(table_, *exception_table_, row, source, all_partitions_.size()));
    return OkStatus();
  }

  // Returns whether rows may have moved in the interval of `loss` without records, or with expired
  // ones.
  StatusOr<bool> LacksKeyChangeRecords(const LossSummary& loss) const {
    TL_ASSIGN_OR_RETURN(const uint64_t counter, client_.ReadLocalMapCounter(primary_.index().id));
    if (counter == 0 || counter >= access::kHasUnrecordedMoves) return counter != 0;
    bool has_expired_records = false;
    const auto test_expiry = [&](const Entries& marks, RepairTransaction&) -> Status {
      for (const StoredEntry& mark : marks) {
        TL_ASSIGN_OR_RETURN(const auto record, execution::KeyChangeRecord::Decode(mark.value));
        has_expired_records |= std::cmp_greater(record.timestamp, loss.begin_microseconds);
      }
      return OkStatus();
    };
    const std::string key = execution::MakeKeyChangePrefix();
    TL_RETURN_IF_ERROR(VisitRange(all_partitions_, {key, key + '\0'}, test_expiry));
    return has_expired_records;
  }

  // Returns whether a stale disk image has missed a rewrite whose former rows are deleted.
  bool LacksFormerRows() const {
    return std::ranges::any_of(key_rewrites_, [this](const KeyRewrite& change) {
      return change.has_reached_all_copies && !change.missing_partitions.empty() &&
             change.missing_partitions.size() < all_partitions_.size() && !table_.is_reference &&
             FindNewPrimaryIndex(*change.definition)->shadow->shard_key !=
                 change.definition->shard_key;
    });
  }

  // Returns whether two pairs have lost a rewrite. Each can have held the other's move records.
  bool MayLackMoveRecords() const {
    return std::ranges::any_of(key_rewrites_, [this](const KeyRewrite& change) {
      if (change.missing_partitions.empty() || table_.is_reference) return false;
      std::set<NodeId> lost_leaf_ids;
      for (const Rewrite::StalePartition& stale : change.rewrite->stale_partitions()) {
        if (state_.partitions(static_cast<int>(stale.id())).loss_epoch() > stale.epoch()) {
          lost_leaf_ids.insert(stale.primary_node_id());
        }
      }
      return lost_leaf_ids.size() > 1 || lost_leaf_ids.contains(0);
    });
  }

  StatusOr<std::vector<std::string>> ListWarnings() {
    std::vector<std::string> warnings;
    // An earlier attempt may have filled it.
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, store_.GetSnapshot());
    if (const catalog::TablePointer exception_table =
            FindExceptionTable(*snapshot->catalog, table_)) {
      warnings.push_back(fmt::format(
          "Older rows of table '{0}.{1}' repeat its primary key, and are now in '{0}.{2}'",
          table_.database, table_.name, exception_table->name));
    }
    if (LacksFormerRows()) {
      warnings.push_back(
          fmt::format("Table '{}.{}' lacks the rows that ALTER TABLE has moved to an old disk's "
                      "partitions; copy them from a backup",
                      table_.database, table_.name));
    }
    if (has_oversized_key_) {
      warnings.push_back(fmt::format(
          "Older rows of table '{}.{}' have keys that exceed their columns' types; widen those",
          table_.database, table_.name));
    }
    return warnings;
  }

  const io::Environment& environment_;
  access::DataClient& client_;
  const topology::ControlClient& control_;
  CatalogStore& store_;
  const topology::ClusterState& state_;
  const catalog::Table& table_;
  size_t& large_scan_count_;
  const absl::FunctionRef<Status()> check_cancellation_;
  const IndexCodec primary_;
  std::vector<PartitionId> all_partitions_;
  std::vector<PartitionId> unrepaired_partitions_;

  MoveHistory moves_{state_};
  RowUpgrader upgrader_;
  // Oldest first. Each builds the primary index of the next, and the last that of the table.
  std::vector<KeyRewrite> key_rewrites_;
  // Former primary indexes that an unrepaired partition may still have. No later repair may read
  // them.
  std::vector<KeyRange> obsolete_ranges_;
  std::map<catalog::ColumnId, Numbering> numberings_;
  std::set<StorageId> violated_index_ids_;
  catalog::TablePointer exception_table_;
  bool has_oversized_key_ = false;
};

}  // namespace

bool AreAllPartitionsServing(const topology::ClusterState& state) {
  return std::ranges::all_of(state.partitions(), [&](const topology::Partition& partition) {
    return IsServing(partition, MakeLeafLookup(state));
  });
}

StatusOr<RepairResult> RepairTable(const Resources& resources, CatalogStore& store,
                                   const topology::ClusterState& state, const JobMap& jobs,
                                   const LossSummary& loss, const catalog::Table& table,
                                   size_t* large_scan_count,
                                   absl::FunctionRef<Status()> check_cancellation) {
  return TableRepair(resources, store, state, table, large_scan_count, check_cancellation)
      .Run(jobs, loss);
}

}  // namespace twinleaf::ddl
