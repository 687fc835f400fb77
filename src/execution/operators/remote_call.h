#ifndef TWINLEAF_EXECUTION_OPERATORS_REMOTE_CALL_H_
#define TWINLEAF_EXECUTION_OPERATORS_REMOTE_CALL_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "execution/call_channel.h"
#include "execution/fragment/fragment.h"
#include "execution/frame.h"
#include "execution/operator_builder.h"
#include "execution/operators/interval_routing.h"
#include "plan/node.h"

namespace twinleaf::execution {

class PartitionFinder;

const Targets& GetAllTargets(uint32_t partition_count);
// Also sorts them.
void RemoveDuplicateTargets(Targets* targets);

// Gives the distinct partitions of the keys of `route` that a row can have. Returns false if the
// keys do not restrict the partitions.
StatusOr<bool> RouteKeys(const plan::Route& route, Frame& frame, Targets* targets);

// Ignores Route::lookup. Returns the distinct targets of `route`, at least one. The bindings must
// have been computed.
Status FindTargets(const plan::Route& route, Frame& frame, Targets* targets);

// Returns a Fragment that returns the rows of `remote`.
Fragment MakeSelectFragment(const plan::Remote& remote);
// The same for a batch of input rows.
Fragment MakeBatchFragment(const plan::Remote& remote);

// Reads the header of the next output record of a fragment. For a row, returns the index of its
// input row, and the values follow. Otherwise adds the record's warnings or read rows to the
// statement.
std::optional<uint64_t> ReadRecordHeader(ByteReader& reader, Frame& frame);

// The aggregator's side of a fragment.
class FragmentCall {
 public:
  FragmentCall(Fragment fragment, const OperatorBuilder& builder);

  // Sends the settings, the parameters that the fragment uses and, unless it is batched, its
  // inputs.
  StatusOr<CallResultPointer> Start(Frame& frame, std::span<const access::Target> targets,
                                    bool is_last) const;

  // Whether equal arguments give equal rows throughout a statement.
  bool is_repeatable() const { return encoded_.is_repeatable; }

 private:
  StatusOr<CallResultPointer> CallAllCopies(Frame& frame, std::string_view arguments,
                                            access::Target first_copy) const;

  bool reads_rows_;
  EncodedFragment encoded_;
  ProgramPointer lock_program_;  // Set for Fragment::locks_all_copies. It returns no values.
  plan::Slots shared_inputs_;
};

// The call of a Remote that is not batched.
class RoutedCall {
 public:
  // `fragment` has the root of `remote`, which must outlive this object.
  RoutedCall(const plan::Remote& remote, Fragment fragment, const OperatorBuilder& builder);
  ~RoutedCall();

  // Finds the targets and calls them. See CallChannel::Call() for `is_last`.
  StatusOr<CallResultPointer> Start(Frame& frame, bool is_last) const;

 private:
  const plan::Remote& remote_;
  FragmentCall call_;
  // Both are set, or neither.
  std::unique_ptr<IntervalRouter> interval_router_;
  std::optional<FragmentCall> interval_call_;
  std::unique_ptr<PartitionFinder> partition_finder_;  // For Route::lookup.
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_REMOTE_CALL_H_
