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

std::string_view GetLastKey(std::string_view batch) {
  std::string_view key;
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) { key = mutation.key; });
  return key;
}

bool HasKeyWithPrefix(std::string_view batch, std::string_view prefix) {
  bool has_key = false;
  storage::VisitMutations(batch, [&](const storage::Mutation& mutation) {
    has_key |= mutation.key.starts_with(prefix);
  });
  return has_key;
}

void AddPreviousValues(std::string_view before_images, const Request& request,
                       Transaction& outcome) {
  Transaction images;
  AddWrites(before_images, request, images);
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

OutcomeScan::OutcomeScan(ShardState& shard, Request request)
    : request_(std::move(request)),
      field_codec_(shard.field_codec),
      spiller_(&shard.environment, shard.options.staged_part_size) {
  const Timestamp start_timestamp = request_.filter().start_timestamp();
  for (const Id& id : request_.filter().ids()) ids_.insert(DecodeId(id));
  std::vector<PartitionId> partition_ids;
  for (const PartitionEntry& entry : request_.partitions()) {
    PartitionScan& partition = partitions_[partition_ids.emplace_back(entry.id())];
    partition.results.set_id(entry.id());
    partition.decoder = std::make_unique<ChangeDecoder>(start_timestamp);
  }
  reader_ =
      shard.log->CreateReader(partition_ids, EstimateWallTime(start_timestamp) - kMaxClockSkew);
}

bool OutcomeScan::ReadPage(Reply& page) {
  if (reader_ == nullptr) return false;
  const auto has_more_pages = [this] { return has_more_records_ || !spilled_commits_.empty(); };
  page_size_ = 0;
  for (int count = 0; count < kMaxReadCountPerPage && page_size_ < kMaxPageSize && has_more_pages();
       ++count) {
    if (!spilled_commits_.empty()) {
      if (!AddFragment().ok()) return false;
      continue;
    }
    has_more_records_ = reader_->ReadNextRecords([this](const auto& record) { AddRecord(record); });
    if (!SpillParts().ok()) return false;
  }
  page.set_has_more_pages(has_more_pages());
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
  // Only a scan that lists writes needs the parts of a large commit.
  StatusOr<std::optional<Record>> change = *record;
  if (!request_.key_prefixes().empty()) change = partition.decoder->AddRecord(stored.batch);
  if (!change.ok()) return StartGap(partition);
  if (record->type == RecordType::kAppliedPart && !request_.key_change_prefix().empty() &&
      HasKeyWithPrefix(record->rows, request_.key_change_prefix())) {
    partition.key_change_ids.insert(record->transaction);
  }
  if (*change && (*change)->type == RecordType::kCommitPrepared) AddCommit(**change, partition);
  if (record->type == RecordType::kIngest && MayBeCut(DescribeOutcome(*record))) {
    for (const auto& table : record->tables) results.add_loaded_table_ids(table.table_id);
  }
}

bool OutcomeScan::MayBeCut(const Transaction& commit) const {
  return std::ranges::any_of(request_.filter().intervals(), [&](const LostInterval& interval) {
    return MayContainCommit(interval, commit);
  });
}

void OutcomeScan::AddCommit(Record commit, PartitionScan& partition) {
  const bool has_key_changes = partition.key_change_ids.erase(commit.transaction) != 0;
  ChangedRows batches;
  if (commit.part_count != 0 && !request_.key_prefixes().empty()) {
    batches = partition.decoder->TakeRows(commit);
    commit.rows = batches.rows.last_chunk();
    commit.before_images = batches.before_images.last_chunk();
  }
  Transaction outcome = DescribeOutcome(commit);
  if (commit.participants.size() == 1 || !MayBeCut(outcome)) return;
  for (const auto& table : commit.tables) {
    if (table.table_id == access::kUnloggedCommitId) continue;
    outcome.add_table_ids(table.table_id);
    outcome.add_table_versions(table.version);
  }
  if (batches.rows.GetChunkCount() > 1 || batches.before_images.GetChunkCount() > 1) {
    outcome.set_first_write_index(0);
    outcome.set_has_key_changes(has_key_changes);
    AddIncrements(commit, request_, field_codec_, outcome);
    spilled_commits_.push_back({partition.results.id(), std::move(outcome), std::move(batches)});
    return;
  }
  AddWrites(commit.rows, request_, outcome);
  AddPreviousValues(commit.before_images, request_, outcome);
  AddIncrements(commit, request_, field_codec_, outcome);
  if (outcome.writes().empty() && !request_.key_prefixes().empty()) return;
  page_size_ += outcome.ByteSizeLong();
  *partition.results.add_transactions() = std::move(outcome);
}

Status OutcomeScan::SpillParts() {
  if (request_.key_change_prefix().empty()) return OkStatus();
  for (auto& [id, partition] : partitions_) {
    if (partition.decoder->GetPartSize() < spiller_.threshold()) continue;
    TL_RETURN_IF_ERROR(partition.decoder->SpillParts(spiller_));
  }
  return OkStatus();
}

Status OutcomeScan::AddFragment() {
  SpilledCommit& commit = spilled_commits_.front();
  std::string row_storage;
  TL_ASSIGN_OR_RETURN(const std::string_view rows,
                      commit.batches.rows.ReadChunk(commit.row_chunk_index++, &row_storage));
  const std::string_view last_key = GetLastKey(rows);
  const spill::ChunkBuffer& image_chunks = commit.batches.before_images;
  while (commit.image_chunk_index < image_chunks.GetChunkCount() &&
         GetLastKey(commit.images) < last_key) {
    std::string storage;
    TL_ASSIGN_OR_RETURN(const std::string_view chunk,
                        image_chunks.ReadChunk(commit.image_chunk_index++, &storage));
    commit.images += chunk;
  }
  std::string images;
  storage::VisitMutations(std::exchange(commit.images, {}), [&](const storage::Mutation& image) {
    storage::AppendMutation(image, image.key <= last_key ? &images : &commit.images);
  });
  Transaction& fragment = *partitions_.at(commit.partition).results.add_transactions();
  fragment = commit.next_fragment;
  AddWrites(rows, request_, fragment);
  AddPreviousValues(images, request_, fragment);
  page_size_ += fragment.ByteSizeLong();
  commit.next_fragment.clear_writes();
  commit.next_fragment.set_first_write_index(fragment.first_write_index() + fragment.writes_size());
  if (commit.row_chunk_index == commit.batches.rows.GetChunkCount()) spilled_commits_.pop_front();
  return OkStatus();
}

}  // namespace twinleaf::transaction::recovery
