#include <algorithm>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "ddl/backup/segment_file.h"
#include "ddl/backup/task_attempt.h"
#include "ddl/parallel.h"
#include "execution/schema_change.h"
#include "execution/table_codec.h"
#include "types/conversion.h"
#include "types/row_encoding.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;
using catalog::TablePointer;

// Of the rows of one transaction, counting each copy of a reference table's.
constexpr size_t kBatchSize = size_t{128} << 10;

bool HasColumnTypes(const Row& row, const Table& table) {
  return std::ranges::equal(row, table.columns,
                            [](const Value& value, const catalog::Column& column) {
                              return value.is_null() || value.kind() == GetValueKind(column.type);
                            });
}

// Stores rows in one hidden table.
class TableLoader {
 public:
  TableLoader(const TaskAttempt& attempt, TablePointer table)
      : attempt_(attempt),
        client_(*attempt.resources.data_client),
        table_(std::move(table)),
        codec_(*table_, table_->GetPrimaryIndex()),
        session_(client_.CreateSession()),
        copy_count_(table_->is_reference ? client_.GetPartitionCount() : 1) {}

  // Adds a row in the format of the row store.
  Status AddStoredRow(std::string_view value) {
    const bool is_valid = codec_.DecodeValue(value, &rows_.emplace_back()).ok();
    return AcceptLastRow(is_valid, value.size());
  }

  // Adds the next row of a chunk.
  Status AddChunkRow(ByteReader& reader) {
    const size_t initial_size = reader.remaining().size();
    ReadValues(reader, rows_.emplace_back(table_->columns.size()));
    return AcceptLastRow(reader.ok(), initial_size - reader.remaining().size());
  }

  Status Finish() {
    TL_RETURN_IF_ERROR(StoreBatch());
    for (const auto& entry : sequence_maxima_) {
      TL_RETURN_IF_ERROR(RunWithRetries([&] {
        return attempt_.resources.sequences->AdvancePast(client_, {*table_, entry.first},
                                                         static_cast<uint64_t>(entry.second));
      }));
    }
    return OkStatus();
  }

 private:
  Status AcceptLastRow(bool is_valid, size_t size) {
    const Row& row = rows_.back();
    if (!is_valid || !HasColumnTypes(row, *table_)) {
      return attempt_.files.MakeDamageError(
          fmt::format("table '{}' has a malformed row", table_->name));
    }
    for (uint32_t position = 0; position < row.size(); ++position) {
      if (table_->columns[position].sequence_id == 0) continue;
      Int128& maximum = sequence_maxima_[position];
      maximum = std::max(maximum, row[position].GetInt128());
    }
    batch_size_ += size * copy_count_;
    return batch_size_ < kBatchSize ? OkStatus() : StoreBatch();
  }

  Status StoreBatch() {
    if (rows_.empty()) return OkStatus();
    TL_RETURN_IF_ERROR(RunWithRetries(
        [&] { return execution::StoreRowBatch(client_, *session_, table_, rows_); }));
    attempt_.report.set_row_count(attempt_.report.row_count() + rows_.size());
    rows_.clear();
    batch_size_ = 0;
    return OkStatus();
  }

  Status RunWithRetries(absl::FunctionRef<Status()> run) const {
    while (true) {
      TL_RETURN_IF_ERROR(attempt_.check_cancellation());
      if (Status status = run(); !IsTransient(status)) return status;
      io::SleepFiber(kRetryDelay);
    }
  }

  const TaskAttempt& attempt_;
  access::DataClient& client_;
  const TablePointer table_;
  const execution::IndexCodec codec_;
  const std::unique_ptr<access::DataSession> session_;
  const size_t copy_count_;
  std::vector<Row> rows_;
  size_t batch_size_ = 0;
  std::map<uint32_t, Int128> sequence_maxima_;  // By column position.
};

