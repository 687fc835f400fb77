find_package(ZLIB REQUIRED)
twinleaf_add_library(expression twinleaf_types absl::flat_hash_map OpenSSL::Crypto ZLIB::ZLIB)
# Their unqualified names collide with those that other files import with `using enum FunctionId`.
set_source_files_properties(functions/arithmetic_functions.cc functions/date_format_functions.cc
                            functions/interval_functions.cc operands/function_specific_operand.cc
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
