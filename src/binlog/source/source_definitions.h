#ifndef TWINLEAF_BINLOG_SOURCE_SOURCE_DEFINITIONS_H_
#define TWINLEAF_BINLOG_SOURCE_SOURCE_DEFINITIONS_H_

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/gtid_set.h"
#include "binlog/source/event_decoder.h"
#include "binlog/source/source_connection.h"
#include "catalog/catalog.h"

namespace twinleaf::binlog {

// The properties of a source's tables that row events lack: the order of columns and members, and
// the engine. It reads them from information_schema, where the account sees a table only if it has
// a privilege on it. Those definitions can be newer than an event, so a difference counts only if
// no later statement of the log names the table.
class SourceDefinitions {
 public:
  // `known_gtids` precede the first transaction. `wait` suspends the fiber briefly, and its error
  // ends the work of this object.
  SourceDefinitions(SourceOptions options, GtidSet known_gtids, std::function<Status()> wait);

  // Call it for each transaction of the log, before that is applied to `catalog`. Fails if one of
  // its tables has another order there. A table that cannot be read passes. `last_event` has
  // completed `transaction`.
  Status CheckTransaction(const SourceTransaction& transaction, std::string_view last_event,
                          const catalog::Catalog& catalog);

  // Returns whether the source is known to run no referential action on `child`, because of its
  // engine. It covers the children of the last transaction's tables.
  bool IgnoresForeignKeys(const catalog::Table& child) const;

 private:
  // It is valid until a statement names the table.
  struct TableState {
    // A CREATE TABLE with the order. Its text is empty if that is unknown.
    std::optional<SourceStatement> definition;
    catalog::TablePointer compared_table;
    std::optional<bool> ignores_foreign_keys;
  };

  Status CheckOrder(const SourceTable& source_table, const catalog::TablePointer& table,
                    const catalog::Catalog& catalog);
  void ReadChildEngines(const catalog::Table& parent, const catalog::Catalog& catalog);
  // Forgets what may be incomplete because of a failed query, once `retry_time_` has passed.
  void ResumeQueriesIfDue();
  // Returns no rows from an error until `retry_time_`.
  SourceRows RunQuery(const std::string& query);
  // Returns false only if no statement after `known_gtids_` names the table.
  bool MayChangeLater(std::string_view table_name);
  bool Wait();

  SourceOptions options_;
  GtidSet known_gtids_;
  const std::function<Status()> wait_;
  Status wait_status_;
  std::optional<std::chrono::steady_clock::time_point> retry_time_;  // After a failed query.
  std::chrono::seconds retry_delay_{1};
  std::map<std::pair<std::string, std::string>, TableState> tables_;  // By database and name.
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SOURCE_SOURCE_DEFINITIONS_H_
