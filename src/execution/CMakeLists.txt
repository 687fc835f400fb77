pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
twinleaf_add_library(execution twinleaf_plan twinleaf_catalog twinleaf_expression twinleaf_access twinleaf_io absl::flat_hash_map absl::node_hash_map absl::flat_hash_set absl::strings PkgConfig::lz4 PkgConfig::xxhash)
