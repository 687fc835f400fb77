#ifndef TWINLEAF_PLANNER_DISTRIBUTION_STREAM_H_
#define TWINLEAF_PLANNER_DISTRIBUTION_STREAM_H_

#include <memory>
#include <utility>
#include <vector>

#include "planner/logical_names.h"

namespace twinleaf::planner {

template <typename Operation>
plan::NodePointer MakeNode(Operation operation) {
  return std::make_shared<const plan::Node>(plan::Node{std::move(operation)});
}

// A plan under construction, and where its rows are. While it is open, `node` runs in each
// partition of `route`, and the union of those runs is the result. Work is added to an open stream
// as long as that stays true; then the stream is closed, and the rest runs on the aggregator.
//
// The slot lists of the nodes stay empty until ResolveSlots().
struct Stream {
  // Returns a closed stream of one row without columns.
  static Stream MakeSingleRow();

  // Puts `operation` on top.
  template <typename Operation>
  void Push(Operation operation) {
    operation.input = std::move(node);
    node = MakeNode(std::move(operation));
  }

  // Whether any partition gives the whole result.
  bool IsReplicated() const { return is_open && route.kind == plan::Route::Kind::kAny; }
  // Whether `node` runs more than once, so that no run sees all rows.
  bool IsSplit() const { return is_open && route.SpansPartitions(); }
  // Whether rows that are equal in `keys` are always in the same run.
  bool IsPartitionedBy(const plan::Slots& keys) const;
  // Whether each row of this open stream finds all its rows of `other` in its own partition.
  bool IsColocatedWith(const Stream& other) const;

  // Extends `partition_key` by the equalities among `conjuncts`, which every row satisfies.
  void AddEqualities(const ExpressionList& conjuncts);
  // Takes over what the fragment of the open stream `other` needs, to run it inside this one.
  void Absorb(const Stream& other);

  // Close() does both steps. Nodes that are pushed between them run once on each leaf shard.
  void EndPartition();
  void Gather(std::vector<plan::SortKey> merge_keys = {},
              std::optional<plan::Pagination> pagination = {});
  void Close();

  plan::NodePointer node;
  bool is_open = false;
  plan::Route route;
  // For each of `route.key_types`, expressions that equal that column of the shard key.
  std::vector<ExpressionList> partition_key;
  std::vector<plan::Computation> bindings;
  SlotSet produced_slots;
  SlotSet pending_slots;  // Those of them that the next operator will write.
  int batched_subquery_count = 0;
  // What the scans of an open stream see. A fragment cannot read both.
  bool reads_snapshot = false;
  bool reads_latest_rows = false;
  // Conjuncts that could not be applied yet.
  ExpressionList residual;
  bool is_ordered = false;  // As requested, within each run.
  // Set if the scan of the first table has the requested order, even if the stream has lost it.
  std::optional<ScanDirection> ordered_direction;
  // The slots of the next aggregates hold partial states; see plan::ViewScan.
  bool has_partial_states = false;
  // With statistics, while a limit may end the stream early: the rows that are read until then.
  std::optional<double> needed_row_count;
  bool has_long_scan = false;  // By the statistics.
  double row_count = 1;
  double cost = 0;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_DISTRIBUTION_STREAM_H_
