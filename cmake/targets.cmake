# Adds each directory that matches one of the patterns and has a CMakeLists.txt.
function(twinleaf_add_subdirectories)
  list(TRANSFORM ARGN APPEND /CMakeLists.txt)
  file(GLOB list_files CONFIGURE_DEPENDS ${ARGN})
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Generates the code of every .proto file. clang-tidy needs it before any library is built.
add_custom_target(generated_sources)
set(TWINLEAF_GENERATED_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${TWINLEAF_GENERATED_DIRECTORY})

# Defines twinleaf_<name> from the .cc and .proto files below the current directory, except
# main.cc. The remaining arguments are the libraries that it depends on.
function(twinleaf_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated_files "")
  foreach(proto_file ${proto_files})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${TWINLEAF_GENERATED_DIRECTORY}/${proto_file})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src
              --cpp_out=${TWINLEAF_GENERATED_DIRECTORY} ${proto_file}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto_file})
    list(APPEND generated_files ${stem}.cc ${stem}.h)
  endforeach()
  # Each generated file defines the same static names.
  set_source_files_properties(${generated_files} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  if(NOT "${sources};${generated_files}" MATCHES "\\.cc(;|$)")
    add_library(twinleaf_${name} INTERFACE)
    target_link_libraries(twinleaf_${name} INTERFACE ${ARGN})
    return()
  endif()
  add_library(twinleaf_${name} STATIC ${sources} ${generated_files})
  target_include_directories(twinleaf_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_include_directories(twinleaf_${name} SYSTEM PUBLIC ${TWINLEAF_GENERATED_DIRECTORY})
  target_link_libraries(twinleaf_${name} PUBLIC ${ARGN})
  if(proto_files)
    add_custom_target(${name}_generated_sources DEPENDS ${generated_files})
    add_dependencies(generated_sources ${name}_generated_sources)
    add_dependencies(twinleaf_${name} ${name}_generated_sources)
    target_link_libraries(twinleaf_${name} PUBLIC protobuf::libprotobuf)
  endif()
endfunction()

# Defines the GoogleTest program <name>_test from the .cc files of the current directory. The
# remaining arguments are the libraries that it tests. With SHARD_COUNT, that many processes
# divide its tests.
function(twinleaf_add_test name)
  cmake_parse_arguments(test "" SHARD_COUNT "" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gmock_main
                        ${RAPIDCHECK_LIBRARY})
  if(NOT DEFINED test_SHARD_COUNT)
    set(test_SHARD_COUNT 1)
  endif()
  math(EXPR last_index "${test_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_${index} COMMAND ${name}_test)
    set_tests_properties(${name}_${index} PROPERTIES TIMEOUT 1200 ENVIRONMENT
      "RC_PARAMS=seed=1;GTEST_TOTAL_SHARDS=${test_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
