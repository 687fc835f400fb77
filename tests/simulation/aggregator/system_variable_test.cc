#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;
using SystemVariableTest = ServerFixture;

TEST_F(SystemVariableTest, GlobalValueKeepsItsFraction) {
  ASSERT_EQ(Query("SET GLOBAL long_query_time = 2.5"), "OK");
  EXPECT_EQ(Query("SELECT @@global.long_query_time"), "2.5");
  EXPECT_THAT(Query("SET GLOBAL timestamp = 1000"), IsError(1228));
}

TEST_F(SystemVariableTest, SetGlobalReturnsOnceEveryAggregatorHasTheValue) {
  simulation::SimulatedNode& other = aggregators_.cluster().GetAggregator(1);
  other.SetMapWithheld(true);
  io::Timer timer(aggregators_.cluster().client_environment().loop);
  timer.Start(std::chrono::milliseconds(300), [&other] { other.SetMapWithheld(false); });
  ASSERT_EQ(Query("SET GLOBAL time_zone = '+02:00'"), "OK");
  EXPECT_EQ(ConnectAs(1, "root")->Query("SELECT @@time_zone"), "+02:00");
}

TEST_F(SystemVariableTest, SqlNotesSuppressesOnlyNotes) {
  for (const std::string value : {"1", "0"}) {
    ASSERT_EQ(Query("SET sql_notes = " + value), "OK");
    ASSERT_EQ(Query("DROP TABLE IF EXISTS missing"), "OK");
    EXPECT_EQ(Query("SELECT @@warning_count"), value);
    ASSERT_EQ(Query("DO 1 / 0"), "OK");
    EXPECT_EQ(Query("SELECT @@warning_count"), "1");
  }
}

TEST_F(SystemVariableTest, HintAssignsAVariableForOneStatement) {
  const std::string text =
      R"(SELECT /*+ SET_VAR(time_zone = "+05:00") SET_VAR(group_concat_max_len=2K) SET_VAR(sort_buffer_size = 16M) */ HOUR(FROM_UNIXTIME(0)), LENGTH(GROUP_CONCAT(REPEAT(1, 3000))))";
  EXPECT_EQ(Query(text), "5,2048");
  ASSERT_EQ(Query("PREPARE hinted FROM '" + text + "'"), "OK");
  EXPECT_EQ(Query("EXECUTE hinted"), "5,2048");
  EXPECT_EQ(Query("SELECT @@time_zone, @@group_concat_max_len"), "SYSTEM,1024");
  EXPECT_THAT(Query("SELECT /*+ SET_VAR(div_precision_increment = 9) */ 1 / 3"), IsError(1235));
}

TEST_F(SystemVariableTest, HintAppliesFromAnyQueryBlock) {
  const std::string query = "SELECT /*+ SET_VAR(time_zone = '+05:00') */ HOUR(FROM_UNIXTIME(0)) h";
  EXPECT_EQ(Query("SELECT * FROM (" + query + ") t"), "5");
  ASSERT_EQ(Query("CREATE TABLE hours " + query), "OK 1");
  ASSERT_EQ(Query("INSERT INTO hours " + query), "OK 1");
  EXPECT_EQ(Query("SELECT h FROM hours"), "5;5");
}

TEST_F(SystemVariableTest, HintOfAnInnerOrEarlierQueryBlockHasPrecedence) {
  const std::string first = "SELECT /*+ SET_VAR(time_zone = '+01:00') */ ";
  const std::string second = "SELECT /*+ SET_VAR(time_zone = '+02:00') */ ";
  const std::string hour = "HOUR(FROM_UNIXTIME(0))";
  EXPECT_EQ(Query(first + "(" + second + hour + ")"), "2");
  EXPECT_EQ(Query(first + hour + " UNION " + second + hour), "1");
  ASSERT_EQ(Query("INSERT /*+ SET_VAR(time_zone = '+03:00') */ items (id) " + first + hour),
            "OK 1");
  EXPECT_EQ(Query("SELECT id FROM items"), "1");
}

