#ifndef TWINLEAF_EXECUTION_VIEWS_VIEW_FORMAT_H_
#define TWINLEAF_EXECUTION_VIEWS_VIEW_FORMAT_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "access/program.h"
#include "base/status.h"
#include "catalog/table.h"
#include "execution/table_codec.h"
#include "plan/view_definition.h"
#include "types/value.h"

// What a partition stores for a materialized view. docs/internals/materialized-views.md specifies
// the format.
namespace twinleaf::execution {

enum class ViewSection : uint8_t { kHeader, kGroups, kValueCounts, kLoadedRows, kChanges };

std::string MakeViewPrefix(const catalog::MaterializedView& view, ViewSection section);

// Returns the position of each input column of `view` in `table`, with its index as the slot.
std::vector<plan::ColumnSlot> ListInputColumns(const catalog::Table& table,
                                               const catalog::MaterializedView& view);
// Decodes the input rows of `view` from the stored rows of `table`.
EntryDecoder MakeInputDecoder(const catalog::Table& table, const catalog::MaterializedView& view);

// A partition without a header has the default one.
struct ViewHeader {
  static StatusOr<ViewHeader> Decode(std::string_view bytes);
  static StatusOr<ViewHeader> Read(access::PartitionAccess& partition,
                                   const catalog::MaterializedView& view);
  std::string Encode() const;

  // Returns whether the groups include the row, apart from its logged changes.
  bool CoversRow(std::string_view row_key) const { return is_complete || row_key < next_row_key; }

  uint64_t merge_count = 0;
  // No log entry precedes these keys, now or later. They keep scans away from deleted entries.
  std::string first_change_key;
  std::string first_loaded_key;
  bool is_complete = false;
  std::string next_row_key;  // Where the build continues.
};

// The rows of a partition that have identical values of the view's keys.
struct ViewGroup {
  struct Measure {
    int64_t count = 0;  // Of the values that are not NULL.
    Value value;        // The sum or the minimum.
    Value maximum;
  };

  // `measures` and `sample_row` must have their sizes before Decode().
  Status Decode(std::string_view bytes);
  std::string Encode() const;

  int64_t row_count = 0;
  // Bit `i` is set if the argument of measure `i` fails for the rows.
  uint64_t failure_mask = 0;
  // The input row of a present or former member. Any expression over the keys has the same value
  // for it as for all members.
  Row sample_row;
  std::vector<Measure> measures;
};

// The wire format, without the table.
std::string EncodeViewDefinition(const plan::ViewDefinition& definition);
StatusOr<plan::ViewDefinition> DecodeViewDefinition(std::string_view bytes,
                                                    catalog::TablePointer table);

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_VIEWS_VIEW_FORMAT_H_
