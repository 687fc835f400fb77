#include "tests/support/workloads/list_workload.h"

#include <algorithm>
#include <numeric>
#include <sstream>
#include <utility>

#include "base/errors.h"

namespace twinleaf::workloads {
namespace {

using test_support::Step;

constexpr std::string_view kKeyPrefix = "list/";
constexpr int kMaxAppendCount = 40;

std::string MakeKey(size_t list) { return fmt::format("{}{}", kKeyPrefix, list); }
size_t ParseKey(const std::string& key) { return std::stoul(key.substr(kKeyPrefix.size())); }

// The multiplier is a prime, so few lists spread over all partitions.
PartitionId GetPartition(size_t list, uint32_t partition_count) {
  return list * 7919 % partition_count;
}

}  // namespace

ListWorkload::ListWorkload(simulated_io::Scheduler* scheduler, Duration max_think_time,
                           size_t list_count)
    : Workload(scheduler, max_think_time), active_lists_(list_count), append_counts_(list_count) {
  std::iota(active_lists_.begin(), active_lists_.end(), 0);
}

Status ListWorkload::RunOperation(access::DataSession& session, uint32_t partition_count) {
  const size_t index = operations_.size();
  Operation& operation = operations_.emplace_back();
  operation.is_write = DrawNumber(2) == 0;
  operation.start_time = now();
  std::vector<Step> steps;
  for (size_t count = DrawNumber(2) == 0 ? 1 : 2 + DrawNumber(3); count > 0; --count) {
    ListId& list = active_lists_[DrawNumber(active_lists_.size())];
    if (!operation.values.try_emplace(list).second) continue;
    steps.push_back({operation.is_write ? Step::Kind::kAppend : Step::Kind::kGet,
                     GetPartition(list, partition_count), MakeKey(list),
                     fmt::format("{} ", index)});
    if (operation.is_write && ++append_counts_[list] == kMaxAppendCount) {
      list = append_counts_.size();
      append_counts_.push_back(0);
    }
  }
  Status status;
  if (!operation.is_write || DrawNumber(3) != 0) {
    status = RunSteps(session, steps, operation);
  } else {
    session.BeginTransaction(access::Isolation::kReadCommitted);
    for (size_t i = 0; i < steps.size() && status.ok(); ++i) {
      status = RunSteps(session, {steps[i]}, operation);
    }
    if (status.ok() && DrawNumber(8) == 0) {
      operation.outcome = Operation::Outcome::kRefused;
      return status;
    }
    if (status.ok()) status = session.Commit();
  }
  if (HasErrorCode(status, errors::kOutcomeUnknown)) return status;
  operation.outcome = status.ok() ? Operation::Outcome::kSucceeded : Operation::Outcome::kRefused;
  operation.end_time = now();
  return status;
}

Status ListWorkload::RunSteps(access::DataSession& session, const std::vector<Step>& steps,
                              Operation& operation) {
  TL_ASSIGN_OR_RETURN(std::vector<test_support::Row> rows,
                      test_support::RunScript(session, steps, {.is_scan = DrawNumber(4) == 0}));
  for (test_support::Row& row : rows) operation.values[ParseKey(row.key)] = std::move(row.value);
  return OkStatus();
}

Status ListWorkload::CheckFinalState(access::DataSession& session, uint32_t partition_count) {
  // Locking reads also show that no lock is left.
  std::vector<Step> steps;
  steps.reserve(append_counts_.size());
  for (ListId list = 0; list < append_counts_.size(); ++list) {
    steps.push_back(
        {Step::Kind::kGetForUpdate, GetPartition(list, partition_count), MakeKey(list)});
  }
  TL_ASSIGN_OR_RETURN(const auto rows, test_support::RunScript(session, steps));
  std::map<ListId, std::string> final_values;
  for (const test_support::Row& row : rows) final_values[ParseKey(row.key)] = row.value;
  std::map<ListId, std::vector<size_t>> indexes;
  for (size_t i = 0; i < operations_.size(); ++i) {
    for (const auto& [list, value] : operations_[i].values) indexes[list].push_back(i);
  }
  std::map<ListId, TokenOffsets> offsets;
  for (const auto& [list, list_indexes] : indexes) {
    CheckList(list, final_values[list], list_indexes, &offsets[list]);
  }
  for (size_t i = 0; i < operations_.size(); ++i) CheckAtomicity(i, offsets);
  return OkStatus();
}

void ListWorkload::CheckList(ListId list, const std::string& final_value,
                             const std::vector<size_t>& indexes, TokenOffsets* offsets) {
  std::istringstream tokens(final_value);
  for (size_t index = 0; tokens >> index;) {
    if (!offsets->try_emplace(index, static_cast<size_t>(tokens.tellg()) + 1).second) {
      ReportViolation("write {} was applied twice to list {}", index, list);
    } else if (operations_.at(index).outcome == Operation::Outcome::kRefused) {
      ReportViolation("write {} was refused or rolled back, but list {} has it", index, list);
    }
  }
  // A write takes effect just before the reads that see it.
  struct Effect {
    size_t index;
    std::pair<size_t, bool> order;
  };
  std::vector<Effect> effects;
  for (const size_t index : indexes) {
    const Operation& operation = operations_[index];
    const std::string& value = operation.values.at(list);
    if (operation.is_write && offsets->contains(index)) {
      effects.push_back({index, {offsets->at(index), false}});
    }
    if (operation.outcome != Operation::Outcome::kSucceeded) continue;
    if (operation.is_write && (!offsets->contains(index) || offsets->at(index) != value.size())) {
      ReportViolation("write {} was acknowledged with '{}', but list {} ends as '{}'", index, value,
                      list, final_value);
    } else if (!final_value.starts_with(value)) {
      ReportViolation("operation {} saw '{}', but list {} ends as '{}'", index, value, list,
                      final_value);
    }
    if (!operation.is_write) effects.push_back({index, {value.size(), true}});
  }
  for (const Effect& earlier : effects) {
    for (const Effect& later : effects) {
      if (operations_[earlier.index].end_time < operations_[later.index].start_time &&
          later.order < earlier.order) {
        ReportViolation("operation {} began after {} had ended, but saw an older state of list {}",
                        later.index, earlier.index, list);
      }
    }
  }
}

void ListWorkload::CheckAtomicity(size_t index, const std::map<ListId, TokenOffsets>& offsets) {
  const Operation& operation = operations_[index];
  if (operation.is_write) {
    const size_t applied_count = std::ranges::count_if(operation.values, [&](const auto& entry) {
      return offsets.at(entry.first).contains(index);
    });
    if (applied_count != 0 && applied_count != operation.values.size()) {
      ReportViolation("write {} was applied to {} of its {} lists", index, applied_count,
                      operation.values.size());
    }
    return;
  }
  if (operation.outcome != Operation::Outcome::kSucceeded) return;
  std::map<size_t, bool> visibilities;
  for (const auto& [list, value] : operation.values) {
    for (const auto& [write, offset] : offsets.at(list)) {
      const bool is_visible = offset <= value.size();
      if (visibilities.try_emplace(write, is_visible).first->second != is_visible) {
        ReportViolation("read {} saw a part of write {}", index, write);
      }
    }
  }
}

}  // namespace twinleaf::workloads
