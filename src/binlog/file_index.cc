#include "binlog/file_index.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <string>
#include <utility>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "catalog/entry_format.h"
#include "ddl/schema_change_log.h"

namespace twinleaf::binlog {
namespace {

using execution::StoredEntry;

constexpr uint32_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kBinaryLog>();
constexpr uint32_t kMaxPageEntryCount = 1024;
// A reader of a load needs the schema change that started it.
constexpr Timestamp kMaxLoadDuration = std::chrono::days(7) / std::chrono::microseconds(1);

std::string MakeIndexPrefix() { return std::string(topology::kChangeLogKeyPrefix) + 'F'; }

std::string MakeLogPrefix(const Stream& stream) {
  std::string prefix = MakeIndexPrefix();
  ByteWriter(&prefix).WriteBigEndian(stream.state().start_timestamp());
  return prefix;
}

// The newest file has the lowest key.
std::string MakeFileKey(const Stream& stream, uint64_t number) {
  std::string key = MakeLogPrefix(stream) + static_cast<char>(stream.index());
  ByteWriter(&key).WriteBigEndian(~number);
  return key;
}

template <typename File>
auto ListFields(File& file) {
  return std::array{&file.number,
                    &file.previous_gtid_number,
                    &file.previous_timestamp,
                    &file.previous_file_size,
                    &file.resume_point.timestamp,
                    &file.resume_point.schema_sequence_number,
                    &file.resume_point.transaction_count};
}

StatusOr<FileStart> DecodeFile(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadVarint() != kFormatVersion) reader.MarkFailed();
  FileStart file;
  for (uint64_t* field : ListFields(file)) *field = reader.ReadVarint();
  if (reader.ok() && file.number != 0) return file;
  return MakeError(errors::kCorruption, "The index of the binary log has a malformed entry");
}

// Deletes the entries of `range`, up to the first one that fails `is_expired`.
Status DeleteEntries(const ReaderContext& context, PartitionId partition, const KeyRange& range,
                     absl::FunctionRef<bool(const StoredEntry&)> is_expired) {
  while (true) {
    TL_ASSIGN_OR_RETURN(auto entries,
                        ScanStoredEntries(context, partition, range, kMaxPageEntryCount));
    entries.erase(std::ranges::find_if_not(entries, is_expired), entries.end());
    if (entries.empty()) return OkStatus();
    auto transaction = ddl::BeginChangeLogTransaction(*context.resources.data_client);
    for (const StoredEntry& entry : entries) transaction.DeleteEntry(entry);
    TL_RETURN_IF_ERROR(transaction.Finish(OkStatus()));
  }
}

Status DeleteRange(const ReaderContext& context, PartitionId partition, const KeyRange& range) {
  return DeleteEntries(context, partition, range, [](const StoredEntry&) { return true; });
}

Status PurgeSharedEntries(const ReaderContext& context, const Stream& stream,
                          Timestamp min_timestamp) {
  auto transaction = ddl::BeginChangeLogTransaction(*context.resources.data_client);
  const auto partitions = transaction.FindPartitionsWithEntries(
      stream.partitions(), MakePrefixRange(topology::kChangeLogKeyPrefix));
  TL_RETURN_IF_ERROR(transaction.Finish(partitions.status()));
  const auto is_expired = [&](const StoredEntry& entry) {
    const auto change = catalog::ParseEntry<topology::SchemaChange>(entry.value);
    return change.ok() && change->start_timestamp() + kMaxLoadDuration < min_timestamp;
  };
  for (const auto& [id, is_small] : *partitions) {
    TL_RETURN_IF_ERROR(DeleteRange(context, id, {MakeIndexPrefix(), MakeLogPrefix(stream)}));
    TL_RETURN_IF_ERROR(
        DeleteEntries(context, id, MakePrefixRange(topology::kSchemaChangePrefix), is_expired));
  }
  return OkStatus();
}

}  // namespace

StatusOr<std::vector<StoredEntry>> ScanStoredEntries(const ReaderContext& context,
                                                     PartitionId partition, const KeyRange& range,
                                                     uint32_t max_count) {
  StatusOr<std::vector<StoredEntry>> entries;
  TL_RETURN_IF_ERROR(context.RunWithRetries([&] {
    auto transaction = ddl::BeginChangeLogTransaction(*context.resources.data_client);
    entries = transaction.ScanEntries(partition, range, max_count);
    return transaction.Finish(entries.status());
  }));
  return entries;
}

Status VisitFiles(const ReaderContext& context, const Stream& stream, uint64_t max_number,
                  absl::FunctionRef<bool(const FileStart&)> visit) {
  const auto scan = [&](uint64_t number, uint32_t count) {
    return ScanStoredEntries(context, stream.partitions().front(),
                             {MakeFileKey(stream, number), MakeFileKey(stream, 0)}, count);
  };
  TL_ASSIGN_OR_RETURN(auto entries, scan(UINT64_MAX, 1));
  if (entries.empty()) {
    const Timestamp start_timestamp = stream.state().start_timestamp();
    visit({.previous_timestamp = start_timestamp,
           .resume_point = {start_timestamp, stream.state().start_sequence_number()}});
    return OkStatus();
  }
  for (uint32_t count = 4; !entries.empty(); count = std::min(4 * count, kMaxPageEntryCount)) {
    for (const StoredEntry& entry : entries) {
      TL_ASSIGN_OR_RETURN(const FileStart file, DecodeFile(entry.value));
      if (file.number > max_number) continue;
      max_number = file.number - 1;
      if (!visit(file) || max_number == 0) return OkStatus();
    }
    TL_ASSIGN_OR_RETURN(entries, scan(max_number, count));
  }
  return OkStatus();
}

StatusOr<std::optional<FileStart>> FindFile(const ReaderContext& context, const Stream& stream,
                                            uint64_t max_number,
                                            absl::FunctionRef<bool(const FileStart&)> matches) {
  std::optional<FileStart> result;
  TL_RETURN_IF_ERROR(VisitFiles(context, stream, max_number, [&](const FileStart& file) {
    if (matches(file)) result = file;
    return !result.has_value();
  }));
  return result;
}

Status StoreFile(const ReaderContext& context, const Stream& stream, const FileStart& file) {
  StoredEntry entry{stream.partitions().front(), MakeFileKey(stream, file.number)};
  ByteWriter writer(&entry.value);
  writer.WriteVarint(kFormatVersion);
  for (const uint64_t* field : ListFields(file)) writer.WriteVarint(*field);
  return context.RunWithRetries([&] {
    auto transaction = ddl::BeginChangeLogTransaction(*context.resources.data_client);
    transaction.PutEntry(entry);
    return transaction.Finish(OkStatus());
  });
}

Status PurgeFiles(const ReaderContext& context, const Stream& stream, Timestamp min_timestamp) {
  TL_ASSIGN_OR_RETURN(const std::optional<FileStart> oldest_kept,
                      FindFile(context, stream, UINT64_MAX, [&](const FileStart& file) {
                        return file.previous_timestamp < min_timestamp;
                      }));
  if (oldest_kept && oldest_kept->number > 1) {
    TL_RETURN_IF_ERROR(
        DeleteRange(context, stream.partitions().front(),
                    {MakeFileKey(stream, oldest_kept->number - 1), MakeFileKey(stream, 0)}));
  }
  return stream.index() == 0 ? PurgeSharedEntries(context, stream, min_timestamp) : OkStatus();
}

}  // namespace twinleaf::binlog
