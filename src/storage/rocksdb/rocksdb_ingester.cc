#include "storage/rocksdb/rocksdb_ingester.h"

#include <rocksdb/sst_file_writer.h>
#include <rocksdb/sst_partitioner.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "base/errors.h"
#include "storage/rocksdb/rocksdb_options.h"
#include "storage/rocksdb/rocksdb_reader.h"

namespace twinleaf::storage {
namespace {

constexpr size_t kSstThreadCount = 2;
constexpr int kSstThreadNiceness = 10;
constexpr uint64_t kMaxSstFileSize = uint64_t{64} << 20;
// Beyond this many files of one load and partition, small indexes share files of this size.
constexpr size_t kMaxSmallFileCount = 8;
constexpr uint64_t kMinSharedFileSize = uint64_t{4} << 20;

class LoadPartitioner final : public rocksdb::SstPartitioner {
 public:
  const char* Name() const override { return "LoadPartitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return CanDoTrivialMove(*request.prev_user_key, *request.current_user_key)
               ? rocksdb::kNotRequired
               : rocksdb::kRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& smallest, const rocksdb::Slice& largest) override {
    return smallest.difference_offset(largest) >= kPartitionPrefixSize &&
           IsLoadKey(smallest) == IsLoadKey(largest);
  }

 private:
  static bool IsLoadKey(const rocksdb::Slice& key) {
    return key.size() > kPartitionPrefixSize && key[kPartitionPrefixSize] == access::kLoadKeyPrefix;
  }
};

class LoadPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "LoadPartitionerFactory"; }

  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    return std::make_unique<LoadPartitioner>();
  }
};

Status MakeCancelledLoadError() { return MakeError(errors::kRetryable, "the load was cancelled"); }

}  // namespace

std::shared_ptr<rocksdb::SstPartitionerFactory> CreateLoadPartitionerFactory() {
  return std::make_shared<LoadPartitionerFactory>();
}

// One load in one partition.
class RocksDbIngester::Load {
 public:
  Load(RocksDbIngester& owner, PartitionId partition, access::LoadId id, std::string path_prefix)
      : owner_(owner), partition_(partition), id_(id), path_prefix_(std::move(path_prefix)) {}
  ~Load() { DeleteFiles(); }

  bool is_ingested() const { return is_ingested_; }

  void Cancel() {
    const std::lock_guard lock(ingestion_mutex_);
    is_cancelled_ = true;
  }

  StatusOr<uint64_t> Advance(access::LoadStage stage, bool needs_marker, RocksDbReader& rows,
                             rocksdb::SequenceNumber sequence) {
    const std::lock_guard lock(stage_mutex_);
    if (needs_marker) {
      std::string value;
      TL_ASSIGN_OR_RETURN(const bool has_marker,
                          rows.Get(EncodeStoreKey(partition_, access::MakeMarkerKey(id_, stage)),
                                   ReadMode::kBlocking, &value));
      if (!has_marker) return MakeError(errors::kRetryable, "the copy lacks the load's marker");
    }
    if (is_ingested_) return entry_count_;
    // Without a marker, a committed record needs the files, and an error stops the node.
    Status status = is_built_ ? OkStatus() : BuildFiles(rows, /*may_use_reserve=*/!needs_marker);
    // An ingestion is durable at once, so the partition's state must reach the disk before it.
    if (status.ok() && !is_built_) status = owner_.FlushWrites(sequence);
    if (status.ok() && stage == access::LoadStage::kIngest) status = IngestFiles(sequence);
    is_built_ = status.ok();
    if (!is_built_ || is_ingested_) DeleteFiles();
    TL_RETURN_IF_ERROR(status);
    return entry_count_;
  }

 private:
  Status BuildFiles(RocksDbReader& rows, bool may_use_reserve) {
    const KeyRange blocks = access::GetBlockRange(id_);
    access::RunMerger entries(rows.Scan(
        {EncodeStoreKey(partition_, blocks.begin), EncodeStoreKey(partition_, blocks.end)},
        ScanDirection::kForward, ReadMode::kBlocking));
    entry_count_ = 0;
    bool has_entry = entries.Next();
    while (has_entry) {
      TL_ASSIGN_OR_RETURN(has_entry, BuildFile(entries, may_use_reserve));
    }
    return entries.status();
  }

