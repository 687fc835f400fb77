#include "ddl/recovery/key_change_replay.h"

#include <absl/container/btree_map.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "execution/recovery/key_change_record.h"

namespace twinleaf::ddl {
namespace {

using execution::KeyChangeRecord;
using execution::KeyChangeRecordKey;
using execution::KeyChangeRecordKind;
using execution::MakeKeyChangePrefix;
using execution::RepairTransaction;
using execution::RowOrigin;
using execution::StoredEntry;
using Entries = std::vector<StoredEntry>;
using Values = std::vector<std::optional<std::string>>;
using RowId = std::pair<uint64_t, uint64_t>;

constexpr uint32_t kMaxDeletionCount = 256;

RowId HashOrigin(const RowOrigin& origin) {
  std::string bytes;
  ByteWriter writer(&bytes);
  origin.Write(writer);
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

// A stored entry that has an origin.
struct Arrival {
  PartitionId holder = 0;
  StoredEntry row;  // Its value is empty unless the entry has the row.
  uint64_t timestamp = 0;
  RowOrigin origin;
};
using Arrivals = std::vector<Arrival>;

class KeyChangeReplay {
 public:
  KeyChangeReplay(const topology::ClusterState& state, catalog::StorageId index_id,
                  RangeVisitor visit_range, RowDisplacer displace_row)
      : state_(state),
        index_id_(index_id),
        visit_range_(visit_range),
        displace_row_(displace_row) {}

  Status Run(std::span<const PartitionId> partitions) {
    std::vector<PartitionId> unrepaired_ids;
    for (int id = 0; id < state_.partitions_size(); ++id) {
      if (IsUnrepaired(id)) unrepaired_ids.push_back(id);
    }
    TL_RETURN_IF_ERROR(
        VisitArrivals(partitions, KeyChangeRecordKind::kMove, &KeyChangeReplay::SelectRows));
    if (holders_.empty()) return OkStatus();
    const std::vector<PartitionId> holders(holders_.begin(), holders_.end());
    TL_RETURN_IF_ERROR(VisitArrivals(unrepaired_ids, KeyChangeRecordKind::kKeyState,
                                     &KeyChangeReplay::SelectRows));
    holders_.clear();
    TL_RETURN_IF_ERROR(
        VisitArrivals(holders, KeyChangeRecordKind::kMove, &KeyChangeReplay::FindLastMoves));
    TL_RETURN_IF_ERROR(ReadDeletionTimestamps(unrepaired_ids));

    TL_RETURN_IF_ERROR(VisitArrivals(unrepaired_ids, KeyChangeRecordKind::kKeyState,
                                     &KeyChangeReplay::DeleteOutdatedRows));
    // Batches of different holders can concern one key, so they take turns.
    for (const Step step : {&KeyChangeReplay::DeleteOriginalRows, &KeyChangeReplay::RepeatMoves}) {
      for (const PartitionId id : holders_) {
        TL_RETURN_IF_ERROR(VisitArrivals({&id, 1}, KeyChangeRecordKind::kMove, step));
      }
    }
    return OkStatus();
  }

 private:
  using Step = Status (KeyChangeReplay::*)(Arrivals&, RepairTransaction&);

  bool IsUnrepaired(PartitionId id) const {
    return state_.partitions(static_cast<int>(id)).unrepaired_epoch() != 0;
  }

  bool IsLastMove(const Arrival& arrival) const {
    const auto last = last_timestamps_.find(HashOrigin(arrival.origin));
    return last == last_timestamps_.end() || last->second <= arrival.timestamp;
  }

  StoredEntry MakeEntry(KeyChangeRecordKind kind, const StoredEntry& row,
                        const KeyChangeRecord& entry = {}) const {
    const KeyChangeRecordKey key{row.partition, row.key,
                                 kind == KeyChangeRecordKind::kMove ? entry.timestamp : 0};
    return {row.partition, key.Encode(index_id_, kind), entry.Encode()};
  }

  Status VisitArrivals(std::span<const PartitionId> partitions, KeyChangeRecordKind kind,
                       Step step) {
    const auto visit = [&](const Entries& entries, RepairTransaction& transaction) -> Status {
      Arrivals arrivals;
      for (const StoredEntry& stored : entries) {
        TL_ASSIGN_OR_RETURN(KeyChangeRecord entry, KeyChangeRecord::Decode(stored.value));
        if (!entry.origin) continue;
        const KeyChangeRecordKey key = KeyChangeRecordKey::Decode(stored.key);
        arrivals.push_back({stored.partition,
                            {key.partition, std::string(key.row_key), std::move(entry.row)},
                            entry.timestamp,
                            *std::move(entry.origin)});
      }
      return (this->*step)(arrivals, transaction);
    };
    return visit_range_(partitions, MakePrefixRange(MakeKeyChangePrefix(index_id_, kind)), visit);
  }

  Status SelectRows(Arrivals& arrivals, RepairTransaction& /*transaction*/) {
    for (const Arrival& arrival : arrivals) {
      holders_.insert(arrival.holder);
      if (IsUnrepaired(arrival.row.partition) || IsUnrepaired(arrival.origin.partition)) {
        last_timestamps_.try_emplace(HashOrigin(arrival.origin));
      }
    }
    return OkStatus();
  }

  Status FindLastMoves(Arrivals& moves, RepairTransaction& /*transaction*/) {
    for (const Arrival& move : moves) {
      const auto last = last_timestamps_.find(HashOrigin(move.origin));
      if (last == last_timestamps_.end()) continue;
      holders_.insert(move.holder);
      last->second = std::max(last->second, move.timestamp);
      replay_timestamp_ = std::max(replay_timestamp_, move.timestamp + 1);
    }
    return OkStatus();
  }

  Status ReadDeletionTimestamps(std::span<const PartitionId> partitions) {
    const auto read = [this](const Entries& entries, RepairTransaction&) -> Status {
      for (const StoredEntry& stored : entries) {
        TL_ASSIGN_OR_RETURN(const KeyChangeRecord entry, KeyChangeRecord::Decode(stored.value));
        deletion_timestamps_[stored.partition] = entry.timestamp;
      }
      return OkStatus();
    };
    return visit_range_(partitions, {MakeKeyChangePrefix(), MakeKeyChangePrefix() + '\0'}, read);
  }

  void DeleteRow(const StoredEntry& row, RepairTransaction& transaction) const {
    transaction.DeleteEntry(row);
    for (const KeyChangeRecordKind kind :
         {KeyChangeRecordKind::kKeyState, KeyChangeRecordKind::kRepairedKey}) {
      transaction.PutEntry(MakeEntry(kind, row, {replay_timestamp_}));
    }
  }

  Status DeleteOutdatedRows(Arrivals& key_states, RepairTransaction& transaction) {
    for (const Arrival& state : key_states) {
      if (!IsLastMove(state)) DeleteRow(state.row, transaction);
    }
    return OkStatus();
  }

  // Deletes the rows that are still where they were before their first move.
  Status DeleteOriginalRows(Arrivals& moves, RepairTransaction& transaction) {
    std::erase_if(moves, [this](const Arrival& move) {
      return !IsUnrepaired(move.origin.partition) || !IsLastMove(move) ||
             move.origin.timestamp <= deletion_timestamps_[move.origin.partition];
    });
    Entries rows;
    Entries states;
    for (const Arrival& move : moves) {
      rows.push_back({move.origin.partition, move.origin.key});
      states.push_back(MakeEntry(KeyChangeRecordKind::kKeyState, rows.back()));
    }
    TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(states));
    for (size_t i = 0; i < moves.size(); ++i) {
      TL_ASSIGN_OR_RETURN(const KeyChangeRecord state, KeyChangeRecord::DecodeOptional(values[i]));
      const RowOrigin& origin = moves[i].origin;
      // An old disk can have a state that had expired before the move.
      const bool is_same_row = origin.previous_timestamp == 0
                                   ? state.timestamp < origin.timestamp
                                   : state.timestamp == origin.previous_timestamp && !state.origin;
      if (is_same_row) DeleteRow(rows[i], transaction);
    }
    return OkStatus();
  }

  Status RepeatMoves(Arrivals& moves, RepairTransaction& transaction) {
    std::erase_if(moves, [this](const Arrival& move) {
      return !IsUnrepaired(move.row.partition) || move.holder == move.row.partition ||
             move.timestamp <= deletion_timestamps_[move.row.partition];
    });
    Entries target_entries;
    for (const Arrival& move : moves) {
      target_entries.push_back(
          MakeEntry(KeyChangeRecordKind::kMove, move.row, {move.timestamp, move.origin}));
    }
    TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(target_entries));
    Arrivals insertions;
    for (size_t i = 0; i < moves.size(); ++i) {
      if (values[i]) continue;
      transaction.PutEntry(target_entries[i]);
      transaction.PutEntry(
          MakeEntry(KeyChangeRecordKind::kRepairedKey, moves[i].row, {replay_timestamp_}));
      if (IsLastMove(moves[i]) && !moves[i].row.value.empty()) {
        insertions.push_back(std::move(moves[i]));
      }
    }
    return InsertRows(insertions, transaction);
  }

