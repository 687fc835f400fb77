twinleaf_add_library(fuzz_targets twinleaf_stepped_database twinleaf_mysql twinleaf_rpc
                     twinleaf_archive twinleaf_binlog twinleaf_master twinleaf_storage
                     twinleaf_transaction)
target_compile_definitions(twinleaf_fuzz_targets
                           PRIVATE SEED_SCRIPT_PATH="${CMAKE_CURRENT_SOURCE_DIR}/seeds.sql")

if(TWINLEAF_SANITIZERS MATCHES fuzzer)
  add_executable(fuzzer main.cc)
  target_link_libraries(fuzzer PRIVATE twinleaf_fuzz_targets)
  target_link_options(fuzzer PRIVATE -fsanitize=fuzzer)
else()
  # Compiling it in every build keeps it from breaking unnoticed.
  add_library(fuzzer_entry_points OBJECT main.cc)
  target_link_libraries(fuzzer_entry_points PRIVATE twinleaf_fuzz_targets)
endif()
