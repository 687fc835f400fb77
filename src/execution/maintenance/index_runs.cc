#include "execution/maintenance/index_runs.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "access/compression.h"
#include "base/cluster_version.h"
#include "execution/call_channel.h"
#include "execution/evaluation_host.h"
#include "execution/fragment/program_kinds.h"
#include "execution/maintenance/bulk_load.h"
#include "execution/maintenance/key_scan.h"
#include "execution/malformed_error.h"
#include "execution/write/entry_writer.h"
#include "io/fiber.h"

namespace twinleaf::execution {
namespace {

// Extracts and the runs that are made from them change their formats together.
constexpr uint64_t kExtractVersion = GetConstantFormatVersion<StoredFormat::kSortedRunBlock>();
// Both are sizes before compression. The second is part of the format: a repeated step must divide
// the extracts into the same runs.
constexpr size_t kExtractSize = 128 << 10;
constexpr size_t kRunSetSize = 4 << 20;
// Bounds the duration of a scan of large rows.
constexpr size_t kMaxScannedSize = 16 << 20;
constexpr uint64_t kTypicalRowsPerRunSet = 64 << 10;

enum class ExtractOperation : uint8_t { kReadExtract, kStoreExtract, kListChangedEntries };

struct Extract {
  static StatusOr<Extract> Decode(std::string_view bytes) {
    ByteReader reader(bytes);
    const uint64_t version = reader.ReadVarint();
    Extract extract{std::string(reader.ReadString())};
    const uint64_t size = reader.ReadVarint();
    if (reader.ok() && version == kExtractVersion &&
        access::IsPlausibleUncompressedSize(reader.remaining(), size)) {
      extract.rows.resize(size);
      if (size == 0 || access::Decompress(reader.remaining(), extract.rows)) return extract;
    }
    return MakeMalformedError("extract of index entries");
  }

  void AppendTo(std::string* output) const {
    ByteWriter writer(output);
    writer.WriteVarint(kExtractVersion);
    writer.WriteString(next_key);
    writer.WriteVarint(rows.size());
    access::AppendCompressed(rows, output);
  }

  std::string next_key;  // Where the next extract starts; empty after the last.
  // Two strings for each row: its key, and the partition, key and value of each of its entries.
  std::string rows;
};

using EntryVisitor =
    absl::FunctionRef<Status(PartitionId, std::string_view key, std::string_view value)>;

Status VisitEntries(std::string_view entries, uint32_t partition_count, EntryVisitor visit) {
  for (ByteReader reader(entries); !reader.empty();) {
    const uint64_t partition = reader.ReadVarint();
    const std::string_view key = reader.ReadString();
    const std::string_view value = reader.ReadString();
    if (!reader.ok() || partition >= partition_count) return MakeMalformedError("index entry");
    TL_RETURN_IF_ERROR(visit(partition, key, value));
  }
  return OkStatus();
}

// The full-text entries of one row can be much larger than the row, because each repeats its key.
// `entry_size` is in bytes. The entries are copied once.
Status ReserveEntryMemory(size_t entry_size, MemoryReservation& memory) {
  constexpr size_t kStepSize = size_t{1} << 20;
  const size_t size = 2 * entry_size;
  if (size <= memory.size() + kStepSize || memory.TryResize(size)) return OkStatus();
  return MakeMemoryError("Indexing one row", size);
}

// Looks up ascending row keys in the extracts of one partition.
class ExtractProbe {
 public:
  ExtractProbe(access::PartitionAccess& partition, const std::string& prefix)
      : partition_(partition), prefix_(prefix) {}

  // Returns no entries if the extracts lack the row.
  StatusOr<std::string_view> FindEntries(std::string_view row_key) {
    if (read_size_ == 0 || (!extract_.next_key.empty() && row_key >= extract_.next_key)) {
      TL_RETURN_IF_ERROR(ReadExtract(row_key));
    }
    while (key_ < row_key && !rows_.empty()) {
      key_ = rows_.ReadString();
      entries_ = rows_.ReadString();
    }
    if (!rows_.ok()) return MakeMalformedError("extract of index entries");
    return key_ == row_key ? entries_ : std::string_view();
  }

