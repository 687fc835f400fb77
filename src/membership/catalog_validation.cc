#include "membership/catalog_validation.h"

#include "base/errors.h"
#include "catalog/catalog.h"
#include "catalog/entry_keys.h"

namespace twinleaf::membership {

Status ValidateCatalogEntries(const topology::CatalogState& catalog,
                              const google::protobuf::Map<std::string, std::string>& entries) {
  topology::CatalogState changed;
  for (const auto& entry : entries) {
    const auto known = catalog.entries().find(entry.first);
    if (known == catalog.entries().end() || known->second != entry.second) {
      changed.mutable_entries()->insert(entry);
    }
  }
  if (changed.entries().empty()) return OkStatus();
  for (const auto& entry : catalog.entries()) {
    if (entry.first.starts_with(catalog::kDatabasePrefix)) changed.mutable_entries()->insert(entry);
  }
  const Status status = catalog::Catalog::Decode(changed).status();
  return HasErrorCode(status, errors::kCorruption) ? status : OkStatus();
}

}  // namespace twinleaf::membership
