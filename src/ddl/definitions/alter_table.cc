// Computes the definition that ALTER TABLE asks for, and how its data relates to the old one's.

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/errors.h"
#include "ddl/definitions/alter_algorithm.h"
#include "ddl/definitions/column_definition.h"
#include "ddl/definitions/dependency_graph.h"
#include "ddl/definitions/generated_columns.h"
#include "ddl/definitions/lookup_indexes.h"
#include "ddl/definitions/materialized_views.h"
#include "ddl/definitions/mysql_table_copy.h"
#include "ddl/definitions/publication.h"
#include "ddl/definitions/sequence_mode.h"
#include "ddl/definitions/statements.h"
#include "ddl/definitions/table_editor.h"
#include "ddl/definitions/transition.h"
#include "ddl/definitions/ttl_definition.h"
#include "ddl/definitions/zoned_checks.h"
#include "ddl/names.h"
#include "execution/write/transitional_columns.h"
#include "sql/formatter.h"
#include "types/format.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using catalog::AreNamesEqual;
using catalog::Column;
using catalog::ForeignKey;
using catalog::Index;
using catalog::IndexColumn;
using catalog::Table;
using ElementKind = TableElement::Kind;
using ActionKind = sql::AlterAction::Kind;

constexpr size_t kMaxClauseCount = 2048;

template <typename Element>
bool EraseByName(std::vector<Element>& elements, std::string_view name) {
  return std::erase_if(elements, [&](const Element& element) {
           return AreNamesEqual(element.name, name);
         }) != 0;
}

Status MakeNothingToDropError(std::string_view name) {
  return MakeError(errors::kNothingToDrop, "Can't DROP '{}'; check that column/key exists", name);
}

Status MakeUnnumberedRowError() {
  return MakeError(errors::kRetryable,
                   "The new AUTO_INCREMENT column contains NULL or 0, so the statement continues "
                   "with a job that numbers those rows");
}

// Returns the length of the TEXT type that holds as many characters of `collation` as `type` does.
uint32_t GetConvertedTextLength(const DataType& type, Collation collation) {
  const uint64_t size = uint64_t{type.length} /
                        GetCollationInfo(type.collation).max_bytes_per_character *
                        GetCollationInfo(collation).max_bytes_per_character;
  for (const uint32_t length : {type.length, kTextLength, kMediumTextLength}) {
    if (size <= length) return length;
  }
  return kLongTextLength;
}

// Returns whether an expression can give another result for the same stored value. Text shows the
// fractional digits of a time, and JSON the type of a binary string.
bool IsVisibleToExpressions(const DataType& old_type, const DataType& new_type) {
  return (new_type.IsTemporal() && old_type.scale != new_type.scale) ||
         (new_type.IsBinaryString() && old_type.id != new_type.id);
}

// Returns the condition that the column `name` has the value that the generated `column` stores.
std::string FormatGenerationCondition(const std::string& name, const Column& column) {
  const DataType& type = column.type;
  const std::string stored = sql::QuoteIdentifier(name);
  const std::string& value = *column.default_expression;
  if (type.IsString() && !type.HasMembers() && !type.IsBinaryString()) {
    // The column's collation could take different texts for equal.
    return fmt::format(
        "cast(convert({} using utf8mb4) as binary) <=> cast(convert({} using utf8mb4) as binary)",
        stored, value);
  }
  return type.IsInteger() || type.id == TypeId::kDecimal
             ? fmt::format("{} <=> cast({} as decimal(65, {}))", stored, value, int{type.scale})
             : fmt::format("{} <=> {}", stored, value);
}

bool HaveSameKey(const Table& left, const Index& left_index, const Table& right,
                 const Index& right_index) {
  return std::ranges::equal(left_index.columns, right_index.columns,
                            [&](const IndexColumn& left_part, const IndexColumn& right_part) {
                              return left.columns[left_part.position].id ==
                                         right.columns[right_part.position].id &&
                                     left_part.prefix_length == right_part.prefix_length;
                            });
}

// While the clauses are applied, a changed column keeps its id, and the names in clauses, stored
// expressions and foreign keys are those of the old definition.
class Alteration {
 public:
  Alteration(const sql::AlterTable& statement, const catalog::TablePointer& old_table,
             std::optional<uint64_t> highest_value, ChangeBuilder& builder)
      : statement_(statement),
        highest_value_(highest_value),
        builder_(builder),
        transition_{old_table, *old_table},
        old_(*old_table),
        old_graph_(old_, builder.catalog().GetReferencingKeys(old_)),
        table_(transition_.new_table) {}

  void UseCurrentWeights(uint32_t position) {
    Collation& collation = table_.columns[position].type.collation;
    collation = GetCurrentVersion(collation);
  }

  void RecomputeGeneratedColumns(const std::vector<uint32_t>& positions) {
    for (const uint32_t position : positions) recomputed_ids_.insert(table_.columns[position].id);
    table_.has_current_generated_values = true;
    // The expressions stay, so both definitions give a written row the same key.
    replaces_generated_keys_ = true;
    // The definitions stay, so the job must accept each row that IGNORE or a lenient sql_mode does.
    transition_.adjusts_invalid_values = true;
  }

  void CheckGeneratedColumns(const std::vector<uint32_t>& positions) {
    if (positions.empty()) return;
    std::vector<std::string> conditions;
    conditions.reserve(positions.size());
    for (const uint32_t position : positions) {
      const Column& column = old_.columns[position];
      conditions.push_back(FormatGenerationCondition(column.name, column));
    }
    // A check of this name refuses no write.
    transition_.conditions.push_back(
        {std::string(execution::kReplacedDefaultCheckName),
         fmt::format("({})", fmt::join(conditions, ") and (")),
         MakeError(
             errors::kCheckViolated,
             "A generated key differs from its expression, so the next job replaces the keys")});
  }

