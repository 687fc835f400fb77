#include "execution/recovery/moved_row_refresh.h"

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <utility>

#include "execution/write/entry_writer.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

using Address = RowMove::Address;
using Values = std::vector<std::optional<std::string>>;

// Rows can have grown since their moves, so batches start small.
constexpr size_t kRefreshGrowthFactor = 4;
constexpr size_t kMaxRefreshRowCount = 1024;
constexpr size_t kMaxRefreshBatchSize = size_t{1} << 20;

class MovedRowRefresh {
 public:
  MovedRowRefresh(CallChannel& channel, std::vector<access::TableVersion> tables)
      : program_(MakeMutationProgram(std::move(tables))), entries_(channel, program_) {}

  // Makes the records of `moves`, oldest first, hold the present keys and values of their rows.
  // Returns what the records then hold.
  StatusOr<std::vector<StoredMove>> Run(std::span<const StoredMove> moves) {
    // From the newest move on, each chain of moves is followed once.
    for (size_t count = kRefreshGrowthFactor; !moves.empty();) {
      count = std::min(count, moves.size());
      TL_RETURN_IF_ERROR(RefreshBatch(moves.last(count)));
      moves = moves.first(moves.size() - count);
      count = std::min({count * kRefreshGrowthFactor, kMaxRefreshRowCount,
                        kMaxRefreshBatchSize / (max_row_size_ + 1) + 1});
    }
    TL_RETURN_IF_ERROR(entries_.Flush());
    return std::move(current_moves_);
  }

 private:
  StatusOr<Values> ReadValues(const std::vector<Address>& addresses) {
    for (const auto& [partition, key] : addresses) {
      TL_RETURN_IF_ERROR(entries_.Apply(partition, {Mutation::Kind::kLockAndGet, key}, {}));
    }
    TL_RETURN_IF_ERROR(entries_.Prefetch());
    Values values;
    for (const auto& [partition, key] : addresses) {
      std::string value;
      TL_ASSIGN_OR_RETURN(
          const bool exists,
          entries_.LockAndGet(partition, key, access::LockMode::kExclusive, &value));
      values.push_back(exists ? std::optional(std::move(value)) : std::nullopt);
    }
    entries_.DiscardPrefetchedEntries();
    return values;
  }

  // Adds `arrivals` and all later arrivals of their rows to `later_arrivals_`.
  Status ReadSuccessors(std::vector<RowArrival> arrivals) {
    while (true) {
      std::erase_if(arrivals, [this](const RowArrival& arrival) {
        return later_arrivals_.contains(arrival);
      });
      if (arrivals.empty()) return OkStatus();
      std::vector<Address> addresses;
      addresses.reserve(arrivals.size());
      for (const RowArrival& arrival : arrivals) {
        addresses.push_back(arrival.LocateRecord(KeyChangeRecordKind::kSuccessor));
      }
      TL_ASSIGN_OR_RETURN(const Values values, ReadValues(addresses));
      std::vector<RowArrival> successors;
      for (size_t i = 0; i < arrivals.size(); ++i) {
        TL_ASSIGN_OR_RETURN(KeyChangeRecord record, KeyChangeRecord::DecodeOptional(values[i]));
        if (!record.origin) continue;
        successors.push_back({arrivals[i].index_id,
                              {record.origin->partition, std::move(record.origin->key)},
                              record.timestamp});
        later_arrivals_[arrivals[i]] = successors.back();
      }
      arrivals = std::move(successors);
    }
  }

  RowArrival FindLastArrival(const RowArrival& arrival) {
    const auto entry = later_arrivals_.find(arrival);
    if (entry == later_arrivals_.end()) return arrival;
    while (later_arrivals_.contains(entry->second)) entry->second = later_arrivals_[entry->second];
    return entry->second;
  }

  Status RefreshBatch(std::span<const StoredMove> moves) {
    std::vector<RowArrival> arrivals;
    for (const StoredMove& move : std::views::reverse(moves)) arrivals.push_back(move.arrival);
    TL_RETURN_IF_ERROR(ReadSuccessors(arrivals));
    std::vector<Address> addresses;
    for (RowArrival& arrival : arrivals) {
      arrival = FindLastArrival(arrival);
      addresses.push_back(arrival.LocateRecord(KeyChangeRecordKind::kKeyState));
      addresses.push_back(arrival.address);
    }
    for (const StoredMove& move : std::views::reverse(moves)) {
      addresses.push_back(move.arrival.LocateRecord(KeyChangeRecordKind::kMove));
    }
    TL_ASSIGN_OR_RETURN(Values values, ReadValues(addresses));
    for (size_t i = 0; i < moves.size(); ++i) {
      TL_ASSIGN_OR_RETURN(const KeyChangeRecord record,
                          KeyChangeRecord::DecodeOptional(values[2 * moves.size() + i]));
      if (!record.origin) continue;  // The move was rolled back.
      TL_ASSIGN_OR_RETURN(const KeyChangeRecord state,
                          KeyChangeRecord::DecodeOptional(values[2 * i]));
      std::string row = std::move(values[2 * i + 1]).value_or("");
      max_row_size_ = std::max(max_row_size_, row.size());
      // The row was deleted, and another one has moved to its key.
      if (state.timestamp != arrivals[i].timestamp) row.clear();
      TL_RETURN_IF_ERROR(
          RewriteMove(moves[moves.size() - 1 - i], record, arrivals[i], std::move(row)));
    }
    return OkStatus();
  }

