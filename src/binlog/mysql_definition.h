#ifndef TWINLEAF_BINLOG_MYSQL_DEFINITION_H_
#define TWINLEAF_BINLOG_MYSQL_DEFINITION_H_

#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/table.h"

// Adapts the definitions that MySQL would refuse. From cluster version 6 on, the binary log has the
// adapted ones. Any other definition stays as it is, so that it matches that of a dump.
namespace twinleaf::binlog {

// Gives the longest VARCHAR and VARBINARY columns without an index a TEXT or BLOB type, until a row
// of `table` fits in 65,535 bytes. Before that, CHAR and BINARY columns get a variable length until
// the row fits in a record of InnoDB.
void ShortenRow(catalog::Table& table);

// Returns the position of the AUTO_INCREMENT column of `table` if that column begins no index.
std::optional<uint32_t> FindUnindexedAutoIncrementColumn(const catalog::Table& table);

// Adds an index on that column. The log never drops it, so each table version has another name.
void AddAutoIncrementIndex(catalog::Table& table);

// In MySQL, the name of a foreign key, and that of a check, is unique in its database.
class ConstraintNames {
 public:
  // The first table with a name keeps it.
  void AddTable(const catalog::Table& table);

  // Prefixes the other tables' constraints with their table ids.
  void RenameRepeatedConstraints(catalog::Table& table) const;

  // The tables for which that has an effect.
  const std::vector<TableId>& repeating_table_ids() const { return repeating_table_ids_; }

 private:
  // The database, whether it is a check, and the name in lower case.
  using Key = std::tuple<std::string, bool, std::string>;

  std::map<Key, TableId> owner_ids_;
  std::vector<TableId> repeating_table_ids_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_MYSQL_DEFINITION_H_
