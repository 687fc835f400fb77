#ifndef TWINLEAF_SQL_GRAMMAR_RULES_H_
#define TWINLEAF_SQL_GRAMMAR_RULES_H_

#include <optional>
#include <string>
#include <vector>

#include "sql/ast.h"
#include "sql/ast_program.h"
#include "sql/grammar/token_stream.h"

// The rules of the recursive-descent parser that several files use. A rule that returns a pointer
// never returns null, even after an error.
namespace twinleaf::sql {

// Reads one or more elements separated by commas.
template <typename Rule>
auto ReadList(TokenStream& tokens, Rule rule) {
  std::vector<decltype(rule(tokens))> elements;
  do {
    elements.push_back(rule(tokens));
  } while (tokens.Accept(","));
  return elements;
}

template <typename Rule>
auto ReadParenthesized(TokenStream& tokens, Rule rule) {
  tokens.Expect("(");
  auto result = rule(tokens);
  tokens.Expect(")");
  return result;
}

template <typename Rule>
auto ReadParenthesizedList(TokenStream& tokens, Rule rule) {
  return ReadParenthesized(tokens, [&](TokenStream& inner) { return ReadList(inner, rule); });
}

// expression_rules.cc

// From the weakest binding to the strongest.
enum class Precedence : uint8_t {
  kOr,
  kXor,
  kAnd,
  kNot,
  kComparison,
  kPredicate,
  kBitOr,
  kBitAnd,
  kShift,
  kAdditive,
  kMultiplicative,
  kBitXor,
  kConcat,
  kUnary,
};

// Computes the node's height from its children and checks it.
ExpressionPointer FinishNode(TokenStream& tokens, Expression node);
ExpressionPointer MakeLiteral(LiteralKind kind, std::string text = {});
ExpressionPointer MakeCall(TokenStream& tokens, std::string name, ExpressionList arguments,
                           std::string text = {});
ExpressionPointer MakeCast(TokenStream& tokens, ExpressionPointer argument, TypeName type);

ExpressionPointer ReadExpression(TokenStream& tokens);
// Reads an expression whose operators bind at least as strongly as `minimum`.
ExpressionPointer ReadOperand(TokenStream& tokens, Precedence minimum);
ExpressionPointer ReadValueOrDefault(TokenStream& tokens);
// Reads the parenthesized query of `node`, and finishes it.
ExpressionPointer ReadSubquery(TokenStream& tokens, Expression node);

// primary_rules.cc

ExpressionPointer ReadPrimary(TokenStream& tokens);
ExpressionPointer ReadColumn(TokenStream& tokens);
// Reads the name after @ or @@, with the dots that it contains.
std::string ReadVariableName(TokenStream& tokens);
// Returns null, and reads nothing, unless a variable of the enclosing stored program is next.
ExpressionPointer AcceptProgramVariable(TokenStream& tokens);
// Reads a user variable or a variable of the enclosing stored program that gets a value.
ExpressionPointer ReadVariableTarget(TokenStream& tokens);
// Reads the optional prefix of a system variable after @@, such as `GLOBAL.`.
VariableScope ReadVariablePrefix(TokenStream& tokens);

// function_rules.cc

// Returns null, and reads nothing, if no function call is next.
ExpressionPointer AcceptFunctionCall(TokenStream& tokens);
std::string ReadIntervalUnit(TokenStream& tokens);
WindowSpecification ReadWindowSpecification(TokenStream& tokens);

// type_rules.cc

TypeName ReadColumnType(TokenStream& tokens);
// Returns a phrase for which ReadColumnType() gives `kind`.
std::string_view GetColumnTypeName(TypeName::Kind kind);
TypeName ReadCastType(TokenStream& tokens);
bool AcceptCharacterSetKeyword(TokenStream& tokens);

// json_table_rules.cc

// Reads what follows the keyword JSON_TABLE.
void ReadJsonTable(TokenStream& tokens, TableReference& table);

// query_rules.cc

std::string ReadIdentifier(TokenStream& tokens);
TableName ReadTableName(TokenStream& tokens);
std::string ReadOptionalAlias(TokenStream& tokens);
// Returns whether the tokens from `distance` are a query rather than an expression or a join.
bool IsQueryAt(const TokenStream& tokens, size_t distance);
QueryPointer ReadQuery(TokenStream& tokens);
SelectStatement ReadSelectStatement(TokenStream& tokens, WithClause with);
TableReferencePointer ReadTableReferences(TokenStream& tokens);
// These four read an optional clause.
WithClause ReadWith(TokenStream& tokens);
ExpressionPointer ReadWhere(TokenStream& tokens);
std::vector<OrderItem> ReadOrderBy(TokenStream& tokens);
Limit ReadLimit(TokenStream& tokens);

// Each of the following starts at the statement's first keyword.

// dml_rules.cc

InsertStatement ReadInsert(TokenStream& tokens);
UpdateStatement ReadUpdate(TokenStream& tokens, WithClause with);
DeleteStatement ReadDelete(TokenStream& tokens, WithClause with);
LoadDataStatement ReadLoadData(TokenStream& tokens);

// ddl_rules.cc

DdlStatement ReadDdl(TokenStream& tokens);

// show_rules.cc

ShowStatement ReadShow(TokenStream& tokens);
// Starts after DESCRIBE.
ShowStatement ReadDescribe(TokenStream& tokens);

// administration_rules.cc

UserName ReadUserName(TokenStream& tokens);
// These return nothing, and read nothing, if another kind of statement is next.
std::optional<AccountStatement> AcceptAccountStatement(TokenStream& tokens);
std::optional<RoleStatement> AcceptRoleStatement(TokenStream& tokens);
std::optional<ClusterStatement> AcceptClusterStatement(TokenStream& tokens);
std::optional<ReplicationStatement> AcceptReplicationStatement(TokenStream& tokens);

// routine_rules.cc

// These return nothing, and read nothing, if another kind of statement is next.
std::optional<DdlStatement> AcceptRoutineStatement(TokenStream& tokens);
std::optional<CallStatement> AcceptCall(TokenStream& tokens);
// Reads an optional DEFINER clause. Leaves both strings empty for the current user.
void ReadDefiner(TokenStream& tokens, std::string& name, std::string& host);

// condition_rules.cc

std::optional<SignalStatement> AcceptSignal(TokenStream& tokens);
std::optional<GetDiagnosticsStatement> AcceptGetDiagnostics(TokenStream& tokens);
// Reads an error number or an SQLSTATE.
ConditionValue ReadConditionValue(TokenStream& tokens);
// Also accepts the name of a condition, and the classes that a handler can name.
ConditionValue ReadHandledCondition(TokenStream& tokens);

// program_rules.cc

// Reads a type with an optional COLLATE clause.
TypeName ReadVariableType(TokenStream& tokens);
// Reads the body of the program of `tokens.scope()`.
void ReadProgramBody(TokenStream& tokens);

// statement_rules.cc

// Reads an optional GLOBAL, SESSION or LOCAL.
VariableScope ReadScope(TokenStream& tokens);
// Appends one element of the list of SET to `statement`. A scope keyword replaces `scope`, and so
// applies until the next one.
void ReadSetElement(TokenStream& tokens, VariableScope& scope, SetStatement& statement);
Statement ReadStatement(TokenStream& tokens);

}  // namespace twinleaf::sql

#endif  // TWINLEAF_SQL_GRAMMAR_RULES_H_