  Status Plan() {
    if (statement_.actions.size() > kMaxClauseCount) {
      return MakeError(errors::kInvalidArgument, "ALTER TABLE has more than {} clauses",
                       kMaxClauseCount);
    }
    RemoveLookupIndexes(table_);
    TL_RETURN_IF_ERROR(ApplyOptions());
    // As in MySQL, one statement can drop a constraint together with its column in either order.
    for (const bool is_column_pass : {false, true}) {
      for (const sql::AlterAction& action : statement_.actions) {
        if ((action.kind <= ActionKind::kDropColumn) != is_column_pass) continue;
        TL_RETURN_IF_ERROR(is_column_pass ? ApplyColumnAction(action) : ApplyKeyAction(action));
      }
    }
    if (std::ranges::all_of(table_.columns, &Column::is_hidden)) {
      return MakeError(errors::kAllColumnsDropped,
                       "You can't delete all columns with ALTER TABLE; use DROP TABLE instead");
    }
    RemoveUnusedIndexExpressions(table_);
    TL_RETURN_IF_ERROR(UpdateColumnNames());
    TL_RETURN_IF_ERROR(UpdateIndexExpressionTypes(table_));
    TL_RETURN_IF_ERROR(SetTtl(statement_.options, &old_, table_, builder_));
    TL_RETURN_IF_ERROR(ChangeShardKey());
    ReleaseLookupIndexes(old_, table_);
    TL_RETURN_IF_ERROR(AddNewConstraints());
    // The source of a channel has run the statement already.
    const Status instant_refusal = statement_.algorithm == sql::AlterTable::Algorithm::kInstant &&
                                           builder_.session().shared_statement == nullptr
                                       ? CheckInstantAlgorithm(statement_, old_, table_)
                                       : OkStatus();
    RecomputeZonedColumns();
    // PlanColumnData() changes the ids by which the definitions are compared.
    const bool is_copied = IsCopiedByOtherServer();
    TL_RETURN_IF_ERROR(PlanColumnData());
    RefuseRepeatedTimes(is_copied);
    if (!HasGeneratedColumn(old_))
      MarkGeneratedValuesCurrent(builder_.session().active_version, table_);
    if (statement_.options.auto_increment) TL_RETURN_IF_ERROR(PlanSequenceRestart());
    TL_RETURN_IF_ERROR(SetSequenceMode(statement_.options, &old_, table_, builder_));
    if (moves_rows_) ReplaceIndexes();
    NormalizeIndexes(table_);
    KeepUniqueKeyOrder();
    TL_RETURN_IF_ERROR(ValidateDefinitions());
    RequestLookupIndexes();
    if (drops_key_column_) {
      AddLookupIndexes(nullptr, table_, builder_);
      TL_RETURN_IF_ERROR(ReplaceOutdatedViews(old_, table_, builder_));
      PlanReplacement(
          transition_,
          MakeUnsupportedError("dropping a primary key column of a table that has rows"), builder_);
      PlanSequenceModeChange(statement_.options, table_, builder_.job());
      return OkStatus();
    }
    for (Index& index : table_.indexes) {
      const auto old_index = std::ranges::find(old_.indexes, index.id, &Index::id);
      if (old_index != old_.indexes.end() && !HaveSameKey(old_, *old_index, table_, index)) {
        index.id = builder_.AllocateId();
      }
    }
    AddLookupIndexes(&old_, table_, builder_);
    TL_RETURN_IF_ERROR(ReplaceOutdatedViews(old_, table_, builder_));
    TL_RETURN_IF_ERROR(PlanTransition(transition_, builder_));
    // A job that reads no rows is instant, whatever MySQL would need.
    const auto has_tasks = [](const Step& step) { return !step.tasks().empty(); };
    if (std::ranges::any_of(builder_.job().steps(), has_tasks)) TL_RETURN_IF_ERROR(instant_refusal);
    PlanSequenceModeChange(statement_.options, table_, builder_.job());
    return OkStatus();
  }

 private:
  // A foreign key of an earlier release gets one only from ANALYZE TABLE, so that no other change
  // has to read all rows for it.
  void RequestLookupIndexes() {
    const auto& part_counts = statement_.lookup_part_counts;
    for (Index& index : table_.indexes) {
      if (part_counts && part_counts->contains(index.id))
        index.lookup_part_count = part_counts->at(index.id);
    }
    for (const ForeignKey& key : table_.foreign_keys) {
      const auto old_key = std::ranges::find(old_.foreign_keys, key.name, &ForeignKey::name);
      if (part_counts || transition_.added_foreign_keys.contains(key.name) ||
          old_.HasRoutedIndex(*old_key)) {
        RequestLookupIndex(key, builder_.catalog(), table_);
      }
    }
  }

  // Writes test the unique keys without nullable columns first. As in MySQL, keys that join one
  // such class keep the order that their old classes gave them.
  void KeepUniqueKeyOrder() {
    const auto is_not_null_key = [](const Table& table, const Index* index) {
      return index != nullptr && index->is_unique &&
             std::ranges::none_of(index->columns, [&](const IndexColumn& part) {
               return table.columns[part.position].type.nullable;
             });
    };
    // A renamed index keeps its id, and a rebuilt one its name.
    const auto find_old_index = [&](const Index& index) {
      const auto found = std::ranges::find(old_.indexes, index.id, &Index::id);
      return found != old_.indexes.end() ? &*found : old_.FindIndex(index.name);
    };
    const auto was_not_null_key = [&](const Index& index) {
      return is_not_null_key(old_, find_old_index(index));
    };
    const auto changes_class = [&](const Index& index) {
      return find_old_index(index) != nullptr &&
             was_not_null_key(index) != is_not_null_key(table_, &index);
    };
    const std::span secondary_indexes = std::span(table_.indexes).subspan(1);
    if (std::ranges::any_of(secondary_indexes, changes_class))
      std::ranges::stable_partition(secondary_indexes, was_not_null_key);
  }

  bool HasShardKeyClause() const {
    return !statement_.shard_key.empty() || statement_.options.is_unsharded;
  }

