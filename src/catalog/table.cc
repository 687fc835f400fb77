#include "catalog/table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/catalog.pb.h"
#include "catalog/entry_format.h"
#include "catalog/migrations/entry_upgrade.h"
#include "types/data_type.pb.h"

namespace twinleaf::catalog {
namespace {

icu::UnicodeString ConvertToLowerCase(std::string_view name) {
  icu::UnicodeString text = icu::UnicodeString::fromUTF8(name);
  for (int32_t i = 0; i < text.length(); ++i) {
    text.setCharAt(i, static_cast<char16_t>(u_tolower(text[i])));
  }
  return text;
}

void EncodeColumn(const Column& column, stored::Column& output) {
  output.set_id(column.id);
  output.set_name(column.name);
  ByteWriter type_writer(output.mutable_type());
  WriteDataType(column.type, type_writer);
  output.set_is_hidden(column.is_hidden);
  output.set_sequence_id(column.sequence_id);
  output.set_sequence_mode(static_cast<uint32_t>(column.sequence_mode));
  if (column.default_expression) output.set_default_expression(*column.default_expression);
  if (column.on_update_expression) output.set_on_update_expression(*column.on_update_expression);
  if (column.generation_expression) output.set_generation_expression(*column.generation_expression);
  output.set_generation_mode(static_cast<uint32_t>(column.generation_mode));
  output.set_initial_value(column.initial_value);
  output.set_comment(column.comment);
  output.set_ttl_interval(column.ttl_interval);
  for (const std::string& zone : column.ttl_time_zones) output.add_ttl_time_zones(zone);
  output.set_generated_kind(static_cast<uint32_t>(column.generated_kind));
}

StatusOr<Column> DecodeColumn(const stored::Column& input) {
  ByteReader type_reader(input.type());
  Column column{.id = input.id(),
                .name = input.name(),
                .type = ReadDataType(type_reader),
                .is_hidden = input.is_hidden(),
                .sequence_id = input.sequence_id(),
                .sequence_mode = static_cast<SequenceMode>(input.sequence_mode()),
                .generation_mode = static_cast<GenerationMode>(input.generation_mode()),
                .initial_value = input.initial_value(),
                .comment = input.comment(),
                .ttl_interval = input.ttl_interval(),
                .ttl_time_zones = {input.ttl_time_zones().begin(), input.ttl_time_zones().end()},
                .generated_kind = static_cast<GeneratedKind>(input.generated_kind())};
  if (!type_reader.ok()) {
    // The error names the remedy for a type of an earlier release.
    DataTypeProto type;
    if (type.ParseFromString(std::string(ByteReader(input.type()).ReadString()))) {
      TL_RETURN_IF_ERROR(ConvertFromProto(type).status());
    }
    return MakeError(errors::kCorruption, "Column '{}' has a malformed type", column.name);
  }
  if (input.has_default_expression()) column.default_expression = input.default_expression();
  if (input.has_on_update_expression()) column.on_update_expression = input.on_update_expression();
  if (input.has_generation_expression()) {
    column.generation_expression = input.generation_expression();
  }
  return column;
}

void EncodeIndex(const Index& index, stored::Index& output) {
  output.set_id(index.id);
  output.set_name(index.name);
  for (const IndexColumn& column : index.columns) {
    stored::IndexColumn& stored_column = *output.add_columns();
    stored_column.set_position(column.position);
    stored_column.set_prefix_length(column.prefix_length);
    stored_column.set_is_descending(column.is_descending);
    stored_column.set_truncates_sort_key(column.truncates_sort_key);
  }
  output.set_is_unique(index.is_unique);
  output.set_is_global(index.is_global);
  output.set_is_hidden(index.is_hidden);
  output.set_has_duplicates(index.has_duplicates);
  output.set_is_declared_local(index.is_declared_local);
  output.set_lookup_part_count(index.lookup_part_count);
  output.set_routing_part_count(index.routing_part_count);
  output.set_is_fulltext(index.is_fulltext);
  output.set_is_invisible(index.is_invisible);
  output.set_folds_dotted_i(index.folds_dotted_i);
  output.set_state(static_cast<uint32_t>(index.state));
  output.set_comment(index.comment);
  if (!index.shadow.has_value()) return;
  stored::ShadowLayout& shadow = *output.mutable_shadow();
  shadow.set_stores_rows(index.shadow->stores_rows);
  for (const IndexColumn& column : index.shadow->primary_key)
    shadow.add_primary_key(column.position);
  shadow.mutable_shard_key()->Assign(index.shadow->shard_key.begin(),
                                     index.shadow->shard_key.end());
  shadow.set_is_global(index.shadow->is_global);
}

Index DecodeIndex(const stored::Index& input) {
  Index index{.id = input.id(),
              .name = input.name(),
              .is_unique = input.is_unique(),
              .is_global = input.is_global(),
              .is_hidden = input.is_hidden(),
              .state = static_cast<SchemaState>(input.state()),
              .comment = input.comment()};
  for (const stored::IndexColumn& column : input.columns()) {
    index.columns.push_back({column.position(), column.prefix_length(), column.is_descending(),
                             column.truncates_sort_key()});
  }
  index.has_duplicates = input.has_duplicates();
  index.is_declared_local = input.is_declared_local();
  index.lookup_part_count = input.lookup_part_count();
  index.routing_part_count = input.routing_part_count();
  index.is_fulltext = input.is_fulltext();
  index.is_invisible = input.is_invisible();
  index.folds_dotted_i = input.folds_dotted_i();
  if (!input.has_shadow()) return index;
  const stored::ShadowLayout& shadow = input.shadow();
  index.shadow = {.stores_rows = shadow.stores_rows(),
                  .shard_key = {shadow.shard_key().begin(), shadow.shard_key().end()},
                  .is_global = shadow.is_global()};
  for (const uint32_t position : shadow.primary_key())
    index.shadow->primary_key.push_back({position});
  return index;
}

void EncodeForeignKey(const ForeignKey& key, stored::ForeignKey& output) {
  output.set_name(key.name);
  output.mutable_columns()->Assign(key.columns.begin(), key.columns.end());
  output.set_parent_database(key.parent_database);
  output.set_parent_table(key.parent_table);
  output.mutable_parent_columns()->Assign(key.parent_columns.begin(), key.parent_columns.end());
  output.set_on_delete(static_cast<uint32_t>(key.on_delete));
  output.set_on_update(static_cast<uint32_t>(key.on_update));
  output.set_state(static_cast<uint32_t>(key.state));
}

ForeignKey DecodeForeignKey(const stored::ForeignKey& input) {
  return {.name = input.name(),
          .columns = {input.columns().begin(), input.columns().end()},
          .parent_database = input.parent_database(),
          .parent_table = input.parent_table(),
          .parent_columns = {input.parent_columns().begin(), input.parent_columns().end()},
          .on_delete = static_cast<ReferentialAction>(input.on_delete()),
          .on_update = static_cast<ReferentialAction>(input.on_update()),
          .state = static_cast<SchemaState>(input.state())};
}

bool HasValidPositions(const Table& table) {
  const auto is_position = [&](uint32_t position) { return position < table.columns.size(); };
  const auto is_valid_column = [](const Column& column) {
    return column.id <= kMaxColumnId && column.sequence_mode <= SequenceMode::kChanging &&
           (!column.IsGenerated() || column.HasExpressionDefault());
  };
  const auto is_valid_index = [&](const Index& index) {
    if (index.shadow.has_value() &&
        !(std::ranges::all_of(index.shadow->primary_key, is_position, &IndexColumn::position) &&
          std::ranges::all_of(index.shadow->shard_key, is_position))) {
      return false;
    }
    return !index.columns.empty() &&
           std::max(index.lookup_part_count, index.routing_part_count) <= index.CountWholeParts() &&
           std::ranges::all_of(index.columns, is_position, &IndexColumn::position);
  };
  const auto is_valid_key = [&](const ForeignKey& key) {
    return key.columns.size() == key.parent_columns.size() &&
           std::ranges::all_of(key.columns, is_position);
  };
  const auto is_column_id = [&](ColumnId id) { return table.FindColumnById(id).has_value(); };
  for (const MaterializedView& view : table.materialized_views) {
    if (!std::ranges::all_of(view.input_column_ids, is_column_id)) return false;
  }
  return !table.indexes.empty() && std::ranges::all_of(table.columns, is_valid_column) &&
         std::ranges::all_of(table.shard_key, is_position) &&
         std::ranges::all_of(table.indexes, is_valid_index) &&
         std::ranges::all_of(table.foreign_keys, is_valid_key);
}

bool ContainsColumns(std::span<const IndexColumn> parts, std::span<const uint32_t> positions) {
  return std::ranges::all_of(positions, [&](uint32_t position) {
    return std::ranges::any_of(parts, [&](const IndexColumn& part) {
      return part.position == position && part.prefix_length == 0;
    });
  });
}

bool AreCompatible(DataType child, DataType parent) {
  // See execution::ParentLink::compares_both_weights.
  child.collation = GetCurrentVersion(child.collation);
  parent.collation = GetCurrentVersion(parent.collation);
  if (child.id == TypeId::kChar || child.id == TypeId::kVarchar) {
    return (parent.id == TypeId::kChar || parent.id == TypeId::kVarchar) &&
           child.collation == parent.collation;
  }
  return child.id == parent.id && child.is_unsigned == parent.is_unsigned &&
         child.scale == parent.scale && HaveSameKeyEncoding(child, parent);
}

}  // namespace

bool AreNamesEqual(std::string_view left, std::string_view right) {
  if (AreNamesSpelledAlike(left, right)) return true;
  const auto is_ascii = [](std::string_view name) {
    return std::ranges::all_of(name, absl::ascii_isascii);
  };
  return !is_ascii(left) && !is_ascii(right) &&
         ConvertToLowerCase(left) == ConvertToLowerCase(right);
}

bool AreNamesSpelledAlike(std::string_view left, std::string_view right) {
  return absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

bool Index::StartsWith(std::span<const uint32_t> positions) const {
  return CountWholeParts() >= positions.size() &&
         std::ranges::equal(std::span(columns).first(positions.size()), positions, {},
                            &IndexColumn::position);
}

uint32_t Index::CountWholeParts() const {
  if (is_fulltext) return 0;
  const auto is_prefix = [](const IndexColumn& part) { return part.prefix_length != 0; };
  return std::ranges::find_if(columns, is_prefix) - columns.begin();
}

bool ForeignKey::References(const Table& parent) const {
  return parent_database == parent.database && parent_table == parent.name;
}

std::optional<uint32_t> Table::FindColumnById(ColumnId column_id) const {
  const auto found = std::ranges::find(columns, column_id, &Column::id);
  if (found == columns.end()) return std::nullopt;
  return found - columns.begin();
}

std::vector<StorageId> Table::GetStorageIds() const {
  std::vector<StorageId> ids;
  ids.reserve(indexes.size());
  for (const Index& index : indexes) ids.push_back(index.id);
  for (const Column& column : columns) {
    if (column.sequence_id != 0) ids.push_back(column.sequence_id);
  }
  for (const MaterializedView& view : materialized_views) ids.push_back(view.id);
  return ids;
}

std::optional<uint32_t> Table::FindColumn(std::string_view column_name) const {
  for (const auto matches : {AreNamesSpelledAlike, AreNamesEqual}) {
    for (uint32_t i = 0; i < columns.size(); ++i) {
      if (!columns[i].is_hidden && matches(columns[i].name, column_name)) return i;
    }
  }
  return std::nullopt;
}

const Index* Table::FindIndex(std::string_view index_name) const {
  for (const Index& index : indexes) {
    if (!index.is_hidden && AreNamesEqual(index.name, index_name)) return &index;
  }
  return nullptr;
}

std::optional<uint32_t> Table::FindTtlColumn() const {
  for (uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].ttl_interval.empty()) return position;
  }
  return std::nullopt;
}

