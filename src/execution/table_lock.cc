#include "execution/table_lock.h"

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "catalog/table.h"
#include "execution/call_channel.h"
#include "execution/fragment/leaf_program.h"
#include "execution/fragment/program_kinds.h"
#include "execution/malformed_error.h"
#include "execution/table_codec.h"

namespace twinleaf::execution {
namespace {

using access::Program;

enum class LockAction : uint8_t {
  kShare,
  // Locks exclusively. Then stores the arguments as the value, if there are any and there is none.
  kExclude,
  kReadValue,
};

class TableLockProgram : public access::LoadedProgram {
 public:
  TableLockProgram(LockAction action, std::string key) : action_(action), key_(std::move(key)) {}

  Status Run(access::ProgramContext& context) const override {
    access::PartitionAccess& partition = context.GetPartition(0);
    if (action_ == LockAction::kReadValue) {
      return partition.Get(key_, &context.GetOutput()).status();
    }
    const access::LockMode mode =
        action_ == LockAction::kShare ? access::LockMode::kShared : access::LockMode::kExclusive;
    TL_RETURN_IF_ERROR(partition.Lock(key_, mode, access::LockWait::kWait));
    if (context.GetSharedArguments().empty()) return OkStatus();
    std::string value;
    TL_ASSIGN_OR_RETURN(const bool exists, partition.Get(key_, &value));
    return exists ? OkStatus() : partition.Put(key_, context.GetSharedArguments());
  }

 private:
  LockAction action_;
  std::string key_;
};

// Ingested rows have no commit timestamp, but the outcome has one. So a partition's view is
// consistent with all others if it has the rows exactly when it has the outcome OK.
class LoadGuardProgram : public access::LoadedProgram {
 public:
  LoadGuardProgram(std::vector<access::LoadId> load_ids, LoadedProgramPointer program)
      : load_ids_(std::move(load_ids)), program_(std::move(program)) {}

  Status Run(access::ProgramContext& context) const override {
    for (size_t i = 0; i < context.GetPartitionCount(); ++i) {
      for (const access::LoadId load_id : load_ids_) {
        TL_RETURN_IF_ERROR(CheckPartition(context.GetPartition(i), load_id));
      }
    }
    return program_->Run(context);
  }

 private:
  static Status CheckPartition(access::PartitionAccess& partition, access::LoadId load_id) {
    std::string value;
    TL_ASSIGN_OR_RETURN(const bool has_outcome, partition.Get(MakeKeyPrefix(load_id), &value));
    ByteReader reader(value);
    const bool is_committed = has_outcome && ReadStatus(reader).ok();
    // The ingestion deletes the marker.
    TL_ASSIGN_OR_RETURN(
        const bool has_runs,
        partition.Get(access::MakeMarkerKey(load_id, access::LoadStage::kBuild), &value));
    if (is_committed != has_runs) return OkStatus();
    return MakeRetryError(access::RetryReason::kTableIsBusy,
                          "LOAD DATA is adding rows to partition {}", partition.GetPartitionId());
  }

