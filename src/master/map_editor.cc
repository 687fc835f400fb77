#include "master/map_editor.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace twinleaf::master {
namespace {

using topology::Node;

constexpr int kMaxEventCount = 500;

}  // namespace

void MapEditor::AddEvent(std::string_view kind, std::string_view node_name, std::string detail) {
  topology::ClusterEvent& event = *state_->add_events();
  event.set_map_version(state_->version() + 1);
  event.set_time_microseconds(
      std::chrono::duration_cast<std::chrono::microseconds>(time_.time_since_epoch()).count());
  event.set_kind(std::string(kind));
  event.set_node_name(std::string(node_name));
  event.set_detail(std::move(detail));
  if (state_->events_size() > kMaxEventCount) state_->mutable_events()->DeleteSubrange(0, 1);
}

void MapEditor::RecordEndOfBoot(const Node& node) {
  if (node.role() != Node::AGGREGATOR || node.boot_id() == 0) return;
  state_->set_aggregator_restart_version(state_->version() + 1);
}

void MapEditor::PairLeaves(Node& first, Node& second) {
  UnpairLeaf(first);
  UnpairLeaf(second);
  first.set_partner_id(second.id());
  second.set_partner_id(first.id());
}

void MapEditor::UnpairLeaf(Node& leaf) {
  if (Node* partner = FindNode(leaf.partner_id())) partner->clear_partner_id();
  leaf.clear_partner_id();
}

void MapEditor::ReplaceLeaf(Node& leaf, Node& replacement) {
  if (Node* partner = FindNode(leaf.partner_id())) PairLeaves(*partner, replacement);
  replacement.set_assignment(Node::MEMBER);
  replacement.set_awaits_partitions(leaf.awaits_partitions());
  TransferHomes(leaf.id(), replacement.id());
  AddEvent("leaf_replaced", leaf.name(), "by " + replacement.name());
}

void MapEditor::TransferHomes(NodeId source_id, NodeId target_id) {
  std::ranges::replace(*state_->mutable_home_leaf_ids(), source_id, target_id);
}

void MapEditor::ApplyMoves(std::span<const topology::PartitionMove> moves) {
  if (moves.empty()) return;
  state_->mutable_home_leaf_ids()->Resize(state_->partitions_size(), 0);
  for (const topology::PartitionMove& move : moves) {
    state_->set_home_leaf_ids(static_cast<int>(move.partition), move.target_id);
  }
}

}  // namespace twinleaf::master
