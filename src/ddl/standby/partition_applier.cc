#include "ddl/standby/partition_applier.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "access/key_class.h"
#include "archive/base_copy.h"
#include "archive/range_reader.h"
#include "base/errors.h"
#include "base/node_memory.h"
#include "catalog/table.h"
#include "ddl/load/load_stage_client.h"
#include "ddl/schema_change_log.h"
#include "ddl/standby/apply_batch.h"
#include "transaction/log/metadata.h"
#include "transaction/log/write_decoder.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::ddl {
namespace {

using storage::Mutation;
using transaction::MetadataKind;
using transaction::RecordType;

// Of one job thread. Each task holds a batch and its part of a few objects in memory.
constexpr size_t kMaxRunningTaskCount = 16;
// A task is large once one read exceeds this fraction of the memory budget.
constexpr size_t kSmallReadDivisor = 256;
// Of the memory budget. A large task holds an object of 8 MiB, and a few copies of a row.
constexpr size_t kBudgetPerLargeTask = size_t{128} << 20;
constexpr Duration kAdmissionPollInterval = std::chrono::milliseconds(10);
constexpr uint32_t kMaxDeletedRowCount = 4096;

// The other keys belong to the source's undecided large transactions, temporary tables and change
// log. The prefix of the last is above that of all temporary tables.
bool IsCopied(std::string_view key) {
  if (key.starts_with(access::kLoadKeyPrefix)) return !access::GetLoadRange(0).Contains(key);
  return access::GetStorageId(key) < catalog::kFirstTemporaryId;
}

uint64_t GetClosedTimestamp(const storage::Metadata& metadata) {
  const transaction::MetadataKey key(MetadataKind::kClosed);
  return FindMetadata<uint64_t>(metadata, key).value_or(0);
}

// Limits how many tasks of a job thread run at a time. The destructor releases the slot.
class TaskSlot {
 public:
  // `used_count` counts the acquired slots, and must outlive this object.
  TaskSlot(size_t& used_count, size_t max_count) : used_count_(used_count), max_count_(max_count) {}
  TaskSlot(const TaskSlot&) = delete;
  TaskSlot& operator=(const TaskSlot&) = delete;
  ~TaskSlot() { used_count_ -= is_acquired_ ? 1 : 0; }

  // Waits for the slot, unless it is acquired already.
  Status Acquire(const jobs::Attempt& attempt) {
    if (is_acquired_) return OkStatus();
    while (used_count_ >= max_count_) {
      TL_RETURN_IF_ERROR(attempt.check_cancellation());
      io::SleepFiber(kAdmissionPollInterval);
    }
    ++used_count_;
    is_acquired_ = true;
    return OkStatus();
  }

 private:
  size_t& used_count_;
  const size_t max_count_;
  bool is_acquired_ = false;
};

class PartitionApplier {
 public:
  PartitionApplier(const Resources& resources, const StandbyTask& task,
                   const archive::ArchiveFiles& files, const jobs::Attempt& attempt,
                   archive::ReadLimit read_limit)
      : resources_(resources),
        task_(task),
        files_(files),
        attempt_(attempt),
        read_limit_(std::move(read_limit)) {}

  StatusOr<StandbyProgress> Run() {
    if (task_.is_verification()) {
      TL_RETURN_IF_ERROR(VerifyLog());
      return progress_;
    }
    progress_.set_target_timestamp(task_.target_timestamp());
    if (task_.has_base_copy()) TL_RETURN_IF_ERROR(LoadBaseCopy());
    // An unfinished pass has skipped the changes above its own timestamp.
    TL_RETURN_IF_ERROR(RunPass());
    progress_.set_pass_timestamp(task_.target_timestamp());
    progress_.clear_pass_lsn();
    TL_RETURN_IF_ERROR(RunPass());
    progress_.set_wall_time(task_.target_wall_time());
    TL_RETURN_IF_ERROR(CommitBatch());
    return progress_;
  }

 private:
  Status CommitBatch() {
    TL_RETURN_IF_ERROR(attempt_.check_cancellation());
    return batch_.Commit(progress_);
  }

  archive::BaseCopy GetBaseCopy() const {
    const StandbyTask::BaseCopy& name = task_.base_copy();
    return {partition_, name.timeline(), {name.epoch(), name.lsn()}, name.wall_time()};
  }

  Status LoadBaseCopy() {
    const archive::BaseCopy copy = GetBaseCopy();
    TL_ASSIGN_OR_RETURN(auto reader, archive::BaseCopyReader::Open(files_.location(), copy));
    if (progress_.is_copy_loaded() || progress_.timeline() != copy.timeline ||
        progress_.copy_lsn() != copy.position.lsn || progress_.copy_wall_time() != copy.wall_time) {
      StartBaseCopy(copy, reader.metadata());
    }
    if (progress_.copy_offset() == 0) {
      TL_RETURN_IF_ERROR(DeleteAllRows());
      TL_RETURN_IF_ERROR(CopyFences(reader.metadata()));
    } else {
      reader.set_offset(progress_.copy_offset());
    }
    while (!progress_.is_copy_loaded()) {
      TL_ASSIGN_OR_RETURN(const std::string rows, reader.ReadRows(read_limit_));
      storage::VisitMutations(rows, [this](const Mutation& row) {
        if (IsCopied(row.key)) batch_.AddWrite(row.key, row.value);
      });
      progress_.set_copy_offset(reader.offset());
      progress_.set_is_copy_loaded(rows.empty());
      TL_RETURN_IF_ERROR(CommitBatch());
    }
    return OkStatus();
  }

