#ifndef TWINLEAF_EXECUTION_MAINTENANCE_BACKUP_SCAN_H_
#define TWINLEAF_EXECUTION_MAINTENANCE_BACKUP_SCAN_H_

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "base/status.h"
#include "catalog/table.h"

// Reads the stored rows of tables for a backup. The leaves compress and checksum them, so that an
// aggregator only passes bytes on. docs/operations/backup.md specifies the blocks.
namespace twinleaf::execution {

// The size and the checksum of the rest of a block.
inline constexpr size_t kBackupBlockHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);

struct BackupScan {
  struct Table {
    catalog::StorageId primary_index_id = 0;
    bool is_reference = false;  // Only its copy in partition 0 is read.
  };

  // Returns the seed of the block checksums, so that a block is valid for one scan and partition.
  uint64_t GetChecksumSeed(PartitionId partition) const {
    return checksum_seed + 2 * uint64_t{partition} + (reads_changes ? 1 : 0);
  }

  // The scan fails with errors::kStaleSchema once this log has ended.
  catalog::StorageId change_log_id = 0;
  uint64_t checksum_seed = 0;
  // Reads only the keys in the change log. A deleted row has an empty value.
  bool reads_changes = false;
  std::vector<Table> tables;  // In the order of their ids.
  std::string start_key;
  // The scan of a partition ends soon after it has reached this many bytes of entries.
  uint64_t max_size = std::numeric_limits<uint64_t>::max();
};

// Consecutive entries of one partition: a key and a value each, as strings of a ByteWriter.
struct BackupBlock {
  PartitionId partition = 0;
  uint64_t entry_count = 0;
  uint64_t entries_size = 0;  // Before compression.
  std::string_view last_key;
  std::string_view bytes;
};

// Makes all partitions log the changed rows of `scan.tables` until EndBackupChangeLog(). Both are
// idempotent; repeat them after an error.
Status StartBackupChangeLog(access::DataClient& client, const BackupScan& scan);
Status EndBackupChangeLog(access::DataClient& client, catalog::StorageId change_log_id);

// Reads `partitions` in one snapshot, all leaves at once. The blocks of each partition are visited
// in key order. Must be called on a fiber.
Status RunBackupScan(access::DataClient& client, const BackupScan& scan,
                     std::span<const PartitionId> partitions,
                     absl::FunctionRef<Status(const BackupBlock&)> visit);

// Verifies `block` and appends its entries to `*entries`. Returns false if it is damaged.
bool DecodeBackupBlock(std::string_view block, uint64_t checksum_seed, std::string* entries);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_MAINTENANCE_BACKUP_SCAN_H_
