#ifndef TWINLEAF_EXECUTION_MAINTENANCE_KEY_SCAN_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_KEY_SCAN_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "base/key_range.h"
#include "catalog/table.h"
#include "types/value.h"

// Finds the rows of a partition by the value of one column, without locks and at the priority of
// scans.
namespace twinleaf::execution {

// Selects the rows whose value at `position`, encoded as a key part, is in `range`.
struct ColumnFilter {
  bool Matches(const catalog::Table& table, const Value& value) const;

  uint32_t position = 0;
  KeyRange range;
};

struct KeyScan {
  PartitionId partition = 0;
  std::string_view start_key;
  ColumnFilter filter;
  uint64_t max_row_count = 0;
  uint64_t max_key_count = 0;  // With zero, the rows are only counted.
};

struct ScannedKeys {
  uint64_t row_count = 0;
  std::string next_key;           // Empty at the end of the partition.
  std::vector<std::string> keys;  // Of the matching rows, ascending.
};

// Must be called on a fiber.
StatusOr<ScannedKeys> ScanKeys(access::DataClient& client, const catalog::Table& table,
                               const KeyScan& scan);

// Runs `program` on `partition` as a statement of its own, and returns its whole output. Must be
// called on a fiber.
StatusOr<std::string> CallPartition(access::DataClient& client,
                                    const std::shared_ptr<const access::Program>& program,
                                    PartitionId partition, std::string_view arguments);
// The same for several partitions, whose outputs it concatenates.
StatusOr<std::string> CallTargets(access::DataClient& client,
                                  const std::shared_ptr<const access::Program>& program,
                                  std::span<const access::Target> targets,
                                  std::string_view arguments);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_KEY_SCAN_H_
