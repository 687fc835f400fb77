#include "io/linux/process_limits.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "io/linux/core_monitor.h"

namespace twinleaf::io {
namespace {

class CgroupLimitTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }

  void WriteFile(const std::string& name, const std::string& contents) const {
    const std::filesystem::path path = root + name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << contents << '\n';
  }

  const std::string root = "cgroup_test_" + std::to_string(getpid());
};

TEST_F(CgroupLimitTest, Version2LimitOfAnAncestorApplies) {
  WriteFile("/proc/self/cgroup", "0::/pod/container");
  WriteFile("/sys/fs/cgroup/pod/container/memory.max", "max");
  WriteFile("/sys/fs/cgroup/pod/container/cpu.max", "max 100000");
  WriteFile("/sys/fs/cgroup/pod/memory.max", "300000000");
  WriteFile("/sys/fs/cgroup/pod/cpu.max", "50000 100000");
  WriteFile("/sys/fs/cgroup/other/memory.max", "1000");
  EXPECT_EQ(GetAvailableMemorySize(root), 300000000);
  EXPECT_EQ(GetAvailableCoreCount(root), 1);
}

TEST_F(CgroupLimitTest, CoreStatisticsCountOnlyTheAllowedCores) {
  WriteFile("/proc/stat", "cpu  9 9 9 9 9 9 9 9 0 0\ncpu" + std::to_string(sched_getcpu()) +
                              " 100 200 300 400 500 600 700 800 50 0\n"
                              "cpu9999 1 1 1 1 1 1 1 1 0 0\nintr 5 5 5 5 5 5");
  const CoreStatistics statistics = ReadCoreStatistics(root);
  EXPECT_EQ(statistics.total_time, std::chrono::seconds(36));
  EXPECT_EQ(statistics.idle_time, std::chrono::seconds(9));
  EXPECT_EQ(statistics.low_priority_time, std::chrono::seconds(2));
}

TEST_F(CgroupLimitTest, Version1LimitAppliesWhereTheContainerMountsOnlyItsOwnGroup) {
  WriteFile("/proc/self/cgroup", "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/");
  WriteFile("/sys/fs/cgroup/memory/memory.limit_in_bytes", "200000000");
  WriteFile("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "100000");
  WriteFile("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  EXPECT_EQ(GetAvailableMemorySize(root), 200000000);
  EXPECT_EQ(GetAvailableCoreCount(root), 1);
}

TEST_F(CgroupLimitTest, UnlimitedGroupHasTheResourcesOfTheMachine) {
  const size_t core_count = GetAvailableCoreCount(root);
  WriteFile("/proc/self/cgroup", "4:memory:/\n1:cpu:/");
  WriteFile("/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  WriteFile("/sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1");
  WriteFile("/sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(GetAvailableMemorySize(root), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  EXPECT_EQ(GetAvailableCoreCount(root), core_count);
}

}  // namespace
}  // namespace twinleaf::io
