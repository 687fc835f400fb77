#include "execution/maintenance/bulk_load.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "execution/call_channel.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/write/entry_writer.h"

namespace twinleaf::execution {
namespace {

// A merge holds one block of each run, so blocks shrink as the runs become many.
constexpr size_t kMaxBlockSize = 16 << 10;
constexpr size_t kFullSizeRunCount = 256;
// A run id has the first line above these bits, and the distance to the last one in them.
constexpr int kLineCountBitCount = 24;
constexpr uint64_t kMaxLineCount = (uint64_t{1} << kLineCountBitCount) - 1;
// Stepping over this many entries costs about as much as a new cursor.
constexpr int kMaxStepCount = 32;
constexpr uint64_t kEntriesPerYield = 1024;
constexpr size_t kMaxCopiedRunSize = 1 << 20;
constexpr size_t kRunEntryOverhead = 32;
// The entries in their writer, in the encoded run and in its message.
constexpr size_t kMemoryPerRunByte = 3;

// Looks up ascending keys of one index.
class KeyProbe {
 public:
  KeyProbe(access::PartitionAccess& partition, std::string_view index_prefix)
      : partition_(partition), range_(MakePrefixRange(index_prefix)) {}

  bool Covers(std::string_view key) const { return range_.Contains(key); }

  StatusOr<bool> Contains(std::string_view key) {
    for (int step_count = 0; cursor_ == nullptr || (has_entry_ && cursor_->key() < key);
         ++step_count) {
      if (cursor_ == nullptr || step_count == kMaxStepCount) {
        cursor_ = partition_.Scan({std::string(key), range_.end}, ScanDirection::kForward);
      }
      has_entry_ = cursor_->Next();
    }
    TL_RETURN_IF_ERROR(cursor_->status());
    return has_entry_ && cursor_->key() == key;
  }

 private:
  access::PartitionAccess& partition_;
  const KeyRange range_;
  std::unique_ptr<Cursor> cursor_;
  bool has_entry_ = false;
};

// The arguments are the id of a load and the prefixes of the unique indexes, in ascending order.
class KeyCheckProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    access::PartitionAccess& partition = context.GetPartition(0);
    ByteReader arguments(context.GetSharedArguments());
    const auto load_id = arguments.ReadFixed<access::LoadId>();
    std::unique_ptr<access::RunMerger> entries;
    bool has_entry = false;
    uint64_t entry_count = 0;
    while (!arguments.empty()) {
      const KeyRange index_range = MakePrefixRange(arguments.ReadString());
      const std::unique_ptr<Cursor> stored = partition.Scan(index_range, ScanDirection::kBackward);
      if (!stored->Next()) {
        TL_RETURN_IF_ERROR(stored->status());
        continue;
      }
      const std::string last_key(stored->key());
      if (entries == nullptr) {
        entries = std::make_unique<access::RunMerger>(
            partition.Scan(access::GetBlockRange(load_id), ScanDirection::kForward));
        has_entry = entries->Next();
      }
      KeyProbe probe(partition, index_range.begin);
      for (; has_entry && entries->key() <= last_key; has_entry = entries->Next()) {
        if (++entry_count % kEntriesPerYield == 0) TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
        if (!probe.Covers(entries->key())) continue;
        TL_ASSIGN_OR_RETURN(const bool exists, probe.Contains(entries->key()));
        if (!exists) continue;
        return access::DuplicateEntry{entries->GetRunId(), std::string(entries->key()),
                                      std::string(entries->value())}
            .ConvertToStatus();
      }
      TL_RETURN_IF_ERROR(entries->status());
    }
    return OkStatus();
  }
};

// The arguments are the id of a load, the prefixes of the source and of the target index, and the
// first key to copy. The output has the members of CopiedRun.
class RunCopyProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    access::PartitionAccess& partition = context.GetPartition(0);
    ByteReader arguments(context.GetSharedArguments());
    const auto load_id = arguments.ReadFixed<access::LoadId>();
    const std::string_view source_prefix = arguments.ReadString();
    const std::string target_prefix(arguments.ReadString());
    KeyRange range = MakePrefixRange(source_prefix);
    range.begin = arguments.ReadString();
    if (!arguments.ok() || !range.begin.starts_with(source_prefix)) {
      return MakeMalformedError("request to copy a run");
    }
    access::RunWriter run;
    std::string key;
    CopiedRun result;
    const std::unique_ptr<Cursor> entries = partition.Scan(range, ScanDirection::kForward);
    for (size_t size = 0; entries->Next(); size += key.size() + entries->value().size()) {
      if (size >= kMaxCopiedRunSize) {
        result.next_key = entries->key();
        break;
      }
      key.assign(target_prefix).append(entries->key().substr(source_prefix.size()));
      run.AddEntry(key, entries->value());
      ++result.entry_count;
    }
    ByteWriter output(&context.GetOutput());
    output.WriteVarint(result.entry_count);
    output.WriteString(result.next_key);
    Status status = entries->status();
    run.Finish(load_id, 0, kMaxBlockSize, [&](std::string_view block_key, std::string_view block) {
      if (!status.ok()) return;
      status = partition.Lock(block_key, access::LockMode::kExclusive, access::LockWait::kWait);
      if (status.ok()) status = partition.Put(block_key, block);
    });
    return status;
  }
};

