#ifndef TWINLEAF_PLANNER_PLAN_CACHE_H_
#define TWINLEAF_PLANNER_PLAN_CACHE_H_

#include <absl/container/flat_hash_map.h>
#include <absl/strings/string_view.h>

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "planner/estimate_inputs.h"
#include "planner/plan_context.h"

namespace twinleaf::planner {

// Replaces `*key` with `text` and everything else in `context` that a plan depends on, except the
// catalog version.
void BuildPlanKey(std::string_view text, const PlanContext& context, std::string* key);

// One thread's least recently used plans, for text and prepared statements. `Plan` is what the
// caller derives from a StatementPlan, such as its compiled form. `text` is the normalized key of a
// text statement, or the text and dialect of a prepared one. A statement with
// StatementPlan::estimate_inputs has a plan for each class of its estimates. For others, a hit
// allocates nothing.
template <typename Plan>
class PlanCache {
 public:
  explicit PlanCache(size_t capacity_bytes = size_t{32} << 20) : capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss. A new catalog version empties the cache.
  std::shared_ptr<const Plan> Find(std::string_view text, const PlanContext& context) {
    if (!IsCacheable(EstimateSize(text))) return nullptr;
    PrepareKey(text, context);
    const Entry* entry = FindEntry();
    if (entry != nullptr && entry->estimate_inputs != nullptr) [[unlikely]] {
      const EstimateInputs& inputs = *entry->estimate_inputs;
      const auto statistics = FindUsableStatistics(inputs.tables, context);
      if (inputs.statistics.empty() && !statistics.empty()) return nullptr;
      AppendEstimateClasses(inputs, statistics, context, &key_);
      entry = FindEntry();
    }
    return entry == nullptr ? nullptr : entry->plan;
  }

  // Only for a plan that is_cacheable. Its size is estimated from that of `text`, and is at least
  // `min_size`. Ignores a plan that would take over a quarter of the capacity.
  void Insert(std::string_view text, const PlanContext& context, std::shared_ptr<const Plan> plan,
              size_t min_size = 0,
              const std::shared_ptr<const EstimateInputs>& estimate_inputs = nullptr) {
    const size_t size = std::max(min_size, EstimateSize(text));
    if (!IsCacheable(size)) return;
    PrepareKey(text, context);
    if (estimate_inputs != nullptr) {
      // Guesses record no inputs, so the first plan with statistics defines the classes.
      auto& inputs = FindOrAddEntry(nullptr, EstimateSize(text) / 2).estimate_inputs;
      if (inputs == nullptr || inputs->statistics.empty()) inputs = estimate_inputs;
      AppendEstimateClasses(*inputs, estimate_inputs->statistics, context, &key_);
    }
    FindOrAddEntry(std::move(plan), size);
    while (size_bytes_ > capacity_bytes_) {
      size_bytes_ -= entries_.back().size;
      index_.erase(entries_.back().key);
      entries_.pop_back();
    }
  }

  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<const Plan> plan;
    size_t size = 0;
    // Replaces `plan` if the plans have the classes of these estimates after `key`.
    std::shared_ptr<const EstimateInputs> estimate_inputs;
  };

  // These two use `key_`.
  Entry* FindEntry() {
    const auto found = index_.find(key_);
    if (found == index_.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, found->second);
    return &*found->second;
  }

  Entry& FindOrAddEntry(std::shared_ptr<const Plan> plan, size_t size) {
    if (Entry* entry = FindEntry()) return *entry;
    entries_.push_front({key_, std::move(plan), size});
    index_.emplace(entries_.front().key, entries_.begin());
    size_bytes_ += size;
    return entries_.front();
  }

  bool IsCacheable(size_t size) const { return size <= capacity_bytes_ / 4; }
  static size_t EstimateSize(std::string_view text) { return 4096 + 64 * text.size(); }

  void PrepareKey(std::string_view text, const PlanContext& context) {
    if (context.catalog->version() != catalog_version_) [[unlikely]] {
      catalog_version_ = context.catalog->version();
      index_.clear();
      entries_.clear();
      size_bytes_ = 0;
    }
    BuildPlanKey(text, context, &key_);
  }

  size_t capacity_bytes_;
  size_t size_bytes_ = 0;
  uint64_t catalog_version_ = 0;
  std::string key_;
  std::list<Entry> entries_;  // The most recently used is first.
  absl::flat_hash_map<absl::string_view, typename std::list<Entry>::iterator> index_;
};

}  // namespace twinleaf::planner

#endif  // TWINLEAF_PLANNER_PLAN_CACHE_H_
