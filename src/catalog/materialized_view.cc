#include "catalog/materialized_view.h"

#include <fmt/format.h>

#include "base/quoted_identifier.h"
#include "catalog/catalog.pb.h"

namespace twinleaf::catalog {

std::string MaterializedView::FormatQuery(std::string_view table_name) const {
  std::string text =
      fmt::format("select {} from {}", fmt::join(select_items, ","), QuoteIdentifier(table_name));
  if (!filter.empty()) text += " where " + filter;
  if (!group_keys.empty()) text += fmt::format(" group by {}", fmt::join(group_keys, ","));
  return text;
}

void EncodeMaterializedView(const MaterializedView& view, stored::MaterializedView& output) {
  output.set_id(view.id);
  output.set_name(view.name);
  output.mutable_column_names()->Assign(view.column_names.begin(), view.column_names.end());
  output.mutable_select_items()->Assign(view.select_items.begin(), view.select_items.end());
  output.set_filter(view.filter);
  output.mutable_group_keys()->Assign(view.group_keys.begin(), view.group_keys.end());
  output.mutable_input_column_ids()->Assign(view.input_column_ids.begin(),
                                            view.input_column_ids.end());
  output.set_is_readable(view.is_readable);
  output.set_collation(std::string(GetCollationInfo(view.collation).name));
  output.set_time_zone(std::string(view.time_zone.GetName()));
  output.set_allows_zero_dates(view.allows_zero_dates);
  output.set_allows_zero_date_parts(view.allows_zero_date_parts);
  output.set_creator_name(view.creator_name);
  output.set_creator_host(view.creator_host);
  output.set_is_restored(view.is_restored);
}

StatusOr<MaterializedView> DecodeMaterializedView(const stored::MaterializedView& input) {
  TL_ASSIGN_OR_RETURN(const Collation collation, FindCollation(input.collation()));
  TL_ASSIGN_OR_RETURN(const TimeZone time_zone, TimeZone::Find(input.time_zone()));
  return MaterializedView{
      .id = input.id(),
      .name = input.name(),
      .column_names = {input.column_names().begin(), input.column_names().end()},
      .select_items = {input.select_items().begin(), input.select_items().end()},
      .filter = input.filter(),
      .group_keys = {input.group_keys().begin(), input.group_keys().end()},
      .input_column_ids = {input.input_column_ids().begin(), input.input_column_ids().end()},
      .is_readable = input.is_readable(),
      .collation = collation,
      .time_zone = time_zone,
      .allows_zero_dates = input.allows_zero_dates(),
      .allows_zero_date_parts = input.allows_zero_date_parts(),
      .creator_name = input.creator_name(),
      .creator_host = input.creator_host(),
      .is_restored = input.is_restored()};
}

}  // namespace twinleaf::catalog
