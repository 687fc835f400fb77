#include "base/check.h"
#include "tests/fuzz/targets.h"
#include "transaction/log/change_decoder.h"
#include "transaction/log/metadata.h"

namespace twinleaf::fuzz {

using storage::Mutation;
using transaction::Record;
using transaction::RecordType;

// The input is a sequence of payloads, each after its size.
void FuzzLogRecords(std::string_view input) {
  transaction::ChangeDecoder decoder;
  for (ByteReader reader(input); !reader.empty();) {
    const std::string_view payload = reader.ReadString();
    const StatusOr<std::optional<Record>> change = decoder.AddRecord(payload);
    if (!change.ok() || !change->has_value()) continue;
    const Record& record = **change;
    TL_CHECK(record.timestamp > decoder.closed_timestamp());
    std::string encoded;
    transaction::EncodeRecord(record, &encoded);
    const StatusOr<Record> copy = transaction::DecodeRecord(encoded);
    TL_CHECK(copy.ok() && copy->type == record.type && copy->transaction == record.transaction &&
             copy->timestamp == record.timestamp && copy->participants == record.participants &&
             copy->rows == record.rows && copy->increments == record.increments);
  }
}

std::vector<std::string> MakeLogRecordSeeds() {
  using transaction::MetadataKey;
  using transaction::MetadataKind;
  const transaction::TransactionId id{1, 2};
  std::string rows;
  storage::AppendMutation({Mutation::Kind::kPut, "key", "value"}, &rows);
  std::string metadata;
  PutMetadata(MetadataKey(MetadataKind::kPrepared, id), transaction::PreparedValue{.batch = rows},
              &metadata);
  PutMetadata(MetadataKey(MetadataKind::kCeiling), transaction::Timestamp{9}, &metadata);
  std::string split_row;
  const MetadataKey partial_key(MetadataKind::kPartialValue, id);
  storage::AppendMutation({Mutation::Kind::kPut, partial_key.view(), "value"}, &split_row);
  storage::AppendMutation({Mutation::Kind::kMoveToRow, partial_key.view(), "key"}, &split_row);
  const Record records[] = {
      {.type = RecordType::kCommit,
       .timestamp = 3,
       .tables = {{1, 1}},
       .increments = rows,
       .rows = rows,
       .counter_rows = rows},
      {.type = RecordType::kPrepare,
       .transaction = id,
       .timestamp = 5,
       .participants = {0, 1},
       .internal_mutations = metadata},
      {.type = RecordType::kClose, .timestamp = 4, .wall_time = 4},
      {.type = RecordType::kAppliedPart, .transaction = id, .timestamp = 6, .rows = split_row},
      {.type = RecordType::kCommitPrepared, .transaction = id, .timestamp = 6, .part_count = 1},
  };
  std::string seed;
  for (const Record& record : records) {
    std::string payload;
    transaction::EncodeRecord(record, &payload);
    ByteWriter(&seed).WriteString(payload);
  }
  return {seed};
}

}  // namespace twinleaf::fuzz
