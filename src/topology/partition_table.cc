#include "topology/partition_table.h"

#include <algorithm>

namespace twinleaf::topology {

PartitionTable PartitionTable::ApplyChanges(Changes changes) const {
  PartitionTable table = *this;
  for (auto& [id, partition] : changes) {
    const size_t index = id / kChunkSize;
    if (index == table.chunks_.size()) table.chunks_.push_back(std::make_shared<Chunk>());
    std::shared_ptr<Chunk>& chunk = table.chunks_[index];
    if (index < chunks_.size() && chunk == chunks_[index]) chunk = std::make_shared<Chunk>(*chunk);
    (*chunk)[id % kChunkSize] = std::move(partition);
    table.size_ = std::max<size_t>(table.size_, id + 1);
  }
  return table;
}

std::vector<PartitionId> PartitionTable::ListUnsharedIds(const PartitionTable& other) const {
  std::vector<PartitionId> ids;
  for (size_t index = 0; index < chunks_.size(); ++index) {
    const Chunk* chunk = chunks_[index].get();
    const Chunk* other_chunk = index < other.chunks_.size() ? other.chunks_[index].get() : nullptr;
    if (chunk == other_chunk) continue;
    for (size_t i = 0; i < kChunkSize && (*chunk)[i] != nullptr; ++i) {
      if (other_chunk == nullptr || (*chunk)[i] != (*other_chunk)[i]) {
        ids.push_back(index * kChunkSize + i);
      }
    }
  }
  return ids;
}

}  // namespace twinleaf::topology
