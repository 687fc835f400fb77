#include "storage/rocksdb/rocksdb_loader.h"

#include <rocksdb/sst_file_writer.h>

#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/errors.h"
#include "storage/checkpointing_row_store.h"
#include "storage/rocksdb/rocksdb_options.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kLoadFileSize = size_t{64} << 20;
constexpr uint32_t kManifestFormatVersion =
    GetConstantFormatVersion<StoredFormat::kRebuildManifest>();
constexpr std::string_view kManifestSuffix = "manifest";
constexpr auto kReclaimTimeout = std::chrono::seconds(1);

Status ConvertWriteStatus(const rocksdb::Status& status) {
  return status.IsNoSpace() ? MakeErrorFromText(errors::kNoSpaceForCopy, status.ToString())
                            : ConvertStatus(status);
}

// RocksDB removes `paths` once the ingestion is durable.
Status IngestFiles(rocksdb::DB& database, const std::vector<std::string>& paths) {
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  return ConvertStatus(database.IngestExternalFile(paths, options));
}

Status PublishFinishedCopy(rocksdb::DB& database, io::Disk& disk,
                           const std::string& manifest_path) {
  TL_ASSIGN_OR_RETURN(const std::string manifest,
                      io::ReadCheckedFile(disk, manifest_path, kManifestFormatVersion));
  ByteReader reader(manifest);
  const KeyRange range = GetPartitionKeyRange(reader.ReadFixed<PartitionId>());
  std::vector<std::string> paths(reader.ReadVarint());
  for (size_t i = 0; i < paths.size(); ++i) {
    paths[i] =
        manifest_path.substr(0, manifest_path.size() - kManifestSuffix.size()) + std::to_string(i);
    Status status = disk.OpenFile(paths[i], io::Disk::OpenMode::kExisting).status();
    const bool is_ingested = HasErrorCode(status, errors::kFileNotFound);
    if (is_ingested) return OkStatus();
    TL_RETURN_IF_ERROR(status);
  }
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  TL_RETURN_IF_ERROR(ConvertStatus(
      database.DeleteRange(options, database.DefaultColumnFamily(), range.begin, range.end)));
  TL_RETURN_IF_ERROR(FlushMemtables(database));
  return IngestFiles(database, paths);
}

class RocksDbLoader final : public PartitionLoader {
 public:
  RocksDbLoader(rocksdb::DB* database, SpaceReclaimer* reclaimer, io::Disk* disk,
                PartitionId partition, std::string path_prefix)
      : database_(database),
        reclaimer_(reclaimer),
        disk_(disk),
        partition_(partition),
        path_prefix_(std::move(path_prefix)) {}

  ~RocksDbLoader() override {
    if (is_finished_) return;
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
    std::string manifest;
    ByteWriter writer(&manifest);
    writer.WriteFixed(partition_);
    writer.WriteVarint(paths_.size());
    is_finished_ = true;
    return io::WriteCheckedFile(*disk_, GetManifestPath(), kManifestFormatVersion, manifest);
  }

  Status Publish() override {
    // Deleting the files of the old copy needs no read of their blocks, which may be damaged.
    if (EstimateRangeSize(*database_, GetPartitionKeyRange(partition_)) > 0) {
      reclaimer_->WaitForPendingRanges(kReclaimTimeout);
    }
    // An ingestion blocks writers while it flushes overlapping memtables, so flush them first.
    TL_RETURN_IF_ERROR(FlushMemtables(*database_));
    // The files would stay above the deletion of an earlier copy, and need compactions. The copy
    // is valid without this one, for which the disk may have no room.
    if (paths_.size() > 2)
      reclaimer_->CompactKeyRange(GetPartitionKeyRange(partition_)).IgnoreError();
    TL_RETURN_IF_ERROR(IngestFiles(*database_, paths_));
    return disk_->RemoveFile(GetManifestPath());
  }

 private:
  std::string GetManifestPath() const { return path_prefix_ + std::string(kManifestSuffix); }

  Status AddRow(std::string_view key, std::string_view value) {
    if (!writer_) {
      writer_ = CreateTableWriter(database_->GetOptions());
      paths_.push_back(path_prefix_ + std::to_string(paths_.size()));
      TL_RETURN_IF_ERROR(ConvertWriteStatus(writer_->Open(paths_.back())));
    }
    TL_RETURN_IF_ERROR(ConvertWriteStatus(writer_->Put(EncodeStoreKey(partition_, key), value)));
    return writer_->FileSize() < kLoadFileSize ? OkStatus() : FinishFile();
  }

  Status FinishFile() {
    return writer_ ? ConvertWriteStatus(std::exchange(writer_, nullptr)->Finish()) : OkStatus();
  }

  rocksdb::DB* database_;
  SpaceReclaimer* reclaimer_;
  io::Disk* disk_;
  const PartitionId partition_;
  const std::string path_prefix_;
  std::unique_ptr<rocksdb::SstFileWriter> writer_;
  std::vector<std::string> paths_;
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<PartitionLoader> CreateRocksDbLoader(rocksdb::DB* database,
                                                     SpaceReclaimer* reclaimer, io::Disk* disk,
                                                     PartitionId partition,
                                                     std::string path_prefix) {
  return std::make_unique<RocksDbLoader>(database, reclaimer, disk, partition,
                                         std::move(path_prefix));
}

Status RecoverLoadDirectory(rocksdb::DB& database, io::Disk& disk, const std::string& directory) {
  TL_ASSIGN_OR_RETURN(std::vector<std::string> names, disk.ListDirectory(directory));
  for (const std::string& name : names) {
    if (!name.ends_with(kManifestSuffix)) continue;
    TL_RETURN_IF_ERROR(PublishFinishedCopy(database, disk, fmt::format("{}/{}", directory, name)));
  }
  TL_ASSIGN_OR_RETURN(names, disk.ListDirectory(directory));
  for (const std::string& name : names) {
    TL_RETURN_IF_ERROR(disk.RemoveFile(fmt::format("{}/{}", directory, name)));
  }
  return OkStatus();
}

}  // namespace twinleaf::storage
