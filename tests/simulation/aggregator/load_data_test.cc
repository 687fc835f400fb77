// The values that LOAD DATA stores, and the files that it refuses.

#include "tests/simulation/aggregator/server_fixture.h"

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

TEST_F(LoadDataTest, ConvertsNeitherBinaryColumnsNorBinaryFiles) {
  EXPECT_EQ(
      LoadValue("BLOB", "CHARACTER SET latin1", "\xe9\t\xe9\xff\x80\x81\n", "HEX(id), HEX(value)"),
      "C3A9,E9FF8081");
  EXPECT_EQ(LoadValue("BLOB", "CHARACTER SET latin1 (@a) SET id = @a, value = @a", "\xe9\n",
                      "HEX(id), HEX(value)"),
            "C3A9,E9");
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", "CHARACTER SET binary", "1\t\xe9\n"), "E9");
  EXPECT_EQ(
      LoadValue("TEXT CHARSET latin1", "CHARACTER SET binary (@a) SET value = @a", "\xc3\xa9\n"),
      "C3A9");
  EXPECT_EQ(LoadValue("TEXT", "CHARACTER SET binary (@a) SET value = @a", "\xc3\xa9\n"), "C3A9");
  EXPECT_EQ(LoadValue("JSON", "CHARACTER SET binary (@a) SET value = @a", "[1]\n", "value"), "[1]");
}

TEST_F(LoadDataTest, FindsAByteOrderMarkInALatin1File) {
  EXPECT_EQ(LoadValue("TEXT", "CHARACTER SET latin1 (value)", "\xef\xbb\xbfx\n"), "78");
  EXPECT_THAT(LoadValue("TEXT", "CHARACTER SET latin1 (value)", "\xff\xfex"), HasSubstr("UTF-16"));
}

