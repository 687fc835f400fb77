// The expected bytes are stored formats and wire formats. A change needs a new version.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "transaction/log/change_decoder.h"
#include "transaction/log/metadata.h"
#include "transaction/log/record.h"
#include "transaction/protocol/protocol.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;

std::string MakePut(std::string_view key, std::string_view value) {
  std::string batch;
  storage::AppendMutation({Mutation::Kind::kPut, key, value}, &batch);
  return batch;
}

std::string EncodePayload(const Record& record) {
  std::string payload;
  EncodeRecord(record, &payload);
  return payload;
}

template <typename Message>
std::string EncodeToString(const Message& message) {
  std::string bytes;
  ByteWriter writer(&bytes);
  EncodeMessage(message, writer);
  return bytes;
}

// Spaces in `hex` are ignored.
std::string ParseHex(std::string hex) {
  std::erase(hex, ' ');
  return absl::HexStringToBytes(hex);
}

void ExpectRecordBytes(const Record& record, const std::string& expected_hex) {
  const std::string expected = ParseHex(expected_hex);
  EXPECT_EQ(EncodePayload(record), expected);
  const StatusOr<Record> decoded = DecodeRecord(expected);
  ASSERT_TRUE(decoded.ok()) << decoded.status();
  EXPECT_EQ(EncodePayload(*decoded), expected);
}

TEST(RecordEncodingTest, CommitHasTheExpectedBytes) {
  ExpectRecordBytes({.type = RecordType::kCommitPrepared,
                     .transaction = {9, 300},
                     .timestamp = 301,
                     .anchor = 2,
                     .participants = {2, 5},
                     .tables = {{7, 4}},
                     .increments = MakePut("c", "+"),
                     .before_images = MakePut("k", "u"),
                     .rows = MakePut("k", "v"),
                     .counter_rows = MakePut("c", "12"),
                     .internal_mutations = MakePut(MetadataKey(MetadataKind::kExpiry).view(), "1")},
                    "07 1e 05 06 03 09ac02 ad02 02 020205 010704 05010163012b 0501016b0175 00 00 00"
                    "01016b0176 010163023132 010200780131");
}

TEST(RecordEncodingTest, PartAndCloseHaveTheExpectedBytes) {
  ExpectRecordBytes({.type = RecordType::kAppliedPart,
                     .transaction = {9, 1},
                     .timestamp = 2,
                     .part_index = 3,
                     .rows = MakePut("k", "v")},
                    "07 0e 05 00 09 0901 02 00 00 00 00 00 03 00 00 01016b0176");
  ExpectRecordBytes({.type = RecordType::kClose, .timestamp = kMaxTimestamp, .wall_time = 128},
                    "07 17 00 00 0d 0000 ffffffffffffffff7f 00 00 00 00 00 00 00 8001");
}

TEST(RecordEncodingTest, RowStoreSeesOnlyTheMutations) {
  const std::string payload = EncodePayload({.type = RecordType::kCommit,
                                             .before_images = MakePut("k", std::string(1000, 'u')),
                                             .rows = MakePut("k", "v")});
  std::string visited;
  EXPECT_TRUE(storage::VisitMutations(
      payload, [&](const Mutation& mutation) { storage::AppendMutation(mutation, &visited); }));
  EXPECT_EQ(visited, MakePut("k", "v"));
  EXPECT_EQ(DecodeRecord(payload).value().before_images, MakePut("k", std::string(1000, 'u')));
}

TEST(RecordEncodingTest, HeaderCanLackOrGainTrailingFields) {
  EXPECT_EQ(DecodeRecord(ParseHex("07 06 00 00 0d 0000 05")).value().timestamp, 5);
  EXPECT_EQ(
      DecodeRecord(ParseHex("07 10 00 00 0d 0000 05 00000000000000 06 ffff")).value().wall_time, 6);
}

TEST(RecordEncodingTest, MalformedRecordsAreRefused) {
  for (const char* hex : {"07", "07 05 00", "07 03 00 00 0e", "07 03 00 00 00", "07 03 09 00 01",
                          "07 03 01 00 01 01", "07 03 00 00 01 09"}) {
    EXPECT_TRUE(HasErrorCode(DecodeRecord(ParseHex(hex)).status(), errors::kCorruption)) << hex;
  }
}

