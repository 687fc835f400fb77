#include <algorithm>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/backup/log_replay.h"
#include "ddl/backup/log_summary.h"
#include "ddl/backup/segment_file.h"
#include "ddl/backup/task_attempt.h"
#include "ddl/load/bulk_load.h"
#include "ddl/parallel.h"
#include "execution/sequences/sequence_allocators.h"
#include "execution/table_codec.h"
#include "execution/write/increment_update.h"
#include "types/conversion.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;
using catalog::TablePointer;

// Of the encoded rows that make one run.
constexpr size_t kBatchSize = size_t{2} << 20;
// Each entry can become a block, and a transaction has a limit of keys.
constexpr size_t kMaxBatchEntryCount = 100'000;
// Of the full-text entries of one run. It must not depend on the node.
constexpr size_t kMaxFulltextRunSize = size_t{4} << 20;
constexpr uint64_t kEntriesPerYield = 4096;

bool HasColumnTypes(const Row& row, const Table& table) {
  return std::ranges::equal(row, table.columns,
                            [](const Value& value, const catalog::Column& column) {
                              return value.is_null() || value.kind() == GetValueKind(column.type);
                            });
}

// Stores rows of one hidden table as sorted runs. The same rows always give the same runs, so a
// repeated task overwrites those of an earlier attempt.
class RunStorer {
 public:
  RunStorer(const TaskAttempt& attempt, TablePointer fencing_table, TablePointer table)
      : attempt_(attempt),
        context_(attempt.request.context()),
        client_(*attempt.resources.data_client),
        fencing_table_(std::move(fencing_table)),
        table_(std::move(table)),
        codec_(*table_, table_->GetPrimaryIndex()) {
    const bool keeps_partitions = context_.source_partition_count() == client_.GetPartitionCount();
    for (const catalog::Index& index : table_->indexes) {
      is_scattered_.push_back(!table_->is_reference && &index != &table_->GetPrimaryIndex() &&
                              (index.is_global || !keeps_partitions));
    }
  }

  // Adds a row in the format of the row store.
  Status AddRow(std::string_view value) {
    ByteWriter(&rows_).WriteString(value);
    batch_entry_count_ += table_->indexes.size();
    return rows_.size() < kBatchSize && batch_entry_count_ < kMaxBatchEntryCount ? OkStatus()
                                                                                 : StoreBatch();
  }

  Status Finish() {
    TL_RETURN_IF_ERROR(StoreBatch());
    for (const auto& entry : sequence_maxima_) {
      const auto floor =
          static_cast<uint64_t>(std::min<Int128>(entry.second, execution::kMaxSequenceValue)) + 1;
      TL_RETURN_IF_ERROR(RunWithRetries([&]() -> Status {
        return execution::SequenceAllocators(client_, {*table_, entry.first}).RaiseAllOrFail(floor);
      }));
    }
    return OkStatus();
  }

 private:
  Status MakeMalformedRowError() const {
    return attempt_.files.MakeDamageError(
        fmt::format("table '{}' has a malformed row", table_->name));
  }

  Status StoreBatch() {
    if (rows_.empty()) return OkStatus();
    std::vector<bool> is_local = is_scattered_;
    is_local.flip();
    execution::RunBuilder local_runs(*table_, client_.GetPartitionCount(), is_local);
    execution::RunBuilder scattered_runs(*table_, client_.GetPartitionCount(), is_scattered_);
    StatusOr<uint64_t> row_count;
    io::RunOnWorker(*attempt_.resources.environment.workers,
                    [&] { row_count = FillRuns(local_runs, scattered_runs); });
    TL_RETURN_IF_ERROR(row_count.status());
    TL_RETURN_IF_ERROR(StoreAllRuns(local_runs, /*is_scattered=*/false));
    TL_RETURN_IF_ERROR(StoreAllRuns(scattered_runs, /*is_scattered=*/true));
    attempt_.report.set_row_count(attempt_.report.row_count() + *row_count);
    attempt_.report.set_entry_count(attempt_.report.entry_count() + local_runs.GetEntryCount() +
                                    scattered_runs.GetEntryCount());
    rows_.clear();
    batch_entry_count_ = 0;
    ++batch_count_;
    return OkStatus();
  }

