#include "transaction/participant/commit/before_images.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "access/key_class.h"
#include "io/fiber.h"
#include "topology/change_log_state.h"
#include "transaction/participant/escrow/increments.h"
#include "transaction/participant/shard_state.h"

namespace twinleaf::transaction {

void ChangeLogPolicy::HandleCatalogChanged(const topology::CatalogState& catalog) {
  if (catalog.version() == catalog_version_) return;
  catalog_version_ = catalog.version();
  const topology::ChangeLogState state = ReadChangeLogState(catalog);
  has_before_images_ = state.has_binary_log();
  is_archived_ = state.is_archived();
  index_storage_ids_.assign(state.index_storage_ids().begin(), state.index_storage_ids().end());
}

bool ChangeLogPolicy::IsRowKey(std::string_view key) const {
  return access::ClassifyKey(key) == access::KeyClass::kOrdinary &&
         !key.starts_with(topology::kChangeLogKeyPrefix) &&
         !std::ranges::binary_search(index_storage_ids_, access::GetStorageId(key));
}

void NoteBeforeImage(ShardState& shard, Branch& branch, std::string_view key,
                     std::optional<std::string> value) {
  // The size decides whether the commit is logged in parts. It lowers no limit.
  const size_t size = value ? value->size() : 0;
  branch.before_image_size += size;
  // Otherwise the value can be that of an undecided transaction, or include the branch's changes.
  const bool is_exact = branch.commit_dependency == nullptr && branch.spilled_runs == nullptr &&
                        !branch.escrow.has_increments();
  const bool fits = branch.size + size <= shard.options.max_small_branch_size ||
                    (!IsMemoryBudgetExceeded(MemoryPriority::kLong) &&
                     SumBranchSizes(shard.branches.ListTransaction(branch.id)) + size <=
                         shard.options.max_unstaged_size);
  if (is_exact && fits &&
      branch.before_images.try_emplace(std::string(key), std::move(value)).second) {
    shard.branches.AddMemory(branch, size);
  } else {
    branch.size += size;
  }
}

size_t LoadBeforeImages(const ShardState& shard, Branch& branch,
                        std::span<const storage::Mutation> mutations, size_t max_size) {
  // The row store has the value of a locked key, unless the overlay has an earlier version.
  const Overlay& overlay = branch.partition->versions().overlay();
  std::vector<size_t> indexes;
  for (size_t i = 0; i < mutations.size(); ++i) {
    if (!shard.change_log.NeedsBeforeImage(mutations[i].key)) continue;
    const auto is_own = [&](const auto& entry) {
      return entry.second.write_set == branch.write_set.get();
    };
    if (std::ranges::all_of(overlay.CollectVersions(mutations[i].key), is_own))
      indexes.push_back(i);
  }
  size_t count = mutations.size();
  if (indexes.empty()) return count;
  auto images = std::exchange(branch.before_images, {});
  io::RunOnWorker(*shard.environment.workers, [&, partition = branch.partition->id(),
                                               rows = shard.store->CreateSnapshot()] {
    images = {};
    size_t size = 0;
    for (const size_t index : indexes) {
      const std::string_view key = mutations[index].key;
      std::string value;
      const StatusOr<bool> exists = rows->Get(partition, key, storage::ReadMode::kBlocking, &value);
      size += value.size();
      if (exists.ok())
        images.emplace(key, *exists ? std::optional(std::move(value)) : std::nullopt);
      if (size < max_size) continue;
      count = index + 1;
      break;
    }
  });
  branch.before_images = std::move(images);
  return count;
}

bool AppendBeforeImage(storage::RowStore& store, const Branch& branch, std::string_view key,
                       const access::FieldCodec& codec, std::string* images) {
  using storage::Mutation;
  if (const auto kept = branch.before_images.find(key); kept != branch.before_images.end()) {
    AppendMutation(kept->second ? Mutation{Mutation::Kind::kPut, key, *kept->second}
                                : Mutation{Mutation::Kind::kDelete, key},
                   images);
    return true;
  }
  const Overlay& overlay = branch.partition->versions().overlay();
  const bool has_indexed_sets = !overlay.indexed_sets().empty();
  const auto collected = has_indexed_sets ? overlay.CollectVersions(key) : Overlay::Versions();
  const Overlay::Version* last_version = nullptr;
  absl::InlinedVector<std::string_view, 4> operands;
  for (auto [entry, end] = (has_indexed_sets ? collected : overlay.versions()).equal_range(key);
       entry != end && entry->second.write_set != branch.write_set.get(); ++entry) {
    const Overlay::Version& version = entry->second;
    if (version.write_set->state() == WriteSet::State::kAborted) continue;
    if (version.is_increment) {
      operands.push_back(version.value.value_or(""));
    } else {
      last_version = &version;
      operands.clear();
    }
  }
  std::string value(last_version == nullptr ? "" : last_version->value.value_or(""));
  const StatusOr<bool> exists =
      last_version == nullptr
          ? store.Get(branch.partition->id(), key, storage::ReadMode::kBlocking, &value)
          : last_version->value.has_value();
  if (!exists.ok()) {
    branch.partition->ReportReadError(exists.status()).IgnoreError();
  } else if (!*exists) {
    AppendMutation(Mutation{Mutation::Kind::kDelete, key}, images);
  } else {
    for (const std::string_view operand : operands) ApplyOperand(operand, codec, &value);
    AppendMutation(Mutation{Mutation::Kind::kPut, key, value}, images);
  }
  return exists.ok();
}

}  // namespace twinleaf::transaction
