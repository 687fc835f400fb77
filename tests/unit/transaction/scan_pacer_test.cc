#include "transaction/participant/admission/scan_pacer.h"

#include <gtest/gtest.h>

namespace twinleaf::transaction {
namespace {

using std::chrono::milliseconds;

TEST(ScanPacerTest, PausesOnlyALongScanOfABusyShard) {
  const MonotonicTime start;
  ScanPacer pacer(start, milliseconds(100));
  EXPECT_EQ(pacer.EndTimeSlice(start + milliseconds(9), milliseconds(108)), Duration());
  EXPECT_EQ(pacer.EndTimeSlice(start + milliseconds(10), milliseconds(109)), milliseconds(2));
  EXPECT_EQ(pacer.EndTimeSlice(start + milliseconds(14), milliseconds(109)), milliseconds(4));
  EXPECT_EQ(pacer.EndTimeSlice(start + milliseconds(20), milliseconds(110)), Duration());
}

}  // namespace
}  // namespace twinleaf::transaction
