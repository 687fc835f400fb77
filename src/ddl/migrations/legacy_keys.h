#ifndef TWINLEAF_DDL_MIGRATIONS_LEGACY_KEYS_H_
#define TWINLEAF_DDL_MIGRATIONS_LEGACY_KEYS_H_

#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/status.h"
#include "catalog/catalog.h"
#include "ddl/context.h"

namespace twinleaf::ddl {

// Pairs of a database and a legacy collation.
using CollationScopes = std::set<std::pair<std::string, Collation>>;

// Finds the unique keys with a legacy collation in which MySQL's weights would merge two values.
// Any related column can hold both, and converting it would make its rows match the wrong key.
class LegacyKeyChecker {
 public:
  // Reads each such key of `catalog` that it has not read before. Must be called on a fiber.
  Status CheckKeys(const Resources& resources, const catalog::Catalog& catalog);

  // Returns the scopes of the keys that collide or could not be read, and of their children.
  CollationScopes ListCollidingScopes(const catalog::Catalog& catalog) const;

 private:
  std::map<catalog::StorageId, bool> has_collision_;
};

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_MIGRATIONS_LEGACY_KEYS_H_
