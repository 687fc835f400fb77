// The tables that describe stored routines.

#include <fmt/format.h>

#include <algorithm>

#include "catalog/routine.h"
#include "introspection/virtual_table.h"
#include "types/conversion.h"

namespace twinleaf::introspection {
namespace {

// Sorted by database and name.
std::vector<const catalog::Routine*> ListVisibleRoutines(const MetadataSource& source) {
  std::vector<const catalog::Routine*> routines;
  for (const auto& [name, database] : source.catalog().databases()) {
    const size_t first_index = routines.size();
    for (const auto& [id, routine] : database.routines) {
      if (source.session().GetRoutineVisibility(*routine) == RoutineVisibility::kNone) continue;
      routines.push_back(routine.get());
    }
    std::ranges::stable_sort(std::span(routines).subspan(first_index), {}, [](const auto* routine) {
      return catalog::FoldRoutineName(routine->name());
    });
  }
  return routines;
}

DataType GetResultType(const catalog::Routine& routine) {
  return routine.is_function() ? catalog::DecodeRoutineType(routine.result_type())
                               : DataType::Null();
}

void GenerateRoutines(MetadataSource& source, RowWriter& writer) {
  const auto format_time = [&](int64_t nanoseconds) {
    const auto time =
        std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(nanoseconds));
    const DateTime utc =
        DateTime::FromEpochMicroseconds(time / std::chrono::microseconds(1)).value_or(DateTime());
    return Value::FromDateTime(source.session().GetTimeZone().ConvertToLocal(utc));
  };
  for (const catalog::Routine* routine : ListVisibleRoutines(source)) {
    const bool shows_body =
        source.session().GetRoutineVisibility(*routine) == RoutineVisibility::kDefinition;
    writer.AddRow(
        {routine->name(), "def", routine->database(), routine->name(),
         catalog::GetRoutineType(routine->is_function())},
        GetResultType(*routine),
        {"SQL", NullUnless(shows_body, routine->body()), std::nullopt, "SQL", "SQL",
         FormatBoolean(routine->is_deterministic()), routine->data_access(), std::nullopt,
         routine->is_invoker() ? "INVOKER" : "DEFINER",
         format_time(routine->creation_time_nanoseconds()),
         format_time(routine->alteration_time_nanoseconds()), routine->sql_mode(),
         routine->comment(), fmt::format("{}@{}", routine->definer_name(), routine->definer_host()),
         "utf8mb4", routine->connection_collation(), routine->database_collation()});
  }
}

void GenerateParameters(MetadataSource& source, RowWriter& writer) {
  for (const catalog::Routine* routine : ListVisibleRoutines(source)) {
    const auto add_row = [&](int position, const Cell& mode, const Cell& name,
                             const DataType& type) {
      writer.AddRow({"def", routine->database(), routine->name(), position, mode, name}, type,
                    {catalog::GetRoutineType(routine->is_function())});
    };
    if (routine->is_function()) add_row(0, std::nullopt, std::nullopt, GetResultType(*routine));
    int position = 0;
    for (const catalog::Routine::Parameter& parameter : routine->parameters()) {
      add_row(
          ++position,
          fmt::format("{}{}", parameter.is_input() ? "IN" : "", parameter.is_output() ? "OUT" : ""),
          parameter.name(), catalog::DecodeRoutineType(parameter.type()));
    }
  }
}

constexpr VirtualTable kRoutineTables[] = {
    {"ROUTINES",
     "SPECIFIC_NAME ROUTINE_CATALOG:name ROUTINE_SCHEMA:name ROUTINE_NAME ROUTINE_TYPE DATA_TYPE "
     "CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int NUMERIC_PRECISION:int "
     "NUMERIC_SCALE:int DATETIME_PRECISION:int CHARACTER_SET_NAME COLLATION_NAME DTD_IDENTIFIER "
     "ROUTINE_BODY ROUTINE_DEFINITION EXTERNAL_NAME EXTERNAL_LANGUAGE PARAMETER_STYLE "
     "IS_DETERMINISTIC SQL_DATA_ACCESS SQL_PATH SECURITY_TYPE CREATED:time LAST_ALTERED:time "
     "SQL_MODE ROUTINE_COMMENT DEFINER CHARACTER_SET_CLIENT COLLATION_CONNECTION "
     "DATABASE_COLLATION",
     GenerateRoutines},
    {"PARAMETERS",
     "SPECIFIC_CATALOG:name SPECIFIC_SCHEMA:name SPECIFIC_NAME ORDINAL_POSITION:int PARAMETER_MODE "
     "PARAMETER_NAME DATA_TYPE CHARACTER_MAXIMUM_LENGTH:int CHARACTER_OCTET_LENGTH:int "
     "NUMERIC_PRECISION:int NUMERIC_SCALE:int DATETIME_PRECISION:int CHARACTER_SET_NAME "
     "COLLATION_NAME DTD_IDENTIFIER ROUTINE_TYPE",
     GenerateParameters},
};

}  // namespace

std::span<const VirtualTable> GetRoutineTables() { return kRoutineTables; }

}  // namespace twinleaf::introspection
