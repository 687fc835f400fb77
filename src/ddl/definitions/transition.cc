#include "ddl/definitions/transition.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/revalidation.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/jobs/sorted_index_build.h"
#include "ddl/names.h"
#include "execution/write/transitional_columns.h"
#include "sql/formatter.h"
#include "sql/parser.h"

namespace twinleaf::ddl {
namespace {

using catalog::Column;
using catalog::GenerationMode;
using catalog::Index;
using catalog::SchemaState;
using catalog::Table;

bool IsPlainInteger(const DataType& type) {
  return type.id >= TypeId::kTinyInt && type.id <= TypeId::kBigInt;
}

std::string FormatRangeCondition(const std::string& column, const DataType& type) {
  const int bit_count = 8 * (static_cast<int>(type.id) - static_cast<int>(TypeId::kTinyInt) + 1);
  const int64_t minimum = type.is_unsigned ? 0 : -(int64_t{1} << (bit_count - 1));
  return fmt::format("{} between {} and {}", column, minimum,
                     minimum + (int64_t{1} << bit_count) - 1);
}

bool CanChangeTextInPlace(const std::string& name, const DataType& old_type,
                          const DataType& new_type, std::vector<RowCondition>& conditions) {
  // CHAR removes trailing spaces, and BINARY pads with zeros.
  const bool changes_padding =
      new_type.id == TypeId::kChar && (old_type.id != TypeId::kChar || new_type.IsBinaryString());
  if (old_type.collation != new_type.collation || changes_padding) return false;
  const bool counts_bytes = new_type.id == TypeId::kText;
  const uint64_t bytes_per_unit = counts_bytes && old_type.id != TypeId::kText
                                      ? GetCollationInfo(old_type.collation).max_bytes_per_character
                                      : 1;
  if (old_type.length * bytes_per_unit > new_type.length) {
    conditions.push_back({fmt::format("length of {} ", name),
                          fmt::format("{}({}) <= {}", counts_bytes ? "length" : "char_length",
                                      sql::QuoteIdentifier(name), new_type.length),
                          MakeError(errors::kDataTooLong, "Data too long for column '{}'", name)});
  }
  return true;
}

// Returns the conditions under which a statement that was planned for `old_type` reads the values
// of `column`, which has the same stored form, correctly.
std::vector<std::string> ListReadableConditions(const DataType& old_type, const Column& column) {
  const std::string name = sql::QuoteIdentifier(column.name);
  const DataType& type = column.type;
  std::vector<std::string> conditions;
  if (type.nullable && !old_type.nullable) conditions.push_back(name + " is not null");
  if (IsPlainInteger(type) && type.id > old_type.id) {
    conditions.push_back(FormatRangeCondition(name, old_type));
  } else if (type.HasMembers() && type.members->size() > old_type.members->size()) {
    const size_t count = old_type.members->size();
    conditions.push_back(fmt::format(
        "{} + 0 <= {}", name, type.id == TypeId::kEnum ? count : (uint64_t{1} << count) - 1));
  } else if (type.IsTemporal() && type.scale > old_type.scale) {
    conditions.push_back(fmt::format("microsecond({}) % 1e{} = 0", name, 6 - old_type.scale));
  }
  return conditions;
}

// Returns a condition that is false at least if `column` has its default.
std::string FormatNondefaultCondition(const Column& column) {
  const std::string name = sql::QuoteIdentifier(column.name);
  if (!column.default_expression) return name + " is not null";
  const StatusOr<sql::ExpressionPointer> value = sql::ParseExpression(*column.default_expression);
  const bool is_comparable = value.ok() && (*value)->kind == sql::Expression::Kind::kLiteral &&
                             (IsPlainInteger(column.type) || column.type.IsString());
  return is_comparable ? fmt::format("not ({} <=> {})", name, *column.default_expression) : "false";
}

bool HasIndex(const Table& table, catalog::StorageId id) {
  return std::ranges::count(table.indexes, id, &Index::id) != 0;
}

// Returns the indexes that `table` has and `other` lacks.
std::vector<Index> SubtractIndexes(const Table& table, const Table& other) {
  std::vector<Index> indexes = table.indexes;
  std::erase_if(indexes, [&](const Index& index) { return HasIndex(other, index.id); });
  return indexes;
}

bool HaveSamePrimaryIndex(const Table& left, const Table& right) {
  return left.GetPrimaryIndex().id == right.GetPrimaryIndex().id;
}

// Returns `base` with the columns and indexes that only `other` has as hidden parts.
Table MergeHiddenParts(const Table& base, const Table& other, SchemaState index_state) {
  Table merged = base;
  merged.next_column_id = std::max(base.next_column_id, other.next_column_id);
  for (const Column& column : other.columns) {
    if (base.FindColumnById(column.id).has_value()) continue;
    merged.columns.push_back({.id = column.id,
                              .name = MakeInternalName(column.name),
                              .type = column.type,
                              .is_hidden = true,
                              .initial_value = column.initial_value});
  }
  const auto translate = [&](uint32_t& position) {
    position = *merged.FindColumnById(other.columns[position].id);
  };
  catalog::ShadowLayout layout{.primary_key = other.GetPrimaryIndex().columns,
                               .shard_key = other.shard_key};
  std::ranges::for_each(layout.primary_key, translate, &catalog::IndexColumn::position);
  std::ranges::for_each(layout.shard_key, translate);
  for (Index index : SubtractIndexes(other, base)) {
    std::ranges::for_each(index.columns, translate, &catalog::IndexColumn::position);
    if (!HaveSamePrimaryIndex(base, other)) {
      layout.stores_rows = index.id == other.GetPrimaryIndex().id;
      layout.is_global = std::exchange(index.is_global, !base.is_reference);
      index.shadow = layout;
    }
    index.is_hidden = true;
    index.state = index_state;
    merged.indexes.push_back(std::move(index));
  }
  return merged;
}

Column& GetColumn(Table& table, catalog::ColumnId id) {
  return table.columns[*table.FindColumnById(id)];
}

// Rewrites an expression of `definition` for the column names of `merged`.
StatusOr<std::string> TranslateExpression(const std::string& text, const Table& definition,
                                          Table& merged) {
  return RenameColumns(text, [&](const std::string& name) {
    return GetColumn(merged, definition.columns[*definition.FindColumn(name)].id).name;
  });
}

// Makes writers compute the generated columns of `definition` that `merged` has as hidden parts.
Status MaintainGeneratedColumns(const Table& definition, Table& merged) {
  for (const Column& column : definition.columns) {
    if (!column.IsGenerated() || GetColumn(merged, column.id).IsGenerated()) continue;
    TL_ASSIGN_OR_RETURN(const std::string value,
                        TranslateExpression(*column.default_expression, definition, merged));
    Column& hidden = GetColumn(merged, column.id);
    // Without parentheses, a copy of a column would count as its conversion.
    hidden.generation_expression = "(" + value + ")";
    hidden.generation_mode = GenerationMode::kEveryWrite;
  }
  return OkStatus();
}

void AddObsoleteStorage(const Table& discarded, const Table& kept, TableChange& change) {
  const std::vector<catalog::StorageId> kept_ids = kept.GetStorageIds();
  for (const catalog::StorageId id : discarded.GetStorageIds()) {
    if (std::ranges::count(kept_ids, id) == 0) change.add_obsolete_storage_ids(id);
  }
}

RowTask& AddTask(RowTask::Kind kind, const std::string& name, Step& step) {
  RowTask& task = *step.add_tasks();
  task.set_kind(kind);
  task.set_name(name);
  return task;
}

// Adds a step that fails with `failure` if the table has a row.
Step& AddEmptinessCheck(const Status& failure, Job& job) {
  Step& step = *job.add_steps();
  step.set_is_reversible(true);
  AddTask(RowTask::REQUIRE_EMPTY, "", step).set_failure(EncodeStatus(failure));
  return step;
}

catalog::ChangeSettings MakeChangeSettings(const TableTransition& transition,
                                           ChangeBuilder& builder) {
  const SessionContext& session = builder.session();
  const bool is_strict = session.plan_settings.is_strict;
  return {session.time_zone,
          builder.evaluation().statement_time,
          is_strict && !session.allow_zero_dates,
          is_strict && !session.allow_zero_date_parts,
          transition.adjusts_invalid_values,
          session.active_version >= cluster_version::kSafetyFixes};
}

// The versions, of which those that would change nothing are skipped:
//   1. The old definition, with new columns hidden and new indexes delete-only. Rows are rewritten.
//   2. New indexes and constraints are write-only. They are backfilled and validated.
//      With a binary log, a further version freezes the added defaults that read columns.
//      With a new primary key, a further version adds the table lock.
//   3. The new definition, with old columns hidden and old indexes write-only. No way back.
//   4. Old unique indexes are delete-only.
//   5. The new definition. Old indexes are deleted.
class TransitionPlanner {
 public:
  TransitionPlanner(const TableTransition& transition, ChangeBuilder& builder)
      : transition_(transition),
        old_(*transition.old_table),
        new_(transition.new_table),
        builder_(builder),
        job_(builder.job()),
        settings_(MakeChangeSettings(transition, builder)),
        revalidation_(PlanRevalidation(transition, builder.catalog(),
                                       builder.session().foreign_key_checks)) {}

