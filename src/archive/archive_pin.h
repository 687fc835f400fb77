#ifndef TWINLEAF_ARCHIVE_ARCHIVE_PIN_H_
#define TWINLEAF_ARCHIVE_ARCHIVE_PIN_H_

#include <cstdint>

#include "archive/archive_files.h"
#include "io/fiber.h"
#include "topology/control_client.h"

namespace twinleaf::archive {

// Keeps the objects from a timestamp on from expiring, until some minutes after its destruction.
// Without write access to the storage, it has no effect.
class ArchivePin {
 public:
  // `fibers` runs the writes, which can outlast this object.
  ArchivePin(const io::Environment& environment, const topology::ControlClient& control,
             io::FiberGroup& fibers, const ArchiveFiles& files, uint64_t timestamp);

 private:
  io::Timer renewal_timer_;
};

}  // namespace twinleaf::archive

#endif  // TWINLEAF_ARCHIVE_ARCHIVE_PIN_H_
