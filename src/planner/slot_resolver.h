#ifndef TWINLEAF_PLANNER_SLOT_RESOLVER_H_
#define TWINLEAF_PLANNER_SLOT_RESOLVER_H_

#include <map>
#include <span>
#include <vector>

#include "base/status.h"
#include "planner/logical_names.h"

namespace twinleaf::planner {

// The last pass over a plan. It fills in the slot lists of the nodes, so that only the columns that
// are used are read, buffered and sent, and renumbers the subqueries that are still used.
class SlotResolver {
 public:
  SlotResolver(const SlotTable& slots, std::span<const plan::Subquery> subqueries)
      : slots_(slots), planned_subqueries_(subqueries) {}

  // Replaces `root` by a plan that writes at least the slots `required`.
  Status ResolveRoot(plan::NodePointer& root, const SlotSet& required);

  // Renumbers the subqueries of `value`, which may be null, and adds the slots that it reads.
  Status ResolveExpression(Expression& value, SlotSet* read_slots);

  // Returns the renumbered subqueries. Fails if the fragments are too large.
  StatusOr<std::vector<plan::Subquery>> TakeSubqueries();

  // Whether a resolved call is not routed by the values of a key.
  bool has_unrouted_call() const { return has_unrouted_call_; }

 private:
  struct Usage {
    SlotSet written;
    SlotSet outer;  // Read, but written before the node starts.
  };

  StatusOr<Usage> Resolve(plan::NodePointer& node, const SlotSet& required);
  // Resolves the input of a node that reads `read_slots` from it.
  StatusOr<Usage> ResolveInput(plan::NodePointer& input, SlotSet required,
                               const SlotSet& read_slots);
  Status ResolveAggregate(expression::AggregatePtr& function, SlotSet* read_slots);
  StatusOr<Expression> ResolveSubquery(const Expression& node);
  Usage ResolveScan(std::vector<plan::ColumnSlot>& columns, const SlotSet& required,
                    const SlotSet& read_slots);

  StatusOr<Usage> ResolveOperation(plan::Scan& scan, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::VirtualScan& scan, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::ViewScan& scan, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::JsonTable& table, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Values& values, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Filter& filter, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Project& project, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Join& join, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Materialize& materialize, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::GroupingSets& grouping, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Aggregate& aggregate, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Sort& sort, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::SortIfSmall& sort, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Limit& limit, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Window& window, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Append& append, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Recursion& recursion, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::EachPartition& each, const SlotSet& required);
  StatusOr<Usage> ResolveOperation(plan::Remote& remote, const SlotSet& required);

  const SlotTable& slots_;
  std::span<const plan::Subquery> planned_subqueries_;
  std::map<uint32_t, Expression> resolved_references_;  // By the index before renumbering.
  std::vector<plan::Subquery> subqueries_;
  size_t fragment_count_ = 0;
  bool has_unrouted_call_ = false;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_SLOT_RESOLVER_H_
