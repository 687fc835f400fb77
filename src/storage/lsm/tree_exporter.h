#ifndef TWINLEAF_STORAGE_LSM_TREE_EXPORTER_H_
#define TWINLEAF_STORAGE_LSM_TREE_EXPORTER_H_

#include <cstddef>
#include <memory>

#include "storage/lsm/tree_reader.h"
#include "storage/row_store.h"

namespace twinleaf::storage {

// Returns an exporter of the rows that `partition` has in `snapshot`, in chunks of about
// `chunk_size` bytes (storage/lsm/segment_chunk.h). It does no work before its first chunk.
//
// Each run keeps its level. A segment is sent as it is stored, unless a slice has only a part of
// it. Such parts and the memtables are sent as entries, so a copy has no dead space. Segments are
// read past the operating system's cache, and each table is released once it has been read.
std::unique_ptr<SegmentExporter> CreateTreeExporter(const TreeReader& snapshot,
                                                    PartitionId partition,
                                                    size_t chunk_size = size_t{1} << 20);

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_LSM_TREE_EXPORTER_H_
