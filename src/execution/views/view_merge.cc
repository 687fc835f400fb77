#include "execution/views/view_merge.h"

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/node_memory.h"
#include "execution/evaluation_host.h"
#include "execution/fragment/program_kinds.h"
#include "execution/maintenance/key_scan.h"
#include "execution/maintenance/schema_change.h"
#include "execution/malformed_error.h"
#include "execution/views/view_log.h"
#include "execution/views/view_log_reader.h"

// A batch is the output of the read program and the argument of the write program: the members of
// Progress, then, unless there is nothing to write, the new header, the keys of the merged changes
// and pairs of a key and a value. An empty value stands for a deletion. A deferred batch has
// `has_more` and nothing to write.

namespace twinleaf::execution {
namespace {

constexpr uint64_t kMaxBatchEntryCount = 4096;
// A batch with increments must also read the rest of the log, so it may be this much larger.
constexpr uint64_t kIncrementBatchFactor = 8;
constexpr uint64_t kMaxBatchRowCount = 32 << 10;
constexpr size_t kMaxBatchMemorySize = size_t{1} << 20;
// Of the stored groups that a batch rewrites. Each has a sample row, which can be large.
constexpr size_t kMaxBatchStoredSize = size_t{2} << 20;
// Of a batch once it has the rows of its increments.
constexpr size_t kMaxResolvedSize = size_t{16} << 20;
// Of the delta and its stored groups. See ViewMerger::LargeBatch.
constexpr size_t kMinLargeBatchSize = kMaxBatchMemorySize + kMaxBatchStoredSize + (size_t{1} << 20);
// The delta, the output and the message of a batch.
constexpr size_t kBatchCopyCount = 3;

enum class Role : uint8_t { kRead, kWrite, kStatus };

// The arguments are `can_build` and, only from cluster_version::kSafetyFixes on, whether to discard
// the groups and whether to defer a large batch. The presence of the second allows the stored forms
// of that version.
class MergeReadProgram final : public access::LoadedProgram {
 public:
  explicit MergeReadProgram(plan::ViewDefinition definition) : definition_(std::move(definition)) {}

  Status Run(access::ProgramContext& context) const override {
    TL_ASSIGN_OR_RETURN(const ViewHeader header,
                        ViewHeader::Read(context.GetPartition(0), definition_.view()));
    ByteReader arguments(context.GetSharedArguments());
    const bool can_build = arguments.ReadBool();
    const bool has_safety_fixes = !arguments.empty();
    if (has_safety_fixes && arguments.ReadBool()) {
      WriteRestart(header, &context.GetOutput());
      return OkStatus();
    }
    const BatchOptions options{
        .can_build = can_build,
        .version = has_safety_fixes ? cluster_version::kSafetyFixes : cluster_version::kBaseline,
        .defers_large_batch = !arguments.empty() && arguments.ReadBool()};
    for (uint64_t max_entry_count = UINT64_MAX;;) {
      TL_ASSIGN_OR_RETURN(const bool has_batch,
                          TryWriteBatch(header, options, max_entry_count, context));
      if (has_batch) return OkStatus();
    }
  }

 private:
  struct BatchOptions {
    bool can_build = false;
    ClusterVersion version = cluster_version::kBaseline;
    bool defers_large_batch = false;
  };

