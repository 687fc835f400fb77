#include "transaction/participant/table_lock_fence.h"

#include <gtest/gtest.h>

namespace twinleaf::transaction {
namespace {

using namespace std::chrono_literals;

TEST(TableLockFenceTest, OldWriteTimesTakeOneEntryForEachCoordinator) {
  constexpr TableId kUnknown = TableWriter::kUnknownTableId;
  const MonotonicTime start_time(1h);
  TableWriteTimes times{
      {{1, 5000}, start_time + 1h}, {{2, 7}, start_time}, {{2, kUnknown}, start_time + 1h}};
  for (TableId id = 1; id <= 1000; ++id) times[{1, id}] = start_time + 1ms * (1000 - id);
  MergeOldWriteTimes(start_time + 1min, times);
  const TableWriteTimes expected{{{1, 5000}, start_time + 1h},
                                 {{1, kUnknown}, start_time + 999ms},
                                 {{2, kUnknown}, start_time + 1h}};
  EXPECT_TRUE(times == expected);
}

}  // namespace
}  // namespace twinleaf::transaction
