twinleaf_add_library(locking twinleaf_topology PkgConfig::xxhash)
