#include "ddl/names.h"

#include <unicode/ustring.h>

#include <array>
#include <charconv>

#include "base/errors.h"
#include "sql/parser.h"

namespace twinleaf::ddl {

Status ValidateName(std::string_view name, NameKind kind) {
  constexpr size_t kMaxNameLength = 64;
  struct Rule {
    ErrorCode code;
    std::string_view noun;
  };
  constexpr std::array<Rule, 4> kRules = {{{{1102, "42000"}, "database"},
                                           {{1103, "42000"}, "table"},
                                           {{1166, "42000"}, "column"},
                                           {{1280, "42000"}, "index"}}};
  std::array<UChar, kMaxNameLength> characters{};
  UErrorCode result = U_ZERO_ERROR;
  u_strFromUTF8(characters.data(), characters.size(), nullptr, name.data(),
                static_cast<int32_t>(name.size()), &result);
  if (result == U_BUFFER_OVERFLOW_ERROR) {
    return MakeError(errors::kIdentifierTooLong, "Identifier name '{}' is too long",
                     name.substr(0, 100));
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
  return MakeError({1117, "HY000"}, "The definition of '{}' takes {} bytes; the limit is {}", name,
                   size, kMaxDefinitionSize);
}

std::string MakeUnfinishedTableName(uint64_t random_id) {
  return fmt::format("#create_{:016x}", random_id);
}

bool IsUnfinishedTableName(std::string_view name) {
  const std::string_view digits = name.substr(name.rfind('_') + 1);
  uint64_t random_id = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), random_id, 16);
  return IsInternalName(name) || name == MakeUnfinishedTableName(random_id);
}

}  // namespace twinleaf::ddl
