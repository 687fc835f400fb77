#ifndef TWINLEAF_CATALOG_ROUTINE_H_
#define TWINLEAF_CATALOG_ROUTINE_H_

#include <string>
#include <string_view>

#include "base/status.h"
#include "catalog/routine.pb.h"
#include "types/data_type.h"

namespace twinleaf::catalog {

inline std::string_view GetRoutineType(bool is_function) {
  return is_function ? "FUNCTION" : "PROCEDURE";
}

// Returns the form in which the names of routines are compared: their case is ignored.
std::string FoldRoutineName(std::string_view name);

// Returns the key in Database::routines. A procedure and a function can have the same name.
std::string MakeRoutineId(bool is_function, std::string_view name);

// Convert Routine::result_type and the type of a parameter.
std::string EncodeRoutineType(const DataType& type);
DataType DecodeRoutineType(std::string_view bytes);

// Returns error 1305.
Status MakeUnknownRoutineError(bool is_function, std::string_view database, std::string_view name);

}  // namespace twinleaf::catalog

#endif  // TWINLEAF_CATALOG_ROUTINE_H_