  Status Plan() {
    if (!transition_.failure_unless_empty.ok())
      AddEmptinessCheck(transition_.failure_unless_empty, job_);
    AddNumberingStartStep();
    TL_RETURN_IF_ERROR(AddPreparationStep());
    TL_RETURN_IF_ERROR(AddValidationStep());
    TL_RETURN_IF_ERROR(AddStableDefaultStep());
    TL_RETURN_IF_ERROR(AddViewRetirementStep());
    TL_RETURN_IF_ERROR(AddLockStep());
    AddRollbackSteps();
    TL_RETURN_IF_ERROR(AddPublicationSteps());
    PlanSortedIndexBuild(old_, builder_);
    return OkStatus();
  }

 private:
  // These two require that the new definition has an AUTO_INCREMENT column.
  const Column& GetNewIdColumn() const { return new_.columns[*new_.FindAutoIncrementColumn()]; }

  RowTask& AddTaskOfNewSequence(RowTask::Kind kind, const std::string& name, Step& step) const {
    RowTask& task = AddTask(kind, name, step);
    task.set_storage_id(GetNewIdColumn().sequence_id);
    task.set_sequence_mode(static_cast<uint32_t>(GetNewIdColumn().sequence_mode));
    return task;
  }

  void MarkReplacedDefaults(Table& merged) const {
    const auto add_check = [&](std::string condition) {
      merged.checks.push_back({std::string(execution::kReplacedDefaultCheckName),
                               std::move(condition), true, SchemaState::kWriteOnly});
    };
    for (const Column& column : new_.columns) {
      const auto source = transition_.converted_columns.find(column.id);
      const std::optional<uint32_t> position = old_.FindColumnById(
          source == transition_.converted_columns.end() ? column.id : source->second);
      if (!position || column.IsGenerated()) continue;
      const Column& old_column = old_.columns[*position];
      if (old_column.default_expression != column.default_expression)
        add_check(FormatNondefaultCondition(old_column));
      if (old_column.sequence_id == 0 && column.sequence_id != 0)
        add_check(sql::QuoteIdentifier(old_column.name) + " is not null");
    }
  }

