#include "aggregator/connection/connection_memory.h"

#include <algorithm>

#include "base/errors.h"
#include "base/overload_error.h"

namespace twinleaf::aggregator {
namespace {

// Measured; see journal/bugs/fixed/limits/connection-memory.md.
constexpr size_t kConnectionSize = size_t{3} << 10;
constexpr size_t kTlsStateSize = size_t{20} << 10;
constexpr size_t kCommandSize = size_t{14} << 10;
constexpr size_t kMinShare = size_t{4} << 20;
constexpr size_t kMaxReserveCount = 128;

}  // namespace

Status MakeCommandLimitError() {
  return MakeOverloadError(
      "The aggregator's --memory-limit allows no more waiting or long "
      "statements; try restarting transaction");
}

void ConnectionMemory::RemoveConnection(bool has_tls_state) {
  --connection_count_;
  if (has_tls_state) --tls_count_;
}

Status ConnectionMemory::CheckConnections() const {
  if (GetSize(0) <= std::max(GetShare(), kMinShare)) return OkStatus();
  return MakeError(errors::kTooManyConnections,
                   "Too many connections: the node's --memory-limit allows {} bytes for them",
                   GetMemoryBudget());
}

Status ConnectionMemory::CheckCommands(size_t command_count, bool is_in_transaction) const {
  const size_t share = std::max(GetShare(), kMinShare);
  if (GetSize(command_count) <= share + share / (is_in_transaction ? 6 : 8)) [[likely]] {
    return OkStatus();
  }
  return MakeCommandLimitError();
}

bool ConnectionMemory::IsReserveFull() const { return reserve_count_ >= kMaxReserveCount; }

void ConnectionMemory::ReleaseReserve() {
  --reserve_count_;
  if (reserve_waiters_.empty() || reserve_timer_.is_pending()) return;
  reserve_timer_.Start(Duration::zero(), [this] {
    while (!reserve_waiters_.empty() && !IsReserveFull()) {
      Task task = std::move(reserve_waiters_.front());
      reserve_waiters_.pop_front();
      task();
    }
  });
}

void ConnectionMemory::UpdateReservation(size_t command_count) {
  const size_t size = GetSize(command_count);
  reservation_.ForceResize(size - std::min(size, GetShare() / 8));
}

size_t ConnectionMemory::GetSize(size_t command_count) const {
  return connection_count_ * kConnectionSize + tls_count_ * kTlsStateSize +
         command_count * kCommandSize;
}

}  // namespace twinleaf::aggregator
