#ifndef TWINLEAF_TESTS_SIMULATION_AGGREGATOR_SERVER_FIXTURE_H_
#define TWINLEAF_TESTS_SIMULATION_AGGREGATOR_SERVER_FIXTURE_H_

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>

#include "tests/support/simulated_aggregator/simulated_aggregators.h"

namespace twinleaf::aggregator {

// Two aggregators. `client_` is root on the first, in the database `shop` with the table `items`.
class ServerFixture : public ::testing::Test {
 protected:
  static constexpr uint32_t kMaxConnections = 8;
  static constexpr uint32_t kMaxPreparedStatementCount = 2;

  void SetUp() override {
    ASSERT_EQ(client_->LogIn("root", "password"), "OK");
    ASSERT_EQ(Query("CREATE DATABASE shop"), "OK 1");
    ASSERT_EQ(Query("USE shop"), "OK");
    ASSERT_EQ(Query("CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(20))"), "OK");
  }

  std::unique_ptr<TestClient> Connect(int aggregator_index) {
    return aggregators_.Connect(aggregator_index);
  }

  std::unique_ptr<TestClient> ConnectAs(int aggregator_index, std::string_view user,
                                        const std::string& program_name = "") {
    std::unique_ptr<TestClient> client = Connect(aggregator_index);
    client->set_program_name(program_name);
    EXPECT_EQ(client->LogIn(user, "password", "shop"), "OK");
    return client;
  }

  std::string Query(std::string_view text) { return client_->Query(text); }

  SimulatedAggregators aggregators_{2,
                                    8,
                                    {.max_connections = kMaxConnections,
                                     .max_allowed_packet = 20 << 20,
                                     .max_prepared_statement_count = kMaxPreparedStatementCount}};
  simulated_io::Simulator& simulator_ = aggregators_.simulator();
  std::unique_ptr<TestClient> client_ = Connect(0);
};

inline auto IsError(int number) { return ::testing::StartsWith(fmt::format("ERROR {}:", number)); }

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_TESTS_SIMULATION_AGGREGATOR_SERVER_FIXTURE_H_
