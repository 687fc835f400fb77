file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.proto)
set(descriptor_path ${CMAKE_CURRENT_BINARY_DIR}/descriptors.pb)
add_custom_command(
  OUTPUT ${descriptor_path}
  COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --descriptor_set_out=${descriptor_path}
          ${proto_files}
  DEPENDS ${proto_files})

twinleaf_add_test(golden twinleaf_stepped_database)
target_sources(golden_test PRIVATE ${descriptor_path})
target_compile_definitions(golden_test PRIVATE GOLDEN_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}"
                                               DESCRIPTOR_PATH="${descriptor_path}")
