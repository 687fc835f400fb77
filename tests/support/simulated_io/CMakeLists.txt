twinleaf_add_library(simulated_io twinleaf_io)
if(TWINLEAF_SANITIZERS)
  set_source_files_properties(turn_work.cc PROPERTIES COMPILE_DEFINITIONS TWINLEAF_HAS_SANITIZERS)
endif()
