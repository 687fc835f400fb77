#ifndef TWINLEAF_EXECUTION_OPERATOR_BUILDER_H_
#define TWINLEAF_EXECUTION_OPERATOR_BUILDER_H_

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "execution/frame.h"
#include "plan/node.h"

namespace twinleaf::execution {

// Turns the nodes of one statement or fragment into operators, and fills their FrameLayout.
class OperatorBuilder {
 public:
  // Builds each of `subqueries` that has a root. They must outlive the builder.
  OperatorBuilder(std::vector<DataType> slot_types, std::span<const plan::Subquery> subqueries,
                  FrameLayout* layout, bool spans_partitions = false);

  OperatorPointer Build(const plan::NodePointer& node);
  // The same for a node that can run several times in one run of its parent.
  OperatorPointer BuildRepeated(const plan::NodePointer& node);

  // While set, it builds the operator of each Remote, and no join is batched.
  using RemoteFactory = std::function<OperatorPointer(const plan::Remote&)>;
  const RemoteFactory& remote_factory() const { return remote_factory_; }
  void set_remote_factory(RemoteFactory factory) { remote_factory_ = std::move(factory); }

  // Returns an index for Frame::GetState().
  uint32_t AllocateState() { return layout_->state_count++; }

  const std::vector<DataType>& slot_types() const { return layout_->slot_types; }
  std::span<const plan::Subquery> subqueries() const { return subqueries_; }

  // See Fragment::spans_partitions.
  bool spans_partitions() const { return spans_partitions_; }

  // Like AllocateState(), with the same result for each call with `slot`.
  uint32_t GetSharedState(plan::Slot slot);

  // Records whether `expression` changes the session, as an assignment to a user variable does.
  void NoteSideEffects(const plan::Expression& expression) {
    has_side_effects_ = has_side_effects_ || (expression->HasAny(expression::kVolatile) &&
                                              expression->HasAny(expression::kNeedsSession));
    needs_session_ = needs_session_ || expression->HasAny(expression::kNeedsSession);
  }
  // Returns whether the operators so far use neither the session nor a subquery nor a leaf.
  bool IsSelfContained() const {
    return !needs_session_ && subqueries_.empty() && call_count_ == 0;
  }
  bool has_side_effects() const { return has_side_effects_; }

  // See access::StatementOptions::locks_all_copies.
  void NoteLockOfAllCopies() { locks_all_copies_ = true; }
  bool locks_all_copies() const { return locks_all_copies_; }

  // Records that an operator makes one call in each run, or with `is_repeated` several.
  void CountCall(bool is_repeated) { call_count_ += is_repeated || repetition_depth_ > 0 ? 2 : 1; }
  // Describes the operators that have been built so far.
  bool MakesSingleCall() const { return call_count_ == 1; }

  // Returns whether the rows of `node` can depend on the current partition of a fragment, so that
  // a buffer of them is valid for that partition only.
  bool DependsOnPartition(const plan::NodePointer& node) const;

 private:
  FrameLayout* layout_;
  std::span<const plan::Subquery> subqueries_;
  bool spans_partitions_;
  RemoteFactory remote_factory_;
  uint32_t repetition_depth_ = 0;
  int depth_ = 0;
  std::map<plan::Slot, uint32_t> shared_states_;
  uint32_t call_count_ = 0;
  bool has_sharded_subquery_ = false;
  bool has_side_effects_ = false;
  bool locks_all_copies_ = false;
  bool needs_session_ = false;
};

// One for each kind of node. plan/node.h specifies what they do.
OperatorPointer MakeOperator(const plan::Scan& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::VirtualScan& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::ViewScan& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::JsonTable& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Values& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Filter& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Project& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Join& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Materialize& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::GroupingSets& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Aggregate& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Sort& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::SortIfSmall& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Limit& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Window& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Append& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Recursion& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::EachPartition& node, OperatorBuilder& builder);
OperatorPointer MakeOperator(const plan::Remote& node, OperatorBuilder& builder);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATOR_BUILDER_H_
