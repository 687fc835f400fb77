// Dashboards over materialized views. In every snapshot, also with a transaction's own writes, a
// query has the same answer from a view as from the rows.

#include <array>

#include "base/errors.h"
#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kViewRowCount = 12;
constexpr std::string_view kLowStockView =
    "CREATE MATERIALIZED VIEW IF NOT EXISTS low_stock AS SELECT stock DIV 4, MAX(name), COUNT(*) "
    "FROM items WHERE "
    "stock < 6 GROUP BY 1";
// The placeholder is for an index hint, which rules out the views.
constexpr std::array<std::string_view, 4> kDashboards = {
    "SELECT category, COUNT(*), MIN(stock), MAX(stock), SUM(stock), AVG(price) FROM items {} GROUP "
    "BY 1",
    "SELECT COUNT(price), MIN(stock), SUM(stock * price) FROM items {}",
    "SELECT stock DIV 4, MIN(name), COUNT(*) FROM items {} WHERE stock < 6 GROUP BY 1",
    "SELECT is_odd, MAX(stock) FROM items {} LEFT JOIN categories c ON c.id = category GROUP BY 1"};

class ViewApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {
        fmt::format(
            "CREATE TABLE items (id INT PRIMARY KEY, category INT NOT NULL, stock INT NOT NULL, "
            "price DECIMAL(9, 2), name VARCHAR(9){})",
            DrawText({"", "", ", GLOBAL KEY (name)", ", SHARD KEY (category)"})),
        "CREATE REFERENCE TABLE categories (id INT PRIMARY KEY, is_odd INT)",
        "INSERT INTO categories VALUES (1, 1), (2, 0), (3, 1)",
        "INSERT INTO items VALUES (0, 0, 5, 1.5, 'a'), (1, 0, 5, 2, 'b'), (2, 1, 9, NULL, NULL)",
        "CREATE MATERIALIZED VIEW by_category AS SELECT category, MIN(stock), SUM(stock), "
        "AVG(price), SUM(stock * price) FROM items GROUP BY category",
        std::string(kLowStockView)};
  }

  std::string DrawSchemaChange() override {
    if (DrawNumber(3) == 0) {
      return DrawNumber(2) == 0 ? "DROP MATERIALIZED VIEW IF EXISTS low_stock"
                                : std::string(kLowStockView);
    }
    return "ALTER TABLE items " +
           DrawText({"MODIFY stock DECIMAL(9) NOT NULL", "MODIFY stock INT NOT NULL",
                     "MODIFY stock BIGINT NOT NULL", "ADD note INT DEFAULT 7 FIRST", "DROP note",
                     "ADD SHARD KEY (category)", "ADD SHARD KEY (id)", "ADD SHARD KEY (id)"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(3) == 0) return WriteRows(session);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    for (int count = 1 + DrawNumber(4); count > 0; --count) {
      TL_RETURN_IF_ERROR(DrawNumber(4) == 0
                             ? CheckDashboard(session, kDashboards[DrawNumber(kDashboards.size())])
                             : WriteRows(session));
      SleepRandomly();
    }
    return session.Execute("{}", DrawText({"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}));
  }

  Status CheckInvariants(SqlSession& session, Duration /*start_time*/) override {
    for (const std::string_view query : kDashboards)
      TL_RETURN_IF_ERROR(CheckDashboard(session, query));
    return OkStatus();
  }

 private:
  Status WriteRows(SqlSession& session) {
    const std::string statement =
        DrawNumber(2) == 0
            ? DrawStatement(
                  4, {"UPDATE items SET stock = stock + ? WHERE id = ?",
                      "UPDATE items SET stock = stock - ?, price = price + 0.25 WHERE id = ?"})
            : DrawStatement(
                  kViewRowCount,
                  {"INSERT INTO items (id, category, stock, price, name) "
                   "VALUES (?, ? % 4, ?, ?, ?)",
                   "REPLACE INTO items (id, category, stock, price) VALUES "
                   "(?, ? % 4, ?, 1), (?, 1, ?, 2)",
                   "INSERT INTO items (id, category, stock) VALUES (?, 2, ?) "
                   "ON DUPLICATE KEY UPDATE name = ?",
                   "UPDATE items SET stock = ? WHERE id = ?",
                   "UPDATE items SET category = ? % 4 WHERE id = ?",
                   "UPDATE items SET name = ? WHERE id = ?", "UPDATE items SET id = ? WHERE id = ?",
                   "DELETE FROM items WHERE id = ?"});
    return IgnoreErrors(session.Execute("{}", statement), {errors::kDuplicateEntry.number});
  }

  static Status CheckDashboard(SqlSession& session, std::string_view query) {
    return session.ExpectNoRows("groups in which a view and its table differ",
                                fmt::format("({0} EXCEPT {1}) UNION ALL ({1} EXCEPT {0})",
                                            fmt::format(fmt::runtime(query), ""),
                                            fmt::format(fmt::runtime(query), "USE INDEX ()")));
  }
};

}  // namespace

std::unique_ptr<Application> CreateViewApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<ViewApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
