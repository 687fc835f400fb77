#include "binder/json_table_binder.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "binder/type_name.h"
#include "expression/json_table.h"

namespace twinleaf::binder {
namespace {

using expression::JsonTableColumn;

StatusOr<JsonTableColumn::Response> BindResponse(const sql::JsonTableColumn::Response& response,
                                                 const JsonTableColumn& column) {
  if (!response.default_text) return JsonTableColumn::Response{response.is_error};
  TL_ASSIGN_OR_RETURN(const JsonDocument document, ParseJson(*response.default_text));
  if (document.is_structured() && column.type.id != TypeId::kJson) {
    return MakeError(errors::kInvalidDefault, "Invalid default value for '{}'", column.name);
  }
  TL_ASSIGN_OR_RETURN(Value value, ConvertJsonTableValue(document, column, {}));
  return JsonTableColumn::Response{.value = std::move(value)};
}

// Adds the columns of `node` to `from`.
StatusOr<JsonTableColumn> BindColumn(const sql::JsonTableColumn& node, Collation default_collation,
                                     SlotTable& slots, BoundFrom& from) {
  using enum JsonTableColumn::Kind;
  JsonTableColumn column{.name = node.name};
  if (node.path) {
    TL_ASSIGN_OR_RETURN(column.path, expression::JsonPath::Parse(*node.path));
  }
  for (const sql::JsonTableColumn& child : node.columns) {
    TL_ASSIGN_OR_RETURN(column.columns.emplace_back(),
                        BindColumn(child, default_collation, slots, from));
  }
  if (!node.columns.empty()) return column;

  column.kind = kOrdinality;
  column.type = DataType::Integer(TypeId::kInt, /*is_unsigned=*/true).WithNullable(true);
  if (node.path) {
    column.kind = node.is_exists ? kExists : kValue;
    TL_ASSIGN_OR_RETURN(column.type, ResolveTypeName(node.type, default_collation));
    TL_RETURN_IF_ERROR(ValidateColumnType(column.type, column.name));
    TL_ASSIGN_OR_RETURN(column.on_empty, BindResponse(node.on_empty, column));
    TL_ASSIGN_OR_RETURN(column.on_error, BindResponse(node.on_error, column));
  }
  if (std::ranges::any_of(from.columns.qualified, [&](const ScopeColumn& other) {
        return catalog::AreNamesEqual(other.name, node.name);
      })) {
    return MakeError(errors::kDuplicateColumnName, "Duplicate column name '{}'", node.name);
  }
  Source& source = *from.group.sources[0];
  column.slot = slots.Add(column.type, source.alias + "." + node.name);
  source.slots.insert(column.slot);
  from.columns.Add({"", source.alias, node.name, slots.MakeReference(column.slot)});
  return column;
}

}  // namespace

StatusOr<BoundFrom> BindJsonTable(const sql::TableReference& reference, Expression document,
                                  Collation default_collation, SlotTable& slots) {
  auto source = std::make_shared<Source>();
  source->kind = Source::Kind::kJsonTable;
  source->alias = reference.alias;
  BoundFrom from{.group = {.sources = {source}}, .aliases = {{"", reference.alias}}};
  TL_ASSIGN_OR_RETURN(JsonTableColumn definition,
                      BindColumn(*reference.json_table, default_collation, slots, from));
  if (document->type().id != TypeId::kJson) {
    // Parses text, and refuses other types.
    TL_ASSIGN_OR_RETURN(
        document, expression::MakeCall(expression::FunctionId::kJsonExtract,
                                       {document, expression::MakeConstant(Value::String("$"))}));
  }
  source->json_table = {std::move(document),
                        std::make_shared<JsonTableColumn>(std::move(definition)),
                        {source->slots.begin(), source->slots.end()}};
  return from;
}

}  // namespace twinleaf::binder
