#include "storage/lsm/kept_slices.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

namespace twinleaf::storage {
namespace {

struct InputSegment {
  const Table::Segment* segment = nullptr;
  const TableSlice* slice = nullptr;
  // It lies wholly in a slice of the last input, and overlaps no other segment.
  bool can_be_kept = false;
};

// Returns the segments of `inputs`, by their first keys.
std::vector<InputSegment> ListInputSegments(std::span<const TableRun> inputs) {
  std::vector<InputSegment> segments;
  for (const TableRun& input : inputs) {
    for (const TableSlice& slice : input.slices()) {
      for (const Table::Segment& segment : slice.table->FindSegments(slice.range))
        segments.push_back({&segment, &slice, /*can_be_kept=*/&input == &inputs.back()});
    }
  }
  std::ranges::sort(segments, {},
                    [](const InputSegment& input) { return input.segment->first_key; });
  std::string_view max_earlier_key;
  for (size_t i = 0; i < segments.size(); ++i) {
    const Table::Segment& segment = *segments[i].segment;
    const KeyBounds bounds = segments[i].slice->range;
    segments[i].can_be_kept &=
        bounds.Contains(segment.first_key) && bounds.Contains(segment.last_key) &&
        max_earlier_key < segment.first_key &&
        (i + 1 == segments.size() || segment.last_key < segments[i + 1].segment->first_key);
    max_earlier_key = std::max(max_earlier_key, segment.last_key);
  }
  return segments;
}

}  // namespace

TableRun SelectKeptSlices(std::span<const TableRun> inputs, uint64_t min_size,
                          absl::FunctionRef<bool(const TableSlice&)> may_keep) {
  const std::vector<InputSegment> segments = ListInputSegments(inputs);
  TableRun kept_slices;
  for (auto first = segments.begin(); first != segments.end();) {
    const auto end = std::find_if(first, segments.end(), [&](const InputSegment& other) {
      return !other.can_be_kept || other.slice != first->slice;
    });
    if (end == first) {
      ++first;
      continue;
    }
    const Table::Segment& last_segment = *end[-1].segment;
    if (last_segment.GetEndOffset() - first->segment->offset >= min_size &&
        may_keep(*first->slice)) {
      const std::string end_key = std::string(last_segment.last_key) + '\0';
      kept_slices.AddSlice({first->slice->table, {first->segment->first_key, end_key}});
    }
    first = end;
  }
  return kept_slices;
}

}  // namespace twinleaf::storage
