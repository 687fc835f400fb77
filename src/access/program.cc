#include "access/program.h"

#include <xxhash.h>

#include <utility>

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

}  // namespace twinleaf::access
