#ifndef TWINLEAF_EXECUTION_OPERATORS_BATCHED_CALL_H_
#define TWINLEAF_EXECUTION_OPERATORS_BATCHED_CALL_H_

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "execution/operators/partition_lookup.h"
#include "execution/operators/remote_call.h"
#include "execution/row_buffer.h"

namespace twinleaf::execution {

// The call of a Remote that serves many input rows at once. It ignores the merge keys. Immutable.
class BatchedCall {
 public:
  // `remote` must outlive this object.
  BatchedCall(const plan::Remote& remote, OperatorBuilder& builder);

  // See FragmentCall.
  bool is_repeatable() const { return call_.is_repeatable(); }

  // The lookups of one start of a join, and their results. Equal inputs share a lookup if the call
  // is repeatable.
  class Lookups {
   public:
    Lookups(const BatchedCall& owner, Frame& frame)
        : owner_(owner),
          frame_(frame),
          rows_(frame, owner.remote_.outputs),
          charge_(frame.memory()) {}

    // Returns the lookup for the inputs in the slots. A new one is pending until FetchRows().
    StatusOr<size_t> FindOrAddLookup();
    bool IsPending(size_t lookup) const { return lookup >= fetched_count_; }
    bool HasPendingLookups() const { return fetched_count_ < chains_.size(); }
    // Whether the arguments of the pending lookups fill a call.
    bool IsCallFull() const { return argument_size_ >= kMaxArgumentSize; }
    // Finds the partitions of the pending lookups that need a lookup index for it.
    Status RouteLookups();
    // Complete only after RouteLookups(). It omits long inputs that go to several partitions.
    const PartitionArguments& arguments() const { return arguments_; }

    // Runs the pending lookups. It overwrites the slots of the outputs. Once GetUsedSize() exceeds
    // `max_size`, it drops
    // the further rows.
    Status FetchRows(size_t max_size = SIZE_MAX);
    Status VisitRows(size_t lookup, RowConsumer visit) {
      return chains_.VisitRows(lookup, rows_, visit);
    }
    // Requires that no lookup has several rows.
    bool HasRowForEachLookup() const { return rows_.size() == chains_.size(); }

    size_t GetUsedSize() const { return GetIndexSize() + rows_.GetUsedSize(); }
    // Forgets all lookups if they cannot be reused or take much memory. None may be pending.
    void TrimResults();

   private:
    static constexpr size_t kMaxArgumentSize = size_t{1} << 20;

    // A lookup whose inputs exceed one call once they are copied for each target.
    struct SplitLookup {
      std::string arguments;
      Targets targets;
    };

    void AddArguments(size_t lookup, std::string_view inputs, const Targets& targets);
    Status CallTargets(std::span<const access::Target> targets, size_t max_size);
    size_t GetIndexSize() const { return input_size_ + chains_.GetHeapSize(); }

    const BatchedCall& owner_;
    Frame& frame_;

    // The pending lookups.
    PartitionArguments arguments_;
    std::vector<SplitLookup> split_lookups_;
    size_t argument_size_ = 0;  // An upper bound.
    // With Route::lookup: the searches, and the chain and the inputs of each.
    std::optional<PartitionFinder::Batch> partition_searches_;
    std::vector<std::pair<size_t, std::string>> unrouted_lookups_;

    // The results, by the encoded inputs.
    absl::flat_hash_map<std::string, size_t> lookups_;
    size_t input_size_ = 0;
    size_t fetched_count_ = 0;
    RowChains chains_;
    RowBuffer rows_;
    MemoryCharge charge_;
    std::string inputs_;
  };

 private:
  const plan::Remote& remote_;
  FragmentCall call_;
  std::optional<PartitionFinder> partition_finder_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_BATCHED_CALL_H_