  // On a worker. Returns the number of rows.
  StatusOr<uint64_t> FillRuns(execution::RunBuilder& local_runs,
                              execution::RunBuilder& scattered_runs) {
    const uint64_t task_index = attempt_.request.task().partition();
    uint64_t row_count = 0;
    Row row;
    for (ByteReader reader(rows_); !reader.empty(); ++row_count) {
      if (!codec_.DecodeValue(reader.ReadString(), &row).ok() || !HasColumnTypes(row, *table_)) {
        return MakeMalformedRowError();
      }
      for (uint32_t position = 0; position < row.size(); ++position) {
        if (table_->columns[position].sequence_id == 0) continue;
        // The restore has added this hidden key, because the backup repeats the primary key.
        if (table_->columns[position].is_hidden && row[position].is_null()) {
          row[position] = Value::Uint(1 + task_index + row_key_count_++ * context_.task_count());
        }
        Int128& maximum = sequence_maxima_[position];
        maximum = std::max(maximum, row[position].GetInt128());
      }
      local_runs.AddRow(row);
      scattered_runs.AddRow(row);
    }
    return row_count;
  }

  Status StoreAllRuns(execution::RunBuilder& runs, bool is_scattered) {
    if (context_.splits_fulltext_runs()) runs.set_max_fulltext_size(kMaxFulltextRunSize);
    const uint64_t task_index = attempt_.request.task().partition();
    // Each batch has its own run id, or two blocks that start with a repeated key would replace
    // each other.
    const uint64_t run_index = task_index + batch_count_ * context_.task_count();
    while (true) {
      // The blocks of a run shrink with the number of runs that overlap it in a partition. Rows
      // overlap only those of other tasks, and local entries only those of the same task.
      const uint64_t earlier_run_count =
          task_index +
          (batch_count_ + extra_run_count_) * (is_scattered ? context_.task_count() : 1);
      io::RunOnWorker(*attempt_.resources.environment.workers, [&] {
        runs.Finish(context_.load_id(), {run_index, run_index}, earlier_run_count);
      });
      TL_RETURN_IF_ERROR(
          RunWithRetries([&] { return StoreRuns(attempt_.resources, *fencing_table_, runs); }));
      if (!runs.HasRemainingEntries()) return OkStatus();
      ++extra_run_count_;
      TL_RETURN_IF_ERROR(attempt_.check_cancellation());
    }
  }

  Status RunWithRetries(absl::FunctionRef<Status()> run) const {
    return RetryUntilCancelled(attempt_.check_cancellation, run);
  }

  const TaskAttempt& attempt_;
  const TaskContext& context_;
  access::DataClient& client_;
  const TablePointer fencing_table_;
  const TablePointer table_;
  const execution::IndexCodec codec_;
  // By index: a partition gets its entries from all tasks, and in no order.
  std::vector<bool> is_scattered_;
  std::string rows_;
  size_t batch_entry_count_ = 0;
  uint64_t batch_count_ = 0;
  uint64_t extra_run_count_ = 0;  // Beyond the first runs of each batch.
  uint64_t row_key_count_ = 0;
  std::map<uint32_t, Int128> sequence_maxima_;  // By column position.
};

// Returns a catalog in which the job is still loading. Its table versions are fenced before the
// runs are ingested or deleted, so an attempt that has been given up leaves nothing behind.
StatusOr<catalog::CatalogPointer> WaitForLoadingCatalog(const TaskAttempt& attempt) {
  const uint64_t job_id = attempt.request.context().job_id();
  while (true) {
    TL_RETURN_IF_ERROR(attempt.check_cancellation());
    TL_ASSIGN_OR_RETURN(const SnapshotPointer snapshot, attempt.store.GetSnapshot());
    if (snapshot->catalog->version() >= job_id) {
      const Job* job = snapshot->FindJob(job_id);
      if (job != nullptr && job->owner_node_id() != 0) return snapshot->catalog;
      return MakeError(errors::kInterrupted, "Schema job {} was cancelled", job_id);
    }
    attempt.store.WaitForChange(snapshot->catalog->version(), kRetryDelay);
  }
}

