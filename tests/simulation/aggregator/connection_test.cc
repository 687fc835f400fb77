#include <absl/cleanup/cleanup.h>

#include "base/node_memory.h"
#include "mysql/constants.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::literals;
using ::testing::HasSubstr;
using ConnectionTest = ServerFixture;

// The returned object restores the default when it is destroyed.
auto OverrideMemoryLimit(size_t limit) {
  SetMemoryBudget(limit);
  return absl::Cleanup([] { SetMemoryBudget(kDefaultMemoryBudget); });
}

TEST_F(ConnectionTest, ChecksThePasswordAndTheDatabase) {
  EXPECT_THAT(Connect(1)->LogIn("root", "wrong"), IsError(1045));
  EXPECT_THAT(Connect(1)->LogIn("nobody", "password"), IsError(1045));
  EXPECT_THAT(Connect(1)->LogIn("root", "password", "missing"), IsError(1049));
  EXPECT_EQ(Connect(1)->LogIn("root", "password", "shop", "mysql_native_password"), "OK");
}

TEST_F(ConnectionTest, AnEmptyPasswordNeedsALoopbackClient) {
  ASSERT_EQ(Query("CREATE USER guest"), "OK");
  EXPECT_THAT(Connect(0)->LogIn("guest", ""), IsError(1045));
}

TEST_F(ConnectionTest, LimitsConnections) {
  std::vector<std::unique_ptr<TestClient>> clients;
  while (clients.size() < kMaxConnections) clients.push_back(ConnectAs(1, "root"));
  EXPECT_THAT(Connect(1)->LogIn("root", "password"), IsError(1040));
  clients.pop_back();
  simulator_.RunFor(1s);
  EXPECT_EQ(Connect(1)->LogIn("root", "password"), "OK");
}

TEST_F(ConnectionTest, LimitsTheTimeBeforeLogin) {
  const auto client = Connect(0);
  client->ReadMessage();
  const Duration start_time = simulator_.now();
  EXPECT_THAT(client->ReadAnswer(), IsError(1159));
  EXPECT_GE(simulator_.now() - start_time, 9s);
  EXPECT_LE(simulator_.now() - start_time, 12s);
}

TEST_F(ConnectionTest, ClosesAnIdleConnectionAndRollsBack) {
  const auto client = ConnectAs(0, "root");
  client->Query("SET wait_timeout = 5, autocommit = 0");
  ASSERT_EQ(client->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  EXPECT_THAT(client->ReadAnswer(), IsError(4031));
  EXPECT_EQ(Query("INSERT INTO items VALUES (1, 'b')"), "OK 1");
}

TEST_F(ConnectionTest, IsNotIdleWhileItHasUnsentOutput) {
  Query("SET wait_timeout = 2");
  client_->SetInputPaused(true);
  // The second result exceeds the network's window, and fits the connection's output buffer.
  for (int i = 0; i < 2; ++i) {
    client_->SendQuery("SELECT REPEAT('x', 200000)");
    simulator_.RunFor(100ms);
  }
  simulator_.RunFor(10s);
  client_->SetInputPaused(false);
  for (int i = 0; i < 2; ++i) EXPECT_EQ(client_->ReadAnswer().size(), 200000);
  EXPECT_EQ(Query("SELECT 1"), "1");
}

TEST_F(ConnectionTest, CarriesMessagesOfSeveralPacketsUpToTheLimit) {
  const std::string text(17 << 20, 'x');
  EXPECT_TRUE(Query("SELECT '" + text + "' AS a") == text);
  EXPECT_THAT(Query("SELECT '" + text + text + "'"), IsError(1153));
  EXPECT_EQ(client_->ReadAnswer(), "CLOSED");
}

TEST_F(ConnectionTest, KeepsTheOrderOfLargeAndSmallMessages) {
  const std::string text = std::string(5 << 20, 'x') + "y";
  client_->SendQuery("SELECT '" + text + "' AS a");
  client_->SendQuery("SELECT 2");
  client_->SendQuery("SELECT RIGHT('" + text + "', 2) AS a");
  EXPECT_TRUE(client_->ReadAnswer() == text);
  EXPECT_EQ(client_->ReadAnswer(), "2");
  EXPECT_EQ(client_->ReadAnswer(), "xy");
}

TEST_F(ConnectionTest, LimitsTheMessagesOfAllConnectionsTogether) {
  const auto restore_limit = OverrideMemoryLimit(8 << 20);
  const std::string padding(3 << 20, ' ');
  const auto preparing = ConnectAs(0, "root");
  preparing->SendCommand(
      "\x16"
      "COMMIT" +
      padding);
  ASSERT_TRUE(preparing->ReadMessage()->starts_with('\0'));
  const auto stalled = ConnectAs(0, "root");
  stalled->SendBytes("\0\0\x40\0"s + padding);
  simulator_.RunFor(5s);
  EXPECT_THAT(ConnectAs(0, "root")->Query("SELECT 1" + padding), IsError(1041));
  EXPECT_EQ(Query("SELECT 1"), "1");

  simulator_.RunFor(61s);
  EXPECT_EQ(stalled->ReadAnswer(), "CLOSED");
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Query("SELECT 1" + padding), "1");
}

