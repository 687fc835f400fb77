#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CLUSTER_FIXTURE_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CLUSTER_FIXTURE_H_

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <string_view>

#include "tests/simulation/control_plane_fixture.h"
#include "tests/support/simulated_aggregator/test_client.h"

namespace twinleaf::aggregator {

// A simulated cluster for tests of SQL under faults. `client_` is root on the last aggregator, in
// the database `shop`.
class ClusterFixture : public simulation::ControlPlaneFixture {
 protected:
  void StartSqlCluster(const simulation::ClusterOptions& options) {
    StartCluster(options);
    client_ = Connect(options.aggregator_count - 1, "");
    Execute("CREATE DATABASE shop");
    Execute("USE shop");
  }

  void TearDown() override {
    client_.reset();
    ControlPlaneFixture::TearDown();
  }

  std::unique_ptr<TestClient> Connect(int aggregator_index, std::string_view database = "shop") {
    auto client =
        std::make_unique<TestClient>(&cluster_->simulator(), cluster_->client_environment(),
                                     cluster_->GetAggregator(aggregator_index).GetMysqlAddress());
    EXPECT_EQ(client->LogIn("root", "password", database), "OK");
    return client;
  }

  std::string Query(std::string_view text) { return client_->Query(text); }

  void Execute(std::string_view text) {
    EXPECT_THAT(Query(text), ::testing::StartsWith("OK")) << text;
  }

  std::unique_ptr<TestClient> client_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_CLUSTER_FIXTURE_H_