  // Returns `table` with its columns in the order in which writers and the job compute
  // them. A conversion reads an old column, a default any but the later computed ones, and a
  // generated column any but the later generated ones.
  Table SortForEvaluation(Table table) const {
    std::vector<Column> columns = table.columns;
    std::ranges::stable_sort(columns, {}, [this](const Column& column) {
      return std::pair(column.IsGenerated(),
                       !column.IsGenerated() && transition_.computed_columns.contains(column.id));
    });
    ReplaceColumns(std::move(columns), table);
    return table;
  }

  // A replica computes an added default from the row as it is at the publication. So until then,
  // each write computes such a `column` again.
  bool FollowsInputs(const Column& column) const {
    if (!builder_.snapshot().has_binary_log || !transition_.computed_columns.contains(column.id) ||
        column.IsGenerated() || !column.HasExpressionDefault()) {
      return false;
    }
    const auto value = BindStoredExpression(*column.default_expression, new_);
    return value.ok() && (*value)->HasAny(expression::kUsesColumns);
  }

  StatusOr<Table> MergeNewParts(SchemaState index_state) const {
    Table merged = MergeHiddenParts(old_, SortForEvaluation(new_), index_state);
    merged.change_settings = settings_;
    MarkReplacedDefaults(merged);
    for (const auto& [new_id, old_id] : transition_.converted_columns) {
      Column& hidden = GetColumn(merged, new_id);
      hidden.generation_expression = sql::QuoteIdentifier(GetColumn(merged, old_id).name);
      const Column& column = new_.columns[*new_.FindColumnById(new_id)];
      if (IsDefaultChecked(new_, column)) hidden.default_expression = column.default_expression;
    }
    if (const std::optional<RowNumbering>& numbering = transition_.numbering) {
      GetColumn(merged, numbering->column_id).sequence_id = numbering->sequence_id;
      GetColumn(merged, numbering->column_id).sequence_mode = GetNewIdColumn().sequence_mode;
      merged.auto_increment_start = new_.auto_increment_start;
      LimitExplicitValues(merged);
    }
    for (const catalog::ColumnId id : transition_.computed_columns) {
      const Column& column = new_.columns[*new_.FindColumnById(id)];
      Column& hidden = GetColumn(merged, id);
      if (column.IsGenerated()) continue;
      hidden.sequence_id = column.sequence_id;
      hidden.sequence_mode = column.sequence_mode;
      if (column.sequence_id != 0) {
        if (!column.is_hidden) merged.auto_increment_start = new_.auto_increment_start;
        continue;
      }
      TL_ASSIGN_OR_RETURN(const std::string value,
                          TranslateExpression(*column.default_expression, new_, merged));
      if (FollowsInputs(column)) {
        hidden.generation_expression = "(" + value + ")";
        continue;
      }
      hidden.generation_expression =
          fmt::format("coalesce({}, {})", sql::QuoteIdentifier(hidden.name), value);
      // During the rewrite, an update can move a row to a key that the rewrite has passed.
      if (index_state != SchemaState::kDeleteOnly)
        hidden.generation_mode = GenerationMode::kInsertion;
    }
    TL_RETURN_IF_ERROR(MaintainGeneratedColumns(new_, merged));
    return merged;
  }

