#include "transaction/participant/commit/before_images.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "access/key_class.h"
#include "storage/write_batch.h"
#include "topology/change_log_state.h"
#include "transaction/participant/escrow/increments.h"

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

void AppendBeforeImage(storage::RowStore& store, const Branch& branch, std::string_view key,
                       const access::FieldCodec& codec, std::string* images) {
  using storage::Mutation;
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
  if (!exists.ok()) return branch.partition->ReportReadError(exists.status()).IgnoreError();
  if (!*exists) return AppendMutation(Mutation{Mutation::Kind::kDelete, key}, images);
  for (const std::string_view operand : operands) ApplyOperand(operand, codec, &value);
  AppendMutation(Mutation{Mutation::Kind::kPut, key, value}, images);
}

}  // namespace twinleaf::transaction
