#ifndef TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_SESSION_H_
#define TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_SESSION_H_

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/status.h"
#include "tests/simulation/harness/simulated_cluster.h"
#include "tests/support/simulated_aggregator/test_client.h"

namespace twinleaf::sql_workloads {

struct Answer {
  // Requires a row.
  int64_t GetFirstValue() const { return rows.at(0).at(0); }

  std::string text;  // As TestClient formats it.
  uint64_t affected_row_count = 0;
  // A value that is no number, such as NULL, is given as 0.
  std::vector<std::vector<int64_t>> rows;
};

// One MySQL connection. The debug log has each statement and its answer.
class SqlSession {
 public:
  SqlSession(simulation::SimulatedCluster& cluster, const simulation::SimulatedNode& aggregator,
             uint64_t id);

  // These fail with the server's error number, or with errors::kNetwork if the connection is lost.
  Status LogIn(std::string_view database);
  template <typename... Arguments>
  StatusOr<Answer> Query(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return RunStatement(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  template <typename... Arguments>
  Status Execute(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    return Query(format, std::forward<Arguments>(arguments)...).status();
  }

  // Fails with kViolation if `query` returns a row.
  Status ExpectNoRows(std::string_view description, const std::string& query);

  void SetLocalFile(std::string contents) { client_.SetLocalFile(std::move(contents)); }

 private:
  StatusOr<Answer> RunStatement(const std::string& statement);

  aggregator::TestClient client_;
  std::string name_;
};

// A checker has found a broken promise.
inline constexpr ErrorCode kViolation{65000, "HY000"};

}  // namespace twinleaf::sql_workloads

#endif  // TWINLEAF_TESTS_SUPPORT_SQL_WORKLOADS_SQL_SESSION_H_
