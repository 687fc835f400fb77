#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_OUTPUT_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_OUTPUT_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "spill/spill_file.h"

namespace twinleaf::transaction {

// The first chunks of a write program's long output. The program cannot wait for its receiver,
// which may need the branch for other calls, so the coordinator fetches them later with
// FetchOutput. Calls suspend the fiber.
class SpilledOutput {
 public:
  explicit SpilledOutput(const io::Environment& environment) : file_(environment) {}

  // An error adds nothing.
  Status AddChunk(std::string_view chunk);

  // Returns the Reply::chunk for FetchOutput.
  StatusOr<std::string> ReadPart(uint64_t part_index) const;

  uint64_t part_count() const { return parts_.size(); }

 private:
  struct Part {
    spill::BlockHandle handle;
    bool ends_chunk = false;
  };

  spill::SpillFile file_;
  std::vector<Part> parts_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_SPILL_SPILLED_OUTPUT_H_