void AppendPair(std::string_view key, std::string_view value, std::string* run) {
  ByteWriter writer(run);
  writer.WriteString(key);
  writer.WriteString(value);
}

}  // namespace

LoadedProgramPointer LoadKeyCheckProgram() { return std::make_shared<KeyCheckProgram>(); }

LoadedProgramPointer LoadRunCopyProgram() { return std::make_shared<RunCopyProgram>(); }

RunBuilder::RunBuilder(const catalog::Table& table, uint32_t partition_count,
                       const std::vector<bool>& is_included)
    : copy_count_(table.is_reference ? partition_count : 1),
      primary_codec_(table, table.GetPrimaryIndex()),
      writers_(table.is_reference ? 1 : partition_count),
      runs_(writers_.size()) {
  if (is_included.empty()) view_logs_ = MakeViewLogEncoders(table);
  for (size_t i = 0; i < table.indexes.size(); ++i) {
    if (table.indexes[i].has_duplicates) continue;
    if (is_included.empty() || is_included[i]) codecs_.emplace_back(table, table.indexes[i]);
  }
}

void RunBuilder::AddRow(RowView row) {
  const auto partition_count = static_cast<uint32_t>(writers_.size());
  const PartitionId row_partition = primary_codec_.GetPartition(row, partition_count);
  for (const IndexCodec& codec : codecs_) {
    const PartitionId partition =
        codec.index().is_global ? codec.GetPartition(row, partition_count) : row_partition;
    if (codec.index().is_fulltext) {
      documents_.push_back({&codec, partition, Row(row.begin(), row.end())});
      continue;
    }
    codec.EncodeKey(row, &key_);
    codec.EncodeValue(row, &value_);
    writers_[partition].AddEntry(key_, value_);
    ++entry_count_;
  }
  entry_count_ += view_logs_.size();
  if (view_logs_.empty()) return;
  std::string row_key;
  primary_codec_.EncodeKey(row, &row_key);
  for (const ViewLogEncoder& log : view_logs_) {
    log.EncodeLoadedKey(row_key, &key_);
    log.EncodeChange(row_key, {}, row, &value_);
    writers_[row_partition].AddEntry(key_, value_);
  }
}

void RunBuilder::AddFulltextEntries() {
  for (size_t size = 0; !documents_.empty(); documents_.pop_front(), next_key_index_ = 0) {
    const auto& [codec, partition, row] = documents_.front();
    if (next_key_index_ == 0) document_keys_ = codec->EncodeFulltextKeys(row);
    codec->EncodeValue(row, &value_);
    for (; next_key_index_ < document_keys_.size(); ++next_key_index_) {
      if (size >= max_fulltext_size_) return;
      document_keys_.GetKey(next_key_index_, &key_);
      writers_[partition].AddEntry(key_, value_);
      ++entry_count_;
      size += key_.size() + value_.size() + kRunEntryOverhead;
      if (size > fulltext_memory_.size() / kMemoryPerRunByte)
        fulltext_memory_.ForceResize(kMemoryPerRunByte * (size + kMaxBlockSize));
    }
  }
}

// Several calls share the id of their runs. So a block can replace another only if their first keys
// are equal, which needs a repeated primary key, and the first runs report that.
void RunBuilder::Finish(access::LoadId load_id, LineRange lines, uint64_t earlier_run_count) {
  AddFulltextEntries();
  const uint64_t run_id =
      lines.first << kLineCountBitCount | std::min(lines.last - lines.first, kMaxLineCount);
  for (size_t i = 0; i < writers_.size(); ++i) {
    runs_[i] = EncodeRun(std::exchange(writers_[i], {}), load_id, run_id, earlier_run_count);
  }
}

std::string EncodeRun(access::RunWriter writer, access::LoadId load_id, uint64_t run_id,
                      uint64_t earlier_run_count) {
  const size_t block_size =
      std::min(kMaxBlockSize * kFullSizeRunCount / (earlier_run_count + 1), kMaxBlockSize);
  std::string run;
  writer.Finish(load_id, run_id, block_size, [&](std::string_view key, std::string_view value) {
    AppendPair(key, value, &run);
  });
  return run;
}

