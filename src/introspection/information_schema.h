#ifndef TWINLEAF_INTROSPECTION_INFORMATION_SCHEMA_H_
#define TWINLEAF_INTROSPECTION_INFORMATION_SCHEMA_H_

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "execution/statement.h"
#include "sql/ast.h"
#include "sql/dialect.h"
#include "topology/control_client.h"
#include "types/time_zone.h"
#include "types/value.h"

// information_schema as virtual tables, and SHOW as queries over them.
namespace twinleaf::introspection {

// Ignores case. Such a database can be selected and read although the catalog lacks it.
bool IsInformationSchema(std::string_view database);

// A planner::VirtualTableFinder. It also finds the variable and status tables under the name of
// performance_schema, and the grant tables of the database mysql.
catalog::TablePointer FindVirtualTable(std::string_view database, std::string_view name);

// The tables whose rows the MySQL server supplies. The comments list their columns; any value can
// be given as a string or as a number, and is converted to the column's type.
enum class SessionTable : uint8_t {
  // VARIABLE_NAME, VARIABLE_VALUE, sorted by name.
  kSessionVariables,
  kGlobalVariables,
  kSessionStatus,
  kGlobalStatus,
  // ID, USER, HOST, DB, COMMAND, TIME, STATE, INFO
  kProcessList,
  // server_tables.cc lists the columns of these.
  kStatementStatistics,
  kDigestSummaries,
  kDeadlocks,
  kTransactions,
  kDataLocks,
  kDataLockWaits,
  kLockWaitDetails,
  kFanOutStatements,
};

// What a user may know of a stored routine.
enum class RoutineVisibility : uint8_t { kNone, kSignature, kDefinition };

class SessionSource {
 public:
  virtual ~SessionSource() = default;

  // May suspend the fiber.
  virtual StatusOr<std::vector<Row>> ListRows(SessionTable table) = 0;

  // For a table of privilege_tables.cc.
  virtual StatusOr<std::vector<Row>> ListPrivilegeRows(const catalog::Table& table) = 0;

  // Returns whether the user has any privilege on the table, or within the database if `table` is
  // empty. Other objects are left out.
  virtual bool IsVisible(std::string_view database, std::string_view table) const = 0;
  // The same for the SELECT privilege.
  virtual bool IsReadable(std::string_view database, std::string_view table) const = 0;

  virtual RoutineVisibility GetRoutineVisibility(const catalog::Routine& /*routine*/) const {
    return RoutineVisibility::kDefinition;
  }

  // Returns whether the database `mysql` is listed, without tables, although the catalog lacks it.
  virtual bool ListsMysqlDatabase() const { return false; }

  virtual TimeZone GetTimeZone() const = 0;
  virtual sql::Dialect GetDialect() const = 0;
  // Returns whether character_set_results is binary, as in mysqldump and mydumper.
  virtual bool HasBinaryResults() const { return false; }

  // Returns a value above those that the AUTO_INCREMENT column of `table` has had. May suspend the
  // fiber.
  virtual StatusOr<uint64_t> ReadAutoIncrementValue(const catalog::Table& table) = 0;
  virtual access::DataClient& GetDataClient() = 0;
};

class MetadataSource;

// The virtual tables as one statement sees them. Used on a fiber of `control_client`'s loop.
class InformationSchema : public execution::VirtualTableReader {
 public:
  // Does no work until a table is read. Both references must outlive this object.
  InformationSchema(catalog::CatalogPointer catalog, topology::ControlClient& control_client,
                    SessionSource& session);
  ~InformationSchema() override;

  // Returns the SELECT that answers `show`: plan it with FindVirtualTable, and run it with this
  // object as the reader. `database` is the session's. It fails with errors::kUnknownDatabase or
  // errors::kUnknownTable for a missing object. The caller answers kWarnings, kErrors and kGrants.
  StatusOr<sql::Statement> RewriteShow(const sql::ShowStatement& show, std::string_view database);

  Status Scan(const catalog::Table& table, absl::FunctionRef<Status(RowView)> consume) override;

  // Returns whether any result so far depends on the catalog.
  bool HasReadCatalog() const;

 private:
  std::unique_ptr<MetadataSource> source_;
};

}  // namespace twinleaf::introspection

#endif  // TWINLEAF_INTROSPECTION_INFORMATION_SCHEMA_H_
