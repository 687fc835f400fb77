// Changes parents and children concurrently, with each referential action. No snapshot may have an
// orphan.

#include "base/errors.h"
#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kValueCount = 5;

class ForeignKeyApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {
        fmt::format("CREATE {} orders (id INT PRIMARY KEY, total INT)",
                    DrawText({"TABLE", "TABLE", "TABLE", "REFERENCE TABLE"})),
        fmt::format(
            "CREATE TABLE items (id INT PRIMARY KEY, order_id INT NOT NULL, position INT, {}, "
            "FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)",
            DrawText({"KEY by_order (order_id, position)",
                      "UNIQUE KEY by_order (order_id, position)",
                      "KEY by_order (order_id, position), SHARD KEY (order_id)"})),
        "CREATE TABLE reviews (id INT PRIMARY KEY, item_id INT, "
        "FOREIGN KEY (item_id) REFERENCES items (id) ON DELETE SET NULL ON UPDATE CASCADE)",
        "CREATE TABLE payments (id INT PRIMARY KEY, order_id INT, "
        "CONSTRAINT paid_order FOREIGN KEY (order_id) REFERENCES orders (id))"};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE " +
           DrawText({"items DROP KEY by_order, ADD GLOBAL KEY by_order (order_id)",
                     "items DROP KEY by_order, ADD KEY by_order (order_id, position)",
                     "items MODIFY position DECIMAL(9)", "items MODIFY position INT",
                     "orders MODIFY total DECIMAL(9)", "orders MODIFY total INT",
                     "payments MODIFY id BIGINT UNSIGNED", "payments MODIFY id INT",
                     "reviews MODIFY id BIGINT UNSIGNED", "reviews MODIFY id INT",
                     "payments DROP FOREIGN KEY paid_order, ADD CONSTRAINT paid_order FOREIGN KEY "
                     "(order_id) REFERENCES orders (id)"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(2) == 0) return WriteRows(session);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    for (int count = 1 + DrawNumber(3); count > 0; --count) {
      TL_RETURN_IF_ERROR(WriteRows(session));
      SleepRandomly();
    }
    return session.Execute("{}", DrawText({"COMMIT", "COMMIT", "ROLLBACK"}));
  }

  Status CheckInvariants(SqlSession& session, Duration /*start_time*/) override {
    return session.ExpectNoRows(
        "orphans (table number, id, parent id)",
        "SELECT 1, id, order_id FROM items WHERE order_id NOT IN (SELECT id FROM orders) UNION ALL "
        "SELECT 2, id, item_id FROM reviews WHERE item_id >= 0 AND item_id NOT IN (SELECT id FROM "
        "items) UNION ALL "
        "SELECT 3, id, order_id FROM payments WHERE order_id NOT IN (SELECT id FROM orders)");
  }

 private:
  Status WriteRows(SqlSession& session) {
    const std::string statement = DrawStatement(
        kValueCount,
        {"INSERT IGNORE INTO orders VALUES (?, 0), (?, 0)", "REPLACE INTO orders VALUES (?, 0)",
         "UPDATE orders SET id = ? WHERE id = ?",
         "UPDATE orders SET total = total + 1 WHERE id = ?", "DELETE FROM orders WHERE id = ?",
         "INSERT INTO items VALUES (?, ?, ?)",
         "INSERT IGNORE INTO items VALUES (?, ?, ?), (?, ?, ?)",
         "UPDATE items SET position = position - 10", "UPDATE items SET order_id = ? WHERE id = ?",
         "UPDATE items SET id = ? WHERE id = ?", "REPLACE INTO reviews VALUES (?, ?)",
         "UPDATE reviews SET id = ? WHERE item_id = ?", "INSERT INTO payments VALUES (?, ?)",
         "UPDATE payments SET id = ? WHERE id = ?",
         "DELETE FROM payments WHERE order_id IN (?, ?)"});
    return IgnoreErrors(session.Execute("{}", statement),
                        {errors::kDuplicateEntry.number, errors::kNoReferencedRow.number,
                         errors::kRowIsReferenced.number});
  }
};

}  // namespace

std::unique_ptr<Application> CreateForeignKeyApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<ForeignKeyApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
