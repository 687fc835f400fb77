// The simulator's check of adjacent catalog versions finds each step that is not marked as a
// cutover.

#include "tests/simulation/harness/schema_version_checker.h"

#include <string>
#include <utility>

#include "ddl/jobs/job.h"
#include "tests/simulation/aggregator/cluster_fixture.h"

namespace twinleaf::aggregator {
namespace {

using namespace std::chrono_literals;
using SchemaVersionCheckerTest = ClusterFixture;

topology::CatalogState RemoveCutoverMarks(topology::CatalogState state) {
  for (auto& [key, value] : *state.mutable_entries()) {
    ddl::Job job;
    if (!key.starts_with("job/") || !job.ParseFromString(value) || job.steps().empty()) continue;
    job.mutable_steps(0)->clear_fences_views();
    for (ddl::TableChange& change : *job.mutable_steps(0)->mutable_tables()) {
      change.clear_is_replaced();
      change.clear_has_new_child();
    }
    value = job.SerializeAsString();
  }
  return state;
}

TEST_F(SchemaVersionCheckerTest, DetectsEachReplacementWithoutACutover) {
  StartSqlCluster({.leaf_count = 2});
  Execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)");
  Execute("CREATE VIEW v AS SELECT 1");
  for (const auto& [change, expected] :
       {std::pair("TRUNCATE t", "the rows"),
        {"ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a", "the columns"},
        {"CREATE TABLE child (id INT REFERENCES t (id))", "the child"},
        {"RENAME TABLE t TO u", "the table"},
        {"ALTER VIEW v AS SELECT 2", "the view"}}) {
    topology::CatalogState earlier = GetState().catalog();
    Status violation;
    client_->SendQuery(change);
    cluster_->simulator().RunUntil(
        [&] {
          if (GetState().catalog().version() == earlier.version()) return false;
          violation.Update(simulation::CheckAdjacentSchemaVersions(
              earlier, RemoveCutoverMarks(GetState().catalog())));
          earlier = GetState().catalog();
          return false;
        },
        1s);
    EXPECT_EQ(client_->ReadAnswer(), "OK");
    EXPECT_THAT(std::string(GetMessage(violation)), testing::HasSubstr(expected)) << change;
  }
}

}  // namespace
}  // namespace twinleaf::aggregator
