#include "transaction/engine/program_cache.h"

#include <string>
#include <utility>

namespace twinleaf::transaction {

CachedProgramPointer ProgramCache::LoadProgram(const DefineProgram& definition) {
  if (programs_.size() >= next_purge_size_) {
    absl::erase_if(programs_, [](const auto& entry) { return entry.second.expired(); });
    next_purge_size_ = 2 * programs_.size() + kProgramSlotCount;
  }
  std::vector<access::TableVersion> tables;
  tables.reserve(definition.tables.size());
  for (const DefineProgram::Table& table : definition.tables) {
    tables.push_back({table.id, table.version});
  }
  access::Program source(definition.kind, std::move(tables), std::string(definition.code));
  std::weak_ptr<const CachedProgram>& entry = programs_[source.id];
  CachedProgramPointer program = entry.lock();
  if (program == nullptr) {
    program = std::make_shared<CachedProgram>(
        CachedProgram{source.kind, std::move(source.tables), loader_(source.code),
                      IncrementHistory(increment_training_count_)});
    entry = program;
  }
  return program;
}

}  // namespace twinleaf::transaction
