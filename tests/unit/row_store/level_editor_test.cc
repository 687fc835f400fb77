#include "storage/lsm/level_editor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <latch>
#include <thread>
#include <vector>

#include "tests/support/simulated_io/memory_table_disk.h"

namespace twinleaf::storage {
namespace {

TEST(LevelEditorTest, FlushGoesFirstAndOtherChangesKeepTheirOrder) {
  simulated_io::MemoryTableDisk disk;
  ASSERT_EQ(disk.CreateDirectories("rows"), OkStatus());
  TableDirectory directory(&disk, "rows", std::make_shared<IndexCache>(0));
  ASSERT_EQ(Manifest(&directory).StoreLevels(LevelSet()), OkStatus());
  std::vector<std::string> changes;
  std::latch first_change_started(1);
  std::latch first_change_released(1);
  LevelEditor editor(&directory, /*min_level_size=*/1024,
                     [&](const std::shared_ptr<const LevelSet>& levels, bool is_flush) {
                       std::string change = is_flush ? "flush" : "copies";
                       for (const auto& [partition, run] : levels->staged_copies) {
                         if (!is_flush) change += " " + std::to_string(partition);
                       }
                       changes.push_back(change);
                       if (changes.size() != 2) return;
                       first_change_started.count_down();
                       first_change_released.wait();
                     });
  ASSERT_EQ(editor.LoadLevels(), OkStatus());
  {
    const std::jthread series([&] {
      for (const PartitionId partition : {0, 1})
        EXPECT_EQ(editor.StageCopy(partition, {}), OkStatus());
    });
    first_change_started.wait();
    const std::jthread copy([&] { EXPECT_EQ(editor.StageCopy(2, {}), OkStatus()); });
    while (editor.CountWaitingCalls() < 1) std::this_thread::yield();
    const std::jthread flush([&] { EXPECT_EQ(editor.AddFlushedRun({}, {}), OkStatus()); });
    while (editor.CountWaitingCalls() < 2) std::this_thread::yield();
    first_change_released.count_down();
  }
  EXPECT_THAT(changes,
              testing::ElementsAre("copies", "copies 0", "flush", "copies 0 2", "copies 0 1 2"));
}

}  // namespace
}  // namespace twinleaf::storage
