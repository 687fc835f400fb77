#include "ddl/backup/log_summary.h"

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "access/key_class.h"
#include "archive/range_reader.h"
#include "archive/settings.h"
#include "base/errors.h"
#include "ddl/backup/wall_time_mapping.h"
#include "execution/sequences/sequence_allocators.h"
#include "storage/write_batch.h"
#include "topology/change_log_state.h"
#include "transaction/log/write_decoder.h"

namespace twinleaf::ddl {
namespace {

using transaction::RecordType;

// A schema change that is logged just before the restored moment takes effect just after it.
constexpr uint64_t kLookAheadMicroseconds = archive::CountMicroseconds(std::chrono::seconds(5));
// Of records, which take about a millisecond.
constexpr size_t kBytesPerYield = size_t{256} << 10;

// Removes the definitions that no restore of `until_timestamp` or later needs from the attempts of
// a summary, so that its size depends on that of the catalog instead of the number of changes.
class AttemptCompactor {
 public:
  AttemptCompactor(uint64_t until_timestamp, LogSummary& summary)
      : until_timestamp_(until_timestamp), attempts_(*summary.mutable_schema_change_attempts()) {}

  // Handles the attempts since the last call. No restore applies them if `are_too_late`.
  void CompactNewAttempts(bool are_too_late) {
    for (; handled_count_ < attempts_.size(); ++handled_count_) {
      LogSummary::SchemaChangeAttempt& attempt = attempts_[handled_count_];
      topology::SchemaChange& change = *attempt.mutable_change();
      if (are_too_late) change.mutable_entries()->DeleteSubrange(0, change.entries_size());
      if (const auto previous = open_changes_.extract(MakeSchemaChangeKey(change.previous()))) {
        CompactEffectiveChange(*previous.mapped());
      }
      if (attempt.timestamp() <= until_timestamp_) {
        open_changes_[MakeSchemaChangeKey(change.address())] = &change;
      }
    }
  }

 private:
  void CompactEffectiveChange(topology::SchemaChange& change) {
    for (topology::SchemaChange::Entry& entry : *change.mutable_entries()) {
      // Unlike clear_old_value(), this frees the memory.
      const std::unique_ptr<std::string> old_value(entry.release_old_value());
      topology::SchemaChange* earlier = std::exchange(last_changes_[entry.key()], &change);
      if (earlier == nullptr || earlier == &change) continue;
      auto& entries = *earlier->mutable_entries();
      entries.erase(std::ranges::find(entries, entry.key(), &topology::SchemaChange::Entry::key));
    }
  }

  const uint64_t until_timestamp_;
  google::protobuf::RepeatedPtrField<LogSummary::SchemaChangeAttempt>& attempts_;
  int handled_count_ = 0;
  // By MakeSchemaChangeKey(): those up to `until_timestamp_` that no later one has named yet.
  std::map<std::string, topology::SchemaChange*> open_changes_;
  // By the key of a catalog entry: the last change of it that has taken effect.
  std::map<std::string, topology::SchemaChange*> last_changes_;
};

Status AddWrite(const storage::Mutation& write, uint64_t timestamp, bool counts_sequences,
                LogSummary& summary) {
  if (write.kind != storage::Mutation::Kind::kPut) return OkStatus();
  if (write.key.starts_with(topology::kSchemaChangePrefix)) {
    LogSummary::SchemaChangeAttempt& attempt = *summary.add_schema_change_attempts();
    attempt.set_timestamp(timestamp);
    if (attempt.mutable_change()->ParseFromString(std::string(write.value))) return OkStatus();
    return MakeError(errors::kCorruption, "The schema change at {} is malformed", timestamp);
  }
  if (!counts_sequences || write.key.size() != access::kIndexPrefixSize) return OkStatus();
  if (const std::optional<uint64_t> value = execution::DecodeAllocatorValue(write.value)) {
    (*summary.mutable_sequence_values())[access::GetStorageId(write.key)] = *value;
  }
  return OkStatus();
}

}  // namespace

Status VisitArchivedRecords(const TaskAttempt& attempt, ArchivedRecordVisitor visit) {
  const TaskContext& context = attempt.request.context();
  const BackupTask& task = attempt.request.task();
  TL_ASSIGN_OR_RETURN(
      const archive::ArchiveFiles files,
      archive::ArchiveFiles::Locate(attempt.resources.environment, attempt.resources.storage,
                                    context.archive_position().settings()));
  archive::RangeReader reader(files, {task.runs().begin(), task.runs().end()},
                              context.archive_position().start_timestamp());
  bool is_closed = false;
  size_t size_since_yield = 0;
  for (bool continues = true; continues;) {
    TL_ASSIGN_OR_RETURN(const bool has_record, reader.Next());
    if (!has_record) break;
    TL_ASSIGN_OR_RETURN(const transaction::Record record,
                        transaction::DecodeRecord(reader.payload()));
    is_closed |= record.type == RecordType::kClose && record.timestamp >= context.until_timestamp();
    TL_ASSIGN_OR_RETURN(continues, visit(record, reader.index()));
    if (record.type == RecordType::kClose) TL_RETURN_IF_ERROR(attempt.check_cancellation());
    size_since_yield += reader.payload().size();
    if (size_since_yield < kBytesPerYield) continue;
    size_since_yield = 0;
    io::YieldFiber();
  }
  if (is_closed) return OkStatus();
  return MakeError(errors::kCorruption, "Log archive '{}' ends too early in partition {}",
                   files.location().name(), task.partition());
}

StatusOr<LogSummary> SummarizeLog(const TaskAttempt& attempt) {
  const TaskContext& context = attempt.request.context();
  const uint64_t until = context.until_timestamp();
  const uint64_t moment = context.until_wall_time() != 0 ? context.until_wall_time() : until;
  CrossingFinder finder(moment, context.archive_position());
  LogSummary summary;
  std::set<std::string> effective_keys;
  transaction::WriteDecoder writes;
  AttemptCompactor compactor(until, summary);
  bool has_passed_until = false;
  TL_RETURN_IF_ERROR(VisitArchivedRecords(
      attempt,
      [&](const transaction::Record& record, const archive::ObjectIndex& index) -> StatusOr<bool> {
        TL_RETURN_IF_ERROR(writes.VisitWrites(record, [&](const storage::Mutation& write) {
          return AddWrite(write, record.timestamp, !has_passed_until, summary);
        }));
        // Release 0.4.0 does not repeat the task for a timestamp beyond the summary's end.
        compactor.CompactNewAttempts(has_passed_until && context.until_wall_time() != 0);
        if (record.type != RecordType::kClose) return true;
        effective_keys.insert(topology::MakeSchemaChangeKey(index.last_schema_change()));
        finder.AddCloseRecord(record.timestamp, record.wall_time);
        if (record.wall_time <= moment) summary.set_closed_timestamp(record.timestamp);
        if (!has_passed_until) summary.set_end_timestamp(record.timestamp);
        has_passed_until |= record.timestamp >= until && record.wall_time > moment;
        return !finder.IsComplete() || record.timestamp < until + kLookAheadMicroseconds;
      }));
  summary.mutable_crossings()->Assign(finder.crossings().begin(), finder.crossings().end());
  for (const LogSummary::SchemaChangeAttempt& change : summary.schema_change_attempts()) {
    effective_keys.insert(topology::MakeSchemaChangeKey(change.change().previous()));
  }
  summary.mutable_effective_schema_change_keys()->Assign(effective_keys.begin(),
                                                         effective_keys.end());
  return summary;
}

}  // namespace twinleaf::ddl
