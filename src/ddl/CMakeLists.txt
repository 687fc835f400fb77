pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
twinleaf_add_library(ddl twinleaf_catalog twinleaf_execution twinleaf_planner twinleaf_sql twinleaf_io
                     twinleaf_topology
                     ICU::uc spdlog::spdlog PkgConfig::lz4 PkgConfig::xxhash)