  size_t read_size() const { return read_size_; }

 private:
  Status ReadExtract(std::string_view row_key) {
    const std::unique_ptr<Cursor> cursor =
        partition_.Scan({prefix_, prefix_ + std::string(row_key) + '\0'}, ScanDirection::kBackward);
    if (!cursor->Next()) {
      TL_RETURN_IF_ERROR(cursor->status());
      return MakeError(errors::kCorruption, "Partition {} lacks the extracts of an index build",
                       partition_.GetPartitionId());
    }
    TL_ASSIGN_OR_RETURN(extract_, Extract::Decode(cursor->value()));
    read_size_ += kExtractSize;
    rows_ = ByteReader(extract_.rows);
    key_ = {};
    return OkStatus();
  }

  access::PartitionAccess& partition_;
  const std::string& prefix_;
  Extract extract_;
  ByteReader rows_{std::string_view()};
  std::string_view key_;
  std::string_view entries_;
  size_t read_size_ = 0;
};

// The arguments are an ExtractOperation, the row key to start at, and what that operation needs.
class IndexRunProgram : public access::LoadedProgram {
 public:
  IndexRunProgram(catalog::TablePointer table, catalog::StorageId extract_id,
                  catalog::StorageId change_log_id)
      : table_(std::move(table)),
        rows_(*table_, table_->GetPrimaryIndex()),
        extract_prefix_(MakeKeyPrefix(extract_id)),
        change_log_prefix_(MakeKeyPrefix(change_log_id)) {
    std::vector<plan::ColumnSlot> columns;
    std::vector<bool> is_decoded(table_->columns.size());
    for (const catalog::Index& index : table_->indexes) {
      if (index.state == catalog::SchemaState::kPublic) continue;
      const IndexCodec& codec = codecs_.emplace_back(*table_, index);
      for (const auto* parts :
           {&codec.key_columns(), &codec.routing_columns(), &codec.stored_columns()}) {
        for (const catalog::IndexColumn& part : *parts) {
          if (!is_decoded[part.position]) columns.push_back({part.position, part.position});
          is_decoded[part.position] = true;
        }
      }
    }
    decoder_ = rows_.MakeDecoder(columns);
  }

  Status Run(access::ProgramContext& context) const override {
    ByteReader arguments(context.GetSharedArguments());
    const auto operation = static_cast<ExtractOperation>(arguments.ReadFixed<uint8_t>());
    const std::string start_key(arguments.ReadString());
    const auto count = arguments.ReadFixed<uint32_t>();
    if (arguments.ok() && count != 0) {
      switch (operation) {
        case ExtractOperation::kReadExtract:
          return ReadExtract(start_key, count, context);
        case ExtractOperation::kStoreExtract:
          return StoreExtract(start_key, arguments.remaining(), context);
        case ExtractOperation::kListChangedEntries:
          return ListChangedEntries(start_key, count, context);
      }
    }
    return MakeMalformedError("step of an index build");
  }

 private:
  // Outputs an extract of the current rows.
  Status ReadExtract(const std::string& start_key, uint32_t partition_count,
                     access::ProgramContext& context) const {
    access::PartitionAccess& partition = context.GetPartition(0);
    KeyRange range = MakePrefixRange(rows_.key_prefix());
    range.begin = std::max(range.begin, start_key);
    const std::unique_ptr<Cursor> cursor = partition.Scan(range, ScanDirection::kForward);
    ProgramEvaluationHost host(context);
    MemoryReservation memory;
    Extract extract;
    Row row(table_->columns.size());
    std::string entries;
    std::string key;
    std::string value;
    for (size_t scanned_size = 0; cursor->Next(); scanned_size += cursor->value().size()) {
      if (extract.rows.size() >= kExtractSize || scanned_size >= kMaxScannedSize) {
        extract.next_key = cursor->key();
        break;
      }
      TL_RETURN_IF_ERROR(decoder_.Decode(cursor->value(), row));
      entries.clear();
      for (const IndexCodec& codec : codecs_) {
        const PartitionId target = codec.index().is_global
                                       ? codec.GetPartition(row, partition_count)
                                       : partition.GetPartitionId();
        codec.EncodeValue(row, &value);
        Status status;
        const auto add_entry = [&] {
          if (status.ok())
            status = ReserveEntryMemory(extract.rows.size() + entries.size(), memory);
          if (!status.ok()) return;
          ByteWriter entry_writer(&entries);
          entry_writer.WriteVarint(target);
          entry_writer.WriteString(key);
          entry_writer.WriteString(value);
        };
        TL_RETURN_IF_ERROR(RunStep(&host, codec.EstimateFulltextCost(row),
                                   [&] { codec.VisitKeys(row, &key, add_entry); }));
        TL_RETURN_IF_ERROR(status);
      }
      ByteWriter row_writer(&extract.rows);
      row_writer.WriteString(cursor->key());
      row_writer.WriteString(entries);
      TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
    }
    TL_RETURN_IF_ERROR(cursor->status());
    extract.AppendTo(&context.GetOutput());
    return OkStatus();
  }