  // Returns false, without output, if the batch is too large, and then lowers `max_entry_count`.
  StatusOr<bool> TryWriteBatch(const ViewHeader& old_header, const BatchOptions& options,
                               uint64_t& max_entry_count, access::ProgramContext& context) const {
    ViewHeader header = old_header;
    ProgramEvaluationHost host(context);
    ViewDelta delta(definition_, context.GetPartition(0), host);
    delta.PrepareWrites(options.version);
    ViewLogReader log(old_header, delta);
    ViewMerger::Progress progress;
    const std::string change_prefix = MakeViewPrefix(definition_.view(), ViewSection::kChanges);
    std::string change_keys;
    std::string deletions;
    bool waits_for_load = false;
    const auto should_read = [&](std::string_view key) {
      const uint64_t factor = log.HasUnresolvedIncrements() ? kIncrementBatchFactor : 1;
      if (progress.entry_count >= std::min(max_entry_count, factor * kMaxBatchEntryCount) ||
          log.GetMemorySize() - delta.stored_size() > factor * kMaxBatchMemorySize ||
          delta.memory_size() > kMaxBatchMemorySize || delta.stored_size() > kMaxBatchStoredSize) {
        return false;
      }
      const bool is_change = key.starts_with(change_prefix);
      // Until the load's lock is removed, a replica may not have ingested the entry yet.
      waits_for_load = !is_change && definition_.table->lock.has_value();
      if (waits_for_load) return false;
      ++progress.entry_count;
      if (is_change) {
        ByteWriter(&change_keys).WriteString(key);
      } else {
        AppendWrite(key, "", &deletions);
        header.first_loaded_key.assign(key).push_back('\0');
      }
      return true;
    };
    TL_ASSIGN_OR_RETURN(const bool has_all_entries, log.ReadEntries(should_read));
    TL_ASSIGN_OR_RETURN(
        const bool is_resolved,
        log.ResolveIncrements(progress.entry_count > 1 ? kMaxResolvedSize : SIZE_MAX));
    if (!is_resolved) {
      max_entry_count = std::max<uint64_t>(progress.entry_count / 4, 1);
      return false;
    }
    // The rows have the changes of all visible entries, so none of those may remain.
    const bool builds = !header.is_complete && has_all_entries && options.can_build;
    if (builds) {
      TL_ASSIGN_OR_RETURN(const bool has_old_groups, DeleteOldGroups(header, delta, &deletions));
      if (!has_old_groups) {
        TL_ASSIGN_OR_RETURN(progress.row_count, AddNextRows(header, delta));
      }
    }
    if (options.defers_large_batch &&
        delta.memory_size() + delta.stored_size() > kMinLargeBatchSize) {
      WriteProgress({.has_more = true}, &context.GetOutput());
      return true;
    }
    // Only a very large row takes a batch beyond this size.
    MemoryReservation memory;
    if (const size_t size = log.GetMemorySize() * kBatchCopyCount;
        log.GetMemorySize() > kMaxResolvedSize && !memory.TryResize(size)) {
      return MakeMemoryError("Merging one row into a materialized view", size);
    }

    progress.has_more = (!has_all_entries && !waits_for_load) || (builds && !header.is_complete);
    WriteProgress(progress, &context.GetOutput());
    if (progress.entry_count == 0 && !builds) return true;
    WriteHeader(header, change_keys, &context.GetOutput());
    context.GetOutput() += deletions;
    TL_RETURN_IF_ERROR(delta.VisitWrites([&](std::string_view key, std::string_view value) {
      AppendWrite(key, value, &context.GetOutput());
      return context.FlushOutputIfFull();
    }));
    return true;
  }

  // Outputs a batch after which the groups cover no row. DeleteOldGroups() then removes them.
  static void WriteRestart(ViewHeader header, std::string* output) {
    WriteProgress({}, output);
    header.is_complete = false;
    header.next_row_key.clear();
    WriteHeader(header, /*change_keys=*/"", output);
  }

  static void WriteProgress(const ViewMerger::Progress& progress, std::string* output) {
    ByteWriter writer(output);
    writer.WriteVarint(progress.entry_count);
    writer.WriteVarint(progress.row_count);
    writer.WriteBool(progress.has_more);
  }

  static void WriteHeader(ViewHeader header, std::string_view change_keys, std::string* output) {
    ++header.merge_count;
    ByteWriter writer(output);
    writer.WriteString(header.Encode());
    writer.WriteString(change_keys);
  }

  // Before the first row of a build, adds the deletions of some of the groups and value counts that
  // a restart has left. Returns whether there are any.
  StatusOr<bool> DeleteOldGroups(const ViewHeader& header, const ViewDelta& delta,
                                 std::string* deletions) const {
    if (!header.next_row_key.empty()) return false;
    const std::unique_ptr<Cursor> cursor =
        delta.partition().Scan({MakeViewPrefix(definition_.view(), ViewSection::kGroups),
                                MakeViewPrefix(definition_.view(), ViewSection::kLoadedRows)},
                               ScanDirection::kForward);
    const size_t old_size = deletions->size();
    while (deletions->size() - old_size < kMaxBatchMemorySize && cursor->Next())
      AppendWrite(cursor->key(), "", deletions);
    TL_RETURN_IF_ERROR(cursor->status());
    return deletions->size() != old_size;
  }

  static void AppendWrite(std::string_view key, std::string_view value, std::string* writes) {
    ByteWriter writer(writes);
    writer.WriteString(key);
    writer.WriteString(value);
  }

