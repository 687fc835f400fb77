#ifndef TWINLEAF_EXECUTION_OPERATORS_INTERVAL_ROUTING_H_
#define TWINLEAF_EXECUTION_OPERATORS_INTERVAL_ROUTING_H_

#include <memory>
#include <string>

#include "execution/call_channel.h"
#include "execution/frame.h"
#include "execution/table_codec.h"
#include "plan/node.h"

namespace twinleaf::execution {

// Evaluates the index ranges of a fragment's first scan on the aggregator, and gives each partition
// only its own intervals. So the work for an IN list does not grow with the number of shards, and a
// short range of an integer shard key involves only the partitions of its values.
class IntervalRouter {
 public:
  // Returns null unless the fragment of `remote` can run on several partitions, and starts with a
  // scan of constant ranges that can determine the shard key.
  static std::unique_ptr<IntervalRouter> Create(const plan::Remote& remote);

  // The variant of the fragment that reads its intervals from the partition's arguments.
  const plan::NodePointer& fragment() const { return fragment_; }

  // Appends at least one target, whose arguments point into `*arguments`. Returns false, and
  // appends nothing, if the values of this run need the original fragment.
  StatusOr<bool> Route(Frame& frame, Targets* targets, std::string* arguments) const;

 private:
  IntervalRouter(const plan::Scan& scan, plan::NodePointer fragment)
      : scan_(scan),
        codec_(*scan_.table, scan_.table->indexes[scan_.index]),
        fragment_(std::move(fragment)) {}

  plan::Scan scan_;
  IndexCodec codec_;
  plan::NodePointer fragment_;
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_OPERATORS_INTERVAL_ROUTING_H_
