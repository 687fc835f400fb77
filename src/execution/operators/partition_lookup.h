#ifndef TWINLEAF_EXECUTION_OPERATORS_PARTITION_LOOKUP_H_
#define TWINLEAF_EXECUTION_OPERATORS_PARTITION_LOOKUP_H_

#include <cstddef>
#include <string>
#include <vector>

#include "execution/operators/remote_call.h"
#include "plan/node.h"

namespace twinleaf::execution {

// Runs a plan::PartitionLookup, which must outlive it.
class PartitionFinder {
 public:
  PartitionFinder(const plan::PartitionLookup& lookup, const OperatorBuilder& builder);

  // Searches that take one call together. They are numbered from 0.
  class Batch {
   public:
    Batch(const PartitionFinder& finder, Frame& frame);

    // Adds a search for the values in the slots. The bindings must have been computed.
    Status AddSearch();
    Status RunSearches();
    // Returns the distinct partitions that can have rows of `search`, at least one.
    const Targets& GetTargets(size_t search) const;

   private:
    struct Search {
      bool needs_all_partitions = false;
      PartitionId entry_partition = 0;
      Targets targets;
    };

    Status ReadEntry(ByteReader& reader);

    const PartitionFinder& finder_;
    Frame& frame_;
    const size_t max_entry_count_;
    PartitionArguments arguments_;
    std::vector<Search> searches_;
    std::string shard_key_;
  };

 private:
  const plan::PartitionLookup& lookup_;
  FragmentCall call_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_PARTITION_LOOKUP_H_