  // Stores `extract`, unless one starts at `start_key`. Otherwise it outputs that one.
  Status StoreExtract(const std::string& start_key, std::string_view extract,
                      access::ProgramContext& context) const {
    access::PartitionAccess& partition = context.GetPartition(0);
    TL_RETURN_IF_ERROR(CheckDiskSpace(partition));
    const std::string key = extract_prefix_ + start_key;
    std::string stored;
    TL_ASSIGN_OR_RETURN(
        const bool exists,
        partition.LockAndGet(key, access::LockMode::kExclusive, access::LockWait::kWait,
                             access::LockRetention::kAlways, &stored));
    if (exists) context.GetOutput() += stored;
    // The repeated write makes the reply wait until the earlier one is committed.
    return partition.Put(key, exists ? stored : extract);
  }

  // Outputs the next row key, and the extracted entries of the rows in the change log before it.
  Status ListChangedEntries(const std::string& start_key, uint32_t max_row_count,
                            access::ProgramContext& context) const {
    access::PartitionAccess& partition = context.GetPartition(0);
    KeyRange range = MakePrefixRange(change_log_prefix_);
    range.begin += start_key;
    const std::unique_ptr<Cursor> cursor = partition.Scan(range, ScanDirection::kForward);
    ExtractProbe probe(partition, extract_prefix_);
    std::string next_key;
    std::string entries;
    for (uint32_t row_count = 0; cursor->Next(); ++row_count) {
      const std::string_view row_key = cursor->key().substr(change_log_prefix_.size());
      if (row_count == max_row_count || probe.read_size() >= kRunSetSize) {
        next_key = row_key;
        break;
      }
      TL_ASSIGN_OR_RETURN(const std::string_view found, probe.FindEntries(row_key));
      entries += found;
      TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
    }
    ByteWriter output(&context.GetOutput());
    output.WriteString(next_key);
    output.WriteRaw(entries);
    return cursor->status();
  }

