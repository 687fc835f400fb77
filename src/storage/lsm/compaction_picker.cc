#include "storage/lsm/compaction_picker.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <functional>

#include "storage/lsm/kept_slices.h"

namespace twinleaf::storage {
namespace {

constexpr uint64_t kLevelSizeRatio = 8;
constexpr uint64_t kTablesPerLevel = 16;
// Gives the least size of the parts of a level that a merge keeps. Smaller parts would save more
// writes, and cost more files.
constexpr uint64_t kMaxKeptSlicesPerLevel = 512;
// A table is rewritten when this much of it, or a quarter, belongs to no slice.
constexpr uint64_t kMaxDeadSize = 1 << 20;

struct Candidate {
  double score = 0;  // At least 1.
  size_t input_level = 0;
  size_t output_level = 0;
  const TableSlice* slice = nullptr;        // Null for level 0, which is compacted as a whole.
  const TableRun* rewritten_run = nullptr;  // Only if `output_level` is 0.
};

bool HasDenseDeletions(const TableSlice& slice) {
  return slice.table->statistics().max_deletion_excess >= kMaxCacheOnlySkipCount;
}

TableRun MakeRun(std::span<const TableSlice> slices) {
  TableRun run;
  for (const TableSlice& slice : slices) run.AddSlice(slice);
  return run;
}

// Returns the key at which the slices of `runs` from `bounds.begin` on exceed `max_size`, but at
// most `bounds.end`.
std::string FindSizeLimitKey(std::span<const TableRun> runs, KeyBounds bounds, uint64_t max_size) {
  std::vector<const Table::Segment*> segments;
  for (const TableRun& run : runs) {
    for (const TableSlice& slice : run.FindSlices(bounds)) {
      for (const Table::Segment& segment : slice.table->FindSegments(bounds.Intersect(slice.range)))
        segments.push_back(&segment);
    }
  }
  std::ranges::sort(segments, {}, &Table::Segment::last_key);
  uint64_t size = 0;
  for (const Table::Segment* segment : segments) {
    size += segment->GetEndOffset() - segment->offset;
    if (size >= max_size && segment->last_key < bounds.end)
      return std::string(segment->last_key) + '\0';
  }
  return std::string(bounds.end);
}

// Shortens `inputs` to keys that overlap at most one slice of `output`, and to about `max_size`.
// Those keys begin with the oldest input, so that newer runs cannot keep it from being finished.
// Returns their range.
KeyRange ShortenInputs(std::vector<TableRun>& inputs, const TableRun& output, uint64_t max_size) {
  const TableSlice& first_slice = inputs.back().slices().front();
  KeyBounds bounds = inputs.back().GetBounds();
  // A slice can begin with a gap between two segments.
  if (const auto segments = first_slice.table->FindSegments(first_slice.range); !segments.empty())
    bounds.begin = std::max(bounds.begin, segments.front().first_key);
  if (const std::span<const TableSlice> slices = output.FindSlices(bounds); !slices.empty())
    bounds.end = slices.front().range.end;
  KeyRange range{std::string(bounds.begin), FindSizeLimitKey(inputs, bounds, max_size)};
  for (TableRun& input : inputs) {
    TableRun part;
    for (const TableSlice& slice : input.FindSlices(range)) {
      TableSlice shortened(slice.table, KeyBounds(range).Intersect(slice.range));
      if (shortened.size > 0) part.AddSlice(std::move(shortened));
    }
    input = std::move(part);
  }
  std::erase_if(inputs, std::mem_fn(&TableRun::empty));
  return range;
}

uint64_t SumInputSizes(const Compaction& compaction) {
  uint64_t size = 0;
  for (const TableRun& input : compaction.inputs) size += SumSliceSizes(input.slices());
  return size;
}

class Picker {
 public:
  Picker(const LevelSet& levels, uint64_t min_level_size, size_t space_failure_count)
      : levels_(levels), min_level_size_(min_level_size), lacks_space_(space_failure_count > 0) {
    uint64_t total_size = 0;
    uint64_t row_count = 1;
    for (const TableRun& run : levels.runs) {
      for (const TableSlice& slice : run.slices()) {
        live_sizes_[slice.table.get()] += slice.size;
        total_size += slice.table->GetSize();
        const Table::Statistics& statistics = slice.table->statistics();
        row_count += statistics.entry_count - statistics.deletion_count;
      }
    }
    mean_row_size_ = total_size / row_count;
    target_sizes_[kLastLevel] = SumSliceSizes(levels.runs.back().slices());
    for (size_t level = kLastLevel - 1; level > 0; --level) {
      const uint64_t size = target_sizes_[level + 1] / kLevelSizeRatio;
      target_sizes_[level] = size >= min_level_size ? size : 0;
      if (target_sizes_[level] > 0 || !levels.GetLevel(level).empty()) first_level_ = level;
    }
    AddLevel0Candidate();
    for (size_t level = 1; level <= kLastLevel; ++level) AddCandidates(level);
    std::ranges::stable_sort(candidates_, std::greater(), &Candidate::score);
    if (lacks_space_ && !candidates_.empty()) {
      AddLevel0Rewrite();
      std::ranges::stable_sort(candidates_, {}, std::bind_front(&Picker::RankByFreedSpace, this));
      std::ranges::rotate(candidates_,
                          candidates_.begin() + (space_failure_count - 1) % candidates_.size());
    }
  }