TEST_F(ConnectionTest, MalformedInputAffectsOnlyItsConnection) {
  const auto client = ConnectAs(0, "root");
  for (const auto& [message, error_number] : {std::pair("", 1047),
                                              {"\x63", 1047},
                                              {"\x17", 1243},
                                              {"\x1b", 1047},
                                              {"\x1b\7\7", 1047},
                                              {"\3", 1065},
                                              {"\3SELEC", 1064},
                                              {"\x16(", 1064}}) {
    client->SendCommand(message);
    EXPECT_THAT(client->ReadAnswer(), IsError(error_number));
  }
  EXPECT_THAT(client->Query("SELECT " + std::string(100000, '(')), IsError(1436));
  client->SendBytes("\1\0\0\7\x0e"s);
  EXPECT_THAT(client->ReadAnswer(), IsError(1156));
  EXPECT_EQ(client->ReadAnswer(), "CLOSED");

  const auto http_client = Connect(0);
  http_client->ReadMessage();
  http_client->SendMessage("GET / HTTP/1.1");
  EXPECT_THAT(http_client->ReadAnswer(), IsError(1043));
  EXPECT_EQ(Query("SELECT 1"), "1");
}

TEST_F(ConnectionTest, AnswersPipelinedAndMultipleStatementsInOrder) {
  client_->SendQuery("SELECT SLEEP(1)");
  client_->SendQuery("SELECT 2; SET @a = 3; SELECT @a; SELEC; SELECT 4");
  client_->SendQuery("SELECT 5;");
  for (const char* expected : {"0", "2", "OK", "3"}) EXPECT_EQ(client_->ReadAnswer(), expected);
  EXPECT_THAT(client_->ReadAnswer(), IsError(1064));
  EXPECT_EQ(client_->ReadAnswer(), "5");
}

TEST_F(ConnectionTest, KillOutsideADataAccessDoesNotAffectTheNextStatement) {
  const auto client = ConnectAs(0, "root");
  const std::string kill = "KILL QUERY " + client->Query("SELECT CONNECTION_ID()");
  client->Query("BEGIN");
  EXPECT_EQ(Query(kill), "OK");
  EXPECT_EQ(client->Query("INSERT INTO items VALUES (1, 'a')"), "OK 1");
  client->SendQuery("DO SLEEP(50)");
  simulator_.RunFor(1s);
  EXPECT_EQ(Query(kill), "OK");
  EXPECT_THAT(client->ReadAnswer(), IsError(1317));
  EXPECT_EQ(client->Query("SELECT name FROM items"), "a");
}

TEST_F(ConnectionTest, LimitsPreparedStatements) {
  for (uint32_t i = 0; i < kMaxPreparedStatementCount; ++i) {
    client_->SendCommand(
        "\x16"
        "COMMIT");
    EXPECT_TRUE(client_->ReadMessage()->starts_with('\0'));
  }
  client_->SendCommand(
      "\x16"
      "COMMIT");
  EXPECT_THAT(client_->ReadAnswer(), IsError(1461));
  client_->SendCommand("\x19\1\0\0\0"s);
  client_->SendCommand(
      "\x16"
      "COMMIT");
  EXPECT_TRUE(client_->ReadMessage()->starts_with('\0'));
}

