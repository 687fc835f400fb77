#include "storage/row_cache/page_tree.h"

#include <absl/base/dynamic_annotations.h>
#include <absl/base/optimization.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace twinleaf::storage {
namespace {

using FrameId = uint32_t;

constexpr size_t kFrameSize = 4096;
constexpr size_t kMinFrameCount = 64;
// The header, the fence keys and the slots of a typical page.
constexpr size_t kSearchedSize = 8 * ABSL_CACHELINE_SIZE;
// A batch of this many rows belongs to a scan that will probably need the next page too.
constexpr size_t kMinLongBatchRowCount = 64;
// Bounds the duration of an eviction when all pages are in use.
constexpr size_t kMaxEvictionStepCount = 64;
// Leaves room, so that the next insertion does not split the page again.
constexpr size_t kMaxMergedSize = Page::kCapacity * 15 / 16;
constexpr int kMaxReadAttemptCount = 3;
constexpr uint8_t kFreeLevel = UINT8_MAX;

void Prefetch(const void* address, size_t size) {
  for (size_t offset = 0; offset < size; offset += ABSL_CACHELINE_SIZE) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

// Returns whether a scan from `key` in `direction` starts before the end of `page`.
bool StartsBeforeEnd(const Page& page, std::string_view key, ScanDirection direction) {
  return direction == ScanDirection::kForward ? key < page.end() : key <= page.end();
}

bool StartsInPage(const Page& page, std::string_view key, ScanDirection direction) {
  return (direction == ScanDirection::kForward ? page.begin() <= key : page.begin() < key) &&
         StartsBeforeEnd(page, key, direction);
}

// Returns the end of the interval around `key` that no child of `parent` holds.
std::string_view FindGapEnd(const Page& parent, std::string_view key) {
  const size_t index = parent.FindUpperBound(key);
  return index < parent.entry_count() ? parent.GetEntry(index).key : parent.end();
}

}  // namespace

// An entry of a page above level 0 has the `begin` key of a child and its FrameId.
struct alignas(kFrameSize) PageTree::Frame {
  std::atomic<uint32_t> sequence;   // Odd during a change.
  std::atomic<bool> is_referenced;  // By a long scan, which does not count the uses of entries.
  Version version;
  Page page;
};

class PageTree::WriteGuard {
 public:
  explicit WriteGuard(Frame& frame)
      : frame_(frame), sequence_(frame.sequence.load(std::memory_order_relaxed)) {
    frame_.sequence.store(sequence_ + 1, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_release);
  }
  WriteGuard(const WriteGuard&) = delete;
  WriteGuard& operator=(const WriteGuard&) = delete;
  ~WriteGuard() { frame_.sequence.store(sequence_ + 2, std::memory_order_release); }

 private:
  Frame& frame_;
  const uint32_t sequence_;
};

PageTree::PageTree(size_t capacity, io::WorkerPool* workers)
    : frame_count_(std::max(capacity / kFrameSize, kMinFrameCount)),
      memory_(frame_count_ * kFrameSize + Page::kMaxReadExtent, workers),
      frames_(reinterpret_cast<Frame*>(memory_.data())),
      free_frame_count_(frame_count_) {
  static_assert(sizeof(Frame) == kFrameSize);
  AllocateFrame().page.Reset("", kKeyLimit, 1);
}

bool PageTree::IsFull() const {
  return free_frame_count_.load(std::memory_order_relaxed) < kMinFrameCount / 2;
}

bool PageTree::IsHalfFull() const {
  return free_frame_count_.load(std::memory_order_relaxed) < frame_count_ / 2;
}

size_t PageTree::capacity() const { return frame_count_ * kFrameSize; }

// A concurrent reader may get any frame.
PageTree::Frame& PageTree::GetChild(const Page& parent, size_t index) const {
  FrameId id = 0;
  std::memcpy(&id, parent.GetEntry(index).value.data(), sizeof(id));
  return frames_[id < frame_count_ ? id : 0];
}

PageTree::Frame& PageTree::FindFrame(std::string_view key, uint8_t level,
                                     ScanDirection direction) const {
  Frame* frame = frames_;
  for (uint8_t frame_level = frame->page.level(); frame_level > level; --frame_level) {
    const size_t index = direction == ScanDirection::kForward ? frame->page.FindUpperBound(key)
                                                              : frame->page.FindLowerBound(key);
    if (index == 0) break;
    Frame& child = GetChild(frame->page, index - 1);
    Prefetch(&child, frame_level > 1 ? 2 * kSearchedSize : kSearchedSize);
    if (!StartsBeforeEnd(child.page, key, direction)) break;
    frame = &child;
  }
  return *frame;
}

PageTree::Frame& PageTree::FindParent(const Frame& child) const {
  return FindFrame(child.page.begin(), child.page.level() + 1);
}

// `read` must tolerate a page that changes, and its results count only if this returns kHit.
template <typename Reader>
PageTree::Lookup PageTree::ReadPage(std::string_view key, ScanDirection direction, Version version,
                                    bool is_long_scan, Reader read) const {
  if (has_obsolete_pages_.load(std::memory_order_acquire)) return Lookup::kChanged;
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    ABSL_ANNOTATE_IGNORE_READS_BEGIN();
    Frame& frame = FindFrame(key, 0, direction);
    const uint32_t sequence = frame.sequence.load(std::memory_order_acquire);
    Lookup lookup = Lookup::kNotCached;
    if (frame.page.level() == 0 && StartsInPage(frame.page, key, direction)) {
      lookup = frame.version <= version ? Lookup::kHit : Lookup::kChanged;
    }
    const row_page::Answer answer =
        lookup == Lookup::kNotCached ? row_page::Answer() : read(frame.page);
    ABSL_ANNOTATE_IGNORE_READS_END();
    if (!answer.is_cached) return Lookup::kNotCached;
    if (lookup != Lookup::kHit) return lookup;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (sequence % 2 != 0 || frame.sequence.load(std::memory_order_relaxed) != sequence) continue;
    if (is_long_scan) {
      if (!frame.is_referenced.load(std::memory_order_relaxed)) {
        frame.is_referenced.store(true, std::memory_order_relaxed);
      }
    } else if (std::this_thread::get_id() == writer_thread_.load(std::memory_order_relaxed)) {
      for (size_t index = answer.first_index; index < answer.end_index; ++index) {
        Page::EntryState state = frame.page.GetState(index);
        if (state.use_count++ < Page::kMaxUseCount) frame.page.SetState(index, state);
      }
    }
    return lookup;
  }
  return Lookup::kChanged;
}