  bool IsNumbered(catalog::ColumnId id) const {
    return transition_.numbering && transition_.numbering->column_id == id;
  }

  // Requires `transition_.numbering`.
  void LimitExplicitValues(Table& table) const {
    const RowNumbering& numbering = *transition_.numbering;
    if (!numbering.max_explicit_value) return;
    const Column& column = GetColumn(table, transition_.converted_columns.at(numbering.column_id));
    table.checks.push_back(
        {std::string(catalog::kTransitionCheckName),
         fmt::format("cast({} as decimal(65)) <= {}", sql::QuoteIdentifier(column.name),
                     *numbering.max_explicit_value),
         true, SchemaState::kWriteOnly});
  }

  void AddNumberingStartStep() {
    const std::optional<RowNumbering>& numbering = transition_.numbering;
    if (!numbering || !numbering->max_explicit_value) return;
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    Table limited = old_;
    LimitExplicitValues(limited);
    AddDefinition(limited, step);
    RowTask& task = AddTaskOfNewSequence(RowTask::ADVANCE_SEQUENCE, "", step);
    task.add_column_ids(transition_.converted_columns.at(numbering->column_id));
  }

  void AddRowSharingEndStep() {
    Table unshared = old_;
    if (transition_.numbering) LimitExplicitValues(unshared);
    unshared.checks.push_back(
        {std::string(execution::kUnsharedRowsCheckName), "true", true, SchemaState::kWriteOnly});
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    AddDefinition(unshared, step);
  }

  Status AddPreparationStep() {
    TL_ASSIGN_OR_RETURN(Table merged, MergeNewParts(SchemaState::kDeleteOnly));
    if (merged.columns.size() == old_.columns.size() &&
        merged.indexes.size() == old_.indexes.size()) {
      return OkStatus();
    }
    // A shadow's entry is deleted only if it equals the encoding of the row. So the old primary
    // index must not keep rows in the encoding of an earlier definition.
    const bool rewrites_rows = !transition_.converted_columns.empty() ||
                               !transition_.computed_columns.empty() ||
                               !HaveSamePrimaryIndex(old_, new_);
    if (rewrites_rows) AddRowSharingEndStep();
    // The repair after FORCE derives the version of the index build from the one before this step.
    merged.version += std::ranges::count_if(
        job_.steps(), [](const Step& earlier) { return !earlier.tables().empty(); });
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    AddDefinition(merged, step);
    if (!rewrites_rows) return OkStatus();
    RowTask& task = AddTask(RowTask::REWRITE_ROWS, "", step);
    for (const Column& column : merged.columns) {
      if (transition_.converted_columns.contains(column.id) ||
          transition_.computed_columns.contains(column.id)) {
        task.add_column_ids(column.id);
      }
    }
    task.set_computes_shard_key(std::ranges::any_of(new_.shard_key, [this](uint32_t position) {
      const catalog::ColumnId id = new_.columns[position].id;
      return transition_.computed_columns.contains(id) || IsNumbered(id);
    }));
    return OkStatus();
  }

