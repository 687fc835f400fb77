#ifndef TWINLEAF_AGGREGATOR_METADATA_H_
#define TWINLEAF_AGGREGATOR_METADATA_H_

#include <memory>
#include <mutex>
#include <string_view>

#include "aggregator/accounts/accounts.h"
#include "aggregator/session/system_variables.h"
#include "base/node_memory.h"
#include "base/status.h"
#include "catalog/catalog.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::aggregator {

// Everything in one version of the cluster's catalog entries. Immutable.
struct Metadata {
  uint64_t version() const { return catalog->version(); }

  catalog::CatalogPointer catalog;
  AccountDirectory accounts;
  SystemVariables global_variables;
};

using MetadataPointer = std::shared_ptr<const Metadata>;

// Decodes each version once for all threads of a process. Thread-safe.
class MetadataCache {
 public:
  StatusOr<MetadataPointer> Decode(const topology::CatalogState& state);

 private:
  std::mutex mutex_;
  MetadataPointer latest_;
  MemoryReservation memory_;
};

// `value` has the type of the variable `name`.
// A NULL `value` removes the stored one, so that the variable has its default.
void PutGlobalVariable(std::string_view name, const Value& value, catalog::CatalogEditor& editor);

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_METADATA_H_
