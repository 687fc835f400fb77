#ifndef TWINLEAF_MEMBERSHIP_CATALOG_VALIDATION_H_
#define TWINLEAF_MEMBERSHIP_CATALOG_VALIDATION_H_

#include <string>

#include "base/status.h"
#include "topology/cluster_map.pb.h"

namespace twinleaf::membership {

// Returns errors::kCorruption if a database, table or view of `entries` that `catalog` does not
// have yet cannot be decoded. An aggregator cannot run with such an entry.
Status ValidateCatalogEntries(const topology::CatalogState& catalog,
                              const google::protobuf::Map<std::string, std::string>& entries);

}  // namespace twinleaf::membership

#endif  // TWINLEAF_MEMBERSHIP_CATALOG_VALIDATION_H_
