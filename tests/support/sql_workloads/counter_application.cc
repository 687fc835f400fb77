// Checkouts on hot counters. A quantity equals the sum of its orders and is never negative, and no
// AUTO_INCREMENT value is generated twice.

#include <array>

#include "base/errors.h"
#include "tests/support/sql_workloads/application.h"
#include "tests/support/sql_workloads/write_history.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kItemCount = 2;

class CounterApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {
        "CREATE TABLE stock (item INT PRIMARY KEY, quantity INT NOT NULL, CHECK (quantity >= 0))",
        fmt::format("CREATE TABLE orders (id BIGINT AUTO_INCREMENT, number INT NOT NULL, item INT, "
                    "amount INT, {})",
                    DrawText({"PRIMARY KEY (id)", "PRIMARY KEY (number, id), KEY (id)",
                              "PRIMARY KEY (id), FOREIGN KEY (item) REFERENCES stock (item)"})),
        "INSERT INTO stock VALUES (0, 0), (1, 0)"};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE " +
           DrawText({"stock ADD KEY by_quantity (quantity)", "stock DROP KEY by_quantity",
                     "stock DROP KEY by_quantity", "stock MODIFY quantity DECIMAL(9) NOT NULL",
                     "stock MODIFY quantity INT NOT NULL", "stock ADD note INT DEFAULT 7 FIRST",
                     "stock DROP note", "orders MODIFY id BIGINT UNSIGNED AUTO_INCREMENT",
                     "orders MODIFY id BIGINT AUTO_INCREMENT"});
  }

  Status RunTransaction(SqlSession& session) override {
    Status status = history_.RecordWrite([&](int64_t number) { return AddOrder(session, number); });
    if (status.ok()) return status;
    TL_RETURN_IF_ERROR(IgnoreErrors(status, {errors::kCheckViolated.number}));
    return session.Execute("ROLLBACK");
  }

  Status CheckInvariants(SqlSession& session, Duration start_time) override {
    TL_RETURN_IF_ERROR(
        session.ExpectNoRows("quantities that are negative or differ from the orders",
                             "SELECT item, quantity FROM stock WHERE quantity < 0 OR "
                             "quantity <> (SELECT COALESCE(SUM(amount), 0) FROM orders WHERE "
                             "orders.item = stock.item)"));
    TL_RETURN_IF_ERROR(session.ExpectNoRows(
        "surplus of rows over generated ids",
        "SELECT COUNT(*) - COUNT(DISTINCT id) AS surplus FROM orders HAVING surplus <> 0"));
    TL_ASSIGN_OR_RETURN(const Answer orders, session.Query("SELECT number FROM orders"));
    return history_.CheckRead(orders, start_time);
  }

 private:
  Status AddOrder(SqlSession& session, int64_t number) {
    const int item = DrawNumber(kItemCount);
    const int amount = DrawNumber(4) == 0 ? 1 + DrawNumber(10) : -1 - DrawNumber(3);
    const int earlier_supply = acknowledged_supply_[item];
    if (amount < 0) possible_demand_[item] -= amount;
    Status status = WriteOrder(session, number, item, amount);
    if (status.ok() && amount > 0) acknowledged_supply_[item] += amount;
    if (status.ok() || IsOutcomeUnknown(status)) return status;
    if (HasErrorCode(status, errors::kCheckViolated) && earlier_supply >= possible_demand_[item]) {
      return MakeError(kViolation, "order {} was refused although item {} is in stock", number,
                       item);
    }
    if (amount < 0) possible_demand_[item] += amount;
    return status;
  }

  Status WriteOrder(SqlSession& session, int64_t number, int item, int amount) {
    const std::string condition =
        DrawNumber(2) == 0 ? "" : fmt::format(" AND quantity >= {}", -amount);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    TL_ASSIGN_OR_RETURN(const Answer answer,
                        session.Query("UPDATE stock SET quantity = quantity + {} WHERE item = {}{}",
                                      amount, item, condition));
    if (answer.affected_row_count == 0) return MakeError(errors::kCheckViolated, "out of stock");
    SleepRandomly();
    TL_RETURN_IF_ERROR(session.Execute(
        "INSERT INTO orders (number, item, amount) VALUES ({}, {}, {})", number, item, amount));
    if (DrawNumber(50) == 0) {
      TL_RETURN_IF_ERROR(session.ExpectNoRows(
          "negative quantity after an increment",
          fmt::format("SELECT quantity FROM stock WHERE item = {} AND quantity < 0", item)));
    }
    return session.Execute("COMMIT");
  }

  WriteHistory history_{scheduler()};
  std::array<int, kItemCount> acknowledged_supply_{};
  std::array<int, kItemCount>
      possible_demand_{};  // Of the orders that were started and not refused.
};

}  // namespace

std::unique_ptr<Application> CreateCounterApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<CounterApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
