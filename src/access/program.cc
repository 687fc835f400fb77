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

StatusOr<bool> PartitionAccess::TryLock(std::string_view key, LockMode mode,
                                        absl::FunctionRef<StatusOr<bool>()> should_keep) {
  const Status status = Lock(key, mode, LockWait::kNoWait);
  if (HasErrorCode(status, errors::kLockNotAvailable)) return false;
  TL_RETURN_IF_ERROR(status);
  TL_RETURN_IF_ERROR(should_keep().status());
  return true;
}

}  // namespace twinleaf::access
