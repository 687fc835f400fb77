#include "execution/maintenance/schema_change.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "execution/evaluation_host.h"
#include "execution/fragment/program_kinds.h"
#include "execution/frame.h"
#include "execution/malformed_error.h"
#include "execution/recovery/move_record.h"
#include "execution/sequences/sequence_allocators.h"
#include "execution/statement.h"
#include "execution/write/row_writer.h"
#include "execution/write/write_graph.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kMaxBatchSize = size_t{1} << 20;
// What each full-text entry adds to the size of a batch, beside its row's key. A batch then has at
// most a few thousand entries, whose commit the holders of its rows wait for.
constexpr size_t kFulltextEntryCost = 256;
constexpr size_t kMinBytesPerWord = 4;  // With its separator.
// Clients wait for the locks of a batch, so it gives up soon. With such a short lock wait it is
// also the one that ends a deadlock.
constexpr access::StatementOptions kRowBatchOptions{
    .timeout = std::chrono::milliseconds(300), .lock_wait_timeout = std::chrono::milliseconds(30)};
constexpr Duration kMaxLockWaitTimeout = std::chrono::milliseconds(120);

// The keys of a batch: those in `listed_keys`, or else those of `range`. With a `log_prefix`, the
// latter come from that change log.
class KeySource {
 public:
  KeySource(access::PartitionAccess& partition, const KeyRange& range,
            const std::string& log_prefix, std::string_view listed_keys)
      : listed_keys_(listed_keys), prefix_size_(log_prefix.size()) {
    if (!listed_keys.empty()) return;
    cursor_ =
        partition.Scan({log_prefix + range.begin, log_prefix + range.end}, ScanDirection::kForward);
  }

  bool Next() {
    if (is_list() ? listed_keys_.empty() : !cursor_->Next()) return false;
    key_ = is_list() ? listed_keys_.ReadString() : cursor_->key().substr(prefix_size_);
    return true;
  }

  bool is_list() const { return cursor_ == nullptr; }
  std::string_view key() const { return key_; }
  Status status() const { return is_list() ? OkStatus() : cursor_->status(); }

 private:
  ByteReader listed_keys_;
  size_t prefix_size_;
  std::unique_ptr<Cursor> cursor_;
  std::string_view key_;
};

// Locks the next rows of a partition. It adds their entries to a local index if the code names one,
// and otherwise outputs them. The last output record is the row count and the next key.
class RowBatchProgram : public access::LoadedProgram {
 public:
  RowBatchProgram(catalog::TablePointer table, size_t local_index)
      : writer_(std::move(table)),
        local_index_(local_index),
        has_fulltext_index_(std::ranges::any_of(
            writer_.codecs(), [](const IndexCodec& codec) { return codec.index().is_fulltext; })) {}

  Status Run(access::ProgramContext& context) const override {
    ByteReader arguments(context.GetSharedArguments());
    const uint64_t max_row_count = arguments.ReadVarint();
    const auto mode =
        arguments.ReadBool() ? access::LockMode::kExclusive : access::LockMode::kShared;
    KeyRange range = MakePrefixRange(writer_.codecs().front().key_prefix());
    range.begin = std::max<std::string_view>(range.begin, arguments.ReadString());

    access::PartitionAccess& partition = context.GetPartition(0);
    const bool adds_data = arguments.ReadBool();
    ProgramEvaluationHost host(context);
    LocalEntryWriter entries(partition, /*partition_count=*/1);
    entries.set_host(&host);
    const std::string log_prefix(arguments.ReadString());
    KeySource keys(partition, range, log_prefix, arguments.remaining());
    uint64_t row_count = 0;
    size_t batch_size = 0;
    std::string value;
    Row row;
    bool holds_locks = false;
    bool has_more = keys.Next();
    if (has_more && adds_data) TL_RETURN_IF_ERROR(CheckDiskSpace(partition));
    for (; has_more && row_count < max_row_count && batch_size < kMaxBatchSize;
         has_more = keys.Next()) {
      if (!range.Contains(keys.key())) return MakeMalformedError("key of a row batch");
      // A batch that holds locks ends instead of waiting, or it could deadlock with a client.
      const bool waits = !holds_locks && !keys.is_list();
      Status status = partition.Lock(keys.key(), mode,
                                     waits ? access::LockWait::kWait : access::LockWait::kNoWait);
      if (!waits && HasErrorCode(status, errors::kLockNotAvailable)) {
        if (keys.is_list()) continue;
        break;
      }
      TL_RETURN_IF_ERROR(status);
      holds_locks = true;
      TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(keys.key(), &value));
      if (!exists) continue;
      ++row_count;
      batch_size += value.size();
      const bool writes_words =
          has_fulltext_index_ && (adds_data || mode == access::LockMode::kExclusive);
      if (writes_words || local_index_ != 0)
        TL_RETURN_IF_ERROR(writer_.codecs().front().DecodeValue(value, &row));
      if (writes_words)
        batch_size += EstimateWordCount(row, adds_data) * (kFulltextEntryCost + keys.key().size());
      if (local_index_ == 0) {
        ByteWriter writer(&context.GetOutput());
        writer.WriteBool(true);
        writer.WriteString(value);
      } else {
        TL_RETURN_IF_ERROR(
            TableWriter::BackfillEntry(writer_.codecs()[local_index_], row, entries));
      }
      TL_RETURN_IF_ERROR(context.FlushOutputIfFull());
    }
    TL_RETURN_IF_ERROR(keys.status());
    ByteWriter writer(&context.GetOutput());
    writer.WriteBool(false);
    writer.WriteVarint(row_count);
    writer.WriteString(has_more ? keys.key() : "");
    return OkStatus();
  }

 private:
  // Returns a bound for the full-text entries of `row` that the batch can write or delete. With
  // `adds_data`, it fills new columns and indexes, so the public indexes do not change.
  size_t EstimateWordCount(RowView row, bool adds_data) const {
    size_t text_size = 0;
    for (size_t i = 0; i < writer_.codecs().size(); ++i) {
      const catalog::Index& index = writer_.codecs()[i].index();
      if (!index.is_fulltext || (local_index_ != 0 && i != local_index_)) continue;
      if (adds_data && index.state == catalog::SchemaState::kPublic) continue;
      for (const catalog::IndexColumn& part : index.columns) {
        const Value& text = row[part.position];
        if (text.kind() == ValueKind::kString) text_size += text.GetString().size();
      }
    }
    return text_size / kMinBytesPerWord;
  }

  TableWriter writer_;
  size_t local_index_;
  bool has_fulltext_index_;
};

