#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_SCHEMA_VERSION_CHECKER_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_SCHEMA_VERSION_CHECKER_H_

#include "base/status.h"
#include "topology/cluster_map.h"

namespace twinleaf::simulation {

// Two adjacent versions of the catalog are in use together. Fails if a schema job has published
// `later` with other rows, columns, queries or children behind a name of `earlier`, in a step that
// does not make statements wait for its fence. It shares no rule with the code that plans the
// steps.
Status CheckAdjacentSchemaVersions(const topology::CatalogState& earlier,
                                   const topology::CatalogState& later);

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_SCHEMA_VERSION_CHECKER_H_
