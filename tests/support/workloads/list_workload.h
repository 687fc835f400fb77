#ifndef TWINLEAF_TESTS_SUPPORT_WORKLOADS_LIST_WORKLOAD_H_
#define TWINLEAF_TESTS_SUPPORT_WORKLOADS_LIST_WORKLOAD_H_

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "tests/support/programs/key_value_program.h"
#include "tests/support/workloads/workload.h"

namespace twinleaf::workloads {

// Appends unique tokens to lists and reads the lists, one or several at a time. A final list shows
// the order of its writes, so the history can be checked without a search:
//  - an acknowledged write is there exactly once, and a refused or rolled-back one is not;
//  - a write to several lists is in all or none, finally and in every read;
//  - every result is a prefix of the final list;
//  - each list is linearizable: its operations take effect in their real-time order.
class ListWorkload final : public Workload {
 public:
  // `list_count` lists are in use at a time. A long list is replaced by a new one.
  ListWorkload(simulated_io::Scheduler* scheduler, Duration max_think_time, size_t list_count);

 private:
  using ListId = size_t;

  struct Operation {
    enum class Outcome { kOpen, kSucceeded, kRefused };

    bool is_write = false;
    Outcome outcome = Outcome::kOpen;
    Duration start_time{};
    Duration end_time = Duration::max();
    // The lists that it uses, with the values that it was told.
    std::map<ListId, std::string> values;
  };

  // The offset after each token, by the index of its operation.
  using TokenOffsets = std::map<size_t, size_t>;

  Status RunOperation(access::DataSession& session, uint32_t partition_count) override;
  Status CheckFinalState(access::DataSession& session, uint32_t partition_count) override;

  Status RunSteps(access::DataSession& session, const std::vector<test_support::Step>& steps,
                  Operation& operation);
  void CheckList(ListId list, const std::string& final_value, const std::vector<size_t>& indexes,
                 TokenOffsets* offsets);
  void CheckAtomicity(size_t index, const std::map<ListId, TokenOffsets>& offsets);

  std::vector<ListId> active_lists_;
  std::vector<int> append_counts_;  // By list.
  std::deque<Operation> operations_;
};

}  // namespace twinleaf::workloads

#endif  // TWINLEAF_TESTS_SUPPORT_WORKLOADS_LIST_WORKLOAD_H_
