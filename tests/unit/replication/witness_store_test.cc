#include "replication/witness/witness_store.h"

#include <gtest/gtest.h>

#include <map>

#include "tests/support/simulated_io/simulator.h"

namespace twinleaf::replication {
namespace {

// With 2,000 partitions, the states take several blocks.
TEST(WitnessStoreTest, PowerLossKeepsEveryCompletedWrite) {
  for (const PartitionId partition_count : {3, 2000}) {
    simulated_io::Simulator simulator(partition_count);
    std::mt19937_64& random = simulator.random();
    std::map<PartitionId, Lsn> durable_lsns;
    Lsn last_lsn = 0;
    for (int boot = 0; boot < 100; ++boot) {
      simulated_io::Process process(&simulator.GetHost("witness"));
      const io::Environment environment =
          process.CreateLoop("witness", io::Runtime::Priority::kNormal);
      WitnessStore store;
      ASSERT_EQ(store.Open(*environment.disk, "/witness"), OkStatus());
      for (const auto& [id, lsn] : durable_lsns) {
        ASSERT_GE(store.MergeEntry({.partition = id}).position.lsn, lsn) << "boot " << boot;
      }
      bool is_written = false;
      for (uint64_t remaining_count = random() % 50;; --remaining_count) {
        const auto id = static_cast<PartitionId>(random() % partition_count);
        store.MergeEntry({id, {.position = {1, ++last_lsn}}});
        is_written = false;
        store.WriteChanges(*environment.loop,
                           [&](const Status& status) { is_written = status.ok(); });
        if (remaining_count == 0) break;
        ASSERT_TRUE(simulator.RunUntil([&] { return is_written; }, std::chrono::seconds(1)));
        durable_lsns[id] = last_lsn;
      }
      process.LosePower();
    }
  }
}

}  // namespace
}  // namespace twinleaf::replication