  // Writes the current entry and some that follow. A file normally has entries of one index, so
  // that its range covers no other keys. Returns whether `entries` is at a further entry.
  StatusOr<bool> BuildFile(Cursor& entries, bool may_use_reserve) {
    const auto writer = CreateTableWriter(owner_.database_->GetOptions(), may_use_reserve);
    paths_.push_back(path_prefix_ + std::to_string(paths_.size()));
    TL_RETURN_IF_ERROR(ConvertStatus(writer->Open(paths_.back())));
    const std::string index_prefix(entries.key().substr(0, access::kIndexPrefixSize));
    std::string key = EncodeStoreKey(partition_, "");
    const uint64_t min_size = paths_.size() > kMaxSmallFileCount ? kMinSharedFileSize : 0;
    bool has_entry = true;
    do {
      if (is_cancelled_) return MakeCancelledLoadError();
      key.resize(kPartitionPrefixSize);
      key.append(entries.key());
      if (const rocksdb::Status status = writer->Put(key, entries.value()); !status.ok()) {
        return ConvertStatus(status);
      }
      ++entry_count_;
      has_entry = entries.Next();
    } while (has_entry &&
             writer->FileSize() <
                 (entries.key().starts_with(index_prefix) ? kMaxSstFileSize : min_size));
    TL_RETURN_IF_ERROR(ConvertStatus(writer->Finish()));
    return has_entry;
  }

  Status IngestFiles(rocksdb::SequenceNumber sequence) {
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    // A flush inside the ingestion would block the loop's writes, so it is the last resort.
    options.allow_blocking_flush = false;
    for (;; options.allow_blocking_flush = true) {
      {
        const std::lock_guard lock(ingestion_mutex_);
        if (is_cancelled_) return MakeCancelledLoadError();
        const rocksdb::Status status = paths_.empty()
                                           ? rocksdb::Status::OK()
                                           : owner_.database_->IngestExternalFile(paths_, options);
        is_ingested_ = status.ok();
        if (!status.IsInvalidArgument() || options.allow_blocking_flush) {
          return ConvertStatus(status);
        }
      }
      TL_RETURN_IF_ERROR(owner_.FlushWrites(sequence));
    }
  }

  void DeleteFiles() {
    for (const std::string& path : std::exchange(paths_, {})) {
      owner_.database_->GetEnv()->DeleteFile(path).PermitUncheckedError();
    }
  }

  RocksDbIngester& owner_;
  const PartitionId partition_;
  const access::LoadId id_;
  const std::string path_prefix_;
  std::mutex stage_mutex_;  // Guards the next three members.
  std::vector<std::string> paths_;
  uint64_t entry_count_ = 0;
  bool is_built_ = false;
  std::mutex ingestion_mutex_;  // Orders a cancellation and an ingestion.
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_ingested_ = false;
};

RocksDbIngester::RocksDbIngester(rocksdb::DB* database, std::string path_prefix,
                                 io::EventLoop* loop)
    : database_(database),
      path_prefix_(std::move(path_prefix)),
      loop_(loop),
      build_threads_(kSstThreadCount),
      ingestion_threads_(kSstThreadCount) {}

RocksDbIngester::~RocksDbIngester() {
  for (const auto& [key, load] : loads_) load->Cancel();
  build_threads_.Stop();
  ingestion_threads_.Stop();
}

void RocksDbIngester::AdvanceLoad(PartitionId partition, access::LoadId load_id,
                                  access::LoadStage stage, bool needs_marker,
                                  LoadCallback callback) {
  std::shared_ptr<Load>& load = loads_[{partition, load_id}];
  if (load == nullptr) {
    load = std::make_shared<Load>(*this, partition, load_id,
                                  fmt::format("{}{}-", path_prefix_, ++load_count_));
  }
  auto snapshot = std::make_unique<RocksDbReader>(database_, database_->GetSnapshot());
  const bool is_build = stage == access::LoadStage::kBuild;
  (is_build ? build_threads_ : ingestion_threads_)
      .Submit([this, is_build, load, stage, needs_marker, snapshot = std::move(snapshot),
               sequence = database_->GetLatestSequenceNumber(),
               callback = std::move(callback)]() mutable {
        if (is_build) setpriority(PRIO_PROCESS, gettid(), kSstThreadNiceness);
        StatusOr<uint64_t> result = load->Advance(stage, needs_marker, *snapshot, sequence);
        loop_->Post([result = std::move(result), callback = std::move(callback)]() mutable {
          callback(result);
        });
      });
}

Status RocksDbIngester::FlushWrites(rocksdb::SequenceNumber sequence) {
  const std::lock_guard lock(flush_mutex_);
  if (sequence <= flushed_sequence_) return OkStatus();
  const rocksdb::SequenceNumber latest_sequence = database_->GetLatestSequenceNumber();
  TL_RETURN_IF_ERROR(FlushMemtables(*database_));
  flushed_sequence_ = latest_sequence;
  return OkStatus();
}

bool RocksDbIngester::IsIngested(PartitionId partition, access::LoadId load_id) const {
  const auto entry = loads_.find({partition, load_id});
  return entry != loads_.end() && entry->second->is_ingested();
}

void RocksDbIngester::CancelLoads(PartitionId partition, const KeyRange& range) {
  std::erase_if(loads_, [&](const auto& entry) {
    const auto& [key, load] = entry;
    if (key.first != partition || !range.Contains(access::GetLoadRange(key.second).begin)) {
      return false;
    }
    load->Cancel();
    // The last reference deletes files, which must not block the loop.
    build_threads_.Submit([reference = load] {});
    return true;
  });
}

}  // namespace twinleaf::storage
