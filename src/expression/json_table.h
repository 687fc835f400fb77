#ifndef TWINLEAF_EXPRESSION_JSON_TABLE_H_
#define TWINLEAF_EXPRESSION_JSON_TABLE_H_

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "expression/evaluation_context.h"
#include "expression/functions/json_path.h"
#include "types/conversion.h"

namespace twinleaf::expression {

// A column of JSON_TABLE(), or a path with the columns that each of its matches gives.
struct JsonTableColumn {
  enum class Kind : uint8_t { kNested, kOrdinality, kExists, kValue };

  // ON EMPTY or ON ERROR.
  struct Response {
    bool is_error = false;
    Value value = {};
  };

  Kind kind = Kind::kNested;
  JsonPath path = {};                         // Unless kOrdinality.
  std::vector<JsonTableColumn> columns = {};  // Of kNested, which has none of the other members.
  std::string name = {};
  DataType type = {};
  uint32_t slot = 0;
  Response on_empty = {};
  Response on_error = {};
};

// Returns `document` as a value of the type of `column`, or the error of ERROR ON ERROR.
StatusOr<Value> ConvertJsonTableValue(const JsonDocument& document, const JsonTableColumn& column,
                                      const ConversionContext& context);

// Writes each row that the kNested column `table` gives for `document` to `slots`, and calls
// `consume`, whose error it returns unchanged. After each column, `charge_row` gets the bytes of
// the row's values that are too short to count against the memory budget by themselves.
Status VisitJsonTableRows(const JsonTableColumn& table, JsonDocument& document,
                          EvaluationContext& context, std::span<Value> slots,
                          absl::FunctionRef<Status(size_t)> charge_row,
                          absl::FunctionRef<Status()> consume);

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_JSON_TABLE_H_