  std::vector<access::LoadId> load_ids_;
  LoadedProgramPointer program_;
};

// It names no table, so a fence neither refuses it nor waits for it.
ProgramPointer MakeLockProgram(LockAction action, const catalog::TableLock& lock) {
  std::string code = MakeProgramHeader(ProgramKind::kTableLock);
  ByteWriter writer(&code);
  writer.WriteFixed(action);
  writer.WriteFixed(lock.storage_id);
  return std::make_shared<Program>(
      action == LockAction::kReadValue ? Program::Kind::kShortRead : Program::Kind::kWrite,
      std::vector<access::TableVersion>(), std::move(code),
      action == LockAction::kShare ? Program::Effect::kLockOnly : Program::Effect::kAny);
}

ProgramPointer AddLoadGuard(const Program& program, std::span<const access::LoadId> load_ids) {
  std::string code = MakeProgramHeader(ProgramKind::kLoadGuard);
  ByteWriter writer(&code);
  writer.WriteVarint(load_ids.size());
  for (const access::LoadId load_id : load_ids) writer.WriteFixed(load_id);
  writer.WriteRaw(program.code);
  return std::make_shared<Program>(program.kind, program.tables, std::move(code), program.effect);
}

bool UsesTable(const Program& program, TableId table_id) {
  return std::ranges::count(program.tables, table_id, &access::TableVersion::table_id) != 0;
}

}  // namespace

StatusOr<LoadedProgramPointer> LoadTableLockProgram(ByteReader& reader) {
  const auto action = reader.ReadFixed<LockAction>();
  std::string key = MakeKeyPrefix(reader.ReadFixed<catalog::StorageId>());
  if (!reader.ok() || action > LockAction::kReadValue || key.front() == '\0') {
    return MakeMalformedError("table lock program");
  }
  return std::make_shared<TableLockProgram>(action, std::move(key));
}

StatusOr<LoadedProgramPointer> LoadGuardedProgram(ByteReader& reader) {
  std::vector<access::LoadId> load_ids(reader.ReadCount());
  for (access::LoadId& load_id : load_ids) load_id = reader.ReadFixed<access::LoadId>();
  if (!reader.ok() || reader.remaining().starts_with(MakeProgramHeader(ProgramKind::kLoadGuard))) {
    return MakeMalformedError("load guard");
  }
  TL_ASSIGN_OR_RETURN(LoadedProgramPointer program, LoadProgram(reader.remaining()));
  return std::make_shared<LoadGuardProgram>(std::move(load_ids), std::move(program));
}

bool UsesLockedTable(const Program& program, std::span<const catalog::TableLock> locks) {
  return std::ranges::any_of(
      locks, [&](const catalog::TableLock& lock) { return UsesTable(program, lock.table_id); });
}

StatusOr<CallResultPointer> CallUnderTableLocks(access::DataSession& session,
                                                std::span<const catalog::TableLock> locks,
                                                ProgramPointer program,
                                                std::string_view shared_arguments,
                                                std::span<const access::Target> targets) {
  std::vector<access::LoadId> load_ids;
  for (const catalog::TableLock& lock : locks) {
    if (!UsesTable(*program, lock.table_id)) continue;
    if (lock.is_load) load_ids.push_back(lock.storage_id);
    if (program->kind != Program::Kind::kWrite || targets.empty()) continue;
    const access::Target target{targets[0].partition};
    TL_RETURN_IF_ERROR(
        session.Call(MakeLockProgram(LockAction::kShare, lock), {}, {&target, 1}).status());
  }
  if (!load_ids.empty()) program = AddLoadGuard(*program, load_ids);
  return session.Call(program, shared_arguments, targets);
}

StatusOr<std::optional<Status>> ReadLoadOutcome(access::DataClient& client,
                                                const catalog::TableLock& lock) {
  const std::unique_ptr<access::DataSession> session = client.CreateSession();
  const ProgramPointer program = MakeLockProgram(LockAction::kReadValue, lock);
  const access::Target target{session->ChooseAvailablePartition()};
  CallChannel channel(session.get(), client.GetPartitionCount());
  std::optional<Status> outcome;
  TL_RETURN_IF_ERROR(channel.Finish([&]() -> Status {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        channel.Call(program, {}, {&target, 1}, /*is_last=*/true));
    return ReadRecords(*result, [&](ByteReader& reader) {
      outcome = ReadStatus(reader);
      return OkStatus();
    });
  }()));
  return outcome;
}

ExclusiveTableLock::ExclusiveTableLock(access::DataClient& client, const catalog::TableLock& lock)
    : session_(client.CreateSession()), partition_count_(client.GetPartitionCount()), lock_(lock) {
  session_->BeginTransaction(access::Isolation::kReadCommitted);
}

StatusOr<ExclusiveTableLock> ExclusiveTableLock::Acquire(
    access::DataClient& client, const catalog::TableLock& lock, Duration timeout,
    io::EventLoop* loop, absl::FunctionRef<Status()> check_cancellation) {
  constexpr Duration kCancellationCheckInterval = std::chrono::milliseconds(200);
  ExclusiveTableLock result(client, lock);
  Status cancellation;
  io::Timer timer(loop);
  timer.StartPeriodic(kCancellationCheckInterval, [&] {
    cancellation.Update(check_cancellation());
    if (!cancellation.ok()) result.session_->Interrupt();
  });
  const Status status = result.CallAllPartitions({}, timeout);
  timer.Cancel();
  TL_RETURN_IF_ERROR(cancellation);
  TL_RETURN_IF_ERROR(status);
  // With early lock release, the last commits are not visible yet. Any fence waits for them.
  TL_RETURN_IF_ERROR(client.RaiseTableBarrier({lock.table_id, 0}, {}));
  return result;
}

Status ExclusiveTableLock::CommitLoadOutcome(const Status& outcome) {
  std::string value;
  ByteWriter writer(&value);
  WriteStatus(outcome, writer);
  TL_RETURN_IF_ERROR(CallAllPartitions(value, Duration::zero()));
  return session_->Commit();
}

Status ExclusiveTableLock::CallAllPartitions(std::string_view arguments,
                                             Duration lock_wait_timeout) {
  Targets targets;
  for (PartitionId id = 0; id < partition_count_; ++id) targets.push_back({id});
  CallChannel channel(session_.get(), partition_count_,
                      {.restarts_after_deadlock = true, .lock_wait_timeout = lock_wait_timeout});
  const ProgramPointer program = MakeLockProgram(LockAction::kExclude, lock_);
  Status status = channel.Call(program, arguments, targets, /*is_last=*/true).status();
  return channel.Finish(std::move(status));
}

}  // namespace twinleaf::execution
