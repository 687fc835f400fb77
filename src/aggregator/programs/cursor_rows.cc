#include "aggregator/programs/cursor_rows.h"

#include <utility>

#include "base/check.h"
#include "io/long_work.h"
#include "types/row_encoding.h"

namespace twinleaf::aggregator {
namespace {

constexpr size_t kCursorPageSize = size_t{128} << 10;
// The process-wide counter changes in these steps, and not at all for a few rows.
constexpr size_t kCursorMemoryStep = size_t{8} << 10;

}  // namespace

Status CursorRows::ReserveMemory(size_t page_size) {
  // A string can have twice the capacity that it uses.
  size_t size = 2 * page_size + handles_.capacity() * sizeof(spill::BlockHandle);
  size -= size % kCursorMemoryStep;
  return size == memory_.size() ? OkStatus() : io::WaitForMemory("A cursor", size, memory_);
}

Status CursorRows::AddRow(const execution::ResultRow& row) {
  TL_RETURN_IF_ERROR(ReserveMemory(page_.size() + row.GetHeapSize()));
  ByteWriter writer(&page_);
  for (size_t i = 0; i < row.size(); ++i) WriteValue(row[i], writer);
  return page_.size() < kCursorPageSize ? OkStatus() : SpillPage();
}

Status CursorRows::SpillPage() {
  TL_ASSIGN_OR_RETURN(handles_.emplace_back(),
                      file_.AppendBlock(page_, spill::IoMode::kSuspending));
  std::string().swap(page_);
  return file_.Flush(spill::IoMode::kSuspending);
}

Status CursorRows::Finish(std::vector<DataType> types) {
  types_ = std::move(types);
  if (!handles_.empty() && !page_.empty()) TL_RETURN_IF_ERROR(SpillPage());
  return ReserveMemory(page_.size());
}

StatusOr<Row> CursorRows::ReadRow() {
  if (read_offset_ == page_.size()) {
    if (next_handle_index_ == handles_.size()) return Row();
    const spill::BlockHandle& handle = handles_[next_handle_index_];
    TL_RETURN_IF_ERROR(ReserveMemory(handle.size));
    TL_ASSIGN_OR_RETURN(page_, file_.ReadBlock(handle, spill::IoMode::kSuspending));
    ++next_handle_index_;
    read_offset_ = 0;
  }
  ByteReader reader(std::string_view(page_).substr(read_offset_));
  Row row(types_.size());
  ReadValues(reader, row);
  TL_CHECK(reader.ok(), "offset {} of {}", read_offset_, page_.size());
  read_offset_ = page_.size() - reader.remaining().size();
  return row;
}

}  // namespace twinleaf::aggregator
