#include "transaction/participant/partition/change_log.h"

#include <algorithm>
#include <iterator>

#include "storage/write_batch.h"
#include "transaction/log/metadata.h"

namespace twinleaf::transaction {

ChangeLogs::ChangeLogs(const storage::Metadata& metadata) {
  VisitMetadata<TableId, SchemaVersionBarrier::ChangeLog>(
      metadata, MetadataKind::kChangeLog,
      [this](TableId id, const SchemaVersionBarrier::ChangeLog& definition) {
        AddLog(id, definition);
      });
}

void ChangeLogs::StartLog(TableId id, const SchemaVersionBarrier::ChangeLog& definition,
                          std::string* metadata_batch) {
  AddLog(id, definition);
  PutMetadata(MetadataKey(MetadataKind::kChangeLog, id), definition, metadata_batch);
}

void ChangeLogs::EndLog(TableId id, std::string* metadata_batch) {
  if (logs_.erase(id) == 0) return;
  DeleteMetadata(MetadataKey(MetadataKind::kChangeLog, id), metadata_batch);
}

void ChangeLogs::EndLogsInRange(const SchemaVersionBarrier::Range& range,
                                std::string* metadata_batch) {
  for (auto next = logs_.begin(); next != logs_.end();) {
    const auto& [id, log] = *next++;
    if (range.begin <= log.key_prefix && log.key_prefix < range.end) EndLog(id, metadata_batch);
  }
}

void ChangeLogs::AddLog(TableId id, const SchemaVersionBarrier::ChangeLog& definition) {
  Log& log = logs_[id];
  log.key_prefix = definition.key_prefix;
  log.tracked_prefixes.assign(definition.tracked_prefixes.begin(),
                              definition.tracked_prefixes.end());
  std::ranges::sort(log.tracked_prefixes);
}

std::string ChangeLogs::EncodeEntries(std::string_view batch) const {
  std::string entries;
  std::string key;
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) {
    for (const auto& [id, log] : logs_) {
      const auto next =
          std::upper_bound(log.tracked_prefixes.begin(), log.tracked_prefixes.end(), mutation.key);
      if (next == log.tracked_prefixes.begin() || !mutation.key.starts_with(*std::prev(next))) {
        continue;
      }
      key.assign(log.key_prefix).append(mutation.key);
      storage::AppendMutation({storage::Mutation::Kind::kPut, key, {}}, &entries);
    }
  });
  return entries;
}

}  // namespace twinleaf::transaction
