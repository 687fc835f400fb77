#include "io/linux/process_limits.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <set>
#include <vector>

namespace twinleaf::io {
namespace {

constexpr size_t kMaxReservedDescriptorCount = 1024;

// Returns the directories whose limits of `controller` apply to the process. In a container, only
// some of them exist.
std::vector<std::string> ListCgroupDirectories(const std::string& root_directory,
                                               const std::string& controller) {
  std::vector<std::string> directories;
  std::ifstream file(root_directory + "/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // "ID:CONTROLLERS:PATH". Version 2 names no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::set<std::string> controllers = absl::StrSplit(fields[1], ',', absl::SkipEmpty());
    if (!controllers.empty() && !controllers.contains(controller)) continue;
    directories.push_back(fmt::format("{}/sys/fs/cgroup/{}", root_directory, fields[1]));
    for (const auto name : absl::StrSplit(fields[2], '/', absl::SkipEmpty())) {
      directories.push_back(directories.back() + "/" + std::string(name));
    }
  }
  return directories;
}

}  // namespace

void PrepareProcessForConnections() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  // Enlarges the table of descriptors now. With several threads, each doubling would stop the one
  // that opens a file or a socket for an RCU grace period, which is tens of milliseconds.
  constexpr rlim_t kMaxReservedDescriptorCount = 32768;
  const auto count = static_cast<int>(std::min(limit.rlim_cur, kMaxReservedDescriptorCount));
  if (const int last = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, count - 1); last >= 0) close(last);
  std::signal(SIGPIPE, SIG_IGN);
}

ResourceUsage ReadResourceUsage() {
  constexpr uint64_t kSectorSize = 512;
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  int64_t running_nanoseconds = 0;
  int64_t run_queue_nanoseconds = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_nanoseconds >> run_queue_nanoseconds;
  return {std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
              std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec),
          (usage.ru_inblock + usage.ru_oublock) * kSectorSize,
          std::chrono::nanoseconds(running_nanoseconds + run_queue_nanoseconds)};
}

size_t ReadResidentSize() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

size_t GetDescriptorLimit() { return sysconf(_SC_OPEN_MAX); }

size_t GetMappingLimit() {
  size_t count = 65530;
  std::ifstream("/proc/sys/vm/max_map_count") >> count;
  return count;
}

// The kernel assigns the lowest free descriptor, so all lower ones are in use.
Status CheckSocketDescriptor(int descriptor, std::string_view subject) {
  const size_t limit = GetDescriptorLimit();
  if (descriptor + std::min(limit / 8, kMaxReservedDescriptorCount) < limit) return OkStatus();
  return MakeSystemError(
      EMFILE, fmt::format("no descriptor is left for {}: RLIMIT_NOFILE is {}", subject, limit));
}

size_t GetAvailableMemorySize(const std::string& root_directory) {
  size_t size = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const std::string& directory : ListCgroupDirectories(root_directory, "memory")) {
    for (const char* name : {"/memory.max", "/memory.high", "/memory.limit_in_bytes"}) {
      if (size_t limit = 0; std::ifstream(directory + name) >> limit) size = std::min(size, limit);
    }
  }
  return size;
}

size_t GetAvailableCoreCount(const std::string& root_directory) {
  cpu_set_t cores;
  int64_t count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  for (const std::string& directory : ListCgroupDirectories(root_directory, "cpu")) {
    int64_t quota = 0;
    int64_t period = 0;
    std::ifstream(directory + "/cpu.max") >> quota >> period;
    std::ifstream(directory + "/cpu.cfs_quota_us") >> quota;
    std::ifstream(directory + "/cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) count = std::min(count, (quota + period - 1) / period);
  }
  return count;
}

}  // namespace twinleaf::io
