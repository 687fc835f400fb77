#include "ddl/recovery/reported_tables.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string_view>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/recovery/data_loss_report.h"
#include "ddl/recovery/rewrite_history.h"
#include "execution/recovery/key_change_record.h"

namespace twinleaf::ddl {
namespace {

using access::ReportedBranch;
using execution::KeyChangeRecordKind;
using execution::MakeKeyChangePrefix;
using execution::MakeKeyPrefix;

// A change of keys publishes its new primary index this many versions after the definition of its
// rewrite, depending on its optional steps. See transition.cc.
constexpr uint64_t kMinCutoverDistance = 4;
constexpr uint64_t kMaxCutoverDistance = 6;
// Between a commit's time and the master's clock.
constexpr Duration kMaxClockSkew = std::chrono::minutes(10);

// Returns whether the row at `key` may have moved from or to another partition. `record_keys` are
// those of the key change records of its branch. Both sides of a move get the same result.
bool MayHaveChangedPartition(const std::set<std::string_view>& record_keys,
                             catalog::StorageId index_id, PartitionId partition,
                             std::string_view key) {
  if (record_keys.empty()) return false;
  const std::string prefix = MakeKeyChangePrefix(index_id, KeyChangeRecordKind::kMove);
  const auto move = record_keys.lower_bound(prefix);
  return move != record_keys.end() && move->starts_with(prefix) &&
         record_keys.contains(execution::KeyChangeRecordKey{partition, key}.Encode(
             index_id, KeyChangeRecordKind::kKeyState));
}

}  // namespace

StatusOr<ReportedTables> ReportedTables::Create(const CatalogSnapshot& snapshot,
                                                std::optional<PartitionId> reference_partition,
                                                const io::Environment& environment) {
  ReportedTables tables;
  tables.reference_partition_ = reference_partition;
  std::map<TableId, std::shared_ptr<TableHistory>> histories;
  for (const auto& [id, table] : snapshot.catalog->tables()) {
    if (table->database == kRecoveryDatabase) continue;
    histories[id] = std::make_shared<TableHistory>();
    histories[id]->table = table;
    histories[id]->has_foreign_keys =
        !table->foreign_keys.empty() || !snapshot.catalog->GetReferencingKeys(*table).empty();
    tables.indexes_by_key_prefix_[MakeKeyPrefix(table->GetPrimaryIndex().id)] = {histories[id],
                                                                                 table};
  }
  std::vector<const Job*> jobs;
  for (const auto& [id, job] : snapshot.jobs) {
    if (!job.has_rewrite() || IsReversible(job) || !histories.contains(job.table_id())) continue;
    jobs.push_back(&job);
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                        catalog::DecodeTable(job.rewrite().definition()));
    TableHistory& history = *histories[job.table_id()];
    // One table must not keep the transactions of all others from being decided.
    if (!history.AddRewrite(job.rewrite(), definition, environment).ok()) {
      history.min_column_count = definition->next_column_id;
    }
  }
  for (; !jobs.empty(); jobs.pop_back()) TL_RETURN_IF_ERROR(tables.AddFormerIndex(*jobs.back()));
  return tables;
}

// A transaction can have been cut before `job` gave its table another primary index.
Status ReportedTables::AddFormerIndex(const Job& job) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer definition,
                      catalog::DecodeTable(job.rewrite().definition()));
  const catalog::Index* new_index = FindNewPrimaryIndex(*definition);
  if (new_index == nullptr) return OkStatus();
  const auto entry = indexes_by_key_prefix_.find(MakeKeyPrefix(new_index->id));
  // The rows have been replaced since, as by TRUNCATE.
  if (entry == indexes_by_key_prefix_.end()) return OkStatus();
  RowIndex& successor = entry->second;
  successor.min_version = definition->version + kMaxCutoverDistance;
  successor.min_commit_time =
      HasEnded(job)
          ? WallTime(std::chrono::microseconds(job.end_time_microseconds())) + kMaxClockSkew
          : WallTime::max();
  const catalog::Table& table = *successor.history->table;
  const auto former = std::make_shared<catalog::Table>(*definition);
  for (catalog::Column& column : former->columns) {
    if (const auto position = table.FindColumnById(column.id)) {
      column.name = table.columns[*position].name;
    }
  }
  indexes_by_key_prefix_[MakeKeyPrefix(former->GetPrimaryIndex().id)] = {
      .history = successor.history,
      .definition = former,
      .max_version = definition->version + kMinCutoverDistance - 1};
  return OkStatus();
}

