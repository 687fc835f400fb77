// Every kind of write on a few rows. Each index must agree with the table in every snapshot, also
// after the writes of the reading transaction.

#include "base/errors.h"
#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kIndexedValueCount = 8;

class IndexApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    constexpr std::string_view kColumns =
        "id INT PRIMARY KEY, tenant INT NOT NULL, code INT, category INT, vendor INT, amount INT, "
        "UNIQUE KEY code (code), KEY category (category)";
    if (DrawNumber(5) == 0)
      return {fmt::format("CREATE REFERENCE TABLE items ({}, KEY vendor (vendor))", kColumns)};
    global_keyword_ = "GLOBAL";
    if (DrawNumber(2) == 0) {
      // The foreign key gives the index a lookup index.
      return {"SET GLOBAL auto_global_indexes = ON", "CREATE TABLE categories (id INT PRIMARY KEY)",
              "INSERT INTO categories VALUES (0), (1), (2), (3), (4), (5), (6), (7)",
              fmt::format("CREATE TABLE items ({}, KEY vendor (vendor), FOREIGN KEY (category) "
                          "REFERENCES categories (id)) {}",
                          kColumns, DrawText({"", "SHARD KEY (tenant)", "UNSHARDED"}))};
    }
    return {fmt::format("CREATE TABLE items ({}, GLOBAL KEY vendor (vendor){})", kColumns,
                        DrawText({"", ", SHARD KEY (tenant)"}))};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE items " +
           DrawText({"DROP KEY category, ADD KEY category (category, amount)",
                     "DROP KEY category, ADD " + global_keyword_ + " KEY category (category)",
                     "DROP KEY code, ADD UNIQUE KEY code (code)",
                     "MODIFY code DECIMAL(9), MODIFY vendor INT",
                     "MODIFY code INT, MODIFY vendor DECIMAL(9)", "MODIFY id BIGINT UNSIGNED",
                     "MODIFY id INT", "ADD note INT DEFAULT (amount + 1), ADD KEY (note)",
                     "DROP note"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(2) == 0) return WriteRows(session);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    TL_RETURN_IF_ERROR(session.Execute("SAVEPOINT latest"));
    for (int count = 2 + DrawNumber(4); count > 0; --count) {
      const int kind = DrawNumber(8);
      TL_RETURN_IF_ERROR(kind == 0
                             ? session.Execute("{} latest", DrawText({"SAVEPOINT", "ROLLBACK TO"}))
                         : kind < 4 ? CompareIndex(session)
                                    : WriteRows(session));
      SleepRandomly();
    }
    return session.Execute("{}", DrawText({"COMMIT", "COMMIT", "ROLLBACK"}));
  }

  Status CheckInvariants(SqlSession& session, Duration /*start_time*/) override {
    const std::string column = DrawText({"id", "code"});
    TL_RETURN_IF_ERROR(session.ExpectNoRows(
        "duplicates of " + column,
        fmt::format("SELECT {0} FROM items GROUP BY {0} HAVING COUNT({0} + amount) > 1", column)));
    return CompareIndex(session);
  }

 private:
  Status WriteRows(SqlSession& session) {
    std::string statement;
    if (DrawNumber(5) < 2) {
      statement = DrawText({"INSERT", "INSERT IGNORE", "REPLACE"});
      const bool is_upsert = statement == "INSERT" && DrawNumber(2) == 0;
      statement += " INTO items (id, tenant, code, category, vendor, amount) VALUES ";
      statement += DrawStatement(
          kIndexedValueCount, {"(?, ?, ?, ?, ?, ?)", "(?, ?, ?, ?, ?, ?), (?, ?, NULL, ?, ?, ?)"});
      if (is_upsert) statement += " ON DUPLICATE KEY UPDATE " + DrawAssignment();
    } else {
      statement = DrawNumber(5) == 0 ? "DELETE FROM items" : "UPDATE items SET " + DrawAssignment();
      statement += " WHERE " + DrawStatement(kIndexedValueCount,
                                             {"id = ?", "id = ?", "id IN (?, ?)", "tenant = ?",
                                              "code = ?", "category = ?", "vendor = ?",
                                              "category > ? ORDER BY id LIMIT 2"});
    }
    return IgnoreErrors(session.Execute("{}", statement), {errors::kDuplicateEntry.number});
  }

  std::string DrawAssignment() {
    return DrawStatement(kIndexedValueCount,
                         {"id = ?", "tenant = ?", "code = ?", "category = ?", "vendor = ?",
                          "category = ?, vendor = ?", "amount = amount + 1"});
  }

  // Without `amount`, the index alone has the answer.
  Status CompareIndex(SqlSession& session) {
    const std::string index = DrawText({"code", "category", "vendor"});
    const std::string columns = DrawText({"id, ", "id, amount, "}) + index;
    const std::string condition =
        index + DrawStatement(kIndexedValueCount, {" >= 0", " IN (?, ?, ?, ?)"});
    return session.ExpectNoRows(
        fmt::format("surplus of ({}) in the index", columns),
        fmt::format("SELECT {0}, SUM(weight) FROM (SELECT {0}, 1 AS weight FROM items FORCE INDEX "
                    "({1}) WHERE {2} "
                    "UNION ALL SELECT {0}, -1 FROM items IGNORE INDEX ({1}) WHERE {2}) AS entries "
                    "GROUP BY {0} HAVING SUM(weight) <> 0",
                    columns, index, condition));
  }

  std::string global_keyword_;  // A reference table has no global index.
};

}  // namespace

std::unique_ptr<Application> CreateIndexApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<IndexApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
