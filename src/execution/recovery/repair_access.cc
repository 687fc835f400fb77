#include "execution/recovery/repair_access.h"

#include <chrono>
#include <map>
#include <utility>

#include "base/errors.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"
#include "execution/views/view_log.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kMaxScanSize = size_t{1} << 20;
constexpr size_t kMaxSmallRangeSize = 32 << 10;
constexpr size_t kEntryOverhead = 128;
// With such a short lock wait, no client is the victim of a deadlock with the repair.
constexpr access::StatementOptions kRepairOptions{
    .is_repair = true, .lock_wait_timeout = std::chrono::milliseconds(100)};

enum class RepairOperation : uint8_t { kScan, kRead, kPut, kDelete, kJoin };

void AppendOperation(RepairOperation operation, std::string_view key, std::string_view operand,
                     std::string* arguments) {
  ByteWriter writer(arguments);
  writer.WriteFixed(operation);
  writer.WriteString(key);
  writer.WriteString(operand);
}

// Its output is the partition, the key and the value of each entry that it has read. Only
// FindPartitionsWithEntries() passes shared arguments.
class RepairProgram : public access::LoadedProgram {
 public:
  // `table` is null unless it has materialized views.
  explicit RepairProgram(catalog::TablePointer table) : table_(std::move(table)) {}

  Status Run(access::ProgramContext& context) const override {
    if (ByteReader range(context.GetSharedArguments()); !range.empty()) {
      return MeasureRange({std::string(range.ReadString()), std::string(range.remaining())},
                          context);
    }
    for (ByteReader arguments(context.GetPartitionArguments(0)); !arguments.empty();) {
      TL_RETURN_IF_ERROR(RunOperation(arguments, context));
    }
    return OkStatus();
  }

 private:
  Status LogRowChange(access::PartitionAccess& partition, std::string_view key,
                      std::optional<std::string_view> value) const {
    const bool is_logged =
        table_ != nullptr && key.starts_with(MakeKeyPrefix(table_->GetPrimaryIndex().id));
    return is_logged ? LogStoredRowChange(partition, *table_, key, value) : OkStatus();
  }

  Status RunOperation(ByteReader& arguments, access::ProgramContext& context) const {
    access::PartitionAccess& partition = context.GetPartition(0);
    const auto operation = arguments.ReadFixed<RepairOperation>();
    const std::string_view key = arguments.ReadString();
    const std::string_view operand = arguments.ReadString();
    if (!arguments.ok()) return MakeMalformedError("repair request");
    switch (operation) {
      case RepairOperation::kScan:
        return ScanRange({std::string(key), std::string(operand)}, arguments.ReadVarint(), context);
      case RepairOperation::kRead: {
        // Release 0.4.1 ignores the operand, and upgrades the lock at the write.
        const auto mode =
            operand.empty() ? access::LockMode::kShared : access::LockMode::kExclusive;
        TL_RETURN_IF_ERROR(partition.Lock(key, mode, access::LockWait::kWait));
        std::string value;
        TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key, &value));
        return exists ? WriteEntry(key, value, context) : OkStatus();
      }
      case RepairOperation::kPut:
        TL_RETURN_IF_ERROR(LogRowChange(partition, key, operand));
        return partition.Put(key, operand);
      case RepairOperation::kDelete:
        TL_RETURN_IF_ERROR(LogRowChange(partition, key, std::nullopt));
        return partition.Delete(key);
      case RepairOperation::kJoin:
        return JoinValues(partition, key, ByteReader(operand));
    }
    return MakeMalformedError("repair request");
  }

  Status JoinValues(access::PartitionAccess& partition, std::string_view key,
                    ByteReader part_keys) const {
    std::string value;
    for (std::string part; !part_keys.empty(); value += part) {
      const std::string_view part_key = part_keys.ReadString();
      TL_ASSIGN_OR_RETURN(
          const bool exists,
          partition.LockAndGet(part_key, access::LockMode::kExclusive, access::LockWait::kWait,
                               access::LockRetention::kAlways, &part));
      if (!exists) return MakeMalformedError("repair request");
      TL_RETURN_IF_ERROR(partition.Delete(part_key));
    }
    TL_RETURN_IF_ERROR(LogRowChange(partition, key, value));
    return partition.Put(key, value);
  }

  static Status ScanRange(const KeyRange& range, uint64_t remaining_count,
                          access::ProgramContext& context) {
    const std::unique_ptr<Cursor> cursor =
        context.GetPartition(0).Scan(range, ScanDirection::kForward);
    for (size_t size = 0; remaining_count > 0 && size < kMaxScanSize && cursor->Next();
         --remaining_count) {
      size += cursor->value().size();
      TL_RETURN_IF_ERROR(WriteEntry(cursor->key(), cursor->value(), context));
    }
    return cursor->status();
  }

  static Status MeasureRange(const KeyRange& range, access::ProgramContext& context) {
    for (size_t i = 0; i < context.GetPartitionCount(); ++i) {
      access::PartitionAccess& partition = context.GetPartition(i);
      const std::unique_ptr<Cursor> cursor = partition.Scan(range, ScanDirection::kForward);
      size_t size = 0;
      while (size <= kMaxSmallRangeSize && cursor->Next()) {
        size += cursor->key().size() + cursor->value().size() + kEntryOverhead;
      }
      TL_RETURN_IF_ERROR(cursor->status());
      if (size == 0) continue;
      ByteWriter writer(&context.GetOutput());
      writer.WriteVarint(partition.GetPartitionId());
      writer.WriteBool(size <= kMaxSmallRangeSize);
    }
    return OkStatus();
  }

  static Status WriteEntry(std::string_view key, std::string_view value,
                           access::ProgramContext& context) {
    ByteWriter writer(&context.GetOutput());
    writer.WriteVarint(context.GetPartition(0).GetPartitionId());
    writer.WriteString(key);
    writer.WriteString(value);
    return context.FlushOutputIfFull();
  }

  const catalog::TablePointer table_;
};