std::vector<std::string> ReportedTables::ListKeyPrefixes() const {
  std::vector<std::string> prefixes;
  prefixes.reserve(indexes_by_key_prefix_.size() + 1);
  for (const auto& [prefix, index] : indexes_by_key_prefix_) prefixes.push_back(prefix);
  if (!prefixes.empty()) prefixes.push_back(MakeKeyChangePrefix());
  std::ranges::sort(prefixes);
  return prefixes;
}

bool ReportedTables::HasChanges(const ReportedBranch& branch) const {
  return std::ranges::any_of(branch.writes, [&](const ReportedBranch::Write& write) {
    return FindIndex(branch.partition, write.key) != nullptr;
  });
}

std::vector<ReportedChange> ReportedTables::ListChanges(const ReportedBranch& branch) {
  const std::string record_prefix = MakeKeyChangePrefix();
  std::set<std::string_view> record_keys;
  for (const ReportedBranch::Write& write : branch.writes) {
    if (write.key.starts_with(record_prefix)) record_keys.insert(write.key);
  }
  std::vector<ReportedChange> changes;
  for (const ReportedBranch::Write& write : branch.writes) {
    const RowIndex* index = FindIndex(branch.partition, write.key);
    if (index == nullptr) continue;
    TableHistory& history = *index->history;
    // The records of a row can be in another fragment.
    const bool is_move =
        branch.has_key_changes ||
        MayHaveChangedPartition(record_keys, index->definition->GetPrimaryIndex().id,
                                branch.partition, write.key);
    changes.push_back({&write, history.table.get(), index->definition.get(),
                       history.DecodeRow(write.value), history.DecodeRow(write.previous_value),
                       index->WasPrimaryFor(branch) && !is_move, history.has_foreign_keys});
  }
  return changes;
}

const ReportedTables::RowIndex* ReportedTables::FindIndex(PartitionId partition,
                                                          const std::string& key) const {
  const auto next = indexes_by_key_prefix_.upper_bound(key);
  if (next == indexes_by_key_prefix_.begin()) return nullptr;
  const auto& [prefix, index] = *std::prev(next);
  const bool is_further_copy = index.definition->is_reference && partition != reference_partition_;
  return key.starts_with(prefix) && !is_further_copy ? &index : nullptr;
}

bool ReportedTables::RowIndex::WasPrimaryFor(const ReportedBranch& branch) const {
  const auto version = branch.table_versions.find(definition->id);
  if (version == branch.table_versions.end()) {
    return max_version == UINT64_MAX && branch.commit_time >= min_commit_time;
  }
  return min_version <= version->second && version->second <= max_version;
}

Status ReportedTables::TableHistory::AddRewrite(const Rewrite& rewrite,
                                                const catalog::TablePointer& definition,
                                                const io::Environment& environment) {
  if (rewrite.task().column_ids().empty()) return OkStatus();
  for (const catalog::ColumnId id : rewrite.task().column_ids()) {
    const catalog::Column& column = definition->columns[*definition->FindColumnById(id)];
    if (!column.generation_expression) continue;
    TL_ASSIGN_OR_RETURN(const expression::ExpressionPtr value,
                        BindStoredExpression(*column.generation_expression, *definition));
    if (value->HasAny(expression::kVolatile)) {
      min_column_count = std::max<size_t>(min_column_count, id + 1);
    }
  }
  return upgrader.AddRewrite(rewrite, definition, environment);
}

std::optional<Row> ReportedTables::TableHistory::DecodeRow(
    const std::optional<std::string>& value) {
  if (!value || value->empty() || execution::CountStoredColumns(*value) < min_column_count) {
    return std::nullopt;
  }
  const auto refuse_number = [](const catalog::Column& column) -> StatusOr<Value> {
    return MakeError(errors::kUnsupported, "the generated value of '{}' is unknown", column.name);
  };
  StatusOr<Row> row = upgrader.UpgradeRow(
      *value, execution::IndexCodec(*table, table->GetPrimaryIndex()), refuse_number);
  return row.ok() ? std::optional(*std::move(row)) : std::nullopt;
}

}  // namespace twinleaf::ddl
