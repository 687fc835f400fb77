#ifndef TWINLEAF_CATALOG_MATERIALIZED_VIEW_H_
#define TWINLEAF_CATALOG_MATERIALIZED_VIEW_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "types/collation.h"
#include "types/time_zone.h"

namespace twinleaf::catalog {

namespace stored {
class MaterializedView;
}

// A grouped query on one table, whose result each partition stores for its own rows. It is a part
// of that table's definition. See docs/internals/materialized-views.md.
struct MaterializedView {
  std::string FormatQuery(std::string_view table_name) const;

  uint32_t id = 0;  // A StorageId. A new one makes the partitions build the view again.
  std::string name;
  std::vector<std::string> column_names;
  // Expressions with unqualified column names. A key can also be the position of an item.
  std::vector<std::string> select_items;
  std::string filter;  // Optional.
  std::vector<std::string> group_keys;
  // The ColumnId of each column that the expressions read. Their values form an input row.
  std::vector<uint32_t> input_column_ids;
  // Writers maintain the view in any case. It can be readable only if the adjacent versions of the
  // table have it too, unless it has not been built yet.
  bool is_readable = true;
  // The settings of the session that created it.
  Collation collation = kDefaultCollation;
  TimeZone time_zone;
  bool allows_zero_dates = false;
  bool allows_zero_date_parts = false;
  // Empty after a RESTORE before cluster_version::kSafetyFixes.
  std::string creator_name;
  std::string creator_host;
  // Set by later ones. The creator then needs no privilege, and need not exist.
  bool is_restored = false;
};

void EncodeMaterializedView(const MaterializedView& view, stored::MaterializedView& output);
StatusOr<MaterializedView> DecodeMaterializedView(const stored::MaterializedView& input);

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_MATERIALIZED_VIEW_H_
