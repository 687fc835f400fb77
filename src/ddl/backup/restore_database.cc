#include <algorithm>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "ddl/backup/backup.h"
#include "ddl/names.h"
#include "ddl/parallel.h"
#include "ddl/statements.h"
#include "ddl/table_editor.h"
#include "execution/schema_change.h"
#include "io/fiber.h"
#include "types/conversion.h"
#include "types/row_encoding.h"

namespace twinleaf::ddl {
namespace {

using catalog::Table;
using catalog::TablePointer;

constexpr size_t kConcurrentChunkCount = 8;
// Of the rows of one transaction, counting each copy of a reference table's.
constexpr size_t kBatchSize = size_t{128} << 10;

class Restorer {
 public:
  Restorer(const std::string& name, const BackupFiles& files, OwnedJob& job)
      : name_(name), files_(files), job_(job), resources_(job.resources()) {}

  StatusOr<uint64_t> Run() {
    TL_RETURN_IF_ERROR(ReadManifest());
    TL_RETURN_IF_ERROR(ForEachChunk([this](const Chunk& chunk) {
      TL_RETURN_IF_ERROR(job_.CheckInterrupt());
      return files_.ReadChunk(chunk).status();
    }));
    TL_RETURN_IF_ERROR(job_.Start([this](ChangeBuilder& builder) { return Plan(builder); }));
    const Status status = ForEachChunk([this](const Chunk& chunk) { return LoadChunk(chunk); });
    TL_RETURN_IF_ERROR(job_.Finish(status, row_count_));
    return row_count_;
  }

 private:
  Status ReadManifest() {
    TL_ASSIGN_OR_RETURN(manifest_, files_.ReadManifest());
    topology::CatalogState state;
    *state.mutable_entries() = manifest_.catalog_entries();
    TL_ASSIGN_OR_RETURN(source_, catalog::Catalog::Decode(state));
    const auto has_table = [this](const Chunk& chunk) {
      return source_->FindTable(chunk.table_id()) != nullptr;
    };
    if (source_->databases().size() == 1 && std::ranges::all_of(manifest_.chunks(), has_table))
      return OkStatus();
    return files_.MakeDamageError("the manifest is inconsistent");
  }

  Status ForEachChunk(absl::FunctionRef<Status(const Chunk&)> visit) const {
    return RunInParallel(
        resources_.environment.loop, manifest_.chunks_size(), kConcurrentChunkCount,
        [&](size_t index) { return visit(manifest_.chunks(static_cast<int>(index))); });
  }

  Status Plan(ChangeBuilder& builder) {
    builder.DescribeJob("RESTORE DATABASE", {name_});
    TL_RETURN_IF_ERROR(ValidateNewDatabaseName(name_, builder.catalog()));
    const catalog::Database& source = source_->databases().begin()->second;
    const std::string hidden_name = MakeInternalName(name_);
    Step& load = *builder.job().add_steps();
    Step& publication = *builder.job().add_steps();
    Step& rollback = *builder.job().add_rollback_steps();
    load.set_is_reversible(true);

    for (const auto& [source_id, source_table] : source_->tables()) {
      Table table = *source_table;
      table.id = builder.AllocateId();
      table.version = 1;
      table.database = name_;
      ReplaceStorage(table, builder);
      for (catalog::ForeignKey& key : table.foreign_keys) {
        if (key.parent_database == source.name) key.parent_database = name_;
      }
      AddDefinition(table, publication);
      builder.AddParentVersions(table, publication);
      table.database = hidden_name;
      table.foreign_keys.clear();
      AddDefinition(table, load);
      AddDrop(table, rollback);
      TL_RETURN_IF_ERROR(builder.LockTable(table));
      tables_[source_id] = std::make_shared<const Table>(std::move(table));
    }

    catalog::CatalogEditor hidden_entries(builder.catalog());
    hidden_entries.PutDatabase({hidden_name, source.collation});
    AddEntries(hidden_entries, load);
    catalog::CatalogEditor entries(builder.catalog());
    entries.DeleteDatabase(hidden_name);
    AddEntries(entries, rollback);
    entries.PutDatabase({name_, source.collation});
    for (auto [view_name, view] : source.views) {
      view.database = name_;
      if (view.default_database == source.name) view.default_database = name_;
      entries.PutView(view);
    }
    AddEntries(entries, publication);
    return OkStatus();
  }

  Status LoadChunk(const Chunk& chunk) {
    TL_ASSIGN_OR_RETURN(const std::string bytes, files_.ReadChunk(chunk));
    const TablePointer& table = tables_.at(chunk.table_id());
    const std::unique_ptr<access::DataSession> session = resources_.data_client->CreateSession();
    const size_t copy_count = table->is_reference ? resources_.data_client->GetPartitionCount() : 1;
    ByteReader reader(bytes);
    while (!reader.empty()) {
      std::vector<Row> rows;
      const size_t initial_size = reader.remaining().size();
      while (!reader.empty() &&
             (initial_size - reader.remaining().size()) * copy_count < kBatchSize) {
        ReadValues(reader, rows.emplace_back(table->columns.size()));
        if (!reader.ok() || !HasColumnTypes(rows.back(), *table)) {
          return files_.MakeDamageError(fmt::format("{} holds a malformed row", chunk.file_name()));
        }
      }
      TL_RETURN_IF_ERROR(StoreWithRetries(*session, table, rows));
      row_count_ += rows.size();
      job_.ReportProgress(row_count_);
    }
    return OkStatus();
  }

  static bool HasColumnTypes(const Row& row, const Table& table) {
    return std::ranges::equal(row, table.columns,
                              [](const Value& value, const catalog::Column& column) {
                                return value.is_null() || value.kind() == GetValueKind(column.type);
                              });
  }

  Status StoreWithRetries(access::DataSession& session, const TablePointer& table,
                          std::span<const Row> rows) {
    while (true) {
      TL_RETURN_IF_ERROR(job_.CheckRunning());
      Status status = execution::StoreRowBatch(*resources_.data_client, session, table, rows);
      for (uint32_t position = 0; status.ok() && position < table->columns.size(); ++position) {
        if (table->columns[position].sequence_id != 0)
          status = AdvanceSequence(*table, position, rows);
      }
      if (!IsTransient(status)) return status;
      io::SleepFiber(kRetryDelay);
    }
  }

  Status AdvanceSequence(const Table& table, uint32_t position, std::span<const Row> rows) const {
    Int128 maximum = 0;
    for (const Row& row : rows) maximum = std::max(maximum, row[position].GetInt128());
    return resources_.sequences->AdvancePast(*resources_.data_client, {table, position},
                                             static_cast<uint64_t>(maximum));
  }

  const std::string& name_;
  const BackupFiles& files_;
  OwnedJob& job_;
  const Resources& resources_;
  Manifest manifest_;
  catalog::CatalogPointer source_;
  std::map<TableId, TablePointer> tables_;  // The hidden tables, by their ids in `source_`.
  uint64_t row_count_ = 0;
};

}  // namespace

StatusOr<uint64_t> RestoreDatabase(const std::string& database, const BackupFiles& files,
                                   OwnedJob& job) {
  return Restorer(database, files, job).Run();
}

}  // namespace twinleaf::ddl