  std::optional<Compaction> Pick(LevelMask busy_levels) const {
    for (const Candidate& candidate : candidates_) {
      const LevelMask levels = LevelMask().set(candidate.input_level).set(candidate.output_level);
      if ((levels & busy_levels).none()) return ExpandWithinSpace(candidate, levels);
      busy_levels |= levels;  // Less urgent compactions must not starve this one.
    }
    return std::nullopt;
  }

 private:
  // A deletion weighs as much as the row that it will free.
  double GetWeight(std::span<const TableSlice> slices) const {
    double weight = 0;
    for (const TableSlice& slice : slices) {
      const Table& table = *slice.table;
      const uint64_t table_weight =
          table.GetSize() + table.statistics().deletion_count * mean_row_size_;
      weight += static_cast<double>(table_weight) / static_cast<double>(table.GetSize()) *
                static_cast<double>(slice.size);
    }
    return weight;
  }

  bool HasDeadSpace(const TableSlice& slice) const {
    const uint64_t size = slice.table->GetSize();
    return live_sizes_.at(slice.table.get()) + std::min(size / 4, kMaxDeadSize) < size;
  }

  bool HasDeadSpaceInLevel0(const TableSlice& slice) const {
    return HasDeadSpace(slice) && slice.table->GetSize() > kMaxDeadSize / 16;
  }

  bool CanFreeSpace(const TableSlice& slice) const {
    const uint64_t deleted_size = slice.table->statistics().deletion_count * mean_row_size_;
    return HasDenseDeletions(slice) || HasDeadSpace(slice) ||
           (lacks_space_ && deleted_size > slice.table->GetSize() / 4);
  }

  bool CanAnyFreeSpace(std::span<const TableRun> runs) const {
    return std::ranges::any_of(runs, [this](const TableRun& run) {
      return std::ranges::any_of(run.slices(), std::bind_front(&Picker::CanFreeSpace, this));
    });
  }

  // The lowest rank is for the candidates that free space soonest.
  int RankByFreedSpace(const Candidate& candidate) const {
    if (candidate.slice != nullptr) return CanFreeSpace(*candidate.slice) ? 0 : 3;
    if (candidate.rewritten_run != nullptr) return 1;
    return CanAnyFreeSpace(levels_.GetLevel0()) ? 2 : 3;
  }

  void AddLevel0Candidate() {
    double weight = 0;
    double score = static_cast<double>(levels_.GetLevel0().size()) / kLevel0TriggerCount;
    for (const TableRun& run : levels_.GetLevel0()) {
      weight += GetWeight(run.slices());
      for (const TableSlice& slice : run.slices()) {
        if (HasDenseDeletions(slice) || HasDeadSpaceInLevel0(slice)) score = std::max(score, 1.0);
      }
    }
    if (weight >= static_cast<double>(kLevel0TriggerCount * min_level_size_))
      score = std::max(score, 1.0);
    if (score >= 1) candidates_.push_back({score, 0, first_level_});
  }

  // The disk may lack room for a merge of level 0. So this rewrites the smallest run that has dead
  // space, which makes room for the next one.
  void AddLevel0Rewrite() {
    const TableRun* smallest_run = nullptr;
    for (const TableRun& run : levels_.GetLevel0()) {
      if (std::ranges::any_of(run.slices(), std::bind_front(&Picker::HasDeadSpaceInLevel0, this)) &&
          (smallest_run == nullptr ||
           SumSliceSizes(run.slices()) < SumSliceSizes(smallest_run->slices()))) {
        smallest_run = &run;
      }
    }
    if (smallest_run != nullptr)
      candidates_.insert(candidates_.begin(), {.score = 1, .rewritten_run = smallest_run});
  }

  void AddCandidates(size_t level) {
    const std::span<const TableSlice> slices = levels_.GetLevel(level).slices();
    for (const TableSlice& slice : slices) {
      if (HasDenseDeletions(slice)) {
        candidates_.push_back({1, level, std::min(level + 1, kLastLevel), &slice});
      } else if (HasDeadSpace(slice)) {
        candidates_.push_back({1, level, level, &slice});
      }
    }
    const auto target_size = static_cast<double>(target_sizes_[level]);
    const double excess = GetWeight(slices) - target_size;
    if (level == kLastLevel || excess <= 0) return;
    const auto get_write_amplification = [&](const TableSlice& slice) {
      const uint64_t size = SumSliceSizes(levels_.GetLevel(level + 1).FindSlices(slice.range));
      return static_cast<double>(size) / GetWeight({&slice, 1});
    };
    // It has no upper bound. Otherwise a full level 0 would always go first, and rewrite an ever
    // larger next level.
    const double score = 1 + excess / std::max(target_size, static_cast<double>(min_level_size_));
    candidates_.push_back(
        {score, level, level + 1, &*std::ranges::min_element(slices, {}, get_write_amplification)});
  }