TEST(RecordEncodingTest, RowsWithoutAHeaderAreAGap) {
  EXPECT_EQ(DecodeRecord("").value().type, RecordType::kHousekeeping);
  const std::string ceiling = MakePut(MetadataKey(MetadataKind::kCeiling).view(), "\x05");
  EXPECT_EQ(DecodeRecord(ceiling).value().type, RecordType::kHousekeeping);
  EXPECT_EQ(DecodeRecord(ceiling).value().ceiling, 5);
  EXPECT_EQ(DecodeRecord(ceiling + MakePut("k", "v")).value().type, RecordType::kUntyped);
  EXPECT_FALSE(ChangeDecoder().AddRecord(MakePut("k", "v")).ok());
}

TEST(ChangeDecoderTest, RefusesAChangeAtAClosedTimestamp) {
  ChangeDecoder decoder;
  EXPECT_TRUE(decoder.AddRecord(EncodePayload({.type = RecordType::kClose, .timestamp = 5})).ok());
  EXPECT_TRUE(decoder.AddRecord(EncodePayload({.type = RecordType::kCommit, .timestamp = 6})).ok());
  EXPECT_FALSE(
      decoder.AddRecord(EncodePayload({.type = RecordType::kCommit, .timestamp = 5})).ok());
}

TEST(ChangeDecoderTest, RefusesACommitWithAMissingPart) {
  ChangeDecoder decoder;
  Record part{.type = RecordType::kAppliedPart, .timestamp = 5};
  EXPECT_TRUE(decoder.AddRecord(EncodePayload(part)).ok());
  part.part_index = 2;
  EXPECT_FALSE(decoder.AddRecord(EncodePayload(part)).ok());
  const Record commit{.type = RecordType::kCommitPrepared, .timestamp = 5, .part_count = 3};
  EXPECT_FALSE(decoder.AddRecord(EncodePayload(commit)).ok());
}

TEST(MessageEncodingTest, CallsAndRepliesHaveTheExpectedBytes) {
  const Call call{1, 2, 3, 4, "s", {{{5, 6}, true, "a"}}, {10, 11}, {13, 14, true}};
  EXPECT_EQ(EncodeToString(Read{call, 7, 8, true, false}),
            ParseHex("03 17000000 01020304 0173 01 0506 01 0161 0a0b 07 08 01 00 00 0d0e01 00"));
  const WriteCall write{call,
                        7,
                        {8, DeadlockPolicy::kRestartStatement, true, false, 3, 4},
                        9,
                        RowSharing::kIncrements,
                        true,
                        12};
  // The fields of release 0.4.0, which ignores further bytes.
  const std::string baseline_fields =
      ParseHex("01020304 0173 01 0506 01 0161 0a0b 07 080201000304 09 02 01 05 020506");
  EXPECT_EQ(EncodeToString(WriteAndPrepare{write, {5, {5, 6}}}),
            ParseHex("06 20000000") + baseline_fields + ParseHex("0c 0d0e01"));
  WriteAndPrepare decoded;
  EXPECT_TRUE(DecodeFields(baseline_fields, decoded));
  EXPECT_EQ(decoded.admitted_catalog_version, 0);
  EXPECT_EQ(EncodeToString(Prepare{{1, 2, {5}, 3, 4}, {5, {5, 6}}}),
            ParseHex("12 0a000000 01 02 0105 03 04 05 020506"));
  EXPECT_EQ(
      EncodeToString(Reply{
          .request_id = 1, .timestamp = 2, .has_writes = true, .partitions = {{5, 6, 7, "o"}}}),
      ParseHex("08 1d000000 01 01 02 00 01 00010000 00 00 00 01 050607016f 00 000000 00 0000 00 "
               "000000"));
  // Releases before 0.5.0 ignore the last two fields, which are empty before cluster version 7.
  EXPECT_TRUE(
      EncodeToString(Reply{.times = {{{1, 2, 3, 4, 5, 6}, 7, {8}}}, .window = {9, true, 10}})
          .ends_with(ParseHex("01 010203040506 07 0108 09010a")));
}

TEST(MessageEncodingTest, MessageCanLackOrGainTrailingFields) {
  std::vector<uint64_t> call_numbers;
  EXPECT_TRUE(DispatchMessages<Rollback>(
      ParseHex("0e 01000000 05  0e 05000000 050601ffff  0e 03000000 050700"),
      [&](const Rollback& message) { call_numbers.push_back(message.first_call_number); }));
  EXPECT_EQ(call_numbers, (std::vector<uint64_t>{0, 6, 7}));
}

TEST(MessageEncodingTest, TruncatedAndUnexpectedMessagesAreRefused) {
  for (const char* hex : {"0e", "0e 02000000 05", "0e 01000000 85", "00 00000000"}) {
    EXPECT_FALSE(DispatchMessages<Rollback>(ParseHex(hex), [](const Rollback&) { FAIL(); })) << hex;
  }
}

}  // namespace
}  // namespace twinleaf::transaction