bool Table::ReferencesItself() const {
  return std::ranges::any_of(foreign_keys,
                             [this](const ForeignKey& key) { return key.References(*this); });
}

std::optional<uint32_t> Table::FindAutoIncrementColumn() const {
  for (uint32_t i = 0; i < columns.size(); ++i) {
    if (!columns[i].is_hidden && columns[i].sequence_id != 0) return i;
  }
  return std::nullopt;
}

bool Table::ContainsShardKey(const Index& index) const {
  return ContainsColumns(index.columns, shard_key);
}

bool Table::IsRoutedByPrefix(const Index& index, size_t part_count) const {
  return index.is_global ? part_count == index.columns.size()
                         : ContainsColumns(std::span(index.columns).first(part_count), shard_key);
}

bool Table::HasRoutedIndex(const ForeignKey& key) const {
  return std::ranges::any_of(indexes, [&](const Index& index) {
    return index.StartsWith(key.columns) &&
           (IsRoutedByPrefix(index, key.columns.size()) ||
            (index.lookup_part_count != 0 && index.lookup_part_count <= key.columns.size()));
  });
}

const Index* Table::FindLookupIndex(const Index& index) const {
  if (index.lookup_part_count == 0) return nullptr;
  const auto found = std::ranges::find_if(indexes, [&](const Index& other) {
    return other.IsLookup() && other.state == SchemaState::kPublic &&
           other.name == index.GetLookupName();
  });
  return found == indexes.end() ? nullptr : &*found;
}

