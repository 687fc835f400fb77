#include <fmt/core.h>

#include <chrono>
#include <random>
#include <string>

#include "tests/simulation/aggregator/cluster_fixture.h"

// Stored programs under faults and at their limits. tests/differential compares their semantics.
namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using ::testing::AnyOf;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr int kCheckoutRowCount = 24;

class StoredProgramTest : public ClusterFixture {
 protected:
  void StartWithLedger(uint64_t seed = 1) {
    StartSqlCluster({.seed = seed});
    Execute("CREATE TABLE ledger (call_id INT, line INT, PRIMARY KEY (call_id, line))");
  }

  // Creates `checkout`(id), which writes rows to many partitions in about 240 ms.
  void CreateCheckout(std::string_view start, std::string_view end = "COMMIT;") {
    Execute("DROP PROCEDURE IF EXISTS checkout");
    Execute(fmt::format(
        "CREATE PROCEDURE checkout(id INT) BEGIN DECLARE i INT DEFAULT 0; {} WHILE i < {} DO "
        "SET i = i + 1; INSERT INTO ledger VALUES (id, i); DO SLEEP(0.01); END WHILE; {} END",
        start, kCheckoutRowCount, end));
  }

  // Kills a leaf `delay` after the start of the call, and returns once the cluster is whole again.
  std::string CallDuringFailover(int call_id, Duration delay = 200ms, int leaf_index = 0) {
    client_->SendQuery(fmt::format("CALL checkout({})", call_id));
    cluster_->RunFor(delay);
    cluster_->GetLeaf(leaf_index).Kill();
    std::string answer = client_->ReadAnswer();
    EXPECT_EQ(cluster_->GetLeaf(leaf_index).Start(), OkStatus());
    ExpectHealthy();
    return answer;
  }

  int CountCommittedRows(int call_id) {
    return std::stoi(
        Connect(0)->Query(fmt::format("SELECT COUNT(*) FROM ledger WHERE call_id = {}", call_id)));
  }
};

