#include "binlog/transaction_reader.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "access/key_class.h"
#include "base/errors.h"
#include "binlog/change_source.h"
#include "binlog/large_values.h"
#include "binlog/row_events.h"
#include "binlog/schema_history.h"
#include "binlog/schema_statements.h"
#include "catalog/entry_format.h"
#include "storage/write_batch.h"
#include "topology/change_log_state.h"

namespace twinleaf::binlog {
namespace {

using storage::Mutation;
using transaction::MergedChange;
using transaction::PartitionChange;
using StoredRow = std::optional<std::string_view>;

constexpr size_t kMaxLoadTransactionSize = size_t{4} << 20;

struct EntryChange {
  PartitionId partition = 0;
  std::string_view key;
  StoredRow new_value;
  std::optional<StoredRow> old_value;  // Empty if the log has no before-image.
};

StoredRow GetValue(const Mutation& mutation) {
  return mutation.kind == Mutation::Kind::kPut ? StoredRow(mutation.value) : std::nullopt;
}

bool IsUnlogged(const PartitionChange& change) {
  return std::ranges::count(change.tables, access::kUnloggedCommitId,
                            &access::TableVersion::table_id) != 0;
}

// Follows the before-images of one change along the keys of its rows.
class BeforeImageReader {
 public:
  explicit BeforeImageReader(const spill::ChunkBuffer* chunks) : chunks_(chunks) {}

  // Sets `entry.old_value` if the next image has its key. It is valid until the next call.
  Status SetOldValue(EntryChange& entry) {
    while (image_index_ == images_.size() && chunk_index_ < chunks_->GetChunkCount()) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk,
                          chunks_->ReadChunk(chunk_index_++, &storage_));
      images_.clear();
      image_index_ = 0;
      storage::VisitMutations(chunk, [this](const Mutation& image) { images_.push_back(image); });
    }
    if (image_index_ < images_.size() && images_[image_index_].key == entry.key) {
      entry.old_value.emplace(GetValue(images_[image_index_++]));
    }
    return OkStatus();
  }

 private:
  const spill::ChunkBuffer* chunks_;
  size_t chunk_index_ = 0;
  std::string storage_;
  absl::InlinedVector<Mutation, 8> images_;  // Of the chunk before `chunk_index_`.
  size_t image_index_ = 0;
};

Status VisitEntries(const MergedChange& commit,
                    absl::FunctionRef<Status(const EntryChange&)> visit) {
  std::string chunk_storage;
  for (const PartitionChange& change : commit.partitions) {
    BeforeImageReader images(&change.batches.before_images);
    for (size_t i = 0; i < change.batches.rows.GetChunkCount(); ++i) {
      TL_ASSIGN_OR_RETURN(const std::string_view chunk,
                          change.batches.rows.ReadChunk(i, &chunk_storage));
      Status status;
      storage::VisitMutations(chunk, [&](const Mutation& mutation) {
        EntryChange entry{change.partition, mutation.key, GetValue(mutation)};
        if (status.ok()) status = images.SetOldValue(entry);
        if (status.ok()) status = visit(entry);
      });
      TL_RETURN_IF_ERROR(status);
    }
  }
  return OkStatus();
}

class SingleEntryCursor final : public Cursor {
 public:
  SingleEntryCursor(std::string_view key, std::string_view value) {
    key_ = key;
    value_ = value;
  }

  bool Next() override { return !std::exchange(has_started_, true); }

 private:
  bool has_started_ = false;
};

// Some tables, by the storage ids of their rows.
class TableSet {
 public:
  // `version` is that of the last schema change.
  explicit TableSet(ClusterVersion version) : version_(version) {}

  // See TableEncoder for `required_position`.
  void AddTable(const catalog::TablePointer& table,
                std::optional<uint32_t> required_position = std::nullopt) {
    tables_[table->GetPrimaryIndex().id] = {table, required_position};
  }

  // Returns null unless `key` is that of a row. Only one copy of a reference table counts.
  const TableEncoder* FindEncoder(PartitionId partition, std::string_view key) {
    const auto entry = tables_.find(access::GetStorageId(key));
    if (entry == tables_.end()) return nullptr;
    auto& [table, required_position, encoder] = entry->second;
    if (table->is_reference && partition != 0) return nullptr;
    if (encoder == nullptr)
      encoder = std::make_unique<TableEncoder>(table, required_position, version_);
    return encoder.get();
  }

 private:
  struct Entry {
    catalog::TablePointer table;
    std::optional<uint32_t> required_position;
    std::unique_ptr<TableEncoder> encoder;
  };

  ClusterVersion version_;
  absl::flat_hash_map<catalog::StorageId, Entry> tables_;
};

class TransactionReader {
 public:
  TransactionReader(const ReaderContext& context, const Stream& stream, TransactionVisitor& visitor)
      : context_(context), stream_(stream), visitor_(visitor), schema_(context) {}