  Status AddChecks(Table& merged, Step& step) const {
    std::vector<RowCondition> conditions = transition_.conditions;
    std::ranges::copy(revalidation_.key_conditions, std::back_inserter(conditions));
    for (const size_t index : revalidation_.check_indexes) {
      const catalog::CheckConstraint& check = new_.checks[index];
      TL_ASSIGN_OR_RETURN(std::string expression,
                          TranslateExpression(check.expression, new_, merged));
      conditions.push_back(
          {check.name, std::move(expression),
           MakeError(errors::kCheckViolated, "Check constraint '{}' is violated.", check.name)});
    }
    for (const Column& column : merged.columns) {
      const bool is_new = transition_.computed_columns.contains(column.id) || IsNumbered(column.id);
      if (!is_new || column.sequence_id == 0) continue;
      conditions.push_back(
          {fmt::format("{}has a value ", column.name),
           fmt::format("coalesce({}, 0) <> 0", sql::QuoteIdentifier(column.name)),
           MakeError(errors::kRetryable,
                     "An update changed the key of a row while the rows were being numbered")});
    }
    for (const RowCondition& condition : conditions) {
      merged.checks.push_back(
          {condition.name, condition.expression, true, SchemaState::kWriteOnly});
      AddTask(RowTask::VALIDATE_CHECK, condition.name, step)
          .set_failure(EncodeStatus(condition.failure));
    }
    return OkStatus();
  }

  // Returns whether an added foreign key references a unique index that the job has to build first.
  bool ReferencesNewIndex() const {
    Table table = new_;
    std::erase_if(table.indexes, [this](const Index& index) { return !HasIndex(old_, index.id); });
    return std::ranges::any_of(new_.foreign_keys, [&](const catalog::ForeignKey& key) {
      return transition_.added_foreign_keys.contains(key.name) && key.References(new_) &&
             !ValidateReference(new_, key, table).ok();
    });
  }

  void AddForeignKeys(Table& merged, Step& step) const {
    if (!builder_.session().foreign_key_checks) return;
    for (const std::string& name : revalidation_.foreign_key_names) {
      AddTask(RowTask::VALIDATE_FOREIGN_KEY, name, step);
    }
    for (const auto& [child_id, name] : revalidation_.referencing_keys) {
      AddTask(RowTask::VALIDATE_FOREIGN_KEY, name, step).set_child_table_id(child_id);
    }
    for (catalog::ForeignKey key : new_.foreign_keys) {
      if (!transition_.added_foreign_keys.contains(key.name)) continue;
      for (uint32_t& position : key.columns) {
        position = *merged.FindColumnById(new_.columns[position].id);
      }
      if (key.References(new_)) {
        for (std::string& name : key.parent_columns) {
          name = GetColumn(merged, new_.columns[*new_.FindColumn(name)].id).name;
        }
      }
      key.state = SchemaState::kWriteOnly;
      if (std::ranges::count(old_.foreign_keys, key.name, &catalog::ForeignKey::name) != 0) {
        key.name =
            MakeInternalName(key.name);  // It replaces a key of that name, which is still enforced.
      }
      AddTask(RowTask::VALIDATE_FOREIGN_KEY, key.name, step);
      merged.foreign_keys.push_back(std::move(key));
    }
  }

  // It runs before the sequence is used, and again for the values that were inserted meanwhile.
  void AddSequenceTask(Step& step) const {
    const std::optional<uint32_t> position = new_.FindAutoIncrementColumn();
    if (!position.has_value() || transition_.restarts_sequence) return;
    const Column& column = new_.columns[*position];
    if (transition_.computed_columns.contains(column.id) ||
        std::ranges::count(old_.columns, column.sequence_id, &Column::sequence_id) != 0) {
      return;
    }
    AddTaskOfNewSequence(RowTask::ADVANCE_SEQUENCE, column.name, step).add_column_ids(column.id);
  }