  Status ChangeShardKey() {
    if (!HasShardKeyClause()) return OkStatus();
    TL_RETURN_IF_ERROR(SetShardKey(statement_.shard_key, statement_.options, table_));
    moves_rows_ |= !std::ranges::equal(
        old_.shard_key, table_.shard_key, [this](uint32_t old_position, uint32_t position) {
          return old_.columns[old_position].id == table_.columns[position].id;
        });
    // A unique index that only the old shard key made global can be stored with the rows.
    for (Index& index : table_.indexes) {
      const auto old_index = std::ranges::find(old_.indexes, index.id, &Index::id);
      if (old_index != old_.indexes.end() && old_.RequiresGlobalIndex(*old_index))
        index.is_global = false;
    }
    return OkStatus();
  }

  void ReplaceIndexes() {
    if (!old_.HasHiddenKey() || table_.FindIndex(kPrimaryIndexName) != nullptr) {
      RemoveHiddenParts(table_);
      ChoosePrimaryIndex(table_, builder_);
      if (table_.HasHiddenKey()) transition_.computed_columns.insert(table_.columns.back().id);
    }
    for (Index& index : table_.indexes) index.id = builder_.AllocateId();
  }

  // A sequence never goes back, so a lower AUTO_INCREMENT value needs a new one.
  Status PlanSequenceRestart() {
    const std::optional<uint32_t> position = table_.FindAutoIncrementColumn();
    if (!position.has_value()) return OkStatus();
    Column& column = table_.columns[*position];
    if (std::ranges::count(old_.columns, column.sequence_id, &Column::sequence_id) == 0)
      return OkStatus();
    if (const auto& read_value = builder_.session().read_auto_increment_value) {
      TL_ASSIGN_OR_RETURN(const execution::AutoIncrementValue value, read_value(old_));
      if (table_.auto_increment_start >= value.next) return OkStatus();
    }
    column.sequence_id = builder_.AllocateId();
    transition_.restarts_sequence = true;
    return OkStatus();
  }

  // Existing rows would get the zero date in an added `column` without a default.
  void RefuseZeroDates(const Column& column) {
    const SessionContext& session = builder_.session();
    if (column.type.nullable || column.default_expression || !column.type.HasDate() ||
        column.type.id == TypeId::kTimestamp || session.allow_zero_dates ||
        !session.plan_settings.is_strict) {
      return;
    }
    transition_.failure_unless_empty = MakeError(
        errors::kIncorrectValue, "Incorrect {} value: '{}' for column '{}' at row 1",
        GetTypeName(column.type), FormatValue(GetZeroValue(column.type), column.type), column.name);
  }

  // Returns whether NULL and 0 must be replaced in `column`. That would break a foreign key.
  bool NeedsNumbering(const Column& column, uint32_t old_position) const {
    return column.sequence_id != 0 && old_.columns[old_position].sequence_id == 0 &&
           builder_.session().generates_id_for_zero &&
           !old_graph_.HasDependent(old_position, ElementKind::kForeignKey) &&
           !old_graph_.HasDependent(old_position, ElementKind::kReferencingKey);
  }

  Status ApplyOptions() {
    const sql::TableOptions& options = statement_.options;
    table_.comment = options.comment.value_or(table_.comment);
    SetRowFormat(options, table_, builder_);
    table_.auto_increment_start =
        std::max<uint64_t>(options.auto_increment.value_or(table_.auto_increment_start), 1);
    TL_ASSIGN_OR_RETURN(table_.collation, ResolveCollationName(options.text, table_.collation));
    if (!statement_.converts_text) return OkStatus();
    TL_ASSIGN_OR_RETURN(const Collation collation, FindCollation(table_.collation));
    for (Column& column : table_.columns) {
      if (!column.type.IsString() || column.type.IsBinaryString()) continue;
      if (column.type.id == TypeId::kText) {
        column.type.length = GetConvertedTextLength(column.type, collation);
      }
      column.type.collation = collation;
      TL_RETURN_IF_ERROR(ValidateColumnType(column.type, column.name));
    }
    return OkStatus();
  }

  Status DropIndex(const std::string& name) {
    if (table_.FindIndex(name) == nullptr) return MakeNothingToDropError(name);
    moves_rows_ |= table_.FindIndex(name)->id == old_.GetPrimaryIndex().id;
    std::erase_if(table_.indexes, [&](const Index& index) {
      return !index.is_hidden && AreNamesEqual(index.name, name);
    });
    dropped_index_name_ = name;
    return OkStatus();
  }

  Status MakeUnknownIndexError(std::string_view name) const {
    return MakeError(errors::kUnknownIndex, "Key '{}' doesn't exist in table '{}'", name,
                     table_.name);
  }

  Status RenameIndex(const sql::AlterAction& action) {
    const Index* index = table_.FindIndex(action.name);
    if (index == nullptr || index->name == kPrimaryIndexName)
      return MakeUnknownIndexError(action.name);
    if (!AreNamesEqual(action.name, action.new_name)) {
      TL_RETURN_IF_ERROR(ValidateNewIndexName(action.new_name, table_));
    }
    table_.indexes[index - table_.indexes.data()].name = action.new_name;
    return OkStatus();
  }

  Status SetIndexVisibility(const std::string& name, bool is_invisible) {
    const Index* index = table_.FindIndex(name);
    if (index == nullptr) return MakeUnknownIndexError(name);
    table_.indexes[index - table_.indexes.data()].is_invisible = is_invisible;
    return OkStatus();
  }

