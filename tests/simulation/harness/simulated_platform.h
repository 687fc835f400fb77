#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PLATFORM_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PLATFORM_H_

#include <deque>
#include <memory>
#include <string>

#include "node/node.h"
#include "tests/simulation/harness/delaying_control_client.h"
#include "tests/simulation/harness/instrumented_data_client.h"
#include "tests/support/simulated_storage/memory_row_store.h"

namespace twinleaf::simulation {

// Gives one run of a node row stores in memory, and clients that tests can control.
class SimulatedPlatform final : public node::Platform {
 public:
  explicit SimulatedPlatform(bool instruments_calls) : instruments_calls_(instruments_calls) {}

  StatusOr<std::unique_ptr<storage::RowStore>> OpenRowStore(
      const std::string& directory, const io::Environment& environment) override {
    return simulated_storage::OpenMemoryRowStore(directory, environment);
  }

  // No simulated fault damages a row store.
  void QuarantineShard(const std::string& /*directory*/) override {}
  bool HasQuarantinedShard(const std::string& /*directory*/) override { return false; }

  topology::ControlClient* WrapControlClient(const io::Environment& environment,
                                             topology::ControlClient* client) override {
    return &control_clients_.emplace_back(environment.loop, client);
  }

  access::DataClient* WrapDataClient(access::DataClient* client) override {
    return instruments_calls_ ? &data_clients_.emplace_back(client) : client;
  }

  // One for each shard or SQL thread.
  std::deque<DelayingControlClient>& control_clients() { return control_clients_; }
  std::deque<InstrumentedDataClient>& data_clients() { return data_clients_; }

 private:
  bool instruments_calls_;
  std::deque<DelayingControlClient> control_clients_;
  std::deque<InstrumentedDataClient> data_clients_;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SIMULATED_PLATFORM_H_
