#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_SCHEMA_VERSIONS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_SCHEMA_VERSIONS_H_

#include <absl/container/btree_map.h>

#include <memory>
#include <span>
#include <string>

#include "access/program.h"
#include "transaction/participant/partition/change_log.h"

namespace twinleaf::transaction {

// By table, the lowest version that the partition accepts. Tables without a barrier are absent.
using MinimumSchemaVersions = absl::btree_map<TableId, uint64_t>;

// Returns the lowest version of `table_id` that `barriers` admit.
uint64_t GetMinimumVersion(const MinimumSchemaVersions& barriers, TableId table_id);

// The schema version barriers of one partition, and the change logs that they have started.
class SchemaVersions {
 public:
  SchemaVersions(PartitionId partition_id, const storage::Metadata& metadata);

  // Returns errors::kStaleSchema if one of `tables` is below its barrier.
  Status CheckTables(std::span<const access::TableVersion> tables) const;

  // Raises the barrier of a table to `request.minimum`, which ends the change log of an older
  // version. Starts `request.change_log` unless the barrier is higher. Returns the metadata
  // mutations that the caller must log.
  std::string RaiseBarrier(const SchemaVersionBarrier& request);

  // Immutable, so snapshots share it.
  const std::shared_ptr<const MinimumSchemaVersions>& minimum_versions() const {
    return minimum_versions_;
  }
  const ChangeLogs& change_logs() const { return change_logs_; }

 private:
  const PartitionId partition_id_;
  std::shared_ptr<const MinimumSchemaVersions> minimum_versions_;
  ChangeLogs change_logs_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_SCHEMA_VERSIONS_H_
