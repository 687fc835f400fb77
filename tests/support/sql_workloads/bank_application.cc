// Transfers between accounts. No update is lost, and every snapshot has whole transfers.

#include <array>
#include <numeric>

#include "tests/support/sql_workloads/application.h"
#include "tests/support/sql_workloads/write_history.h"

namespace twinleaf::sql_workloads {
namespace {

constexpr int kAccountCount = 6;
constexpr std::string_view kOpeningTime = "2026-06-01 12:00:00";

class BankApplication final : public Application {
 public:
  using Application::Application;

  std::vector<std::string> DrawSchema() override {
    return {
        fmt::format("CREATE TABLE accounts (id INT PRIMARY KEY, number INT NOT NULL, balance INT "
                    "DEFAULT 0, "
                    "opened_at DATETIME DEFAULT '{}', UNIQUE KEY (number){})",
                    kOpeningTime, DrawText({"", ", KEY (balance)"})),
        "CREATE TABLE transfers (id INT PRIMARY KEY, source INT, target INT, amount INT)",
        "INSERT INTO accounts (id, number) VALUES (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5)"};
  }

  std::string DrawSchemaChange() override {
    return "ALTER TABLE " +
           DrawText({"accounts MODIFY opened_at TIMESTAMP", "accounts MODIFY opened_at DATETIME",
                     "accounts MODIFY balance DECIMAL(12)", "accounts MODIFY balance INT",
                     "accounts DROP PRIMARY KEY, ADD PRIMARY KEY (number, id)",
                     "accounts DROP PRIMARY KEY, ADD PRIMARY KEY (id)",
                     "transfers MODIFY id BIGINT UNSIGNED", "transfers MODIFY id INT",
                     "transfers ADD sequence_number BIGINT AUTO_INCREMENT UNIQUE",
                     "transfers DROP sequence_number"});
  }

  Status RunTransaction(SqlSession& session) override {
    if (DrawNumber(3) == 0) return ReadRepeatably(session);
    return history_.RecordWrite([&](int64_t number) -> Status {
      const int source = DrawNumber(kAccountCount);
      const int target = DrawNumber(kAccountCount);
      const int amount = 1 + DrawNumber(100);
      TL_RETURN_IF_ERROR(session.Execute("SET time_zone = '+0{}:00'", DrawNumber(10)));
      const bool is_serializable = DrawNumber(4) == 0;
      TL_RETURN_IF_ERROR(BeginTransaction(session, is_serializable ? "SERIALIZABLE" : ""));
      TL_RETURN_IF_ERROR(AddToBalance(session, source, -amount, is_serializable));
      TL_RETURN_IF_ERROR(AddToBalance(session, target, amount, is_serializable));
      TL_RETURN_IF_ERROR(session.Execute(
          "INSERT INTO transfers (id, source, target, amount) VALUES ({}, {}, {}, {})", number,
          source, target, amount));
      SleepRandomly();
      return session.Execute("COMMIT");
    });
  }

  Status CheckInvariants(SqlSession& session, Duration start_time) override {
    TL_RETURN_IF_ERROR(session.Execute("SET time_zone = 'SYSTEM'"));
    TL_RETURN_IF_ERROR(session.ExpectNoRows(
        "accounts with a changed opened_at",
        fmt::format("SELECT id FROM accounts WHERE NOT opened_at <=> '{}'", kOpeningTime)));
    TL_RETURN_IF_ERROR(session.ExpectNoRows(
        "balances that differ from the transfers (id, difference)",
        "SELECT id, SUM(balance) FROM (SELECT id, balance FROM accounts UNION ALL "
        "SELECT source, SUM(amount) FROM transfers GROUP BY source UNION ALL "
        "SELECT target, -SUM(amount) FROM transfers GROUP BY target) AS sums GROUP BY id HAVING "
        "SUM(balance) <> 0"));
    TL_ASSIGN_OR_RETURN(const Answer transfers, session.Query("SELECT id FROM transfers"));
    return history_.CheckRead(transfers, start_time);
  }

 private:
  std::string DrawCondition(int account) {
    return fmt::format("{} = {}", DrawText({"id", "id", "number"}), account);
  }

  Status AddToBalance(SqlSession& session, int account, int amount, bool is_serializable) {
    const std::string condition = DrawCondition(account);
    if (DrawNumber(2) == 0)
      return session.Execute("UPDATE accounts SET balance = balance + {} WHERE {}", amount,
                             condition);
    TL_ASSIGN_OR_RETURN(const int64_t balance,
                        ReadBalance(session, account,
                                    is_serializable ? "" : DrawText({"FOR UPDATE", "FOR SHARE"})));
    SleepRandomly();
    return session.Execute("UPDATE accounts SET balance = {} WHERE {}", balance + amount,
                           condition);
  }

  StatusOr<int64_t> ReadBalance(SqlSession& session, int account, std::string_view lock_clause) {
    TL_ASSIGN_OR_RETURN(const Answer answer,
                        session.Query("SELECT balance FROM accounts WHERE {} {}",
                                      DrawCondition(account), lock_clause));
    if (answer.rows.size() == 1) return answer.GetFirstValue();
    return MakeError(kViolation, "account {} has {} rows, expected 1", account, answer.rows.size());
  }

  Status ReadRepeatably(SqlSession& session) {
    TL_RETURN_IF_ERROR(session.Execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"));
    TL_RETURN_IF_ERROR(
        session.Execute("START TRANSACTION {}", DrawText({"", "", "WITH CONSISTENT SNAPSHOT"})));
    std::array<int64_t, kAccountCount> balances{};
    for (int account = 0; account < kAccountCount; ++account) {
      TL_ASSIGN_OR_RETURN(balances[account], ReadBalance(session, account, ""));
      SleepRandomly();
    }
    if (const int64_t sum = std::reduce(balances.begin(), balances.end()); sum != 0) {
      return MakeError(kViolation, "the balances of a snapshot sum to {}, expected 0", sum);
    }
    const int account = DrawNumber(kAccountCount);
    TL_ASSIGN_OR_RETURN(const int64_t balance, ReadBalance(session, account, ""));
    if (balance == balances[account]) return session.Execute("COMMIT");
    return MakeError(kViolation, "a repeated read of account {} gives {}, expected {}", account,
                     balance, balances[account]);
  }

  WriteHistory history_{scheduler()};
};

}  // namespace

std::unique_ptr<Application> CreateBankApplication(simulated_io::Scheduler* scheduler) {
  return std::make_unique<BankApplication>(scheduler);
}

}  // namespace twinleaf::sql_workloads
