#ifndef TWINLEAF_TESTS_SIMULATION_HARNESS_INSTRUMENTED_DATA_CLIENT_H_
#define TWINLEAF_TESTS_SIMULATION_HARNESS_INSTRUMENTED_DATA_CLIENT_H_

#include <cstdint>
#include <memory>
#include <set>
#include <span>
#include <utility>

#include "access/data_session.h"

namespace twinleaf::simulation {

// Passes everything through to `client`. It counts the calls, and can fail them.
class InstrumentedDataClient final : public access::DataClient {
 public:
  explicit InstrumentedDataClient(access::DataClient* client) : client_(client) {}

  // A call that targets an unavailable partition is not sent, and fails with errors::kRetryable.
  void SetPartitionAvailable(PartitionId partition, bool is_available);

  // The calls of all sessions, and the sum of their target counts.
  uint64_t call_count() const { return call_count_; }
  uint64_t target_count() const { return target_count_; }

  uint32_t GetPartitionCount() const override { return client_->GetPartitionCount(); }
  const io::Environment& GetEnvironment() const override { return client_->GetEnvironment(); }
  void StartBackgroundFiber(Task task) override { client_->StartBackgroundFiber(std::move(task)); }
  void ReportEvent(std::string_view kind, std::string_view detail) override {
    client_->ReportEvent(kind, detail);
  }
  uint64_t ReadClock() override { return client_->ReadClock(); }
  access::CommitEvidence GetCommitEvidence() override { return client_->GetCommitEvidence(); }
  void ObserveCommitEvidence(const access::CommitEvidence& evidence) override {
    client_->ObserveCommitEvidence(evidence);
  }
  std::unique_ptr<access::DataSession> CreateSession() override;
  access::ForcedRecovery* GetForcedRecovery() override { return client_->GetForcedRecovery(); }
  Status RaiseTableBarrier(access::TableVersion minimum,
                           std::span<const KeyRange> obsolete_ranges) override {
    return client_->RaiseTableBarrier(minimum, obsolete_ranges);
  }
  Status StartChangeLog(access::TableVersion owner, const access::ChangeLog& log) override {
    return client_->StartChangeLog(owner, log);
  }
  Status RaiseTableBarrierAndIngest(access::TableVersion minimum, access::LoadId load_id) override {
    return client_->RaiseTableBarrierAndIngest(minimum, load_id);
  }
  Status RaisePartitionBarrier(PartitionId partition, access::TableVersion minimum,
                               std::span<const KeyRange> obsolete_ranges,
                               access::LoadId load_id) override {
    return client_->RaisePartitionBarrier(partition, minimum, obsolete_ranges, load_id);
  }
  Status WaitForTransactions(TableId table_id) override {
    return client_->WaitForTransactions(table_id);
  }
  Status RaiseMapCounter(uint32_t id, uint64_t value) override {
    return client_->RaiseMapCounter(id, value);
  }
  StatusOr<uint64_t> ReadMapCounter(uint32_t id) override { return client_->ReadMapCounter(id); }
  void RaiseMapCounterLater(uint32_t id, uint64_t value) override {
    client_->RaiseMapCounterLater(id, value);
  }
  StatusOr<uint64_t> ReadLocalMapCounter(uint32_t id) override {
    return client_->ReadLocalMapCounter(id);
  }

 private:
  class Session;

  access::DataClient* client_;
  std::set<PartitionId> unavailable_partitions_;
  uint64_t call_count_ = 0;
  uint64_t target_count_ = 0;
};

}  // namespace twinleaf::simulation

#endif  // TWINLEAF_TESTS_SIMULATION_HARNESS_INSTRUMENTED_DATA_CLIENT_H_
