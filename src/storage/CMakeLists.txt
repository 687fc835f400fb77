# RocksDB only converts the stores of releases up to 0.2.0, so the package does not depend on it.
find_library(ROCKSDB_LIBRARY librocksdb.a REQUIRED)
twinleaf_add_library(storage twinleaf_access twinleaf_io absl::dynamic_annotations ${ROCKSDB_LIBRARY} bz2 lz4 snappy z zstd)