// One batch of a pass over a table.
struct RowBatch {
  const catalog::TablePointer& table;
  uint32_t max_row_count = 0;
  // If nonzero, the leaf fills the index at this position, and returns no rows.
  size_t local_index = 0;
  bool adds_data = false;  // Then it fails on a nearly full disk, which would stop the leaf.
  bool locks_exclusively = false;
  // See KeySource. Listed rows that are locked are skipped.
  catalog::StorageId change_log_id = 0;
  std::span<const std::string> listed_keys = {};
  // The program for the mutations that the visitor makes.
  ProgramPointer mutation_program = MakeMutationProgram({{table->id, table->version}});
  expression::EvaluationHost* host = nullptr;  // For those mutations.
};

using RowVisitor = absl::FunctionRef<Status(const Row&, EntryWriter&)>;

StatusOr<CallResultPointer> StartRowBatch(const RowBatch& batch, std::string_view start_key,
                                          std::span<const access::Target> targets, bool is_last,
                                          CallChannel& channel) {
  std::string code = MakeProgramHeader(ProgramKind::kRowBatch);
  ByteWriter(&code).WriteVarint(batch.local_index);
  code += EncodeTable(*batch.table);
  const auto program = std::make_shared<access::Program>(
      access::Program::Kind::kWrite,
      std::vector<access::TableVersion>{{batch.table->id, batch.table->version}}, std::move(code));
  std::string arguments;
  ByteWriter writer(&arguments);
  writer.WriteVarint(batch.max_row_count);
  writer.WriteBool(batch.locks_exclusively);
  writer.WriteString(start_key);
  writer.WriteBool(batch.adds_data);
  writer.WriteString(batch.change_log_id == 0 ? "" : MakeKeyPrefix(batch.change_log_id));
  for (const std::string& key : batch.listed_keys) {
    if (key >= start_key) writer.WriteString(key);
  }

  return channel.Call(program, arguments, targets, is_last);
}

Status CallRowBatch(const RowBatch& batch, CallChannel& channel, RowVisitor visit,
                    TablePosition& position) {
  const access::Target target{position.partition};
  TL_ASSIGN_OR_RETURN(
      const CallResultPointer result,
      StartRowBatch(batch, position.key, {&target, 1}, batch.local_index != 0, channel));
  const IndexCodec primary(*batch.table, batch.table->GetPrimaryIndex());
  RemoteEntryWriter entries(channel, batch.mutation_program);
  entries.set_host(batch.host);
  Row row;
  TL_RETURN_IF_ERROR(ReadRecords(*result, [&](ByteReader& reader) -> Status {
    if (reader.ReadBool()) {
      TL_RETURN_IF_ERROR(primary.DecodeValue(reader.ReadString(), &row));
      return visit(row, entries);
    }
    position.row_count += reader.ReadVarint();
    position.key = reader.ReadString();
    return OkStatus();
  }));
  return entries.Finish();
}

