#include <gtest/gtest-spi.h>

#include <array>
#include <map>

#include "aggregator/accounts/accounts.h"
#include "tests/simulation/aggregator/server_fixture.h"

namespace twinleaf::aggregator {
namespace {

using ::testing::HasSubstr;

class AccountTest : public ServerFixture {
 protected:
  // Clients still reach `aggregator`.
  void SetIsolated(const simulation::SimulatedNode& aggregator, bool is_blocked) {
    for (const simulation::SimulatedNode& node : aggregators_.cluster().nodes()) {
      if (&node == &aggregator) continue;
      simulator_.fabric().SetBlocked(aggregator.name(), node.name(), is_blocked);
      simulator_.fabric().SetBlocked(node.name(), aggregator.name(), is_blocked);
    }
  }
};

TEST_F(AccountTest, ConnectionOfADroppedAccountDoesNotBecomeANewOne) {
  const auto create_account = [&] {
    ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password'"), "OK");
    ASSERT_EQ(Query("GRANT SELECT ON items TO clerk"), "OK");
  };
  create_account();
  const auto former = ConnectAs(0, "clerk");
  Query("DROP USER clerk");
  create_account();
  const auto current = ConnectAs(0, "clerk");
  const std::string id = current->Query("SELECT CONNECTION_ID()");
  EXPECT_THAT(former->Query("SELECT id FROM items"), IsError(1142));
  EXPECT_THAT(former->Query("SET PASSWORD = 'other'"), IsError(1227));
  EXPECT_EQ(former->Query("SELECT id FROM information_schema.processlist WHERE id = " + id), "");
  EXPECT_THAT(former->Query("KILL " + id), IsError(1095));
  EXPECT_EQ(current->Query("SELECT id FROM items"), "");
}

TEST_F(AccountTest, ViewNeedsThePrivilegesOfItsCreator) {
  for (const char* text :
       {"CREATE DATABASE reports", "INSERT INTO items VALUES (1, 'a')",
        "CREATE USER analyst IDENTIFIED BY 'password'", "GRANT ALL ON reports.* TO analyst",
        "GRANT SELECT ON items TO analyst"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  const auto analyst = ConnectAs(0, "analyst");
  ASSERT_EQ(analyst->Query("CREATE VIEW reports.ids AS SELECT id FROM items"), "OK");
  ASSERT_EQ(Query("CREATE VIEW nested AS SELECT id FROM reports.ids"), "OK");
  EXPECT_EQ(analyst->Query("SELECT * FROM reports.ids"), "1");
  EXPECT_EQ(Query("SELECT definer FROM information_schema.views WHERE table_name = 'ids'"),
            "analyst@%");
  Query("REVOKE SELECT ON items FROM analyst");
  EXPECT_THAT(analyst->Query("SELECT * FROM reports.ids"), IsError(1356));
  EXPECT_THAT(analyst->Query("CREATE TABLE reports.copy AS SELECT * FROM reports.ids"),
              IsError(1356));
  EXPECT_THAT(Query("SELECT * FROM nested"), IsError(1356));
  Query("DROP USER analyst");
  EXPECT_THAT(Query("SELECT * FROM nested"), IsError(1449));
  ASSERT_EQ(Query("ALTER VIEW reports.ids AS SELECT id FROM items"), "OK");
  EXPECT_EQ(Query("SELECT * FROM nested"), "1");
}

TEST_F(AccountTest, OnlyAnAccountWithSuperChoosesTheDefiner) {
  Query("CREATE USER migration IDENTIFIED BY 'password'");
  Query("GRANT ALL ON shop.* TO migration");
  const auto migration = ConnectAs(0, "migration");
  ASSERT_EQ(migration->Query("CREATE DEFINER = root VIEW own AS SELECT id FROM items"), "OK");
  EXPECT_THAT(migration->Query("SHOW WARNINGS"), HasSubstr("is 'migration'@'%'"));
  Query("GRANT SUPER ON *.* TO migration");
  ASSERT_EQ(migration->Query("CREATE DEFINER = root VIEW shared AS SELECT id FROM items"), "OK");
  Query("DROP USER migration");
  EXPECT_THAT(Query("SELECT * FROM own"), IsError(1449));
  EXPECT_EQ(Query("SELECT * FROM shared"), "");
}

TEST_F(AccountTest, AlterViewByAnAdministratorKeepsTheDefiner) {
  Query("CREATE USER analyst");
  Query("GRANT SELECT ON items TO analyst");
  ASSERT_EQ(Query("CREATE DEFINER = analyst VIEW ids AS SELECT id FROM items"), "OK");
  ASSERT_EQ(Query("ALTER VIEW ids AS SELECT id, name FROM items"), "OK");
  Query("REVOKE SELECT ON items FROM analyst");
  EXPECT_THAT(Query("SELECT * FROM ids"), IsError(1356));
  ASSERT_EQ(Query("ALTER DEFINER = CURRENT_USER VIEW ids AS SELECT id FROM items"), "OK");
  EXPECT_EQ(Query("SELECT * FROM ids"), "");
}

TEST_F(AccountTest, ViewWithoutTablesNeedsItsDefiner) {
  ASSERT_EQ(Query("CREATE DEFINER = missing VIEW constant AS SELECT 1"), "OK");
  EXPECT_THAT(Query("SELECT * FROM constant"), IsError(1449));
  Query("CREATE USER missing");
  EXPECT_EQ(Query("SELECT * FROM constant"), "1");
}

TEST_F(AccountTest, ExplainNamesNoInvisibleMaterializedView) {
  constexpr char kQuery[] = "SELECT name, COUNT(*) FROM items GROUP BY name";
  ASSERT_EQ(Query(fmt::format("CREATE MATERIALIZED VIEW secret AS {}", kQuery)), "OK");
  Query("CREATE USER clerk IDENTIFIED BY 'password'");
  Query("GRANT SELECT ON items TO clerk");
  const std::string statement = fmt::format("EXPLAIN {}", kQuery);
  EXPECT_THAT(Query(statement), HasSubstr("ViewScan secret"));
  EXPECT_THAT(ConnectAs(0, "clerk")->Query(statement), HasSubstr("ViewScan fallback"));
}

TEST_F(AccountTest, CascadeQuotesNoValueOfAnUnreadableChild) {
  for (const char* text :
       {"CREATE TABLE child (id INT PRIMARY KEY, item_id INT, note TEXT, "
        "n DOUBLE AS (IF(item_id IS NULL, note + 0, 0)), "
        "FOREIGN KEY (item_id) REFERENCES items (id) ON DELETE SET NULL)",
        "INSERT INTO items VALUES (1, 'a')",
        "INSERT INTO child (id, item_id, note) VALUES (1, 1, 'secret')",
        "CREATE USER clerk IDENTIFIED BY 'password'", "GRANT DELETE ON items TO clerk"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  EXPECT_THAT(Query("DELETE FROM items"), HasSubstr("secret"));
  EXPECT_THAT(ConnectAs(0, "clerk")->Query("DELETE FROM items"),
              ::testing::AllOf(IsError(1292), ::testing::Not(HasSubstr("secret"))));
}

TEST_F(AccountTest, NoConversionInACascadeQuotesAValueOfAnUnreadableChild) {
  for (const char* text :
       {"INSERT INTO items VALUES (1, 'a')", "CREATE USER clerk IDENTIFIED BY 'password'",
        "GRANT DELETE ON items TO clerk"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  const auto clerk = ConnectAs(0, "clerk");
  // The value is quoted as text, or in hexadecimal digits.
  const auto quotes_value = ::testing::ContainsRegex("secret|736563726574");
  for (const auto& [type, expression] : std::initializer_list<std::pair<const char*, const char*>>{
           {"JSON", "note"},
           {"JSON", "CAST(note AS JSON)"},
           {"INT", "CAST(JSON_QUOTE(note) AS JSON)"},
           {"TEXT", "CONVERT(CONCAT(x'FF', BINARY note) USING utf8mb4)"},
           {"TEXT", "FORMAT(1, 1, note)"}}) {
    SCOPED_TRACE(expression);
    ASSERT_EQ(Query(fmt::format("CREATE TABLE child (item_id INT, note TEXT, n {} AS (IF(item_id "
                                "IS NULL, {}, NULL)), FOREIGN KEY (item_id) REFERENCES items (id) "
                                "ON DELETE SET NULL)",
                                type, expression)),
              "OK");
    const auto delete_item = [&](auto query) {
      Query("DELETE FROM child");
      Query("INSERT IGNORE INTO items VALUES (1, 'a')");
      Query("INSERT INTO child (item_id, note) VALUES (1, 'secret')");
      query("DELETE FROM items");
      return query("SHOW WARNINGS");
    };
    EXPECT_THAT(delete_item([&](const char* text) { return Query(text); }), quotes_value);
    EXPECT_THAT(delete_item([&](const char* text) { return clerk->Query(text); }),
                ::testing::Not(quotes_value));
    Query("DROP TABLE child");
  }
}

TEST_F(AccountTest, ErrorOfAParentKeepsItsValueUnlessAChildHasThatColumn) {
  for (const char* text :
       {"CREATE TABLE parent (id INT PRIMARY KEY, due DATE)", "INSERT INTO parent VALUES (1, NULL)",
        "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, note TEXT, "
        "n INT AS (IF(parent_id IS NULL, note, '0')), "
        "FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE SET NULL)",
        "INSERT INTO child (id, parent_id, note) VALUES (1, 1, 'secret')",
        "CREATE USER clerk IDENTIFIED BY 'password'", "GRANT ALL ON parent TO clerk"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  const auto clerk = ConnectAs(0, "clerk");
  EXPECT_THAT(clerk->Query("UPDATE parent SET due = 'soon'"),
              HasSubstr("'soon' for column 'due' at row 1"));
  EXPECT_THAT(Query("DELETE FROM parent"), HasSubstr("'secret' for column 'n'"));
  EXPECT_THAT(clerk->Query("DELETE FROM parent"),
              ::testing::AllOf(IsError(1366), ::testing::Not(HasSubstr("secret"))));
}

TEST_F(AccountTest, DefinitionOfAViewNeedsSelect) {
  Query("CREATE VIEW notes AS SELECT 'secret' AS note");
  Query("CREATE USER clerk IDENTIFIED BY 'password'");
  Query("GRANT INSERT ON notes TO clerk");
  const auto clerk = ConnectAs(0, "clerk");
  EXPECT_THAT(clerk->Query("SHOW CREATE VIEW notes"), IsError(1142));
  EXPECT_THAT(clerk->Query("SHOW CREATE TABLE notes"), IsError(1142));
  EXPECT_EQ(clerk->Query("SELECT LENGTH(view_definition) FROM information_schema.views"), "0");
  Query("GRANT SELECT ON notes TO clerk");
  EXPECT_THAT(clerk->Query("SHOW CREATE VIEW notes"), HasSubstr("secret"));
  EXPECT_THAT(clerk->Query("SELECT * FROM information_schema.views"), HasSubstr("secret"));
}

TEST_F(AccountTest, MostSpecificGrantOnADatabaseApplies) {
  Query("CREATE USER clerk IDENTIFIED BY 'password'");
  Query("GRANT ALL ON `s%`.* TO clerk");
  const auto clerk = ConnectAs(0, "clerk");
  EXPECT_EQ(clerk->Query("DELETE FROM items"), "OK");
  Query("GRANT SELECT ON `shop%`.* TO clerk");
  EXPECT_THAT(clerk->Query("DELETE FROM items"), IsError(1142));
  EXPECT_EQ(clerk->Query("SELECT * FROM items"), "");
  Query("GRANT INSERT ON shop.* TO clerk");
  EXPECT_THAT(clerk->Query("SELECT * FROM items"), IsError(1142));
  Query("GRANT SELECT ON *.* TO clerk");
  Query("GRANT DELETE ON items TO clerk");
  EXPECT_EQ(clerk->Query("DELETE FROM items WHERE id = 1"), "OK");
}

TEST_F(AccountTest, GrantOptionOnAPatternReachesNoOtherDatabase) {
  Query("CREATE USER owner IDENTIFIED BY 'password', clerk");
  for (const std::string name : {"shop", R"(my\_shop)", "a_%"}) {
    Query("GRANT SELECT ON `" + name + "`.* TO owner WITH GRANT OPTION");
  }
  const auto owner = ConnectAs(0, "owner");
  for (const std::string name : {R"(my\_shop)", "a_%", R"(ab\_c)"}) {
    EXPECT_EQ(owner->Query("GRANT SELECT ON `" + name + "`.* TO clerk"), "OK") << name;
    EXPECT_EQ(owner->Query("REVOKE SELECT ON `" + name + "`.* FROM clerk"), "OK") << name;
    EXPECT_THAT(owner->Query("GRANT INSERT ON `" + name + "`.* TO clerk"), HasSubstr("denied"));
  }
  for (const std::string name : {R"(my\_sho_)", R"(my_sho\p)", "shop%", "a%", R"(\*)"}) {
    EXPECT_THAT(owner->Query("GRANT SELECT ON `" + name + "`.* TO clerk"), HasSubstr("denied"));
  }
}

TEST_F(AccountTest, ForUpdateNeedsAPrivilegeToChangeOrLockItsTables) {
  Query("CREATE TABLE orders (id INT PRIMARY KEY)");
  Query("CREATE VIEW ids AS SELECT id FROM items");
  Query("CREATE USER clerk IDENTIFIED BY 'password'");
  Query("GRANT SELECT ON shop.* TO clerk");
  Query("GRANT UPDATE ON orders TO clerk");
  const auto clerk = ConnectAs(0, "clerk");
  for (const char* text :
       {"SELECT id FROM items FOR SHARE", "SELECT 1 FROM orders o, items FOR UPDATE OF o",
        "SELECT id FROM orders WHERE id IN (SELECT id FROM items) FOR UPDATE",
        "SELECT 1 FROM orders, (SELECT id FROM items) i FOR UPDATE"}) {
    EXPECT_EQ(clerk->Query(text), "") << text;
  }
  const std::array texts = {"SELECT id FROM items FOR UPDATE", "(SELECT id FROM items) FOR UPDATE",
                            "SELECT id FROM ids FOR UPDATE",
                            "SELECT 1 FROM orders, items i FOR UPDATE OF i",
                            "SELECT id FROM orders WHERE id IN (SELECT id FROM items FOR UPDATE)"};
  for (const char* text : texts) EXPECT_THAT(clerk->Query(text), IsError(1142)) << text;
  Query("GRANT LOCK TABLES ON shop.* TO clerk");
  for (const char* text : texts) EXPECT_EQ(clerk->Query(text), "") << text;
}

TEST_F(AccountTest, ChecksPrivilegesBeforeItRevealsAnything) {
  for (const char* text :
       {"CREATE DATABASE reports", "INSERT INTO items VALUES (1, 'secret'), (2, 'secret')",
        "CREATE TABLE cards (id INT, number INT)",
        "CREATE VIEW numbers AS SELECT number FROM cards",
        "CREATE USER clerk IDENTIFIED BY 'password'", "GRANT ALL ON reports.* TO clerk",
        "GRANT INDEX ON items TO clerk"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }
  ASSERT_THAT(Query("ALTER TABLE items ADD UNIQUE (name)"), IsError(1062));
  const auto clerk = ConnectAs(0, "clerk");
  for (const char* text : {"ALTER TABLE items DROP PRIMARY KEY",
                           "ALTER TABLE items ADD PRIMARY KEY (id)", "LOCK TABLES numbers READ",
                           "CREATE VIEW reports.pairs AS SELECT 1 FROM (SELECT * FROM cards a JOIN "
                           "cards b USING (id)) c"}) {
    EXPECT_THAT(clerk->Query(text), IsError(1142)) << text;
  }
  EXPECT_EQ(clerk->Query("CREATE INDEX by_name ON items (name)"), "OK");
  EXPECT_THAT(clerk->Query("SHOW SCHEMA JOBS"), ::testing::Not(HasSubstr("secret")));
  EXPECT_THAT(Query("SHOW SCHEMA JOBS"), HasSubstr("secret"));
}

TEST_F(AccountTest, RefusesNamesThatNoObjectOrAccountCanHave) {
  Query("CREATE USER clerk");
  EXPECT_THAT(Query("GRANT SELECT ON shop.`*` TO clerk"), IsError(1235));
  EXPECT_THAT(Query("GRANT SELECT ON shop." + std::string(65, 'a') + " TO clerk"), IsError(1059));
  EXPECT_THAT(Query("CREATE USER 'jos\xe9'"), IsError(1300));
}

TEST_F(AccountTest, RequireNoneEndsTheNeedForTls) {
  ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password' REQUIRE SSL"), "OK");
  EXPECT_THAT(Connect(0)->LogIn("clerk", "wrong"), IsError(1045));
  EXPECT_THAT(Connect(0)->LogIn("clerk", "password"), IsError(3159));
  ASSERT_EQ(Query("ALTER USER clerk REQUIRE NONE"), "OK");
  EXPECT_EQ(Connect(0)->LogIn("clerk", "password"), "OK");
}

TEST_F(AccountTest, KeepsAnAdministratorWhoCanLogInWithoutACertificate) {
  EXPECT_THAT(Query("ALTER USER root REQUIRE SSL"), IsError(1396));
  EXPECT_EQ(Connect(0)->LogIn("root", "password"), "OK");
}

TEST_F(AccountTest, LoginNeedsAPartitionOrTheVotersExceptForAdministrators) {
  ASSERT_EQ(Query("CREATE USER clerk IDENTIFIED BY 'password', former IDENTIFIED BY 'password'"),
            "OK");
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  const auto set_cut_off = [&](bool is_blocked) {
    const std::string host = cluster.GetAggregator(1).name();
    for (simulation::SimulatedNode& node : cluster.nodes()) {
      if (node.name() == host) continue;
      simulator_.fabric().SetBlocked(host, node.name(), is_blocked);
      simulator_.fabric().SetBlocked(node.name(), host, is_blocked);
    }
    simulator_.RunFor(std::chrono::seconds(10));
  };
  ASSERT_EQ(Query("SET GLOBAL auto_master_election = OFF"), "OK");
  set_cut_off(true);
  ASSERT_EQ(Query("DROP USER former"), "OK");
  EXPECT_THAT(Connect(1)->LogIn("former", "password"), IsError(1213));
  EXPECT_EQ(Connect(1)->LogIn("root", "password"), "OK");

  cluster.GetMaster().Kill();
  set_cut_off(false);
  EXPECT_THAT(Connect(1)->LogIn("former", "password"), IsError(1045));
  EXPECT_EQ(Connect(1)->LogIn("clerk", "password"), "OK");
}

TEST_F(AccountTest, RestartedAggregatorGivesAnObsoleteAdministratorNoPrivilege) {
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  simulation::SimulatedNode& aggregator = cluster.GetAggregator(1);
  for (const char* change :
       {"ALTER USER owner IDENTIFIED BY 'new'", "ALTER USER owner ACCOUNT LOCK", "DROP USER owner",
        "REVOKE ALL ON *.* FROM owner"}) {
    for (const char* text :
         {"DROP USER IF EXISTS owner", "CREATE USER owner IDENTIFIED BY 'password'",
          "GRANT ALL ON *.* TO owner WITH GRANT OPTION"}) {
      ASSERT_EQ(Query(text), "OK");
    }
    simulator_.RunFor(std::chrono::seconds(1));
    aggregator.Kill();
    ASSERT_EQ(Query(change), "OK");
    SetIsolated(aggregator, true);
    cluster.StartNode(aggregator);
    simulator_.RunFor(std::chrono::seconds(1));
    const auto root = ConnectAs(1, "root");
    std::vector<std::unique_ptr<TestClient>> owners;
    for (const char* text :
         {"SELECT * FROM items", "INSERT INTO items VALUES (9, 'a')", "DROP TABLE items",
          "SET GLOBAL max_execution_time = 5", "REBALANCE PARTITIONS"}) {
      owners.push_back(ConnectAs(1, "owner"));
      owners.back()->SendQuery(text);
    }
    SetIsolated(aggregator, false);
    for (const auto& owner : owners)
      EXPECT_THAT(owner->ReadAnswer(), ::testing::StartsWith("ERROR")) << change;
    simulator_.RunFor(std::chrono::seconds(5));
    for (const auto& owner : owners) {
      EXPECT_THAT(owner->Query("SELECT * FROM items"), ::testing::StartsWith("ERROR")) << change;
    }
    EXPECT_EQ(root->Query("SELECT COUNT(*) FROM items"), "0");
  }
}

TEST_F(AccountTest, ObsoleteAdministratorReadsNoDefinitionsOrGrants) {
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  simulation::SimulatedNode& aggregator = cluster.GetAggregator(1);
  ASSERT_EQ(Query("CREATE USER owner IDENTIFIED BY 'password'"), "OK");
  ASSERT_EQ(Query("GRANT ALL ON *.* TO owner WITH GRANT OPTION"), "OK");
  ASSERT_EQ(Query("SET GLOBAL auto_master_election = OFF"), "OK");
  simulator_.RunFor(std::chrono::seconds(1));
  aggregator.Kill();
  ASSERT_EQ(Query("ALTER USER owner IDENTIFIED BY 'new'"), "OK");
  SetIsolated(aggregator, true);
  cluster.StartNode(aggregator);
  simulator_.RunFor(std::chrono::seconds(1));
  constexpr char kColumnCount[] =
      "SELECT COUNT(*) FROM information_schema.columns WHERE table_name = 'items'";
  const auto grant_reader = ConnectAs(1, "owner");
  const auto table_reader = ConnectAs(1, "owner");
  const auto column_reader = ConnectAs(1, "owner");
  const auto preparer = ConnectAs(1, "owner");
  EXPECT_THAT(grant_reader->Query("SHOW GRANTS FOR root"), IsError(1213));
  EXPECT_THAT(grant_reader->Query("SHOW SCHEMA JOBS"), IsError(1213));
  EXPECT_THAT(preparer->Query("PREPARE s FROM 'SELECT name FROM items'"), IsError(1213));

  SetIsolated(aggregator, false);
  simulator_.RunFor(std::chrono::seconds(5));
  EXPECT_THAT(preparer->Query("PREPARE s FROM 'SELECT name FROM items'"), IsError(1142));
  EXPECT_THAT(grant_reader->Query("SHOW GRANTS FOR root"), IsError(1227));
  EXPECT_THAT(table_reader->Query("SHOW CREATE TABLE items"), IsError(1049));

  // Without a master, no heartbeat confirms the accounts.
  cluster.GetMaster().Kill();
  simulator_.RunFor(std::chrono::seconds(10));
  EXPECT_EQ(column_reader->Query(kColumnCount), "0");
}

TEST_F(AccountTest, PartitionedAggregatorGivesADroppedAccountNoPrivilege) {
  for (const char* text :
       {"CREATE USER operator IDENTIFIED BY 'password', owner IDENTIFIED BY 'password'",
        "GRANT SUPER ON *.* TO operator", "GRANT ALL ON *.* TO owner WITH GRANT OPTION"}) {
    ASSERT_EQ(Query(text), "OK");
  }
  const auto bystander = ConnectAs(1, "root");
  const std::string connection_id = bystander->Query("SELECT CONNECTION_ID()");
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  // The aggregator keeps its link to a leaf that serves nothing and is as outdated as itself.
  for (int i = 0; i < 3; ++i) cluster.StartNode(cluster.AddAggregator());
  simulation::SimulatedNode& spare = cluster.AddLeaf(/*is_spare=*/true);
  cluster.StartNode(spare);
  simulator_.RunFor(std::chrono::seconds(10));
  for (const std::string& host : {cluster.GetAggregator(1).name(), spare.name()}) {
    for (const simulation::SimulatedNode& node : cluster.nodes()) {
      if (&node == &spare || &node == &cluster.GetAggregator(1)) continue;
      simulator_.fabric().SetBlocked(host, node.name(), true);
      simulator_.fabric().SetBlocked(node.name(), host, true);
    }
  }
  simulator_.RunFor(std::chrono::seconds(10));
  ASSERT_EQ(Query("DROP USER operator, owner"), "OK");
  EXPECT_THAT(Query("SHOW WARNINGS"), testing::HasSubstr("'aggregator-1' has not confirmed"));

  EXPECT_THAT(Connect(1)->LogIn("operator", "password"), IsError(1213));
  const auto owner = Connect(1);
  ASSERT_EQ(owner->LogIn("owner", "password"), "OK");
  EXPECT_THAT(owner->Query("SHOW AGGREGATORS"), testing::HasSubstr("aggregator-0"));
  EXPECT_THAT(owner->Query("SHOW PROCESSLIST"), testing::Not(testing::HasSubstr("root")));
  EXPECT_THAT(owner->Query("KILL " + connection_id), IsError(1095));
}

// An expected failure: journal/bugs/open/partitioned-aggregator-admits-dropped-account.md.
TEST_F(AccountTest, PartitionedAggregatorRefusesADroppedAdministrator) {
  ASSERT_EQ(Query("CREATE USER owner IDENTIFIED BY 'password'"), "OK");
  ASSERT_EQ(Query("GRANT ALL ON *.* TO owner WITH GRANT OPTION"), "OK");
  simulation::SimulatedCluster& cluster = aggregators_.cluster();
  for (int i = 0; i < 3; ++i) cluster.StartNode(cluster.AddAggregator());
  simulator_.RunFor(std::chrono::seconds(10));
  SetIsolated(cluster.GetAggregator(1), true);
  simulator_.RunFor(std::chrono::seconds(10));
  ASSERT_EQ(Query("DROP USER owner"), "OK");
  const std::string answer = Connect(1)->LogIn("owner", "password");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(answer, testing::StartsWith("ERROR")), "\"OK\"");
}

TEST(AccountUpgradeTest, AllPrivilegesOfAnOlderFormatIncludeReload) {
  constexpr Privileges kFormerAll = privilege::kAll & ~privilege::kReload;
  for (const auto& [version, stored, expected] : {std::tuple(3, kFormerAll, privilege::kAll),
                                                  {3, privilege::kSuper, privilege::kSuper},
                                                  {4, kFormerAll, kFormerAll}}) {
    Account account;
    account.set_format_version(version);
    account.add_grants()->set_privileges(stored);
    topology::CatalogState state;
    (*state.mutable_entries())[MakeAccountKey("root", "%")] = account.SerializeAsString();
    EXPECT_EQ(AccountDirectory::Decode(state)->Find("root", "%")->grants(0).privileges(), expected);
  }
}

TEST_F(AccountTest, NoStatementRevealsWhetherAnInvisibleObjectExists) {
  for (const char* text :
       {"CREATE USER clerk IDENTIFIED BY 'password'", "GRANT ALL ON shop.* TO clerk"}) {
    ASSERT_EQ(Query(text), "OK");
  }
  const auto clerk = ConnectAs(0, "clerk");
  clerk->SetLocalFile("1\n");
  std::map<std::string, std::string> answers;
  for (const char* text :
       {"SELECT missing FROM vault.cards",
        "SELECT * FROM vault.numbers",
        "SELECT * FROM vault.cards INTO @a",
        "SELECT id FROM vault.cards LIMIT 0",
        "SELECT id FROM vault.cards FOR UPDATE",
        "EXPLAIN SELECT id FROM vault.cards",
        "EXPLAIN ANALYZE SELECT id FROM vault.cards",
        "INSERT INTO vault.cards VALUES (1)",
        "REPLACE INTO vault.cards VALUES (1, 2)",
        "INSERT INTO items SELECT id FROM vault.cards",
        "UPDATE vault.cards SET missing = 1",
        "UPDATE items, vault.cards SET name = number",
        "DELETE FROM vault.cards WHERE missing",
        "LOAD DATA LOCAL INFILE 'f' INTO TABLE vault.cards",
        "LOAD DATA LOCAL INFILE 'f' INTO TABLE items (id) SET name = (SELECT number FROM "
        "vault.cards)",
        "DO (SELECT id FROM vault.cards)",
        "SET @a = (SELECT id FROM vault.cards)",
        "PREPARE p FROM 'SELECT * FROM vault.cards'",
        "USE vault",
        "DESCRIBE vault.cards",
        "SHOW TABLES FROM vault",
        "SHOW TABLE STATUS FROM vault",
        "SHOW COLUMNS FROM vault.numbers",
        "SHOW INDEX FROM vault.cards",
        "SHOW CREATE TABLE vault.cards",
        "SHOW CREATE VIEW vault.numbers",
        "SHOW CREATE DATABASE vault",
        "SHOW TABLES WHERE (SELECT id FROM vault.cards)",
        "SHOW GRANTS FOR keeper",
        "LOCK TABLES vault.cards READ",
        "ANALYZE TABLE vault.cards",
        "CREATE DATABASE vault",
        "ALTER DATABASE vault COLLATE utf8mb4_bin",
        "DROP DATABASE vault",
        "CREATE TABLE vault.cards (id INT)",
        "CREATE TABLE copy LIKE vault.cards",
        "CREATE TABLE copy SELECT * FROM vault.cards",
        "CREATE TABLE child (id INT, FOREIGN KEY (id) REFERENCES vault.cards (id))",
        "ALTER TABLE items ADD FOREIGN KEY (id) REFERENCES vault.cards (id)",
        "ALTER TABLE vault.cards DROP missing",
        "ALTER TABLE items RENAME vault.cards",
        "CREATE INDEX i ON vault.cards (number)",
        "DROP INDEX i ON vault.cards",
        "RENAME TABLE vault.cards TO copy",
        "TRUNCATE vault.cards",
        "DROP TABLE IF EXISTS vault.cards",
        "CREATE VIEW v AS SELECT * FROM vault.numbers",
        "ALTER VIEW vault.numbers AS SELECT 1",
        "DROP VIEW vault.numbers",
        "CANCEL SCHEMA JOB 1",
        "BACKUP DATABASE vault TO 'b'",
        "RESTORE DATABASE vault FROM 'b'",
        "CREATE USER keeper",
        "DROP USER keeper",
        "ALTER USER keeper IDENTIFIED BY 'a'",
        "SET PASSWORD FOR keeper = 'a'",
        "GRANT SELECT ON vault.cards TO clerk",
        "GRANT SELECT ON shop.* TO keeper",
        "REVOKE ALL, GRANT OPTION FROM keeper",
        "SET GLOBAL wait_timeout = 1",
        "REBALANCE PARTITIONS",
        "EXPLAIN REBALANCE PARTITIONS",
        "MOVE PARTITION 0 TO 'leaf-0'",
        "CHECK REPLICAS",
        "DETACH LEAF 'leaf-0'"}) {
    answers[text] = clerk->Query(text);
    EXPECT_THAT(answers[text], ::testing::AnyOf(IsError(1044), IsError(1142), IsError(1227),
                                                IsError(1049), IsError(1146)))
        << text;
  }
  for (const char* text :
       {"CREATE DATABASE vault", "CREATE TABLE vault.cards (id INT PRIMARY KEY, number INT)",
        "CREATE VIEW vault.numbers AS SELECT number FROM vault.cards", "CREATE USER keeper"}) {
    ASSERT_THAT(Query(text), ::testing::StartsWith("OK"));
  }
  // Each thread's cache gets the plans of an account that can see the tables.
  const std::array readers = {ConnectAs(0, "root"), ConnectAs(0, "root")};
  for (const auto& [text, expected] : answers) {
    for (const auto& reader : readers) {
      if (text.starts_with("SELECT") || text.starts_with("PREPARE")) reader->Query(text);
    }
    EXPECT_EQ(clerk->Query(text), expected) << text;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
