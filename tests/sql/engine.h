#ifndef TWINLEAF_TESTS_SQL_ENGINE_H_
#define TWINLEAF_TESTS_SQL_ENGINE_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinleaf::sql_runner {

using TextRow = std::vector<std::optional<std::string>>;

struct Answer {
  int error_number = 0;
  std::string error_message;
  std::optional<uint64_t> affected_rows;  // Set if the statement returns no result set.
  std::vector<TextRow> rows;
  // What the statement sent to the leaves. Only the simulated engine counts it.
  uint64_t call_count = 0;
  uint64_t target_count = 0;
};

// One connection to a server.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual Answer Execute(const std::string& statement) = 0;
};

// Starts a simulated Twinleaf cluster in this process. Its buffers and transactions spill from
// `spill_threshold` bytes on.
std::unique_ptr<Engine> CreateSimulatedEngine(uint32_t partition_count,
                                              std::optional<size_t> spill_threshold = {});

// Connects as root, without a password, to a Twinleaf or MySQL server on the loopback interface.
// For MySQL it removes Twinleaf's sharding clauses from the statements.
StatusOr<std::unique_ptr<Engine>> ConnectToServer(uint16_t port);

}  // namespace twinleaf::sql_runner

#endif  // TWINLEAF_TESTS_SQL_ENGINE_H_
