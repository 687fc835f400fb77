#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using CharacterSetTest = ServerFixture;

TEST_F(CharacterSetTest, SetNamesAppliesToTheRestOfItsMessage) {
  Query("SET NAMES latin1");
  EXPECT_EQ(Query("INSERT INTO items VALUES (1, '\xe9;'); SET NAMES utf8mb4; INSERT INTO items "
                  "VALUES (2, 'é;')"),
            "OK 1");
  EXPECT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(client_->ReadAnswer(), "OK 1");
  EXPECT_EQ(Query("SELECT DISTINCT HEX(name) FROM items"), "C3A93B");
}

TEST_F(CharacterSetTest, IntroducerOverridesTheCharacterSetOfTheClient) {
  Query("SET NAMES latin1");
  ASSERT_EQ(Query("INSERT INTO items VALUES (1, _utf8mb4'é'), (2, N'é'), (3, _BINARY 'é'), (4, "
                  "_latin1'\xe9'), (5, '\xe9')"),
            "OK 5");
  EXPECT_EQ(Query("SELECT DISTINCT HEX(name) FROM items"), "C3A9");
}

TEST_F(CharacterSetTest, ResultsHaveTheEncodingThatTheClientSends) {
  Query("CREATE TABLE names (document JSON, name VARCHAR(9) CHARACTER SET latin1)");
  ASSERT_EQ(Query(R"(INSERT INTO names VALUES ('"é"', 'é'))"), "OK 1");
  Query("SET NAMES latin1");
  EXPECT_EQ(Query("SELECT * FROM names"), "\"\xe9\",\xe9");
  Query("SET NAMES binary");
  EXPECT_EQ(Query("SELECT * FROM names"), "\"é\",\xe9");
}

TEST_F(CharacterSetTest, SetCharacterSetTakesTheCollationOfTheDatabase) {
  Query("CREATE DATABASE archive COLLATE utf8mb4_bin");
  Query("USE archive");
  ASSERT_EQ(Query("SET CHARACTER SET utf8mb3"), "OK");
  EXPECT_EQ(Query("SELECT @@character_set_client, @@collation_connection, 'a' = 'A'"),
            "utf8mb3,utf8mb4_bin,0");
}

TEST_F(CharacterSetTest, PreparedStatementKeepsItsCollation) {
  ASSERT_EQ(Query(R"(PREPARE comparison FROM "SELECT 'a' = 'A'")"), "OK");
  Query("SET NAMES utf8mb4 COLLATE utf8mb4_bin");
  EXPECT_EQ(Query("EXECUTE comparison"), "1");
  EXPECT_EQ(Query("SELECT 'a' = 'A'"), "0");
}

TEST_F(CharacterSetTest, ResetRestoresTheGlobalCharacterSet) {
  ASSERT_EQ(Query("SET GLOBAL character_set_client = latin1"), "OK");
  client_->SendCommand("\x1f");
  ASSERT_EQ(client_->ReadAnswer(), "OK");
  EXPECT_EQ(Query("SELECT @@character_set_client"), "latin1");
}

}  // namespace
}  // namespace twinleaf::aggregator
