#include "mysql/constants.h"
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

TEST_F(PreparedStatementTest, FailedExecutionKeepsItsParameterTypes) {
  ASSERT_EQ(Query("CREATE TABLE prices (amount DECIMAL(30, 2))"), "OK");
  client_->SendCommand("\x16INSERT INTO prices VALUES (?)");
  const std::string statement_id = client_->ReadMessage().value().substr(1, 4);
  // The definition of the parameter, and its end.
  for (int i = 0; i < 2; ++i) ASSERT_TRUE(client_->ReadMessage());
  const auto execute = [&](std::optional<mysql::FieldType> new_type, auto value) {
    std::string command = "\x17" + statement_id + std::string("\0\1\0\0\0\0", 6);
    ByteWriter writer(&command);
    writer.WriteFixed<uint8_t>(new_type ? 1 : 0);
    if (new_type) writer.WriteFixed(static_cast<uint16_t>(*new_type));
    writer.WriteFixed(value);
    client_->SendCommand(command);
    return client_->ReadAnswer();
  };
  ASSERT_EQ(execute(mysql::FieldType::kLongLong, int64_t{1}), "OK 1");
  // Long data for a parameter that does not exist.
  client_->SendCommand("\x18" + statement_id + std::string("\7\0data", 6));
  ASSERT_THAT(execute(mysql::FieldType::kDouble, 1.5), IsError(1153));
  ASSERT_EQ(execute(std::nullopt, 2.5), "OK 1");
  EXPECT_EQ(Query("SELECT amount FROM prices ORDER BY amount"), "1.00;2.50");
}

TEST_F(PreparedStatementTest, OverflowingTextIsNotStoredAsTheLargestDouble) {
  ASSERT_EQ(Query("CREATE TABLE parcels (id INT PRIMARY KEY, weight DOUBLE)"), "OK");
  ASSERT_EQ(Query("INSERT INTO parcels VALUES (1, 2)"), "OK 1");
  ASSERT_EQ(Query("PREPARE named FROM 'UPDATE parcels SET weight = ? WHERE id = ?'"), "OK");
  ASSERT_EQ(Query("SET @weight = '1e400', @id = '1'"), "OK");
  EXPECT_THAT(Query("EXECUTE named USING @weight, @id"), ::testing::StartsWith("ERROR"));
  EXPECT_EQ(Query("SELECT weight FROM parcels"), "2");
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
