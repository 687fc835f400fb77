#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ddl/migrations/collation_upgrader.h"
#include "planner/planner.h"
#include "sql/parser.h"
#include "tests/support/stepped_database/stepped_database.h"
#include "types/migrations/legacy_collations.h"

namespace twinleaf::ddl {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Under the legacy weights, 'sol' equals 'søl'. Under the current ones, all emoji are equal.
class CollationUpgradeTest : public testing::Test {
 protected:
  std::vector<std::string> Execute(std::string_view text) {
    StatusOr<std::vector<std::string>> rows = database_.Run(text);
    EXPECT_TRUE(rows.ok()) << text << ": " << rows.status();
    return rows.value_or(std::vector<std::string>());
  }

  int GetErrorNumber(std::string_view text) {
    const Status status = database_.Run(text).status();
    return status.ok() ? 0 : GetErrorCode(status).number;
  }

  void CreateLegacyTable(std::string_view name, std::string_view elements) {
    Execute(fmt::format("CREATE TABLE {} ({}) COLLATE utf8mb4_unicode_ci", name, elements));
    catalog::Table table = *database_.catalog()->FindTable("test", name);
    for (catalog::Column& column : table.columns) {
      if (column.type.IsString()) column.type.collation = GetLegacyVersion(column.type.collation);
    }
    ++table.version;
    catalog::CatalogEditor editor(*database_.catalog());
    editor.PutTable(table);
    database_.Apply(editor);
  }

  void CreateLegacyParentAndChild() {
    CreateLegacyTable("parent", "name VARCHAR(9) PRIMARY KEY");
    CreateLegacyTable("child",
                      "id INT PRIMARY KEY, name VARCHAR(9), "
                      "FOREIGN KEY (name) REFERENCES parent (name) ON DELETE CASCADE");
  }

  void CreateLegacyCycle(std::string_view first_name, std::string_view second_name) {
    CreateLegacyTable("a", "name VARCHAR(9) PRIMARY KEY");
    CreateLegacyTable("b", "name VARCHAR(9) PRIMARY KEY");
    Execute(fmt::format("INSERT INTO a VALUES ('{}')", first_name));
    Execute(fmt::format("INSERT INTO b VALUES ('{}')", second_name));
    Execute("ALTER TABLE a ADD FOREIGN KEY (name) REFERENCES b (name)");
    Execute("ALTER TABLE b ADD FOREIGN KEY (name) REFERENCES a (name)");
  }

  std::vector<CollationUpgrade> ListUpgrades() const {
    return ListCollationUpgrades(*database_.catalog(), database_.state());
  }

  // Calls `write` before each action. Returns the columns that keep a legacy collation.
  std::vector<std::string> RunUpgrades(absl::FunctionRef<void()> write = [] {}) {
    while (!ListUpgrades().empty() && !HasFailure()) {
      const CollationUpgrade upgrade = ListUpgrades().front();
      EXPECT_EQ(
          database_.StartJob([&](ChangeBuilder& builder) { return PlanChange(upgrade, builder); }),
          OkStatus());
      for (; database_.FindRunningJob() != nullptr; database_.AdvanceJob()) write();
    }
    std::vector<std::string> names;
    for (const auto& [id, table] : database_.catalog()->tables()) {
      for (const catalog::Column& column : table->columns) {
        if (column.type.collation != GetCurrentVersion(column.type.collation))
          names.push_back(table->name + "." + column.name);
      }
    }
    return names;
  }

  std::vector<std::string> ListWarnings(std::string_view text) {
    const StatusOr<planner::StatementPlan> plan =
        planner::PlanStatement(sql::ParseStatement(text).value(),
                               {.catalog = database_.catalog().get(), .database = "test"});
    std::vector<std::string> messages;
    for (const Warning& warning : plan.value().statement.warnings.stored())
      messages.push_back(warning.message);
    return messages;
  }

