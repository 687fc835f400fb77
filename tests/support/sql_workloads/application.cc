#include "tests/support/sql_workloads/application.h"

#include <algorithm>
#include <chrono>

#include "io/fiber.h"

namespace twinleaf::sql_workloads {

std::string Application::DrawStatement(int bound, std::initializer_list<std::string_view> choices) {
  std::string statement;
  for (const char character : DrawText(choices)) {
    statement += character == '?' ? std::to_string(DrawNumber(bound)) : std::string(1, character);
  }
  return statement;
}

Status Application::BeginTransaction(SqlSession& session, std::string isolation_level) {
  if (isolation_level.empty()) {
    isolation_level = DrawText(
        {"READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "REPEATABLE READ", "SERIALIZABLE"});
  }
  TL_RETURN_IF_ERROR(session.Execute("SET TRANSACTION ISOLATION LEVEL {}", isolation_level));
  return session.Execute("BEGIN");
}

void Application::SleepRandomly() {
  const int percentile = DrawNumber(100);
  if (percentile < 70) return;
  io::SleepFiber(
      scheduler_->DrawDuration({}, std::chrono::milliseconds(percentile < 99 ? 10 : 1000)));
}

Status IgnoreErrors(Status status, std::initializer_list<int> error_numbers) {
  if (status.ok() || std::ranges::count(error_numbers, GetErrorCode(status).number) != 0)
    return OkStatus();
  return status;
}

}  // namespace twinleaf::sql_workloads
