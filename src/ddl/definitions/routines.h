#ifndef TWINLEAF_DDL_DEFINITIONS_ROUTINES_H_
#define TWINLEAF_DDL_DEFINITIONS_ROUTINES_H_

#include <memory>
#include <string>
#include <vector>

#include "base/status.h"
#include "catalog/catalog.h"
#include "catalog/routine.h"
#include "sql/ast_program.h"
#include "sql/dialect.h"
#include "types/data_type.h"

// The definitions of stored routines. statements.h declares their schema changes.
namespace twinleaf::ddl {

// A routine in the form in which it runs. Immutable.
struct CompiledRoutine {
  catalog::RoutinePointer definition;
  std::shared_ptr<const sql::Program> program;
  std::vector<DataType> variable_types;
  sql::Dialect dialect;
};

// Parses the text of `routine`, and resolves the types of its variables.
StatusOr<CompiledRoutine> CompileRoutine(catalog::RoutinePointer routine);

// Returns the statement that SHOW CREATE gives. It needs the routine's SQL mode.
std::string FormatCreateRoutine(const catalog::Routine& routine);
// Returns the statement that gives a routine those characteristics of `routine` that can change.
std::string FormatAlterRoutine(const catalog::Routine& routine);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_DEFINITIONS_ROUTINES_H_
