#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

void ReadResponses(TokenStream& tokens, JsonTableColumn& column) {
  bool has_on_empty = false;
  bool has_on_error = false;
  while (tokens.IsAny({"NULL", "ERROR", "DEFAULT"})) {
    JsonTableColumn::Response response{.is_error = tokens.Is("ERROR")};
    if (tokens.Accept("DEFAULT")) {
      response.default_text = tokens.ReadString();
    } else {
      tokens.Advance();
    }
    const bool is_on_empty = tokens.Accept("ON EMPTY");
    if (!is_on_empty) tokens.Expect("ON ERROR");
    if (std::exchange(is_on_empty ? has_on_empty : has_on_error, true)) tokens.FailSyntax();
    (is_on_empty ? column.on_empty : column.on_error) = std::move(response);
  }
}

JsonTableColumn ReadRowPath(TokenStream& tokens);

JsonTableColumn ReadJsonTableColumn(TokenStream& tokens) {
  if (tokens.Accept("NESTED PATH")) return ReadRowPath(tokens);
  JsonTableColumn column{.name = tokens.ReadIdentifier()};
  if (tokens.Accept("FOR ORDINALITY")) return column;
  column.type = ReadColumnType(tokens);
  if (tokens.Accept("COLLATE")) column.type.collation = tokens.ReadLowerCaseName();
  column.is_exists = tokens.Accept("EXISTS");
  tokens.Expect("PATH");
  column.path = tokens.ReadString();
  if (!column.is_exists) ReadResponses(tokens, column);
  return column;
}

JsonTableColumn ReadRowPath(TokenStream& tokens) {
  const TokenStream::NestingGuard guard(tokens);
  JsonTableColumn rows{.path = tokens.ReadString()};
  tokens.Expect("COLUMNS");
  rows.columns = ReadParenthesizedList(tokens, ReadJsonTableColumn);
  return rows;
}

}  // namespace

void ReadJsonTable(TokenStream& tokens, TableReference& table) {
  table.kind = TableReference::Kind::kJsonTable;
  tokens.Expect("(");
  table.document = ReadExpression(tokens);
  tokens.Expect(",");
  table.json_table = std::make_shared<JsonTableColumn>(ReadRowPath(tokens));
  tokens.Expect(")");
  table.alias = ReadOptionalAlias(tokens);
  if (table.alias.empty()) {
    tokens.Fail(
        MakeError(errors::kTableFunctionWithoutAlias, "Every table function must have an alias."));
  }
}

}  // namespace twinleaf::sql
