#ifndef TWINLEAF_TESTS_SUPPORT_WORKLOADS_ORDER_WORKLOAD_H_
#define TWINLEAF_TESTS_SUPPORT_WORKLOADS_ORDER_WORKLOAD_H_

#include <bitset>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "tests/support/workloads/workload.h"

namespace twinleaf::workloads {

// Checks that one order of the commits explains all reads, so that there is no long fork, and that
// it is the real-time order while the wall clocks agree. Writes form groups, each on a few
// partitions. A write inserts rows of its own or sets its bit in counters, so every read shows
// which of the group's writes precede which others.
class OrderWorkload final : public Workload {
 public:
  // `have_clocks_agreed` returns whether all wall clocks have been equal so far.
  OrderWorkload(simulated_io::Scheduler* scheduler, Duration max_think_time,
                std::function<bool()> have_clocks_agreed)
      : Workload(scheduler, max_think_time), have_clocks_agreed_(std::move(have_clocks_agreed)) {}

 private:
  static constexpr size_t kGroupWriteCount = 32;
  static constexpr size_t kGroupPartitionCount = 4;
  using WriteMask = std::bitset<kGroupWriteCount>;
  using PartitionMask = std::bitset<kGroupPartitionCount>;

  struct Write {
    PartitionMask partitions;
    // The defaults order it neither after nor before any other write.
    Duration start_time = Duration::min();
    Duration acknowledgement_time = Duration::max();
  };
  struct Read {
    PartitionMask partitions;
    WriteMask visible_writes;
  };
  struct Group {
    size_t index = 0;
    std::deque<Write> writes;
    WriteMask acknowledged_writes;
    std::vector<Read> reads;
  };

  Status RunOperation(access::DataSession& session, uint32_t partition_count) override;
  Status CheckFinalState(access::DataSession& session, uint32_t partition_count) override;

  Status RunWrite(access::DataSession& session, uint32_t partition_count, Group& group);
  Status RunRead(access::DataSession& session, uint32_t partition_count, Group& group);
  PartitionMask DrawPartitions();
  void CheckGroup(const Group& group);

  std::function<bool()> have_clocks_agreed_;
  std::deque<Group> groups_{1};
};

}  // namespace twinleaf::workloads

#endif  // TWINLEAF_TESTS_SUPPORT_WORKLOADS_ORDER_WORKLOAD_H_
