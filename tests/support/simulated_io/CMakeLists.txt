twinleaf_add_library(simulated_io twinleaf_io)
# It replaces operator new and operator delete, which must not be inlined into other files.
set_source_files_properties(turn_work.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(TWINLEAF_SANITIZERS)
  set_source_files_properties(turn_work.cc PROPERTIES COMPILE_DEFINITIONS TWINLEAF_HAS_SANITIZERS)
endif()
