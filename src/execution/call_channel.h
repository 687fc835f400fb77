#ifndef TWINLEAF_EXECUTION_CALL_CHANNEL_H_
#define TWINLEAF_EXECUTION_CALL_CHANNEL_H_

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "base/bytes.h"
#include "base/status.h"
#include "execution/table_lock.h"

namespace twinleaf::execution {

using ProgramPointer = std::shared_ptr<const access::Program>;
using CallResultPointer = std::unique_ptr<access::CallResult>;
using Targets = absl::InlinedVector<access::Target, 4>;

// The arguments of a call for each of its partitions.
using PartitionArguments = std::map<PartitionId, std::string>;
std::vector<access::Target> MakeTargets(const PartitionArguments& arguments);

// Calls `read_record` until each stream of `result` is consumed. A record never spans chunks.
Status ReadRecords(access::CallResult& result, absl::FunctionRef<Status(ByteReader&)> read_record);

// The calls of one attempt of a statement. The statement begins at its first call, when it is known
// whether that is the only one.
class CallChannel {
 public:
  CallChannel(access::DataSession* session, uint32_t partition_count,
              access::StatementOptions options = {},
              std::span<const catalog::TableLock> table_locks = {})
      : session_(session),
        partition_count_(partition_count),
        options_(options),
        table_locks_(table_locks) {}

  access::DataSession& session() const { return *session_; }
  uint32_t partition_count() const { return partition_count_; }

  // By storage id, the encoded IndexPatch of each index that the statement has read.
  std::map<uint32_t, std::string>& index_patches() { return index_patches_; }

  // The rows that leaves have reported reading.
  uint64_t& read_row_count() { return read_row_count_; }
  uint64_t call_count() const { return call_count_; }
  // The sum over all calls.
  uint64_t target_count() const { return target_count_; }

  // Makes Call() ignore `is_last`, because a stored function of the statement may call too.
  void ExpectNestedCalls() { allows_single_call_ = false; }
  // Makes the calls part of the statement of `enclosing`. A failure then undoes only their writes.
  void NestInside(CallChannel* enclosing) {
    enclosing_ = enclosing;
    savepoint_ = session_->CreateSavepoint();
  }

  // `is_last` promises that no call follows, and that the statement succeeds if a write does.
  StatusOr<CallResultPointer> Call(const ProgramPointer& program, std::string_view shared_arguments,
                                   std::span<const access::Target> targets, bool is_last) {
    if (enclosing_ != nullptr) [[unlikely]] {
      return CallEnclosing(program, shared_arguments, targets);
    }
    const bool is_locked = !table_locks_.empty() && UsesLockedTable(*program, table_locks_);
    if (!has_begun_) {
      has_begun_ = true;
      options_.is_single_call = is_last && allows_single_call_ &&
                                !(is_locked && program->kind == access::Program::Kind::kWrite);
      session_->BeginStatement(options_);
    }
    ++call_count_;
    target_count_ += targets.size();
    if (is_locked) [[unlikely]] {
      return CallUnderTableLocks(*session_, table_locks_, program, shared_arguments, targets);
    }
    return session_->Call(program, shared_arguments, targets);
  }

  // Returns whether a later call can fail with RetryReason::kSnapshotConflict in ordinary
  // operation.
  bool MayRestart() const {
    if (enclosing_ != nullptr) return enclosing_->MayRestart();
    return options_.is_restartable && !options_.is_single_call && !session_->IsSnapshotPinned();
  }

  // Makes MayRestart() false. Returns false if that is too late, because a call has been made.
  bool TryPreventRestart() {
    if (enclosing_ != nullptr) return enclosing_->TryPreventRestart();
    if (!has_begun_) options_.is_restartable = options_.restarts_after_deadlock = false;
    return !has_begun_;
  }

  // Allows further calls after one with `is_last` has failed with `error`. Returns a different
  // error if the transaction has ended.
  Status ContinueAfterFailure(const Status& error) {
    if (!options_.is_single_call) return OkStatus();
    has_begun_ = false;
    Status status = session_->EndStatement(error);
    return status == error ? OkStatus() : std::move(status);
  }

  // Ends the statement, as DataSession::EndStatement() does.
  Status Finish(Status status) {
    if (has_nested_write_ && !status.ok())
      TL_RETURN_IF_ERROR(session_->RollbackToSavepoint(savepoint_));
    return has_begun_ ? session_->EndStatement(std::move(status)) : std::move(status);
  }

 private:
  StatusOr<CallResultPointer> CallEnclosing(const ProgramPointer& program,
                                            std::string_view shared_arguments,
                                            std::span<const access::Target> targets);

  access::DataSession* session_;
  uint32_t partition_count_;
  access::StatementOptions options_;
  std::span<const catalog::TableLock> table_locks_;
  uint64_t read_row_count_ = 0;
  uint64_t call_count_ = 0;
  uint64_t target_count_ = 0;
  std::map<uint32_t, std::string> index_patches_;
  bool has_begun_ = false;
  bool allows_single_call_ = true;
  bool has_nested_write_ = false;
  CallChannel* enclosing_ = nullptr;
  uint64_t savepoint_ = 0;  // Before the calls through `enclosing_`.
};

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_CALL_CHANNEL_H_