  void StartBaseCopy(const archive::BaseCopy& copy, const storage::Metadata& metadata) {
    progress_.set_timeline(copy.timeline);
    progress_.set_copy_lsn(copy.position.lsn);
    progress_.set_copy_wall_time(copy.wall_time);
    progress_.clear_copy_offset();
    progress_.clear_is_copy_loaded();
    progress_.set_applied_timestamp(GetClosedTimestamp(metadata));
    progress_.set_applied_lsn(copy.position.lsn);
    progress_.clear_pass_timestamp();
  }

  // Unlike a range deletion, a transaction fails if this attempt has been fenced.
  Status DeleteAllRows() {
    for (KeyRange range{.begin = "\1"};;) {
      execution::RepairTransaction scan = BeginChangeLogTransaction(client_);
      const auto rows = scan.ScanEntries(partition_, range, kMaxDeletedRowCount);
      TL_RETURN_IF_ERROR(scan.Finish(rows.status()));
      for (const execution::StoredEntry& row : *rows) {
        if (IsCopied(row.key)) batch_.AddWrite(row.key, std::nullopt);
      }
      TL_RETURN_IF_ERROR(CommitBatch());
      if (rows->empty()) return OkStatus();
      range.begin = rows->back().key + '\0';
    }
  }

  Status CopyFences(const storage::Metadata& metadata) {
    Status status;
    transaction::VisitMetadata<TableId, uint64_t>(
        metadata, MetadataKind::kSchemaVersionBarrier, [&](TableId id, uint64_t version) {
          if (status.ok()) status = client_.RaisePartitionBarrier(partition_, {id, version}, {}, 0);
        });
    return status;
  }

  Status ReadNextRecord(archive::RangeReader& reader) const {
    TL_ASSIGN_OR_RETURN(const bool has_record, reader.Next());
    if (has_record) return OkStatus();
    return MakeError(errors::kCorruption, "Log archive '{}' ends too early in partition {}",
                     files_.location().name(), partition_);
  }

  Status VerifyLog() const {
    uint64_t timestamp = progress_.applied_timestamp();
    if (task_.has_base_copy()) {
      TL_ASSIGN_OR_RETURN(const auto copy_reader,
                          archive::BaseCopyReader::Open(files_.location(), GetBaseCopy()));
      timestamp = GetClosedTimestamp(copy_reader.metadata());
    }
    archive::RangeReader reader(files_, {task_.runs().begin(), task_.runs().end()}, timestamp,
                                read_limit_);
    while (timestamp < task_.target_timestamp()) {
      TL_RETURN_IF_ERROR(attempt_.check_cancellation());
      TL_RETURN_IF_ERROR(ReadNextRecord(reader));
      TL_ASSIGN_OR_RETURN(const auto record, transaction::DecodeRecord(reader.payload()));
      if (record.type == RecordType::kClose) timestamp = record.timestamp;
    }
    return OkStatus();
  }

  // Applies the changes up to `pass_timestamp` in log order, which is their order for each key.
  Status RunPass() {
    if (progress_.applied_timestamp() >= progress_.pass_timestamp()) return OkStatus();
    archive::RangeReader reader(files_, {task_.runs().begin(), task_.runs().end()},
                                progress_.applied_timestamp(), read_limit_);
    transaction::WriteDecoder decoder;
    bool has_skipped_change = false;
    while (progress_.applied_timestamp() < progress_.pass_timestamp()) {
      TL_RETURN_IF_ERROR(ReadNextRecord(reader));
      const Lsn lsn = reader.position().lsn;
      if (lsn <= progress_.copy_lsn()) continue;
      TL_ASSIGN_OR_RETURN(const auto record, transaction::DecodeRecord(reader.payload()));
      if (record.type == RecordType::kClose) {
        progress_.set_applied_timestamp(std::clamp(record.timestamp, progress_.applied_timestamp(),
                                                   progress_.pass_timestamp()));
      } else if (record.timestamp > progress_.pass_timestamp()) {
        has_skipped_change = true;
      } else if (record.timestamp > progress_.applied_timestamp() ||
                 record.type == RecordType::kUntyped) {
        TL_RETURN_IF_ERROR(ApplyRecord(lsn, record, decoder));
      }
      if (!has_skipped_change) progress_.set_applied_lsn(std::max(progress_.applied_lsn(), lsn));
      if (batch_.IsFull()) TL_RETURN_IF_ERROR(CommitBatch());
    }
    return OkStatus();
  }

