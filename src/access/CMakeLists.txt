pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
twinleaf_add_library(access twinleaf_base PkgConfig::lz4)
