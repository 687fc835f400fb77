#include "tests/simulation/harness/instrumented_data_client.h"

#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "execution/fragment/program_kinds.h"

namespace twinleaf::simulation {

class InstrumentedDataClient::Session final : public access::DataSession {
 public:
  explicit Session(InstrumentedDataClient* owner)
      : owner_(owner), session_(owner->client_->CreateSession()) {}

  StatusOr<std::unique_ptr<access::CallResult>> Call(
      const std::shared_ptr<const access::Program>& program, std::string_view shared_arguments,
      std::span<const access::Target> targets) override {
    TL_CHECK(remaining_call_count_-- > 0, "a statement with is_single_call made a second call");
    // A table sample belongs to no statement.
    if (!program->code.starts_with(execution::MakeProgramHeader(execution::ProgramKind::kSample))) {
      ++owner_->call_count_;
      owner_->target_count_ += targets.size();
    }
    for (const access::Target& target : targets) {
      if (!owner_->unavailable_partitions_.contains(target.partition)) continue;
      return MakeError(errors::kRetryable, "Partition {} is unavailable", target.partition);
    }
    return session_->Call(program, shared_arguments, targets);
  }

  void BeginStatement(const access::StatementOptions& options) override {
    remaining_call_count_ = options.is_single_call ? 1 : UINT64_MAX;
    session_->BeginStatement(options);
  }

  void BeginTransaction(access::Isolation isolation) override {
    session_->BeginTransaction(isolation);
  }
  bool IsInTransaction() const override { return session_->IsInTransaction(); }
  Status Commit() override { return session_->Commit(); }
  void Rollback() override { session_->Rollback(); }
  void RollbackAndWait() override { session_->RollbackAndWait(); }
  Status AcquireTransactionSnapshot() override { return session_->AcquireTransactionSnapshot(); }
  uint64_t CreateSavepoint() override { return session_->CreateSavepoint(); }
  Status RollbackToSavepoint(uint64_t savepoint) override {
    return session_->RollbackToSavepoint(savepoint);
  }
  PartitionId ChooseAvailablePartition() override { return session_->ChooseAvailablePartition(); }
  std::optional<access::MoveRecordPlacement> PlaceMoveRecord(PartitionId partition,
                                                             uint32_t index_id) override {
    return session_->PlaceMoveRecord(partition, index_id);
  }
  void ReportUnrecordedMove(uint32_t index_id) override {
    session_->ReportUnrecordedMove(index_id);
  }
  std::unique_ptr<access::CommitHook>* GetCommitHookSlot() override {
    return session_->GetCommitHookSlot();
  }
  const access::WriteConflicts* GetWriteConflicts() const override {
    return session_->GetWriteConflicts();
  }
  bool IsSnapshotPinned() const override { return session_->IsSnapshotPinned(); }
  Status EndStatement(Status status) override { return session_->EndStatement(std::move(status)); }
  void Interrupt() override { session_->Interrupt(); }
  void SetFencingToken(uint64_t map_version) override { session_->SetFencingToken(map_version); }
  void SetAdmittedCatalogVersion(uint64_t catalog_version) override {
    session_->SetAdmittedCatalogVersion(catalog_version);
  }
  std::weak_ptr<const void> WatchUndecidedCommits() const override {
    return session_->WatchUndecidedCommits();
  }

 private:
  InstrumentedDataClient* owner_;
  std::unique_ptr<access::DataSession> session_;
  uint64_t remaining_call_count_ = 0;
};

void InstrumentedDataClient::SetPartitionAvailable(PartitionId partition, bool is_available) {
  if (is_available) {
    unavailable_partitions_.erase(partition);
  } else {
    unavailable_partitions_.insert(partition);
  }
}

std::unique_ptr<access::DataSession> InstrumentedDataClient::CreateSession() {
  return std::make_unique<Session>(this);
}

}  // namespace twinleaf::simulation
