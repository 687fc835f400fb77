#ifndef TWINLEAF_AGGREGATOR_PROGRAMS_CURSOR_ROWS_H_
#define TWINLEAF_AGGREGATOR_PROGRAMS_CURSOR_ROWS_H_

#include <cstddef>
#include <string>
#include <vector>

#include "base/node_memory.h"
#include "execution/statement.h"
#include "io/environment.h"
#include "spill/spill_file.h"

namespace twinleaf::aggregator {

// The result of a cursor's query, which is complete before the first FETCH. One page of rows is in
// memory, and the others are in a spill file. Calls must be made on a fiber.
class CursorRows final : public execution::ResultSink {
 public:
  explicit CursorRows(const io::Environment& environment) : file_(environment) {}

  Status AddRow(const execution::ResultRow& row) override;
  // Must follow the last AddRow().
  Status Finish(std::vector<DataType> types);

  const std::vector<DataType>& types() const { return types_; }
  // Returns an empty row after the last one.
  StatusOr<Row> ReadRow();

 private:
  Status SpillPage();
  Status ReserveMemory(size_t page_size);

  spill::SpillFile file_;
  std::vector<spill::BlockHandle> handles_;
  std::vector<DataType> types_;
  std::string page_;
  size_t read_offset_ = 0;  // In `page_`.
  size_t next_handle_index_ = 0;
  MemoryReservation memory_;
};

}  // namespace twinleaf::aggregator

#endif  // TWINLEAF_AGGREGATOR_PROGRAMS_CURSOR_ROWS_H_
