pkg_check_modules(curl REQUIRED IMPORTED_TARGET libcurl>=7.88)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET pugixml)
twinleaf_add_library(archive twinleaf_transaction OpenSSL::Crypto PkgConfig::curl PkgConfig::pugixml
                     PkgConfig::xxhash spdlog::spdlog)
