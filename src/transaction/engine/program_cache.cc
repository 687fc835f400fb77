#include "transaction/engine/program_cache.h"

#include <string>
#include <utility>

namespace twinleaf::transaction {
namespace {

// The code of most programs consists of their tables' definitions.
constexpr size_t kMaxUncountedCodeSize = size_t{2} << 10;

// Trades time for memory, which the slots of all coordinators would otherwise keep without a bound.
class ReloadingProgram final : public access::LoadedProgram {
 public:
  ReloadingProgram(access::ProgramLoader loader, std::string_view code)
      : loader_(loader), code_(code) {}

  Status Run(access::ProgramContext& context) const override {
    TL_ASSIGN_OR_RETURN(const auto program, loader_(code_));
    return program->Run(context);
  }

 private:
  access::ProgramLoader loader_;
  std::string code_;
};

std::vector<access::TableVersion> ListTables(const DefineProgram& definition) {
  std::vector<access::TableVersion> tables;
  tables.reserve(definition.tables.size());
  for (const DefineProgram::Table& table : definition.tables) {
    tables.push_back({table.id, table.version});
  }
  return tables;
}

}  // namespace

CachedProgramPointer ProgramCache::LoadProgram(const DefineProgram& definition) {
  if (programs_.size() >= next_purge_size_) {
    absl::erase_if(programs_, [](const auto& entry) { return entry.second.expired(); });
    next_purge_size_ = 2 * programs_.size() + kProgramSlotCount;
  }
  const access::Program source(definition.kind, ListTables(definition),
                               std::string(definition.code));
  std::weak_ptr<const CachedProgram>& entry = programs_[source.id];
  CachedProgramPointer program = entry.lock();
  if (program == nullptr) {
    const bool keeps_only_code = definition.slot != 0 &&
                                 definition.code.size() > kMaxUncountedCodeSize &&
                                 GetReservedMemory() > GetMemoryBudget() / 4;
    program = std::make_shared<CachedProgram>(BuildProgram(definition, keeps_only_code));
    entry = program;
  }
  return program;
}

CachedProgramPointer ProgramCache::LoadUncachedProgram(const DefineProgram& definition) const {
  return {new CachedProgram(BuildProgram(definition, /*keeps_only_code=*/false)),
          [workers = compute_workers_](CachedProgram* program) {
            workers->Submit([owner = std::unique_ptr<CachedProgram>(program)] {});
          }};
}

CachedProgram ProgramCache::BuildProgram(const DefineProgram& definition,
                                         bool keeps_only_code) const {
  CachedProgram program{definition.kind, ListTables(definition), nullptr,
                        IncrementHistory(increment_training_count_)};
  if (keeps_only_code) {
    program.code = std::make_shared<ReloadingProgram>(loader_, definition.code);
  } else {
    program.code = loader_(definition.code);
  }
  if (const size_t size = definition.code.size(); size > kMaxUncountedCodeSize) {
    program.memory.ForceResize(keeps_only_code ? size : EstimateLoadedSize(size));
  }
  return program;
}

}  // namespace twinleaf::transaction