  Status AddValidationStep() {
    TL_ASSIGN_OR_RETURN(Table merged, MergeNewParts(SchemaState::kWriteOnly));
    Step step;
    step.set_is_reversible(true);
    TL_RETURN_IF_ERROR(AddChecks(merged, step));
    for (const Index& index : SubtractIndexes(new_, old_)) {
      AddTask(RowTask::BUILD_INDEX, index.name, step).set_storage_id(index.id);
    }
    if (ReferencesNewIndex()) {
      AddDefinition(merged, *job_.add_steps() = step);
      step.clear_tasks();
    }
    AddForeignKeys(merged, step);
    AddSequenceTask(step);
    // The first version would replace a NULL that a writer with the new definition has assigned.
    if (!step.tasks().empty() || !transition_.computed_columns.empty()) {
      AddDefinition(merged, step);
      AddParentVersions(step);
      for (const auto& [child_id, name] : revalidation_.referencing_keys)
        AddVersionChange(child_id, step);
      *job_.add_steps() = std::move(step);
    }
    return OkStatus();
  }

  // Definitions with different primary keys have row locks that do not exclude each other, and
  // their writers would lock a row's two entries in opposite orders. Two sequences of one column
  // could generate the same value.
  catalog::PendingCutover GetCutover() const {
    if (!HaveSamePrimaryIndex(old_, new_)) return catalog::PendingCutover::kPrimaryKey;
    return transition_.restarts_sequence ? catalog::PendingCutover::kSequence
                                         : catalog::PendingCutover::kNone;
  }

  StatusOr<Table> CopyLastDefinition() const {
    if (job_.steps().empty() || job_.steps().rbegin()->tables().empty()) return old_;
    TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                        catalog::DecodeTable(job_.steps().rbegin()->tables(0).definition()));
    return *table;
  }

