#ifndef TWINLEAF_EXECUTION_WRITE_LEAF_WRITE_H_
#define TWINLEAF_EXECUTION_WRITE_LEAF_WRITE_H_

#include <span>

#include "base/status.h"
#include "execution/frame.h"
#include "execution/operators/remote_call.h"
#include "execution/write/target_writer.h"
#include "execution/write/write_graph.h"
#include "plan/statement.h"

// Writes that run entirely on the leaves, in one round trip. Each predicate tells whether its
// change of a row touches only that row's partition and needs nothing from the aggregator.
namespace twinleaf::execution {

bool CanInsertOnLeaf(const WritableTable& table);
bool CanUpdateOnLeaf(const WritableTable& table, const plan::WriteTarget& target);
bool CanDeleteOnLeaf(const WritableTable& table);

// Runs a fragment that writes, and adds what it did to `counts`.
Status CallWriteFragment(const FragmentCall& call, std::span<const access::Target> targets,
                         bool is_last, Frame& frame, WriteCounts& counts);
// The part of CallWriteFragment() that follows the call.
Status ReadWriteCounts(access::CallResult& result, Frame& frame, WriteCounts& counts);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_LEAF_WRITE_H_
