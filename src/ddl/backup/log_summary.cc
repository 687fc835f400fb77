#include "ddl/backup/log_summary.h"

#include <optional>
#include <set>
#include <string>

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
  bool has_passed_until = false;
  TL_RETURN_IF_ERROR(VisitArchivedRecords(
      attempt,
      [&](const transaction::Record& record, const archive::ObjectIndex& index) -> StatusOr<bool> {
        TL_RETURN_IF_ERROR(writes.VisitWrites(record, [&](const storage::Mutation& write) {
          return AddWrite(write, record.timestamp, !has_passed_until, summary);
        }));
        if (record.type != RecordType::kClose) return true;
        effective_keys.insert(topology::MakeSchemaChangeKey(index.last_schema_change()));
        finder.AddCloseRecord(record.timestamp, record.wall_time);
        if (record.wall_time <= moment) summary.set_closed_timestamp(record.timestamp);
        // The counted values of sequences end here, unless the clock returns.
        if (!has_passed_until) summary.set_end_timestamp(record.timestamp);
        has_passed_until = record.timestamp >= until && record.wall_time > moment;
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
