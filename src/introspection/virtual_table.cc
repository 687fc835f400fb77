#include "introspection/virtual_table.h"

#include <absl/strings/str_split.h>

#include <array>
#include <memory>
#include <utility>

#include "base/check.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"
#include "io/fiber.h"
#include "types/conversion.h"

namespace twinleaf::introspection {
namespace {

constexpr uint32_t kNameLength = 64;
constexpr uint32_t kValueLength = 16383;

const std::vector<VirtualTable>& GetAllTables() {
  static const auto tables = [] {
    std::vector<VirtualTable> all;
    for (const auto group : {GetSchemaTables(), GetRoutineTables(), GetServerTables(),
                             GetClusterTables(), GetPrivilegeTables()}) {
      all.insert(all.end(), group.begin(), group.end());
    }
    return all;
  }();
  return tables;
}

DataType GetColumnType(std::string_view suffix) {
  if (suffix == "name") return DataType::Varchar(kNameLength, Collation::kUtf8mb4Bin);
  if (suffix == "int") return DataType::BigInt(true);
  if (suffix == "signed") return DataType::BigInt(false);
  if (suffix == "time") return DataType::Temporal(TypeId::kDateTime, kMaxFractionalDigits);
  TL_CHECK(suffix.empty(), "suffix is {}", suffix);
  return DataType::Varchar(kValueLength);
}

catalog::TablePointer DefineTable(const VirtualTable& source, TableId id,
                                  const catalog::Database& database) {
  auto table = std::make_shared<catalog::Table>();
  table->id = id;
  table->database = database.name;
  table->name = source.name;
  table->collation = database.collation;
  for (const absl::string_view column : absl::StrSplit(std::string(source.columns), ' ')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(column, ':');
    table->columns.push_back(
        {.id = table->next_column_id++, .name = parts.first, .type = GetColumnType(parts.second)});
  }
  return table;
}

std::optional<uint32_t> GetDeclaredPrecision(const DataType& type) {
  constexpr uint32_t kFloatPrecision = 12;
  constexpr uint32_t kDoublePrecision = 22;
  constexpr std::array<uint32_t, 5> kIntegerPrecisions = {3, 5, 7, 10, 19};
  if (!type.IsNumeric() || type.id == TypeId::kYear) return std::nullopt;
  if (type.id <= TypeId::kBigInt) {
    return kIntegerPrecisions[static_cast<int>(type.id) - static_cast<int>(TypeId::kTinyInt)] +
           (type.id == TypeId::kBigInt && type.is_unsigned ? 1 : 0);
  }
  if (!type.IsFloatingPoint() || type.scale != kFloatingScale) return type.length;
  return type.id == TypeId::kFloat ? kFloatPrecision : kDoublePrecision;
}

const catalog::Database& GetMysqlDatabase() {
  static const catalog::Database database{"mysql", GetInformationSchemaDatabase().collation};
  return database;
}

// CREATE TABLE ... SELECT fills its table under a name that a reloaded dump can also have left.
bool IsBeingCreated(const MetadataSource& source, std::string_view database,
                    std::string_view name) {
  if (!ddl::IsUnfinishedTableName(name)) return false;
  const catalog::TablePointer table = source.catalog().FindTable(database, name);
  if (table == nullptr) return false;
  const topology::ClusterMapPointer map = source.GetMap();
  // The job can have ended since the statement's version of the catalog.
  if (map->state().catalog().version() != source.catalog().version()) return true;
  const ddl::JobMap jobs = ddl::DecodeJobs(map->state().catalog()).value_or(ddl::JobMap());
  return std::ranges::any_of(jobs, [&](const auto& entry) {
    return !HasEnded(entry.second) &&
           std::ranges::count(entry.second.locked_table_ids(), table->id) != 0;
  });
}

}  // namespace

const catalog::Database& GetInformationSchemaDatabase() {
  static const catalog::Database database = [] {
    catalog::Database result{"information_schema",
                             std::string(GetCollationInfo(kDefaultCollation).name)};
    TableId id = 0;
    for (const VirtualTable& table : GetAllTables()) {
      result.tables[std::string(table.name)] = DefineTable(table, id++, result);
    }
    return result;
  }();
  return database;
}

catalog::TablePointer FindGrantTable(std::string_view name) {
  const std::span<const VirtualTable> tables = GetGrantTables();
  const auto found = std::ranges::find(tables, name, &VirtualTable::name);
  if (found == tables.end()) return nullptr;
  return DefineTable(*found, GetAllTables().size() + (found - tables.begin()), GetMysqlDatabase());
}

const VirtualTable& GetVirtualTable(const catalog::Table& definition) {
  const size_t first_grant_table_id = GetAllTables().size();
  return definition.id < first_grant_table_id
             ? GetAllTables()[definition.id]
             : GetGrantTables()[definition.id - first_grant_table_id];
}

const topology::ClusterStatus& MetadataSource::GetClusterStatus() {
  if (!cluster_status_.has_value()) {
    const auto reply = std::make_shared<std::pair<io::FiberEvent, topology::ClusterStatus>>();
    control_client_.QueryClusterStatus([reply](topology::ClusterStatus status) {
      reply->second = std::move(status);
      reply->first.Notify();
    });
    reply->first.Wait();
    cluster_status_ = std::move(reply->second);
  }
  return *cluster_status_;
}

bool MetadataSource::IsListed(std::string_view database, std::string_view table) const {
  if ((!scope_.database.empty() && database != scope_.database) ||
      (!scope_.name.empty() && !table.empty() && table != scope_.name)) {
    return false;
  }
  return IsInformationSchema(database) ||
         (database == "mysql" && table.empty() && session_.ListsMysqlDatabase()) ||
         (!ddl::IsInternalName(database) && !ddl::IsInternalName(table) &&
          !IsBeingCreated(*this, database, table) && session_.IsVisible(database, table));
}

const catalog::Database* MetadataSource::FindDatabase(std::string_view name) const {
  if (const catalog::Database* database = catalog().FindDatabase(name)) return database;
  return name == "mysql" && session_.ListsMysqlDatabase() ? &GetMysqlDatabase() : nullptr;
}

std::vector<const catalog::Database*> MetadataSource::ListDatabases() const {
  std::vector<const catalog::Database*> databases = {&GetInformationSchemaDatabase()};
  if (FindDatabase("mysql") == &GetMysqlDatabase()) databases.push_back(&GetMysqlDatabase());
  for (const auto& [name, database] : catalog().databases()) databases.push_back(&database);
  std::erase_if(databases, [this](const auto* database) { return !IsListed(database->name); });
  std::ranges::sort(databases, {}, &catalog::Database::name);
  return databases;
}

std::vector<const catalog::Table*> MetadataSource::ListTables() const {
  if (const auto table = catalog().FindTemporaryTable(scope_.database, scope_.name))
    return {table.get()};
  std::vector<const catalog::Table*> tables;
  for (const catalog::Database* database : ListDatabases()) {
    for (const auto& [name, table] : database->tables) {
      if (IsListed(database->name, name)) tables.push_back(table.get());
    }
  }
  return tables;
}

std::vector<const catalog::View*> MetadataSource::ListViews() const {
  if (catalog().FindTemporaryTable(scope_.database, scope_.name) != nullptr) return {};
  std::vector<const catalog::View*> views;
  for (const catalog::Database* database : ListDatabases()) {
    for (const auto& [name, view] : database->views) {
      if (IsListed(database->name, name)) views.push_back(&view);
    }
  }
  return views;
}

void RowWriter::AddRow(std::initializer_list<Cell> cells) {
  Row row;
  row.reserve(table_.columns.size());
  for (const Cell& cell : cells) row.push_back(cell.value);
  AddValues(std::move(row));
}

void RowWriter::AddRow(std::initializer_list<Cell> first_cells, const DataType& type,
                       std::initializer_list<Cell> last_cells) {
  const CollationInfo& collation = GetCollationInfo(type.collation);
  const bool is_text = type.IsString() && !type.IsBinaryString();
  const uint64_t length = type.HasMembers() ? GetDisplayLength(type) : type.length;
  const bool has_scale = type.IsNumeric() && type.id != TypeId::kYear && type.id != TypeId::kBit &&
                         type.scale != kFloatingScale;
  const std::initializer_list<Cell> type_cells = {
      GetTypeName(type),
      NullUnless(type.IsString(), length),
      NullUnless(type.IsString(),
                 type.id == TypeId::kText ? length : length * collation.max_bytes_per_character),
      GetDeclaredPrecision(type),
      NullUnless(has_scale, type.scale),
      NullUnless(type.IsTemporal() && type.id != TypeId::kDate, type.scale),
      NullUnless(is_text, collation.character_set_name),
      NullUnless(is_text, collation.name),
      FormatType(type)};
  Row row;
  for (const Cell& cell : first_cells) row.push_back(cell.value);
  for (const Cell& cell : type_cells)
    row.push_back(type.id == TypeId::kNull ? Value() : cell.value);
  if (type.id == TypeId::kNull) row[first_cells.size()] = Value::String("");
  for (const Cell& cell : last_cells) row.push_back(cell.value);
  AddValues(std::move(row));
}

void RowWriter::AddRows(StatusOr<std::vector<Row>> rows) {
  if (!rows.ok()) return Fail(rows.status());
  for (Row& row : *rows) AddValues(std::move(row));
}

void RowWriter::AddValues(Row row) {
  if (!status_.ok()) return;
  TL_CHECK(row.size() <= table_.columns.size(), "table {}", table_.name);
  row.resize(table_.columns.size());
  ConversionContext context;
  for (size_t i = 0; i < row.size(); ++i) {
    const catalog::Column& column = table_.columns[i];
    if (row[i].is_null() || row[i].kind() == GetValueKind(column.type)) continue;
    Fail(AssignToColumn(GetLiteralType(row[i]), column.type, {column.name}, context, &row[i]));
  }
  if (status_.ok()) status_ = consume_(row);
}

}  // namespace twinleaf::introspection