PageTree::Lookup PageTree::Get(std::string_view key, Version version, bool* exists,
                               std::string* value) const {
  row_page::FixedString<Page::kMaxValueSize> found_value;
  const Lookup lookup = ReadPage(
      key, ScanDirection::kForward, version, /*is_long_scan=*/false, [&](const Page& page) {
        std::optional<std::string_view> row_value;
        const row_page::Answer answer = row_page::FindRow(page, key, &row_value);
        *exists = row_value.has_value();
        if (*exists) found_value.Assign(*row_value);
        return answer;
      });
  if (lookup == Lookup::kHit && *exists) value->assign(found_value.view());
  return lookup;
}

PageTree::Lookup PageTree::ReadBatch(KeyRange* range, ScanDirection direction, Version version,
                                     size_t max_row_count, Batch* batch) const {
  const bool is_forward = direction == ScanDirection::kForward;
  std::string& position = is_forward ? range->begin : range->end;
  row_page::Key next_position;
  const bool is_long_scan = max_row_count >= kMinLongBatchRowCount;
  const Lookup lookup = ReadPage(position, direction, version, is_long_scan, [&](const Page& page) {
    return row_page::ReadRows(page, *range, direction, max_row_count, batch, &next_position);
  });
  if (lookup != Lookup::kHit) return lookup;
  if (is_forward ? next_position.view() >= range->end : next_position.view() <= range->begin) {
    range->end.clear();
    return lookup;
  }
  position.assign(next_position.view());
  if (is_long_scan) {
    ABSL_ANNOTATE_IGNORE_READS_BEGIN();
    // It stops at the parent, because a look at the page would wait for the memory.
    const Page& parent = FindFrame(position, 1, direction).page;
    const size_t index =
        is_forward ? parent.FindUpperBound(position) : parent.FindLowerBound(position);
    if (parent.level() == 1 && index > 0) Prefetch(&GetChild(parent, index - 1), kFrameSize);
    ABSL_ANNOTATE_IGNORE_READS_END();
  }
  return lookup;
}

void PageTree::Fill(const KeyRange& range, std::span<const Entry> rows, Version version) {
  FillRange(range.begin, range.end, rows, version);
}

void PageTree::FillRow(const Entry& row, Version version) {
  row_page::Key end;
  end.AssignSuccessor(row.key);
  FillRange(row.key, end.view(), {&row, 1}, version);
}

void PageTree::FillRange(std::string_view begin, std::string_view end, std::span<const Entry> rows,
                         Version version) {
  writer_thread_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  for (row_page::Key position(begin); position.view() < end;) {
    ReserveFrames();
    Frame& found = FindFrame(position.view());
    Frame& frame = found.page.level() == 0 ? found : AddPage(found.page, position.view());
    bool has_room = false;
    {
      const WriteGuard guard(frame);
      frame.version = std::max(frame.version, version);
      has_room = row_page::FillRange(frame.page, &position, end, &rows);
      if (!has_room && frame.page.entry_count() == 1) frame.page.Erase(0, 1);
    }
    if (!has_room && frame.page.entry_count() > 1) {
      Split(frame, frame.page.FindLowerBound(position.view()));
    } else if (&frame != &found) {
      MergeWithSiblings(frame);
    }
  }
}