StoredEntry ReadEntry(ByteReader& reader) {
  return {static_cast<PartitionId>(reader.ReadVarint()), std::string(reader.ReadString()),
          std::string(reader.ReadString())};
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadRepairProgram(ByteReader& reader) {
  if (reader.empty()) return std::make_shared<RepairProgram>(nullptr);
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.remaining()));
  return std::make_shared<RepairProgram>(std::move(table));
}

RepairTransaction::RepairTransaction(access::DataClient& client, const catalog::Table& table)
    : table_version_{table.id, table.version},
      encoded_table_(table.materialized_views.empty() ? "" : catalog::EncodeTable(table)),
      session_(client.CreateSession()),
      channel_(session_.get(), client.GetPartitionCount(), kRepairOptions) {}

StatusOr<std::vector<StoredEntry>> RepairTransaction::ScanEntries(PartitionId partition,
                                                                  const KeyRange& range,
                                                                  uint32_t max_count) {
  std::string arguments;
  AppendOperation(RepairOperation::kScan, range.begin, range.end, &arguments);
  ByteWriter(&arguments).WriteVarint(max_count);
  const access::Target target{partition, arguments};
  const ProgramPointer program = MakeProgram(access::Program::Kind::kScan);
  TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                      channel_.Call(program, "", {&target, 1}, /*is_last=*/true));
  std::vector<StoredEntry> entries;
  TL_RETURN_IF_ERROR(ReadRecords(*result, [&](ByteReader& reader) {
    entries.push_back(ReadEntry(reader));
    return OkStatus();
  }));
  return entries;
}

StatusOr<std::map<PartitionId, bool>> RepairTransaction::FindPartitionsWithEntries(
    std::span<const PartitionId> partitions, const KeyRange& range) {
  std::string arguments;
  ByteWriter(&arguments).WriteString(range.begin);
  arguments += range.end;
  std::vector<access::Target> targets;
  targets.reserve(partitions.size());
  for (const PartitionId id : partitions) targets.push_back({id});
  const ProgramPointer program = MakeProgram(access::Program::Kind::kScan);
  TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                      channel_.Call(program, arguments, targets, /*is_last=*/true));
  std::map<PartitionId, bool> is_small;
  TL_RETURN_IF_ERROR(ReadRecords(*result, [&](ByteReader& reader) {
    const auto id = static_cast<PartitionId>(reader.ReadVarint());
    is_small[id] = reader.ReadBool();
    return OkStatus();
  }));
  return is_small;
}

StatusOr<std::vector<std::optional<std::string>>> RepairTransaction::ReadValues(
    std::span<const StoredEntry> entries, access::LockMode mode) {
  std::vector<std::optional<std::string>> values(entries.size());
  if (entries.empty()) return values;
  PartitionArguments arguments;
  std::map<std::pair<PartitionId, std::string>, std::vector<size_t>> indexes;
  for (size_t i = 0; i < entries.size(); ++i) {
    AppendOperation(RepairOperation::kRead, entries[i].key,
                    mode == access::LockMode::kExclusive ? "x" : "",
                    &arguments[entries[i].partition]);
    indexes[{entries[i].partition, entries[i].key}].push_back(i);
  }
  const ProgramPointer program = MakeProgram(access::Program::Kind::kWrite);
  TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                      channel_.Call(program, "", MakeTargets(arguments), /*is_last=*/false));
  TL_RETURN_IF_ERROR(ReadRecords(*result, [&](ByteReader& reader) {
    const StoredEntry entry = ReadEntry(reader);
    for (const size_t index : indexes[{entry.partition, entry.key}]) values[index] = entry.value;
    return OkStatus();
  }));
  return values;
}

void RepairTransaction::PutEntry(const StoredEntry& entry) {
  AppendOperation(RepairOperation::kPut, entry.key, entry.value, &writes_[entry.partition]);
}

void RepairTransaction::DeleteEntry(const StoredEntry& entry) {
  AppendOperation(RepairOperation::kDelete, entry.key, "", &writes_[entry.partition]);
}

void RepairTransaction::JoinEntries(PartitionId partition, std::string_view key,
                                    std::span<const std::string> part_keys) {
  std::string operand;
  for (const std::string& part_key : part_keys) ByteWriter(&operand).WriteString(part_key);
  AppendOperation(RepairOperation::kJoin, key, operand, &writes_[partition]);
}

Status RepairTransaction::SendWrites() {
  const PartitionArguments writes = std::exchange(writes_, {});
  return channel_
      .Call(MakeProgram(access::Program::Kind::kWrite), "", MakeTargets(writes), /*is_last=*/false)
      .status();
}

Status RepairTransaction::Finish(Status status) {
  if (status.ok() && has_writes()) status = SendWrites();
  return channel_.Finish(std::move(status));
}

ProgramPointer RepairTransaction::MakeProgram(access::Program::Kind kind) const {
  return std::make_shared<access::Program>(
      kind, std::vector{table_version_}, MakeProgramHeader(ProgramKind::kRepair) + encoded_table_);
}

}  // namespace twinleaf::execution
