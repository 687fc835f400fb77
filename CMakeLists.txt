cmake_minimum_required(VERSION 3.25)
project(twinleaf VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

set(TWINLEAF_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
# Unity batches include their files by absolute paths, which must not reach __FILE__.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports false positives in std::string and std::optional for these two.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
  # It takes the files of a unity batch for headers.
  add_compile_options(-Wno-subobject-linkage)
  if(TWINLEAF_SANITIZERS)
    # Fewer garbage collections save a fifth of the compile time, for up to 500 MB in each job.
    add_compile_options(--param=ggc-min-heapsize=500000)
  endif()
endif()
if(TWINLEAF_SANITIZERS)
  add_compile_options(-fsanitize=${TWINLEAF_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TWINLEAF_SANITIZERS})
endif()

# Test tools bring libraries of their own, which CMake would find through PATH.
set(CMAKE_IGNORE_PREFIX_PATH ${PROJECT_SOURCE_DIR}/build/tools)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
enable_testing()

# One library per directory. docs/architecture.md gives the order of their dependencies.
twinleaf_add_subdirectories(src/* bench tests/* tests/support/* tests/unit/*)
add_subdirectory(packaging)
