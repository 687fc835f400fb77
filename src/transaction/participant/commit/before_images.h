#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "storage/row_store.h"
#include "topology/cluster_map.pb.h"
#include "transaction/participant/branch.h"

namespace twinleaf::transaction {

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

// Appends to `images` the mutation that restores the value of `key` before the commit of `branch`,
// which has locked the key and has not logged its new value yet. Appends nothing after a read
// error. The read can block the loop, but the branch's write has brought the row into the cache.
void AppendBeforeImage(storage::RowStore& store, const Branch& branch, std::string_view key,
                       const access::FieldCodec& codec, std::string* images);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_COMMIT_BEFORE_IMAGES_H_