  // Advances the build in `header`. Returns the number of rows.
  StatusOr<uint64_t> AddNextRows(ViewHeader& header, ViewDelta& delta) const {
    const catalog::Table& table = *definition_.table;
    const EntryDecoder decoder = MakeInputDecoder(table, definition_.view());
    KeyRange range = MakePrefixRange(MakeKeyPrefix(table.GetPrimaryIndex().id));
    range.begin = std::max(range.begin, header.next_row_key);
    const std::unique_ptr<Cursor> cursor = delta.partition().Scan(range, ScanDirection::kForward);
    Row row(definition_.view().input_column_ids.size());
    const size_t max_memory_size = delta.memory_size() + kMaxBatchMemorySize;
    const size_t max_stored_size = delta.stored_size() + kMaxBatchStoredSize;
    uint64_t row_count = 0;
    for (; cursor->Next(); ++row_count) {
      if (row_count == kMaxBatchRowCount || delta.memory_size() > max_memory_size ||
          delta.stored_size() > max_stored_size) {
        header.next_row_key = cursor->key();
        return row_count;
      }
      TL_RETURN_IF_ERROR(decoder.Decode(cursor->value(), row));
      TL_RETURN_IF_ERROR(delta.AddRow(row, 1));
    }
    TL_RETURN_IF_ERROR(cursor->status());
    header.next_row_key.clear();
    header.is_complete = true;
    return row_count;
  }

  const plan::ViewDefinition definition_;
};

// Outputs a byte if it has applied the batch, and nothing if another batch has overtaken that.
class MergeWriteProgram final : public access::LoadedProgram {
 public:
  explicit MergeWriteProgram(catalog::MaterializedView view) : view_(std::move(view)) {}

  bool ChangesVisibleRows() const override { return false; }

  Status Run(access::ProgramContext& context) const override {
    access::PartitionAccess& partition = context.GetPartition(0);
    ByteReader batch(context.GetSharedArguments());
    TL_ASSIGN_OR_RETURN(ViewHeader header, ViewHeader::Decode(batch.ReadString()));
    const std::string header_key = MakeViewPrefix(view_, ViewSection::kHeader);
    TL_RETURN_IF_ERROR(
        partition.Lock(header_key, access::LockMode::kExclusive, access::LockWait::kWait));
    TL_ASSIGN_OR_RETURN(const ViewHeader stored_header, ViewHeader::Read(partition, view_));
    if (stored_header.merge_count + 1 != header.merge_count) return OkStatus();

    std::vector<std::string_view> merged_keys;
    for (ByteReader keys(batch.ReadString()); !keys.empty();) {
      TL_RETURN_IF_ERROR(partition.Delete(merged_keys.emplace_back(keys.ReadString())));
    }
    if (!merged_keys.empty()) TL_RETURN_IF_ERROR(AdvanceLogStart(partition, merged_keys, header));
    // A build adds the groups of further rows, so it must not take the reserve of the disk.
    bool needs_space = !stored_header.is_complete &&
                       (header.is_complete || header.next_row_key > stored_header.next_row_key);
    while (!batch.empty()) {
      const std::string_view key = batch.ReadString();
      const std::string_view value = batch.ReadString();
      if (!value.empty() && std::exchange(needs_space, false))
        TL_RETURN_IF_ERROR(CheckDiskSpace(partition));
      TL_RETURN_IF_ERROR(value.empty() ? partition.Delete(key) : partition.Put(key, value));
    }
    if (!batch.ok()) return MakeMalformedError("merge of a materialized view");
    context.GetOutput().push_back(1);
    return partition.Put(header_key, header.Encode());
  }

 private:
  // Moves the start of the log over the deleted entries `merged_keys`, but not beyond an entry that
  // stays or that an open transaction has locked.
  Status AdvanceLogStart(access::PartitionAccess& partition,
                         std::span<const std::string_view> merged_keys, ViewHeader& header) const {
    const std::string prefix = MakeViewPrefix(view_, ViewSection::kChanges);
    const uint64_t now = partition.CreateTimestamp();
    const std::string limit = MakeLogKey(prefix, now - std::min(now, kMaxLogLockDelay));
    const access::RangeLock lock{access::LockMode::kShared, access::LockWait::kNoWait};
    for (const size_t index : {merged_keys.size() - 1, merged_keys.size() / 2, size_t{0}}) {
      const KeyRange range{std::max(prefix, header.first_change_key),
                           std::min(limit, std::string(merged_keys[index]))};
      if (range.begin >= range.end) break;
      const std::unique_ptr<Cursor> cursor =
          partition.ScanAndLock(range, ScanDirection::kForward, lock);
      const bool has_entry = cursor->Next();
      if (HasErrorCode(cursor->status(), errors::kLockNotAvailable)) continue;
      header.first_change_key = has_entry ? cursor->key() : std::string_view(range.end);
      return cursor->status();
    }
    return OkStatus();
  }

  const catalog::MaterializedView view_;
};

// Outputs the members of ViewStatus for each partition.
class StatusProgram final : public access::LoadedProgram {
 public:
  explicit StatusProgram(catalog::MaterializedView view) : view_(std::move(view)) {}

