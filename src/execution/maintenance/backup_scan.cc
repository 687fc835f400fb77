#include "execution/maintenance/backup_scan.h"

#include <xxhash.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "access/compression.h"
#include "execution/call_channel.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

// The window of LZ4: larger blocks compress no better.
constexpr size_t kBlockSize = size_t{64} << 10;
// The versions of a change log's id while the log runs, and after its end.
constexpr uint64_t kRunningLogVersion = 1;
constexpr uint64_t kEndedLogVersion = 2;

std::string EncodeScan(const BackupScan& scan) {
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteFixed(scan.change_log_id);
  writer.WriteFixed(scan.checksum_seed);
  writer.WriteBool(scan.reads_changes);
  writer.WriteString(scan.start_key);
  writer.WriteVarint(scan.max_size);
  for (const BackupScan::Table& table : scan.tables) {
    writer.WriteFixed(table.primary_index_id);
    writer.WriteBool(table.is_reference);
  }
  return arguments;
}

StatusOr<BackupScan> DecodeScan(std::string_view arguments) {
  ByteReader reader(arguments);
  BackupScan scan{.change_log_id = reader.ReadFixed<catalog::StorageId>(),
                  .checksum_seed = reader.ReadFixed<uint64_t>(),
                  .reads_changes = reader.ReadBool(),
                  .start_key = std::string(reader.ReadString()),
                  .max_size = reader.ReadVarint()};
  while (!reader.empty()) {
    scan.tables.push_back({reader.ReadFixed<catalog::StorageId>(), reader.ReadBool()});
  }
  if (!reader.ok()) return MakeMalformedError("backup scan");
  return scan;
}

// Outputs the blocks of one partition.
class PartitionScanner {
 public:
  PartitionScanner(const BackupScan& scan, access::PartitionAccess& partition,
                   access::ProgramContext& context)
      : scan_(scan), partition_(partition), context_(context) {}

  Status Run() {
    for (const BackupScan::Table& table : scan_.tables) {
      if (table.is_reference && partition_.GetPartitionId() != 0) continue;
      const std::string prefix = MakeKeyPrefix(table.primary_index_id);
      TL_RETURN_IF_ERROR(scan_.reads_changes ? ScanChanges(prefix) : ScanRows(prefix));
    }
    return EndBlock();
  }

 private:
  Status ScanRows(const std::string& prefix) {
    KeyRange range = MakePrefixRange(prefix);
    range.begin = std::max(range.begin, scan_.start_key);
    if (range.begin >= range.end) return OkStatus();
    const std::unique_ptr<Cursor> cursor = partition_.Scan(range, ScanDirection::kForward);
    while (output_size_ < scan_.max_size) {
      const std::span<const Cursor::Entry> entries = cursor->NextBatch();
      if (entries.empty()) break;
      for (const auto& [key, value] : entries) TL_RETURN_IF_ERROR(AddEntry(key, value));
    }
    return cursor->status();
  }

  Status ScanChanges(const std::string& prefix) {
    const std::string log_prefix = MakeKeyPrefix(scan_.change_log_id);
    const std::unique_ptr<Cursor> cursor =
        partition_.Scan(MakePrefixRange(log_prefix + prefix), ScanDirection::kForward);
    std::string value;
    while (cursor->Next()) {
      const std::string_view key = cursor->key().substr(log_prefix.size());
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key, &value));
      TL_RETURN_IF_ERROR(AddEntry(key, exists ? value : std::string_view()));
    }
    return cursor->status();
  }

  Status AddEntry(std::string_view key, std::string_view value) {
    ByteWriter writer(&entries_);
    last_entry_offset_ = entries_.size();
    writer.WriteString(key);
    writer.WriteString(value);
    ++entry_count_;
    return entries_.size() < kBlockSize ? OkStatus() : EndBlock();
  }

  Status EndBlock() {
    if (entries_.empty()) return OkStatus();
    if (entries_.size() > access::kMaxUncompressedSize) {
      return MakeUnsupportedError("the backup of a row of 2 GiB");
    }
    payload_.clear();
    ByteWriter(&payload_).WriteVarint(entries_.size());
    access::AppendCompressed(entries_, &payload_);

    ByteWriter writer(&context_.GetOutput());
    writer.WriteVarint(partition_.GetPartitionId());
    writer.WriteVarint(std::exchange(entry_count_, 0));
    writer.WriteVarint(entries_.size());
    writer.WriteString(
        ByteReader(std::string_view(entries_).substr(last_entry_offset_)).ReadString());
    writer.WriteVarint(kBackupBlockHeaderSize + payload_.size());
    writer.WriteFixed(static_cast<uint32_t>(payload_.size()));
    writer.WriteFixed<uint64_t>(XXH3_64bits_withSeed(
        payload_.data(), payload_.size(), scan_.GetChecksumSeed(partition_.GetPartitionId())));
    writer.WriteRaw(payload_);
    output_size_ += entries_.size();
    entries_.clear();
    return context_.FlushOutputIfFull();
  }

  const BackupScan& scan_;
  access::PartitionAccess& partition_;
  access::ProgramContext& context_;
  std::string entries_;
  std::string payload_;
  size_t last_entry_offset_ = 0;
  uint64_t entry_count_ = 0;
  uint64_t output_size_ = 0;
};

