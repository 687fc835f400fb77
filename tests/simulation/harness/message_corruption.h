#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_MESSAGE_CORRUPTION_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_MESSAGE_CORRUPTION_H_

#include "tests/simulation/harness/randomized_run.h"

namespace twinleaf::simulation {

// Runs the workloads of `options` and restarts nodes, while the network changes the payloads of
// some messages and gives them valid checksums. Such messages can change data and answers, so the
// only violation is a node that terminates or does not start. A failed assertion aborts the
// process.
RunResult RunWithCorruptMessages(RunOptions options);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_MESSAGE_CORRUPTION_H_