  Status ApplyRecord(Lsn lsn, const transaction::Record& record,
                     transaction::WriteDecoder& decoder) {
    // A record that is applied already can hold the start of a large row.
    const bool is_new = lsn > progress_.pass_lsn();
    std::vector<KeyRange> deleted_ranges;
    access::LoadId load_id = 0;
    Status status = decoder.VisitWrites(record, [&](const Mutation& write) {
      if (write.kind == Mutation::Kind::kIngest) {
        load_id = access::ParseLoadRangeBegin(write.key).value_or(0);
      } else if (write.kind == Mutation::Kind::kDeleteRange) {
        deleted_ranges.push_back({std::string(write.key), std::string(write.value)});
      } else if (is_new && IsCopied(write.key)) {
        const bool is_put = write.kind == Mutation::Kind::kPut;
        batch_.AddWrite(write.key, is_put ? std::optional(write.value) : std::nullopt);
      }
      return OkStatus();
    });
    if (!is_new) return status;
    // The logged rows of counters can include increments above `pass_timestamp`.
    if (!record.counter_rows.empty()) {
      storage::VisitMutations(record.increments, [&](const Mutation& operand) {
        if (!IsCopied(operand.key)) return;
        status.Update(batch_.AddIncrement(operand.key, transaction::DecodeOperand(operand.value)));
      });
    }
    TL_RETURN_IF_ERROR(status);
    if (record.type == RecordType::kSchemaBarrier || load_id != 0 || !deleted_ranges.empty()) {
      // These are idempotent, so the progress need not change with them.
      TL_RETURN_IF_ERROR(CommitBatch());
      if (load_id != 0) TL_RETURN_IF_ERROR(MergeRuns(load_id));
      const auto minimum = record.tables.empty() ? access::TableVersion() : record.tables[0];
      TL_RETURN_IF_ERROR(
          client_.RaisePartitionBarrier(partition_, minimum, deleted_ranges, load_id));
    }
    progress_.set_pass_lsn(lsn);
    return OkStatus();
  }

  // Otherwise each copy would merge the runs on its leaf thread, when it applies the ingestion.
  Status MergeRuns(access::LoadId load_id) {
    // The merge reads the row store, and any fence waits until that has all large commits.
    TL_RETURN_IF_ERROR(client_.RaisePartitionBarrier(partition_, {}, {}, 0));
    for (const auto stage : {access::LoadStage::kBuild, access::LoadStage::kIngest}) {
      const execution::StoredEntry marker{partition_, access::MakeMarkerKey(load_id, stage)};
      execution::RepairTransaction transaction = BeginChangeLogTransaction(client_);
      const auto values = transaction.ReadValues({&marker, 1});
      TL_RETURN_IF_ERROR(transaction.Finish(values.status()));
      if (!values->front()) continue;
      TL_RETURN_IF_ERROR(resources_.load_stages
                             ->AdvanceLoad(partition_, load_id, stage, attempt_.check_cancellation)
                             .status());
    }
    return OkStatus();
  }

  const Resources& resources_;
  const StandbyTask& task_;
  const archive::ArchiveFiles& files_;
  const jobs::Attempt& attempt_;
  const archive::ReadLimit read_limit_;
  access::DataClient& client_ = *resources_.data_client;
  const PartitionId partition_ = task_.partition();
  StandbyProgress progress_ = task_.progress();  // It includes the changes of `batch_`.
  ApplyBatch batch_{client_, partition_, progress_};
};

}  // namespace

void ServeStandbyTasks(const Resources& resources, jobs::TaskService& tasks) {
  const auto run_task = [&resources, running_count = std::make_shared<size_t>(),
                         large_count = std::make_shared<size_t>()](
                            const StandbyTask& task, const jobs::Attempt& attempt,
                            StandbyProgress& progress) -> Status {
    if (task.partition() >= resources.data_client->GetPartitionCount()) {
      return MakeError(errors::kCorruption, "A task names the unknown partition {}",
                       task.partition());
    }
    TaskSlot slot(*running_count, kMaxRunningTaskCount);
    TL_RETURN_IF_ERROR(slot.Acquire(attempt));
    TaskSlot large_slot(*large_count, std::max<size_t>(1, GetMemoryBudget() / kBudgetPerLargeTask));
    const archive::ReadLimit read_limit{GetMemoryBudget() / kSmallReadDivisor,
                                        [&] { return large_slot.Acquire(attempt); }};
    TL_ASSIGN_OR_RETURN(
        const archive::ArchiveFiles files,
        archive::ArchiveFiles::Locate(resources.environment, resources.storage, task.settings()));
    TL_ASSIGN_OR_RETURN(progress,
                        PartitionApplier(resources, task, files, attempt, read_limit).Run());
    return OkStatus();
  };
  tasks.SetHandler<StandbyTask, StandbyProgress>(jobs::TaskMessage::Start::STANDBY, run_task);
}

}  // namespace twinleaf::ddl
