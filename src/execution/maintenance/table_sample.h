#ifndef TWINLEAF_EXECUTION_MAINTENANCE_TABLE_SAMPLE_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_TABLE_SAMPLE_H_

#include <cstdint>
#include <vector>

#include "access/data_session.h"
#include "catalog/table.h"
#include "plan/table_statistics.h"

namespace twinleaf::execution {

// Samples about 512 rows of `table` from a few available partitions, with a number of
// seeks that is logarithmic in their size. Takes no locks. Must be called on a fiber.
StatusOr<std::vector<plan::PartitionSample>> SampleTable(access::DataClient& client,
                                                         const catalog::Table& table);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_TABLE_SAMPLE_H_
