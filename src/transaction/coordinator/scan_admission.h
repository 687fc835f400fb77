#ifndef TWINLEAF_TRANSACTION_COORDINATOR_SCAN_ADMISSION_H_
#define TWINLEAF_TRANSACTION_COORDINATOR_SCAN_ADMISSION_H_

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <list>
#include <optional>

#include "access/program.h"
#include "io/environment.h"

namespace twinleaf::transaction {

// Limits the scans of one thread that wait for their first replies. Shards send those unasked, so a
// burst of long results would fill the links, and the memory at both ends, before any is counted.
class ScanAdmission {
 public:
  struct Round {
    access::Program::Id program_id;
    size_t reply_size;  // Expected of all shards together.
    MonotonicTime start_time;
  };
  using Ticket = std::list<Round>::const_iterator;

  // A program needs no admission if its latest result was short: small, and complete with the first
  // replies.
  bool HasShortResult(const access::Program::Id& id) const {
    return short_program_ids_.contains(id);
  }
  void RecordResult(const access::Program::Id& id, bool is_short);

  // Returns nothing if `round` must wait. Otherwise EndRound() must follow.
  std::optional<Ticket> TryStartRound(const Round& round);
  void EndRound(Ticket ticket) { rounds_.erase(ticket); }

 private:
  std::list<Round> rounds_;  // The newest first.
  absl::flat_hash_set<access::Program::Id> short_program_ids_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_COORDINATOR_SCAN_ADMISSION_H_
