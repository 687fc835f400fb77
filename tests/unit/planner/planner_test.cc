// Tests what SQL scripts cannot see: metadata, privileges and the plan cache.

#include "planner/planner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "planner/plan_cache.h"
#include "sql/parser.h"

namespace twinleaf::planner {
namespace {

using ::testing::UnorderedElementsAre;

catalog::CatalogPointer MakeCatalog(uint64_t version) {
  topology::CatalogState state;
  const catalog::CatalogPointer empty = *catalog::Catalog::Decode(state);
  catalog::CatalogEditor editor(*empty);
  editor.PutDatabase({.name = "shop"});
  for (const char* name : {"items", "orders"}) {
    editor.PutTable(
        {.id = editor.AllocateId(),
         .database = "shop",
         .name = name,
         .columns = {{.id = 0, .name = "id", .type = DataType::BigInt().WithNullable(false)},
                     {.id = 1, .name = "title", .type = DataType::Varchar(20)}},
         .next_column_id = 2,
         .shard_key = {0},
         .indexes = {
             {.id = editor.AllocateId(), .name = "PRIMARY", .columns = {{0}}, .is_unique = true}}});
  }
  editor.PutView({"shop", "titles", {}, std::string("SELECT title FROM items"), "shop"});
  // An earlier release accepted these mixes of collations.
  editor.PutView(
      {"shop",
       "matches",
       {},
       std::string("SELECT title REGEXP BINARY 'a', title COLLATE utf8mb4_general_ci FROM items "
                   "UNION SELECT 1, 'a' COLLATE utf8mb4_unicode_ci"),
       "shop"});
  *state.mutable_entries() = editor.change().puts();
  state.set_version(version);
  return *catalog::Catalog::Decode(state);
}

TEST(StoredViewTest, IsExemptFromOperandChecks) {
  const catalog::CatalogPointer catalog = MakeCatalog(1);
  const PlanContext context{.catalog = catalog.get(), .database = "shop"};
  const sql::QueryPointer definition =
      *sql::ParseQuery(catalog->FindView("shop", "matches")->query);
  EXPECT_EQ(GetErrorCode(PlanQuery(*definition, context).status()).number, 3995);
  EXPECT_TRUE(PlanQuery(*definition, context, /*is_stored=*/true).ok());
  EXPECT_TRUE(PlanQuery(**sql::ParseQuery("SELECT * FROM matches"), context).ok());
}

class FixedVariables : public VariableSource {
 public:
  StatusOr<Value> GetSystemVariable(sql::VariableScope, std::string_view) const override {
    return Value::Int(1);
  }
  Value GetUserVariable(std::string_view) const override { return Value::Int(1); }
  Collation GetUserVariableCollation(std::string_view) const override { return Collation::kBinary; }
};

class PlannerTest : public ::testing::Test {
 protected:
  StatementPlan Plan(std::string_view text) {
    return PlanStatement(sql::ParseStatement(text).value(), context_).value();
  }

  static TableUse MakeUse(const std::string& name, TableOperation operation) {
    return {"shop", name, operation};
  }

  catalog::CatalogPointer catalog_ = MakeCatalog(1);
  FixedVariables variables_;
  PlanContext context_{.catalog = catalog_.get(), .database = "shop", .variables = &variables_};
};

TEST_F(PlannerTest, DescribesResultColumns) {
  const std::vector<ResultColumn> columns =
      Plan("SELECT i.id AS n, o.id, i.id + 1 FROM items i LEFT JOIN orders o USING (title)")
          .columns;
  ASSERT_EQ(columns.size(), 3);
  EXPECT_EQ(columns[0].name, "n");
  EXPECT_EQ(columns[0].table_alias, "i");
  EXPECT_EQ(columns[0].table->name, "items");
  EXPECT_FALSE(columns[0].type.nullable);
  EXPECT_TRUE(columns[1].type.nullable);
  EXPECT_EQ(columns[2].name, "i.id + 1");
  EXPECT_EQ(columns[2].table, nullptr);
}

TEST_F(PlannerTest, ListsRequiredPrivileges) {
  using enum TableOperation;
  EXPECT_THAT(Plan("SELECT (SELECT MAX(id) FROM orders) FROM titles").table_uses,
              UnorderedElementsAre(MakeUse("orders", kSelect), MakeUse("titles", kSelect)));
  EXPECT_THAT(Plan("UPDATE items SET title = ''").table_uses,
              UnorderedElementsAre(MakeUse("items", kUpdate)));
  EXPECT_THAT(Plan("DELETE FROM items WHERE id = 1").table_uses,
              UnorderedElementsAre(MakeUse("items", kDelete), MakeUse("items", kSelect)));
  EXPECT_THAT(Plan("EXPLAIN REPLACE INTO items SELECT * FROM orders").table_uses,
              UnorderedElementsAre(MakeUse("items", kInsert), MakeUse("items", kDelete),
                                   MakeUse("orders", kSelect)));
}

TEST_F(PlannerTest, ReadsOnlyUsedColumns) {
  const StatementPlan planned = Plan("SELECT id FROM items WHERE title = 'pen'");
  const auto& query = std::get<plan::Query>(planned.statement.body);
  const auto& sort = std::get<plan::SortIfSmall>(query.root->operation);
  EXPECT_EQ(std::get<plan::Remote>(sort.input->operation).outputs, query.outputs);
}

TEST_F(PlannerTest, VariablesPreventCaching) {
  EXPECT_TRUE(Plan("SELECT LAST_INSERT_ID(), NOW()").is_cacheable);
  EXPECT_FALSE(Plan("SELECT @x").is_cacheable);
  EXPECT_FALSE(Plan("SELECT @@autocommit").is_cacheable);
}

TEST_F(PlannerTest, CacheKeyCoversTypesButNotValues) {
  PlanCache<int> cache;
  Row parameters = {Value::Int(1)};
  context_.parameters = parameters;
  cache.Insert("text", context_, std::make_shared<int>(7));
  parameters[0] = Value::Int(2);
  EXPECT_THAT(cache.Find("text", context_), ::testing::Pointee(7));

  PlanContext other = context_;
  other.database = "other";
  EXPECT_EQ(cache.Find("text", other), nullptr);
  other = context_;
  other.settings.only_full_group_by = false;
  EXPECT_EQ(cache.Find("text", other), nullptr);
  parameters[0] = Value::String("2");
  EXPECT_EQ(cache.Find("text", context_), nullptr);
}

TEST_F(PlannerTest, NewCatalogVersionEmptiesCache) {
  PlanCache<int> cache;
  cache.Insert("text", context_, std::make_shared<int>(7));
  const catalog::CatalogPointer next = MakeCatalog(2);
  context_.catalog = next.get();
  EXPECT_EQ(cache.Find("text", context_), nullptr);
}

TEST_F(PlannerTest, CacheEvictsLeastRecentlyUsed) {
  PlanCache<int> cache(100'000);
  cache.Insert("hot", context_, std::make_shared<int>(0));
  for (int i = 0; i < 100; ++i) {
    cache.Insert(std::to_string(i), context_, std::make_shared<int>(i));
    ASSERT_NE(cache.Find("hot", context_), nullptr);
  }
  EXPECT_EQ(cache.Find("0", context_), nullptr);
  EXPECT_NE(cache.Find("99", context_), nullptr);
  EXPECT_LT(cache.size(), 25);
}

}  // namespace
}  // namespace twinleaf::planner