  Compaction ExpandWithinSpace(const Candidate& candidate, LevelMask used_levels) const {
    Compaction whole = Expand(candidate, used_levels, /*is_partial=*/false);
    if (!lacks_space_ || !whole.frees_space || whole.is_move ||
        candidate.input_level == candidate.output_level) {
      return whole;
    }
    Compaction part = Expand(candidate, used_levels, /*is_partial=*/true);
    part.frees_space = true;
    part.omitted_size = SumInputSizes(whole) - std::min(SumInputSizes(whole), SumInputSizes(part));
    return part;
  }

  Compaction Expand(const Candidate& candidate, LevelMask used_levels, bool is_partial) const {
    Compaction compaction{.used_levels = used_levels, .output_level = candidate.output_level};
    if (candidate.rewritten_run != nullptr) {
      compaction.inputs.push_back(*candidate.rewritten_run);
      compaction.table_size = kMaxTableSize;
      compaction.frees_space = true;
      return compaction;
    }
    const TableRun& output = levels_.GetLevel(candidate.output_level);
    if (candidate.slice == nullptr) {
      compaction.inputs.assign(levels_.GetLevel0().begin(), levels_.GetLevel0().end());
    } else if (candidate.input_level != candidate.output_level) {
      compaction.inputs.push_back(MakeRun({candidate.slice, 1}));
    }
    KeyBounds bounds =
        candidate.slice != nullptr ? candidate.slice->range : levels_.runs.front().GetBounds();
    uint64_t level_size = SumSliceSizes(output.slices());
    for (const TableRun& input : compaction.inputs) {
      bounds = {std::min(bounds.begin, input.GetBounds().begin),
                std::max(bounds.end, input.GetBounds().end)};
      level_size += SumSliceSizes(input.slices());
    }
    compaction.table_size =
        std::clamp(level_size / kTablesPerLevel, min_level_size_ / 2, kMaxTableSize);
    KeyRange part_range;
    if (is_partial) {
      part_range = ShortenInputs(compaction.inputs, output, compaction.table_size / 2);
      bounds = part_range;
    }

    // Small neighbours are included, so that the number of files stays proportional to the data.
    const std::span<const TableSlice> slices = output.slices();
    const std::span<const TableSlice> overlapping = output.FindSlices(bounds);
    size_t first = overlapping.data() - slices.data();
    size_t end = first + overlapping.size();
    if (first > 0 && slices[first - 1].size < compaction.table_size / 8) --first;
    if (end < slices.size() && slices[end].size < compaction.table_size / 8) ++end;
    compaction.is_move = !is_partial && first == end && candidate.slice != nullptr &&
                         !HasDenseDeletions(*candidate.slice);
    if (first < end) compaction.inputs.push_back(MakeRun(slices.subspan(first, end - first)));
    compaction.frees_space = CanAnyFreeSpace(compaction.inputs);
    if (first < end && !is_partial && candidate.input_level != candidate.output_level) {
      const uint64_t min_size = std::clamp(level_size / kMaxKeptSlicesPerLevel,
                                           compaction.table_size / 32, compaction.table_size / 8);
      compaction.kept_slices =
          SelectKeptSlices(compaction.inputs, min_size,
                           [this](const TableSlice& slice) { return !CanFreeSpace(slice); });
    }
    return compaction;
  }

  const LevelSet& levels_;
  const uint64_t min_level_size_;
  const bool lacks_space_;
  absl::flat_hash_map<const Table*, uint64_t> live_sizes_;
  uint64_t mean_row_size_ = 0;
  std::array<uint64_t, kLastLevel + 1> target_sizes_{};
  size_t first_level_ = kLastLevel;  // The output of level 0.
  std::vector<Candidate> candidates_;
};

}  // namespace

size_t Compaction::FindOutputIndex(const LevelSet& level_set) const {
  if (output_level > 0) return level_set.GetRunIndex(output_level);
  // A range deletion can have shortened or removed any slice of the input.
  const auto is_input = [this](const TableSlice& slice) {
    const TableSlice* const input = inputs.front().FindSlice(slice.range.begin);
    return input != nullptr && input->table == slice.table;
  };
  const auto has_input = [&](const TableRun& run) {
    return std::ranges::any_of(run.slices(), is_input);
  };
  return std::ranges::find_if(level_set.runs, has_input) - level_set.runs.begin();
}

std::optional<Compaction> PickCompaction(const std::shared_ptr<const LevelSet>& levels,
                                         uint64_t min_level_size, LevelMask busy_levels,
                                         size_t space_failure_count) {
  std::optional<Compaction> compaction =
      Picker(*levels, min_level_size, space_failure_count).Pick(busy_levels);
  if (compaction) compaction->levels = levels;
  return compaction;
}

}  // namespace twinleaf::storage
