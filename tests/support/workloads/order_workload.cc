#include "tests/support/workloads/order_workload.h"

#include <array>
#include <string>

#include "io/fiber.h"
#include "tests/support/programs/key_value_program.h"

namespace twinleaf::workloads {
namespace {

using test_support::Step;

// Returns a step on the keys that `group` has in its partition number `index`.
Step MakeStep(Step::Kind kind, size_t group, size_t index, uint32_t partition_count) {
  return {kind, static_cast<PartitionId>((group + index) % partition_count),
          fmt::format("order/{}/{}/", group, index)};
}

}  // namespace

Status OrderWorkload::RunOperation(access::DataSession& session, uint32_t partition_count) {
  if (DrawNumber(2) == 0) return RunRead(session, partition_count, groups_.back());
  if (groups_.back().writes.size() == kGroupWriteCount) groups_.push_back({groups_.size()});
  return RunWrite(session, partition_count, groups_.back());
}

OrderWorkload::PartitionMask OrderWorkload::DrawPartitions() {
  PartitionMask partitions;
  for (size_t count = 1 + DrawNumber(3); count > 0; --count) {
    partitions.set(DrawNumber(kGroupPartitionCount));
  }
  return partitions;
}

Status OrderWorkload::RunWrite(access::DataSession& session, uint32_t partition_count,
                               Group& group) {
  const size_t write_index = group.writes.size();
  Write& write = group.writes.emplace_back(Write{DrawPartitions()});
  const Duration start_time = now();
  const bool uses_counters = DrawNumber(2) == 0;
  session.BeginTransaction(access::Isolation::kReadCommitted);
  for (size_t i = 0; i < kGroupPartitionCount; ++i) {
    if (!write.partitions[i]) continue;
    Step step = MakeStep(uses_counters ? Step::Kind::kIncrement : Step::Kind::kPut, group.index, i,
                         partition_count);
    step.key += uses_counters ? "counter" : std::to_string(write_index);
    step.value = std::to_string(uint64_t{1} << write_index);
    TL_RETURN_IF_ERROR(test_support::RunScript(session, {step}).status());
  }
  TL_RETURN_IF_ERROR(session.Commit());
  group.acknowledged_writes.set(write_index);
  if (have_clocks_agreed_()) {
    write.start_time = start_time;
    write.acknowledgement_time = now();
  }
  return OkStatus();
}

// One statement, or a REPEATABLE READ transaction with a statement for each partition.
Status OrderWorkload::RunRead(access::DataSession& session, uint32_t partition_count,
                              Group& group) {
  Read read{DrawPartitions()};
  const bool is_transaction = DrawNumber(3) == 0;
  const WriteMask earlier_writes = group.acknowledged_writes;
  std::vector<std::vector<Step>> statements;
  for (size_t i = 0; i < kGroupPartitionCount; ++i) {
    if (!read.partitions[i]) continue;
    if (is_transaction || statements.empty()) statements.emplace_back();
    statements.back().push_back(MakeStep(Step::Kind::kScan, group.index, i, partition_count));
  }
  std::array<size_t, kGroupWriteCount> partition_counts{};
  size_t begun_write_count = kGroupWriteCount;  // When the first statement had returned.
  if (is_transaction) session.BeginTransaction(access::Isolation::kRepeatableRead);
  for (const std::vector<Step>& steps : statements) {
    TL_ASSIGN_OR_RETURN(const std::vector<test_support::Row> rows,
                        test_support::RunScript(session, steps, {.is_scan = DrawNumber(4) == 0}));
    for (const test_support::Row& row : rows) {
      const WriteMask writes = std::stoull(row.value);
      read.visible_writes |= writes;
      for (size_t i = 0; i < kGroupWriteCount; ++i) partition_counts[i] += writes[i];
    }
    begun_write_count = std::min(begun_write_count, group.writes.size());
    if (is_transaction) io::SleepFiber(std::chrono::milliseconds(DrawNumber(10)));
  }
  if ((read.visible_writes >> begun_write_count).any()) {
    ReportViolation("a snapshot has a write of group {} that began after its first read",
                    group.index);
  }
  for (size_t i = 0; i < group.writes.size(); ++i) {
    const size_t expected_count = (group.writes[i].partitions & read.partitions).count();
    if ((read.visible_writes[i] || earlier_writes[i]) && partition_counts[i] != expected_count) {
      ReportViolation("a read saw write {} of group {} in {} partitions, expected {}", i,
                      group.index, partition_counts[i], expected_count);
    }
  }
  group.reads.push_back(read);
  return OkStatus();
}

Status OrderWorkload::CheckFinalState(access::DataSession&, uint32_t) {
  for (const Group& group : groups_) CheckGroup(group);
  return OkStatus();
}

void OrderWorkload::CheckGroup(const Group& group) {
  const size_t write_count = group.writes.size();
  std::vector<WriteMask> predecessors(write_count);
  const auto check_cycles = [&](std::string_view anomaly) {
    for (size_t middle = 0; middle < write_count; ++middle) {
      for (WriteMask& mask : predecessors) {
        if (mask[middle]) mask |= predecessors[middle];
      }
      if (predecessors[middle][middle]) {
        ReportViolation("{}: write {} of group {} precedes itself", anomaly, middle, group.index);
      }
    }
  };
  for (const Read& read : group.reads) {
    for (size_t i = 0; i < write_count; ++i) {
      if (!read.visible_writes[i] && (group.writes[i].partitions & read.partitions).any()) {
        predecessors[i] |= read.visible_writes;
      }
    }
  }
  check_cycles("long fork");
  for (size_t later = 0; later < write_count; ++later) {
    for (size_t earlier = 0; earlier < later; ++earlier) {
      if (group.writes[earlier].acknowledgement_time < group.writes[later].start_time) {
        predecessors[later].set(earlier);
      }
    }
  }
  check_cycles("violation of real-time order");
}

}  // namespace twinleaf::workloads