  // The write that freed a key can be lost. The row that came last then keeps the key.
  Status InsertRows(const Arrivals& moves, RepairTransaction& transaction) {
    Entries addresses;
    for (const Arrival& move : moves) {
      addresses.push_back({move.row.partition, move.row.key});
      addresses.push_back(MakeEntry(KeyChangeRecordKind::kKeyState, move.row));
    }
    TL_ASSIGN_OR_RETURN(Values values, transaction.ReadValues(addresses));
    std::map<std::string_view, size_t> first_indexes;
    for (size_t i = 0; i < moves.size(); ++i) {
      const Arrival& move = moves[i];
      const size_t index = first_indexes.try_emplace(addresses[2 * i + 1].key, 2 * i).first->second;
      if (const std::optional<std::string>& other_row = values[index]) {
        TL_ASSIGN_OR_RETURN(const KeyChangeRecord state,
                            KeyChangeRecord::DecodeOptional(values[index + 1]));
        if (state.timestamp > move.timestamp) {
          TL_RETURN_IF_ERROR(displace_row_(move.row, transaction));
          continue;
        }
        TL_RETURN_IF_ERROR(
            displace_row_({move.row.partition, move.row.key, *other_row}, transaction));
      }
      const StoredEntry state =
          MakeEntry(KeyChangeRecordKind::kKeyState, move.row, {move.timestamp, move.origin});
      transaction.PutEntry(move.row);
      transaction.PutEntry(state);
      values[index] = move.row.value;
      values[index + 1] = state.value;
    }
    return OkStatus();
  }

