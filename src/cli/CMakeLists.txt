twinleaf_add_library(cli twinleaf_monitoring twinleaf_node nlohmann_json::nlohmann_json CLI11::CLI11
                     tomlplusplus::tomlplusplus)

add_executable(twinleaf main.cc)
set_target_properties(twinleaf PROPERTIES UNITY_BUILD OFF)
target_link_libraries(twinleaf PRIVATE twinleaf_cli absl::failure_signal_handler absl::symbolize)
if(NOT TWINLEAF_SANITIZERS)
  target_link_libraries(twinleaf PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${JEMALLOC_LIBRARY}>")
  # Lets the kernel map the code with huge pages (journal/design/wake-ups.md).
  target_link_options(twinleaf PRIVATE "LINKER:-z,max-page-size=0x200000,-z,separate-loadable-segments")
endif()
