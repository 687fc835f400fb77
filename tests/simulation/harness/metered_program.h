#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_METERED_PROGRAM_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_METERED_PROGRAM_H_

#include <memory>
#include <string_view>

#include "access/program.h"

namespace twinleaf::simulation {

// A loader of SQL programs for ClusterOptions::program_loader. Each run of such a program takes the
// host's ServiceTimes::request.
StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadMeteredProgram(std::string_view code);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_METERED_PROGRAM_H_
