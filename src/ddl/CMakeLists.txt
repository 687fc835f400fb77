twinleaf_add_library(ddl twinleaf_catalog twinleaf_execution twinleaf_planner twinleaf_sql twinleaf_io twinleaf_jobs
                     twinleaf_archive twinleaf_locking twinleaf_spill twinleaf_topology
                     ICU::uc spdlog::spdlog PkgConfig::xxhash)
