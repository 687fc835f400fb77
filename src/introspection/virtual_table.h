#ifndef TWINLEAF_INTROSPECTION_VIRTUAL_TABLE_H_
#define TWINLEAF_INTROSPECTION_VIRTUAL_TABLE_H_

#include <absl/functional/function_ref.h>

#include <concepts>
#include <cstddef>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "introspection/information_schema.h"
#include "topology/cluster_status.h"
#include "topology/control_client.h"
#include "types/value.h"

// How the tables of information_schema are declared and filled.
namespace twinleaf::introspection {

// The metadata that one statement reads, limited to what its user may see.
class MetadataSource {
 public:
  MetadataSource(catalog::CatalogPointer catalog, topology::ControlClient& control_client,
                 SessionSource& session)
      : catalog_(std::move(catalog)), control_client_(control_client), session_(session) {}

  const catalog::Catalog& catalog() const {
    has_read_catalog_ = true;
    return *catalog_;
  }
  bool has_read_catalog() const { return has_read_catalog_; }
  SessionSource& session() const { return session_; }
  topology::ClusterMapPointer GetMap() const { return control_client_.GetMap(); }
  // Asks the nodes at the first call, which suspends the fiber.
  const topology::ClusterStatus& GetClusterStatus();

  // Limits the lists to one database, and to one table or view unless `object.name` is empty.
  void RestrictTo(sql::TableName object) { scope_ = std::move(object); }
  bool IsListed(std::string_view database, std::string_view table = {}) const;

  // Returns null if `name` is unknown. It does not consider privileges.
  const catalog::Database* FindDatabase(std::string_view name) const;

  // Sorted by name. Databases and tables include information_schema's own.
  std::vector<const catalog::Database*> ListDatabases() const;
  std::vector<const catalog::Table*> ListTables() const;
  std::vector<const catalog::View*> ListViews() const;

 private:
  catalog::CatalogPointer catalog_;
  topology::ControlClient& control_client_;
  SessionSource& session_;
  sql::TableName scope_;
  std::optional<topology::ClusterStatus> cluster_status_;
  mutable bool has_read_catalog_ = false;
};

// One value of a generated row. The conversions are implicit, so that a row is a braced list.
struct Cell {
  Cell(std::nullopt_t) {}
  Cell(Value content) : value(std::move(content)) {}
  template <std::convertible_to<std::string_view> Text>
  Cell(const Text& text) : value(Value::String(text)) {}
  template <std::integral Integer>
  Cell(Integer number) : value(Value::Uint(number)) {}
  template <typename T>
  Cell(const std::optional<T>& content) : value(content ? Cell(*content).value : Value()) {}

  Value value;
};

inline Cell NullUnless(bool condition, const Cell& cell) { return condition ? cell : std::nullopt; }
inline std::string_view FormatBoolean(bool truth) { return truth ? "YES" : "NO"; }

// Converts generated rows to the types of a table and passes them on, until one is refused.
class RowWriter {
 public:
  RowWriter(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume)
      : table_(table), consume_(consume) {}

  // Missing trailing values are NULL.
  void AddRow(std::initializer_list<Cell> cells);
  // Puts the nine columns that describe `type`, from DATA_TYPE to its full text, between the cells.
  void AddRow(std::initializer_list<Cell> first_cells, const DataType& type,
              std::initializer_list<Cell> last_cells);
  void AddValues(Row row);
  void AddRows(StatusOr<std::vector<Row>> rows);
  const catalog::Table& table() const { return table_; }
  void Fail(const Status& status) { status_.Update(status); }
  const Status& status() const { return status_; }

 private:
  const catalog::Table& table_;
  absl::FunctionRef<Status(RowView)> consume_;
  Status status_;
};

struct VirtualTable {
  std::string_view name;
  // Names separated by spaces. A column is case-insensitive text unless its name ends in one of
  //   :name  case-sensitive text   :int  BIGINT UNSIGNED   :signed  BIGINT   :time  DATETIME(6)
  std::string_view columns;
  // Null for a table that is always empty.
  void (*generate_rows)(MetadataSource& source, RowWriter& writer) = nullptr;
};

std::span<const VirtualTable> GetSchemaTables();     // schema_tables.cc
std::span<const VirtualTable> GetRoutineTables();    // routine_tables.cc
std::span<const VirtualTable> GetServerTables();     // server_tables.cc
std::span<const VirtualTable> GetClusterTables();    // cluster_tables.cc
std::span<const VirtualTable> GetPrivilegeTables();  // privilege_tables.cc
std::span<const VirtualTable> GetGrantTables();      // The same, for the database mysql.

// The definitions of all virtual tables. Their ids are positions for GetVirtualTable().
const catalog::Database& GetInformationSchemaDatabase();
// Returns null for an unknown `name`.
catalog::TablePointer FindGrantTable(std::string_view name);
const VirtualTable& GetVirtualTable(const catalog::Table& definition);

}  // namespace twinleaf::introspection

#endif  // TWINLEAF_INTROSPECTION_VIRTUAL_TABLE_H_