PageTree::Frame& PageTree::AddPage(const Page& ancestor, std::string_view key) {
  const size_t index = ancestor.FindUpperBound(key);
  Frame& frame = AllocateFrame();
  {
    const WriteGuard guard(frame);
    frame.version = 0;
    frame.page.Reset(index > 0 ? GetChild(ancestor, index - 1).page.end() : ancestor.begin(),
                     FindGapEnd(ancestor, key), 0);
  }
  Link(frame);
  return frame;
}

void PageTree::Update(std::string_view key, std::optional<std::string_view> value,
                      Version version) {
  for (;;) {
    Frame& frame = FindFrame(key);
    if (frame.page.level() != 0) return;
    std::optional<std::string_view> old_value;
    const row_page::Answer answer = row_page::FindRow(frame.page, key, &old_value);
    if (!answer.is_cached) return;
    if (!value) {
      if (old_value) DeleteRow(frame, key, version);
      return;
    }
    if (!IsCacheable({key, *value})) {
      Evict({std::string(key.substr(0, Page::kMaxKeySize)), std::string(key) + '\0'});
      return;
    }
    {
      const WriteGuard guard(frame);
      frame.version = version;
      if (row_page::PutRow(frame.page, key, *value)) return;
    }
    if (!ReserveFrames()) Split(frame, answer.end_index);
  }
}

void PageTree::DeleteRow(Frame& frame, std::string_view key, Version version) {
  constexpr size_t kMergeThreshold = Page::kCapacity / 4;
  Page& page = frame.page;
  const size_t old_size = page.entry_size_sum();
  row_page::Key end;
  end.AssignSuccessor(key);
  {
    const WriteGuard guard(frame);
    frame.version = version;
    row_page::DeleteRows(page, key, end.view());
  }
  if (row_page::HasRows(page)) {
    if (old_size >= kMergeThreshold && page.entry_size_sum() < kMergeThreshold) {
      MergeWithSiblings(frame);
    }
    return;
  }
  MergeWithSiblings(frame);
  // Pages of different parents are not merged, so a queue would leave one empty page per parent
  // behind. The next scan replaces these two by one.
  Frame& merged = FindFrame(key);
  Frame& previous = FindFrame(merged.page.begin(), 0, ScanDirection::kBackward);
  if (!row_page::HasRows(merged.page) && previous.page.level() == 0 &&
      !row_page::HasRows(previous.page)) {
    Remove(previous);
    Remove(merged);
  }
}

template <typename Visitor>
KeyRange PageTree::VisitPages(const KeyRange& range, size_t* page_budget, Visitor visit) {
  for (std::string position = range.begin; position < range.end;) {
    Frame& frame = FindFrame(position);
    const bool has_rows = frame.page.level() == 0;
    if (has_rows && page_budget != nullptr) {
      if (*page_budget == 0) return {position.substr(0, Page::kMaxKeySize), range.end};
      --*page_budget;
    }
    position = has_rows ? frame.page.end() : FindGapEnd(frame.page, position);
    if (has_rows) visit(frame);
  }
  return {};
}

KeyRange PageTree::DeleteRange(const KeyRange& range, Version version, size_t* page_budget) {
  return VisitPages(range, page_budget, [&](Frame& frame) {
    if (range.begin <= frame.page.begin() && frame.page.end() <= range.end) {
      Remove(frame);
      return;
    }
    const WriteGuard guard(frame);
    frame.version = version;
    row_page::DeleteRows(frame.page, range.begin, range.end);
  });
}

KeyRange PageTree::Evict(const KeyRange& range, size_t* page_budget) {
  return VisitPages(range, page_budget, [&](Frame& frame) {
    {
      const WriteGuard guard(frame);
      row_page::ForgetRange(frame.page, range.begin, range.end);
    }
    if (frame.page.entry_count() == 0) Remove(frame);
  });
}

void PageTree::Split(Frame& frame, size_t insert_index) {
  const Page full = frame.page;
  Frame& added = AllocateFrame();
  if (&frame == frames_) {
    {
      const WriteGuard added_guard(added);
      const WriteGuard root_guard(frame);
      added.page = full;
      frame.page.Reset(full.begin(), full.end(), full.level() + 1);
    }
    Link(added);
    return;
  }
  const size_t index = full.ChooseSplitIndex(insert_index);
  const std::string_view separator = full.GetEntry(index).key;
  {
    const WriteGuard guard(frame);
    frame.page.Reset(full.begin(), separator, full.level());
    TL_CHECK(frame.page.Append(full, 0, index));
  }
  {
    const WriteGuard guard(added);
    added.version = frame.version;
    added.page.Reset(separator, full.end(), full.level());
    // The left half is at least half of the bytes, which is more than a fence key takes.
    if (!added.page.Append(full, index, full.entry_count())) {
      TL_CHECK(full.level() == 0);
      added.page.Reset("", "", kFreeLevel);
    }
  }
  added.page.level() == kFreeLevel ? FreeFrame(added) : Link(added);
}

