#include "aggregator/statements/latin1_definitions.h"

#include <memory>
#include <string>
#include <utility>
#include <variant>

#include "types/latin1.h"

namespace twinleaf::aggregator {
namespace {

void AddIntroducers(sql::ExpressionPointer& root) {
  if (root == nullptr) return;
  sql::Expression node = *root;
  for (sql::ExpressionPointer& argument : node.arguments) AddIntroducers(argument);
  if (node.kind == sql::Expression::Kind::kLiteral &&
      node.literal_kind == sql::LiteralKind::kString &&
      (node.name.empty() || node.name == "latin1")) {
    // The text has been decoded to UTF-8. It keeps that character set if latin1 lacks a character.
    std::string bytes = EncodeLatin1(node.text);
    if (DecodeLatin1(bytes) != node.text) return;
    if (bytes != node.text) node.literal_kind = sql::LiteralKind::kHexadecimal;
    node.name = "latin1";
    node.text = std::move(bytes);
  }
  root = std::make_shared<const sql::Expression>(std::move(node));
}

void AddIntroducers(sql::ColumnDefinition& column) {
  AddIntroducers(column.default_value);
  AddIntroducers(column.generation);
}

void AddIntroducers(sql::TableElements& elements) {
  for (sql::ColumnDefinition& column : elements.columns) AddIntroducers(column);
  for (sql::CheckDefinition& check : elements.checks) AddIntroducers(check.condition);
  for (sql::IndexDefinition& index : elements.indexes) {
    for (sql::KeyPart& part : index.parts) AddIntroducers(part.expression);
  }
}

}  // namespace

sql::DdlStatement AddLatin1Introducers(sql::DdlStatement statement) {
  if (auto* create = std::get_if<sql::CreateTable>(&statement.command)) {
    AddIntroducers(create->elements);
  } else if (auto* alter = std::get_if<sql::AlterTable>(&statement.command)) {
    AddIntroducers(alter->added);
    for (sql::AlterAction& action : alter->actions) AddIntroducers(action.column);
  }
  return statement;
}

}  // namespace twinleaf::aggregator