  catalog::TablePointer table_;
  IndexCodec rows_;
  std::vector<IndexCodec> codecs_;
  EntryDecoder decoder_;
  std::string extract_prefix_;
  std::string change_log_prefix_;
};

ProgramPointer MakeProgram(access::Program::Kind kind, const SortedIndexBuild& build) {
  std::string code = MakeProgramHeader(ProgramKind::kIndexRun);
  ByteWriter writer(&code);
  writer.WriteFixed(build.extract_id);
  writer.WriteFixed(build.change_log_id);
  writer.WriteRaw(catalog::EncodeTable(*build.table));
  return std::make_shared<access::Program>(
      kind, std::vector<access::TableVersion>{{build.table->id, build.table->version}},
      std::move(code));
}

std::string EncodeArguments(ExtractOperation operation, std::string_view start_key,
                            uint32_t count = 1) {
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(static_cast<uint8_t>(operation));
  writer.WriteString(start_key);
  writer.WriteFixed(count);
  return arguments;
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadIndexRunProgram(ByteReader& reader) {
  const auto extract_id = reader.ReadFixed<catalog::StorageId>();
  const auto change_log_id = reader.ReadFixed<catalog::StorageId>();
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.remaining()));
  return std::make_shared<IndexRunProgram>(std::move(table), extract_id, change_log_id);
}

StatusOr<std::vector<std::string>> MakeIndexRuns(access::DataClient& client,
                                                 const SortedIndexBuild& build,
                                                 expression::EvaluationHost& host,
                                                 TablePosition& position) {
  const uint32_t partition_count = client.GetPartitionCount();
  const ProgramPointer read_program = MakeProgram(access::Program::Kind::kScan, build);
  const ProgramPointer write_program = MakeProgram(access::Program::Kind::kWrite, build);
  std::vector<access::RunWriter> writers(partition_count);
  std::vector<size_t> run_sizes(partition_count);
  const auto add_entry = [&](PartitionId partition, std::string_view key, std::string_view value) {
    writers[partition].AddEntry(key, value);
    run_sizes[partition] += key.size() + value.size();
    return OkStatus();
  };
  TablePosition next = position;
  for (size_t size = 0; size < kRunSetSize && next.partition == position.partition;) {
    TL_ASSIGN_OR_RETURN(
        const std::string current,
        CallPartition(client, read_program, next.partition,
                      EncodeArguments(ExtractOperation::kReadExtract, next.key, partition_count)));
    TL_ASSIGN_OR_RETURN(
        const std::string earlier,
        CallPartition(client, write_program, next.partition,
                      EncodeArguments(ExtractOperation::kStoreExtract, next.key) + current));
    const std::string& stored = earlier.empty() ? current : earlier;
    Extract extract;
    const auto add_extract = [&]() -> Status {
      TL_ASSIGN_OR_RETURN(extract, Extract::Decode(stored));
      for (ByteReader rows(extract.rows); !rows.empty(); ++next.row_count) {
        rows.ReadString();
        TL_RETURN_IF_ERROR(VisitEntries(rows.ReadString(), partition_count, add_entry));
      }
      return OkStatus();
    };
    Status status;
    TL_RETURN_IF_ERROR(RunStep(&host, {.work = stored.size()}, [&] { status = add_extract(); }));
    TL_RETURN_IF_ERROR(status);
    size += extract.rows.size();
    next.AdvanceTo(extract.next_key);
  }
  // A merge orders runs with equal first keys by their ids, which must differ.
  const uint64_t run_id = position.row_count * partition_count + position.partition;
  const uint64_t earlier_run_count = position.row_count / kTypicalRowsPerRunSet * partition_count;
  std::vector<std::string> runs;
  runs.reserve(partition_count);
  for (PartitionId id = 0; id < partition_count; ++id) {
    TL_RETURN_IF_ERROR(RunStep(&host, {.work = run_sizes[id]}, [&] {
      runs.push_back(EncodeRun(std::move(writers[id]), build.load_id, run_id, earlier_run_count));
    }));
    if (!runs.back().empty()) io::YieldFiber();
  }
  position = std::move(next);
  return runs;
}

Status DeleteChangedEntries(access::DataClient& client, const SortedIndexBuild& build,
                            uint32_t max_row_count, TablePosition& position) {
  TL_ASSIGN_OR_RETURN(
      const std::string output,
      CallPartition(
          client, MakeProgram(access::Program::Kind::kScan, build), position.partition,
          EncodeArguments(ExtractOperation::kListChangedEntries, position.key, max_row_count)));
  ByteReader reader(output);
  const std::string_view next_key = reader.ReadString();
  if (!reader.ok()) return MakeMalformedError("list of changed entries");
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), client.GetPartitionCount(), MakeBatchOptions(position));
  const ProgramPointer program = MakeMutationProgram({{build.table->id, build.table->version}});
  RemoteEntryWriter entries(channel, program);
  const auto delete_entry = [&](PartitionId partition, std::string_view key,
                                std::string_view value) {
    return entries.Apply(partition, {Mutation::Kind::kDeleteIfEqual, key, value}, {});
  };
  const Status status = VisitEntries(reader.remaining(), client.GetPartitionCount(), delete_entry);
  TL_RETURN_IF_ERROR(channel.Finish(status.ok() ? entries.Finish() : status));
  position.AdvanceTo(next_key);
  return OkStatus();
}

}  // namespace twinleaf::execution
