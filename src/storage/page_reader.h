#ifndef TWINLEAF_STORAGE_PAGE_READER_H_
#define TWINLEAF_STORAGE_PAGE_READER_H_

#include <memory>
#include <string>
#include <vector>

#include "storage/lsm/tree_reader.h"
#include "storage/page_tree.h"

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

// Reads one version of the rows from a PageTree with store keys. For the keys that the pages
// lack it reads the LSM tree, and offers those rows for the pages.
class PageReader : public RowReader {
 public:
  explicit PageReader(const PageTree* pages) : pages_(pages) {}

  StatusOr<bool> Get(PartitionId partition, std::string_view key, ReadMode mode,
                     std::string* value) final;
  std::unique_ptr<Cursor> Scan(PartitionId partition, const KeyRange& range,
                               ScanDirection direction, ReadMode mode) final;
  void PrefetchRows(std::span<const PartitionKey> keys, size_t row_count) final;

 protected:
  virtual PageTree::Version GetVersion() const = 0;
  // Returns the reader of the LSM tree at GetVersion().
  virtual TreeReader GetSource() = 0;
  // Returns whether the tree should get `size` more bytes of a long scan.
  virtual bool AdmitLongScan(size_t size) = 0;
  // The same for the rows of a lookup of `key`, or of a short scan from it.
  virtual bool AdmitShortRead(std::string_view key) = 0;
  virtual void OfferFill(const PageFill& fill) = 0;
  virtual void OfferRow(PartitionId partition, const Cursor::Entry& row);

 private:
  class PageCursor;

  const PageTree* pages_;
};

}  // namespace twinleaf::storage

#endif  // TWINLEAF_STORAGE_PAGE_READER_H_
