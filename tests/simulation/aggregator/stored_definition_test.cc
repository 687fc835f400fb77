// Table definitions in the forms that earlier releases stored.

#include "catalog/catalog.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class StoredDefinitionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    StartSqlCluster({.leaf_count = 2, .partition_count = 2, .replication = {}});
  }

  // Changes the last column of each table in the catalog.
  void EditColumn(absl::FunctionRef<void(catalog::Column&)> edit) {
    const catalog::CatalogPointer catalog =
        *catalog::Catalog::Decode(cluster_->GetMap().state().catalog());
    catalog::CatalogEditor editor(*catalog);
    for (const auto& [id, stored] : catalog->tables()) {
      catalog::Table table = *stored;
      edit(table.columns.back());
      ++table.version;
      editor.PutTable(table);
    }
    topology::MapChange change;
    *change.mutable_catalog() = editor.change();
    ASSERT_EQ(cluster_->SubmitChange(cluster_->GetMaster(), change), OkStatus());
    cluster_->RunFor(1s);
  }
};

TEST_F(StoredDefinitionTest, AQualifiedDefaultIsRestoredUnderAnotherName) {
  Execute("CREATE TABLE t (a INT PRIMARY KEY, b INT)");
  EditColumn([](catalog::Column& column) { column.default_expression = "(`shop`.`t`.`a` + 1)"; });
  Execute("BACKUP DATABASE shop TO 'copy'");
  Execute("RESTORE DATABASE copied FROM 'copy'");
  Execute("INSERT INTO copied.t (a) VALUES (1)");
  EXPECT_EQ(Query("SELECT b FROM copied.t"), "2");
}

TEST_F(StoredDefinitionTest, ALegacyCollationIsUpgradedOnceAllCopiesAreAvailable) {
  Execute("CREATE TABLE t (name CHAR(3) COLLATE utf8mb4_unicode_ci PRIMARY KEY)");
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(5s);
  EditColumn(
      [](catalog::Column& column) { column.type.collation = Collation::kLegacyUtf8mb4UnicodeCi; });
  Execute("INSERT INTO t VALUES ('sol')");
  EXPECT_EQ(Query("SHOW SCHEMA JOBS WHERE operation = 'UPGRADE COLLATION'"), "");
  cluster_->StartNode(cluster_->GetLeaf(0));
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->RunFor(5s);
  Execute("INSERT INTO t VALUES ('søl')");
  EXPECT_EQ(Query("SELECT name FROM t WHERE name = 'SOL'"), "sol");
}

TEST_F(StoredDefinitionTest, AnUpgradeIsPostponedIfALeafFails) {
  Execute("CREATE TABLE t (name CHAR(3) COLLATE utf8mb4_unicode_ci PRIMARY KEY)");
  Execute("BEGIN");
  Execute("INSERT INTO t VALUES ('sol')");
  EditColumn(
      [](catalog::Column& column) { column.type.collation = Collation::kLegacyUtf8mb4UnicodeCi; });
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(5s);
  Execute("ROLLBACK");
  cluster_->StartNode(cluster_->GetLeaf(0));
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->RunFor(5s);
  EXPECT_EQ(Query("SELECT state FROM information_schema.schema_jobs "
                  "WHERE operation = 'UPGRADE COLLATION' ORDER BY job_id"),
            "failed;succeeded");
}

TEST_F(StoredDefinitionTest, ACollidingKeyKeepsTheRelatedColumnsUntilItIsConverted) {
  Execute(
      "CREATE TABLE t (id SERIAL PRIMARY KEY, a INT, name CHAR(3), UNIQUE (a, name(2))) COLLATE "
      "utf8mb4_unicode_ci");
  Execute("CREATE TABLE u (name CHAR(3) PRIMARY KEY) COLLATE utf8mb4_unicode_ci");
  Execute("CREATE TABLE orders (id INT PRIMARY KEY, name CHAR(3)) COLLATE utf8mb4_unicode_ci");
  cluster_->GetLeaf(0).Kill();
  cluster_->RunFor(5s);
  EditColumn(
      [](catalog::Column& column) { column.type.collation = Collation::kLegacyUtf8mb4UnicodeCi; });
  Execute("INSERT INTO t (a, name) VALUES (1, '🍕'), (1, '🍣'), (NULL, 'é')");
  Execute("INSERT INTO u VALUES ('🍕'), ('é'), ('x')");
  Execute("INSERT INTO orders SELECT id, name FROM t");
  cluster_->StartNode(cluster_->GetLeaf(0));
  ASSERT_EQ(cluster_->WaitUntilHealthy(), OkStatus());
  cluster_->RunFor(5s);
  EXPECT_EQ(Query("SELECT name FROM orders WHERE name = '🍕'"), "🍕");
  Execute("DELETE FROM t WHERE name = '🍕'");
  Execute("ALTER TABLE t MODIFY name CHAR(3)");
  cluster_->RunFor(5s);
  EXPECT_EQ(Query("SELECT * FROM information_schema.legacy_collation_columns"), "");
}

}  // namespace
}  // namespace twinleaf::aggregator
