// Statements that are large enough to yield, to be compiled on a worker and to be sent and
// committed in parts, beside short ones. Each must still be atomic.

#include <fmt/format.h>

#include <numeric>

#include "tests/support/sql_workloads/application.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kRowCount = 600;
constexpr Duration kMeanBulkInterval = std::chrono::seconds(1);

class BulkApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {fmt::format(
                "CREATE TABLE cells (id INT PRIMARY KEY, value INT NOT NULL, payload MEDIUMTEXT{})",
                DrawText({"", ", KEY (value)", ", GLOBAL KEY (value)"})),
            MakeInsertion(0)};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE cells " +
           DrawText({"ADD KEY by_value (value, id)", "DROP KEY by_value",
                     "MODIFY value DECIMAL(9) NOT NULL", "MODIFY value INT NOT NULL",
                     "MODIFY id DECIMAL(9)", "MODIFY id INT"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (scheduler()->now() < next_bulk_time_) {
      return session.Execute("{} WHERE id IN ({}, {})", kUpdate, DrawEvenId(), DrawEvenId() + 1);
    }
    next_bulk_time_ = scheduler()->now() + scheduler()->DrawDuration({}, 2 * kMeanBulkInterval);
    if (DrawNumber(2) == 0) return UpdateManyRows(session);
    TL_RETURN_IF_ERROR(BeginTransaction(session));
    if (DrawNumber(2) == 0) {
      TL_RETURN_IF_ERROR(session.Execute("DELETE FROM cells"));
      TL_RETURN_IF_ERROR(session.Execute("{}", MakeInsertion(DrawPayloadSize())));
    }
    TL_RETURN_IF_ERROR(UpdateManyRows(session));
    SleepRandomly();
    return session.Execute("{}", DrawText({"COMMIT", "COMMIT", "ROLLBACK"}));
  }

  Status CheckInvariants(SqlSession& session, Duration /*start_time*/) override {
    return session.ExpectNoRows(
        "wrong (row count, sum)",
        fmt::format(
            "SELECT COUNT(*), SUM(value) FROM cells HAVING COUNT(*) <> {} OR SUM(value) <> 0",
            kRowCount));
  }

 private:
  // Keeps the sum if it changes as many even as odd ids.
  static constexpr std::string_view kUpdate = "UPDATE cells SET value = value + IF(id % 2, 1, -1)";

  static std::string MakeInsertion(int payload_size) {
    std::string statement = "INSERT INTO cells VALUES ";
    for (int id = 0; id < kRowCount; ++id) {
      statement +=
          fmt::format("{}({}, 0, '{}')", id == 0 ? "" : ", ", id, std::string(payload_size, 'x'));
    }
    return statement;
  }

  int DrawEvenId() { return 2 * DrawNumber(kRowCount / 2); }
  int DrawPayloadSize() { return DrawNumber(DrawNumber(6) == 0 ? 10'000 : 200); }

  Status UpdateManyRows(SqlSession& session) {
    if (DrawNumber(3) != 0)
      return session.Execute("{}, payload = REPEAT('x', {})", kUpdate, DrawPayloadSize());
    std::vector<int> ids(size_t{10} * kRowCount);
    std::iota(ids.begin(), ids.end(), DrawEvenId());
    return session.Execute("{} WHERE id IN ({})", kUpdate, fmt::join(ids, ", "));
  }

  Duration next_bulk_time_{};
};

}  // namespace

std::unique_ptr<Application> CreateBulkApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<BulkApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
