#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using PreparedStatementTest = ServerFixture;

TEST_F(PreparedStatementTest, RunsInTheDatabaseOfItsPreparation) {
  for (const char* text : {"INSERT INTO items VALUES (1, 'a')", "CREATE DATABASE staging",
                           "CREATE TABLE staging.items (id INT PRIMARY KEY)",
                           "INSERT INTO staging.items VALUES (9)"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  const auto execute_after_use = [&](std::string_view text) {
    Query("USE staging");
    EXPECT_EQ(Query(fmt::format("PREPARE named FROM '{}'", text)), "OK");
    Query("USE shop");
    return Query("EXECUTE named");
  };
  EXPECT_EQ(execute_after_use("SELECT DATABASE()"), "staging");
  EXPECT_EQ(execute_after_use("SET @id = (SELECT id FROM items)"), "OK");
  EXPECT_EQ(Query("SELECT @id"), "9");
  EXPECT_EQ(execute_after_use("TRUNCATE items"), "OK");
  EXPECT_EQ(Query("SELECT id FROM staging.items"), "");
  execute_after_use("DROP DATABASE staging");
  EXPECT_EQ(Query("SELECT id FROM items"), "1");
}

TEST_F(PreparedStatementTest, DescribesTheColumnsOfShow) {
  client_->SendCommand("\x16SHOW COLUMNS FROM items WHERE Field = ?");
  const std::string answer = client_->ReadMessage().value();
  mysql::MessageReader reader(answer);
  ASSERT_EQ(reader.ReadByte(), 0);
  reader.ReadFixed<uint32_t>();
  EXPECT_EQ(reader.ReadFixed<uint16_t>(), 6);
  EXPECT_EQ(reader.ReadFixed<uint16_t>(), 1);
}

// Drivers key their caches of prepared statements by the reported database.
TEST_F(PreparedStatementTest, UseReportsTheNewDatabase) {
  Query("CREATE DATABASE staging");
  client_->SendQuery("USE staging");
  EXPECT_THAT(client_->ReadMessage().value(), ::testing::EndsWith("\x0a\1\x08\7staging"));
  client_->SendQuery("SET time_zone = '+01:00', sql_notes = 0");
  EXPECT_THAT(client_->ReadMessage().value(), ::testing::EndsWith("\x11\ttime_zone\6+01:00"));
}

}  // namespace
}  // namespace twinleaf::aggregator