StatusOr<TablePointer> FindTargetTable(const TaskAttempt& attempt, const catalog::Catalog& catalog,
                                       absl::FunctionRef<bool(const TaskContext::Table&)> matches) {
  const auto& tables = attempt.request.context().tables();
  const auto entry = std::ranges::find_if(tables, matches);
  TablePointer table =
      entry == tables.end() ? nullptr : catalog.FindTable(entry->target_table_id());
  if (table == nullptr) return attempt.files.MakeDamageError("it has rows of an unknown table");
  return table;
}

// Visits, in key order, the rows of the context's tables at the restored moment.
Status VisitRestoredRows(const TaskAttempt& attempt, LogReplay::RowVisitor visit) {
  const TaskContext& context = attempt.request.context();
  LogReplay::Options options{.first_unused_id = context.archive_position().first_unused_id(),
                             .backup_timestamp = context.archive_position().copy_timestamp(),
                             .until_timestamp = context.until_timestamp(),
                             .field_codec = execution::GetRowFieldCodec()};
  for (const TaskContext::Table& table : context.tables()) {
    if (table.is_reference() && attempt.request.task().partition() != 0) continue;
    options.storage_ids.insert(table.primary_index_id());
  }
  LogReplay replay(attempt.resources.environment, std::move(options),
                   [&attempt, entry_count = uint64_t{0}]() mutable {
                     if (++entry_count % kEntriesPerYield != 0) return OkStatus();
                     io::YieldFiber();
                     return attempt.check_cancellation();
                   });
  const auto add_record = [&](const transaction::Record& record,
                              const archive::ObjectIndex&) -> StatusOr<bool> {
    TL_RETURN_IF_ERROR(replay.AddRecord(record));
    return record.type != transaction::RecordType::kClose ||
           record.timestamp < context.until_timestamp();
  };
  if (context.until_timestamp() != 0) TL_RETURN_IF_ERROR(VisitArchivedRecords(attempt, add_record));
  BackupRowCursor backup_rows(attempt.files, attempt.request.task().contents());
  return replay.VisitRows(backup_rows, visit);
}

Status LoadPartition(const TaskAttempt& attempt, const catalog::Catalog& catalog) {
  std::optional<RunStorer> storer;
  std::string prefix;
  const auto add_row = [&](std::string_view key, std::string_view value) -> Status {
    if (!storer.has_value() || !key.starts_with(prefix)) {
      if (storer.has_value()) TL_RETURN_IF_ERROR(storer->Finish());
      TL_ASSIGN_OR_RETURN(TablePointer table,
                          FindTargetTable(attempt, catalog, [&](const TaskContext::Table& entry) {
                            prefix = execution::MakeKeyPrefix(entry.primary_index_id());
                            return key.starts_with(prefix);
                          }));
      // The version of the first table fences the runs of all tables.
      TL_ASSIGN_OR_RETURN(TablePointer first_table,
                          FindTargetTable(attempt, catalog, [](const auto&) { return true; }));
      storer.emplace(attempt, std::move(first_table), std::move(table));
    }
    return storer->AddRow(value);
  };
  TL_RETURN_IF_ERROR(VisitRestoredRows(attempt, add_row));
  return storer.has_value() ? storer->Finish() : OkStatus();
}

}  // namespace

Status VerifySource(const TaskAttempt& attempt) {
  const BackupTask& task = attempt.request.task();
  for (const Segment* segment : {&task.contents().rows(), &task.contents().changes()}) {
    SegmentReader reader(attempt.files, *segment);
    for (bool has_blocks = true; has_blocks;) {
      TL_RETURN_IF_ERROR(attempt.check_cancellation());
      TL_ASSIGN_OR_RETURN(has_blocks, reader.ReadNextBlocks());
    }
  }
  if (attempt.request.context().until_timestamp() == 0) return OkStatus();
  TL_ASSIGN_OR_RETURN(LogSummary summary, SummarizeLog(attempt));
  *attempt.report.mutable_log() = std::move(summary);
  return OkStatus();
}

Status LoadSource(const TaskAttempt& attempt) {
  TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer catalog, WaitForLoadingCatalog(attempt));
  return LoadPartition(attempt, *catalog);
}

}  // namespace twinleaf::ddl
