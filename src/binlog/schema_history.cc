#include "binlog/schema_history.h"

#include <chrono>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "binlog/file_index.h"
#include "catalog/entry_format.h"
#include "catalog/entry_keys.h"
#include "io/await_callback.h"
#include "topology/change_log_state.h"

namespace twinleaf::binlog {

using topology::SchemaChange;
using topology::SchemaChangeAddress;

StatusOr<SchemaChange> SchemaHistory::ReadChange(const SchemaChangeAddress& address) const {
  TL_ASSIGN_OR_RETURN(const auto entries,
                      ScanStoredEntries(context_, address.partition_id(),
                                        MakePrefixRange(MakeSchemaChangeKey(address)), 1));
  if (!entries.empty()) return catalog::ParseEntry<SchemaChange>(entries[0].value);
  return MakeError(errors::kBinaryLogUnreadable, "Schema change {} of the binary log has expired",
                   address.sequence_number());
}

Status SchemaHistory::Open(uint64_t sequence_number) {
  topology::ClusterMapPointer map;
  TL_RETURN_IF_ERROR(context_.RunWithRetries([&] {
    map = context_.GetMap();
    last_applied_ = ReadChangeLogState(map->state().catalog()).last_schema_change();
    if (last_applied_.sequence_number() >= sequence_number) return OkStatus();
    return MakeError(errors::kRetryable, "The map lacks schema change {}", sequence_number);
  }));
  for (const auto& entry : map->state().catalog().entries()) {
    if (catalog::IsDefinitionKey(entry.first)) entries_.mutable_entries()->insert(entry);
  }
  while (last_applied_.sequence_number() > sequence_number) {
    TL_ASSIGN_OR_RETURN(const SchemaChange change, ReadChange(last_applied_));
    UndoSchemaChange(change, entries_);
    later_tokens_.push_front(last_applied_.token());
    last_applied_ = change.previous();
  }
  TL_ASSIGN_OR_RETURN(catalog_,
                      catalog::Catalog::Decode(entries_, context_.resources.get_catalog().get()));
  return OkStatus();
}

Status SchemaHistory::SupersedeVersion(uint64_t version) const {
  // After this time, the aggregator of the attempt has probably failed.
  const MonotonicTime deadline = context_.GetTime() + std::chrono::milliseconds(500);
  return context_.RunWithRetries([&] {
    if (context_.GetMap()->state().catalog().version() > version) return OkStatus();
    if (context_.GetTime() > deadline) {
      topology::MapChange change;
      change.mutable_catalog()->set_expected_version(version);
      io::AwaitCallback<Status>([&](auto callback) {
        context_.resources.control_client->SubmitChange(std::move(change), callback);
      }).IgnoreError();
    }
    return MakeError(errors::kRetryable, "A change of catalog version {} is undecided", version);
  });
}

Status SchemaHistory::ApplyAttempt(const SchemaChange& attempt) {
  if (attempt.address().sequence_number() != sequence_number() + 1) return OkStatus();
  if (later_tokens_.empty()) {
    TL_RETURN_IF_ERROR(SupersedeVersion(attempt.base_catalog_version()));
    SchemaChangeAddress address =
        ReadChangeLogState(context_.GetMap()->state().catalog()).last_schema_change();
    while (address.sequence_number() > sequence_number()) {
      later_tokens_.push_front(address.token());
      if (address.sequence_number() == sequence_number() + 1) break;
      TL_ASSIGN_OR_RETURN(const SchemaChange change, ReadChange(address));
      address = change.previous();
    }
  }
  if (later_tokens_.empty() || later_tokens_.front() != attempt.address().token())
    return OkStatus();
  later_tokens_.pop_front();
  last_applied_ = attempt.address();
  ApplySchemaChange(attempt, entries_);
  TL_ASSIGN_OR_RETURN(catalog_, catalog::Catalog::Decode(entries_, catalog_.get()));
  return OkStatus();
}

StatusOr<SchemaChange> SchemaHistory::FindAllocation(uint32_t id) const {
  for (SchemaChangeAddress address = last_applied_;;) {
    TL_ASSIGN_OR_RETURN(SchemaChange change, ReadChange(address));
    if (change.first_unused_id() <= id) return change;
    address = change.previous();
  }
}

}  // namespace twinleaf::binlog
