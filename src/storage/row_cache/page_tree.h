#ifndef TWINLEAF_STORAGE_ROW_CACHE_PAGE_TREE_H_
#define TWINLEAF_STORAGE_ROW_CACHE_PAGE_TREE_H_

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "base/key_range.h"
#include "storage/memory_region.h"
#include "storage/row_cache/page.h"
#include "storage/row_cache/row_page.h"

namespace twinleaf::storage {

// An ordered cache of single rows and of ranges: a B+tree whose last level has the pages of
// row_page.h. Keys between those pages are not cached. It evicts entries by the CLOCK rule, with a
// use count for each, so that a row which is read often outlasts any number of rows read once.
//
// One thread changes it, and any threads may call the const methods meanwhile. They take no lock:
// a reader copies what it needs from a page and then checks that the page has not changed. Memory
// is never unmapped, so a reader that follows a stale link merely finds the wrong fence keys.
//
// Each change carries a version, which is at least that of earlier changes and above that of every
// concurrent read. A read at a version uses only pages whose last change is not newer, so the tree
// serves snapshots without keeping old rows.
class PageTree {
 public:
  using Entry = Page::Entry;
  using Version = uint64_t;

  // Above every key.
  static constexpr std::string_view kKeyLimit = "\xff\xff\xff\xff\xff";

  enum class Lookup : uint8_t {
    kHit,
    kNotCached,
    kChanged,  // The page is newer than the version of the read.
  };

  using Batch = row_page::Batch;

  // Takes memory as it fills, up to `capacity` bytes or 256 KiB, whichever is more. `workers` are
  // for the MemoryRegion.
  explicit PageTree(size_t capacity, io::WorkerPool* workers = nullptr);
  PageTree(const PageTree&) = delete;
  PageTree& operator=(const PageTree&) = delete;

  // Returns whether a page can hold the row, and has room for the key's successor as a fence key.
  static bool IsCacheable(const Entry& row) {
    return row.key.size() < Page::kMaxKeySize && row.value.size() <= Page::kMaxValueSize;
  }

  // On a hit, sets `*exists`, and replaces `*value` if the key exists.
  Lookup Get(std::string_view key, Version version, bool* exists, std::string* value) const;

  // On a hit, replaces `*batch` by the first rows of `*range` in `direction`, at most
  // `max_row_count` and perhaps none, and removes the keys that it has passed from `*range`, which
  // must be bounded and not empty. An empty `range->end` then means that no keys are left.
  Lookup ReadBatch(KeyRange* range, ScanDirection direction, Version version, size_t max_row_count,
                   Batch* batch) const;

  // Returns whether a new page would evict another one.
  bool IsFull() const;
  bool IsHalfFull() const;
  size_t capacity() const;

  // Caches `range`. `rows` are all of its rows at `version` and
  // since, in key order, and are cacheable. The bounds have at most Page::kMaxKeySize bytes.
  void Fill(const KeyRange& range, std::span<const Entry> rows, Version version);
  // The same for the key of one row.
  void FillRow(const Entry& row, Version version);

  // These change the pages that they concern, if any. No `value` means a deletion.
  void Update(std::string_view key, std::optional<std::string_view> value, Version version);

  // These two change at most `*page_budget` pages, if it is given, and subtract those from it. They
  // return the part of `range` that is left, in which `begin` is below `end` only if there is one.
  KeyRange DeleteRange(const KeyRange& range, Version version, size_t* page_budget = nullptr);
  // Makes `range` uncached.
  KeyRange Evict(const KeyRange& range, size_t* page_budget = nullptr);

  // While some pages have obsolete rows, every read returns kChanged.
  void SetHasObsoletePages(bool has_obsolete_pages) {
    has_obsolete_pages_.store(has_obsolete_pages, std::memory_order_release);
  }

 private:
  struct Frame;
  class WriteGuard;

  // Returns the lowest page from `level` up that holds `key`, or for kBackward the keys before it.
  Frame& FindFrame(std::string_view key, uint8_t level = 0,
                   ScanDirection direction = ScanDirection::kForward) const;
  Frame& GetChild(const Page& parent, size_t index) const;
  Frame& FindParent(const Frame& child) const;
  template <typename Reader>
  Lookup ReadPage(std::string_view key, ScanDirection direction, Version version, bool is_long_scan,
                  Reader read) const;
  // Calls `visit(frame)`, which may remove it, for each page of rows that overlaps `range`.
  // See Evict() for `page_budget` and the result.
  template <typename Visitor>
  KeyRange VisitPages(const KeyRange& range, size_t* page_budget, Visitor visit);

  void FillRange(std::string_view begin, std::string_view end, std::span<const Entry> rows,
                 Version version);
  // Adds an empty page for the keys around `key` that no page below `ancestor` holds.
  Frame& AddPage(const Page& ancestor, std::string_view key);
  void DeleteRow(Frame& frame, std::string_view key, Version version);
  void Split(Frame& frame, size_t insert_index);
  // Adds `child`, whose keys no other page of its level holds, to the level above.
  void Link(const Frame& child);
  // Merges `frame` with the adjacent pages of the same parent as far as their rows fit.
  void MergeWithSiblings(const Frame& frame);
  bool MergeChildren(Frame& parent, size_t left_index);
  void Remove(Frame& frame);

  // Evicts entries until any one insertion can proceed. Returns whether it has changed a page.
  bool ReserveFrames();
  // The caller fills the page while it holds a WriteGuard.
  Frame& AllocateFrame();
  void FreeFrame(Frame& frame);

  const size_t frame_count_;
  MemoryRegion memory_;
  Frame* const frames_;  // The first is the root.
  std::atomic<bool> has_obsolete_pages_ = false;
  size_t touched_frame_count_ = 0;
  std::vector<uint32_t> free_frame_ids_;
  std::atomic<size_t> free_frame_count_;
  size_t clock_hand_ = 0;
  // Only the reads of this thread change use counts.
  std::atomic<std::thread::id> writer_thread_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_CACHE_PAGE_TREE_H_