Status StoreRun(access::DataClient& client, const catalog::Table& table, PartitionId partition,
                std::string_view run) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  const ProgramPointer program = MakeMutationProgram({{table.id, table.version}});
  CallChannel channel(session.get(), client.GetPartitionCount(), {.needs_outcome = false});
  RemoteEntryWriter entries(channel, program);
  Status status;
  for (ByteReader reader(run); status.ok() && !reader.empty();) {
    status = entries.Apply(partition,
                           {Mutation::Kind::kPut, reader.ReadString(), reader.ReadString()}, {});
  }
  return channel.Finish(status.ok() ? entries.Finish() : status);
}

StatusOr<CopiedRun> CopyEntriesToRun(access::DataClient& client, const catalog::Table& table,
                                     PartitionId partition, const RunCopy& copy,
                                     std::string_view first_key) {
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(copy.load_id);
  writer.WriteString(MakeKeyPrefix(copy.source_id));
  writer.WriteString(MakeKeyPrefix(copy.target_id));
  writer.WriteString(first_key);
  const auto program = std::make_shared<access::Program>(
      access::Program::Kind::kWrite, std::vector<access::TableVersion>{{table.id, table.version}},
      MakeProgramHeader(ProgramKind::kRunCopy));
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), client.GetPartitionCount(), {.needs_outcome = false});
  const access::Target target{partition};
  std::string output;
  TL_RETURN_IF_ERROR(channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, arguments, {&target, 1}, /*is_last=*/true));
    TL_ASSIGN_OR_RETURN(output, result->ReadChunk(0));
    return OkStatus();
  }()));
  ByteReader reader(output);
  CopiedRun run{reader.ReadVarint(), std::string(reader.ReadString())};
  if (!reader.ok()) return MakeMalformedError("result of copying a run");
  return run;
}

Status StoreLoadMarker(access::DataClient& client, const catalog::Table& table,
                       PartitionId partition, access::LoadId load_id, access::LoadStage stage) {
  std::string run;
  AppendPair(access::MakeMarkerKey(load_id, stage), "", &run);
  // A replica learns from the second record that the first is committed.
  TL_RETURN_IF_ERROR(StoreRun(client, table, partition, run));
  return StoreRun(client, table, partition, run);
}

Status CheckLoadedKeys(access::DataClient& client, const catalog::Table& table,
                       PartitionId partition, access::LoadId load_id) {
  std::vector<std::string> prefixes;
  for (const catalog::Index& index : table.indexes) {
    if (index.is_unique || &index == &table.GetPrimaryIndex()) {
      prefixes.push_back(MakeKeyPrefix(index.id));
    }
  }
  std::ranges::sort(prefixes);
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(load_id);
  for (const std::string& prefix : prefixes) writer.WriteString(prefix);
  const auto program = std::make_shared<access::Program>(
      access::Program::Kind::kScan, std::vector<access::TableVersion>{{table.id, table.version}},
      MakeProgramHeader(ProgramKind::kKeyCheck));
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), client.GetPartitionCount());
  const access::Target target{partition};
  const Status status = channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, arguments, {&target, 1}, /*is_last=*/true));
    return ReadRecords(*result, [](ByteReader&) { return MakeMalformedError("key check"); });
  }());
  return ExplainDuplicateEntry(status, table);
}

std::optional<KeyViolation> FindKeyViolation(const access::DuplicateEntry& duplicate,
                                             const catalog::Table& table) {
  for (const catalog::Index& index : table.indexes) {
    if (!duplicate.key.starts_with(MakeKeyPrefix(index.id))) continue;
    // A key that need not be unique ends with the primary key, so that one is repeated.
    if (duplicate.value.empty()) {  // The value was too long for the report.
      const catalog::Index& violated = index.is_unique ? index : table.GetPrimaryIndex();
      return KeyViolation{&violated, fmt::format("Duplicate entry '...' for key '{}.{}'",
                                                 table.name, violated.name)};
    }
    const IndexCodec codec(table, index);
    Row row;
    if (!codec.DecodeValue(duplicate.value, &row).ok()) break;
    const catalog::Index& violated = codec.HasUniqueKey(row) ? index : table.GetPrimaryIndex();
    return KeyViolation{&violated, IndexCodec(table, violated).FormatDuplicateMessage(row)};
  }
  return std::nullopt;
}

Status ExplainDuplicateEntry(const Status& status, const catalog::Table& table) {
  const std::optional<access::DuplicateEntry> duplicate =
      access::DuplicateEntry::FromStatus(status);
  if (!duplicate) return status;
  const std::optional<KeyViolation> violation = FindKeyViolation(*duplicate, table);
  if (!violation) return MakeMalformedError("report of a duplicate entry");
  const uint64_t first_line = duplicate->run_id >> kLineCountBitCount;
  return MakeError(errors::kDuplicateEntry, "{} (while loading lines {} to {})", violation->message,
                   first_line, first_line + (duplicate->run_id & kMaxLineCount));
}

}  // namespace twinleaf::execution