  Status ApplyKeyAction(const sql::AlterAction& action) {
    const std::string& name = action.name;
    switch (action.kind) {
      case ActionKind::kDropIndex:
        return DropIndex(name);
      case ActionKind::kRenameIndex:
        return RenameIndex(action);
      case ActionKind::kShowIndex:
      case ActionKind::kHideIndex:
        return SetIndexVisibility(name, action.kind == ActionKind::kHideIndex);
      case ActionKind::kDropForeignKey:
        return EraseByName(table_.foreign_keys, name) ? OkStatus() : MakeNothingToDropError(name);
      case ActionKind::kDropCheck:
        if (EraseByName(table_.checks, name)) return OkStatus();
        return MakeError(errors::kUnknownCheck, "Check constraint '{}' is not found in the table.",
                         name);
      default:
        if (EraseByName(table_.checks, name) || EraseByName(table_.foreign_keys, name))
          return OkStatus();
        if (const Index* index = table_.FindIndex(name); index != nullptr && index->is_unique) {
          return DropIndex(name);
        }
        return MakeError(errors::kUnknownConstraint, "Constraint '{}' does not exist.", name);
    }
  }

  Status MakeUnknownColumnError(std::string_view name) const {
    return MakeError(errors::kUnknownColumn, "Unknown column '{}' in '{}'", name, table_.name);
  }

  // Returns the current position of the column that the old definition calls `name`.
  std::optional<uint32_t> FindOldColumn(std::string_view name) const {
    const std::optional<uint32_t> position = old_.FindColumn(name);
    return position.has_value() ? table_.FindColumnById(old_.columns[*position].id) : std::nullopt;
  }

  Status MoveColumn(uint32_t position, const sql::AlterAction& action) {
    if (!action.is_first && action.after.empty()) return OkStatus();
    std::vector<Column> columns = table_.columns;
    Column column = std::move(columns[position]);
    columns.erase(columns.begin() + position);
    auto target = columns.begin();
    if (!action.is_first) {
      target = std::ranges::find_if(columns, [&](const Column& other) {
        return !other.is_hidden && AreNamesEqual(other.name, action.after);
      });
      if (target == columns.end()) return MakeUnknownColumnError(action.after);
      ++target;
    }
    columns.insert(target, std::move(column));
    ReplaceColumns(std::move(columns), table_);
    return OkStatus();
  }

  Status ChangeColumn(uint32_t position, const sql::AlterAction& action) {
    Column& current = table_.columns[position];
    TL_ASSIGN_OR_RETURN(Column column, BuildColumn(action.column, table_, builder_.evaluation()));
    if (column.IsVirtual() != current.IsVirtual()) {
      return MakeError(errors::kUnsupportedOnGeneratedColumn,
                       "'Changing the STORED status' is not supported for generated columns.");
    }
    column.id = current.id;
    column.initial_value = current.initial_value;
    column.ttl_interval = current.ttl_interval;
    column.ttl_time_zones = current.ttl_time_zones;
    if (action.column.is_auto_increment) {
      column.sequence_id = current.sequence_id != 0 ? current.sequence_id : builder_.AllocateId();
    }
    if (const Index* primary = table_.FindIndex(kPrimaryIndexName);
        primary != nullptr &&
        std::ranges::count(primary->columns, position, &IndexColumn::position) != 0) {
      column.type.nullable = false;
    }
    current = std::move(column);
    return MoveColumn(position, action);
  }

  Status DropColumn(uint32_t position) {
    const std::string name = table_.columns[position].name;
    for (const ForeignKey& key : table_.foreign_keys) {
      if (std::ranges::count(key.columns, position) == 0) continue;
      return MakeError(errors::kColumnNeededByForeignKey,
                       "Cannot drop column '{}': needed in a foreign key constraint '{}'", name,
                       key.name);
    }
    if (std::ranges::count(table_.shard_key, position) != 0 && table_.has_explicit_shard_key &&
        !HasShardKeyClause()) {
      return MakeUnsupportedError("dropping a column of the SHARD KEY");
    }
    if (!table_.columns[position].ttl_interval.empty() && !statement_.options.ttl) {
      return MakeError(errors::kInvalidArgument,
                       "Cannot drop column '{}': needed in the TTL of table '{}'; add REMOVE TTL",
                       name, table_.name);
    }
    std::vector<Column> columns = table_.columns;
    columns.erase(columns.begin() + position);
    ReplaceColumns(std::move(columns), table_);
    return OkStatus();
  }

  Status ApplyColumnAction(const sql::AlterAction& action) {
    if (action.kind == ActionKind::kAddColumn) {
      const auto position = std::ranges::count(table_.columns, false, &Column::is_hidden);
      TL_RETURN_IF_ERROR(InsertColumn(action.column, position, table_, builder_));
      return MoveColumn(position, action);
    }
    std::optional<uint32_t> position = FindOldColumn(action.name);
    if (action.kind == ActionKind::kDropColumn) {
      return position.has_value() ? DropColumn(*position) : MakeNothingToDropError(action.name);
    }
    if (!position.has_value()) position = table_.FindColumn(action.name);
    if (!position.has_value()) return MakeUnknownColumnError(action.name);
    Column& column = table_.columns[*position];
    if (action.kind != ActionKind::kRenameColumn) new_default_ids_.insert(column.id);
    if (action.kind == ActionKind::kChangeColumn) return ChangeColumn(*position, action);
    if (action.kind == ActionKind::kSetDefault) {
      if (column.IsGenerated())
        return MakeError(errors::kIncorrectUsage,
                         "Incorrect usage of DEFAULT and generated column");
      // In this clause, MySQL ignores the parentheses of a literal.
      sql::ColumnDefinition definition = action.column;
      if (definition.default_value != nullptr &&
          definition.default_value->kind == sql::Expression::Kind::kLiteral) {
        definition.is_default_parenthesized = false;
      }
      return SetDefault(definition, column, builder_.evaluation());
    }
    column.name = action.new_name;
    return ValidateName(column.name, NameKind::kColumn);
  }

  Status UpdateChecks() {
    for (catalog::CheckConstraint& check : std::exchange(table_.checks, {})) {
      std::string dropped_name;
      bool has_kept_column = false;
      TL_ASSIGN_OR_RETURN(
          check.expression, RenameColumns(check.expression, [&](const std::string& name) {
            const std::optional<uint32_t> position = FindOldColumn(name);
            has_kept_column |= position.has_value();
            return position.has_value() ? table_.columns[*position].name : dropped_name = name;
          }));
      if (dropped_name.empty()) {
        table_.checks.push_back(std::move(check));
      } else if (has_kept_column) {
        return MakeError(errors::kColumnNeededByCheck,
                         "Check constraint '{}' uses column '{}', hence column cannot be dropped "
                         "or renamed.",
                         check.name, dropped_name);
      }
    }
    return OkStatus();
  }

