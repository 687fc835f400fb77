#include "master/map_tracker.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "master/reconciler.h"

namespace twinleaf::master {
namespace {

// In a map of up to this many partitions, each step asserts that no edit was left unmarked.
constexpr int kMaxVerifiedPartitionCount = 64;

void SortDistinctIds(std::vector<PartitionId>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

void AssignAllIds(const topology::ClusterState& state, std::vector<PartitionId>& ids) {
  ids.resize(state.partitions_size());
  std::iota(ids.begin(), ids.end(), 0);
}

}  // namespace

MapTracker::MapTracker(topology::ClusterState* state)
    : state_(state), encoded_partitions_(state->partitions_size()) {
  MarkAllPartitions();
}

void MapTracker::MarkPartition(PartitionId id) {
  if (id < encoded_partitions_.size()) marked_ids_.push_back(id);
}

void MapTracker::MarkAllPartitions() { AssignAllIds(*state_, marked_ids_); }

uint64_t MapTracker::RefreshLayout() {
  std::string& layout = encoding_buffer_;
  state_->settings().SerializeToString(&layout);
  for (const topology::Node& node : state_->nodes()) node.AppendToString(&layout);
  const auto& home_ids = state_->home_leaf_ids();
  layout.append(reinterpret_cast<const char*>(home_ids.data()), home_ids.size() * sizeof(NodeId));
  if (layout == encoded_layout_) return layout_number_;
  encoded_layout_ = layout;
  return ++layout_number_;
}

const std::vector<PartitionId>& MapTracker::SelectUnsettledPartitions() {
  if (std::exchange(selected_layout_number_, layout_number_) != layout_number_) {
    AssignAllIds(*state_, unsettled_ids_);
  } else if (!marked_ids_.empty()) {
    unsettled_ids_.insert(unsettled_ids_.end(), marked_ids_.begin(), marked_ids_.end());
    SortDistinctIds(unsettled_ids_);
  }
  std::erase_if(unsettled_ids_, [&](PartitionId id) { return !NeedsReconciliation(*state_, id); });
  return unsettled_ids_;
}

bool MapTracker::FinishStep() {
  SortDistinctIds(marked_ids_);
  for (const PartitionId id : std::exchange(marked_ids_, {})) {
    if (RefreshPartition(id)) changed_ids_.push_back(id);
  }
  if (state_->partitions_size() <= kMaxVerifiedPartitionCount) {
    for (PartitionId id = 0; id < encoded_partitions_.size(); ++id) {
      const bool has_changed = RefreshPartition(id);
      TL_CHECK(!has_changed, "partition {} was edited, but not marked", id);
    }
  }
  // The catalog's version stands for its entries, which can be large.
  return !changed_ids_.empty() ||
         EncodeOtherFields(/*includes_catalog_entries=*/false) != proposed_other_fields_;
}

// The fields of a Protobuf message can be in any order.
std::string MapTracker::EncodeProposal() {
  TL_CHECK(marked_ids_.empty(), "{} partitions were marked after the step", marked_ids_.size());
  proposed_partition_ids_ = std::exchange(changed_ids_, {});
  proposed_other_fields_ = EncodeOtherFields(/*includes_catalog_entries=*/false);
  std::string payload = EncodeOtherFields(/*includes_catalog_entries=*/true);
  size_t size = payload.size();
  for (const std::string& field : encoded_partitions_) size += field.size();
  payload.reserve(size);
  for (const std::string& field : encoded_partitions_) payload += field;
  return payload;
}

std::string MapTracker::EncodeOtherFields(bool includes_catalog_entries) {
  google::protobuf::RepeatedPtrField<topology::Partition> partitions;
  google::protobuf::Map<std::string, std::string> entries;
  const auto swap_omitted_fields = [&] {
    partitions.Swap(state_->mutable_partitions());
    if (!includes_catalog_entries) entries.swap(*state_->mutable_catalog()->mutable_entries());
  };
  swap_omitted_fields();
  std::string bytes = state_->SerializeAsString();
  swap_omitted_fields();
  return bytes;
}

bool MapTracker::RefreshPartition(PartitionId id) {
  encoding_buffer_.clear();
  AppendPartitionField(state_->partitions(static_cast<int>(id)), &encoding_buffer_);
  if (encoding_buffer_ == encoded_partitions_[id]) return false;
  encoded_partitions_[id] = encoding_buffer_;
  return true;
}

}  // namespace twinleaf::master
