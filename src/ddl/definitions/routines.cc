#include "ddl/definitions/routines.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <utility>

#include "base/errors.h"
#include "binder/stored_function.h"
#include "binder/type_name.h"
#include "ddl/definitions/statements.h"
#include "ddl/names.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "sql/text_conversion.h"

namespace twinleaf::ddl {
namespace {

sql::Dialect GetRoutineDialect(const catalog::Routine& routine) {
  const auto has_mode = [&](const char* mode) {
    return absl::StrContains(routine.sql_mode(), mode);
  };
  return {.ansi_quotes = has_mode("ANSI_QUOTES"),
          .no_backslash_escapes = has_mode("NO_BACKSLASH_ESCAPES"),
          .pipes_as_concat = has_mode("PIPES_AS_CONCAT")};
}

std::string QuoteRoutineIdentifier(const catalog::Routine& routine, std::string_view name) {
  const std::string quoted = sql::QuoteIdentifier(name);
  return GetRoutineDialect(routine).ansi_quotes ? sql::ConvertToAnsiQuotes(quoted) : quoted;
}

std::string QuoteRoutineComment(const catalog::Routine& routine) {
  std::string text = routine.comment();
  if (!GetRoutineDialect(routine).no_backslash_escapes) {
    absl::StrReplaceAll({{"\\", "\\\\"}, {"\n", "\\n"}, {"\r", "\\r"}}, &text);
  }
  return "'" + absl::StrReplaceAll(text, {{"'", "''"}}) + "'";
}

// Returns the part of the definition from the keyword PROCEDURE or FUNCTION to the result type.
std::string FormatRoutineSignature(const catalog::Routine& routine) {
  std::string text =
      fmt::format("{} {}({})", catalog::GetRoutineType(routine.is_function()),
                  QuoteRoutineIdentifier(routine, routine.name()), routine.parameter_list());
  if (!routine.is_function()) return text;
  const DataType type = catalog::DecodeRoutineType(routine.result_type());
  text += " RETURNS " + FormatType(type);
  if (!type.IsString() || type.IsBinaryString()) return text;
  const CollationInfo& collation = GetCollationInfo(type.collation);
  text += fmt::format(" CHARSET {}", collation.character_set_name);
  const bool is_default =
      FindDefaultCollation(collation.character_set_name).value_or(Collation::kBinary) ==
      type.collation;
  return is_default ? text : fmt::format("{} COLLATE {}", text, collation.name);
}

StatusOr<DataType> ResolveVariableType(const sql::TypeName& name, std::string_view variable_name,
                                       const catalog::Routine& routine) {
  TL_ASSIGN_OR_RETURN(const Collation collation, FindCollation(routine.database_collation()));
  TL_ASSIGN_OR_RETURN(DataType type, binder::ResolveTypeName(name, collation));
  TL_RETURN_IF_ERROR(ValidateColumnType(type, variable_name));
  return type;
}

Status ValidateRoutineName(const std::string& name) {
  Status status = ValidateName(name, NameKind::kTable);
  if (status.ok() || HasErrorCode(status, errors::kIdentifierTooLong)) return status;
  return MakeError(errors::kInvalidRoutineName, "Incorrect routine name '{}'", name);
}

// Returns the qualified name, and describes the job.
StatusOr<sql::TableName> BeginRoutineChange(std::string_view verb, const sql::RoutineName& routine,
                                            ChangeBuilder& builder) {
  TL_RETURN_IF_ERROR(ValidateRoutineName(routine.name));
  TL_ASSIGN_OR_RETURN(sql::TableName name, builder.Qualify(routine));
  builder.DescribeJob(fmt::format("{} {}", verb, catalog::GetRoutineType(routine.is_function)),
                      name);
  return name;
}

void DescribeEffects(const sql::Program& program, catalog::Routine& routine) {
  routine.set_names_tables(program.names_tables);
  routine.set_writes_tables(program.writes_tables);
  for (const bool is_function : {false, true}) {
    for (const auto& [database, name] :
         is_function ? program.function_names : program.procedure_names) {
      if (is_function && database.empty() && binder::IsBuiltInFunction(name)) continue;
      catalog::Routine::Callee& callee = *routine.add_callees();
      callee.set_database(database);
      callee.set_name(name);
      callee.set_is_function(is_function);
    }
  }
}

// Stores `routine` with the `characteristics` that are set.
Status StoreRoutine(catalog::Routine routine, const sql::RoutineCharacteristics& characteristics,
                    ChangeBuilder& builder) {
  routine.set_comment(characteristics.comment.value_or(routine.comment()));
  routine.set_data_access(characteristics.data_access.value_or(routine.data_access()));
  routine.set_is_invoker(characteristics.is_invoker.value_or(routine.is_invoker()));
  routine.set_is_deterministic(
      characteristics.is_deterministic.value_or(routine.is_deterministic()));
  routine.set_alteration_time_nanoseconds(builder.evaluation().statement_time.time_since_epoch() /
                                          std::chrono::nanoseconds(1));
  if (routine.creation_time_nanoseconds() == 0) {
    routine.set_creation_time_nanoseconds(routine.alteration_time_nanoseconds());
  }
  // A dump must be able to create it again.
  TL_RETURN_IF_ERROR(ValidateDefinitionSize(routine.name(), FormatCreateRoutine(routine).size()));
  catalog::CatalogEditor entries(builder.catalog());
  entries.PutRoutine(std::move(routine));
  AddEntries(entries, *builder.job().add_steps());
  return OkStatus();
}

}  // namespace

StatusOr<CompiledRoutine> CompileRoutine(catalog::RoutinePointer routine) {
  CompiledRoutine compiled{.dialect = GetRoutineDialect(*routine)};
  TL_ASSIGN_OR_RETURN(
      const sql::Statement statement,
      sql::ParseStatement(
          fmt::format("CREATE {}\n{}", FormatRoutineSignature(*routine), routine->body()),
          {.dialect = compiled.dialect, .variable_collation = routine->database_collation()}));
  compiled.program =
      std::get<sql::CreateRoutine>(std::get<sql::DdlStatement>(statement.node).command).program;
  for (const sql::ProgramVariable& variable : compiled.program->variables) {
    TL_ASSIGN_OR_RETURN(compiled.variable_types.emplace_back(),
                        ResolveVariableType(*variable.type, variable.name, *routine));
  }
  compiled.definition = std::move(routine);
  return compiled;
}

std::string FormatCreateRoutine(const catalog::Routine& routine) {
  std::string text = fmt::format(
      "CREATE DEFINER={}@{} {}\n", QuoteRoutineIdentifier(routine, routine.definer_name()),
      QuoteRoutineIdentifier(routine, routine.definer_host()), FormatRoutineSignature(routine));
  if (routine.data_access() != "CONTAINS SQL") text += "    " + routine.data_access() + "\n";
  if (routine.is_deterministic()) text += "    DETERMINISTIC\n";
  if (routine.is_invoker()) text += "    SQL SECURITY INVOKER\n";
  if (!routine.comment().empty()) text += "    COMMENT " + QuoteRoutineComment(routine) + "\n";
  return text + routine.body();
}

std::string FormatAlterRoutine(const catalog::Routine& routine) {
  return fmt::format("ALTER {} {} {} SQL SECURITY {} COMMENT {}",
                     catalog::GetRoutineType(routine.is_function()),
                     sql::QuoteIdentifier(routine.name()), routine.data_access(),
                     routine.is_invoker() ? "INVOKER" : "DEFINER", QuoteRoutineComment(routine));
}

Status PlanChange(const sql::CreateRoutine& statement, ChangeBuilder& builder) {
  const SessionContext& session = builder.session();
  const bool is_function = statement.routine.is_function;
  if (session.active_version < cluster_version::kPeakLoad) {
    return MakeUnsupportedError("stored routines before FINALIZE UPGRADE");
  }
  TL_ASSIGN_OR_RETURN(const sql::TableName name,
                      BeginRoutineChange("CREATE", statement.routine, builder));
  TL_ASSIGN_OR_RETURN(const catalog::Database* database, builder.GetDatabase(name.database));
  if (builder.catalog().FindRoutine(is_function, name.database, name.name) != nullptr) {
    return builder.ReportProblem(MakeError(errors::kRoutineExists, "{} {} already exists",
                                           catalog::GetRoutineType(is_function), name.name),
                                 statement.if_not_exists);
  }
  auto routine = std::make_shared<catalog::Routine>();
  routine->set_database(name.database);
  routine->set_name(name.name);
  routine->set_is_function(is_function);
  routine->set_parameter_list(statement.parameter_list);
  routine->set_body(statement.body);
  routine->set_definer_name(session.account_name);
  routine->set_definer_host(session.account_host);
  routine->set_data_access("CONTAINS SQL");
  routine->set_sql_mode(session.sql_mode);
  routine->set_connection_collation(
      std::string(GetCollationInfo(session.plan_settings.connection_collation).name));
  routine->set_database_collation(database->collation);
  if (const std::optional<sql::TypeName>& result_type = statement.program->result_type) {
    TL_ASSIGN_OR_RETURN(const DataType type, ResolveVariableType(*result_type, "", *routine));
    routine->set_result_type(catalog::EncodeRoutineType(type));
  }
  TL_RETURN_IF_ERROR(ValidateDefinitionSize(name.name, routine->ByteSizeLong()));
  // Compiling the stored text, not the statement's, proves that callers can compile it.
  TL_ASSIGN_OR_RETURN(const CompiledRoutine compiled, CompileRoutine(routine));
  for (uint32_t slot = 0; slot < compiled.program->parameter_count; ++slot) {
    const sql::ProgramVariable& variable = compiled.program->variables[slot];
    catalog::Routine::Parameter& parameter = *routine->add_parameters();
    parameter.set_name(variable.name);
    parameter.set_is_input(variable.is_input);
    parameter.set_is_output(variable.is_output);
    parameter.set_type(catalog::EncodeRoutineType(compiled.variable_types[slot]));
  }
  DescribeEffects(*compiled.program, *routine);
  if (is_function && binder::IsBuiltInFunction(catalog::FoldRoutineName(name.name))) {
    builder.result().notes.push_back(MakeError(
        {1585, "HY000"}, "This function '{}' has the same name as a native function", name.name));
  }
  builder.result().has_created_routine = true;
  return StoreRoutine(*routine, statement.characteristics, builder);
}

Status PlanChange(const sql::AlterRoutine& statement, ChangeBuilder& builder) {
  const bool is_function = statement.routine.is_function;
  TL_ASSIGN_OR_RETURN(const sql::TableName name,
                      BeginRoutineChange("ALTER", statement.routine, builder));
  const catalog::RoutinePointer routine =
      builder.catalog().FindRoutine(is_function, name.database, name.name);
  if (routine == nullptr) {
    return catalog::MakeUnknownRoutineError(is_function, name.database, name.name);
  }
  return StoreRoutine(*routine, statement.characteristics, builder);
}

Status PlanChange(const sql::DropRoutine& statement, ChangeBuilder& builder) {
  const bool is_function = statement.routine.is_function;
  TL_ASSIGN_OR_RETURN(const sql::TableName name,
                      BeginRoutineChange("DROP", statement.routine, builder));
  const catalog::RoutinePointer routine =
      builder.catalog().FindRoutine(is_function, name.database, name.name);
  if (routine == nullptr) {
    return builder.ReportProblem(
        catalog::MakeUnknownRoutineError(is_function, name.database, name.name),
        statement.if_exists);
  }
  catalog::CatalogEditor entries(builder.catalog());
  entries.DeleteRoutine(*routine);
  AddEntries(entries, *builder.job().add_steps());
  return OkStatus();
}

}  // namespace twinleaf::ddl