  // Returns whether a foreign key of `child` names a column of this table that was renamed.
  StatusOr<bool> UpdateReferences(Table& child) {
    bool is_changed = false;
    for (ForeignKey& key : child.foreign_keys) {
      if (!key.References(old_)) continue;
      for (std::string& name : key.parent_columns) {
        if (!old_.FindColumn(name)) continue;  // See Catalog::FindParent().
        const std::optional<uint32_t> position = FindOldColumn(name);
        if (!position.has_value()) {
          return MakeError(errors::kColumnNeededByChild,
                           "Cannot drop column '{}': needed in a foreign key constraint '{}' of "
                           "table '{}'",
                           name, key.name, child.name);
        }
        is_changed |=
            std::exchange(name, table_.columns[*position].name) != table_.columns[*position].name;
      }
    }
    return is_changed;
  }

  // Renames the inputs of the default of an old column, unless the statement replaces that default.
  Status UpdateDefault(uint32_t old_position) {
    const Column& old_column = old_.columns[old_position];
    const std::optional<uint32_t> position = table_.FindColumnById(old_column.id);
    if (!position || !old_column.HasExpressionDefault() ||
        new_default_ids_.contains(old_column.id)) {
      return OkStatus();
    }
    for (const uint32_t input : old_graph_.GetColumns({ElementKind::kColumn, old_position})) {
      if (const auto kept = table_.FindColumnById(old_.columns[input].id);
          old_column.IsGenerated() &&
          (!kept || !AreNamesEqual(table_.columns[*kept].name, old_.columns[input].name)))
        return MakeGenerationInputError(old_column, old_.columns[input]);
      if (table_.FindColumnById(old_.columns[input].id)) continue;
      return MakeError(errors::kColumnNeededByDefault,
                       "Column '{}' of table '{}' has a default value expression dependency and "
                       "cannot be dropped.",
                       old_.columns[input].name, old_.name);
    }
    TL_ASSIGN_OR_RETURN(
        const std::string text,
        RenameColumns(*old_column.default_expression, [this](const std::string& name) {
          const std::optional<uint32_t> renamed = FindOldColumn(name);
          return renamed.has_value() ? table_.columns[*renamed].name : name;
        }));
    table_.columns[*position].default_expression = "(" + text + ")";
    return OkStatus();
  }

  Status UpdateColumnNames() {
    TL_RETURN_IF_ERROR(UpdateChecks());
    TL_RETURN_IF_ERROR(RenameViewInputs(table_, [this](const std::string& name) {
      const std::optional<uint32_t> position = FindOldColumn(name);
      return position ? std::optional(table_.columns[*position].name) : std::nullopt;
    }));
    for (uint32_t position = 0; position < old_.columns.size(); ++position) {
      TL_RETURN_IF_ERROR(UpdateDefault(position));
    }
    TL_RETURN_IF_ERROR(UpdateReferences(table_).status());
    std::set<TableId> child_ids;
    for (const auto& [child, key] : builder_.catalog().GetReferencingKeys(old_)) {
      if (child->id == old_.id || !child_ids.insert(child->id).second) continue;
      Table updated_child = *child;
      TL_ASSIGN_OR_RETURN(const bool is_changed, UpdateReferences(updated_child));
      if (!is_changed) continue;
      TL_RETURN_IF_ERROR(builder_.LockTable(*child));
      transition_.dependent_tables.push_back(updated_child);
    }
    return OkStatus();
  }

  Status AddNewConstraints() {
    const size_t foreign_key_count = table_.foreign_keys.size();
    const size_t check_count = table_.checks.size();
    TL_RETURN_IF_ERROR(AddConstraints(statement_.added, table_, builder_, old_.foreign_keys));
    for (const ForeignKey& key : std::span(table_.foreign_keys).subspan(foreign_key_count)) {
      transition_.added_foreign_keys.insert(key.name);
    }
    for (const catalog::CheckConstraint& check : std::span(table_.checks).subspan(check_count)) {
      transition_.added_checks.insert(check.name);
    }
    return OkStatus();
  }

  // Returns whether the job or its concurrent writers would evaluate an expression with the column
  // at `position`, if its type changed.
  bool IsEvaluated(const DependencyGraph& graph, uint32_t position) const {
    return std::ranges::any_of(graph.ListDependents(position, ElementKind::kCheck),
                               [this](size_t index) { return table_.checks[index].is_enforced; }) ||
           std::ranges::any_of(
               graph.ListDependents(position, ElementKind::kColumn), [this](size_t index) {
                 const catalog::ColumnId id = table_.columns[index].id;
                 return table_.columns[index].IsGenerated() ||
                        (!old_.FindColumnById(id) && !transition_.converted_columns.contains(id));
               });
  }

  bool HasVirtualReader(const DependencyGraph& graph, uint32_t position) const {
    return std::ranges::any_of(graph.ListDependents(position, ElementKind::kColumn),
                               [this](size_t index) { return table_.columns[index].IsVirtual(); });
  }

  // `value` is the bound default of the added `column`.
  static bool IsLoggedAsLiteral(const Column& column, const expression::Expression& value) {
    return column.type.IsTemporal() && !value.HasAny(expression::kUsesColumns);
  }

  // A replica computes the default of the added `column` itself, unless that is one date or time.
  Status CheckReplicasGetSameValues(const Column& column) const {
    if (!builder_.snapshot().has_binary_log || !column.HasExpressionDefault()) return OkStatus();
    TL_ASSIGN_OR_RETURN(const expression::ExpressionPtr value,
                        BindStoredExpression(*column.default_expression, table_));
    if (!value->HasAny(expression::kVolatile) &&
        (IsLoggedAsLiteral(column, *value) || !value->HasAny(expression::kUsesStatementTime))) {
      return OkStatus();
    }
    return MakeError(errors::kUnsafeForBinaryLog,
                     "The default of column '{}' would give a replica other values; add the column "
                     "without it, set the default, and then update the rows",
                     column.name);
  }

