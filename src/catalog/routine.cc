#include "catalog/routine.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "types/collation.h"

namespace twinleaf::catalog {

std::string FoldRoutineName(std::string_view name) {
  return ConvertCase(name, LetterCase::kLower, kDefaultCollation);
}

std::string MakeRoutineId(bool is_function, std::string_view name) {
  return fmt::format("{} {}", GetRoutineType(is_function), FoldRoutineName(name));
}

std::string EncodeRoutineType(const DataType& type) {
  std::string bytes;
  ByteWriter writer(&bytes);
  WriteDataType(type, writer);
  return bytes;
}

DataType DecodeRoutineType(std::string_view bytes) {
  ByteReader reader(bytes);
  return ReadDataType(reader);
}

Status MakeUnknownRoutineError(bool is_function, std::string_view database, std::string_view name) {
  return MakeError(errors::kUnknownRoutine, "{} {}.{} does not exist", GetRoutineType(is_function),
                   database, name);
}

}  // namespace twinleaf::catalog
