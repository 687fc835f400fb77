#include "base/check.h"
#include "execution/memory_budget.h"
#include "tests/sql/engine.h"
#include "tests/support/simulated_aggregator/simulated_aggregators.h"

namespace twinleaf::sql_runner {
namespace {

class SimulatedEngine : public Engine {
 public:
  SimulatedEngine(uint32_t partition_count, const transaction::EngineOptions& options)
      : cluster_(1, partition_count, {}, options) {
    TL_CHECK(client_->LogIn("root", "password") == "OK");
  }

  Answer Execute(const std::string& statement) override {
    // The first connection of an aggregator belongs to its first thread.
    const simulation::InstrumentedDataClient& data =
        cluster_.cluster().GetAggregator(0).data_clients().front();
    const uint64_t call_count = data.call_count();
    const uint64_t target_count = data.target_count();
    Answer answer;
    const std::string text = client_->Query(statement);
    if (client_->rows()) {
      answer.rows = *client_->rows();
    } else if (text.starts_with("OK")) {
      answer.affected_rows = text == "OK" ? 0 : std::stoull(text.substr(2));
    } else {
      answer.error_number = text.starts_with("ERROR") ? std::stoi(text.substr(5)) : -1;
      answer.error_message = text;
    }
    answer.call_count = data.call_count() - call_count;
    answer.target_count = data.target_count() - target_count;
    return answer;
  }

 private:
  aggregator::SimulatedAggregators cluster_;
  std::unique_ptr<aggregator::TestClient> client_ = cluster_.Connect(0);
};

}  // namespace

std::unique_ptr<Engine> CreateSimulatedEngine(uint32_t partition_count,
                                              std::optional<size_t> spill_threshold) {
  transaction::EngineOptions options = simulation::ClusterOptions().engine;
  if (spill_threshold) {
    execution::SetSpillThresholdForTesting(*spill_threshold);
    options.max_unspilled_size = *spill_threshold;
  }
  return std::make_unique<SimulatedEngine>(partition_count, options);
}

}  // namespace twinleaf::sql_runner
