#ifndef TWINLEAF_STORAGE_STORE_DIRECTORY_H_
#define TWINLEAF_STORAGE_STORE_DIRECTORY_H_

#include <string>

#include "io/disk.h"

namespace twinleaf::storage {

// Makes `path` a directory that an LsmTree can open. Creates an empty store if there is none, and
// converts that of an earlier release. It can be repeated after a crash or an error. Blocks.
Status PrepareStoreDirectory(io::Disk& disk, const std::string& path);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_STORE_DIRECTORY_H_