  Status Read(const ResumePoint& start, Timestamp end_timestamp) {
    TL_RETURN_IF_ERROR(schema_.Open(start.schema_sequence_number));
    IndexTables();
    skipped_transaction_count_ = start.transaction_count;
    return ReadCommits(
        context_, stream_, start.timestamp, end_timestamp,
        [this](const MergedChange& commit) { return AddCommit(commit); },
        [this](Timestamp timestamp) {
          large_values_.ReleaseBefore(timestamp + 1);
          if (skipped_transaction_count_ > 0) return OkStatus();
          return visitor_.VisitProgress({timestamp, schema_.sequence_number()});
        },
        &large_values_);
  }

 private:
  catalog::TablePointer FindLoggedTable(const catalog::Catalog& catalog, TableId id) const {
    return FindVisibleTable(catalog, id, schema_.GetClusterVersion());
  }

  void IndexTables() {
    tables_ = TableSet(schema_.GetClusterVersion());
    for (const auto& [id, table] : schema_.catalog()->tables()) {
      if (FindLoggedTable(*schema_.catalog(), id) != nullptr) tables_.AddTable(table);
    }
  }

  Status AddCommit(const MergedChange& commit) {
    if (std::exchange(timestamp_, commit.timestamp) != commit.timestamp) {
      point_ = {timestamp_ - 1, schema_.sequence_number()};
    }
    if (std::ranges::any_of(commit.partitions, IsUnlogged)) return OkStatus();
    std::optional<access::LoadId> load_id;
    TL_RETURN_IF_ERROR(VisitEntries(commit, [&](const EntryChange& entry) {
      if (entry.new_value && entry.key.starts_with(topology::kSchemaChangePrefix)) {
        return AddSchemaChange(*entry.new_value);
      }
      if (CommitsLoad(entry)) load_id = access::GetStorageId(entry.key);
      return AddRow(tables_, entry);
    }));
    TL_RETURN_IF_ERROR(EmitRows());
    return load_id ? EmitLoad(*load_id) : OkStatus();
  }

  // Lets other fibers run in the middle of a large transaction.
  Status CountStep() {
    constexpr uint32_t kStepsPerInterruptCheck = 64;
    return ++step_count_ % kStepsPerInterruptCheck == 0 ? context_.check_interrupt() : OkStatus();
  }

  Status AddRow(TableSet& tables, const EntryChange& entry) {
    TL_RETURN_IF_ERROR(CountStep());
    const TableEncoder* encoder = tables.FindEncoder(entry.partition, entry.key);
    if (encoder == nullptr) return OkStatus();
    if (!entry.old_value) {
      return MakeError(errors::kBinaryLogUnreadable,
                       "The log of partition {} lacks the old value of a row of table '{}'",
                       entry.partition, encoder->table().name);
    }
    return rows_.AddChange(*encoder, *entry.old_value, entry.new_value);
  }

  Status EmitRows() {
    return rows_.TakeEvents(timestamp_, [this](const TransactionEvents& events) {
      const auto visit_events = [&](EventVisitor visit) {
        return events.visit_events([&](const Event& event) {
          TL_RETURN_IF_ERROR(CountStep());
          return visit(event);
        });
      };
      return EmitTransaction({.size = events.size, .visit_events = visit_events});
    });
  }

  Status EmitStatement(const Event& event) {
    const auto visit_events = [&](EventVisitor visit) { return visit(event); };
    return EmitTransaction({/*is_statement=*/true, event.GetSize(), visit_events});
  }

  Status EmitTransaction(const TransactionEvents& events) {
    const ResumePoint start = point_;
    ++point_.transaction_count;
    if (skipped_transaction_count_ == 0)
      return visitor_.VisitTransaction(timestamp_, start, events);
    --skipped_transaction_count_;
    return OkStatus();
  }

  Status AddSchemaChange(std::string_view stored_attempt) {
    TL_ASSIGN_OR_RETURN(const auto attempt,
                        catalog::ParseEntry<topology::SchemaChange>(stored_attempt));
    const catalog::CatalogPointer old_catalog = schema_.catalog();
    TL_RETURN_IF_ERROR(schema_.ApplyAttempt(attempt));
    if (schema_.catalog() == old_catalog) return OkStatus();
    IndexTables();
    if (attempt.is_unlogged()) return OkStatus();
    for (const auto& [database, text, settings] :
         DescribeSchemaChange(*old_catalog, *schema_.catalog(), schema_.GetClusterVersion())) {
      TL_RETURN_IF_ERROR(EmitStatement(MakeQueryEvent(database, text, settings)));
    }
    TL_RETURN_IF_ERROR(EmitNumberedRows(*old_catalog));
    // RESTORE fills its tables before it publishes them.
    TableSet published_tables(schema_.GetClusterVersion());
    std::optional<TableId> first_id;
    for (const auto& [id, old_table] : old_catalog->tables()) {
      const catalog::TablePointer table = FindLoggedTable(*schema_.catalog(), id);
      if (table == nullptr || FindLoggedTable(*old_catalog, id) != nullptr) continue;
      published_tables.AddTable(table);
      first_id = first_id.value_or(id);
    }
    if (!first_id) return OkStatus();
    return EmitEarlierRows(*first_id, {std::string(1, access::kLoadKeyPrefix), ""},
                           published_tables,
                           /*includes_commits=*/true);
  }

