# Static, because the shared library makes a call for each use of its thread-local counters.
find_library(ROCKSDB_LIBRARY librocksdb.a REQUIRED)
twinleaf_add_library(storage twinleaf_access twinleaf_io absl::dynamic_annotations ${ROCKSDB_LIBRARY} bz2 lz4 snappy z zstd)
