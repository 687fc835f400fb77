// The values that LOAD DATA stores, and the files that it refuses.

#include "tests/unit/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;

class LoadDataTest : public ServerFixture {
 protected:
  // Loads one line into (id, value). Returns the error, or else `expression` for the stored row.
  std::string LoadValue(std::string_view type, std::string_view clauses, std::string file,
                        std::string_view expression = "COALESCE(HEX(value), 'null')") {
    Query("DROP TABLE IF EXISTS t");
    Query(fmt::format("CREATE TABLE t (id VARCHAR(9), value {})", type));
    client_->SetLocalFile(std::move(file));
    const std::string answer =
        Query(fmt::format("LOAD DATA LOCAL INFILE 'file' INTO TABLE t {}", clauses));
    return answer == "OK 1" ? Query(fmt::format("SELECT {} FROM t", expression)) : answer;
  }
};

TEST_F(LoadDataTest, ConvertsOnlyTheTextOfALatin1File) {
  EXPECT_EQ(
      LoadValue("BLOB", "CHARACTER SET latin1", "\xe9\t\xe9\xff\x80\x81\n", "HEX(id), HEX(value)"),
      "C3A9,E9FF8081");
}

TEST_F(LoadDataTest, KeepsTheLastByteOfABinaryValue) {
  EXPECT_EQ(LoadValue("BINARY(2)", "CHARACTER SET binary", "1\ta\r\n"), "610D");
  EXPECT_EQ(LoadValue("BLOB", "", "1\t\r\r\n"), "0D0D");
  EXPECT_EQ(LoadValue("BLOB", "(value)", "\r\n"), "0D");
  EXPECT_EQ(LoadValue("BLOB", "FIELDS ENCLOSED BY '\"'", "1\t\"a\"\r\n"), "61");
  EXPECT_EQ(LoadValue("TEXT", "", "1\ta\r\n"), "61");
}

TEST_F(LoadDataTest, ReadsAnEnclosedNullMarker) {
  EXPECT_EQ(LoadValue("TEXT", "FIELDS ENCLOSED BY '\"'", "1\t\"\\N\"\n"), "null");
  EXPECT_EQ(LoadValue("TEXT", "FIELDS ENCLOSED BY '\"'", "\\N\t\"N\"\n"), "4E");
}

TEST_F(LoadDataTest, HasNoDefaultEscapeWithNoBackslashEscapes) {
  ASSERT_EQ(Query("SET sql_mode = 'NO_BACKSLASH_ESCAPES'"), "OK");
  EXPECT_EQ(LoadValue("TEXT", "", "1\tC:\\new\n", "value"), "C:\\new");
  EXPECT_EQ(LoadValue("TEXT", "FIELDS ESCAPED BY '\\'", "1\t\\n\n"), "0A");
}

TEST_F(LoadDataTest, RefusesADateWithoutALeadingFourDigitYear) {
  for (const char* date : {" 01/02/27", "010227", "45123", "010227120000"}) {
    EXPECT_THAT(LoadValue("DATETIME", "", fmt::format("1\t{}\n", date)), HasSubstr("four-digit"));
  }
  for (const char* date : {" 2027/02/01", "20270201", "20270201120000", "2027-2-1 12:00"}) {
    EXPECT_EQ(LoadValue("DATETIME", "", fmt::format("1\t{}\n", date), "DATE(value)"), "2027-02-01");
  }
}

TEST_F(LoadDataTest, RecognizesQuotedHeadersAndThoseOfVariables) {
  EXPECT_THAT(
      LoadValue("TEXT", "FIELDS TERMINATED BY ',' IGNORE 1 LINES", "\"value\",\"id\"\na,1\n"),
      HasSubstr("another order"));
  EXPECT_THAT(LoadValue("TEXT", "(id, @text) SET value = TRIM(@text)", "id\tvalue\n"),
              HasSubstr("add IGNORE 1 LINES"));
}

}  // namespace
}  // namespace twinleaf::aggregator
