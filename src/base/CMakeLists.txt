twinleaf_add_library(base
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::function_ref absl::inlined_vector absl::node_hash_map absl::random_distributions
  absl::status absl::statusor absl::strings absl::time fmt::fmt spdlog::spdlog PkgConfig::xxhash
  Threads::Threads)
set_source_files_properties(version_range.cc PROPERTIES
  COMPILE_DEFINITIONS TWINLEAF_VERSION="${PROJECT_VERSION}")
