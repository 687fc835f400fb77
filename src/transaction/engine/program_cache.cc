#include "transaction/engine/program_cache.h"

#include <string>
#include <utility>

namespace twinleaf::transaction {
namespace {

// The code of most programs consists of their tables' definitions.
constexpr size_t kMaxUncountedCodeSize = size_t{2} << 10;
// This many small programs, of at most 8 MiB together, stay loaded however full the budget is.
constexpr int64_t kMaxUncountedProgramCount = 128;
constexpr size_t kProgramOverhead = 384;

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
    const bool is_counted = definition.code.size() > kMaxUncountedCodeSize ||
                            exemption_.use_count() > kMaxUncountedProgramCount;
    const bool keeps_only_code =
        definition.slot != 0 && is_counted && GetReservedMemory() > GetMemoryBudget() / 4;
    CachedProgram built = BuildProgram(definition, keeps_only_code);
    if (!is_counted) {
      built.memory.ForceResize(0);
      built.exemption = exemption_;
    }
    program = std::make_shared<CachedProgram>(std::move(built));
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
  const size_t size = definition.code.size();
  program.memory.ForceResize(kProgramOverhead +
                             (keeps_only_code ? size : EstimateLoadedSize(size)));
  return program;
}

}  // namespace twinleaf::transaction
