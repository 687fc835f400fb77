#include "io/linux/huge_pages.h"

#include <link.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <span>

namespace twinleaf::io {

void MapProgramWithHugePages() {
  const auto map_segments = [](dl_phdr_info* object, size_t /*size*/, void* /*data*/) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
      auto* address = reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr);
      madvise(address, segment.p_memsz, MADV_COLLAPSE);
    }
    // The first object is the program.
    return 1;
  };
  dl_iterate_phdr(map_segments, nullptr);
}

}  // namespace twinleaf::io
