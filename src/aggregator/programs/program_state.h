#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_PROGRAM_STATE_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_PROGRAM_STATE_H_

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "aggregator/connection/message_memory.h"
#include "base/errors.h"
#include "sql/ast.h"

// What a session knows about its running stored programs.
namespace twinleaf::aggregator {

class RoutineFrame;
struct CallingStatement;

// An error, a warning or a note.
struct Condition {
  enum class Level : uint8_t { kNote, kWarning, kError };

  Level level = Level::kError;
  ErrorCode code = errors::kInternal;
  std::string message = {};
  std::map<sql::DiagnosticsItem, std::string> items = {};  // The others that SIGNAL has set.
};

struct DiagnosticsArea {
  std::vector<Condition> conditions;
  int64_t row_count = 0;
};

// A handler that is running.
struct HandlerActivation {
  DiagnosticsArea stacked_area;
  size_t condition_index = 0;  // Of the one that it handles.
};

struct ProgramState {
  RoutineFrame* frame = nullptr;                        // Of the innermost running routine.
  const CallingStatement* calling_statement = nullptr;  // The innermost one.
  // Of all frames and their variables.
  MessageMemory memory{/*uncounted_size=*/size_t{16} << 10, MemoryPriority::kShort};
  // The last condition of SIGNAL or RESIGNAL. The session's diagnostics keep only a part of it.
  std::optional<Condition> signaled_condition;
  // A statement has failed after its first rows. The client's next message must end them.
  bool has_unfinished_rows = false;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_PROGRAM_STATE_H_
