#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>
#include <string>

#include "execution/table_codec.h"
#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

// The example of docs/internals/storage-format.md. A change of these bytes makes stored data
// unreadable.
TEST(FormatTest, RowEncodingIsStable) {
  catalog::Table table = TableBuilder("t")
                             .AddColumn("id")
                             .AddColumn("name", DataType::Varchar(9))
                             .SetPrimaryKey({"id"})
                             .table();
  table.indexes[0].id = 5;
  const IndexCodec codec(table, table.indexes[0]);
  const Row row = {Value::Int(300), Value::String("ab")};
  std::string bytes;
  codec.EncodeKey(row, &bytes);
  EXPECT_EQ(absl::BytesToHexString(bytes), "0100000582012c");
  codec.EncodeValue(row, &bytes);
  EXPECT_EQ(absl::BytesToHexString(bytes), "01022c01826162");
  EXPECT_EQ(codec.GetPartition(row, 3200), 2778);

  Row decoded;
  EXPECT_FALSE(codec.DecodeValue(bytes.substr(0, bytes.size() - 1), &decoded).ok());
  bytes[0] = 2;
  EXPECT_FALSE(codec.DecodeValue(bytes, &decoded).ok());
}

TEST(FormatTest, BothKindsOfPrefixKeysAreStable) {
  catalog::Table table = TableBuilder("t")
                             .AddColumn("id")
                             .AddColumn("name", DataType::Varchar(9))
                             .SetPrimaryKey({"id"})
                             .table();
  const IndexCodec codec(table, table.indexes[0]);
  const auto encode = [&](std::string_view text, const catalog::IndexColumn& part) {
    std::string key;
    codec.AppendKeyPart(Value::String(text), part, &key);
    return key;
  };
  EXPECT_EQ(encode("ßabcd", {.position = 1, .prefix_length = 1}), encode("ss", {.position = 1}));
  EXPECT_EQ(encode("ßabcd", {.position = 1, .prefix_length = 1, .truncates_sort_key = true}),
            encode("ssab", {.position = 1}));
}

constexpr std::string_view kStatements[] = {
    "SELECT k, COUNT(*), MAX(name) FROM t WHERE id IN (1, 2, 3) OR id > 7 GROUP BY k",
    "SELECT RANK() OVER w, LAG(name) OVER w, SUM(id) OVER (w RANGE 2 PRECEDING) FROM t "
    "WHERE id = 1 WINDOW w AS (ORDER BY k)",
    "SELECT a.id FROM t a LEFT JOIN t b ON a.id = b.id WHERE a.k < (SELECT MAX(k) FROM t c WHERE "
    "c.id = a.id) ORDER BY b.name LIMIT 2",
    "UPDATE t SET k = k + 1 WHERE k < 5",
    "INSERT INTO t VALUES (1, 2, 'x') ON DUPLICATE KEY UPDATE name = VALUES(name)"};

// A loader is a plain function, so the tests configure it through these.
std::mt19937* damage_source = nullptr;
int refusal_count = 0;

StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadDamagedProgram(std::string_view code) {
  std::string damaged(code);
  if (damage_source != nullptr) {
    std::mt19937& random = *damage_source;
    EXPECT_FALSE(LoadProgram(code.substr(0, random() % code.size())).ok());
    const size_t offset = random() % code.size();
    damaged[offset] = static_cast<char>(random() % (random() % 2 == 0 ? 16 : 256));
  }
  auto program = LoadProgram(damaged);
  if (!program.ok()) ++refusal_count;
  return program;
}

TEST(FormatTest, DamagedProgramIsRefusedOrRunsSafely) {
  constexpr int kRoundCount = 1500;
  std::mt19937 random(1);
  for (int round = 0; round < kRoundCount; ++round) {
    TestDatabase database(2, LoadDamagedProgram);
    database.PutTable(TableBuilder("t")
                          .AddColumn("id")
                          .AddColumn("k")
                          .AddColumn("name", DataType::Varchar(9))
                          .SetPrimaryKey({"id"})
                          .AddIndex({"k"}));
    TestSession session(&database);
    ASSERT_EQ(session.Run("INSERT INTO t VALUES (1, 1, 'a'), (2, NULL, 'b'), (3, 1, NULL)"),
              "ok 3");
    damage_source = &random;
    for (const std::string_view sql : kStatements) session.Run(sql);
    damage_source = nullptr;
  }
  EXPECT_GT(refusal_count, kRoundCount);
}

}  // namespace
}  // namespace twinleaf::execution
