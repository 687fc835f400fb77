// Table definitions in the forms that earlier releases stored.

#include "catalog/catalog.h"
#include "catalog/catalog.pb.h"
#include "ddl/jobs/job.h"
#include "ddl/names.h"
#include "tests/simulation/aggregator/catalog_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;

class StoredDefinitionTest : public CatalogFixture {
 protected:
  // Changes the last column of each table in the catalog.
  void EditColumn(absl::FunctionRef<void(catalog::Column&)> edit) {
    EditTables([&](catalog::Table& table) { edit(table.columns.back()); });
  }

  // Stores each entry whose key starts with `prefix` again, changed and with `format_version`.
  template <typename Message>
  void EditEntries(std::string_view prefix, uint32_t format_version,
                   absl::FunctionRef<void(Message&)> edit) {
    catalog::CatalogEditor editor(*GetCatalog());
    for (const auto& [key, bytes] : cluster_->GetMap().state().catalog().entries()) {
      if (!key.starts_with(prefix)) continue;
      Message message;
      ASSERT_TRUE(message.ParseFromString(bytes));
      edit(message);
      message.set_format_version(format_version);
      editor.PutEntry(key, message.SerializeAsString());
    }
    Submit(editor);
  }

  void EditTableOfVersion1(absl::FunctionRef<void(catalog::stored::Table&)> edit) {
    EditEntries<catalog::stored::Table>("table/", 1, [&](catalog::stored::Table& table) {
      table.set_version(table.version() + 1);
      edit(table);
    });
  }
};

TEST_F(StoredDefinitionTest, AQualifiedDefaultIsRestoredUnderAnotherName) {
  Execute("CREATE TABLE t (a INT PRIMARY KEY, b INT)");
  EditTableOfVersion1([](catalog::stored::Table& table) {
    table.mutable_columns(1)->set_default_expression("(`shop`.`t`.`a` + 1)");
  });
  Execute("BACKUP DATABASE shop TO 'copy'");
  Execute("RESTORE DATABASE copied FROM 'copy'");
  Execute("INSERT INTO copied.t (a) VALUES (1)");
  EXPECT_EQ(Query("SELECT b FROM copied.t"), "2");
}

TEST_F(StoredDefinitionTest, DefaultsKeepTheirKindsAndValues) {
  Execute("CREATE TABLE t (`a.b` INT PRIMARY KEY, b INT, c CHAR(9), d DATETIME, e CHAR(20))");
  EditTableOfVersion1([](catalog::stored::Table& table) {
    int position = 0;
    for (const char* text : {"-5", "'`x`.`y`'", "now()", "concat('''`x`.`y`',`t`.`a.b`)"}) {
      table.mutable_columns(++position)->set_default_expression(text);
    }
  });
  Execute("RENAME TABLE t TO u");
  Execute("INSERT INTO u (`a.b`) VALUES (1)");
  EXPECT_EQ(Query("SELECT b, c, e FROM u"), "-5,`x`.`y`,'`x`.`y`1");
  EXPECT_EQ(Query("SELECT LEFT(column_default, 7), extra FROM information_schema.columns "
                  "WHERE table_name = 'u' AND ordinal_position > 1 ORDER BY ordinal_position"),
            "-5,;`x`.`y`,;CURRENT,DEFAULT_GENERATED;concat(,DEFAULT_GENERATED");
}

TEST_F(StoredDefinitionTest, AViewWithoutCreatorUsesTheCollationOfItsReader) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t VALUES (1), (2)");
  // Version 3 has rewritten some of these views, with the default collation.
  for (const uint32_t format_version : {2, 3}) {
    Execute("SET NAMES utf8mb4");
    Execute("CREATE VIEW v AS SELECT id, IF(id = 1, 'admin', 'user') AS kind FROM t");
    EditEntries<catalog::stored::View>("view/", format_version, [&](catalog::stored::View& view) {
      view.clear_creator_name();
      view.clear_creator_host();
      view.clear_sources();
      view.clear_is_creator_current_user();
      if (format_version == 2) view.clear_collation();
    });
    Execute("SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci");
    EXPECT_EQ(Query("SELECT id FROM v WHERE kind = 'ADMIN'"), "1");
    Execute("SET NAMES utf8mb4 COLLATE utf8mb4_bin");
    EXPECT_EQ(Query("SELECT id FROM v WHERE kind = 'ADMIN'"), "");
    Execute("RENAME TABLE v TO w");
    Execute("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci");
    EXPECT_EQ(Query("SELECT id FROM w WHERE kind = 'ADMIN'"), "1");
    Execute("DROP VIEW w");
  }
}