StatusOr<bool> RunRowBatch(const RowBatch& batch, access::DataClient& client,
                           access::DataSession& session, RowVisitor visit,
                           TablePosition& position) {
  const uint32_t partition_count = client.GetPartitionCount();
  if (position.partition >= partition_count) return false;
  TablePosition next = position;
  // The first copy of a reference table stands for all, except that each has its own index entries.
  if (!batch.table->is_reference || batch.local_index != 0 || position.partition == 0) {
    CallChannel channel(&session, partition_count, MakeBatchOptions(position));
    TL_RETURN_IF_ERROR(channel.Finish(CallRowBatch(batch, channel, visit, next)));
  }
  if (next.key.empty()) ++next.partition;
  position = std::move(next);
  return position.partition < partition_count;
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadRowBatchProgram(ByteReader& reader) {
  const uint64_t local_index = reader.ReadVarint();
  TL_ASSIGN_OR_RETURN(catalog::TablePointer table, catalog::DecodeTable(reader.remaining()));
  if (local_index >= table->indexes.size()) return MakeMalformedError("row batch program");
  return std::make_shared<RowBatchProgram>(std::move(table), local_index);
}

access::StatementOptions MakeBatchOptions(const TablePosition& position) {
  access::StatementOptions options = kRowBatchOptions;
  options.timeout *= 1 << position.timeout_shift;
  options.lock_wait_timeout =
      std::min(options.lock_wait_timeout * (1 << position.timeout_shift), kMaxLockWaitTimeout);
  return options;
}

Status CheckDiskSpace(const access::PartitionAccess& partition) {
  if (!partition.IsDiskNearlyFull()) return OkStatus();
  return MakeError(
      errors::kIo,
      "No space left on device: the schema change does not fit the leaf of partition {}",
      partition.GetPartitionId());
}

KeyRange GetStorageRange(catalog::StorageId id) { return MakePrefixRange(MakeKeyPrefix(id)); }

StatusOr<bool> HasRows(access::DataClient& client, const catalog::TablePointer& table) {
  std::vector<access::Target> targets(client.GetPartitionCount());
  for (PartitionId id = 0; id < targets.size(); ++id) targets[id].partition = id;
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  CallChannel channel(session.get(), targets.size());
  bool has_rows = false;
  TL_RETURN_IF_ERROR(channel.Finish([&]() -> Status {
    // A batch of no rows locks nothing, and returns the first key as the next one.
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        StartRowBatch({table}, "", targets, /*is_last=*/true, channel));
    return ReadRecords(*result, [&](ByteReader& reader) {
      reader.ReadBool();
      reader.ReadVarint();
      has_rows |= !reader.ReadString().empty();
      return OkStatus();
    });
  }()));
  return has_rows;
}

StatusOr<AutoIncrementValue> ReadAutoIncrementValue(access::DataClient& client,
                                                    const catalog::Table& table) {
  const std::optional<uint32_t> position = table.FindAutoIncrementColumn();
  if (!position.has_value()) return AutoIncrementValue{table.auto_increment_start};
  // The read changes nothing, so no fence needs to refuse it.
  catalog::Table unfenced_table = table;
  unfenced_table.version = UINT64_MAX;
  TL_ASSIGN_OR_RETURN(const SequenceAllocators::Summary summary,
                      SequenceAllocators(client, {unfenced_table, *position}).RaiseAll(0));
  return AutoIncrementValue{std::max(table.auto_increment_start, summary.highest),
                            summary.lease_count.has_value()};
}

StatusOr<bool> BackfillIndexBatch(access::DataClient& client, access::DataSession& session,
                                  const catalog::TablePointer& table, const catalog::Index& index,
                                  uint32_t max_row_count, TablePosition& position,
                                  catalog::StorageId change_log_id,
                                  expression::EvaluationHost* host) {
  const size_t index_position =
      std::ranges::find(table->indexes, index.id, &catalog::Index::id) - table->indexes.begin();
  const IndexCodec codec(*table, table->indexes.at(index_position));
  const IndexCodec primary(*table, table->GetPrimaryIndex());
  return RunRowBatch(
      {.table = table,
       .max_row_count = max_row_count,
       .local_index = index.is_global ? 0 : index_position,
       .adds_data = true,
       .change_log_id = change_log_id,
       .host = host},
      client, session,
      [&](const Row& row, EntryWriter& entries) -> Status {
        TL_RETURN_IF_ERROR(TableWriter::BackfillEntry(codec, row, entries));
        return codec.StoresRows() ? RecordCopy(primary, codec, row, entries) : OkStatus();
      },
      position);
}

