#include "ddl/names.h"

#include <unicode/ustring.h>

#include <array>

#include "base/errors.h"

namespace twinleaf::ddl {

Status ValidateName(std::string_view name, NameKind kind) {
  constexpr size_t kMaxNameLength = 64;
  struct Rule {
    ErrorCode code;
    std::string_view noun;
  };
  constexpr std::array<Rule, 4> kRules = {{{errors::kInvalidDatabaseName, "database"},
                                           {errors::kInvalidTableName, "table"},
                                           {errors::kInvalidColumnName, "column"},
                                           {errors::kInvalidIndexName, "index"}}};
  std::array<UChar, kMaxNameLength> characters{};
  UErrorCode result = U_ZERO_ERROR;
  u_strFromUTF8(characters.data(), characters.size(), nullptr, name.data(),
                static_cast<int32_t>(name.size()), &result);
  if (result == U_BUFFER_OVERFLOW_ERROR) {
    return MakeError(errors::kNameTooLong, "Identifier name '{}' is too long", name.substr(0, 100));
  }
  if (name.empty() || U_FAILURE(result) || IsInternalName(name) ||
      name.find('\0') != std::string_view::npos) {
    const Rule& rule = kRules[static_cast<size_t>(kind)];
    return MakeError(rule.code, "Incorrect {} name '{}'", rule.noun, name);
  }
  return OkStatus();
}

Status ValidateDefinitionSize(std::string_view name, size_t size) {
  if (size <= kMaxDefinitionSize) return OkStatus();
  return MakeError(errors::kTooManyColumns,
                   "The definition of '{}' takes {} bytes; the limit is {}", name, size,
                   kMaxDefinitionSize);
}

}  // namespace twinleaf::ddl