  // `record` is that of `move` without a row. `row` is empty if the row is deleted.
  Status RewriteMove(const StoredMove& move, const KeyChangeRecord& record, const RowArrival& last,
                     std::string row) {
    current_moves_.push_back({last, move.holders, HashShardKey(row)});
    if (last != move.arrival) {
      TL_RETURN_IF_ERROR(PutMoveRecords(move, record, entries_));
    } else if (current_moves_.back().row_hash == move.row_hash) {
      return OkStatus();
    }
    return PutMoveRecords(current_moves_.back(), {last.timestamp, record.origin, std::move(row)},
                          entries_);
  }

  const ProgramPointer program_;
  RemoteEntryWriter entries_;
  std::map<RowArrival, RowArrival> later_arrivals_;
  std::vector<StoredMove> current_moves_;
  size_t max_row_size_ = 0;
};

class MovedRowHook final : public access::CommitHook {
 public:
  explicit MovedRowHook(uint32_t partition_count) : partition_count_(partition_count) {}

  void AddMoves(std::span<const access::TableVersion> tables, std::span<const StoredMove> moves) {
    for (const access::TableVersion& table : tables) table_ids_.insert(table.table_id);
    moves_.insert(moves_.end(), moves.begin(), moves.end());
  }

  void HandleWrite(const access::Program& program) override {
    for (const access::TableVersion& table : program.tables) {
      if (table_ids_.contains(table.table_id)) due_count_ = moves_.size();
    }
  }

  bool IsDue() const override { return due_count_ > 0; }

  Status Run(access::DataSession& session) override {
    // The refresh decodes no row, so a schema change since the statements must not refuse it.
    std::vector<access::TableVersion> tables;
    tables.reserve(table_ids_.size());
    for (const TableId id : table_ids_) tables.push_back({id, UINT64_MAX});
    // The session ends the statement.
    CallChannel channel(&session, partition_count_);
    return MovedRowRefresh(channel, std::move(tables))
        .Run(std::span(moves_).first(due_count_))
        .status();
  }

 private:
  const uint32_t partition_count_;
  std::set<TableId> table_ids_;
  std::vector<StoredMove> moves_;
  size_t due_count_ = 0;  // A write has followed this many of `moves_`.
};

uint64_t HashAddress(PartitionId partition, std::string_view key) {
  return HashShardKey(key) + partition;
}

}  // namespace

void MovedRowTracker::WatchTarget(const RowMove& move) {
  if (move.holder || move.source.partition != move.target.partition) {
    move_indexes_.try_emplace(HashAddress(move.target.partition, move.target.key));
  }
}

void MovedRowTracker::AddStoredMove(StoredMove move) {
  const Address& target = move.arrival.address;
  move_indexes_[HashAddress(target.partition, target.key)].push_back(moves_.size());
  moves_.push_back(std::move(move));
}

void MovedRowTracker::MarkIfWatched(PartitionId partition, std::string_view key) {
  const uint64_t hash = HashAddress(partition, key);
  if (move_indexes_.contains(hash)) changed_hashes_.push_back(hash);
}

Status MovedRowTracker::RefreshChangedRows(CallChannel& channel,
                                           std::span<const access::TableVersion> tables) {
  std::vector<StoredMove> changed_moves;
  for (const uint64_t hash : std::exchange(changed_hashes_, {})) {
    for (const size_t index : std::exchange(move_indexes_[hash], {})) {
      changed_moves.push_back(moves_[index]);
    }
  }
  if (!changed_moves.empty()) {
    TL_ASSIGN_OR_RETURN(
        std::vector<StoredMove> current_moves,
        MovedRowRefresh(channel, {tables.begin(), tables.end()}).Run(changed_moves));
    for (StoredMove& move : current_moves) AddStoredMove(std::move(move));
  }
  if (std::unique_ptr<access::CommitHook>* slot = channel.session().GetCommitHookSlot()) {
    if (*slot == nullptr) *slot = std::make_unique<MovedRowHook>(channel.partition_count());
    dynamic_cast<MovedRowHook&>(**slot).AddMoves(
        tables, std::span(moves_).subspan(std::exchange(hooked_count_, moves_.size())));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
