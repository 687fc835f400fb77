// CREATE, ALTER and DROP of stored routines, and CALL.

#include <utility>

#include "base/errors.h"
#include "sql/grammar/program_scope.h"
#include "sql/grammar/rules.h"

namespace twinleaf::sql {
namespace {

// Returns the distance of the word that follows the verb and an optional DEFINER clause.
size_t FindObjectKeyword(const TokenStream& tokens) {
  if (!tokens.Is("DEFINER =", 1)) return 1;
  size_t distance = 4;
  while (tokens.Peek(distance).kind != TokenKind::kEnd &&
         !tokens.IsAny({"PROCEDURE", "FUNCTION", "SQL", "VIEW", "TRIGGER", "EVENT"}, distance)) {
    ++distance;
  }
  return distance;
}

bool ReadIsFunction(TokenStream& tokens) {
  if (tokens.Accept("FUNCTION")) return true;
  tokens.Expect("PROCEDURE");
  return false;
}

bool AcceptCharacteristic(TokenStream& tokens, RoutineCharacteristics& characteristics) {
  for (const char* phrase : {"CONTAINS SQL", "NO SQL", "READS SQL DATA", "MODIFIES SQL DATA"}) {
    if (!tokens.Accept(phrase)) continue;
    characteristics.data_access = phrase;
    return true;
  }
  if (tokens.Is(":", 1)) return false;  // A label.
  if (tokens.Accept("COMMENT")) {
    characteristics.comment = tokens.ReadString();
  } else if (tokens.Accept("SQL SECURITY")) {
    characteristics.is_invoker = !tokens.Accept("DEFINER");
    if (*characteristics.is_invoker) tokens.Expect("INVOKER");
  } else if (tokens.IsAny({"DETERMINISTIC", "NOT DETERMINISTIC"})) {
    characteristics.is_deterministic = !tokens.Accept("NOT");
    tokens.Advance();
  } else if (tokens.Accept("LANGUAGE")) {
    if (!tokens.Accept("SQL")) tokens.FailUnsupported("routines in other languages than SQL");
  } else {
    return false;
  }
  return true;
}

RoutineCharacteristics ReadCharacteristics(TokenStream& tokens) {
  RoutineCharacteristics characteristics;
  while (AcceptCharacteristic(tokens, characteristics)) {
  }
  return characteristics;
}

void ReadRoutineParameter(TokenStream& tokens, bool is_function) {
  ProgramVariable parameter{.is_input = true};
  if (!is_function) {
    parameter.is_input = !tokens.Is("OUT");
    parameter.is_output = tokens.IsAny({"OUT", "INOUT"});
    tokens.AcceptAny({"IN", "OUT", "INOUT"});
  }
  parameter.name = tokens.ReadIdentifier();
  parameter.type = std::make_shared<const TypeName>(ReadVariableType(tokens));
  if (!tokens.scope()->DeclareVariable(parameter)) {
    tokens.Fail(MakeError(errors::kDuplicateParameter, "Duplicate parameter: {}", parameter.name));
  }
}

// Returns the text between the parentheses.
std::string ReadRoutineParameters(TokenStream& tokens, bool is_function) {
  const char* const start = tokens.Peek().text.data();
  if (!tokens.Accept("( )")) {
    tokens.Expect("(");
    do {
      ReadRoutineParameter(tokens, is_function);
    } while (tokens.Accept(","));
    tokens.Expect(")");
  }
  const std::string text = tokens.CopyTextFrom(start);
  return text.empty() ? text : text.substr(1, text.size() - 2);
}

// Starts after CREATE.
CreateRoutine ReadCreateRoutine(TokenStream& tokens) {
  CreateRoutine create;
  ReadDefiner(tokens, create.definer_name, create.definer_host);
  const bool is_function = ReadIsFunction(tokens);
  create.if_not_exists = tokens.Accept("IF NOT EXISTS");
  create.routine = {ReadTableName(tokens), is_function};
  if (is_function && tokens.Is("RETURNS")) tokens.FailUnsupported("loadable functions");
  auto program = std::make_shared<Program>();
  ProgramScope scope(program.get(), tokens.options().variable_collation);
  tokens.set_scope(&scope);
  create.parameter_list = ReadRoutineParameters(tokens, is_function);
  program->parameter_count = program->variables.size();
  if (is_function) {
    tokens.Expect("RETURNS");
    program->result_type = ReadVariableType(tokens);
  }
  create.characteristics = ReadCharacteristics(tokens);
  const char* const body_start = tokens.Peek().text.data();
  ReadProgramBody(tokens);
  tokens.set_scope(nullptr);
  create.body = tokens.CopyTextFrom(body_start);
  create.program = std::move(program);
  return create;
}

}  // namespace

void ReadDefiner(TokenStream& tokens, std::string& name, std::string& host) {
  if (!tokens.Accept("DEFINER =")) return;
  UserName definer = ReadUserName(tokens);
  if (definer.name.empty() && !definer.is_current_user)
    tokens.FailUnsupported("anonymous accounts");
  name = std::move(definer.name);
  host = std::move(definer.host);
}

std::optional<DdlStatement> AcceptRoutineStatement(TokenStream& tokens) {
  const size_t keyword_distance = tokens.Is("CREATE") ? FindObjectKeyword(tokens) : 1;
  if (!tokens.IsAny({"CREATE", "ALTER", "DROP"}) ||
      !tokens.IsAny({"PROCEDURE", "FUNCTION"}, keyword_distance)) {
    return std::nullopt;
  }
  if (tokens.scope() != nullptr) {
    const char* type = tokens.Is("FUNCTION", keyword_distance) ? "FUNCTION" : "PROCEDURE";
    tokens.Fail(tokens.Is("CREATE")
                    ? MakeError(errors::kRoutineInRoutine,
                                "Can't create a {} from within another stored routine", type)
                    : MakeError(errors::kRoutineChangeInRoutine,
                                "Can't drop or alter a {} from within another stored routine",
                                type));
    return DdlStatement{};
  }
  if (tokens.Accept("CREATE")) return {{ReadCreateRoutine(tokens)}};
  const bool is_drop = tokens.Is("DROP");
  tokens.Advance();
  const bool is_function = ReadIsFunction(tokens);
  const bool if_exists = is_drop && tokens.Accept("IF EXISTS");
  RoutineName routine{ReadTableName(tokens), is_function};
  if (is_drop) return {{DropRoutine{std::move(routine), if_exists}}};
  AlterRoutine alter{std::move(routine), ReadCharacteristics(tokens)};
  if (alter.characteristics.is_deterministic) tokens.FailSyntax();
  return {{std::move(alter)}};
}

std::optional<CallStatement> AcceptCall(TokenStream& tokens) {
  if (!tokens.Accept("CALL")) return std::nullopt;
  CallStatement call{{.name = tokens.ReadIdentifier()}};
  TableName& name = call.procedure;
  if (tokens.Accept(".")) name.database = std::exchange(name.name, tokens.ReadIdentifier());
  if (tokens.scope() != nullptr) {
    tokens.scope()->program().procedure_names.insert({name.database, name.name});
  }
  if (!tokens.Accept("( )") && tokens.Is("(")) {
    call.arguments = ReadParenthesizedList(tokens, ReadExpression);
  }
  return call;
}

}  // namespace twinleaf::sql
