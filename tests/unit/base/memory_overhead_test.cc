#include "base/memory_overhead.h"

#include <gtest/gtest.h>

namespace twinleaf {
namespace {

class MemoryOverheadTest : public testing::Test {
 protected:
  void SetUp() override { SetMemoryBudget(64); }
  void TearDown() override { SetMemoryBudget(kDefaultMemoryBudget); }

  // Returns the reserved overhead after the process has had `resident_size` for a while.
  size_t MeasureReservation(size_t resident_size) {
    for (int i = 0; i < 3; ++i) overhead_.AddSample(resident_size);
    return GetReservedMemory() - statements_.size();
  }

  MemoryOverhead overhead_{128};
  MemoryReservation statements_;
};

TEST_F(MemoryOverheadTest, ReservesOnlyWhatDoesNotFitBesideTheBudget) {
  EXPECT_EQ(MeasureReservation(56), 0);
  overhead_.AddSample(120);
  EXPECT_EQ(GetReservedMemory(), 0) << "a single sample counted";
  EXPECT_EQ(MeasureReservation(70), 14);
  EXPECT_EQ(MeasureReservation(500), 32);
  EXPECT_EQ(MeasureReservation(40), 0);
}

TEST_F(MemoryOverheadTest, UnusedReservationsDoNotHideIt) {
  EXPECT_EQ(MeasureReservation(70), 14);
  ASSERT_TRUE(statements_.TryResize(50));
  EXPECT_EQ(MeasureReservation(80), 14);
  EXPECT_FALSE(statements_.TryResize(51));
}

}  // namespace
}  // namespace twinleaf