Status Table::CheckUniqueKeys() const {
  for (const Index& index : indexes) {
    if (!index.has_duplicates || index.is_hidden) continue;
    return MakeError(
        errors::kCorruption,
        "Table '{0}.{1}' cannot be written, because FORCE or RESTORE has recovered rows that "
        "repeat values of its unique key '{2}'. Drop that key with ALTER TABLE, after any foreign "
        "key that needs it, correct the rows, and add the keys again",
        database, name, index.name);
  }
  return OkStatus();
}

Status ValidateReference(const Table& child, const ForeignKey& key, const Table& parent) {
  std::vector<uint32_t> positions;
  for (size_t i = 0; i < key.columns.size(); ++i) {
    const std::optional<uint32_t> position = parent.FindColumn(key.parent_columns[i]);
    if (!position.has_value()) {
      return MakeError(errors::kMissingParentColumn,
                       "Failed to add the foreign key constraint. Missing column '{}' for "
                       "constraint '{}' in the referenced table '{}'",
                       key.parent_columns[i], key.name, parent.name);
    }
    const Column& column = child.columns[key.columns[i]];
    if (!AreCompatible(column.type, parent.columns[*position].type)) {
      return MakeError(errors::kIncompatibleReference,
                       "Referencing column '{}' and referenced column '{}' in foreign key "
                       "constraint '{}' are incompatible.",
                       column.name, key.parent_columns[i], key.name);
    }
    positions.push_back(*position);
  }
  const bool has_unique_key = std::ranges::any_of(parent.indexes, [&](const Index& index) {
    return index.is_unique &&
           std::ranges::equal(positions, index.columns, {}, {}, &IndexColumn::position) &&
           std::ranges::none_of(index.columns, &IndexColumn::prefix_length);
  });
  if (has_unique_key) return OkStatus();
  return MakeError(errors::kMissingParentKey,
                   "Failed to add the foreign key constraint. Missing unique key for constraint "
                   "'{}' in the referenced table '{}'",
                   key.name, parent.name);
}

