#ifndef TWINLEAF_STORAGE_ROW_CACHE_PAGE_READER_H_
#define TWINLEAF_STORAGE_ROW_CACHE_PAGE_READER_H_

#include <memory>
#include <string>
#include <vector>

#include "storage/row_cache/page_tree.h"
#include "storage/row_source.h"

namespace twinleaf::storage {

// All rows of a range of store keys.
struct PageFill {
  // Returns views of `rows`, in key order.
  std::vector<Cursor::Entry> DecodeRows() const;

  PartitionId partition = 0;
  KeyRange range;
  // The key and the value of each row as ByteWriter::WriteString() encodes them, in scan order.
  std::string rows;
  ScanDirection direction = ScanDirection::kForward;
};

// Reads one version of the rows from a PageTree with store keys. For the keys that the tree
// lacks it reads the engine, and offers those rows for the tree.
class PageReader : public RowReader {
 public:
  explicit PageReader(const PageTree* pages) : pages_(pages) {}

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) final;
  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) final;

 protected:
  virtual PageTree::Version GetVersion() const = 0;
  // Returns the reader of the engine at GetVersion().
  virtual StatusOr<const RowSource*> GetSource() = 0;
  // Returns whether the tree should get `size` more bytes of a long scan.
  virtual bool AdmitLongScan(size_t size) = 0;
  virtual void OfferFill(const PageFill& fill) = 0;
  virtual void OfferRow(PartitionId partition, const Cursor::Entry& row);

 private:
  class PageCursor;

  // Returns whether the tree should get the rows of a lookup or a short scan.
  bool AdmitShortRead() const;

  const PageTree* pages_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_ROW_CACHE_PAGE_READER_H_
