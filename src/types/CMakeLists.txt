twinleaf_add_library(types twinleaf_base absl::strings ICU::uc ICU::i18n ICU::data PkgConfig::xxhash PkgConfig::re2 nlohmann_json::nlohmann_json)

# The character maps are part of the program.
file(GLOB map_paths CONFIGURE_DEPENDS character_maps/*.txt)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${map_paths})
set(initializers "")
foreach(path ${map_paths})
  cmake_path(GET path STEM name)
  file(READ ${path} text)
  string(APPEND initializers "{\"${name}\", R\"(${text})\"},\n")
endforeach()
file(GENERATE OUTPUT ${TWINLEAF_GENERATED_DIRECTORY}/types/character_maps.inc CONTENT "${initializers}")