TEST_F(LoadDataTest, DoesNotTakeAFileWithOtherLineEndsForOneValue) {
  EXPECT_THAT(LoadValue("TEXT", "(value)", "a\rb\rc"), HasSubstr("other line ends"));
  EXPECT_THAT(LoadValue("TEXT", "LINES TERMINATED BY '\r\n' (value)", "a\nb\n"),
              HasSubstr("other line ends"));
  EXPECT_EQ(LoadValue("TEXT", "(value)", "a\rb\n"), "610D62");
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

TEST_F(LoadDataTest, ChecksADateThatPassesThroughAVariable) {
  for (const char* value : {"@a", "NULLIF(@a, '')", "IF(@a = '', NULL, TRIM(@a))"}) {
    EXPECT_THAT(
        LoadValue("DATE", fmt::format("(@a) SET value = {}", value), "2026-03-04\n 04/03/26\n"),
        HasSubstr("at line 2; it must start with a four-digit year"));
  }
  EXPECT_EQ(
      LoadValue("DATE", "(@a) SET value = STR_TO_DATE(@a, '%d/%m/%y')", "04/03/26\n", "value"),
      "2026-03-04");
  EXPECT_EQ(LoadValue("DATE", "(@a) SET value = NULLIF(@a, '0/0/0')", "0/0/0\n"), "null");
}

TEST_F(LoadDataTest, RefusesInvalidTextThatAFunctionWouldReplace) {
  EXPECT_THAT(LoadValue("TEXT", "(@a) SET value = REGEXP_REPLACE(@a, ' +', ' ')", "x\n\xe9\n"),
              HasSubstr("column 'value' at line 2"));
  EXPECT_THAT(LoadValue("JSON", "(@a) SET value = JSON_OBJECT('name', @a)", "x\n\xe9\n"),
              HasSubstr("column 'value' at line 2"));
  EXPECT_EQ(LoadValue("TEXT", "(@a) SET value = TRIM(@a)", "\xef\xbf\xbd\n"), "EFBFBD");
  EXPECT_EQ(LoadValue("TEXT", "(@a) SET value = HEX(@a)", "\xe9\n", "value"), "E9");
}

TEST_F(LoadDataTest, ChecksAFieldThatReachesItsColumnIndirectly) {
  for (const char* assignments :
       {"value = (SELECT @a FROM (SELECT 1 UNION SELECT 2) AS n LIMIT 1)",
        "id = (@b := @a), value = @b", "id = @a, value = id", "value = REPLACE(@a, '/', '-')",
        "value = CONCAT(@a, ' 00:00')", "value = SUBSTRING_INDEX(CONCAT(@a, ' x'), ' ', 1)"}) {
    const std::string clauses = fmt::format("(@a) SET {}", assignments);
    EXPECT_THAT(LoadValue("DATE", clauses, "04/03/26\n"), HasSubstr("four-digit year")) << clauses;
    EXPECT_EQ(LoadValue("DATE", clauses, "2026/3/4\n", "value"), "2026-03-04") << clauses;
  }
  // The statement has put the year first, although the digits are the same.
  EXPECT_EQ(LoadValue("DATE", "(@a) SET value = CONCAT(RIGHT(@a, 2), '-03-', LEFT(@a, 2))",
                      "26/03/26\n", "value"),
            "2026-03-26");
  for (const char* assignments :
       {"value = (SELECT REGEXP_REPLACE(@a, 'x', 'y') FROM (SELECT 1 UNION SELECT 2) AS n LIMIT 1)",
        "id = LENGTH(@b := @a), value = REGEXP_REPLACE(@b, 'x', 'y')"}) {
    EXPECT_THAT(LoadValue("TEXT", fmt::format("(@a) SET {}", assignments), "x\xe9\n"),
                HasSubstr("column 'value' at line 1"));
  }
}

TEST_F(LoadDataTest, AVariableKeepsItsBytesIfARowSkipsTheAssignmentOfAText) {
  constexpr std::string_view kClauses =
      "CHARACTER SET binary (@a) SET value = IF(@a = '-', @a := 'no', @a)";
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", kClauses, "\xe9\n"), "E9");
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", kClauses, "-\n", "value"), "no");
}

TEST_F(LoadDataTest, AVariableKeepsItsBytesIfARowSkipsTheAssignmentOfAComputedText) {
  constexpr std::string_view kClauses =
      "CHARACTER SET binary (@a) SET value = IF(@a = '-', @a := UPPER('ü'), @a)";
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", kClauses, "\xe9\n"), "E9");
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", kClauses, "\xc3\xa9\n"), "C3A9");
  EXPECT_EQ(LoadValue("TEXT CHARSET latin1", kClauses, "-\n"), "DC");
}

TEST_F(LoadDataTest, RunsAssignmentsFromLeftToRight) {
  const auto load_row = [&](std::string_view clauses) {
    return LoadValue("DECIMAL(12, 8) DEFAULT 7", clauses, "2\n", "id, value");
  };
  EXPECT_EQ(load_row("(@a) SET value = (@b := @a + 1), id = @b * 2"), "6,3.00000000");
  EXPECT_EQ(load_row("(@a) SET id = (@a := CONCAT(@a, '0')), value = @a"), "20,20.00000000");
  EXPECT_EQ(load_row("(@a) SET id = IF(@a = 1, @a := 'x', 'y'), value = @a"), "y,2.00000000");
  EXPECT_EQ(load_row("(value) SET value = value / 3, id = LEFT(value, 8)"), "0.666666,0.66666667");
  EXPECT_EQ(load_row("(value) SET value = DEFAULT, id = FLOOR(value)"), "7,7.00000000");
  EXPECT_EQ(LoadValue("INT NOT NULL", "(value) SET value = IFNULL(value, 5)", "\\N\n"), "5");
  EXPECT_EQ(LoadValue("INT", "(value) SET value = 5", "text\n"), "5");
}

TEST_F(LoadDataTest, AVariableKeepsItsFieldIfARowSkipsTheAssignmentOfANumber) {
  constexpr std::string_view kClauses = "(@a) SET id = IF(@a = '-', @a := 0, @a), value = @a";
  EXPECT_EQ(LoadValue("TEXT", kClauses, "007\n", "id, value"), "007,007");
  EXPECT_EQ(LoadValue("TEXT", kClauses, "1.5\n", "id, value"), "1.5,1.5");
  EXPECT_EQ(LoadValue("TEXT", kClauses, "-\n", "id, value"), "0,0");
}

TEST_F(LoadDataTest, RecognizesQuotedHeadersAndThoseOfVariables) {
  EXPECT_THAT(
      LoadValue("TEXT", "FIELDS TERMINATED BY ',' IGNORE 1 LINES", "\"value\",\"id\"\na,1\n"),
      HasSubstr("another order"));
  EXPECT_THAT(LoadValue("TEXT", "(id, @text) SET value = TRIM(@text)", "id\tvalue\n"),
              HasSubstr("add IGNORE 1 LINES"));
}

TEST_F(LoadDataTest, DefaultsToTheAssignedCharacterSetOfTheDatabase) {
  ASSERT_EQ(Query("SET character_set_database = latin1"), "OK");
  EXPECT_EQ(LoadValue("TEXT", "", "1\t\xe9\n"), "C3A9");
}

// Each line is a batch, and 16 make a job.
std::string MakeLongLines(int line_count, int id_step = 1) {
  std::string file;
  for (int i = 0; i < line_count; ++i) file += fmt::format("{: >{}}\n", 1 + i * id_step, 1 << 20);
  return file;
}

TEST_F(LoadDataTest, AFailedLargeReplaceDeletesNoChild) {
  for (const char* text : {"CREATE TABLE notes (id INT REFERENCES items (id) ON DELETE CASCADE)",
                           "SET foreign_key_checks = 0", "INSERT INTO notes VALUES (1)",
                           "SET foreign_key_checks = 1"}) {
    ASSERT_THAT(Query(text), testing::StartsWith("OK"));
  }
  client_->SetLocalFile(MakeLongLines(17, /*id_step=*/0) + "invalid\n");
  EXPECT_THAT(Query("LOAD DATA LOCAL INFILE 'file' REPLACE INTO TABLE items (id)"), IsError(1366));
  EXPECT_EQ(Query("SELECT COUNT(*) FROM notes"), "1");
}

TEST_F(LoadDataTest, ASubqueryHasOneValueForAllBatches) {
  ASSERT_EQ(Query("CREATE TABLE rates (rate INT)"), "OK");
  ASSERT_EQ(Query("INSERT INTO rates VALUES (0)"), "OK 1");
  const auto writer = ConnectAs(1, "root");
  for (const auto& [line_count, modifier] : {std::pair(4, ""), {17, ""}, {17, "IGNORE"}}) {
    ASSERT_EQ(Query("TRUNCATE items"), "OK");
    bool is_finished = false;
    io::FiberGroup fibers(aggregators_.cluster().client_environment().loop);
    fibers.Start([&] {
      for (; !is_finished; io::SleepFiber(std::chrono::milliseconds(50))) {
        writer->Query("UPDATE rates SET rate = rate + 1");
      }
    });
    client_->SetLocalFile(MakeLongLines(line_count));
    EXPECT_EQ(Query(fmt::format("LOAD DATA LOCAL INFILE 'file' {} INTO TABLE items (id) "
                                "SET name = (SELECT rate FROM rates) + SLEEP(0.1)",
                                modifier)),
              fmt::format("OK {}", line_count));
    is_finished = true;
    ASSERT_TRUE(aggregators_.cluster().WaitUntil([&] { return fibers.size() == 0; }));
    EXPECT_EQ(Query("SELECT COUNT(DISTINCT name) FROM items"), "1");
  }
}

TEST_F(LoadDataTest, ASubqueryReadsNoEarlierBatch) {
  ASSERT_EQ(Query("CREATE VIEW ids AS SELECT id FROM items"), "OK");
  for (const auto& [line_count, modifier, source] :
       {std::tuple(2, "", "items"), {2, "", "ids"}, {17, "", "items"}, {17, "IGNORE", "items"}}) {
    ASSERT_EQ(Query("TRUNCATE items"), "OK");
    ASSERT_EQ(Query("INSERT INTO items VALUES (0, 1)"), "OK 1");
    client_->SetLocalFile(MakeLongLines(line_count));
    EXPECT_EQ(Query(fmt::format("LOAD DATA LOCAL INFILE 'file' {} INTO TABLE items (id) "
                                "SET name = (SELECT COUNT(*) FROM {})",
                                modifier, source)),
              fmt::format("OK {}", line_count));
    EXPECT_EQ(Query("SELECT DISTINCT name FROM items"), "1") << source;
  }
}

TEST_F(LoadDataTest, ASubqueryReadsTheTemporaryTableThatHidesAnother) {
  for (const char* text :
       {"CREATE TABLE rates (rate INT)", "INSERT INTO rates VALUES (1)",
        "CREATE TEMPORARY TABLE rates (rate INT)", "INSERT INTO rates VALUES (2)"}) {
    ASSERT_THAT(Query(text), testing::StartsWith("OK"));
  }
  for (const char* modifier : {"", "IGNORE"}) {
    ASSERT_EQ(Query("TRUNCATE items"), "OK");
    client_->SetLocalFile(MakeLongLines(17));
    EXPECT_EQ(Query(fmt::format("LOAD DATA LOCAL INFILE 'file' {} INTO TABLE items (id) "
                                "SET name = (SELECT rate FROM rates)",
                                modifier)),
              "OK 17");
    EXPECT_EQ(Query("SELECT DISTINCT name FROM items"), "2") << modifier;
  }
}

TEST_F(LoadDataTest, ASubqueryReadsInformationSchema) {
  for (const auto& [line_count, modifier] : {std::pair(3, ""), {17, ""}, {17, "IGNORE"}}) {
    ASSERT_EQ(Query("TRUNCATE items"), "OK");
    client_->SetLocalFile(MakeLongLines(line_count));
    EXPECT_EQ(Query(fmt::format("LOAD DATA LOCAL INFILE 'file' {} INTO TABLE items (id) "
                                "SET name = (SELECT COUNT(*) FROM information_schema.tables "
                                "WHERE table_name = 'items' AND table_schema = 'shop')",
                                modifier)),
              fmt::format("OK {}", line_count));
    EXPECT_EQ(Query("SELECT DISTINCT name FROM items"), "1") << line_count << modifier;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
