#include "transaction/coordinator/scan_admission.h"

#include <algorithm>

#include "base/node_memory.h"

namespace twinleaf::transaction {
namespace {

constexpr size_t kMaxTotalReplySize = size_t{32} << 20;
constexpr size_t kBudgetDivisor = 4;
// One program gets only this part of the total, so that others need not queue behind its burst.
constexpr size_t kProgramDivisor = 4;
// An older round is computing, or has a silent shard. It must not delay the others.
constexpr Duration kMaxRoundAge = std::chrono::milliseconds(200);
constexpr size_t kMaxShortProgramCount = 16384;

}  // namespace

void ScanAdmission::RecordResult(const access::Program::Id& id, bool is_short) {
  if (!is_short) {
    short_program_ids_.erase(id);
    return;
  }
  if (short_program_ids_.size() == kMaxShortProgramCount) short_program_ids_.clear();
  short_program_ids_.insert(id);
}

std::optional<ScanAdmission::Ticket> ScanAdmission::TryStartRound(const Round& round) {
  size_t program_size = 0;
  size_t total_size = 0;
  for (const Round& other : rounds_) {
    if (round.start_time - other.start_time > kMaxRoundAge) break;
    total_size += other.reply_size;
    if (other.program_id == round.program_id) program_size += other.reply_size;
  }
  const size_t max_size = std::min(kMaxTotalReplySize, GetMemoryBudget() / kBudgetDivisor);
  if (program_size > max_size / kProgramDivisor || total_size > max_size) return std::nullopt;
  return rounds_.insert(rounds_.begin(), round);
}

}  // namespace twinleaf::transaction
