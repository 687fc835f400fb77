#include "replication/witness/gap_detector.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "topology/witness_selection.h"

namespace twinleaf::replication {

struct GapDetector::Check {
  void AddSummary(const WitnessSummary& summary) {
    for (const auto& [last, range] : summary.records.ranges()) records.Add(range);
    if (--missing_answer_count > 0) return;
    has_gap = records.GetChain(committed).epoch_ends.front().epoch >= log_epoch;
  }

  Epoch log_epoch = 0;
  LogPosition committed;
  size_t missing_answer_count = 0;
  RecordRangeSet records;
  bool has_gap = false;
};

void GapDetector::StartCheck(const topology::ClusterMap& map) {
  const topology::Partition& partition = map.GetPartition(log_->id());
  std::vector<NodeId> holder_ids = topology::ListRecordHolders(partition);
  std::erase_if(holder_ids,
                [&](NodeId id) { return topology::MakeLeafLookup(map.state())(id).is_down; });
  check_ = std::make_shared<Check>(
      Check{partition.witness_log_epoch(), log_->committed(), holder_ids.size()});
  // The timeout of a query would close a link that commits wait for.
  if (std::ranges::any_of(holder_ids, [this](NodeId id) { return client_->IsSuspected(id); })) {
    return;
  }
  for (const NodeId holder_id : holder_ids) {
    client_->reader().QuerySummary(holder_id, {log_->id(), check_->log_epoch}, /*fence_epoch=*/0,
                                   [check = check_](const std::optional<WitnessSummary>& summary) {
                                     if (summary) check->AddSummary(*summary);
                                   });
  }
}

bool GapDetector::HasGap(Epoch log_epoch) const {
  return check_ != nullptr && check_->has_gap && check_->log_epoch == log_epoch;
}

}  // namespace twinleaf::replication
