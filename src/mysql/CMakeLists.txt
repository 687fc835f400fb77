twinleaf_add_library(mysql twinleaf_types OpenSSL::Crypto)
