#ifndef TWINLEAF_DDL_NAMES_H_
#define TWINLEAF_DDL_NAMES_H_

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf::ddl {

enum class NameKind { kDatabase, kTable, kColumn, kIndex };

// Applies MySQL's rules: 1 to 64 characters of valid UTF-8, and no space at the end.
Status ValidateName(std::string_view name, NameKind kind);

// Every node holds every definition, so one table's or view's stored form is limited.
inline constexpr size_t kMaxDefinitionSize = size_t{256} << 10;
Status ValidateDefinitionSize(std::string_view name, size_t size);

// Names that end with a space are free for objects that users must not see or collide with.
inline std::string MakeInternalName(std::string_view name) { return std::string(name) + ' '; }
inline bool IsInternalName(std::string_view name) { return name.ends_with(' '); }

// The name under which CREATE TABLE ... SELECT fills its table.
std::string MakeUnfinishedTableName(uint64_t random_id);
// Also holds for the internal name under which RESTORE TABLE fills its table.
bool IsUnfinishedTableName(std::string_view name);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_NAMES_H_
