find_package(ZLIB REQUIRED)
twinleaf_add_library(expression twinleaf_types absl::flat_hash_map OpenSSL::Crypto ZLIB::ZLIB)