TEST_F(ConnectionTest, FetchesFromACursor) {
  // The messages that follow the last command, up to the first end marker.
  const auto read_messages = [&] {
    std::vector<std::string> messages;
    do {
      messages.push_back(client_->ReadMessage().value());
    } while (!messages.back().starts_with('\xfe'));
    return messages;
  };
  const auto get_status_flags = [](const std::string& end_marker) {
    return ByteReader(std::string_view(end_marker).substr(3)).ReadFixed<uint16_t>() &
           ~mysql::server_status::kAutocommit;
  };
  const std::string execute = "\x17\1\0\0\0\1\1\0\0\0"s;
  const std::string fetch_two_rows = "\x1c\1\0\0\0\2\0\0\0"s;
  Query("INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c')");
  client_->SendCommand(
      "\x16"
      "SELECT name FROM items ORDER BY id");
  read_messages();

  client_->SendCommand(execute);
  std::vector<std::string> messages = read_messages();
  ASSERT_EQ(messages.size(), 3);
  EXPECT_EQ(get_status_flags(messages[2]), mysql::server_status::kCursorExists);
  EXPECT_EQ(Query("DELETE FROM items"), "OK 3");
  client_->SendCommand(fetch_two_rows);
  messages = read_messages();
  ASSERT_EQ(messages.size(), 3);
  EXPECT_EQ(messages[0] + messages[1], "\0\0\1a\0\0\1b"s);
  EXPECT_EQ(get_status_flags(messages[2]), mysql::server_status::kCursorExists);
  client_->SendCommand(fetch_two_rows);
  messages = read_messages();
  ASSERT_EQ(messages.size(), 2);
  EXPECT_EQ(get_status_flags(messages[1]), mysql::server_status::kLastRowSent);
  client_->SendCommand(fetch_two_rows);
  EXPECT_THAT(client_->ReadAnswer(), IsError(1421));

  client_->SendCommand(execute);
  EXPECT_EQ(get_status_flags(read_messages().back()), mysql::server_status::kCursorExists);
  client_->SendCommand(fetch_two_rows);
  EXPECT_EQ(read_messages().size(), 1);

  // A fetch that gets all the rows it asks for leaves the cursor open.
  Query("INSERT INTO items VALUES (1, 'a'), (2, 'b')");
  client_->SendCommand(execute);
  read_messages();
  for (const uint16_t expected :
       {mysql::server_status::kCursorExists, mysql::server_status::kLastRowSent}) {
    client_->SendCommand(fetch_two_rows);
    EXPECT_EQ(get_status_flags(read_messages().back()), expected);
  }
  Query("DELETE FROM items");

  // A result over the memory limit gets no cursor.
  const auto restore_limit = OverrideMemoryLimit(2 << 20);
  Query("INSERT INTO items VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')");
  client_->SendCommand(
      "\x16"
      "SELECT REPEAT('x', 400000) FROM items");
  read_messages();
  client_->SendCommand("\x17\2\0\0\0\1\1\0\0\0"s);
  EXPECT_EQ(get_status_flags(read_messages().back()), 0);
  messages = read_messages();
  ASSERT_EQ(messages.size(), 5);
  EXPECT_EQ(get_status_flags(messages[4]), 0);
}

TEST_F(ConnectionTest, ConvertsNamesAndErrorsForALatin1Client) {
  ASSERT_EQ(Query("CREATE DATABASE café"), "OK 1");
  Query("SET NAMES latin1");
  client_->SendCommand("\2caf\xe9");
  EXPECT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_THAT(Query("SELECT th\xe9"), HasSubstr("'th\xe9'"));
  client_->SendQuery("SELECT 1 AS th\xe9");
  client_->ReadMessage();
  EXPECT_THAT(client_->ReadMessage().value(), HasSubstr("\3th\xe9"));
}

TEST_F(ConnectionTest, ListsTheFieldsThatMatchAPattern) {
  client_->SendCommand("\4items\0N%"sv);
  EXPECT_THAT(client_->ReadMessage().value(), HasSubstr("\4name"));
  EXPECT_THAT(client_->ReadMessage().value(), ::testing::StartsWith("\xfe"));
}

TEST_F(ConnectionTest, ResetClearsTheSessionButKeepsTheDatabase) {
  Query("SET @a = 1, autocommit = 0");
  Query("INSERT INTO items VALUES (1, 'a')");
  client_->SendCommand("\x1f");
  EXPECT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT @a, @@autocommit, COUNT(*) FROM items"), "NULL,1,0");
}

TEST_F(ConnectionTest, ListsAndKillsStatementsOnAnotherAggregator) {
  const auto client = ConnectAs(1, "root");
  const std::string id = client->Query("SELECT CONNECTION_ID()");
  client->SendQuery("SELECT SLEEP(50)");
  simulator_.RunFor(1s);
  EXPECT_EQ(Query("SELECT info FROM information_schema.processlist WHERE id = " + id),
            "SELECT SLEEP(50)");
  EXPECT_EQ(Query("KILL QUERY " + id), "OK");
  EXPECT_THAT(client->ReadAnswer(), IsError(1317));
  EXPECT_EQ(client->Query("SELECT SLEEP(1)"), "0");
  EXPECT_EQ(Query("KILL " + id), "OK");
  EXPECT_EQ(client->ReadAnswer(), "CLOSED");
  EXPECT_THAT(Query("KILL " + id), IsError(1094));
}

TEST_F(ConnectionTest, LoadsAFileAtomically) {
  const auto load = [&](std::string_view file) {
    client_->SendQuery("LOAD DATA LOCAL INFILE 'f' INTO TABLE items FIELDS TERMINATED BY ','");
    EXPECT_EQ(client_->ReadMessage(),
              "\xfb"
              "f");
    for (size_t i = 0; i < file.size(); i += 10000) client_->SendMessage(file.substr(i, 10000));
    client_->SendMessage("");
    return client_->ReadAnswer();
  };
  std::string file;
  for (int id = 0; id < 100000; ++id) file += fmt::format("{},name\n", id);
  EXPECT_THAT(load(file + "\nbad,name\n" + file), HasSubstr("at line 100002"));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM items"), "0");
  EXPECT_EQ(load(file), "OK 100000");
  EXPECT_EQ(Query("SELECT COUNT(*), MAX(id) FROM items"), "100000,99999");
}

}  // namespace
}  // namespace twinleaf::aggregator
