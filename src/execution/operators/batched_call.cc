#include "execution/operators/batched_call.h"

#include "base/batch_limit.h"
#include "execution/malformed_error.h"
#include "execution/operator_builder.h"

namespace twinleaf::execution {

BatchedCall::BatchedCall(const plan::Remote& remote, OperatorBuilder& builder)
    : remote_(remote), call_(MakeBatchFragment(remote), builder) {
  builder.CountCall(/*is_repeated=*/true);
  if (remote.route.lookup != nullptr) partition_finder_.emplace(*remote.route.lookup, builder);
}

StatusOr<size_t> BatchedCall::Lookups::FindOrAddLookup() {
  TL_RETURN_IF_ERROR(frame_.Compute(owner_.remote_.bindings));
  inputs_.clear();
  frame_.WriteSlots(owner_.remote_.inputs, &inputs_);
  if (owner_.call_.is_repeatable()) {
    const auto [entry, is_new] = lookups_.try_emplace(inputs_, chains_.size());
    if (!is_new) return entry->second;
    input_size_ += inputs_.size() + kHashEntrySize;
  }
  const size_t lookup = chains_.AddChain();
  if (owner_.partition_finder_) {
    if (!partition_searches_) partition_searches_.emplace(*owner_.partition_finder_, frame_);
    TL_RETURN_IF_ERROR(partition_searches_->AddSearch());
    unrouted_lookups_.emplace_back(lookup, inputs_);
    argument_size_ += (1 + inputs_.size()) * frame_.partition_count();
    return lookup;
  }
  Targets targets;
  TL_RETURN_IF_ERROR(FindTargets(owner_.remote_.route, frame_, &targets));
  AddArguments(lookup, inputs_, targets);
  argument_size_ += (1 + inputs_.size()) * targets.size();
  return lookup;
}

Status BatchedCall::Lookups::RouteLookups() {
  if (!partition_searches_) return OkStatus();
  TL_RETURN_IF_ERROR(partition_searches_->RunSearches());
  for (size_t i = 0; i < unrouted_lookups_.size(); ++i) {
    const auto& [lookup, inputs] = unrouted_lookups_[i];
    AddArguments(lookup, inputs, partition_searches_->GetTargets(i));
  }
  unrouted_lookups_.clear();
  partition_searches_.reset();
  return OkStatus();
}

void BatchedCall::Lookups::AddArguments(size_t lookup, std::string_view inputs,
                                        const Targets& targets) {
  const auto append_lookup = [&](std::string* arguments) {
    ByteWriter writer(arguments);
    writer.WriteVarint(lookup);
    writer.WriteRaw(inputs);
  };
  if (targets.size() > 1 && inputs.size() * targets.size() > BatchLimit::GetMaxSize()) {
    return append_lookup(&split_lookups_.emplace_back(SplitLookup{{}, targets}).arguments);
  }
  for (const access::Target& target : targets) append_lookup(&arguments_[target.partition]);
}

Status BatchedCall::Lookups::FetchRows(size_t max_size) {
  TL_RETURN_IF_ERROR(RouteLookups());
  TL_RETURN_IF_ERROR(charge_.Resize(GetIndexSize()));
  if (!arguments_.empty()) TL_RETURN_IF_ERROR(CallTargets(MakeTargets(arguments_), max_size));
  for (const SplitLookup& lookup : split_lookups_) {
    for (auto next = lookup.targets.begin(); next != lookup.targets.end();) {
      Targets targets;
      BatchLimit limit;
      for (; next != lookup.targets.end() && limit.TryAddRow(lookup.arguments.size()); ++next)
        targets.push_back({next->partition, lookup.arguments});
      TL_RETURN_IF_ERROR(CallTargets(targets, max_size));
    }
  }
  arguments_.clear();
  split_lookups_.clear();
  argument_size_ = 0;
  fetched_count_ = chains_.size();
  return OkStatus();
}

Status BatchedCall::Lookups::CallTargets(std::span<const access::Target> targets, size_t max_size) {
  TL_ASSIGN_OR_RETURN(const CallResultPointer result,
                      owner_.call_.Start(frame_, targets, /*is_last=*/false));
  return ReadRecords(*result, [&](ByteReader& reader) -> Status {
    const std::optional<uint64_t> lookup = ReadRecordHeader(reader, frame_);
    if (!lookup) return OkStatus();
    if (*lookup >= chains_.size()) return MakeMalformedError("row from a leaf");
    frame_.ReadSlots(owner_.remote_.outputs, reader);
    if (GetUsedSize() > max_size) return OkStatus();
    chains_.AddRow(*lookup);
    TL_RETURN_IF_ERROR(charge_.Resize(GetIndexSize()));
    return rows_.SaveRow();
  });
}

void BatchedCall::Lookups::TrimResults() {
  if (owner_.is_repeatable() && GetUsedSize() <= GetCacheSizeLimit()) return;
  lookups_.clear();
  input_size_ = 0;
  fetched_count_ = 0;
  chains_.Clear();
  rows_.Clear();
}

}  // namespace twinleaf::execution
