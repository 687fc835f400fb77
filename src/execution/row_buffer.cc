#include "execution/row_buffer.h"

#include <algorithm>
#include <list>
#include <utility>

#include "spill/sorted_run.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kPageSize = size_t{32} << 10;
// Enough for the positions of several window frames, and for the first steps of their searches.
constexpr size_t kMaxCacheSize = size_t{2} << 20;

size_t GetMemorySize(const spill::Block& page) {
  return page.bytes.size() + page.entries.capacity() * sizeof(Cursor::Entry);
}

}  // namespace

// A page is a block whose values are rows.
struct RowBuffer::SpilledPages {
  explicit SpilledPages(const io::Environment& environment) : file(environment) {}

  void UpdateReservation() {
    memory.ForceResize(cache_size +
                       handles.capacity() * (sizeof(spill::BlockHandle) + sizeof(size_t)));
  }

  spill::SpillFile file;
  std::vector<spill::BlockHandle> handles;
  std::vector<size_t> first_rows;
  std::list<spill::BlockPointer> cache;  // The most recently used page is the first.
  size_t cache_size = 0;
  MemoryReservation memory;
};

RowBuffer::RowBuffer(Frame& frame, std::span<const plan::Slot> slots)
    : frame_(frame), slots_(slots), charge_(frame.memory()) {}

RowBuffer::~RowBuffer() = default;

Status RowBuffer::SaveRow() {
  TL_RETURN_IF_ERROR(frame_.GrowAhead(offsets_));
  TL_RETURN_IF_ERROR(frame_.GrowAhead(bytes_));
  offsets_.push_back(bytes_.size());
  frame_.WriteSlots(slots_, &bytes_);
  if (spilled_ != nullptr) {
    if (GetBufferedSize() >= 4 * kPageSize || frame_.memory()->ShouldSpill(GetBufferedSize()))
      return SpillRows();
  } else if (can_spill_) {
    TL_ASSIGN_OR_RETURN(const io::Environment* environment,
                        frame_.CheckSpillThreshold(GetBufferedSize()));
    if (environment != nullptr) {
      spilled_ = std::make_unique<SpilledPages>(*environment);
      return SpillRows();
    }
  }
  return charge_.Resize(bytes_.capacity() + offsets_.capacity() * sizeof(size_t));
}

void RowBuffer::Clear() {
  bytes_.clear();
  offsets_.clear();
  spilled_row_count_ = spilled_size_ = 0;
  spilled_ = nullptr;
}

Status RowBuffer::SpillRows() {
  std::string page;
  for (size_t row = 0; row < offsets_.size(); page.clear()) {
    spilled_->first_rows.push_back(spilled_row_count_ + row);
    while (row < offsets_.size() && page.size() < kPageSize)
      spill::Block::AppendEntry({}, GetEncodedRow(row++), &page);
    TL_ASSIGN_OR_RETURN(spilled_->handles.emplace_back(),
                        spilled_->file.AppendBlock(page, spill::IoMode::kSuspending));
  }
  TL_RETURN_IF_ERROR(spilled_->file.Flush(spill::IoMode::kSuspending));
  spilled_row_count_ += offsets_.size();
  spilled_size_ += GetBufferedSize();
  std::string().swap(bytes_);
  std::vector<size_t>().swap(offsets_);
  charge_.Release(charge_.size());
  spilled_->UpdateReservation();
  return OkStatus();
}

Status RowBuffer::RestoreSpilledRow(size_t index) {
  SpilledPages& pages = *spilled_;
  const auto cached = std::ranges::find_if(pages.cache, [&](const spill::BlockPointer& page) {
    return index - pages.first_rows[page->index] < page->entries.size();
  });
  if (cached != pages.cache.end()) {
    pages.cache.splice(pages.cache.begin(), pages.cache, cached);
  } else {
    for (const size_t limit = std::min(kMaxCacheSize, GetMemoryBudget() / 128);
         pages.cache_size > limit; pages.cache.pop_back()) {
      pages.cache_size -= GetMemorySize(*pages.cache.back());
    }
    const size_t page_index =
        std::ranges::upper_bound(pages.first_rows, index) - pages.first_rows.begin() - 1;
    TL_ASSIGN_OR_RETURN(std::string bytes, pages.file.ReadBlock(pages.handles[page_index],
                                                                spill::IoMode::kSuspending));
    TL_ASSIGN_OR_RETURN(spill::BlockPointer page,
                        spill::Block::Decode(std::move(bytes), page_index));
    pages.cache_size += GetMemorySize(*page);
    pages.cache.push_front(std::move(page));
    pages.UpdateReservation();
  }
  const spill::Block& page = *pages.cache.front();
  ByteReader reader(page.entries[index - pages.first_rows[page.index]].value);
  frame_.ReadSlots(slots_, reader);
  return OkStatus();
}

}  // namespace twinleaf::execution
