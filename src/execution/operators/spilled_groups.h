#ifndef TWINLEAF_EXECUTION_OPERATORS_SPILLED_GROUPS_H_
#define TWINLEAF_EXECUTION_OPERATORS_SPILLED_GROUPS_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "execution/frame.h"
#include "execution/row_sorter.h"
#include "plan/node.h"

namespace twinleaf::execution {

// The groups of a final aggregation that exceed its memory. A group can be added in many parts,
// which a sort brings together. Each value of a function such as COUNT(DISTINCT) is an entry of
// that sort, so one group can exceed the memory too.
class SpilledGroups {
 public:
  using ResultWriter = absl::FunctionRef<Status(std::span<const expression::AggregateState>)>;

  // `group_slots` are the keys and the carried slots of `node`. All arguments must outlive it.
  SpilledGroups(const plan::Aggregate& node, const plan::Slots& group_slots, Frame& frame)
      : node_(node), group_slots_(group_slots), frame_(frame), sorter_(frame) {}

  // Adds a part of the group in the slots.
  Status AddGroup(std::span<const expression::AggregateState> states);

  // Produces each group. `write_results` finalizes its states into the slots.
  Status EmitGroups(ResultWriter write_results, RowConsumer consume);

 private:
  const plan::Aggregate& node_;
  const plan::Slots& group_slots_;
  Frame& frame_;
  RowSorter sorter_;
  std::string key_;
  std::string value_;
};

// The rows of a DISTINCT that its hash table has no room for.
class SpilledDistinctRows {
 public:
  // `slots` includes `keys`. All arguments must outlive it.
  SpilledDistinctRows(const plan::Slots& keys, const plan::Slots& slots, Frame& frame)
      : keys_(keys), slots_(slots), frame_(frame), sorter_(frame) {}

  Status AddRow();

  // Produces the first row of each key, in the order in which they were added.
  Status EmitRows(RowConsumer consume);

 private:
  const plan::Slots& keys_;
  const plan::Slots& slots_;
  Frame& frame_;
  RowSorter sorter_;
  uint64_t row_count_ = 0;
  std::string key_;
  std::string value_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_SPILLED_GROUPS_H_