  bool IsCopiedByMysql(const Table& table) const {
    const SessionContext& session = builder_.session();
    if (statement_.algorithm == sql::AlterTable::Algorithm::kCopy) return true;
    const auto changes_character_set = [this](const Column& column) {
      const std::optional<uint32_t> position = old_.FindColumnById(column.id);
      return position && GetCollationInfo(column.type.collation).character_set !=
                             GetCollationInfo(old_.columns[*position].type.collation).character_set;
    };
    return (statement_.converts_text &&
            std::ranges::any_of(table.columns, changes_character_set)) ||
           (session.foreign_key_checks && !statement_.added.foreign_keys.empty()) ||
           std::ranges::any_of(statement_.added.checks, &sql::CheckDefinition::is_enforced) ||
           ((statement_.converts_text || !statement_.actions.empty() ||
             !statement_.added.indexes.empty() || RequestsRebuild(statement_.options)) &&
            // The binary log gives a replica the strict mode where that avoids a copy.
            NeedsTableCopy(statement_, old_, table,
                           session.plan_settings.is_strict || session.shared_statement == nullptr));
  }

  bool IsCopiedInTimeZone() const {
    const SharedStatement* source = builder_.session().shared_statement;
    return source != nullptr && source->copies_table ? *source->copies_table
                                                     : IsCopiedByMysql(table_);
  }

  // Returns whether another server runs the statement too.
  bool IsReplicated() const {
    const SessionContext& session = builder_.session();
    return session.shared_statement != nullptr ||
           (builder_.snapshot().has_binary_log && !session.omits_binary_log);
  }

  // Returns whether the source of a channel has copied the table, or a replica will.
  bool IsCopiedByOtherServer() const {
    if (!IsReplicated()) return false;
    if (builder_.session().shared_statement != nullptr) return IsCopiedInTimeZone();
    Table logged_table = table_;
    for (Column& column : logged_table.columns) {
      if (old_.FindColumnById(column.id) || column.IsGenerated() || !column.HasExpressionDefault())
        continue;
      const auto value = BindStoredExpression(*column.default_expression, table_);
      if (value.ok() && IsLoggedAsLiteral(column, **value)) column.default_expression.reset();
    }
    return IsCopiedByMysql(logged_table);
  }

  // Returns whether the logged statements make a replica copy the table in the time zone of the
  // session. The column data must have been planned.
  bool IsCopiedByReplicaInTimeZone(bool is_copied) const {
    const auto is_recomputed = [this](uint32_t position) {
      const catalog::ColumnId id = old_.columns[position].id;
      return recomputed_ids_.contains(id) ||
             std::ranges::any_of(transition_.converted_columns,
                                 [id](const auto& ids) { return ids.second == id; });
    };
    if (std::ranges::any_of(ListZonedStoredColumns(old_), is_recomputed)) return true;
    const auto uses_time_zone = [this](const Column& column) {
      if (old_.FindColumnById(column.id)) return false;
      if (const Column* source = FindOldColumn(column); source != nullptr && !column.IsGenerated())
        return MayConvertWithTimeZone(source->type, column.type);
      return (column.IsGenerated() || column.HasExpressionDefault()) &&
             MayComputeWithTimeZone(table_, column);
    };
    const auto is_zoned = [this](const auto& check) { return IsZonedCheck(check, table_); };
    return is_copied && (std::ranges::any_of(table_.columns, uses_time_zone) ||
                         std::ranges::any_of(table_.checks, is_zoned));
  }

  // Returns the column that `column` keeps or replaces, or null for an added one.
  const Column* FindOldColumn(const Column& column) const {
    const auto ids = transition_.converted_columns.find(column.id);
    const std::optional<uint32_t> position =
        old_.FindColumnById(ids == transition_.converted_columns.end() ? column.id : ids->second);
    return position ? &old_.columns[*position] : nullptr;
  }

  // MySQL copies a TIMESTAMP through its local time, which gives a repeated time the first instant
  // in a named zone, and either one in SYSTEM. A job keeps the instant, so the rows would differ.
  void RefuseRepeatedTimes(bool is_copied) {
    const SessionContext& session = builder_.session();
    if (session.active_version < cluster_version::kSafetyFixes || old_.is_temporary ||
        !IsReplicated()) {
      return;
    }
    const SharedStatement* source = session.shared_statement;
    const bool has_bounds = source != nullptr && !source->repeated_period_bounds.empty();
    if (!has_bounds && builder_.evaluation().time_zone.GetName().find_first_of("+-") == 0) return;
    std::vector<std::string> conditions;
    std::vector<std::string> names;
    for (const Column& column : table_.columns) {
      const Column* old_column = FindOldColumn(column);
      if (column.type.id != TypeId::kTimestamp || column.is_hidden || column.IsGenerated() ||
          old_column == nullptr || old_column->type.id != TypeId::kTimestamp) {
        continue;
      }
      const std::string& name = names.emplace_back(sql::QuoteIdentifier(old_column->name));
      conditions.push_back(
          has_bounds ? fmt::format("interval(unix_timestamp({}), {}) % 2 <> 1", name,
                                   fmt::join(source->repeated_period_bounds, ", "))
                     : fmt::format("unix_timestamp({0}) = unix_timestamp(cast({0} as datetime(6)))",
                                   name));
    }
    if (conditions.empty() ||
        !(source != nullptr ? is_copied : IsCopiedByReplicaInTimeZone(is_copied))) {
      return;
    }
    // A writer gets a retryable error from this name, but a task finds only its first check.
    const bool is_name_taken =
        transition_.numbering ||
        std::ranges::count(transition_.conditions, catalog::kTransitionCheckName,
                           &RowCondition::name) != 0;
    transition_.conditions.push_back(
        {std::string(is_name_taken ? "repeated time " : catalog::kTransitionCheckName),
         fmt::format("({})", fmt::join(conditions, ") and (")),
         MakeUnsupportedError(fmt::format(
             "replicating a copy of table '{}' while {} has a time that the session's time_zone "
             "repeats, which MySQL can move to its other instant",
             old_.name, fmt::join(names, " or ")))});
  }

