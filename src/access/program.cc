#include "access/program.h"

#include <xxhash.h>

#include <utility>

#include "base/errors.h"

namespace twinleaf::access {

Program::Program(Kind program_kind, std::vector<TableVersion> table_versions,
                 std::string program_code, Effect program_effect)
    : kind(program_kind),
      tables(std::move(table_versions)),
      code(std::move(program_code)),
      effect(program_effect) {
  std::string bytes;
  ByteWriter writer(&bytes);
  writer.WriteFixed(kind);
  writer.WriteString(code);
  for (const TableVersion& table : tables) {
    writer.WriteVarint(table.table_id);
    writer.WriteVarint(table.version);
  }
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  id = {hash.high64, hash.low64};
}

Status PartitionAccess::LockConditionally(std::string_view key, LockMode mode, LockWait wait,
                                          absl::FunctionRef<StatusOr<bool>()> should_keep) {
  TL_RETURN_IF_ERROR(Lock(key, mode, wait));
  return should_keep().status();
}

StatusOr<bool> PartitionAccess::TryLock(std::string_view key, LockMode mode,
                                        absl::FunctionRef<StatusOr<bool>()> should_keep) {
  bool is_locked = false;
  const Status status = LockConditionally(key, mode, LockWait::kNoWait, [&] {
    is_locked = true;
    return should_keep();
  });
  if (!is_locked && HasErrorCode(status, errors::kLockNotAvailable)) return false;
  TL_RETURN_IF_ERROR(status);
  return true;
}

StatusOr<bool> PartitionAccess::LockAndGet(std::string_view key, LockMode mode, LockWait wait,
                                           LockRetention retention, std::string* value) {
  bool exists = false;
  if (retention == LockRetention::kIfAbsent) {
    TL_ASSIGN_OR_RETURN(exists, Get(key, value));
    if (exists) return true;
  }
  TL_RETURN_IF_ERROR(LockConditionally(key, mode, wait, [&]() -> StatusOr<bool> {
    TL_ASSIGN_OR_RETURN(exists, Get(key, value));
    return retention != (exists ? LockRetention::kIfAbsent : LockRetention::kIfPresent);
  }));
  return exists;
}

}  // namespace twinleaf::access