class BackupScanProgram : public access::LoadedProgram {
 public:
  Status Run(access::ProgramContext& context) const override {
    TL_ASSIGN_OR_RETURN(const BackupScan scan, DecodeScan(context.GetSharedArguments()));
    for (size_t i = 0; i < context.GetPartitionCount(); ++i) {
      TL_RETURN_IF_ERROR(PartitionScanner(scan, context.GetPartition(i), context).Run());
    }
    return OkStatus();
  }
};

// Takes one chunk of each stream in turn, so that no leaf waits for the others to finish.
Status VisitBlocks(access::CallResult& result,
                   absl::FunctionRef<Status(const BackupBlock&)> visit) {
  std::vector<size_t> streams(result.GetStreamCount());
  std::iota(streams.begin(), streams.end(), 0);
  while (!streams.empty()) {
    std::vector<size_t> unfinished_streams;
    for (const size_t stream : streams) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk, result.ReadChunk(stream));
      if (!chunk.empty()) unfinished_streams.push_back(stream);
      for (ByteReader reader(chunk); !reader.empty();) {
        const BackupBlock block{static_cast<PartitionId>(reader.ReadVarint()), reader.ReadVarint(),
                                reader.ReadVarint(), reader.ReadString(), reader.ReadString()};
        if (!reader.ok() || block.bytes.size() < kBackupBlockHeaderSize) {
          return MakeMalformedError("output of a backup scan");
        }
        TL_RETURN_IF_ERROR(visit(block));
      }
    }
    streams = std::move(unfinished_streams);
  }
  return OkStatus();
}

}  // namespace

LoadedProgramPointer LoadBackupScanProgram() { return std::make_shared<BackupScanProgram>(); }

Status StartBackupChangeLog(access::DataClient& client, const BackupScan& scan) {
  access::ChangeLog log{MakeKeyPrefix(scan.change_log_id)};
  for (const BackupScan::Table& table : scan.tables) {
    log.tracked_prefixes.push_back(MakeKeyPrefix(table.primary_index_id));
  }
  return client.StartChangeLog({scan.change_log_id, kRunningLogVersion}, log);
}

Status EndBackupChangeLog(access::DataClient& client, catalog::StorageId change_log_id) {
  const KeyRange entries = MakePrefixRange(MakeKeyPrefix(change_log_id));
  return client.RaiseTableBarrier({change_log_id, kEndedLogVersion}, {&entries, 1});
}

Status RunBackupScan(access::DataClient& client, const BackupScan& scan,
                     std::span<const PartitionId> partitions,
                     absl::FunctionRef<Status(const BackupBlock&)> visit) {
  const auto program = std::make_shared<access::Program>(
      access::Program::Kind::kScan,
      std::vector<access::TableVersion>{{scan.change_log_id, kRunningLogVersion}},
      MakeProgramHeader(ProgramKind::kBackupScan));
  std::vector<access::Target> targets;
  targets.reserve(partitions.size());
  for (const PartitionId partition : partitions) targets.push_back({partition});
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), client.GetPartitionCount());
  return channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, EncodeScan(scan), targets, /*is_last=*/true));
    return VisitBlocks(*result, visit);
  }());
}

bool DecodeBackupBlock(std::string_view block, uint64_t checksum_seed, std::string* entries) {
  ByteReader reader(block);
  const auto payload_size = reader.ReadFixed<uint32_t>();
  const auto checksum = reader.ReadFixed<uint64_t>();
  const std::string_view payload = reader.remaining();
  const uint64_t entries_size = reader.ReadVarint();
  const std::string_view compressed = reader.remaining();
  if (!reader.ok() || payload_size != payload.size() ||
      !access::IsPlausibleUncompressedSize(compressed, entries_size) ||
      checksum != XXH3_64bits_withSeed(payload.data(), payload.size(), checksum_seed)) {
    return false;
  }
  const size_t offset = entries->size();
  entries->resize(offset + entries_size);
  return access::Decompress(compressed, std::span(*entries).subspan(offset));
}

}  // namespace twinleaf::execution
