find_package(ZLIB REQUIRED)
twinleaf_add_library(binlog twinleaf_introspection twinleaf_mysql twinleaf_transaction PkgConfig::mariadb ZLIB::ZLIB)
