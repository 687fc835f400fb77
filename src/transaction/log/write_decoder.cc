#include "transaction/log/write_decoder.h"

#include <utility>

#include "base/errors.h"
#include "storage/metadata.h"

namespace twinleaf::transaction {

Status WriteDecoder::VisitWrites(const Record& record,
                                 absl::FunctionRef<Status(const storage::Mutation&)> visit) {
  using enum RecordType;
  using storage::Mutation;
  if (record.type == kUntyped) {
    return MakeError(errors::kCorruption, "a record of log format 1 has no timestamp");
  }
  if (record.type != kCommit && record.type != kCommitPrepared && record.type != kAppliedPart &&
      record.type != kDeleteRanges && record.type != kIngest) {
    return OkStatus();
  }
  if (record.part_index == 0) partial_rows_.erase(record.transaction);
  Status status;
  storage::VisitMutations(record.rows, [&](const Mutation& mutation) {
    if (!status.ok()) return;
    if (!storage::IsMetadataKey(mutation.key)) {
      status = visit(mutation);
    } else if (mutation.kind == Mutation::Kind::kMoveToRow) {
      const std::string row = std::exchange(partial_rows_[record.transaction], {});
      status = visit({Mutation::Kind::kPut, mutation.value, row});
    } else {
      partial_rows_[record.transaction].append(mutation.value);
    }
  });
  return status;
}

}  // namespace twinleaf::transaction