  const topology::ClusterState& state_;
  const catalog::StorageId index_id_;
  const RangeVisitor visit_range_;
  const RowDisplacer displace_row_;
  std::set<PartitionId> holders_;
  // For each row that has been in an unrepaired partition, the timestamp of its last known move.
  absl::btree_map<RowId, uint64_t> last_timestamps_;
  // A partition has missed no move up to this timestamp.
  std::map<PartitionId, uint64_t> deletion_timestamps_;
  // No origin has this one as its `previous_timestamp`.
  uint64_t replay_timestamp_ = 0;
};

Status DeleteUnchangedEntries(Entries entries, uint64_t max_timestamp,
                              RepairTransaction& transaction) {
  entries.push_back({entries.front().partition, MakeKeyChangePrefix()});
  TL_ASSIGN_OR_RETURN(const Values values, transaction.ReadValues(entries));
  for (size_t i = 0; i + 1 < entries.size(); ++i) {
    if (values[i] == entries[i].value) transaction.DeleteEntry(entries[i]);
  }
  TL_ASSIGN_OR_RETURN(const KeyChangeRecord earlier,
                      KeyChangeRecord::DecodeOptional(values.back()));
  entries.back().value = KeyChangeRecord{std::max(earlier.timestamp, max_timestamp)}.Encode();
  transaction.PutEntry(entries.back());
  return OkStatus();
}

}  // namespace

Status ReplayKeyChangeRecords(const topology::ClusterState& state, catalog::StorageId index_id,
                              std::span<const PartitionId> partitions, RangeVisitor visit_range,
                              RowDisplacer displace_row) {
  return KeyChangeReplay(state, index_id, visit_range, displace_row).Run(partitions);
}

Status DeleteExpiredKeyChangeRecords(access::DataClient& client, PartitionId partition,
                                     WallTime now, absl::FunctionRef<Status()> check_cancellation) {
  const int64_t limit =
      (now - kKeyChangeRetention).time_since_epoch() / std::chrono::microseconds(1);
  for (KeyRange range = MakePrefixRange(MakeKeyChangePrefix());;) {
    TL_RETURN_IF_ERROR(check_cancellation());
    range.begin += '\0';
    RepairTransaction scan(client, {});
    StatusOr<Entries> entries = scan.ScanEntries(partition, range, kMaxDeletionCount);
    TL_RETURN_IF_ERROR(scan.Finish(entries.status()));
    if (entries->empty()) return OkStatus();
    range.begin = entries->back().key;

    Entries expired_entries;
    uint64_t max_timestamp = 0;
    for (StoredEntry& stored : *entries) {
      TL_ASSIGN_OR_RETURN(const KeyChangeRecord entry, KeyChangeRecord::Decode(stored.value));
      if (std::cmp_greater(entry.timestamp, limit)) continue;
      max_timestamp = std::max(max_timestamp, entry.timestamp);
      expired_entries.push_back(std::move(stored));
    }
    if (expired_entries.empty()) continue;
    RepairTransaction deletion(client, {});
    TL_RETURN_IF_ERROR(deletion.Finish(
        DeleteUnchangedEntries(std::move(expired_entries), max_timestamp, deletion)));
  }
}

}  // namespace twinleaf::ddl
