# A later release for upgrade tests. It links the libraries of `twinleaf`, except for three files
# that are compiled again with renamed functions, so that next_release.cc takes their calls.
set(source_directory ${PROJECT_SOURCE_DIR}/src)
add_executable(twinleaf-next next_release.cc
  ${source_directory}/base/version_range.cc
  ${source_directory}/consensus/state_file.cc
  ${source_directory}/rpc/stream_transport.cc
  "$<FILTER:$<TARGET_OBJECTS:twinleaf>,INCLUDE,main>")
set_source_files_properties(${source_directory}/base/version_range.cc PROPERTIES COMPILE_DEFINITIONS
  "GetCurrentRelease=GetBaselineRelease;TWINLEAF_VERSION=\"${PROJECT_VERSION}\"")
set_source_files_properties(${source_directory}/consensus/state_file.cc PROPERTIES COMPILE_DEFINITIONS
  "WriteCheckedFile=WriteNextControlFile;ReadCheckedFile=ReadNextControlFile")
set_source_files_properties(${source_directory}/rpc/stream_transport.cc PROPERTIES COMPILE_DEFINITIONS
  "AppendFrame=AppendNextFrame;ParseFrame=ParseNextFrame")
# The linker can omit a library's definitions only if they have an object file of their own.
set_source_files_properties(${source_directory}/consensus/state_file.cc
  TARGET_DIRECTORY twinleaf_consensus PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
set_source_files_properties(${source_directory}/rpc/stream_transport.cc
  TARGET_DIRECTORY twinleaf_rpc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
get_target_property(libraries twinleaf LINK_LIBRARIES)
target_link_libraries(twinleaf-next PRIVATE ${libraries})
