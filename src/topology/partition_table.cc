#include "topology/partition_table.h"

#include <algorithm>

#include "base/bytes.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::topology {

void AppendPartitionField(const Partition& partition, std::string* output) {
  constexpr uint64_t kLengthDelimitedWireType = 2;
  ByteWriter writer(output);
  writer.WriteVarint(uint64_t{ClusterState::kPartitionsFieldNumber} << 3 |
                     kLengthDelimitedWireType);
  writer.WriteVarint(partition.ByteSizeLong());
  partition.AppendToString(output);
}

PartitionTable PartitionTable::ApplyChanges(Changes changes) const {
  PartitionTable table = *this;
  for (auto& [id, partition] : changes) {
    const size_t index = id / kChunkSize;
    if (index == table.chunks_.size()) table.chunks_.push_back(std::make_shared<Chunk>());
    std::shared_ptr<Chunk>& chunk = table.chunks_[index];
    if (index < chunks_.size() && chunk == chunks_[index]) {
      chunk = std::make_shared<Chunk>();
      chunk->partitions = chunks_[index]->partitions;
    }
    chunk->partitions[id % kChunkSize] = std::move(partition);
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
    for (size_t i = 0; i < kChunkSize && chunk->partitions[i] != nullptr; ++i) {
      if (other_chunk == nullptr || chunk->partitions[i] != other_chunk->partitions[i]) {
        ids.push_back(index * kChunkSize + i);
      }
    }
  }
  return ids;
}

Status PartitionTable::Serialize(absl::FunctionRef<Status(std::string_view)> write_part) const {
  constexpr size_t kMinPartSize = size_t{256} << 10;
  std::string part;
  for (const std::shared_ptr<Chunk>& chunk : chunks_) {
    std::call_once(chunk->encoding_flag, [&] {
      for (const auto& partition : chunk->partitions) {
        if (partition != nullptr) AppendPartitionField(*partition, &chunk->encoding);
      }
      chunk->encoding.shrink_to_fit();
    });
    part += chunk->encoding;
    if (part.size() >= kMinPartSize) TL_RETURN_IF_ERROR(write_part(std::exchange(part, {})));
  }
  return write_part(part);
}

}  // namespace twinleaf::topology
