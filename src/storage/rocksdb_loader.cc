#include "storage/rocksdb_loader.h"

#include <rocksdb/sst_file_writer.h>

#include <utility>
#include <vector>

#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/rocksdb_options.h"
#include "storage/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kLoadFileSize = size_t{64} << 20;

class RocksDbLoader final : public PartitionLoader {
 public:
  RocksDbLoader(rocksdb::DB* database, SpaceReclaimer* reclaimer, PartitionId partition,
                std::string path_prefix)
      : database_(database),
        reclaimer_(reclaimer),
        partition_(partition),
        path_prefix_(std::move(path_prefix)) {}

  ~RocksDbLoader() override {
    writer_.reset();
    for (const std::string& path : paths_)
      database_->GetEnv()->DeleteFile(path).PermitUncheckedError();
  }

  Status AddRows(std::string_view batch) override {
    Status status;
    const bool is_valid = VisitMutations(batch, [&](const Mutation& mutation) {
      if (status.ok()) status = AddRow(mutation.key, mutation.value);
    });
    if (!is_valid) return MakeError(errors::kCorruption, "a batch of copied rows is malformed");
    return status;
  }

  Status Finish(const Metadata& metadata, LogPosition position) override {
    // The state sorts before the rows, so it needs a file of its own.
    TL_RETURN_IF_ERROR(FinishFile());
    TL_RETURN_IF_ERROR(AddRow(CheckpointingRowStore::kStateKey,
                              CheckpointingRowStore::EncodeState(metadata, position)));
    TL_RETURN_IF_ERROR(FinishFile());
    // An ingestion blocks writers while it flushes overlapping memtables, so flush them first.
    TL_RETURN_IF_ERROR(FlushMemtables(*database_));
    // The files would stay above the deletion of an earlier copy, and need compactions.
    if (paths_.size() > 2)
      TL_RETURN_IF_ERROR(reclaimer_->CompactKeyRange(GetPartitionKeyRange(partition_)));
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    return ConvertStatus(database_->IngestExternalFile(paths_, options));
  }

 private:
  Status AddRow(std::string_view key, std::string_view value) {
    if (!writer_) {
      writer_ = CreateTableWriter(database_->GetOptions());
      paths_.push_back(path_prefix_ + std::to_string(paths_.size()));
      TL_RETURN_IF_ERROR(ConvertStatus(writer_->Open(paths_.back())));
    }
    TL_RETURN_IF_ERROR(ConvertStatus(writer_->Put(EncodeRocksDbKey(partition_, key), value)));
    return writer_->FileSize() < kLoadFileSize ? OkStatus() : FinishFile();
  }

  Status FinishFile() {
    return writer_ ? ConvertStatus(std::exchange(writer_, nullptr)->Finish()) : OkStatus();
  }

  rocksdb::DB* database_;
  SpaceReclaimer* reclaimer_;
  const PartitionId partition_;
  const std::string path_prefix_;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
  std::vector<std::string> paths_;
};

}  // namespace

std::unique_ptr<PartitionLoader> CreateRocksDbLoader(rocksdb::DB* database,
                                                     SpaceReclaimer* reclaimer,
                                                     PartitionId partition,
                                                     std::string path_prefix) {
  return std::make_unique<RocksDbLoader>(database, reclaimer, partition, std::move(path_prefix));
}

}  // namespace twinleaf::storage
