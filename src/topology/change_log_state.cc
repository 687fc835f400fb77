#include "topology/change_log_state.h"

#include <map>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/errors.h"

namespace twinleaf::topology {
namespace {

constexpr const char* kStateKey = "change_log";

void ReplaceEntry(const std::string& key, const std::string* value, CatalogState& catalog) {
  if (value == nullptr) {
    catalog.mutable_entries()->erase(key);
  } else {
    (*catalog.mutable_entries())[key] = *value;
  }
}

}  // namespace

ChangeLogState ReadChangeLogState(const CatalogState& catalog) {
  ChangeLogState state;
  const auto entry = catalog.entries().find(kStateKey);
  if (entry != catalog.entries().end() && !state.ParseFromString(entry->second)) state.Clear();
  return state;
}

void PutChangeLogState(ChangeLogState state, CatalogChange& change) {
  state.set_format_version(GetConstantFormatVersion<StoredFormat::kCatalogEntry>());
  (*change.mutable_puts())[kStateKey] = state.SerializeAsString();
}

std::string MakeSchemaChangeKey(const SchemaChangeAddress& address) {
  std::string key(kSchemaChangePrefix);
  ByteWriter writer(&key);
  writer.WriteBigEndian(address.sequence_number());
  writer.WriteBigEndian(address.token());
  return key;
}

void ApplySchemaChange(const SchemaChange& change, CatalogState& catalog) {
  for (const SchemaChange::Entry& entry : change.entries()) {
    ReplaceEntry(entry.key(), entry.has_new_value() ? &entry.new_value() : nullptr, catalog);
  }
}

void UndoSchemaChange(const SchemaChange& change, CatalogState& catalog) {
  for (const SchemaChange::Entry& entry : change.entries()) {
    ReplaceEntry(entry.key(), entry.has_old_value() ? &entry.old_value() : nullptr, catalog);
  }
}

Status ApplySchemaChanges(std::span<const SchemaChange> attempts, const SchemaChangeAddress& last,
                          CatalogState& catalog) {
  std::map<std::string, const SchemaChange*> attempts_by_key;
  for (const SchemaChange& attempt : attempts) {
    attempts_by_key[MakeSchemaChangeKey(attempt.address())] = &attempt;
  }
  ChangeLogState state = ReadChangeLogState(catalog);
  std::vector<const SchemaChange*> changes;
  for (const SchemaChangeAddress* address = &last;
       address->sequence_number() > state.last_schema_change().sequence_number();
       address = &changes.back()->previous()) {
    const auto attempt = attempts_by_key.find(MakeSchemaChangeKey(*address));
    if (attempt == attempts_by_key.end() || changes.size() == attempts.size()) {
      return MakeError(errors::kCorruption, "The log lacks schema change {}",
                       address->sequence_number());
    }
    changes.push_back(attempt->second);
  }
  if (changes.empty()) return OkStatus();
  for (; !changes.empty(); changes.pop_back()) ApplySchemaChange(*changes.back(), catalog);
  *state.mutable_last_schema_change() = last;
  (*catalog.mutable_entries())[kStateKey] = state.SerializeAsString();
  return OkStatus();
}

}  // namespace twinleaf::topology
