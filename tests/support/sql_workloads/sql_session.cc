#include "tests/support/sql_workloads/sql_session.h"

#include <spdlog/spdlog.h>

#include "base/errors.h"

namespace twinleaf::sql_workloads {
namespace {

Status ParseError(const std::string& text, std::string_view statement) {
  if (text == "CLOSED") return MakeError(errors::kNetwork, "the connection is closed");
  if (text == "TIMEOUT") return MakeError(kViolation, "{:.400}: no answer", statement);
  if (!text.starts_with("ERROR ")) return OkStatus();
  const auto number = static_cast<uint16_t>(std::stoi(text.substr(text.find(' '))));
  return MakeError({number, "HY000"}, "{:.400}: {}", statement, text);
}

}  // namespace

SqlSession::SqlSession(simulation::SimulatedCluster& cluster,
                       const simulation::SimulatedNode& aggregator, uint64_t id)
    : client_(&cluster.simulator(), cluster.client_environment(), aggregator.GetMysqlAddress()),
      name_(fmt::format("session {} on {}", id, aggregator.name())) {}

Status SqlSession::LogIn(std::string_view database) {
  return ParseError(client_.LogIn("root", simulation::SimulatedCluster::kRootPassword, database),
                    "login");
}

Status SqlSession::ExpectNoRows(std::string_view description, const std::string& query) {
  TL_ASSIGN_OR_RETURN(const Answer answer, RunStatement(query));
  if (answer.rows.empty()) return OkStatus();
  return MakeError(kViolation, "{}: {}: {}", name_, description, answer.text);
}

StatusOr<Answer> SqlSession::RunStatement(const std::string& statement) {
  spdlog::debug("{} sends {:.400}", name_, statement);
  Answer answer{client_.Query(statement)};
  spdlog::debug("{} gets {}", name_, answer.text);
  TL_RETURN_IF_ERROR(ParseError(answer.text, statement));
  if (answer.text.starts_with("OK "))
    answer.affected_row_count = std::stoull(answer.text.substr(2));
  if (!client_.rows()) return answer;
  for (const aggregator::TestClient::TextRow& row : *client_.rows()) {
    std::vector<int64_t>& values = answer.rows.emplace_back();
    for (const auto& value : row)
      values.push_back(value ? std::strtoll(value->c_str(), nullptr, 10) : 0);
  }
  return answer;
}

}  // namespace twinleaf::sql_workloads
