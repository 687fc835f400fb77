#include "ddl/recovery/move_history.h"

#include <utility>

namespace twinleaf::ddl {

using execution::MoveRecord;
using execution::RepairTransaction;
using execution::StoredEntry;

void MoveHistory::AddHolders(std::span<const StoredEntry> stored_records) {
  for (const StoredEntry& stored : stored_records) {
    const PartitionId id = execution::ParseMoveRecordKey(stored.key).first;
    if (GetPartition(id).unrepaired_epoch() != 0) holders_[id].insert(stored.partition);
  }
}

StatusOr<MoveHistory::Records> MoveHistory::ReadRecords(const std::string& prefix,
                                                        std::span<const StoredEntry> entries,
                                                        RepairTransaction& transaction) const {
  std::vector<StoredEntry> addresses;
  std::vector<size_t> entry_indexes;
  for (size_t i = 0; i < entries.size(); ++i) {
    const auto holders = holders_.find(entries[i].partition);
    if (holders == holders_.end()) continue;
    for (const PartitionId holder : holders->second) {
      addresses.push_back(
          {holder, execution::MakeMoveRecordKey(prefix, entries[i].partition, entries[i].key)});
      entry_indexes.push_back(i);
    }
  }
  TL_ASSIGN_OR_RETURN(const auto values, transaction.ReadValues(addresses));
  Records records(entries.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (!values[i]) continue;
    TL_ASSIGN_OR_RETURN(MoveRecord record, MoveRecord::Decode(*values[i]));
    // The copy has caught up with the records of an earlier outage.
    if (record.epoch < GetPartition(entries[entry_indexes[i]].partition).unrepaired_epoch())
      continue;
    std::optional<MoveRecord>& latest = records[entry_indexes[i]];
    if (!latest || latest->timestamp < record.timestamp) {
      latest = std::move(record);
    }
  }
  return records;
}

}  // namespace twinleaf::ddl
