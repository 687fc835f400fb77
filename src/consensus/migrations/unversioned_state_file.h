#ifndef TWINLEAF_CONSENSUS_MIGRATIONS_UNVERSIONED_STATE_FILE_H_
#define TWINLEAF_CONSENSUS_MIGRATIONS_UNVERSIONED_STATE_FILE_H_

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "io/disk.h"

namespace twinleaf::consensus {

// Returns the contents of the state file at `path` if a release before 0.4.0 has written it. Their
// format versions only lack fields of the present messages. Blocks.
inline std::optional<std::string> ReadUnversionedStateFile(io::Disk& disk,
                                                           const std::string& path) {
  constexpr uint32_t kLastFormatVersion = 4;
  StatusOr<std::string> contents =
      io::ReadCheckedFile(disk, path, kLastFormatVersion, /*min_format_version=*/1);
  if (contents.ok()) return *std::move(contents);
  return std::nullopt;
}

}  // namespace twinleaf::consensus

#endif  // TWINLEAF_CONSENSUS_MIGRATIONS_UNVERSIONED_STATE_FILE_H_
