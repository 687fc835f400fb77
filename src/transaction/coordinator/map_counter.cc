#include "transaction/coordinator/map_counter.h"

#include <chrono>
#include <utility>

#include "access/data_session.h"
#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/errors.h"
#include "io/await_callback.h"
#include "io/phase_timer.h"

namespace twinleaf::transaction {
namespace {

constexpr uint8_t kFormatVersion = GetConstantFormatVersion<StoredFormat::kMapCounter>();
constexpr Duration kTimeout = std::chrono::seconds(3);
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);

}  // namespace

MapCounter::MapCounter(const io::Clock* clock, topology::ControlClient* control, uint32_t id)
    : clock_(clock),
      control_(control),
      key_(access::MakeMapCounterKey(id)),
      deadline_(clock->GetMonotonicTime() + kTimeout) {}

StatusOr<uint64_t> MapCounter::Read() {
  while (!(control_->HasMaster() && SynchronizeMap().ok()) && PollVoters() == 0) {
    TL_RETURN_IF_ERROR(WaitBeforeRetry());
  }
  return GetLocalValue();
}

Status MapCounter::Raise(uint64_t value) {
  while (true) {
    TL_ASSIGN_OR_RETURN(const uint64_t stored_value, GetLocalValue());
    if (stored_value >= value) break;
    topology::MapChange change;
    change.mutable_catalog()->set_expected_version(control_->GetMap()->state().catalog().version());
    ByteWriter writer(&(*change.mutable_catalog()->mutable_puts())[key_]);
    writer.WriteFixed(kFormatVersion);
    writer.WriteVarint(value);
    const auto status = io::AwaitCallback<Status>(
        [&](auto callback) { control_->SubmitChange(std::move(change), callback); });
    if (!status.ok()) TL_RETURN_IF_ERROR(WaitBeforeRetry());
  }
  const uint64_t version = control_->GetMap()->version();
  while (PollVoters() < version) TL_RETURN_IF_ERROR(WaitBeforeRetry());
  return OkStatus();
}

StatusOr<uint64_t> MapCounter::GetLocalValue() const {
  const auto& entries = control_->GetMap()->state().catalog().entries();
  const auto entry = entries.find(key_);
  if (entry == entries.end()) return 0;
  ByteReader reader(entry->second);
  const auto version = reader.ReadFixed<uint8_t>();
  const uint64_t value = reader.ReadVarint();
  if (version == kFormatVersion && reader.ok()) return value;
  return MakeError(errors::kCorruption,
                   "Catalog entry {} is malformed, or has format version {}, expected {}", key_,
                   version, kFormatVersion);
}

Status MapCounter::SynchronizeMap() {
  const io::PhaseScope phase(Phase::kClusterWait);
  return io::AwaitCallback<Status>([&](auto callback) { control_->SynchronizeMap(callback); });
}

uint64_t MapCounter::PollVoters() {
  const io::PhaseScope phase(Phase::kClusterWait);
  return io::AwaitCallback<uint64_t>([&](auto callback) { control_->FetchMapFromPeers(callback); });
}

Status MapCounter::WaitBeforeRetry() const {
  if (clock_->GetMonotonicTime() >= deadline_) {
    return MakeError(errors::kRetryable,
                     "a partition is unavailable, and no master can stand in for it; try again");
  }
  const io::PhaseScope phase(Phase::kClusterWait);
  io::SleepFiber(kRetryDelay);
  return OkStatus();
}

}  // namespace twinleaf::transaction
