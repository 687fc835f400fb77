#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/row_store.h"
#include "storage/write_batch.h"
#include "topology/cluster_map.pb.h"
#include "transaction/participant/branch.h"

namespace twinleaf::transaction {

struct ShardState;

// What the readers of the log need from one leaf thread, as the catalog says.
class ChangeLogPolicy {
 public:
  void HandleCatalogChanged(const topology::CatalogState& catalog);

  // Returns whether `key` may be that of a row. The catalog can be older than the writer's.
  bool NeedsBeforeImage(std::string_view key) const { return has_before_images_ && IsRowKey(key); }

  bool has_before_images() const { return has_before_images_; }
  bool is_archived() const { return is_archived_; }
  uint64_t catalog_version() const { return catalog_version_; }

 private:
  bool IsRowKey(std::string_view key) const;

  uint64_t catalog_version_ = 0;
  bool has_before_images_ = false;
  bool is_archived_ = false;
  std::vector<uint32_t> index_storage_ids_;
};

// Accounts for the `value` of `key` that `branch` has locked and is about to write. Unless the
// commit will be logged in parts, it keeps the value, so that the commit needs no read.
void NoteBeforeImage(ShardState& shard, Branch& branch, std::string_view key,
                     std::optional<std::string> value);

// Replaces the kept values of the staged `branch` by those of the first keys of `mutations`, of
// about `max_size` bytes. A worker reads them. Returns the number of those keys, at least 1.
size_t LoadBeforeImages(const ShardState& shard, Branch& branch,
                        std::span<const storage::Mutation> mutations, size_t max_size);

// Appends to `images` the mutation that restores the value of `key` before the commit of `branch`,
// which has locked the key and has not logged its new value yet. Without a kept value, the read
// can block the loop. After a read error, it reports that, appends nothing and returns false.
bool AppendBeforeImage(storage::RowStore& store, const Branch& branch, std::string_view key,
                       const access::FieldCodec& codec, std::string* images);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_