TEST_F(StoredProgramTest, AHandlerThatIgnoresAFailoverCommitsNoPartOfTheTransaction) {
  StartWithLedger();
  CreateCheckout("DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @failed = 1; START TRANSACTION;");
  EXPECT_THAT(CallDuringFailover(1, 120ms), StartsWith("OK"));
  ASSERT_EQ(Query("SELECT @failed"), "1");
  EXPECT_EQ(CountCommittedRows(1), 0);
  // The client was not told of the rollback, so it cannot go on either.
  EXPECT_THAT(Query("INSERT INTO ledger VALUES (1, 100)"), StartsWith("ERROR 1213"));
  EXPECT_THAT(Query("COMMIT"), StartsWith("ERROR 1213"));
  EXPECT_THAT(Query("COMMIT AND CHAIN"), StartsWith("ERROR 1213"));
  EXPECT_THAT(Query("CREATE TABLE other (id INT)"), StartsWith("ERROR 1213"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM ledger"), "0");
  Execute("ROLLBACK");
  Execute("CALL checkout(2)");
  EXPECT_EQ(CountCommittedRows(2), kCheckoutRowCount);
}

TEST_F(StoredProgramTest, TheClientsTransactionCannotCommitAfterACaughtFailover) {
  StartWithLedger();
  CreateCheckout("DECLARE CONTINUE HANDLER FOR 1213 BEGIN END;", "");
  Execute("SET autocommit = 0");
  Execute("INSERT INTO ledger VALUES (1, 0)");
  CallDuringFailover(1, 120ms);
  EXPECT_THAT(Query("COMMIT"), StartsWith("ERROR 1213"));
  EXPECT_EQ(CountCommittedRows(1), 0);
}

TEST_F(StoredProgramTest, ACallThatHasCommittedNeverAsksForARetry) {
  StartWithLedger();
  int call_id = 0;
  for (const char* handler : {"", "DECLARE EXIT HANDLER FOR 1213 BEGIN ROLLBACK; RESIGNAL; END;",
                              "DECLARE EXIT HANDLER FOR 1213 RESIGNAL SET MYSQL_ERRNO = 5000;"}) {
    for (const char* commit : {"INSERT INTO ledger VALUES (id, 0);",
                               "START TRANSACTION; INSERT INTO ledger VALUES (id, 0);"}) {
      CreateCheckout(fmt::format("{} {} START TRANSACTION;", handler, commit));
      const std::string answer = CallDuringFailover(++call_id);
      EXPECT_THAT(answer, StartsWith("ERROR 50001"));
      EXPECT_THAT(answer, Not(HasSubstr("try restarting")));
      EXPECT_EQ(CountCommittedRows(call_id), 1);
    }
  }
}

TEST_F(StoredProgramTest, AReportedFailoverLeavesTheSessionReadyForARetry) {
  StartWithLedger();
  CreateCheckout("DECLARE EXIT HANDLER FOR SQLEXCEPTION RESIGNAL; START TRANSACTION;");
  EXPECT_THAT(CallDuringFailover(1), StartsWith("ERROR 1213"));
  EXPECT_EQ(CountCommittedRows(1), 0);
  Execute("INSERT INTO ledger VALUES (2, 0)");
}

TEST_F(StoredProgramTest, EachAnswerMatchesWhatWasCommittedAtAnyTimeOfTheFailover) {
  constexpr const char* kHandlers[] = {
      "", "DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;",
      "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @failed = 1;"};
  std::mt19937 random(7);
  StartWithLedger(/*seed=*/7);
  int failure_count = 0;
  for (int call_id = 0; call_id < 12; ++call_id) {
    CreateCheckout(fmt::format("{} START TRANSACTION;", kHandlers[call_id % 3]));
    Execute("SET @failed = 0");
    const std::string answer = CallDuringFailover(call_id, 1ms * (random() % 320), call_id % 4);
    ASSERT_THAT(answer, AnyOf(StartsWith("OK"), StartsWith("ERROR 1213")));
    const bool has_failed = !answer.starts_with("OK") || Query("SELECT @failed") == "1";
    EXPECT_EQ(CountCommittedRows(call_id), has_failed ? 0 : kCheckoutRowCount) << call_id;
    failure_count += has_failed;
    Execute("ROLLBACK");
  }
  EXPECT_GT(failure_count, 3);
}

TEST_F(StoredProgramTest, AFailoverInAFunctionUndoesItsWholeStatement) {
  StartWithLedger();
  Execute(
      "CREATE FUNCTION add_line(id INT, line INT) RETURNS INT BEGIN DECLARE CONTINUE HANDLER FOR "
      "SQLEXCEPTION BEGIN END; INSERT INTO ledger VALUES (id, line); RETURN SLEEP(0.01); END");
  Execute(fmt::format(
      "CREATE PROCEDURE checkout(id INT) WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 "
      "FROM c WHERE n < {}) SELECT SUM(add_line(id, n)) INTO @sum FROM c",
      kCheckoutRowCount));
  EXPECT_THAT(CallDuringFailover(1, 120ms), StartsWith("ERROR 1213"));
  EXPECT_EQ(CountCommittedRows(1), 0);
  Execute("CALL checkout(1)");
  EXPECT_EQ(CountCommittedRows(1), kCheckoutRowCount);
}

TEST_F(StoredProgramTest, AFunctionTakesEffectOnceIfItsStatementLosesADeadlock) {
  StartSqlCluster({});
  Execute("CREATE TABLE counters (id INT PRIMARY KEY, n INT)");
  Execute("INSERT INTO counters VALUES (1, 0), (2, 0)");
  Execute(
      "CREATE FUNCTION add_one(number INT) RETURNS INT BEGIN SET @calls = @calls + 1; "
      "UPDATE counters SET n = n + 1 WHERE id = number; RETURN SLEEP(0.1); END");
  const auto other = Connect(0);
  Execute("SET @calls = 0");
  ASSERT_EQ(other->Query("SET @calls = 0"), "OK");
  client_->SendQuery("SELECT add_one(1) + add_one(2)");
  other->SendQuery("SELECT add_one(2) + add_one(1)");
  EXPECT_EQ(client_->ReadAnswer(), "0");
  EXPECT_EQ(other->ReadAnswer(), "0");
  EXPECT_EQ(Query("SELECT n, @calls FROM counters"), "2,2;2,2");
  EXPECT_EQ(other->Query("SELECT @calls"), "2");
}

TEST_F(StoredProgramTest, NoHandlerCatchesKill) {
  StartSqlCluster({});
  Execute(
      "CREATE PROCEDURE spin() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END; "
      "LOOP DO SLEEP(0.1); END LOOP; END");
  const std::string id = Query("SELECT CONNECTION_ID()");
  client_->SendQuery("CALL spin()");
  cluster_->RunFor(1s);
  EXPECT_EQ(Connect(0)->Query("KILL QUERY " + id), "OK");
  EXPECT_THAT(client_->ReadAnswer(), StartsWith("ERROR 1317"));
  EXPECT_EQ(Query("SELECT 1"), "1");
}

TEST_F(StoredProgramTest, TheDeepestRecursionLeavesRoomForTheDeepestExpression) {
  StartSqlCluster({});
  std::string body =
      "IF n > 0 THEN CALL recurse(n - 1); ELSE PREPARE s FROM @deep; EXECUTE s; END IF;";
  for (int level = 0; level < 100; ++level) body = fmt::format("BEGIN {} END;", body);
  Execute("CREATE PROCEDURE recurse(n INT) " + body);
  std::string expression = "RAND() * 0";
  for (int level = 0; level < 190; ++level) expression = fmt::format("ABS({})", expression);
  Execute(fmt::format("SET max_sp_recursion_depth = 255, @deep = 'SET @r = {}'", expression));
  Execute("CALL recurse(255)");
  EXPECT_EQ(Query("SELECT @r"), "0");
  EXPECT_THAT(Query("CALL recurse(256)"), StartsWith("ERROR 1456"));
  Execute("CREATE PROCEDURE start_recursion() CALL recurse(255)");
  EXPECT_THAT(Query("CALL start_recursion()"), StartsWith("ERROR 1436"));
  for (int level = 0; level < 100; ++level) body = fmt::format("BEGIN {} END;", body);
  EXPECT_THAT(Query("CREATE PROCEDURE deeper(n INT) " + body), StartsWith("ERROR 1436"));
}

TEST_F(StoredProgramTest, EveryAggregatorRunsTheNewestDefinitionWithCachedPlans) {
  StartWithLedger();
  const auto other = Connect(1);
  for (int version = 1; version <= 3; ++version) {
    Execute("DROP PROCEDURE IF EXISTS p");
    Execute(fmt::format(
        "CREATE PROCEDURE p(id INT) IF id > 0 THEN REPLACE INTO ledger VALUES (id, {}); END IF",
        version));
    EXPECT_THAT(other->Query(fmt::format("CALL p({})", version)), StartsWith("OK"));
  }
  EXPECT_EQ(Query("SELECT * FROM ledger ORDER BY 1"), "1,1;2,2;3,3");
  const auto count_plans = [&] {
    const std::string row = other->Query("SHOW STATUS LIKE 'Plan_cache_misses'");
    return std::stoi(row.substr(row.find(',') + 1));
  };
  const int plan_count = count_plans();
  EXPECT_THAT(other->Query("CALL p(9)"), StartsWith("OK"));
  EXPECT_EQ(count_plans(), plan_count);
}

TEST_F(StoredProgramTest, RoutinesAndTheirPrivilegesNeedAFinalizedUpgrade) {
  StartSqlCluster({.cluster_version = cluster_version::kPeakLoad - 1});
  Execute("CREATE USER app");
  Execute("GRANT ALL ON shop.* TO app");
  EXPECT_THAT(Query("CREATE PROCEDURE p() DO 1"), HasSubstr("FINALIZE UPGRADE"));
  EXPECT_THAT(Query("GRANT EXECUTE ON shop.* TO app"), HasSubstr("FINALIZE UPGRADE"));
  for (const char* statement : {"CREATE TABLE t (a CHAR(1) COLLATE latin1_general_ci)",
                                "CREATE DATABASE d COLLATE = 'latin1_general_ci'",
                                "SELECT _latin1'a' COLLATE latin1_general_ci",
                                "CREATE SQL SECURITY INVOKER VIEW v AS SELECT 1"}) {
    EXPECT_THAT(Query(statement), HasSubstr("FINALIZE UPGRADE")) << statement;
  }
  Execute("REVOKE DROP ON shop.* FROM app");
  Execute("GRANT DROP ON shop.* TO app");
  Execute("FINALIZE UPGRADE");
  Execute("CREATE PROCEDURE p() DO 1");
  EXPECT_EQ(Query("SELECT Execute_priv FROM mysql.db WHERE User = 'app'"), "Y");
}

}  // namespace
}  // namespace twinleaf::aggregator