StatusOr<bool> ValidateForeignKeyBatch(access::DataClient& client, access::DataSession& session,
                                       const catalog::Catalog& catalog,
                                       const catalog::TablePointer& table,
                                       const catalog::ForeignKey& key, uint32_t max_row_count,
                                       TablePosition& position) {
  WriteGraph graph;
  TL_ASSIGN_OR_RETURN(const WritableTable* child,
                      graph.AddTarget({.table = table}, /*changes_rows=*/false, catalog));
  const auto link = std::ranges::find(child->parents, key.name,
                                      [](const ParentLink& parent) { return parent.key->name; });
  if (link == child->parents.end()) {
    return MakeError(errors::kInternal, "Table '{}' does not enforce foreign key '{}'", table->name,
                     key.name);
  }
  return RunRowBatch(
      {.table = table, .max_row_count = max_row_count, .mutation_program = graph.MakeProgram()},
      client, session,
      [&](const Row& row, EntryWriter& entries) {
        return RequireParent(*link, child->writer.codecs().front(), row,
                             ParentCheck::kExistingChild, entries);
      },
      position);
}

StatusOr<bool> ValidateRowBatch(access::DataClient& client, access::DataSession& session,
                                const catalog::TablePointer& table,
                                absl::FunctionRef<Status(RowView)> validate, uint32_t max_row_count,
                                TablePosition& position) {
  return RunRowBatch(
      {table, max_row_count}, client, session,
      [&](const Row& row, EntryWriter& /*entries*/) { return validate(row); }, position);
}

StatusOr<bool> RewriteRowBatch(access::DataClient& client, access::DataSession& session,
                               const catalog::TablePointer& table,
                               absl::FunctionRef<Status(std::span<Value>)> update,
                               uint32_t max_row_count, TablePosition& position,
                               expression::EvaluationHost* host) {
  const TableWriter writer(table);
  return RunRowBatch(
      {.table = table,
       .max_row_count = max_row_count,
       .adds_data = true,
       .locks_exclusively = true,
       .host = host},
      client, session,
      [&](const Row& row, EntryWriter& entries) -> Status {
        Row new_row = row;
        TL_RETURN_IF_ERROR(update(new_row));
        return writer.UpdateRow(row, new_row, entries);
      },
      position);
}

Status DeleteRowBatch(StatementContext& context, const catalog::Catalog& catalog,
                      const plan::WriteTarget& target, std::span<const std::string> keys,
                      const ColumnFilter& filter, TablePosition& position) {
  WriteGraph graph;
  TL_ASSIGN_OR_RETURN(const WritableTable* table,
                      graph.AddTarget(target, /*changes_rows=*/true, catalog));
  const RowBatch batch{.table = target.table,
                       .max_row_count = static_cast<uint32_t>(keys.size()),
                       .locks_exclusively = true,
                       .listed_keys = keys,
                       .mutation_program = graph.MakeProgram()};
  for (const access::TableVersion& used : batch.mutation_program->tables) {
    // These states are brief, and need the cooperation that only statements implement.
    const catalog::TablePointer definition = catalog.FindTable(used.table_id);
    if (definition->lock || definition->pending_cutover != catalog::PendingCutover::kNone) {
      return MakeError(errors::kRetryable, "A job is locking table '{}'", definition->name);
    }
  }
  const FrameLayout layout;
  TablePosition next = position;
  do {
    CallChannel channel(context.session, context.client->GetPartitionCount(),
                        MakeBatchOptions(position));
    Frame frame(layout, context, channel, /*is_single_call=*/false);
    uint64_t deleted_count = 0;
    const auto delete_row = [&](Row row, EntryWriter& entries) -> Status {
      if (table->is_cascade_target) {
        // The action for an earlier row may have changed or deleted this one.
        const Row locator = row;
        TL_ASSIGN_OR_RETURN(const bool exists, table->writer.LockRow(locator, entries, &row));
        if (!exists) return OkStatus();
      }
      if (!filter.Matches(*target.table, row[filter.position])) return OkStatus();
      entries.set_host(frame.evaluation().host);
      RowWriter writer(frame, entries);
      Status status = writer.CheckForeignKeys(*table, row, {});
      if (HasErrorCode(status, errors::kRowIsReferenced)) return OkStatus();
      TL_RETURN_IF_ERROR(status);
      ++deleted_count;
      return writer.WriteRow(*table, row, {});
    };
    TL_RETURN_IF_ERROR(channel.Finish(CallRowBatch(batch, channel, delete_row, next)));
    position.row_count += deleted_count;
  } while (!next.key.empty());
  return OkStatus();
}

}  // namespace twinleaf::execution