TEST_F(SystemVariableTest, HintAppliesToTheValuesOfSetAndDo) {
  const std::string hour = "(SELECT /*+ SET_VAR(time_zone = '+05:00') */ HOUR(FROM_UNIXTIME(0)))";
  ASSERT_EQ(Query("SET @first = " + hour + ", time_zone = '+01:00'"), "OK");
  ASSERT_EQ(Query("DO @second := " + hour), "OK");
  EXPECT_EQ(Query("SELECT @first, @second, @@time_zone"), "5,5,+01:00");
}

TEST_F(SystemVariableTest, HintInAViewDefinitionIsIgnored) {
  EXPECT_EQ(Query("CREATE VIEW v AS SELECT /*+ SET_VAR(div_precision_increment = 8) */ 1 / 3"),
            "OK");
  EXPECT_EQ(Query("SELECT * FROM v"), "0.3333");
}

TEST_F(SystemVariableTest, SafeUpdatesHintRequiresAKeyOrALimit) {
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')"), "OK 3");
  const std::string deletion = "DELETE /*+ SET_VAR(sql_safe_updates = ON) */ FROM items ";
  EXPECT_THAT(Query(deletion + "WHERE name = 'a'"), IsError(1175));
  EXPECT_EQ(Query(deletion + "WHERE id = 1"), "OK 1");
  EXPECT_EQ(Query(deletion + "WHERE name = 'b' LIMIT 5"), "OK 1");
  EXPECT_EQ(Query("DELETE FROM items WHERE name = 'c'"), "OK 1");
}

TEST_F(SystemVariableTest, TimeoutHintAppliesToAParenthesizedQuery) {
  EXPECT_THAT(Query("(SELECT /*+ MAX_EXECUTION_TIME(100) */ SLEEP(1))"), IsError(3024));
}

TEST_F(SystemVariableTest, NullDisablesTheTrackingOfVariables) {
  ASSERT_EQ(Query("SET session_track_system_variables = NULL"), "OK");
  ASSERT_EQ(Query("SET time_zone = '+01:00'"), "OK");
  EXPECT_EQ(Query("SELECT @@session_track_system_variables"), "NULL");
}

TEST_F(SystemVariableTest, MaxExecutionTimeEndsOnlySelect) {
  Query("SET max_execution_time = 100");
  EXPECT_EQ(Query("SET @result = SLEEP(1)"), "OK");
  EXPECT_EQ(Query("DO SLEEP(1)"), "OK");
}

TEST_F(SystemVariableTest, AnsiQuotesApplyToDefinitions) {
  Query(R"(CREATE TABLE `a"b` (`c``d` INT COMMENT '`e`'))");
  Query("SET sql_mode = 'ANSI_QUOTES'");
  EXPECT_THAT(Query(R"(SHOW CREATE TABLE "a""b")"),
              HasSubstr("TABLE \"a\"\"b\" (\n  \"c`d\" int DEFAULT NULL COMMENT '`e`'"));
}

// The test client sets CLIENT_IGNORE_SPACE.
TEST_F(SystemVariableTest, LoginFlagAddsItsSqlMode) {
  EXPECT_THAT(Query("SELECT @@sql_mode"), HasSubstr("IGNORE_SPACE"));
}

TEST_F(SystemVariableTest, DatabaseCharacterSetLastsUntilTheNextUse) {
  ASSERT_EQ(Query("SET @@character_set_database = latin1"), "OK");
  EXPECT_EQ(Query("SELECT @@character_set_database"), "latin1");
  Query("CREATE TABLE names (name VARCHAR(9))");
  client_->SetLocalFile("\xe9\n");
  EXPECT_EQ(Query("LOAD DATA LOCAL INFILE 'names' INTO TABLE names"), "OK 1");
  EXPECT_EQ(Query("SELECT name FROM names"), "é");
  Query("USE shop");
  EXPECT_EQ(Query("SELECT @@character_set_database"), "utf8mb4");
}

}  // namespace
}  // namespace twinleaf::aggregator