  // A key keeps its values. If they would change, the statement fails only if another server runs
  // it too.
  void RecomputeZonedColumns() {
    const SessionContext& session = builder_.session();
    if (session.active_version < cluster_version::kSafetyFixes || old_.is_temporary) return;
    const std::vector<uint32_t> positions = ListZonedStoredColumns(old_);
    if (positions.empty() || !IsCopiedInTimeZone()) return;
    for (const uint32_t position : positions) {
      if (IsReplicated() || !IdentifiesRows(old_, position, old_graph_))
        recomputed_ids_.insert(old_.columns[position].id);
    }
  }

  // A generated column keeps its values unless its definition or an input changes. Its inputs must
  // have been planned.
  Status PlanGeneratedColumn(uint32_t position, const DependencyGraph& graph) {
    Column& column = table_.columns[position];
    if (const std::optional<uint32_t> old_position = old_.FindColumnById(column.id)) {
      const Column& old_column = old_.columns[*old_position];
      // The same text can name another column after a statement that drops or renames one.
      const auto is_kept = [this](uint32_t input) {
        const std::optional<uint32_t> old_input = old_.FindColumnById(table_.columns[input].id);
        return old_input && old_input == old_.FindColumn(table_.columns[input].name);
      };
      const bool has_same_values = old_column.IsGenerated() &&
                                   column.default_expression == old_column.default_expression &&
                                   !recomputed_ids_.contains(column.id);
      const bool identifies_rows =
          IdentifiesRows(old_, *old_position, old_graph_) &&
          !(replaces_generated_keys_ && recomputed_ids_.contains(column.id));
      Status refusal = MakeUnsupportedError(
          "changing the values of a generated column in a primary, shard or foreign key");
      if ((has_same_values || identifies_rows) &&
          column.type.WithNullable(true) == old_column.type.WithNullable(true) &&
          std::ranges::all_of(graph.GetColumns({ElementKind::kColumn, position}), is_kept) &&
          CanChangeInPlace(old_column.name, old_column.type, column.type, transition_.conditions)) {
        if (!has_same_values) {
          transition_.conditions.push_back({MakeValueConditionName(old_column),
                                            FormatGenerationCondition(old_column.name, column),
                                            refusal});
        }
        return OkStatus();
      }
      if (identifies_rows) return refusal;
      column.id = table_.next_column_id++;
      column.initial_value.clear();
      transition_.converted_columns[column.id] = old_column.id;
    }
    transition_.computed_columns.insert(column.id);
    return OkStatus();
  }

  // Decides where the values of each column come from. A converted column gets a new id.
  Status PlanColumnData() {
    const DependencyGraph graph(table_);
    const bool is_copied_by_mysql = IsCopiedByMysql(table_);
    for (uint32_t position = 0; position < table_.columns.size(); ++position) {
      Column& column = table_.columns[position];
      if (column.IsGenerated()) continue;
      const std::optional<uint32_t> old_position = old_.FindColumnById(column.id);
      if (!old_position.has_value()) {
        if (column.sequence_id != 0) {
          moves_rows_ |= old_.HasHiddenKey() && table_.FindIndex(kPrimaryIndexName) != nullptr;
          transition_.computed_columns.insert(column.id);
          continue;
        }
        TL_ASSIGN_OR_RETURN(const std::optional<std::string> initial_value,
                            ComputeInitialValue(column, table_, builder_.evaluation()));
        TL_RETURN_IF_ERROR(CheckReplicasGetSameValues(column));
        RefuseZeroDates(column);
        column.initial_value = initial_value.value_or("");
        if (!initial_value.has_value()) transition_.computed_columns.insert(column.id);
        continue;
      }
      const Column& old_column = old_.columns[*old_position];
      const bool needs_numbering = NeedsNumbering(column, *old_position);
      const bool is_numbered = needs_numbering && highest_value_.has_value();
      if (needs_numbering && !is_numbered) {
        transition_.conditions.push_back(
            {std::string(catalog::kTransitionCheckName),
             fmt::format("coalesce({} <> 0, false)", sql::QuoteIdentifier(old_column.name)),
             MakeUnnumberedRowError()});
      }
      DataType old_type = old_column.type;
      if (IsLegacyVersionOf(old_type.collation, column.type.collation) &&
          !DependsOnWeights(old_, *old_position) && !DependsOnWeights(table_, position)) {
        old_type.collation = column.type.collation;
      }
      // A writer with the old definition could not compute the key of a new member.
      const bool has_new_key_members =
          column.type.HasMembers() && graph.IsInKey(position) &&
          column.type.WithNullable(true) != old_type.WithNullable(true);
      // Only a second column has the new type while the old definition is public.
      const bool changes_results = (IsVisibleToExpressions(old_type, column.type) ||
                                    (column.default_expression != old_column.default_expression &&
                                     IsDefaultChecked(table_, column))) &&
                                   IsEvaluated(graph, position);
      // The stored value of a VIRTUAL column can depend on the scale, and needs a second column.
      if (!is_copied_by_mysql && HaveSameFloatingPointFormat(old_type, column.type) &&
          (old_type.scale == column.type.scale || !HasVirtualReader(graph, position))) {
        old_type = column.type.WithNullable(old_type.nullable);
      }
      if (has_new_key_members || is_numbered || changes_results ||
          !CanChangeInPlace(old_column.name, old_type, column.type, transition_.conditions)) {
        column.id = table_.next_column_id++;
        column.initial_value.clear();
        transition_.converted_columns[column.id] = old_column.id;
      }
      if (!is_numbered) continue;
      // MySQL numbers each row above those that precede it in the primary key. Starting below the
      // stored values is safe only if a unique key detects a repeated one.
      transition_.numbering = {column.id, column.sequence_id};
      if (old_.GetPrimaryIndex().columns[0].position != *old_position ||
          execution::NeedsLeases({table_, position})) {
        table_.auto_increment_start = std::max(table_.auto_increment_start, *highest_value_ + 1);
        transition_.numbering->max_explicit_value = table_.auto_increment_start - 1;
      }
    }
    for (uint32_t position = 0; position < table_.columns.size(); ++position) {
      if (table_.columns[position].IsGenerated())
        TL_RETURN_IF_ERROR(PlanGeneratedColumn(position, graph));
    }
    std::vector<uint32_t> key_positions = old_.shard_key;
    for (const IndexColumn& part : old_.GetPrimaryIndex().columns) {
      key_positions.push_back(part.position);
    }
    for (const uint32_t position : key_positions) {
      const catalog::ColumnId id = old_.columns[position].id;
      if (table_.FindColumnById(id).has_value()) continue;
      moves_rows_ = true;
      drops_key_column_ |= std::ranges::none_of(transition_.converted_columns,
                                                [id](const auto& ids) { return ids.second == id; });
    }
    return OkStatus();
  }

