#include "tests/unit/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using PreparedStatementTest = ServerFixture;

TEST_F(PreparedStatementTest, RunsInTheDatabaseOfItsPreparation) {
  for (const char* text :
       {"INSERT INTO items VALUES (1, 'a')", "CREATE DATABASE staging", "USE staging",
        "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (9)",
        "PREPARE assignment FROM 'SET @id = (SELECT id FROM items)'",
        "PREPARE truncation FROM 'TRUNCATE items'", "PREPARE query FROM 'SELECT DATABASE()'",
        "PREPARE removal FROM 'DROP DATABASE staging'", "USE shop", "EXECUTE assignment",
        "EXECUTE truncation"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  EXPECT_EQ(Query("SELECT @id"), "9");
  EXPECT_EQ(Query("EXECUTE query"), "staging");
  EXPECT_EQ(Query("SELECT id FROM staging.items"), "");
  Query("EXECUTE removal");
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