std::string EncodeTable(const Table& table) {
  stored::Table output;
  output.set_id(table.id);
  output.set_version(table.version);
  output.set_database(table.database);
  output.set_name(table.name);
  output.set_is_reference(table.is_reference);
  output.set_is_temporary(table.is_temporary);
  output.set_has_current_generated_values(table.has_current_generated_values);
  for (const Column& column : table.columns) EncodeColumn(column, *output.add_columns());
  output.set_next_column_id(table.next_column_id);
  output.mutable_shard_key()->Assign(table.shard_key.begin(), table.shard_key.end());
  output.set_has_explicit_shard_key(table.has_explicit_shard_key);
  for (const Index& index : table.indexes) EncodeIndex(index, *output.add_indexes());
  for (const ForeignKey& key : table.foreign_keys)
    EncodeForeignKey(key, *output.add_foreign_keys());
  for (const CheckConstraint& check : table.checks) {
    stored::CheckConstraint& stored_check = *output.add_checks();
    stored_check.set_name(check.name);
    stored_check.set_expression(check.expression);
    stored_check.set_is_enforced(check.is_enforced);
    stored_check.set_state(static_cast<uint32_t>(check.state));
  }
  for (const MaterializedView& view : table.materialized_views) {
    EncodeMaterializedView(view, *output.add_materialized_views());
  }
  output.set_auto_increment_start(table.auto_increment_start);
  output.set_collation(table.collation);
  output.set_comment(table.comment);
  output.set_has_dynamic_row_format(table.has_dynamic_row_format);
  if (table.lock.has_value()) {
    output.set_lock_storage_id(table.lock->storage_id);
    output.set_is_lock_of_load(table.lock->is_load);
  }
  output.set_pending_cutover(static_cast<uint32_t>(table.pending_cutover));
  if (const std::optional<ChangeSettings>& settings = table.change_settings) {
    stored::ChangeSettings& stored_settings = *output.mutable_change_settings();
    stored_settings.set_time_zone(std::string(settings->time_zone.GetName()));
    stored_settings.set_statement_time_nanoseconds(
        settings->statement_time.time_since_epoch().count());
    stored_settings.set_refuses_zero_dates(settings->refuses_zero_dates);
    stored_settings.set_refuses_zero_date_parts(settings->refuses_zero_date_parts);
    stored_settings.set_adjusts_invalid_values(settings->adjusts_invalid_values);
    stored_settings.set_copies_bytes_of_bits(settings->copies_bytes_of_bits);
  }
  return SerializeEntry(output);
}

