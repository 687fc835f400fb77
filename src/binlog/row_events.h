#ifndef TWINLEAF_BINLOG_ROW_EVENTS_H_
#define TWINLEAF_BINLOG_ROW_EVENTS_H_

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/status.h"
#include "binlog/event.h"
#include "binlog/time_zone_finder.h"
#include "catalog/table.h"
#include "execution/table_codec.h"
#include "spill/chunk_buffer.h"

namespace twinleaf::binlog {

class LargeValueStore;

// Turns the stored rows of one version of a table into row images, without the hidden columns.
class TableEncoder {
 public:
  // A stored row with NULL at `required_position` counts as absent. `version` is that of the
  // last schema change.
  explicit TableEncoder(catalog::TablePointer table,
                        std::optional<uint32_t> required_position = std::nullopt,
                        ClusterVersion version = cluster_version::kSafetyFixes);

  // Decodes `stored_row` into `*row`, and replaces `*image`, which is empty for an absent row.
  // With `large_values`, both can have its placeholders.
  Status EncodeRow(std::string_view stored_row, LargeValueStore* large_values, Row* row,
                   std::string* image) const;
  // Returns whether the rows differ in a column of a unique index.
  bool ChangesUniqueKey(RowView old_row, RowView new_row) const;
  Event MakeRowsEvent(EventType type, std::string_view images, bool ends_statement) const;
  // Returns the size of such an event without images.
  size_t GetEmptyEventSize(EventType type) const {
    return type == EventType::kUpdateRows ? empty_update_size_ : empty_insert_size_;
  }

  const catalog::Table& table() const { return *table_; }
  const Event& table_map_event() const { return table_map_event_; }
  const TimeZoneFinder& time_zone_finder() const { return time_zone_finder_; }
  // Returns whether a replica can need a generated value of the old image to find a row.
  bool IsIdentifiedByGeneratedValue() const;
  // A change of the time zone takes an event, so a log that release 0.4.0 can serve has none.
  bool can_change_time_zone() const { return can_change_time_zone_; }

 private:
  void WriteTableId(ByteWriter& writer) const;
  void WriteOptionalMetadata(ByteWriter& writer) const;

  const catalog::TablePointer table_;
  std::vector<DataType> logged_types_;  // By position.
  const std::optional<uint32_t> required_position_;
  const bool can_change_time_zone_;
  const execution::IndexCodec codec_;
  const TimeZoneFinder time_zone_finder_{*table_};
  std::vector<uint32_t> visible_positions_;
  std::vector<uint32_t> unique_key_positions_;
  Event table_map_event_{EventType::kTableMap};
  size_t empty_insert_size_ = 0;
  size_t empty_update_size_ = 0;
};

// Collects the net changes of one transaction, and orders them so that a replica can apply one
// after the other without a transient duplicate key: deletions, updates, insertions.
class RowEventBuilder {
 public:
  // With a `spiller`, the images beyond its threshold are kept in files. With `large_values`,
  // rows can have its placeholders, which must stay valid until TakeEvents().
  explicit RowEventBuilder(spill::ChunkSpiller* spiller = nullptr,
                           LargeValueStore* large_values = nullptr)
      : spiller_(spiller), large_values_(large_values) {}

  // An empty argument is an absent row. A change of only hidden columns is omitted. `table` must
  // stay valid until TakeEvents().
  Status AddChange(const TableEncoder& table, std::optional<std::string_view> old_row,
                   std::optional<std::string_view> new_row);

  // Passes the events from BEGIN to the commit to `consume`, unless no row has changed.
  Status TakeEvents(uint64_t transaction_id,
                    absl::FunctionRef<Status(const TransactionEvents&)> consume);

  // The bytes of the collected images.
  size_t size() const { return size_; }

 private:
  enum class Phase : uint8_t { kDelete, kUpdate, kInsert };
  struct RowGroup {
    Status VisitEvents(const LargeValueStore* large_values, EventVisitor visit) const;

    const TableEncoder* table = nullptr;
    EventType type{};
    spill::ChunkBuffer earlier_images;  // One string for each event but the last.
    std::string last_images;
    uint64_t last_image_size = 0;  // With the real values.
  };
  // The time zone that the images of a group need. Empty if they take that of their transaction.
  using GroupOffset = std::optional<TimeZoneCode>;
  struct RowChange {
    const TableEncoder* table = nullptr;
    std::string old_image;
    std::string new_image;
    GroupOffset old_offset;
    GroupOffset new_offset;
  };

  uint64_t GetExpandedSize(std::string_view images) const;
  Status ChooseOffsets();
  void AddImages(Phase phase, const TableEncoder& table, GroupOffset offset,
                 std::string_view images);
  void AddDeletionAndInsertion(const RowChange& change);
  void AddKeyUpdate();
  Status SpillIfLarge();

  spill::ChunkSpiller* const spiller_;
  LargeValueStore* const large_values_;
  std::map<std::tuple<Phase, TableId, GroupOffset>, RowGroup> groups_;
  // The only update of a table that changes a unique key. Several can exchange their keys, so they
  // become deletions and insertions, and the entry is then empty.
  std::map<TableId, std::optional<RowChange>> key_updates_;
  size_t size_ = 0;
  size_t spilled_size_ = 0;  // The value of `size_` at the last spill.
  uint64_t event_size_ = 0;  // Of the events of `groups_`.
  Row old_row_;
  Row new_row_;
  RowChange change_;
  TimeZoneCode last_offset_ = 0;  // That of the transaction's last row that needs a time zone.
};

}  // namespace twinleaf::binlog

#endif  // TWINLEAF_BINLOG_ROW_EVENTS_H_
