#include "transaction/participant/partition/schema_versions.h"

#include <algorithm>
#include <utility>

#include "access/temporary_blocks.h"
#include "base/errors.h"
#include "transaction/log/metadata.h"

namespace twinleaf::transaction {

uint64_t GetMinimumVersion(const MinimumSchemaVersions& barriers, TableId table_id) {
  const auto barrier = barriers.find(access::FindBlockBarrierId(table_id).value_or(table_id));
  return barrier != barriers.end() ? barrier->second : 0;
}

SchemaVersions::SchemaVersions(PartitionId partition_id, const storage::Metadata& metadata)
    : partition_id_(partition_id), change_logs_(metadata) {
  auto minimum_versions = std::make_shared<MinimumSchemaVersions>();
  VisitMetadata<TableId, uint64_t>(
      metadata, MetadataKind::kSchemaVersionBarrier,
      [&](TableId table_id, uint64_t version) { minimum_versions->emplace(table_id, version); });
  minimum_versions_ = std::move(minimum_versions);
}

Status SchemaVersions::CheckTables(std::span<const access::TableVersion> tables) const {
  for (const access::TableVersion& table : tables) {
    const uint64_t minimum_version = GetMinimumVersion(*minimum_versions_, table.table_id);
    if (table.version < minimum_version) {
      return MakeError(errors::kStaleSchema, "table {} has version {}, but partition {} needs {}",
                       table.table_id, table.version, partition_id_, minimum_version);
    }
  }
  return OkStatus();
}

std::string SchemaVersions::RaiseBarrier(const SchemaVersionBarrier& request) {
  const access::TableVersion minimum = request.minimum;
  auto minimum_versions = std::make_shared<MinimumSchemaVersions>(*minimum_versions_);
  uint64_t& version = (*minimum_versions)[minimum.table_id];
  std::string metadata;
  if (minimum.version > version) change_logs_.EndLog(minimum.table_id, &metadata);
  if (minimum.version >= version && !request.change_log.key_prefix.empty()) {
    change_logs_.StartLog(minimum.table_id, request.change_log, &metadata);
  }
  // A forced copy can have missed the end of a log.
  for (const SchemaVersionBarrier::Range& range : request.obsolete_ranges) {
    change_logs_.EndLogsInRange(range, &metadata);
  }
  version = std::max(version, minimum.version);
  PutMetadata(MetadataKey(MetadataKind::kSchemaVersionBarrier, minimum.table_id), version,
              &metadata);
  minimum_versions_ = std::move(minimum_versions);
  return metadata;
}

}  // namespace twinleaf::transaction
