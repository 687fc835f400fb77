#ifndef TWINLEAF_BINLOG_ASSIGNMENT_H_
#define TWINLEAF_BINLOG_ASSIGNMENT_H_

#include <cstdint>
#include <functional>

#include "ddl/context.h"

// Divides long-running tasks among the SQL threads of the aggregators that are up. Threads with
// different maps can disagree.
namespace twinleaf::binlog {

// Consecutive values of `task_id` go to different aggregators.
bool IsAssignedToThread(const ddl::Resources& resources, uint64_t task_id);

// Runs `task` from `timer`, soon and after each change of the map.
void RunAfterMapChanges(topology::ControlClient& control, io::Timer& timer,
                        std::function<void()> task);

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_ASSIGNMENT_H_
