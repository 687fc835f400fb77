#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PROGRAM_CACHE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PROGRAM_CACHE_H_

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "access/program.h"
#include "base/node_memory.h"
#include "io/long_work.h"
#include "transaction/participant/escrow/increment_history.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {

struct CachedProgram {
  access::Program::Kind kind;
  std::vector<access::TableVersion> tables;
  // An error of the loader is the result of every call.
  StatusOr<std::shared_ptr<const access::LoadedProgram>> code;
  mutable IncrementHistory increment_history;
  // The latest reads in a row that were too long for the shard's loop. Only that loop uses it.
  mutable uint32_t long_run_count = 0;
  MemoryReservation memory;
};

using CachedProgramPointer = std::shared_ptr<const CachedProgram>;

// Returns about how much memory a program with `code_size` bytes of code takes once it is loaded.
inline size_t EstimateLoadedSize(size_t code_size) { return code_size * 32; }

class RecentPrograms;

// Loads each program once, however many coordinators define it. The coordinators' slots keep the
// programs alive, so a call never misses.
class ProgramCache {
 public:
  ProgramCache(access::ProgramLoader loader, uint64_t increment_training_count,
               io::WorkerPool* compute_workers);

  CachedProgramPointer LoadProgram(const DefineProgram& definition);
  // For one large call. A compute worker destroys the result. Thread-safe.
  CachedProgramPointer LoadUncachedProgram(const DefineProgram& definition) const;

 private:
  // With `keeps_only_code`, a run loads the program anew, unless it is small and was loaded
  // recently.
  CachedProgram BuildProgram(const DefineProgram& definition, bool keeps_only_code) const;

  access::ProgramLoader loader_;
  uint64_t increment_training_count_;
  io::WorkerPool* compute_workers_;
  std::shared_ptr<RecentPrograms> recent_programs_;
  absl::flat_hash_map<access::Program::Id, std::weak_ptr<const CachedProgram>> programs_;
  size_t next_purge_size_ = kProgramSlotCount;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PROGRAM_CACHE_H_