TEST_F(StoredDefinitionTest, TheLoadStateOfAnInterruptedJobStillProtectsItsTable) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  Execute("INSERT INTO t VALUES (1)");
  Execute("SET innodb_lock_wait_timeout = 1");
  EditTableOfVersion1([](catalog::stored::Table& table) { table.set_load_state(1); });
  EXPECT_EQ(Query("SELECT id FROM t"), "1");
  EXPECT_THAT(Query("INSERT INTO t VALUES (2)"), testing::StartsWith("ERROR 1213"));
  EditTableOfVersion1([](catalog::stored::Table& table) { table.set_load_state(2); });
  for (const char* text : {"SELECT id FROM t", "SELECT id FROM t WHERE id = 1",
                           "INSERT INTO t VALUES (2)", "DELETE FROM t WHERE id = 1"}) {
    EXPECT_THAT(Query(text), testing::StartsWith("ERROR 1205")) << text;
  }
  EditTableOfVersion1([](catalog::stored::Table& table) { table.clear_load_state(); });
  Execute("INSERT INTO t VALUES (2)");
}

TEST_F(StoredDefinitionTest, AnUncommittedLoadOfVersion1IsRolledBack) {
  Execute("CREATE TABLE t (id INT PRIMARY KEY)");
  const catalog::TablePointer table = GetCatalog()->FindTable("shop", "t");
  EditTableOfVersion1([](catalog::stored::Table& stored) { stored.set_load_state(1); });
  EditEntries<ddl::Job>("job/", 1, [&](ddl::Job& job) {
    if (job.table_name() != "t") return;
    job.set_operation("LOAD DATA");
    job.set_table_id(table->id);
    job.set_state(ddl::Job::RUNNING);
    ddl::Step& step = *job.add_steps();
    step.set_is_reversible(true);
    step.add_tasks()->set_kind(ddl::RowTask::CHECK_LOADED_KEYS);
    ddl::AddDefinition(*table, *job.add_rollback_steps());
  });
  EXPECT_THAT(Query("SHOW SCHEMA JOBS WHERE state = 'failed'"),
              testing::HasSubstr("An upgrade has cancelled the load"));
  Execute("INSERT INTO t VALUES (1)");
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

TEST_F(StoredDefinitionTest, TwoTablesWithOneNameAreBothUsable) {
  for (const char* name : {"first", "second"}) {
    Execute(fmt::format("CREATE TABLE {0} SELECT '{0}' AS origin", name));
  }
  const TableId second_id = GetCatalog()->FindTable("shop", "second")->id;
  EditTables([](catalog::Table& table) { table.name = "orders"; });
  const std::string duplicate = fmt::format("orders#duplicate_{}", second_id);
  EXPECT_EQ(Query("SHOW TABLES"), "orders;" + duplicate);
  EXPECT_EQ(Query("SELECT origin FROM orders"), "first");
  Execute("BACKUP DATABASE shop TO 'both'");
  Execute(fmt::format("RENAME TABLE `{}` TO second", duplicate));
  EXPECT_EQ(Query("SELECT origin FROM second"), "second");

  EditTables([](catalog::Table& table) { table.name = "orders"; });
  EXPECT_EQ(Query("DROP DATABASE shop"), "OK 2");
  EXPECT_EQ(Query("RESTORE DATABASE shop FROM 'both'"), "OK 2");
}

TEST_F(StoredDefinitionTest, TheNameOfATableThatIsBeingRestoredIsTaken) {
  Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  EditTables([](catalog::Table& table) { table.name = ddl::MakeInternalName(table.name); });
  Execute("CREATE TABLE other (id INT PRIMARY KEY)");
  Execute("CREATE VIEW recent AS SELECT 1");
  Execute("CREATE DATABASE archive");
  Execute("CREATE TABLE archive.items (id INT PRIMARY KEY)");
  Execute("CREATE MATERIALIZED VIEW archive.orders AS SELECT COUNT(*) AS n FROM archive.items");
  for (const char* change :
       {"RENAME TABLE other TO orders", "RENAME TABLE recent TO orders",
        "ALTER TABLE other RENAME TO orders", "CREATE TABLE orders SELECT 1 AS a",
        "RENAME TABLE archive.items TO items"}) {
    EXPECT_THAT(Query(change), testing::StartsWith("ERROR 1050")) << change;
  }
}

TEST_F(StoredDefinitionTest, ATableThatIsBeingRestoredIsNotListed) {
  Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  EditTables([](catalog::Table& table) { table.name = ddl::MakeInternalName(table.name); });
  Execute("CREATE TABLE other (id INT PRIMARY KEY)");
  EXPECT_EQ(Query("SHOW TABLES"), "other");
  EXPECT_EQ(Query("SELECT table_name FROM information_schema.columns WHERE table_schema = 'shop'"),
            "other");
}

TEST_F(StoredDefinitionTest, ATableThatIsBeingRestoredAcceptsNoStatement) {
  Execute("CREATE TABLE orders (id INT PRIMARY KEY)");
  EditTables([](catalog::Table& table) { table.name = ddl::MakeInternalName(table.name); });
  Execute("CREATE TABLE other (id INT PRIMARY KEY)");
  client_->SetLocalFile("2\n");
  for (const char* text :
       {"INSERT INTO `orders ` VALUES (1)", "DELETE FROM `orders `", "SELECT * FROM `orders `",
        "LOAD DATA LOCAL INFILE 'ids' INTO TABLE `orders `"}) {
    EXPECT_THAT(Query(text), testing::StartsWith("ERROR 1146")) << text;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
