#ifndef TWINLEAF_LOGICAL_RESULT_COLUMN_H_
#define TWINLEAF_LOGICAL_RESULT_COLUMN_H_

#include <cstdint>
#include <memory>
#include <string>

#include "catalog/table.h"
#include "types/data_type.h"

namespace twinleaf::logical {

struct ViewColumn {
  std::string database;
  std::string view;
  std::string name;
};

struct ResultColumn {
  std::string name;
  DataType type;  // The values of a DECIMAL can be text, if they have fewer digits than its scale.
  // The rest is set only for a plain column reference.
  std::string table_alias;
  catalog::TablePointer table;  // Null for a column of a derived table.
  uint32_t position = 0;        // In `table`.
  // If the column is read through a view, clients get these names instead of those of `table`.
  std::shared_ptr<const ViewColumn> view_column;
};

}  // namespace twinleaf::logical

#endif  // TWINLEAF_LOGICAL_RESULT_COLUMN_H_
