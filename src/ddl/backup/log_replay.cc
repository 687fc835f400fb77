#include "ddl/backup/log_replay.h"

#include <memory>
#include <optional>
#include <vector>

#include "access/key_class.h"
#include "base/errors.h"
#include "execution/table_codec.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::ddl {
namespace {

using storage::Mutation;

class SingleEntryCursor final : public twinleaf::Cursor {
 public:
  SingleEntryCursor(std::string_view key, std::string_view value) {
    key_ = key;
    value_ = value;
  }

  bool Next() override { return !std::exchange(has_moved_, true); }

 private:
  bool has_moved_ = false;
};

}  // namespace

// Applies the events of one key, in log order.
class LogReplay::RowHistory {
 public:
  RowHistory(const LogReplay& replay, std::string_view key, std::string_view backup_row)
      : replay_(replay), key_(key), backup_row_(backup_row), row_(backup_row) {}

  const std::string& key() const { return key_; }

  void AddEvent(std::string_view event) {
    ByteReader reader(event);
    const auto kind = reader.ReadFixed<EventKind>();
    ApplyLoadsBefore(reader.ReadVarint());
    if (kind != EventKind::kLoadedRow) return ApplyEvent(kind, reader.remaining());
    const auto commit = replay_.load_commits_.find(reader.ReadVarint());
    if (commit == replay_.load_commits_.end()) return;
    loaded_rows_[commit->second.record_number] = {
        replay_.ClassifyWrite(key_, commit->second.timestamp), std::string(reader.remaining())};
  }

  // Visits the row, unless the key has none.
  Status Finish(RowVisitor visit) {
    ApplyLoadsBefore(UINT64_MAX);
    const access::FieldCodec& codec = replay_.options_.field_codec;
    for (const auto& [field, sum] : later_sums_) {
      if (!codec.get_field(row_, field).has_value()) {
        return MakeError(errors::kCorruption, "The log increments the missing field {}", field);
      }
      // The difference of two values of a field can need 65 bits.
      const auto half = static_cast<int64_t>(sum / 2);
      for (const int64_t part : {half, half, static_cast<int64_t>(sum % 2)}) {
        codec.add_to_field(field, -part, &row_);
      }
    }
    return row_.empty() ? OkStatus() : visit(key_, row_);
  }

 private:
  void ApplyLoadsBefore(uint64_t record_number) {
    while (!loaded_rows_.empty() && loaded_rows_.begin()->first < record_number) {
      const auto& [kind, row] = loaded_rows_.begin()->second;
      ApplyEvent(kind, row);
      loaded_rows_.erase(loaded_rows_.begin());
    }
  }

  void ApplyEvent(EventKind kind, std::string_view data) {
    is_final_ |= kind == EventKind::kLaterWrite;
    if (is_final_) return;
    if (kind != EventKind::kLaterIncrement) {
      row_ = kind == EventKind::kBackedUpWrite ? backup_row_ : data;
    } else if (const access::Increment increment = transaction::DecodeOperand(data);
               increment.amount != 0) {
      later_sums_[increment.field] += increment.amount;
    }
  }

  const LogReplay& replay_;
  const std::string key_;
  const std::string backup_row_;
  std::string row_;
  bool is_final_ = false;
  std::map<uint32_t, Int128> later_sums_;  // By field: what `row_` includes too early.
  // By the record number of the load's commit.
  std::map<uint64_t, std::pair<EventKind, std::string>> loaded_rows_;
};

Status LogReplay::AddRecord(const transaction::Record& record) {
  ++record_count_;
  Status status = writes_.VisitWrites(
      record, [&](const Mutation& mutation) { return AddMutation(record, mutation); });
  if (record.counter_rows.empty()) return status;
  const auto add_events = [&](std::string_view batch, EventKind kind) {
    storage::VisitMutations(batch, [&](const Mutation& mutation) {
      status.Update(AddEvent(mutation.key, kind, mutation.value));
    });
  };
  add_events(record.counter_rows, EventKind::kCounterRow);
  if (record.timestamp > options_.until_timestamp) {
    add_events(record.increments, EventKind::kLaterIncrement);
  }
  return status;
}

