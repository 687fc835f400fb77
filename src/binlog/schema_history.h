#ifndef TWINLEAF_BINLOG_SCHEMA_HISTORY_H_
#define TWINLEAF_BINLOG_SCHEMA_HISTORY_H_

#include <cstdint>
#include <deque>

#include "base/cluster_version.h"
#include "binlog/stream.h"
#include "catalog/catalog.h"
#include "topology/change_log.pb.h"

namespace twinleaf::binlog {

// The catalog at a reader's position in the log. It is the current catalog without the later schema
// changes, which form a chain of stored rows.
class SchemaHistory {
 public:
  // `context` must outlive this object.
  explicit SchemaHistory(const ReaderContext& context) : context_(context) {}

  // Moves to the catalog after the change with `sequence_number`. Call it once, first.
  Status Open(uint64_t sequence_number);

  // Applies the next `attempt` of the log if it has taken effect, and waits until that is known.
  Status ApplyAttempt(const topology::SchemaChange& attempt);

  // Returns the change that has allocated the table id or storage id `id`.
  StatusOr<topology::SchemaChange> FindAllocation(uint32_t id) const;

  const catalog::CatalogPointer& catalog() const { return catalog_; }
  uint64_t sequence_number() const { return last_applied_.sequence_number(); }
  // Of the last change.
  ClusterVersion GetClusterVersion() const {
    return DecodeClusterVersion(last_applied_.cluster_version());
  }

 private:
  StatusOr<topology::SchemaChange> ReadChange(const topology::SchemaChangeAddress& address) const;
  // Waits until this thread's catalog is newer than `version`, and brings that about if need be.
  Status SupersedeVersion(uint64_t version) const;

  const ReaderContext& context_;
  topology::CatalogState entries_;
  catalog::CatalogPointer catalog_;
  topology::SchemaChangeAddress last_applied_;
  // Of the following changes that are known to have taken effect.
  std::deque<uint64_t> later_tokens_;
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_SCHEMA_HISTORY_H_