  // A job that numbers rows writes each of them, after it has allocated the column's sequence.
  Status EmitNumberedRows(const catalog::Catalog& old_catalog) {
    for (const auto& [id, old_table] : old_catalog.tables()) {
      const catalog::TablePointer table = FindLoggedTable(*schema_.catalog(), id);
      if (table == nullptr || table == old_table) continue;
      const std::optional<uint32_t> position = FindNumberedColumn(*old_table, *table);
      if (!position) continue;
      TableSet numbered_table(schema_.GetClusterVersion());
      numbered_table.AddTable(table, position);
      const catalog::Column& hidden_column =
          old_table->columns[*old_table->FindColumnById(table->columns[*position].id)];
      TL_RETURN_IF_ERROR(EmitEarlierRows(hidden_column.sequence_id,
                                         {std::string(1, access::kLoadKeyPrefix), ""},
                                         numbered_table, /*includes_commits=*/true));
    }
    return OkStatus();
  }

  // See ddl/load/load_commit.h.
  bool CommitsLoad(const EntryChange& entry) const {
    if (entry.key.size() != access::kIndexPrefixSize || !entry.new_value ||
        entry.old_value.value_or(std::nullopt).has_value()) {
      return false;
    }
    ByteReader outcome(*entry.new_value);
    return std::ranges::any_of(schema_.catalog()->table_locks(),
                               [&](const catalog::TableLock& lock) {
                                 return lock.is_load &&
                                        lock.storage_id == access::GetStorageId(entry.key);
                               }) &&
           ReadStatus(outcome).ok();
  }

  Status EmitLoad(access::LoadId id) {
    return EmitEarlierRows(id, access::GetBlockRange(id), tables_, /*includes_commits=*/false);
  }

  // Reads the logs again from the allocation of `first_id`, and emits the rows of `tables` that the
  // blocks in `block_range` have. So no reader holds a load that it does not know to be committed.
  Status EmitEarlierRows(uint32_t first_id, const KeyRange& block_range, TableSet& tables,
                         bool includes_commits) {
    TL_ASSIGN_OR_RETURN(const topology::SchemaChange allocation, schema_.FindAllocation(first_id));
    if (allocation.is_unlogged()) return OkStatus();
    // A block is stored again if the outcome of its transaction was unknown.
    absl::flat_hash_set<std::pair<PartitionId, std::string>> seen_blocks;
    const auto add_entry = [&](const EntryChange& entry) {
      if (!block_range.Contains(entry.key))
        return includes_commits ? AddRow(tables, entry) : OkStatus();
      const std::string_view block = entry.new_value.value_or("");
      if (block.empty() || !seen_blocks.emplace(entry.partition, entry.key).second)
        return OkStatus();
      access::RunMerger rows(std::make_unique<SingleEntryCursor>(entry.key, block));
      while (rows.Next()) {
        TL_RETURN_IF_ERROR(AddRow(
            tables, {entry.partition, rows.key(), rows.value(), std::make_optional(StoredRow())}));
      }
      return rows.status();
    };
    TL_RETURN_IF_ERROR(ReadCommits(
        context_, stream_, allocation.start_timestamp(), timestamp_,
        [&](const MergedChange& commit) {
          // Only insertions can share a transaction, because it changes each row at most once.
          if (includes_commits && TouchesTables(commit, tables)) {
            TL_RETURN_IF_ERROR(EmitRows());
          }
          if (rows_.size() == 0) large_values_.ReleaseBefore(commit.timestamp);
          TL_RETURN_IF_ERROR(VisitEntries(commit, add_entry));
          return rows_.size() < kMaxLoadTransactionSize ? OkStatus() : EmitRows();
        },
        [](Timestamp) { return OkStatus(); }, &large_values_));
    return EmitRows();
  }

  static bool TouchesTables(const MergedChange& commit, TableSet& tables) {
    bool has_row = false;
    VisitEntries(commit, [&](const EntryChange& entry) {
      has_row |= tables.FindEncoder(entry.partition, entry.key) != nullptr;
      return OkStatus();
    }).IgnoreError();
    return has_row;
  }

  const ReaderContext& context_;
  const Stream& stream_;
  TransactionVisitor& visitor_;
  SchemaHistory schema_;
  TableSet tables_{schema_.GetClusterVersion()};
  spill::ChunkSpiller spiller_ = context_.CreateSpiller();
  LargeValueStore large_values_{context_};
  RowEventBuilder rows_{&spiller_, &large_values_};
  Timestamp timestamp_ = 0;                 // Of the current commit.
  ResumePoint point_;                       // Before the next transaction of that commit.
  uint64_t skipped_transaction_count_ = 0;  // Those that remain to be skipped.
  uint32_t step_count_ = 0;
};

}  // namespace

Status ReadTransactions(const ReaderContext& context, const Stream& stream,
                        const ResumePoint& start, Timestamp end_timestamp,
                        TransactionVisitor& visitor) {
  return TransactionReader(context, stream, visitor).Read(start, end_timestamp);
}

}  // namespace twinleaf::binlog