  // The version before the publication must keep a value that a writer with the new definition has
  // assigned, so it refuses an update that FollowsInputs() would apply.
  Status AddStableDefaultStep() {
    std::vector<Column> columns = new_.columns;
    std::erase_if(columns, [this](const Column& column) { return !FollowsInputs(column); });
    if (columns.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(Table table, CopyLastDefinition());
    for (const Column& column : columns)
      GetColumn(table, column.id).generation_mode = GenerationMode::kInsertion;
    table.checks.push_back(
        {std::string(execution::kStableDefaultCheckName), "true", true, SchemaState::kWriteOnly});
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    AddDefinition(table, step);
    return OkStatus();
  }

  // Ends the reads of the materialized views that the new definition does not maintain.
  Status AddViewRetirementStep() {
    if (old_.materialized_views.empty()) return OkStatus();
    TL_ASSIGN_OR_RETURN(Table table, CopyLastDefinition());
    for (catalog::MaterializedView& view : table.materialized_views) {
      view.is_readable =
          std::ranges::count(new_.materialized_views, view.id, &catalog::MaterializedView::id) != 0;
    }
    if (std::ranges::all_of(table.materialized_views, &catalog::MaterializedView::is_readable))
      return OkStatus();
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    AddDefinition(table, step);
    return OkStatus();
  }

  Status AddLockStep() {
    if (GetCutover() == catalog::PendingCutover::kNone) return OkStatus();
    TL_ASSIGN_OR_RETURN(Table lockable, CopyLastDefinition());
    lockable.lock = {.table_id = old_.id, .storage_id = builder_.AllocateId()};
    Step& step = *job_.add_steps();
    step.set_is_reversible(true);
    step.set_ends_under_table_lock(true);
    AddDefinition(lockable, step);
    return OkStatus();
  }

  void AddParentVersions(Step& step) const {
    // A key can start to match its parent. See Catalog::FindParent().
    const auto has_parent = [this](const catalog::ForeignKey& key) {
      return builder_.catalog().FindParent(old_, key) != nullptr;
    };
    if (transition_.added_foreign_keys.empty() &&
        std::ranges::all_of(old_.foreign_keys, has_parent) &&
        old_.foreign_keys.size() == new_.foreign_keys.size()) {
      return;
    }
    builder_.AddParentVersions(old_, step);
    builder_.AddParentVersions(new_, step);
  }

  // Returns `kept` with the parts of `discarded` hidden, and NULL in its columns for new rows.
  static Table MergeDiscardedParts(const Table& kept, const Table& discarded, SchemaState state) {
    Table merged = MergeHiddenParts(kept, discarded, state);
    for (size_t i = kept.columns.size(); i < merged.columns.size(); ++i) {
      merged.columns[i].type.nullable = true;
      merged.columns[i].default_expression = "NULL";
      // A hidden key still identifies the rows of its primary index.
      const Column& column = discarded.columns[*discarded.FindColumnById(merged.columns[i].id)];
      if (column.is_hidden) merged.columns[i].sequence_id = column.sequence_id;
    }
    return merged;
  }

  // An entry that a writer fails to delete would be a false duplicate for one that still adds them.
  static bool NeedsDeleteOnlyStep(const Table& kept, const Table& discarded) {
    return std::ranges::any_of(SubtractIndexes(discarded, kept), &Index::is_unique);
  }

  void AddRollbackSteps() {
    if (job_.steps().empty()) return;
    if (NeedsDeleteOnlyStep(old_, new_)) {
      AddDefinition(MergeDiscardedParts(old_, new_, SchemaState::kDeleteOnly),
                    *job_.add_rollback_steps());
    }
    Table restored = old_;
    restored.next_column_id = new_.next_column_id;
    Step& step = *job_.add_rollback_steps();
    AddObsoleteStorage(new_, old_, AddDefinition(restored, step));
    AddParentVersions(step);
  }

  // Statements with the old definition still run beside `table`.
  void RestrictToReadableValues(Table& table) const {
    for (const Column& column : new_.columns) {
      const std::optional<uint32_t> position = old_.FindColumnById(column.id);
      if (!position.has_value() || column.is_hidden) continue;
      for (std::string& condition : ListReadableConditions(old_.columns[*position].type, column)) {
        table.checks.push_back({std::string(catalog::kTransitionCheckName), std::move(condition),
                                true, SchemaState::kWriteOnly});
      }
    }
  }

  Status AddPublicationSteps() {
    const auto merge_old_parts = [&](SchemaState state) {
      Table merged = MergeDiscardedParts(new_, SortForEvaluation(old_), state);
      for (const auto& [new_id, old_id] : transition_.converted_columns) {
        Column& column = GetColumn(merged, old_id);
        column.generation_expression = sql::QuoteIdentifier(GetColumn(merged, new_id).name);
        column.generation_mode = state == SchemaState::kWriteOnly ? GenerationMode::kExactInverse
                                                                  : GenerationMode::kInverse;
        merged.change_settings = settings_;
      }
      return merged;
    };
    Table merged = merge_old_parts(SchemaState::kWriteOnly);
    TL_RETURN_IF_ERROR(MaintainGeneratedColumns(old_, merged));
    if (std::ranges::any_of(merged.columns, [](const Column& column) {
          return column.generation_expression.has_value();
        }))
      merged.change_settings = settings_;
    RestrictToReadableValues(merged);
    merged.pending_cutover = GetCutover();
    Step* step = job_.add_steps();
    AddSequenceTask(*step);
    if (!step->tasks().empty() && !transition_.numbering &&
        execution::NeedsLeases({new_, *new_.FindAutoIncrementColumn()})) {
      merged.checks.push_back({std::string(execution::kPendingSequenceCheckName), "true", true,
                               SchemaState::kWriteOnly});
    }
    AddDefinition(merged, *step);
    for (const Table& table : transition_.dependent_tables) AddDefinition(table, *step);
    AddParentVersions(*step);
    if (merged.pending_cutover != catalog::PendingCutover::kNone && !step->tasks().empty()) {
      // Writers need all partitions during a switch, so it must not last for a pass over the rows.
      Step* next_step = job_.add_steps();
      next_step->mutable_tasks()->Swap(step->mutable_tasks());
      merged.pending_cutover = catalog::PendingCutover::kNone;
      AddDefinition(merged, *next_step);
    }
    if (transition_.restarts_sequence) {
      AddTaskOfNewSequence(RowTask::RESTART_SEQUENCE, GetNewIdColumn().name, *step);
    }
    if (NeedsDeleteOnlyStep(new_, old_)) {
      AddDefinition(merge_old_parts(SchemaState::kDeleteOnly), *job_.add_steps());
    }
    if (merged.columns.size() != new_.columns.size() ||
        merged.indexes.size() != new_.indexes.size() ||
        merged.checks.size() != new_.checks.size() || transition_.restarts_sequence) {
      step = job_.add_steps();
    }
    AddObsoleteStorage(old_, new_, AddDefinition(new_, *step));
    return OkStatus();
  }

  const TableTransition& transition_;
  const Table& old_;
  const Table& new_;
  ChangeBuilder& builder_;
  Job& job_;
  const catalog::ChangeSettings settings_;
  const Revalidation revalidation_;
};

bool CanChangeValuesInPlace(const std::string& name, const DataType& old_type,
                            const DataType& new_type, std::vector<RowCondition>& conditions) {
  if (old_type.WithNullable(true) == new_type.WithNullable(true)) return true;
  if (old_type.HasMembers() || new_type.HasMembers()) {
    return old_type.id == new_type.id && old_type.collation == new_type.collation &&
           std::ranges::mismatch(*old_type.members, *new_type.members).in1 ==
               old_type.members->end();
  }
  if (old_type.is_unsigned != new_type.is_unsigned || !HaveSameKeyEncoding(old_type, new_type)) {
    return false;
  }
  if (old_type.IsString() && new_type.IsString()) {
    return CanChangeTextInPlace(name, old_type, new_type, conditions);
  }
  if (IsPlainInteger(old_type) && IsPlainInteger(new_type)) {
    if (new_type.id < old_type.id) {
      conditions.push_back(
          {fmt::format("range of {} ", name),
           FormatRangeCondition(sql::QuoteIdentifier(name), new_type),
           MakeError(errors::kOutOfRange, "Out of range value for column '{}'", name)});
    }
    return true;
  }
  if (old_type.id != new_type.id) return false;
  if (old_type.IsTemporal()) return new_type.scale >= old_type.scale;
  return old_type.id == TypeId::kDecimal && new_type.scale == old_type.scale &&
         new_type.length >= old_type.length;
}

}  // namespace

bool CanChangeInPlace(const std::string& name, const DataType& old_type, const DataType& new_type,
                      std::vector<RowCondition>& conditions) {
  if (!CanChangeValuesInPlace(name, old_type, new_type, conditions)) return false;
  if (old_type.nullable && !new_type.nullable) {
    conditions.push_back({fmt::format("{} is not null ", name),
                          fmt::format("{} is not null", sql::QuoteIdentifier(name)),
                          MakeError(errors::kInvalidUseOfNull, "Invalid use of NULL value")});
  }
  return true;
}

Status PlanTransition(const TableTransition& transition, ChangeBuilder& builder) {
  const Table& table = transition.new_table;
  const auto is_recomputed = [&](uint32_t position) {
    const Column& column = table.columns[position];
    return column.IsGenerated() && transition.converted_columns.contains(column.id);
  };
  // New generated values need parents, so their foreign keys are validated like added ones.
  TableTransition completed = transition;
  for (const catalog::ForeignKey& key : table.foreign_keys) {
    if (std::ranges::none_of(key.columns, is_recomputed) ||
        !completed.added_foreign_keys.insert(key.name).second || key.References(table)) {
      continue;
    }
    TL_RETURN_IF_ERROR(builder.LockTableIfExists({key.parent_database, key.parent_table}).status());
  }
  return TransitionPlanner(completed, builder).Plan();
}

void PlanReplacement(const TableTransition& transition, const Status& failure,
                     ChangeBuilder& builder) {
  const Table& old_table = *transition.old_table;
  Job& job = builder.job();
  // The first pass changes nothing, so a table with rows is refused without disturbing writers.
  // The second runs once no row can be added.
  for (const bool refuses_rows : {false, true}) {
    Step& step = AddEmptinessCheck(failure, job);
    if (!refuses_rows) continue;
    Table closed = old_table;
    closed.checks.push_back(
        {std::string(catalog::kTransitionCheckName), "false", true, SchemaState::kWriteOnly});
    AddDefinition(closed, step);
  }
  AddDefinition(old_table, *job.add_rollback_steps());

  Step& step = *job.add_steps();
  AddObsoleteStorage(old_table, transition.new_table, AddDefinition(transition.new_table, step));
  for (const Table& table : transition.dependent_tables) AddDefinition(table, step);
  builder.AddParentVersions(old_table, step);
  builder.AddParentVersions(transition.new_table, step);
}

}  // namespace twinleaf::ddl