StatusOr<TablePointer> DecodeTable(std::string_view bytes) {
  TL_ASSIGN_OR_RETURN(stored::Table input, ParseEntry<stored::Table>(bytes));
  UpgradeEntry(input);
  auto table = std::make_shared<Table>();
  table->id = input.id();
  table->version = input.version();
  table->database = input.database();
  table->name = input.name();
  table->is_reference = input.is_reference();
  table->is_temporary = input.is_temporary();
  table->has_current_generated_values = input.has_current_generated_values();
  for (const stored::Column& column : input.columns()) {
    TL_ASSIGN_OR_RETURN(table->columns.emplace_back(), DecodeColumn(column));
  }
  table->next_column_id = input.next_column_id();
  table->shard_key.assign(input.shard_key().begin(), input.shard_key().end());
  table->has_explicit_shard_key = input.has_explicit_shard_key();
  for (const stored::Index& index : input.indexes()) table->indexes.push_back(DecodeIndex(index));
  for (const stored::ForeignKey& key : input.foreign_keys()) {
    table->foreign_keys.push_back(DecodeForeignKey(key));
  }
  for (const stored::CheckConstraint& check : input.checks()) {
    table->checks.push_back({check.name(), check.expression(), check.is_enforced(),
                             static_cast<SchemaState>(check.state())});
  }
  for (const stored::MaterializedView& view : input.materialized_views()) {
    TL_ASSIGN_OR_RETURN(table->materialized_views.emplace_back(), DecodeMaterializedView(view));
  }
  table->auto_increment_start = input.auto_increment_start();
  table->collation = input.collation();
  table->comment = input.comment();
  table->has_dynamic_row_format = input.has_dynamic_row_format();
  if (input.lock_storage_id() != 0) {
    table->lock = {input.id(), input.lock_storage_id(), input.is_lock_of_load()};
  }
  table->pending_cutover = static_cast<PendingCutover>(input.pending_cutover());
  if (input.has_change_settings()) {
    const stored::ChangeSettings& settings = input.change_settings();
    TL_ASSIGN_OR_RETURN(const TimeZone time_zone, TimeZone::Find(settings.time_zone()));
    table->change_settings = {time_zone,
                              WallTime(Duration(settings.statement_time_nanoseconds())),
                              settings.refuses_zero_dates(),
                              settings.refuses_zero_date_parts(),
                              settings.adjusts_invalid_values(),
                              settings.copies_bytes_of_bits()};
  }
  if (!HasValidPositions(*table)) {
    return MakeError(errors::kCorruption, "Table '{}' has an invalid key definition", table->name);
  }
  return table;
}

}  // namespace twinleaf::catalog
