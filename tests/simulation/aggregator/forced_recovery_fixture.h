#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_FORCED_RECOVERY_FIXTURE_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_FORCED_RECOVERY_FIXTURE_H_

#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "execution/recovery/key_change_record.h"
#include "tests/simulation/aggregator/cluster_fixture.h"
#include "tests/simulation/harness/stored_entries.h"

namespace twinleaf::aggregator {

// In the pair of partition 0, `stale_leaf_` fails first, and `lost_leaf_` later for good.
class ForcedRecoveryTest : public ClusterFixture {
 protected:
  using SimulatedNode = simulation::SimulatedNode;

  void SetUp() override { StartWithLeaves(4); }

  void StartWithLeaves(int leaf_count, uint64_t seed = 1, uint64_t witness_log_limit = 0) {
    StartSqlCluster({.seed = seed,
                     .aggregator_count = 5,
                     .leaf_count = leaf_count,
                     .witness_log_limit = witness_log_limit});
    lost_leaf_ = &cluster_->GetPrimary(0);
    stale_leaf_ = cluster_->FindPartner(*lost_leaf_);
    Execute(
        "CREATE VIEW numbers AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r "
        "WHERE n < 100) SELECT n FROM r");
  }

  SimulatedNode& FindLeafOfOtherPair() const {
    return **std::ranges::find_if(cluster_->leaves(), [this](const SimulatedNode* leaf) {
      return leaf != stale_leaf_ && leaf != lost_leaf_;
    });
  }

  void StopFirstLeaf() {
    cluster_->RunFor(std::chrono::seconds(1));
    stale_leaf_->Kill();
    cluster_->RunFor(std::chrono::seconds(2));
  }

  void LoseSecondLeaf() {
    lost_leaf_->Kill();
    cluster_->StartNode(*stale_leaf_);
    cluster_->RunFor(std::chrono::seconds(2));
  }

  void ForceStaleLeaf() {
    cluster_->RunFor(std::chrono::seconds(1));
    LoseSecondLeaf();
    Execute(fmt::format("REMOVE LEAF '{}' FORCE", lost_leaf_->name()));
  }

  // Returns before the repair has ended.
  void SubmitForce() {
    topology::MapChange change;
    change.mutable_node()->set_action(topology::NodeChange::REMOVE);
    change.mutable_node()->add_nodes(lost_leaf_->name());
    change.mutable_node()->set_accepts_data_loss(true);
    EXPECT_EQ(cluster_->SubmitChange(cluster_->GetAggregator(4), change), OkStatus());
  }

  // Returns the last statement's warnings, without those that describe the lost interval.
  std::vector<std::string> ListRepairWarnings() {
    Query("SHOW WARNINGS");
    std::vector<std::string> warnings;
    for (const TestClient::TextRow& row :
         client_->rows().value_or(std::vector<TestClient::TextRow>())) {
      const std::string message = row[2].value_or("");
      EXPECT_EQ(row[1], "1105");
      if (message.find(" UTC") == std::string::npos) warnings.push_back(message);
    }
    return warnings;
  }

  void ExpectConsistentEntries() {
    cluster_->RunFor(std::chrono::seconds(5));
    const catalog::CatalogPointer catalog = catalog::Catalog::Decode(GetState().catalog()).value();
    EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(4),
                                  [&](access::DataClient& client) {
                                    return simulation::CheckStoredEntries(client, *catalog);
                                  }),
              OkStatus());
  }

  size_t CountStoredEntries() {
    size_t entry_count = 0;
    const auto count_entries = [&](access::DataClient& client) -> Status {
      for (PartitionId id = 0; id < client.GetPartitionCount(); ++id) {
        TL_ASSIGN_OR_RETURN(const auto entries, simulation::ReadStoredEntries(client, id));
        entry_count += entries.size() - entries.count(execution::MakeKeyChangePrefix());
      }
      return OkStatus();
    };
    EXPECT_EQ(cluster_->RunClient(cluster_->GetAggregator(4), count_entries), OkStatus());
    return entry_count;
  }

  // Also gives the master the time to delete what has expired.
  void AdvanceWallClocks(Duration duration) {
    for (SimulatedNode& node : cluster_->nodes()) node.host().ShiftWallClock(duration);
    cluster_->RunFor(std::chrono::seconds(12));
  }

  // Returns a query for `columns` of the table `t`, and of its side table if it has one.
  std::string SelectWithConflictingRows(std::string_view columns) {
    std::string query = fmt::format("SELECT {} FROM t", columns);
    const std::string exception_table = Query("SHOW TABLES LIKE 't_displaced%'");
    if (!exception_table.empty())
      query += fmt::format(" UNION ALL SELECT {} FROM {}", columns, exception_table);
    return query;
  }

  SimulatedNode* stale_leaf_ = nullptr;
  SimulatedNode* lost_leaf_ = nullptr;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_FORCED_RECOVERY_FIXTURE_H_