  Status Run(access::ProgramContext& context) const override {
    ByteWriter output(&context.GetOutput());
    for (size_t index = 0; index < context.GetPartitionCount(); ++index) {
      access::PartitionAccess& partition = context.GetPartition(index);
      TL_ASSIGN_OR_RETURN(const ViewHeader header, ViewHeader::Read(partition, view_));
      uint64_t entry_count = 0;
      for (const KeyRange& range : GetLogRanges(view_, header)) {
        const std::unique_ptr<Cursor> cursor = partition.Scan(range, ScanDirection::kForward);
        while (cursor->Next()) ++entry_count;
        TL_RETURN_IF_ERROR(cursor->status());
      }
      output.WriteVarint(header.is_complete ? 1 : 0);
      output.WriteVarint(entry_count);
    }
    return OkStatus();
  }

 private:
  const catalog::MaterializedView view_;
};

ProgramPointer MakeProgram(const plan::ViewDefinition& definition, Role role) {
  const auto kind =
      role == Role::kWrite ? access::Program::Kind::kWrite : access::Program::Kind::kScan;
  const catalog::Table& table = *definition.table;
  std::string code = MakeProgramHeader(ProgramKind::kViewMerge);
  ByteWriter writer(&code);
  writer.WriteFixed(role);
  writer.WriteString(catalog::EncodeTable(table));
  writer.WriteRaw(EncodeViewDefinition(definition));
  return std::make_shared<access::Program>(
      kind, std::vector<access::TableVersion>{{table.id, table.version}}, std::move(code));
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadViewMergeProgram(ByteReader& reader) {
  const auto role = reader.ReadFixed<Role>();
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.ReadString()));
  TL_ASSIGN_OR_RETURN(plan::ViewDefinition definition,
                      DecodeViewDefinition(reader.remaining(), std::move(table)));
  if (role == Role::kStatus) return std::make_shared<StatusProgram>(definition.view());
  if (role == Role::kWrite) return std::make_shared<MergeWriteProgram>(definition.view());
  return std::make_shared<MergeReadProgram>(std::move(definition));
}

ViewMerger::ViewMerger(const plan::ViewDefinition& definition)
    : read_program_(MakeProgram(definition, Role::kRead)),
      write_program_(MakeProgram(definition, Role::kWrite)) {}

StatusOr<ViewMerger::Progress> ViewMerger::RunBatch(access::DataClient& client,
                                                    PartitionId partition, bool can_build,
                                                    ClusterVersion version,
                                                    LargeBatch large_batch) const {
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteBool(can_build);
  if (version >= cluster_version::kSafetyFixes) {
    writer.WriteBool(false);
    writer.WriteBool(large_batch == LargeBatch::kDefer);
  }
  return CallPrograms(client, partition, arguments);
}

Status ViewMerger::RestartBuild(access::DataClient& client, PartitionId partition) const {
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteBool(false);
  writer.WriteBool(true);
  return CallPrograms(client, partition, arguments).status();
}

StatusOr<ViewMerger::Progress> ViewMerger::CallPrograms(access::DataClient& client,
                                                        PartitionId partition,
                                                        std::string_view arguments) const {
  TL_ASSIGN_OR_RETURN(const std::string batch,
                      CallPartition(client, read_program_, partition, arguments));
  ByteReader reader(batch);
  const Progress progress{reader.ReadVarint(), reader.ReadVarint(), reader.ReadBool()};
  if (!reader.ok()) return MakeMalformedError("merge of a materialized view");
  if (reader.empty())
    return Progress{.has_more = progress.has_more, .is_deferred = progress.has_more};
  TL_ASSIGN_OR_RETURN(const std::string output,
                      CallPartition(client, write_program_, partition, reader.remaining()));
  return output.empty() ? Progress{.has_more = true} : progress;
}

StatusOr<ViewStatus> ReadViewStatus(access::DataClient& client,
                                    const plan::ViewDefinition& definition) {
  std::vector<access::Target> targets(client.GetPartitionCount());
  for (PartitionId id = 0; id < targets.size(); ++id) targets[id].partition = id;
  TL_ASSIGN_OR_RETURN(const std::string output,
                      CallTargets(client, MakeProgram(definition, Role::kStatus), targets, ""));
  ViewStatus status;
  for (ByteReader reader(output); !reader.empty();) {
    status.built_partition_count += reader.ReadVarint();
    status.unmerged_entry_count += reader.ReadVarint();
  }
  return status;
}

}  // namespace twinleaf::execution
