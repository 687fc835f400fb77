#include "replication/catch_up/snapshot_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <vector>

#include "tests/unit/row_store/row_store_helpers.h"

namespace twinleaf::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SnapshotBudgetTest : public testing::Test {
 protected:
  void Reserve(int id) {
    chunks.try_emplace(id, budget, &loop, [this, id] { admitted_ids.push_back(id); });
  }

  std::vector<int> TakeAdmittedIds() {
    loop.RunPostedTasks();
    return std::exchange(admitted_ids, {});
  }

  storage::ManualLoop loop;
  std::shared_ptr<SnapshotBudget> budget = std::make_shared<SnapshotBudget>(size_t{128} << 20);
  std::map<int, SnapshotBudget::Reservation> chunks;
  std::vector<int> admitted_ids;
};

TEST_F(SnapshotBudgetTest, LargeChunkDelaysOtherReadsUntilItsCredit) {
  for (const int id : {1, 2, 3}) Reserve(id);
  EXPECT_THAT(TakeAdmittedIds(), ElementsAre(1));
  chunks.at(1).FinishRead(256 << 10);
  EXPECT_THAT(TakeAdmittedIds(), ElementsAre(2));
  chunks.at(2).FinishRead(8 << 20);
  chunks.erase(1);
  EXPECT_THAT(TakeAdmittedIds(), IsEmpty());
  chunks.erase(2);
  EXPECT_THAT(TakeAdmittedIds(), ElementsAre(3));
}

TEST_F(SnapshotBudgetTest, CancelledReadsAdmitTheNextOne) {
  for (const int id : {1, 2, 3}) Reserve(id);
  chunks.erase(2);
  chunks.erase(1);
  EXPECT_THAT(TakeAdmittedIds(), ElementsAre(1, 3));
}

}  // namespace
}  // namespace twinleaf::replication
