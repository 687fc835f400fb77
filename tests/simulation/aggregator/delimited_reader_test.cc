#include "aggregator/statements/delimited_reader.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;

sql::LoadDataStatement MakeCsvFormat(uint64_t ignored_line_count = 0) {
  return {.field_terminator = ",", .enclosure = "\"", .ignored_line_count = ignored_line_count};
}

std::string ReadInParts(std::string_view file, const sql::LoadDataStatement& format,
                        const std::vector<std::string>& names, size_t part_size) {
  DelimitedReader reader(&format, names, 1000, [&]() -> StatusOr<std::string_view> {
    const std::string_view part = file.substr(0, part_size);
    file.remove_prefix(part.size());
    return part;
  });
  std::string result;
  DelimitedReader::Record record;
  while (true) {
    const StatusOr<bool> has_record = reader.ReadRecord(&record);
    if (!has_record.ok()) return std::string(GetMessage(has_record.status()));
    if (!*has_record) return result;
    for (const auto& field : record) result += field ? "[" + std::string(*field) + "]" : "NULL";
    result += ";";
  }
}

// Returns the records or the error, which must not depend on how the file is split.
std::string ReadFile(std::string_view file, const sql::LoadDataStatement& format,
                     const std::vector<std::string>& names = {"id", "name"}) {
  std::string result = ReadInParts(file, format, names, 100);
  EXPECT_EQ(result, ReadInParts(file, format, names, 1));
  return result;
}

TEST(DelimitedReaderTest, ReadsMysqlsDefaultFormat) {
  EXPECT_EQ(ReadFile("1\t\\N\n2\ta\\tb\\\\\\\nc\n3\t", {}), "[1]NULL;[2][a\tb\\\nc];[3][];");
}

TEST(DelimitedReaderTest, ReadsASpreadsheetExport) {
  EXPECT_EQ(ReadFile("\xef\xbb\xbfid,name\r\n1,\"a, \"\"b\"\"\r\nc\"\r\n2,d\r\n3,NULL\r\n"
                     "4,\"NULL\"\r\n\r\n\r\n",
                     MakeCsvFormat(1)),
            "[1][a, \"b\"\r\nc];[2][d];[3]NULL;[4][NULL];");
}

TEST(DelimitedReaderTest, KeepsInnerEmptyLinesOfASingleColumn) {
  EXPECT_EQ(ReadFile("a\n\n\nb\n\n", {}, {"name"}), "[a];[];[];[b];");
}

TEST(DelimitedReaderTest, SkipsTextBeforeTheLinePrefix) {
  EXPECT_EQ(ReadFile("x>1\ta\nnone\n>2\tb\n", {.line_prefix = ">"}), "[1][a];[2][b];");
}

// With parts of one byte no line is wholly in the buffer, so ReadFile() compares the two parsers.
TEST(DelimitedReaderTest, ReadsPlainLinesAsTheGeneralParserDoes) {
  const std::vector<std::string> tokens = {"a",  "NULL", "N",  ",",  ",",
                                           "\"", "\\",   "\r", "\n", "\n"};
  std::mt19937_64 random(1);
  for (int i = 0; i < 50000; ++i) {
    const sql::LoadDataStatement format{.field_terminator = ",",
                                        .enclosure = random() % 2 == 0 ? "\"" : "",
                                        .escape = random() % 2 == 0 ? "\\" : "",
                                        .line_terminator = random() % 2 == 0 ? "\n" : "\r\n"};
    const bool has_one_field = random() % 3 == 0;
    std::string file = (has_one_field ? "1" : "1,2") + format.line_terminator;
    for (size_t count = random() % 9; count > 0; --count) file += tokens[random() % tokens.size()];
    SCOPED_TRACE(file);
    has_one_field ? ReadFile(file, format, {"name"}) : ReadFile(file, format);
  }
}

TEST(DelimitedReaderTest, IgnoresLinesRatherThanRecords) {
  const std::string file = "\"Price\nlist\",\nid,name\n1,a\n";
  EXPECT_THAT(ReadFile(file, MakeCsvFormat(1)), HasSubstr("add IGNORE 3 LINES"));
  EXPECT_EQ(ReadFile(file, MakeCsvFormat(3)), "[1][a];");
  EXPECT_EQ(ReadFile("id,\"full\nname\"\n1,a\n", MakeCsvFormat(1)), "[1][a];");
  EXPECT_THAT(ReadFile("\"Title\n1,a\n2,\"b\"\n3,c\n", MakeCsvFormat(1)),
              HasSubstr("line 1: a field has no closing"));

  // Only the terminator ends a line.
  sql::LoadDataStatement format = MakeCsvFormat(1);
  format.line_terminator = "\r\n";
  const std::string crlf_file = "\"Price\nlist\",\r\nid,name\r\n1,a\r\n";
  EXPECT_THAT(ReadFile(crlf_file, format), HasSubstr("add IGNORE 2 LINES"));
  format.ignored_line_count = 2;
  EXPECT_EQ(ReadFile(crlf_file, format), "[1][a];");
}

TEST(DelimitedReaderTest, DropsOnlyTheBackslashOfAnEscapeSequence) {
  for (const char* file : {"1,D:\\Übersicht\n", "1,a\\_b\n", "1,\"v1\\.2\"\n", "1,a\\ b\n"}) {
    EXPECT_THAT(ReadFile(file, MakeCsvFormat()), HasSubstr("add ESCAPED BY ''")) << file;
  }
  EXPECT_EQ(ReadFile("1,a\\,\\\"\\'\\\\\\\n\n", MakeCsvFormat()), "[1][a,\"'\\\n];");
  EXPECT_EQ(ReadFile("\"a\\_b\"\n1,a\n", MakeCsvFormat(1)), "[1][a];");
}

TEST(DelimitedReaderTest, NamesTheLineAndTheCause) {
  const sql::LoadDataStatement csv = MakeCsvFormat();
  EXPECT_THAT(ReadFile("1,\"a\nb\"\n2\n", csv), HasSubstr("Line 3 has 1 fields, expected 2"));
  EXPECT_THAT(ReadFile("1,a\n2,\"b\n", csv), HasSubstr("line 2: a field has no closing"));
  EXPECT_THAT(ReadFile("1,\"a\"b\n", csv), HasSubstr("follows a closing"));
  EXPECT_THAT(ReadFile("1,C:\\data\n", csv), HasSubstr("ESCAPED BY ''"));
  EXPECT_THAT(ReadFile("ID,Name\n1,a\n", csv), HasSubstr("add IGNORE 1 LINES"));
  EXPECT_THAT(ReadFile("id, name\n1, a\n", MakeCsvFormat(1)), HasSubstr("a space follows"));
  EXPECT_THAT(ReadFile("name,id\na,1\n", MakeCsvFormat(1)), HasSubstr("another order"));
  EXPECT_THAT(ReadFile("id,name\r1,a\r", MakeCsvFormat(1)), HasSubstr("LINES TERMINATED BY"));
  EXPECT_THAT(ReadFile("\xff\xfe"
                       "1",
                       csv),
              HasSubstr("UTF-16"));
  EXPECT_THAT(ReadFile("1,\"a\"\n", {.field_terminator = ","}), HasSubstr("add ENCLOSED BY"));
  EXPECT_THAT(ReadFile("1," + std::string(2000, 'a'), csv), HasSubstr("longer than 1000 bytes"));
}

}  // namespace
}  // namespace twinleaf::aggregator
