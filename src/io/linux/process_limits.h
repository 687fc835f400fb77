#ifndef TWINLEAF_IO_LINUX_PROCESS_LIMITS_H_
#define TWINLEAF_IO_LINUX_PROCESS_LIMITS_H_

#include <cstddef>
#include <string>
#include <string_view>

#include "base/status.h"
#include "io/resource_usage.h"

namespace twinleaf::io {

// Raises the limit of open files to its maximum, and makes writes to closed sockets fail instead
// of ending the process.
void PrepareProcessForConnections();

ResourceUsage ReadResourceUsage();

// Returns the resident memory of the process in bytes, or zero if it cannot be read.
size_t ReadResidentSize();

// Returns how many file descriptors the process may have open.
size_t GetDescriptorLimit();

// Returns vm.max_map_count, or its default if it cannot be read.
size_t GetMappingLimit();

// Fails if a socket, or another `subject` whose number clients decide, must not keep `descriptor`.
// The highest descriptors are reserved for files, because a node that cannot open a file
// terminates.
Status CheckSocketDescriptor(int descriptor, std::string_view subject = "a socket");

// These return what the process may use: the resources of the machine, or the lowest limit of its
// cgroups (version 1 or 2) and their ancestors. `root_directory` contains /proc and /sys.
size_t GetAvailableMemorySize(const std::string& root_directory = "");
size_t GetAvailableCoreCount(const std::string& root_directory = "");

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_PROCESS_LIMITS_H_