// Returns a catalog in which the job is still loading. Its table versions are fenced before the
// tables become visible, so an attempt that has been given up cannot overwrite a client's rows.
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

Status LoadChunk(const TaskAttempt& attempt, const catalog::Catalog& catalog, const Chunk& chunk) {
  TL_ASSIGN_OR_RETURN(const std::string bytes, attempt.files.ReadChunk(chunk));
  TL_ASSIGN_OR_RETURN(TablePointer table,
                      FindTargetTable(attempt, catalog, [&](const TaskContext::Table& entry) {
                        return entry.table_id() == chunk.table_id();
                      }));
  TableLoader loader(attempt, std::move(table));
  for (ByteReader reader(bytes); !reader.empty();) TL_RETURN_IF_ERROR(loader.AddChunkRow(reader));
  return loader.Finish();
}

// Visits, in key order, the rows that the partition had in the backup's snapshot.
Status MergeSegments(
    const BackupFiles& files, const PartitionContents& contents,
    absl::FunctionRef<Status(std::string_view key, std::string_view value)> visit) {
  SegmentReader rows(files, contents.rows());
  SegmentReader changes(files, contents.changes());
  TL_ASSIGN_OR_RETURN(bool has_row, rows.Next());
  TL_ASSIGN_OR_RETURN(bool has_change, changes.Next());
  while (has_row || has_change) {
    int order = has_row ? -1 : 1;
    if (has_row && has_change) order = rows.key().compare(changes.key());
    const SegmentReader& source = order < 0 ? rows : changes;
    if (!source.value().empty()) TL_RETURN_IF_ERROR(visit(source.key(), source.value()));
    if (order <= 0) {
      TL_ASSIGN_OR_RETURN(has_row, rows.Next());
    }
    if (order >= 0) {
      TL_ASSIGN_OR_RETURN(has_change, changes.Next());
    }
  }
  return OkStatus();
}

Status LoadPartition(const TaskAttempt& attempt, const catalog::Catalog& catalog,
                     const PartitionContents& contents) {
  std::optional<TableLoader> loader;
  std::string prefix;
  const auto add_row = [&](std::string_view key, std::string_view value) -> Status {
    if (!loader.has_value() || !key.starts_with(prefix)) {
      if (loader.has_value()) TL_RETURN_IF_ERROR(loader->Finish());
      TL_ASSIGN_OR_RETURN(TablePointer table,
                          FindTargetTable(attempt, catalog, [&](const TaskContext::Table& entry) {
                            prefix = execution::MakeKeyPrefix(entry.primary_index_id());
                            return key.starts_with(prefix);
                          }));
      loader.emplace(attempt, std::move(table));
    }
    return loader->AddStoredRow(value);
  };
  TL_RETURN_IF_ERROR(MergeSegments(attempt.files, contents, add_row));
  return loader.has_value() ? loader->Finish() : OkStatus();
}

}  // namespace

Status VerifySource(const TaskAttempt& attempt) {
  const BackupTask& task = attempt.request.task();
  if (task.has_chunk()) return attempt.files.ReadChunk(task.chunk()).status();
  for (const Segment* segment : {&task.contents().rows(), &task.contents().changes()}) {
    SegmentReader reader(attempt.files, *segment);
    for (bool has_blocks = true; has_blocks;) {
      TL_RETURN_IF_ERROR(attempt.check_cancellation());
      TL_ASSIGN_OR_RETURN(has_blocks, reader.ReadNextBlocks());
    }
  }
  return OkStatus();
}

Status LoadSource(const TaskAttempt& attempt) {
  TL_ASSIGN_OR_RETURN(const catalog::CatalogPointer catalog, WaitForLoadingCatalog(attempt));
  const BackupTask& task = attempt.request.task();
  return task.has_chunk() ? LoadChunk(attempt, *catalog, task.chunk())
                          : LoadPartition(attempt, *catalog, task.contents());
}

}  // namespace twinleaf::ddl
