twinleaf_add_library(sql twinleaf_types absl::flat_hash_set absl::strings PkgConfig::re2
                     PkgConfig::xxhash)