Status LogReplay::VisitRows(twinleaf::Cursor& backup_rows, RowVisitor visit) {
  bool has_backup_row = backup_rows.Next();
  std::optional<RowHistory> history;
  const auto visit_rows_before = [&](std::optional<std::string_view> end_key) -> Status {
    if (history.has_value()) TL_RETURN_IF_ERROR(history->Finish(visit));
    for (; has_backup_row && (!end_key.has_value() || backup_rows.key() < *end_key);
         has_backup_row = backup_rows.Next()) {
      if (IsRestored(backup_rows.key())) {
        TL_RETURN_IF_ERROR(visit(backup_rows.key(), backup_rows.value()));
      }
    }
    return backup_rows.status();
  };
  if (events_.spilled_size() != 0) TL_RETURN_IF_ERROR(events_.Spill(environment_));
  TL_RETURN_IF_ERROR(
      events_.VisitEntries([&](std::string_view key, std::string_view event) -> Status {
        if (!history.has_value() || history->key() != key) {
          TL_RETURN_IF_ERROR(visit_rows_before(key));
          const bool is_in_backup = has_backup_row && backup_rows.key() == key;
          history.emplace(*this, key, is_in_backup ? backup_rows.value() : std::string_view());
          if (is_in_backup) has_backup_row = backup_rows.Next();
        }
        history->AddEvent(event);
        return OkStatus();
      }));
  return visit_rows_before(std::nullopt);
}

bool LogReplay::IsRestored(std::string_view key) const {
  return options_.storage_ids.contains(access::GetStorageId(key));
}

LogReplay::EventKind LogReplay::ClassifyWrite(std::string_view key, uint64_t timestamp) const {
  if (timestamp > options_.until_timestamp) return EventKind::kLaterWrite;
  const bool is_backed_up = timestamp <= options_.backup_timestamp &&
                            access::GetStorageId(key) < options_.first_unused_id;
  return is_backed_up ? EventKind::kBackedUpWrite : EventKind::kWrite;
}

Status LogReplay::AddMutation(const transaction::Record& record, const Mutation& mutation) {
  const auto& [kind, key, value] = mutation;
  if (kind == Mutation::Kind::kIngest) {
    load_commits_.try_emplace(access::ParseLoadRangeBegin(key).value_or(0),
                              LoadCommit{record_count_, record.timestamp});
    return OkStatus();
  }
  if (kind == Mutation::Kind::kDeleteRange) {
    // Only the storage of former definitions is deleted in ranges.
    for (const uint32_t id : options_.storage_ids) {
      const KeyRange range = MakePrefixRange(execution::MakeKeyPrefix(id));
      if (key < range.end && value > range.begin &&
          ClassifyWrite(range.begin, record.timestamp) == EventKind::kWrite) {
        return MakeError(errors::kCorruption, "The log deletes the storage {} of a table", id);
      }
    }
    return OkStatus();
  }
  return AddWrite(key, kind == Mutation::Kind::kPut ? value : "", record.timestamp);
}

Status LogReplay::AddWrite(std::string_view key, std::string_view value, uint64_t timestamp) {
  if (key.starts_with(access::kLoadKeyPrefix)) return AddLoadBlock(key, value);
  if (const uint32_t id = access::GetStorageId(key); load_ids_.contains(id) && !value.empty()) {
    // This is the load's outcome, which has the same timestamp in all partitions.
    ByteReader outcome(value);
    if (ReadStatus(outcome).ok())
      load_commits_.try_emplace(id, LoadCommit{record_count_, timestamp});
    return OkStatus();
  }
  const EventKind kind = ClassifyWrite(key, timestamp);
  return AddEvent(key, kind, kind == EventKind::kWrite ? value : "");
}

Status LogReplay::AddLoadBlock(std::string_view key, std::string_view block) {
  const std::optional<access::LoadId> load_id =
      access::ParseLoadRangeBegin(key.substr(0, access::GetLoadRange(1).begin.size()));
  if (block.empty() || !load_id.has_value() || !access::GetBlockRange(*load_id).Contains(key)) {
    return OkStatus();
  }
  access::RunMerger entries(std::make_unique<SingleEntryCursor>(key, block));
  while (entries.Next()) {
    if (!IsRestored(entries.key())) continue;
    load_ids_.insert(*load_id);
    TL_RETURN_IF_ERROR(AddEvent(entries.key(), EventKind::kLoadedRow, entries.value(), *load_id));
  }
  // A load with a repeated key never commits.
  return access::DuplicateEntry::FromStatus(entries.status()) ? OkStatus() : entries.status();
}

Status LogReplay::AddEvent(std::string_view key, EventKind kind, std::string_view data,
                           access::LoadId load_id) {
  if (!IsRestored(key)) return OkStatus();
  encoded_event_.clear();
  ByteWriter writer(&encoded_event_);
  writer.WriteFixed(kind);
  writer.WriteVarint(record_count_);
  if (kind == EventKind::kLoadedRow) writer.WriteVarint(load_id);
  writer.WriteRaw(data);
  events_.AddEntry(key, encoded_event_);
  return events_.GetMemorySize() < options_.max_memory_size ? OkStatus()
                                                            : events_.Spill(environment_);
}

}  // namespace twinleaf::ddl
