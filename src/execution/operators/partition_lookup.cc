#include "execution/operators/partition_lookup.h"

#include <algorithm>
#include <optional>

#include "execution/malformed_error.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

// As many rows as partitions lie in 63% of them, so further entries would save few targets.
size_t GetMaxEntryCount(uint32_t partition_count) {
  return std::clamp<size_t>(partition_count, 32, 1024);
}

}  // namespace

PartitionFinder::PartitionFinder(const plan::PartitionLookup& lookup,
                                 const OperatorBuilder& builder)
    : lookup_(lookup), call_(MakeBatchFragment(lookup.entries), builder) {}

PartitionFinder::Batch::Batch(const PartitionFinder& finder, Frame& frame)
    : finder_(finder), frame_(frame), max_entry_count_(GetMaxEntryCount(frame.partition_count())) {}

Status PartitionFinder::Batch::AddSearch() {
  const plan::Remote& entries = finder_.lookup_.entries;
  Targets targets;
  TL_ASSIGN_OR_RETURN(const bool is_routed, RouteKeys(entries.route, frame_, &targets));
  const size_t search_index = searches_.size();
  Search& search = searches_.emplace_back(Search{.needs_all_partitions = !is_routed});
  if (!is_routed) return OkStatus();
  search.entry_partition = targets.empty() ? frame_.channel()->session().ChooseAvailablePartition()
                                           : targets[0].partition;
  frame_[finder_.lookup_.max_entry_count] = Value::Uint(max_entry_count_);
  for (const access::Target& target : targets) {
    std::string& arguments = arguments_[target.partition];
    ByteWriter(&arguments).WriteVarint(search_index);
    frame_.WriteSlots(entries.inputs, &arguments);
  }
  return OkStatus();
}

Status PartitionFinder::Batch::RunSearches() {
  if (!arguments_.empty()) {
    TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                        finder_.call_.Start(frame_, MakeTargets(arguments_), /*is_last=*/false));
    TL_RETURN_IF_ERROR(
        ReadRecords(*result, [this](ByteReader& reader) { return ReadEntry(reader); }));
  }
  for (Search& search : searches_) {
    RemoveDuplicateTargets(&search.targets);
    // A call needs a target, and this one adds no partition to the statement.
    if (search.targets.empty()) search.targets.push_back({search.entry_partition});
  }
  return OkStatus();
}

Status PartitionFinder::Batch::ReadEntry(ByteReader& reader) {
  const std::optional<uint64_t> search_index = ReadRecordHeader(reader, frame_);
  if (!search_index) return OkStatus();
  const plan::PartitionLookup& lookup = finder_.lookup_;
  frame_.ReadSlots(lookup.entries.outputs, reader);
  if (!reader.ok() || *search_index >= searches_.size()) {
    return MakeMalformedError("index entry from a leaf");
  }
  Search& search = searches_[*search_index];
  if (search.needs_all_partitions) return OkStatus();
  shard_key_.clear();
  for (const plan::Expression& column : lookup.shard_key) {
    AppendKeyPart(frame_[column->index()], column->type(), SortOrder::kAscending, &shard_key_);
  }
  search.targets.push_back(
      {GetPartitionOfHash(HashShardKey(shard_key_), frame_.partition_count())});
  search.needs_all_partitions = search.targets.size() == max_entry_count_;
  return OkStatus();
}

const Targets& PartitionFinder::Batch::GetTargets(size_t search) const {
  return searches_[search].needs_all_partitions ? GetAllTargets(frame_.partition_count())
                                                : searches_[search].targets;
}

}  // namespace twinleaf::execution