  // The steps can be planned only for valid definitions.
  Status ValidateDefinitions() const {
    std::map<TableId, catalog::TablePointer> tables = {
        {table_.id, std::make_shared<Table>(table_)}};
    for (const Table& child : transition_.dependent_tables) {
      tables[child.id] = std::make_shared<Table>(child);
    }
    Status status = Publication(builder_.catalog(), std::move(tables)).Validate();
    const bool lacks_index = HasErrorCode(status, errors::kMissingParentKey) ||
                             HasErrorCode(status, errors::kIndexNeededByForeignKey);
    if (!lacks_index || dropped_index_name_.empty()) return status;
    return MakeError(errors::kIndexNeededByForeignKey,
                     "Cannot drop index '{}': needed in a foreign key constraint",
                     dropped_index_name_);
  }

  const sql::AlterTable& statement_;
  const std::optional<uint64_t> highest_value_;  // See PlanChangeWithNumbering().
  ChangeBuilder& builder_;
  TableTransition transition_;
  const Table& old_;
  const DependencyGraph old_graph_;
  Table& table_;
  // The columns whose defaults the statement has written, with the new names.
  std::set<catalog::ColumnId> new_default_ids_;
  // The generated columns that get new values although their definitions are unchanged.
  std::set<catalog::ColumnId> recomputed_ids_;
  // Those columns can be in the primary key, the shard key or a foreign key. None is referenced.
  bool replaces_generated_keys_ = false;
  std::string dropped_index_name_;
  // The rows get other keys or partitions, so all indexes are built again.
  bool moves_rows_ = false;
  // Supported only without rows, because the old definition would have no key for a new row.
  bool drops_key_column_ = false;
};

Status PlanAlteration(const sql::AlterTable& statement, std::optional<uint64_t> highest_value,
                      ChangeBuilder& builder) {
  TL_ASSIGN_OR_RETURN(const catalog::TablePointer table,
                      builder.LockExistingTable(statement.table));
  const sql::TableName name{table->database, table->name};
  builder.DescribeJob("ALTER TABLE", name);
  builder.job().set_table_id(table->id);
  if (statement.new_name.has_value()) {
    TL_ASSIGN_OR_RETURN(const sql::TableName new_name, builder.Qualify(*statement.new_name));
    TL_RETURN_IF_ERROR(builder.GetDatabase(new_name.database).status());
    if (new_name != name && builder.IsNameTaken(new_name)) return MakeTableExistsError(new_name);
  }
  TL_RETURN_IF_ERROR(Alteration(statement, table, highest_value, builder).Plan());
  // DISABLE KEYS and the like change nothing, and must not wait for open transactions.
  const auto& steps = builder.job().steps();
  if (steps.size() == 1 && steps[0].tables_size() == 1 &&
      steps[0].tables(0).definition() == catalog::EncodeTable(*table)) {
    builder.job().clear_steps();
  }
  return OkStatus();
}

}  // namespace

Status PlanChange(const sql::AlterTable& statement, ChangeBuilder& builder) {
  return PlanAlteration(statement, std::nullopt, builder);
}

Status PlanCurrentWeights(const catalog::TablePointer& table,
                          const std::vector<uint32_t>& positions, ChangeBuilder& builder) {
  const sql::AlterTable statement;
  Alteration alteration(statement, table, std::nullopt, builder);
  for (const uint32_t position : positions) alteration.UseCurrentWeights(position);
  return alteration.Plan();
}

Status PlanCurrentGeneratedValues(const catalog::TablePointer& table,
                                  const std::vector<uint32_t>& positions,
                                  const std::vector<uint32_t>& checked_positions,
                                  ChangeBuilder& builder) {
  const sql::AlterTable statement;
  Alteration alteration(statement, table, std::nullopt, builder);
  alteration.RecomputeGeneratedColumns(positions);
  alteration.CheckGeneratedColumns(checked_positions);
  return alteration.Plan();
}

bool HasUnnumberedRows(const sql::AlterTable& statement, const Status& outcome) {
  // A conversion meets NULL before the job tests its conditions.
  if (HasErrorCode(outcome, errors::kNullNotAllowed)) {
    return std::ranges::any_of(statement.actions, [](const sql::AlterAction& action) {
      return action.kind == ActionKind::kChangeColumn && action.column.is_auto_increment;
    });
  }
  return outcome == MakeUnnumberedRowError();
}

Status PlanChangeWithNumbering(const sql::AlterTable& statement, uint64_t highest_value,
                               ChangeBuilder& builder) {
  return PlanAlteration(statement, highest_value, builder);
}

}  // namespace twinleaf::ddl
