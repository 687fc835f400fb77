#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/unit/execution/test_database.h"

namespace twinleaf::execution {
namespace {

using catalog::ReferentialAction;

class ForeignKeyTest : public testing::Test {
 protected:
  void CreateTables(ReferentialAction action) {
    database_.PutTable(TableBuilder("p").AddColumn("id").AddColumn("v").SetPrimaryKey({"id"}));
    CreateChild("c", "p", action);
    ASSERT_EQ(Execute("INSERT INTO p VALUES (1, 0), (2, 0), (3, 0)"), "ok 3");
    ASSERT_EQ(Execute("INSERT INTO c VALUES (1, 1), (2, 1), (3, 2), (4, NULL)"), "ok 4");
  }

  void CreateChild(std::string name, std::string parent, ReferentialAction action) {
    database_.PutTable(TableBuilder(std::move(name))
                           .AddColumn("id")
                           .AddColumn("parent")
                           .SetPrimaryKey({"id"})
                           .AddIndex({"parent"})
                           .AddForeignKey({"parent"}, std::move(parent), {"id"}, action));
  }

  void TearDown() override { database_.ExpectConsistentIndexes(); }
  std::string Execute(std::string_view sql) { return session_.Run(sql); }

  TestDatabase database_;
  TestSession session_{&database_};
};

TEST_F(ForeignKeyTest, RequiresTheParent) {
  CreateTables(ReferentialAction::kNoAction);
  EXPECT_EQ(Execute("INSERT INTO c VALUES (5, 9)"), "error 1452");
  EXPECT_EQ(
      session_.error_message(),
      "Cannot add or update a child row: a foreign key constraint fails (`db`.`c`, CONSTRAINT "
      "`c_parent` FOREIGN KEY (`parent`) REFERENCES `p` (`id`))");
  EXPECT_EQ(Execute("UPDATE c SET parent = 9 WHERE id = 4"), "error 1452");
  EXPECT_EQ(Execute("INSERT IGNORE INTO c VALUES (5, 9), (6, 3)"), "ok 1");
  session_.context().foreign_key_checks = false;
  EXPECT_EQ(Execute("INSERT INTO c VALUES (5, 9)"), "ok 1");
}

TEST_F(ForeignKeyTest, OrphanCanMoveOnlyOnceItsKeyIsValidated) {
  CreateTables(ReferentialAction::kRestrict);
  session_.context().foreign_key_checks = false;
  ASSERT_EQ(Execute("INSERT INTO c VALUES (5, 9)"), "ok 1");
  session_.context().foreign_key_checks = true;
  EXPECT_EQ(Execute("UPDATE c SET id = 6 WHERE id = 5"), "ok 1");
  TableBuilder builder(*database_.GetTable("c"));
  builder.table().foreign_keys[0].state = catalog::SchemaState::kWriteOnly;
  database_.PutTable(std::move(builder));
  EXPECT_EQ(Execute("UPDATE c SET id = 7 WHERE id = 6"), "error 1452");
}

TEST_F(ForeignKeyTest, Restricts) {
  CreateTables(ReferentialAction::kRestrict);
  EXPECT_EQ(Execute("DELETE FROM p WHERE id = 1"), "error 1451");
  EXPECT_EQ(Execute("UPDATE p SET id = 9 WHERE id = 2"), "error 1451");
  EXPECT_EQ(Execute("UPDATE p SET v = 1"), "ok 3");
  EXPECT_EQ(Execute("DELETE IGNORE FROM p"), "ok 1");
}

TEST_F(ForeignKeyTest, CascadesAndSetsNull) {
  CreateTables(ReferentialAction::kCascade);
  CreateChild("g", "c", ReferentialAction::kSetNull);
  ASSERT_EQ(Execute("INSERT INTO g VALUES (1, 2), (2, 3)"), "ok 2");
  EXPECT_EQ(Execute("UPDATE p SET id = 9 WHERE id = 2"), "ok 1");
  EXPECT_EQ(Execute("DELETE FROM p WHERE id = 1"), "ok 1");
  EXPECT_EQ(Execute("SELECT * FROM c ORDER BY id"), "3,9;4,NULL");
  EXPECT_EQ(Execute("SELECT * FROM g ORDER BY id"), "1,NULL;2,3");
}

TEST_F(ForeignKeyTest, UncommittedChildBlocksTheDeletionOfItsParent) {
  CreateTables(ReferentialAction::kRestrict);
  TestSession other(&database_);
  other.session().BeginTransaction(access::Isolation::kReadCommitted);
  ASSERT_EQ(other.Run("INSERT INTO c VALUES (5, 3)"), "ok 1");
  EXPECT_EQ(Execute("DELETE FROM p WHERE id = 3"), "error 1205");
  EXPECT_EQ(Execute("INSERT INTO c VALUES (6, 3)"), "ok 1");
}

TEST_F(ForeignKeyTest, RowThatReferencesItselfRestrictsItsDeletion) {
  CreateChild("tree", "tree", ReferentialAction::kRestrict);
  ASSERT_EQ(Execute("INSERT INTO tree VALUES (1, 1)"), "ok 1");
  EXPECT_EQ(Execute("DELETE FROM tree"), "error 1451");
}

TEST_F(ForeignKeyTest, DeletesARowThatAnActionHasMoved) {
  database_.PutTable(TableBuilder("tree")
                         .AddColumn("id")
                         .AddColumn("parent")
                         .SetShardKey({"parent"})
                         .SetPrimaryKey({"id"})
                         .AddForeignKey({"parent"}, "tree", {"id"}, ReferentialAction::kSetNull));
  ASSERT_EQ(Execute("INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2), (4, 3)"), "ok 4");
  EXPECT_EQ(Execute("DELETE FROM tree ORDER BY id"), "ok 4");
}

TEST_F(ForeignKeyTest, HandlesSelfReferences) {
  CreateChild("tree", "tree", ReferentialAction::kCascade);
  ASSERT_EQ(Execute("INSERT INTO tree VALUES (1, 1), (2, 1), (3, 2), (4, NULL)"), "ok 4");
  EXPECT_EQ(Execute("INSERT INTO tree VALUES (6, 5), (5, NULL)"), "error 1452");
  EXPECT_EQ(Execute("DELETE FROM tree WHERE id < 4 ORDER BY id"), "ok 1");
  for (int id = 5; id < 30; ++id) {
    ASSERT_EQ(Execute(fmt::format("INSERT INTO tree VALUES ({}, {})", id, id - 1)), "ok 1");
  }
  EXPECT_EQ(Execute("DELETE FROM tree WHERE id = 4"), "error 3008");
  EXPECT_EQ(Execute("DELETE FROM tree WHERE id = 20"), "ok 1");
  EXPECT_EQ(Execute("SELECT MIN(id), MAX(id) FROM tree"), "4,19");
}

}  // namespace
}  // namespace twinleaf::execution
