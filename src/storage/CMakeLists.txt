# Static, because the shared library makes a call for each use of its thread-local counters.
find_library(ROCKSDB_LIBRARY librocksdb.a REQUIRED)
twinleaf_add_library(storage twinleaf_access twinleaf_io absl::dynamic_annotations ${ROCKSDB_LIBRARY} bz2 lz4 snappy z zstd)
# It defines XXH_INLINE_ALL, which would change the other files of a batch.
set_source_files_properties(lsm/bloom_filter.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
