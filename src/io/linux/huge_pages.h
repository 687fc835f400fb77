#ifndef TWINLEAF_IO_LINUX_HUGE_PAGES_H_
#define TWINLEAF_IO_LINUX_HUGE_PAGES_H_

namespace twinleaf::io {

// Asks the kernel to map the program's code and constants with huge pages, which saves most TLB
// misses after a wake-up. Has no effect if the kernel or the file system does not support that.
void MapProgramWithHugePages();

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_LINUX_HUGE_PAGES_H_
