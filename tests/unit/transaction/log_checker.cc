#include "tests/unit/transaction/log_checker.h"

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "transaction/log/change_decoder.h"
#include "transaction/log/change_merger.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::transaction {
namespace {

using storage::Mutation;
using RowMap = std::map<std::string, std::string>;

struct Change {
  bool operator==(const Change&) const = default;

  PartitionList participants;
  std::string rows;
  std::string increments;
};
using CommitKey = std::pair<Timestamp, TransactionId>;
using Changes = std::map<CommitKey, Change>;

StatusOr<Changes> DecodeChanges(std::span<const std::string> records, Timestamp start_timestamp) {
  ChangeDecoder decoder(start_timestamp);
  Changes changes;
  for (const std::string& payload : records) {
    TL_ASSIGN_OR_RETURN(const std::optional<Record> record, decoder.AddRecord(payload));
    if (!record) continue;
    const Change change{record->participants, std::string(record->rows),
                        std::string(record->increments)};
    if (!changes.emplace(CommitKey(record->timestamp, record->transaction), change).second) {
      return MakeError(errors::kInternal, "the change at {} is logged twice", record->timestamp);
    }
  }
  if (!changes.empty() && changes.rbegin()->first.first > decoder.closed_timestamp()) {
    return MakeError(errors::kInternal, "the change at {} is not closed",
                     changes.rbegin()->first.first);
  }
  return changes;
}

void ApplyRows(std::string_view batch, RowMap& rows) {
  storage::VisitMutations(batch, [&](const Mutation& mutation) {
    rows.erase(std::string(mutation.key));
    if (mutation.kind == Mutation::Kind::kPut) rows.emplace(mutation.key, mutation.value);
  });
}

RowMap ApplyChanges(const Changes& changes) {
  RowMap rows;
  for (const auto& [key, change] : changes) {
    ApplyRows(change.rows, rows);
    storage::VisitMutations(change.increments, [&](const Mutation& mutation) {
      ApplyOperand(mutation.value, test_support::GetKeyValueFieldCodec(),
                   &rows.at(std::string(mutation.key)));
    });
  }
  return rows;
}

RowMap ReadStoredRows(ScriptedCluster& cluster, PartitionId partition) {
  RowMap rows;
  const auto cursor = cluster.GetPrimaryStore(partition).Scan(
      partition, {}, ScanDirection::kForward, storage::ReadMode::kBlocking);
  while (cursor->Next()) rows.emplace(cursor->key(), cursor->value());
  return rows;
}

Status CheckResumption(std::span<const std::string> records, const Changes& changes) {
  const size_t start_index = records.size() / 3;
  Timestamp ceiling = 0;
  for (const std::string& payload : records.first(start_index)) {
    TL_ASSIGN_OR_RETURN(const Record record, DecodeRecord(payload));
    if (record.ceiling != 0) ceiling = record.ceiling;
  }
  TL_ASSIGN_OR_RETURN(const Changes resumed, DecodeChanges(records.subspan(start_index), ceiling));
  if (resumed == Changes(changes.lower_bound({ceiling + 1, {}}), changes.end())) return OkStatus();
  return MakeError(errors::kInternal, "a reader from record {} gets other changes", start_index);
}

// Applies the changes above `start_timestamp` to `rows`, which have the earlier ones.
Status ApplyMergedChanges(std::span<const std::string> records, Timestamp start_timestamp,
                          RowMap& rows) {
  ChangeMerger merger(std::vector<PartitionId>{0}, start_timestamp,
                      test_support::GetKeyValueFieldCodec());
  Status status;
  for (const std::string& payload : records) {
    TL_RETURN_IF_ERROR(merger.AddRecord(0, payload));
    while (const std::optional<MergedChange> change = merger.TakeChange()) {
      storage::VisitMutations(
          change->partitions[0].batches.before_images.last_chunk(), [&](const Mutation& image) {
            const auto row = rows.find(std::string(image.key));
            if (row == rows.end()
                    ? image.kind != Mutation::Kind::kDelete
                    : image.kind != Mutation::Kind::kPut || row->second != image.value) {
              status =
                  MakeError(errors::kInternal, "the change at {} has a wrong before-image of {}",
                            change->timestamp, image.key);
            }
          });
      ApplyRows(change->partitions[0].batches.rows.last_chunk(), rows);
    }
  }
  return status;
}

Status CheckMergedChanges(std::span<const std::string> records, const Changes& changes) {
  const Timestamp middle =
      changes.empty() ? 0 : std::next(changes.begin(), std::ssize(changes) / 2)->first.first;
  for (const Timestamp start_timestamp : {Timestamp{0}, middle}) {
    RowMap rows = ApplyChanges({changes.begin(), changes.lower_bound({start_timestamp + 1, {}})});
    TL_RETURN_IF_ERROR(ApplyMergedChanges(records, start_timestamp, rows));
    if (rows == ApplyChanges(changes)) continue;
    return MakeError(errors::kInternal, "the merged changes above {} give other rows",
                     start_timestamp);
  }
  return OkStatus();
}

}  // namespace

Status CheckLogs(ScriptedCluster& cluster) {
  std::map<TransactionId, PartitionList> committed_partitions;
  std::map<PartitionId, Changes> changes;
  for (PartitionId id = 0; id < ScriptedCluster::kPartitionCount; ++id) {
    TL_ASSIGN_OR_RETURN(changes[id], DecodeChanges(cluster.GetCommittedRecords(id), 0));
    if (ApplyChanges(changes[id]) != ReadStoredRows(cluster, id)) {
      return MakeError(errors::kInternal, "the changes of partition {} do not give its rows", id);
    }
    TL_RETURN_IF_ERROR(CheckMergedChanges(cluster.GetCommittedRecords(id), changes[id]));
    TL_RETURN_IF_ERROR(CheckResumption(cluster.GetCommittedRecords(id), changes[id]));
    for (const auto& [key, change] : changes[id]) committed_partitions[key.second].push_back(id);
  }
  for (const auto& [id, partition_changes] : changes) {
    for (const auto& [key, change] : partition_changes) {
      if (change.participants == committed_partitions[key.second] &&
          changes.at(change.participants[0]).contains(key)) {
        continue;
      }
      return MakeError(errors::kInternal,
                       "the participants of the commit at {} in partition {} disagree", key.first,
                       id);
    }
  }
  return OkStatus();
}

}  // namespace twinleaf::transaction
