#include "transaction/participant/program_cache.h"

#include <algorithm>
#include <deque>
#include <mutex>
#include <string>
#include <utility>

namespace twinleaf::transaction {

// Keeps the small programs that were loaded last, in a fixed size outside the memory budget.
// Thread-safe.
class RecentPrograms {
 public:
  void AddProgram(std::shared_ptr<const access::LoadedProgram> program, size_t size) {
    const size_t capacity = std::max(size_t{8} << 20, GetMemoryBudget() / 256);
    const std::lock_guard lock(mutex_);
    entries_.emplace_back(std::move(program), size);
    for (total_size_ += size; total_size_ > capacity; entries_.pop_front()) {
      total_size_ -= entries_.front().second;
    }
  }

 private:
  std::mutex mutex_;
  std::deque<std::pair<std::shared_ptr<const access::LoadedProgram>, size_t>> entries_;
  size_t total_size_ = 0;
};

namespace {

// The code of most programs consists of their tables' definitions.
constexpr size_t kMaxSmallCodeSize = size_t{2} << 10;
constexpr size_t kProgramOverhead = 384;
constexpr int64_t kMaxUncountedProgramCount = 128;

// Trades time for memory, which the slots of all coordinators would otherwise keep without a bound.
class ReloadingProgram final : public access::LoadedProgram {
 public:
  ReloadingProgram(access::ProgramLoader loader, std::string_view code,
                   std::shared_ptr<RecentPrograms> recent_programs)
      : loader_(loader), code_(code), recent_programs_(std::move(recent_programs)) {}

  Status Run(access::ProgramContext& context) const override {
    TL_ASSIGN_OR_RETURN(const auto program, FindOrLoadProgram());
    return program->Run(context);
  }

  bool IsPartOfStatement() const override {
    const auto program = FindOrLoadProgram();
    return program.ok() && (*program)->IsPartOfStatement();
  }

  // Only the shard's loop calls it.
  bool ChangesVisibleRows() const override {
    if (!changes_visible_rows_) {
      const auto program = FindOrLoadProgram();
      changes_visible_rows_ = !program.ok() || (*program)->ChangesVisibleRows();
    }
    return *changes_visible_rows_;
  }

 private:
  StatusOr<std::shared_ptr<const LoadedProgram>> FindOrLoadProgram() const {
    if (code_.size() > kMaxSmallCodeSize) return loader_(code_);
    const std::lock_guard lock(mutex_);
    std::shared_ptr<const LoadedProgram> program = loaded_.lock();
    if (program == nullptr) [[unlikely]] {
      TL_ASSIGN_OR_RETURN(program, loader_(code_));
      loaded_ = program;
      recent_programs_->AddProgram(program, EstimateLoadedSize(code_.size()));
    }
    return program;
  }

  access::ProgramLoader loader_;
  std::string code_;
  std::shared_ptr<RecentPrograms> recent_programs_;
  mutable std::mutex mutex_;  // Scan threads run programs too.
  mutable std::weak_ptr<const LoadedProgram> loaded_;
  mutable std::optional<bool> changes_visible_rows_;
};

std::vector<access::TableVersion> ListTables(const DefineProgram& definition) {
  return {definition.tables.begin(), definition.tables.end()};
}

}  // namespace

ProgramCache::ProgramCache(access::ProgramLoader loader, uint64_t increment_training_count,
                           io::WorkerPool* compute_workers)
    : loader_(loader),
      increment_training_count_(increment_training_count),
      compute_workers_(compute_workers),
      recent_programs_(std::make_shared<RecentPrograms>()) {}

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
    const bool keeps_only_code =
        definition.slot != 0 && (definition.code.size() <= kMaxSmallCodeSize ||
                                 GetReservedMemory() > GetMemoryBudget() / 4);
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
    program.code = std::make_shared<ReloadingProgram>(loader_, definition.code, recent_programs_);
  } else {
    program.code = loader_(definition.code);
  }
  const size_t size = definition.code.size();
  // Each ReloadingProgram shares `recent_programs_`.
  if (size <= kMaxSmallCodeSize && recent_programs_.use_count() <= kMaxUncountedProgramCount) {
    return program;
  }
  program.memory.ForceResize(keeps_only_code ? size + kProgramOverhead : EstimateLoadedSize(size));
  return program;
}

}  // namespace twinleaf::transaction
