// A view keeps its meaning when its tables change.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sql/formatter.h"
#include "sql/parser.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::ddl {
namespace {

constexpr const char* kQueries[] = {
    "SELECT id FROM users WHERE EXISTS (SELECT * FROM orders WHERE user_id = users.id AND status)",
    "SELECT id, total FROM users NATURAL JOIN orders",
    "SELECT * FROM orders NATURAL RIGHT JOIN users",
    "SELECT * FROM (SELECT name FROM users) AS named NATURAL LEFT JOIN orders",
    "SELECT name, total FROM users JOIN orders ON user_id = users.id AND status < total",
    "SELECT COUNT(*) FROM (SELECT * FROM users UNION ALL SELECT * FROM orders) AS united",
    "SELECT * FROM (SELECT o.* FROM users u JOIN orders o USING (id)) AS d (a, b, c)",
    "SELECT total DIV 100 AS status, COUNT(*) FROM orders GROUP BY status",
    "SELECT name FROM users, orders GROUP BY name HAVING MAX(status) > 0 AND name <> ''",
    "SELECT total AS status FROM orders ORDER BY status DESC LIMIT 1",
    "SELECT total FROM users JOIN orders USING (id) ORDER BY status LIMIT 1",
    "SELECT total, RANK() OVER (ORDER BY status) FROM users JOIN orders USING (id)",
    "SELECT status FROM users GROUP BY status "
    "HAVING EXISTS (SELECT 1 FROM orders WHERE user_id = status)",
    "SELECT status FROM users HAVING EXISTS (SELECT 1 FROM orders WHERE user_id = status)",
    "SELECT total FROM users JOIN orders ON user_id = users.id JOIN users AS peers USING (status)",
    "WITH RECURSIVE c AS (SELECT * FROM orders UNION ALL SELECT id + 2, user_id, total FROM c "
    "WHERE id < 5) SELECT name, total FROM c JOIN users ON user_id = users.id",
};

class ViewTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    Execute("CREATE TABLE users (id INT PRIMARY KEY, name VARCHAR(10), status INT)");
    Execute("CREATE TABLE orders (id INT PRIMARY KEY, user_id INT, total INT)");
    Execute("INSERT INTO users VALUES (1, 'ann', 1), (2, 'bob', 0), (3, 'eve', 1)");
    Execute("INSERT INTO orders VALUES (1, 1, 10), (2, 2, 20)");
  }

  std::vector<std::string> Execute(const std::string& text) {
    StatusOr<std::vector<std::string>> rows = database_.Run(text);
    EXPECT_TRUE(rows.ok()) << text << ": " << rows.status();
    return rows.value_or(std::vector<std::string>());
  }

  void ExpectSameRowsAfterNewColumns() {
    const std::vector<std::string> expected = Execute(GetParam());
    Execute("ALTER TABLE orders ADD name VARCHAR(10) FIRST, ADD status INT DEFAULT 0");
    EXPECT_THAT(Execute("SELECT * FROM v"), testing::UnorderedElementsAreArray(expected));
  }

  test_support::SteppedDatabase database_{2};
};

TEST_P(ViewTest, IgnoresNewColumns) {
  Execute(fmt::format("CREATE VIEW v AS {}", GetParam()));
  ExpectSameRowsAfterNewColumns();
}

TEST_P(ViewTest, OfAnEarlierReleaseIgnoresNewColumns) {
  catalog::CatalogEditor editor(*database_.catalog());
  editor.PutView({.database = "test",
                  .name = "v",
                  .query = sql::FormatQuery(**sql::ParseQuery(GetParam())),
                  .default_database = "test",
                  .has_unqualified_names = true});
  database_.Apply(editor);
  ExpectSameRowsAfterNewColumns();
}

TEST(EarlierViewTest, KeepsItsMeaningIfASourceIsReplaced) {
  for (const std::vector<std::string>& changes : std::vector<std::vector<std::string>>{
           {"RENAME TABLE payments TO archive, next TO payments"},
           {std::string("DROP TABLE payments"), "RENAME TABLE next TO payments"},
           {"ALTER VIEW paid AS SELECT * FROM next"},
           {std::string("DROP VIEW paid"), "CREATE VIEW paid AS SELECT * FROM next"}}) {
    test_support::SteppedDatabase database(2);
    for (const char* text :
         {"CREATE TABLE payments (order_id INT)", "INSERT INTO payments VALUES (1)",
          "CREATE TABLE next (id INT, order_id INT)", "INSERT INTO next VALUES (77, 1)",
          "CREATE VIEW paid AS SELECT 1 AS order_id"}) {
      ASSERT_EQ(database.Run(text).status(), OkStatus());
    }
    catalog::CatalogEditor editor(*database.catalog());
    editor.PutView({.database = "test",
                    .name = "v",
                    .query = sql::FormatQuery(**sql::ParseQuery(
                        "SELECT id FROM (SELECT 1 AS id) AS orders "
                        "WHERE EXISTS (SELECT 1 FROM payments WHERE order_id = id) "
                        "AND EXISTS (SELECT 1 FROM paid WHERE order_id = id)")),
                    .default_database = "test",
                    .has_unqualified_names = true});
    database.Apply(editor);
    for (const std::string& change : changes) ASSERT_EQ(database.Run(change).status(), OkStatus());
    EXPECT_THAT(*database.Run("SELECT * FROM v"), testing::ElementsAre("1")) << changes[0];
  }
}

TEST(EarlierViewTest, KeepsItsReaderAsTheCurrentUser) {
  test_support::SteppedDatabase database(2);
  catalog::CatalogEditor editor(*database.catalog());
  for (const bool is_recent : {false, true}) {
    editor.PutView({.database = "test",
                    .name = is_recent ? "recent" : "earlier",
                    .query = std::string("SELECT CURRENT_USER() <=> 'owner@%' AS is_definer"),
                    .default_database = "test",
                    .creator_name = "owner",
                    .creator_host = "%",
                    .is_creator_current_user = is_recent});
  }
  database.Apply(editor);
  ASSERT_EQ(database.Run("RENAME TABLE earlier TO renamed").status(), OkStatus());
  // SteppedDatabase has no session, so it refuses the call that asks for the reader.
  EXPECT_THAT(database.Run("SELECT * FROM renamed").status().ToString(),
              testing::HasSubstr("current_user() in this position"));
  EXPECT_THAT(*database.Run("SELECT * FROM recent"), testing::ElementsAre("1"));
}

INSTANTIATE_TEST_SUITE_P(Queries, ViewTest, testing::ValuesIn(kQueries));

}  // namespace
}  // namespace twinleaf::ddl
