#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "ddl/migrations/collation_upgrader.h"
#include "tests/support/stepped_database/stepped_database.h"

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
  EXPECT_EQ(convert_table("parent"), 3780);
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
  // A scan of b would match both rows.
  EXPECT_THAT(Execute("SELECT b.name FROM a JOIN b USING (name) WHERE id = 1"), ElementsAre("søl"));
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

// Expected failure: journal/bugs/open/legacy-collation-weights.md.
TEST_F(CollationUpgradeTest, ConvertsACycleOfForeignKeys) {
  CreateLegacyTable("a", "name VARCHAR(9) PRIMARY KEY");
  CreateLegacyTable("b", "name VARCHAR(9) PRIMARY KEY");
  Execute("ALTER TABLE a ADD FOREIGN KEY (name) REFERENCES b (name)");
  Execute("ALTER TABLE b ADD FOREIGN KEY (name) REFERENCES a (name)");
  const std::vector<std::string> legacy_columns = RunUpgrades();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(legacy_columns, IsEmpty()), "legacy_columns");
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
