#include "tests/simulation/harness/availability_probe.h"

#include <fmt/core.h>

#include <algorithm>
#include <string>

#include "base/errors.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::simulation {

AvailabilityProbe::AvailabilityProbe(SimulatedCluster* cluster, SimulatedNode& aggregator)
    : cluster_(cluster) {
  const std::string key = fmt::format("probe-{}", cluster->simulator().random()());
  for (PartitionId id = 0; id < cluster->options().partition_count; ++id) {
    const auto counter = counters_.emplace_back(std::make_shared<Counter>());
    counter->acknowledgement_time = cluster->now();
    aggregator.StartClient(id, [cluster, id, key, counter](access::DataClient& client) {
      RunClient(*cluster, client, id, key, *counter);
    });
  }
}

AvailabilityProbe::~AvailabilityProbe() {
  for (const auto& counter : counters_) counter->is_stopped = true;
}

Duration AvailabilityProbe::GetLongestOutage() const {
  Duration longest{};
  for (const auto& counter : counters_) {
    longest = std::max(
        {longest, counter->longest_outage, cluster_->now() - counter->acknowledgement_time});
  }
  return longest;
}

uint64_t AvailabilityProbe::GetErrorCount() const {
  uint64_t count = 0;
  for (const auto& counter : counters_) count += counter->error_count;
  return count;
}

void AvailabilityProbe::RunClient(SimulatedCluster& cluster, access::DataClient& client,
                                  PartitionId id, const std::string& key, Counter& counter) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  for (; !counter.is_stopped; io::SleepFiber(std::chrono::milliseconds(20))) {
    const auto rows =
        test_support::RunScript(*session, {{test_support::Step::Kind::kAdd, id, key, "1"}});
    if (!rows.ok()) {
      ++counter.error_count;
      if (HasErrorCode(rows.status(), errors::kOutcomeUnknown)) ++counter.unknown_count;
      continue;
    }
    const int64_t value = std::stoll(rows->front().value);
    const int64_t expected = counter.acknowledged_value + 1;
    if (value < expected || value > expected + counter.unknown_count) {
      cluster.ReportViolation(
          fmt::format("the counter of partition {} is {}, expected {}", id, value, expected));
    }
    counter.acknowledged_value = value;
    counter.unknown_count = 0;
    counter.longest_outage =
        std::max(counter.longest_outage, cluster.now() - counter.acknowledgement_time);
    counter.acknowledgement_time = cluster.now();
  }
}

}  // namespace twinleaf::simulation
