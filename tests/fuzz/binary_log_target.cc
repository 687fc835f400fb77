#include <memory>

#include "base/check.h"
#include "binlog/dump.h"
#include "binlog/row_events.h"
#include "binlog/source/event_decoder.h"
#include "tests/fuzz/targets.h"

namespace twinleaf::fuzz {
namespace {

using binlog::Event;

void CheckGtidSet(const StatusOr<GtidSet>& set) {
  if (!set.ok()) return;
  TL_CHECK(GtidSet::Parse(set->Format()) == set && GtidSet::Decode(set->Encode()) == set);
}

// The rows of a column are only decoded for a target type that stores them exactly.
DataType FindMatchingType(const binlog::SourceColumn& column) {
  for (const DataType& type :
       {DataType::BigInt(), DataType::Numeric(65, 30), DataType::Year(), DataType::Bit(64),
        DataType::Double(), DataType::Temporal(TypeId::kDate), DataType::Temporal(TypeId::kTime, 6),
        DataType::Temporal(TypeId::kDateTime, 6), DataType::Temporal(TypeId::kTimestamp, 6),
        DataType::Text(), DataType::Text(kTextLength, Collation::kBinary),
        DataType::Char(column.parameters[1], Collation::kBinary), DataType::Enum({"a"}),
        DataType::Set({"a"}), DataType::Json()}) {
    if (column.IsStoredExactlyAs(type)) return type;
  }
  return DataType::Null();
}

std::vector<Event> MakeTransaction(std::string_view uuid) {
  const auto table = std::make_shared<catalog::Table>();
  for (const DataType& type : {DataType::BigInt(), DataType::Numeric(12, 2), DataType::Varchar(9),
                               DataType::Temporal(TypeId::kTime, 3), DataType::Json()}) {
    table->columns.push_back({.id = table->next_column_id++, .name = "c", .type = type});
  }
  table->indexes.push_back({.id = 1, .columns = {{0}}});
  const Row row = {Value::Int(1), Value::FromDecimal({-150, 2}), Value::String("text"),
                   Value::Time(-1000), Value::Json(R"({"a": [1, "b", 1.5]})")};
  std::string stored_row;
  execution::IndexCodec(*table, table->GetPrimaryIndex()).EncodeValue(row, &stored_row);
  const binlog::TableEncoder encoder(table);
  binlog::RowEventBuilder builder;
  TL_CHECK(builder.AddChange(encoder, std::nullopt, stored_row).ok());
  std::vector<Event> events;
  const Status status = builder.TakeEvents(1, [&](const binlog::TransactionEvents& transaction) {
    events.push_back(binlog::MakeGtidEvent({uuid, 1, 1}, transaction));
    return transaction.visit_events([&](const Event& event) {
      events.push_back(event);
      return OkStatus();
    });
  });
  TL_CHECK(status.ok());
  return events;
}

}  // namespace

// The input is a sequence of events, each after its size.
void FuzzBinaryLogInput(std::string_view input) {
  CheckGtidSet(GtidSet::Parse(input));
  CheckGtidSet(GtidSet::Decode(input));
  binlog::ParseDumpRequest(input, /*has_gtids=*/true).IgnoreError();
  binlog::EventDecoder decoder;
  for (ByteReader reader(input); !reader.empty();) {
    const auto transaction = decoder.AddEvent(reader.ReadString()).value_or(std::nullopt);
    if (!transaction) continue;
    for (const binlog::SourceRowsEvent& rows : transaction->row_events) {
      catalog::Table target;
      for (const binlog::SourceColumn& column : rows.table->columns) {
        target.columns.push_back({.type = FindMatchingType(column)});
      }
      rows.DecodeRows(target).IgnoreError();
    }
  }
}

std::vector<std::string> MakeBinaryLogSeeds() {
  const std::string uuid(kUuidSize, 'u');
  std::string seed;
  for (const Event& event : MakeTransaction(uuid)) {
    std::string bytes;
    ByteWriter writer(&bytes);
    binlog::WriteEvent({.has_checksum = false}, event, writer);
    ByteWriter(&seed).WriteString(bytes);
  }
  GtidSet gtids;
  gtids.AddRange(uuid, 1, 5);
  gtids.AddRange(uuid, 8, 8);
  return {seed, gtids.Format(), gtids.Encode()};
}

}  // namespace twinleaf::fuzz