void PageTree::Link(const Frame& child) {
  const std::string_view key = child.page.begin();
  const auto id = static_cast<FrameId>(&child - frames_);
  for (;;) {
    Frame& ancestor = FindParent(child);
    const Page& page = ancestor.page;
    const size_t index = page.FindUpperBound(key);
    if (page.level() > child.page.level() + 1) {
      Frame& gap = AllocateFrame();
      {
        const WriteGuard guard(gap);
        gap.page.Reset(index > 0 ? GetChild(page, index - 1).page.end() : page.begin(),
                       FindGapEnd(page, key), page.level() - 1);
      }
      Link(gap);
      continue;
    }
    {
      const WriteGuard guard(ancestor);
      if (ancestor.page.Insert(index, {key, {reinterpret_cast<const char*>(&id), sizeof(id)}},
                               {})) {
        return;
      }
    }
    Split(ancestor, index);
  }
}

void PageTree::MergeWithSiblings(const Frame& frame) {
  Frame& parent = FindParent(frame);
  size_t index = parent.page.FindLowerBound(frame.page.begin());
  if (index > 0 && MergeChildren(parent, index - 1)) --index;
  if (index + 1 < parent.page.entry_count()) MergeChildren(parent, index);
}

bool PageTree::MergeChildren(Frame& parent, size_t left_index) {
  Frame& left = GetChild(parent.page, left_index);
  Frame& right = GetChild(parent.page, left_index + 1);
  if (left.page.entry_size_sum() + right.page.entry_size_sum() > kMaxMergedSize) return false;
  {
    const WriteGuard guard(left);
    if (!row_page::MergePages(left.page, right.page, kMaxMergedSize)) return false;
    left.version = std::max(left.version, right.version);
  }
  if (right.is_referenced.load(std::memory_order_relaxed)) {
    left.is_referenced.store(true, std::memory_order_relaxed);
  }
  const WriteGuard guard(parent);
  parent.page.Erase(left_index + 1, left_index + 2);
  FreeFrame(right);
  return true;
}

void PageTree::Remove(Frame& frame) {
  Frame& parent = FindParent(frame);
  const size_t index = parent.page.FindLowerBound(frame.page.begin());
  TL_CHECK(&GetChild(parent.page, index) == &frame);
  {
    const WriteGuard guard(parent);
    parent.page.Erase(index, index + 1);
  }
  FreeFrame(frame);
  if (parent.page.entry_count() == 0 && &parent != frames_) Remove(parent);
}

bool PageTree::ReserveFrames() {
  // Each level can get a page for a gap and a page from a split, and the root can grow.
  const size_t required_count = 2 * size_t{frames_->page.level()} + 4;
  bool has_evicted = false;
  for (size_t step_count = 1; free_frame_count_.load(std::memory_order_relaxed) < required_count;) {
    clock_hand_ = (clock_hand_ + 1) % touched_frame_count_;
    Frame& frame = frames_[clock_hand_];
    if (frame.page.level() != 0) continue;
    const bool is_forced = step_count++ % kMaxEvictionStepCount == 0;
    if (frame.is_referenced.exchange(false, std::memory_order_relaxed) && !is_forced) continue;
    {
      const WriteGuard guard(frame);
      row_page::AgeEntries(frame.page);
    }
    is_forced || frame.page.entry_count() == 0 ? Remove(frame) : MergeWithSiblings(frame);
    has_evicted = true;
  }
  return has_evicted;
}

PageTree::Frame& PageTree::AllocateFrame() {
  TL_CHECK(free_frame_count_.fetch_sub(1, std::memory_order_relaxed) > 0);
  if (free_frame_ids_.empty()) {
    memory_.NoteUsedSize(++touched_frame_count_ * kFrameSize);
    return frames_[touched_frame_count_ - 1];
  }
  Frame& frame = frames_[free_frame_ids_.back()];
  free_frame_ids_.pop_back();
  frame.is_referenced.store(false, std::memory_order_relaxed);
  return frame;
}

void PageTree::FreeFrame(Frame& frame) {
  const WriteGuard guard(frame);
  frame.page.Reset("", "", kFreeLevel);
  free_frame_ids_.push_back(&frame - frames_);
  free_frame_count_.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace twinleaf::storage
