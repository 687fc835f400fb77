#include "transaction/engine/history_keeper.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/node_memory.h"

namespace twinleaf::transaction {
namespace {

constexpr Duration kHistoryTickPeriod = std::chrono::seconds(1);
constexpr Duration kRetention = std::chrono::seconds(5);
// The histories of one shard may take this part of the memory budget.
constexpr size_t kHistorySizeDivisor = 32;

}  // namespace

void HistoryKeeper::Enable() {
  if (std::exchange(is_enabled_, true)) return;
  Tick();
  timer_.StartPeriodic(kHistoryTickPeriod, [this] { Tick(); });
}

void HistoryKeeper::HandlePrimaryStarted(Partition& partition) {
  if (is_enabled_) StartSegment(partition, shard_.store->CreateSnapshot());
}

void HistoryKeeper::HandlePrimaryStopped(const std::shared_ptr<Partition>& partition) {
  if (is_enabled_ && partition->GetHandoverTime()) {
    former_terms_.push_back(partition);
  } else {
    partition->version_history().Clear();
  }
}

std::shared_ptr<Partition> HistoryKeeper::FindFormerTerm(PartitionId id, Timestamp timestamp,
                                                         MonotonicTime start_time) const {
  const auto includes_snapshot = [&](const std::shared_ptr<Partition>& term) {
    return term != nullptr && term->id() == id && term->GetHandoverTime() > start_time &&
           timestamp <= term->committed_ceiling();
  };
  const auto term = std::ranges::find_if(former_terms_, includes_snapshot);
  if (term != former_terms_.end()) return *term;
  return includes_snapshot(shard_.FindPartition(id)) ? shard_.FindPartition(id) : nullptr;
}

void HistoryKeeper::StartSegment(Partition& partition,
                                 std::shared_ptr<storage::RowReader> rows) const {
  VersionHistory& history = partition.version_history();
  history.set_max_size(1 + GetMemoryBudget() / kHistorySizeDivisor /
                               std::max<size_t>(shard_.partitions.size(), 1));
  history.StartSegment(std::move(rows), partition.max_applied_timestamp());
}

void HistoryKeeper::Tick() {
  const std::shared_ptr<storage::RowReader> rows = shard_.store->CreateSnapshot();
  size_t size = 0;
  for (const auto& [id, partition] : shard_.partitions) {
    StartSegment(*partition, rows);
    partition->version_history().Tick(kRetention / kHistoryTickPeriod);
    size += partition->version_history().size();
  }
  memory_.ForceResize(size);
  const MonotonicTime horizon = shard_.environment.clock->GetMonotonicTime() - kRetention;
  std::erase_if(former_terms_, [&](const std::shared_ptr<Partition>& term) {
    if (term->GetHandoverTime() > horizon) return false;
    term->version_history().Clear();  // A pinned snapshot can keep the term for much longer.
    return true;
  });
}

}  // namespace twinleaf::transaction
