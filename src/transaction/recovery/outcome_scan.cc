#include "transaction/recovery/outcome_scan.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "access/data_session.h"
#include "storage/write_batch.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::transaction::recovery {
namespace {

// If this leaf's wall clock was slower by more, the scan starts too late and reports a gap.
constexpr Duration kMaxClockSkew = std::chrono::minutes(10);
constexpr size_t kMaxPageSize = 256 << 10;
constexpr int kMaxReadCountPerPage = 8;

Transaction DescribeOutcome(const Record& record) {
  Transaction outcome;
  *outcome.mutable_id() = EncodeId(record.transaction);
  outcome.set_state(ProvesCommit(record.type) ? Transaction::COMMITTED : Transaction::ABORTED);
  outcome.set_timestamp(record.timestamp);
  outcome.mutable_participant_ids()->Add(record.participants.begin(), record.participants.end());
  return outcome;
}

void AddPreviousValues(const Record& commit, const Request& request, Transaction& outcome) {
  Transaction images;
  AddWrites(commit.before_images, request, images);
  std::map<std::string_view, std::string_view> values;
  for (const Transaction::Write& image : images.writes()) {
    if (image.is_deletion() || image.has_value()) values.emplace(image.key(), image.value());
  }
  for (Transaction::Write& write : *outcome.mutable_writes()) {
    if (values.contains(write.key())) *write.mutable_previous_value() = values.at(write.key());
  }
}

// Each increment with an amount has one counter row, in the same order.
void AddIncrements(const Record& commit, const Request& request, const access::FieldCodec& codec,
                   Transaction& outcome) {
  int index = outcome.writes_size();
  AddWrites(commit.counter_rows, request, outcome);
  storage::VisitMutations(commit.increments, [&](const storage::Mutation& operand) {
    const access::Increment increment = DecodeOperand(operand.value);
    if (increment.amount == 0 || index == outcome.writes_size() ||
        outcome.writes(index).key() != operand.key) {
      return;
    }
    Transaction::Write& write = *outcome.mutable_writes(index++);
    if (!write.has_value() || increment.amount == INT64_MIN ||
        !codec.get_field(write.value(), increment.field)) {
      return;
    }
    write.set_is_increment(true);
    write.set_previous_value(write.value());
    codec.add_to_field(increment.field, -increment.amount, write.mutable_previous_value());
  });
}

}  // namespace

OutcomeScan::OutcomeScan(replication::ReplicatedLog& log, Request request,
                         access::FieldCodec field_codec)
    : request_(std::move(request)), field_codec_(field_codec) {
  const Timestamp start_timestamp = request_.filter().start_timestamp();
  for (const Id& id : request_.filter().ids()) ids_.insert(DecodeId(id));
  std::vector<PartitionId> partition_ids;
  for (const PartitionEntry& entry : request_.partitions()) {
    PartitionScan& partition = partitions_[partition_ids.emplace_back(entry.id())];
    partition.results.set_id(entry.id());
    partition.decoder = std::make_unique<ChangeDecoder>(start_timestamp);
  }
  reader_ = log.CreateReader(partition_ids, EstimateWallTime(start_timestamp) - kMaxClockSkew);
}

bool OutcomeScan::ReadPage(Reply& page) {
  if (reader_ == nullptr) return false;
  page.set_has_more_pages(true);
  page_size_ = 0;
  for (int count = 0;
       count < kMaxReadCountPerPage && page_size_ < kMaxPageSize && page.has_more_pages();
       ++count) {
    page.set_has_more_pages(
        reader_->ReadNextRecords([this](const auto& record) { AddRecord(record); }));
  }
  for (auto& [id, partition] : partitions_) {
    if (!page.has_more_pages() && !reader_->HasReachedEnd(id)) StartGap(partition);
    *page.add_partitions() = partition.results;
    partition.results.clear_transactions();
    partition.results.clear_loaded_table_ids();
  }
  return true;
}

// The gap has no upper bound until a later record shows the ceiling.
void OutcomeScan::StartGap(PartitionScan& partition) const {
  partition.results.set_gap_timestamp(kMaxTimestamp);
  partition.decoder = std::make_unique<ChangeDecoder>(request_.filter().start_timestamp());
}

void OutcomeScan::AddRecord(const storage::CommittedRecord& stored) {
  PartitionScan& partition = partitions_.at(stored.partition);
  PartitionEntry& results = partition.results;
  const StatusOr<Record> record = DecodeRecord(stored.batch);
  if (!record.ok() || record->type == RecordType::kUntyped) return StartGap(partition);
  if (stored.follows_gap) StartGap(partition);
  if (results.gap_timestamp() == kMaxTimestamp && record->ceiling != 0) {
    results.set_gap_timestamp(record->ceiling);
  }
  if ((ProvesCommit(record->type) || record->type == RecordType::kAbort ||
       record->type == RecordType::kWithdrawVote) &&
      ids_.contains(record->transaction)) {
    *results.add_transactions() = DescribeOutcome(*record);
  }
  if (request_.filter().intervals().empty()) return;
  const StatusOr<std::optional<Record>> change = partition.decoder->AddRecord(stored.batch);
  if (!change.ok()) return StartGap(partition);
  if (*change && (*change)->type == RecordType::kCommitPrepared) AddCommit(**change, results);
  if (record->type == RecordType::kIngest && MayBeCut(DescribeOutcome(*record))) {
    for (const auto& table : record->tables) results.add_loaded_table_ids(table.table_id);
  }
}

bool OutcomeScan::MayBeCut(const Transaction& commit) const {
  return std::ranges::any_of(request_.filter().intervals(), [&](const LostInterval& interval) {
    return MayContainCommit(interval, commit);
  });
}

void OutcomeScan::AddCommit(const Record& commit, PartitionEntry& results) {
  Transaction outcome = DescribeOutcome(commit);
  if (commit.participants.size() == 1 || !MayBeCut(outcome)) return;
  AddWrites(commit.rows, request_, outcome);
  AddPreviousValues(commit, request_, outcome);
  AddIncrements(commit, request_, field_codec_, outcome);
  if (outcome.writes().empty() && !request_.key_prefixes().empty()) return;
  for (const auto& table : commit.tables) {
    if (table.table_id == access::kUnloggedCommitId) continue;
    outcome.add_table_ids(table.table_id);
    outcome.add_table_versions(table.version);
  }
  page_size_ += outcome.ByteSizeLong();
  *results.add_transactions() = std::move(outcome);
}

}  // namespace twinleaf::transaction::recovery