  test_support::SteppedDatabase database_{2};
};

TEST_F(CollationUpgradeTest, RewritesNoRowForColumnsWithoutTextKeys) {
  CreateLegacyTable("t", "body TEXT, kind ENUM('søl', 'b'), KEY (kind)");
  Execute("INSERT INTO t VALUES ('søl', 'søl')");
  EXPECT_THAT(ListUpgrades(), ElementsAre(testing::Field(&CollationUpgrade::rewrites_rows, false)));
  EXPECT_THAT(Execute("SELECT body = 'sol', kind = 'sol' FROM t"), ElementsAre("1,1"));
  EXPECT_THAT(RunUpgrades([&] { EXPECT_FALSE(database_.FindRunningJob()->has_rewrite()); }),
              IsEmpty());
  EXPECT_THAT(Execute("SELECT body = 'sol', kind = 'sol' FROM t WHERE kind = 'SØL'"),
              ElementsAre("0,0"));
}

TEST_F(CollationUpgradeTest, KeepsMembersThatMysqlWouldMerge) {
  CreateLegacyTable("t", "kind ENUM('a', 'b')");
  catalog::Table table = *database_.catalog()->FindTable("test", "t");
  table.columns[0].type = DataType::Enum({"🍕", "🍣"}, Collation::kLegacyUtf8mb4UnicodeCi);
  ++table.version;
  catalog::CatalogEditor editor(*database_.catalog());
  editor.PutTable(table);
  database_.Apply(editor);
  EXPECT_THAT(RunUpgrades(), ElementsAre("t.kind"));
}

TEST_F(CollationUpgradeTest, KeepsOnlyTheColumnsWhoseRowsMysqlWouldRefuse) {
  CreateLegacyTable("t",
                    "a VARCHAR(9) PRIMARY KEY, b VARCHAR(9) UNIQUE, c VARCHAR(9), "
                    "d VARCHAR(9) CHECK (d = 'sol'), KEY (c)");
  Execute("INSERT INTO t VALUES ('søl', '🍕', 'søl', 'søl'), ('x', '🍣', 'sol', NULL)");
  EXPECT_THAT(RunUpgrades(), ElementsAre("t.b", "t.d"));
  Execute("INSERT INTO t (a) VALUES ('sol')");
  EXPECT_THAT(Execute("SELECT a, b FROM t WHERE c = 'sol'"), ElementsAre("x,🍣"));
  EXPECT_THAT(Execute("SELECT a FROM t WHERE b = '🍕'"), ElementsAre("søl"));
}

TEST_F(CollationUpgradeTest, EnforcesAForeignKeyThroughout) {
  CreateLegacyParentAndChild();
  Execute("INSERT INTO parent VALUES ('sol')");
  EXPECT_THAT(RunUpgrades([&] {
                EXPECT_EQ(GetErrorNumber("INSERT INTO child VALUES (1, 'søl')"), 1452);
                Execute("INSERT INTO parent VALUES ('x')");
                Execute("INSERT INTO child VALUES (1, 'X')");
                Execute("DELETE FROM parent WHERE name = 'x'");
                EXPECT_THAT(Execute("SELECT id FROM child"), IsEmpty());
              }),
              IsEmpty());
  Execute("INSERT INTO parent VALUES ('søl')");
  Execute("INSERT INTO child VALUES (1, 'sol'), (2, 'søl')");
  Execute("DELETE FROM parent WHERE name = 'sol'");
  EXPECT_THAT(Execute("SELECT id FROM child"), ElementsAre("2"));
}

TEST_F(CollationUpgradeTest, SeparatesNoChildFromItsParent) {
  CreateLegacyParentAndChild();
  Execute("INSERT INTO parent VALUES ('sol')");
  Execute("INSERT INTO child VALUES (1, 'søl')");
  EXPECT_THAT(RunUpgrades(), ElementsAre("parent.name", "child.name"));
  const auto convert_table = [&](std::string_view name) {
    return GetErrorNumber(fmt::format(
        "ALTER TABLE {} CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_unicode_ci", name));
  };
  EXPECT_EQ(convert_table("parent"), 1452);
  EXPECT_EQ(convert_table("child"), 1452);
  Execute("UPDATE child SET name = 'sol'");
  EXPECT_EQ(convert_table("child"), 0);
  EXPECT_THAT(RunUpgrades(), IsEmpty());
}

TEST_F(CollationUpgradeTest, CascadesFromALegacyParentOnlyToItsOwnChildren) {
  CreateLegacyParentAndChild();
  Execute("INSERT INTO parent VALUES ('🍕'), ('🍣')");
  Execute("INSERT INTO child VALUES (1, '🍕'), (2, '🍣')");
  EXPECT_THAT(RunUpgrades(), ElementsAre("parent.name"));
  Execute("DELETE FROM parent WHERE name = '🍕'");
  EXPECT_THAT(Execute("SELECT id FROM child"), ElementsAre("2"));
  EXPECT_EQ(GetErrorNumber("INSERT INTO child VALUES (3, '🍕')"), 1452);
}

TEST_F(CollationUpgradeTest, CascadesToALegacyChildOnlyFromItsOwnParent) {
  Execute("CREATE TABLE parent (name CHAR(3) PRIMARY KEY) COLLATE utf8mb4_unicode_ci");
  CreateLegacyTable("child", "name CHAR(3)");
  Execute("INSERT INTO parent VALUES ('sol'), ('søl')");
  Execute("INSERT INTO child SELECT name FROM parent");
  Execute("ALTER TABLE child ADD FOREIGN KEY (name) REFERENCES parent (name) ON DELETE CASCADE");
  Execute("DELETE FROM parent WHERE name = 'sol'");
  EXPECT_THAT(Execute("SELECT name FROM child"), ElementsAre("søl"));
}

TEST_F(CollationUpgradeTest, AJoinFromALegacyColumnUsesAConvertedIndex) {
  CreateLegacyTable("a", "id INT PRIMARY KEY, name VARCHAR(9)");
  Execute("CREATE TABLE b (name VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_unicode_ci");
  Execute("INSERT INTO a VALUES (1, 'SØL')");
  Execute("INSERT INTO b VALUES ('sol'), ('søl')");
  EXPECT_THAT(Execute("SELECT b.name FROM a JOIN b USING (name) WHERE id = 1"), ElementsAre("søl"));
}

TEST_F(CollationUpgradeTest, AJoinOfLegacyAndConvertedColumnsDoesNotDependOnItsPlan) {
  CreateLegacyTable("a", "id INT PRIMARY KEY, name VARCHAR(9)");
  Execute("CREATE TABLE b (name VARCHAR(9)) COLLATE utf8mb4_unicode_ci");
  Execute("INSERT INTO a VALUES (1, 'SØL')");
  Execute("INSERT INTO b VALUES ('sol'), ('søl')");
  const auto expect_one_match = [&] {
    for (const std::string_view tables :
         {"a JOIN b USING (name)", "b STRAIGHT_JOIN a ON a.name = b.name",
          "a STRAIGHT_JOIN b ON a.name <=> b.name", "b WHERE name IN (SELECT name FROM a)",
          "b WHERE NOT (name NOT IN (SELECT name FROM a))", "a, b WHERE NOT (a.name <> b.name)"}) {
      EXPECT_THAT(Execute(fmt::format("SELECT b.name FROM {}", tables)), ElementsAre("søl"))
          << tables;
    }
  };
  expect_one_match();
  Execute("ALTER TABLE b ADD KEY (name)");
  expect_one_match();
}

TEST_F(CollationUpgradeTest, ConvertsATableThatReferencesItself) {
  CreateLegacyTable(
      "t", "name CHAR(9) PRIMARY KEY, boss CHAR(9), FOREIGN KEY (boss) REFERENCES t (name)");
  int id = 0;
  EXPECT_THAT(
      RunUpgrades([&] {
        EXPECT_EQ(GetErrorNumber("INSERT INTO t VALUES ('sol', 'søl')"), 1452);
        Execute(fmt::format("INSERT INTO t VALUES ('a{0}', 'A{0}'), ('b{0}', 'a{0}')", ++id));
      }),
      IsEmpty());
  EXPECT_THAT(Execute("SELECT COUNT(*) FROM t JOIN t AS b ON b.name = t.boss"),
              ElementsAre(std::to_string(2 * id)));
}

TEST_F(CollationUpgradeTest, ConvertsACycleOfForeignKeys) {
  CreateLegacyCycle("sol", "SOL");
  EXPECT_THAT(RunUpgrades([&] {
                EXPECT_EQ(GetErrorNumber("INSERT INTO a VALUES ('x')"), 1452);
                EXPECT_EQ(GetErrorNumber("DELETE FROM b"), 1451);
              }),
              IsEmpty());
  EXPECT_THAT(Execute("SELECT * FROM a, b WHERE a.name = b.name"), ElementsAre("sol,SOL"));
}

TEST_F(CollationUpgradeTest, SeparatesNoRowsOfACycle) {
  CreateLegacyCycle("sol", "søl");
  EXPECT_THAT(RunUpgrades(), ElementsAre("a.name", "b.name"));
}

TEST_F(CollationUpgradeTest, EnforcesAForeignKeyWhileItsParentIsConvertedFirst) {
  CreateLegacyParentAndChild();
  Execute("INSERT INTO parent VALUES ('sol')");
  ASSERT_EQ(
      database_.StartJob("ALTER TABLE parent MODIFY name VARCHAR(9) COLLATE utf8mb4_unicode_ci"),
      OkStatus());
  for (int id = 1; database_.FindRunningJob() != nullptr; database_.AdvanceJob()) {
    EXPECT_EQ(GetErrorNumber("INSERT INTO child VALUES (0, 'søl')"), 1452);
    Execute(fmt::format("INSERT INTO child VALUES ({}, 'SOL')", id++));
  }
  Execute("INSERT INTO parent VALUES ('søl')");
  Execute("DELETE FROM parent WHERE name = 'sol'");
  EXPECT_THAT(Execute("SELECT id FROM child"), IsEmpty());
}

TEST_F(CollationUpgradeTest, WarnsWhileLegacyWeightsCanDecideAResult) {
  CreateLegacyTable("t", "id INT PRIMARY KEY, name VARCHAR(9)");
  const std::string_view affected_statements[] = {
      "SELECT id FROM t WHERE name = 'sol'",
      "SELECT DISTINCT * FROM t",
      "SELECT name FROM t ORDER BY 1",
      "SELECT COUNT(*) FROM t GROUP BY name",
      "SELECT MAX(name) FROM t",
      "SELECT RANK() OVER (PARTITION BY name) FROM t",
      "SELECT name FROM t UNION SELECT 'sol'",
      "SELECT 1 FROM t a LEFT JOIN t b USING (name)",
      "SELECT 'sol' IN (SELECT name FROM t)",
      "UPDATE t SET id = name LIKE 's%'",
      "DELETE FROM t WHERE name > 'sol'",
  };
  for (const std::string_view text : affected_statements)
    EXPECT_THAT(ListWarnings(text), ElementsAre(testing::HasSubstr("'test.t.name'"))) << text;
  for (const std::string_view text :
       {"SELECT * FROM t WHERE id = 1", "INSERT INTO t VALUES (1, 'sol')",
        "UPDATE t SET name = 'sol'"})
    EXPECT_THAT(ListWarnings(text), IsEmpty()) << text;
  EXPECT_THAT(RunUpgrades(), IsEmpty());
  for (const std::string_view text : affected_statements)
    EXPECT_THAT(ListWarnings(text), IsEmpty()) << text;
}

TEST_F(CollationUpgradeTest, RebuildsAPrefixIndexThatTruncatesCharacters) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), KEY (name(3)))");
  catalog::Table table = *database_.catalog()->FindTable("test", "t");
  table.indexes[1].columns[0].truncates_sort_key = false;
  ++table.version;
  catalog::CatalogEditor editor(*database_.catalog());
  editor.PutTable(table);
  database_.Apply(editor);
  int row_count = 0;
  const auto insert_and_find = [&] {
    Execute(fmt::format("INSERT INTO t VALUES ({}, '\u200b\u200b\u200bab')", ++row_count));
    EXPECT_THAT(Execute("SELECT COUNT(*) FROM t FORCE INDEX (name) WHERE name = 'ab'"),
                ElementsAre(std::to_string(row_count)));
  };
  insert_and_find();
  EXPECT_THAT(RunUpgrades(insert_and_find), IsEmpty());
  insert_and_find();
  EXPECT_TRUE(database_.catalog()
                  ->FindTable("test", "t")
                  ->FindIndex("name")
                  ->columns[0]
                  .truncates_sort_key);
}

TEST(RewriteSpaceTest, RequiresTwiceTheDataOfAllShardsOnEachLeaf) {
  topology::ClusterState state;
  state.add_partitions()->add_copies()->set_node_id(1);
  const auto map = std::make_shared<const topology::ClusterMap>(state);
  EXPECT_FALSE(HasSpaceForRewrite(topology::ClusterStatus::Create(map, {})));
  topology::NodeStatus report;
  report.set_node_id(1);
  for (const bool has_space : {true, false}) {
    topology::DiskUsage* disk = report.add_shard_disks();
    disk->set_stored_bytes(100);
    disk->set_free_bytes(300);
    EXPECT_EQ(HasSpaceForRewrite(topology::ClusterStatus::Create(map, {report})), has_space);
  }
}

}  // namespace
}  // namespace twinleaf::ddl
