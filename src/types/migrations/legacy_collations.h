#ifndef TWINLEAF_TYPES_MIGRATIONS_LEGACY_COLLATIONS_H_
#define TWINLEAF_TYPES_MIGRATIONS_LEGACY_COLLATIONS_H_

#include "types/collation.h"

// A column that release 0.2.0 created has a legacy version of its collation, with other weights
// than MySQL's, until ddl/migrations/collation_upgrader.h converts it.
namespace twinleaf {

// Returns whether `legacy` is the legacy collation that `successor` replaces.
inline bool IsLegacyVersionOf(Collation legacy, Collation successor) {
  return legacy < successor && GetMysqlId(legacy) == GetMysqlId(successor);
}

// Returns `collation` itself if it has no other version.
inline Collation GetLegacyVersion(Collation collation) {
  return static_cast<Collation>(GetMysqlId(collation));
}

// Returns whether the two are versions of one collation that disagree on which texts are equal.
// Those of latin1_bin differ only in their order.
inline bool AreDifferentVersions(Collation left, Collation right) {
  return left != right && GetMysqlId(left) == GetMysqlId(right) &&
         GetLegacyVersion(left) != Collation::kLegacyLatin1Bin;
}

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_MIGRATIONS_LEGACY_COLLATIONS_H_
