#include "execution/write/row_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "execution/migrations/legacy_collations.h"
#include "execution/statement.h"
#include "execution/write/transitional_columns.h"
#include "types/conversion.h"
#include "types/copied_number.h"
#include "types/key_encoding.h"

namespace twinleaf::execution {
namespace {

// As in MySQL.
constexpr int kMaxCascadeDepth = 15;

bool AreColumnsEqual(const std::vector<uint32_t>& positions, RowView left, RowView right) {
  return std::ranges::all_of(positions,
                             [&](uint32_t position) { return left[position] == right[position]; });
}

bool HasNull(const std::vector<uint32_t>& positions, RowView row) {
  return std::ranges::any_of(positions, [&](uint32_t position) { return row[position].is_null(); });
}

// Converts the value of a child to the type of its parent. Returns false if no parent can equal it.
bool ConvertToParentValue(const Value& child_value, const DataType& type, Value* value) {
  if (type.id != TypeId::kSet || child_value.kind() != ValueKind::kString) {
    return ConvertToKeyValue(child_value, type, {}, value) == KeyMatch::kExact;
  }
  value->SetString(GetMemberText(type, GetMemberNumber(type, child_value.GetString())));
  if (child_value.IsMarked() && value->GetString() == child_value.GetString()) *value = child_value;
  return CompareStrings(value->GetString(), child_value.GetString(), type.collation) == 0;
}

// `key` is a foreign key of the row's table to that same table.
bool ReferencesItself(const catalog::Table& table, const catalog::ForeignKey& key,
                      const std::vector<uint32_t>& parent_columns, RowView row) {
  return std::ranges::equal(key.columns, parent_columns, [&](uint32_t child, uint32_t parent) {
    if (row[child] == row[parent]) return true;
    const catalog::Column& column = table.columns[parent];
    Value value;
    if (!ConvertToParentValue(row[child], column.type, &value)) return false;
    std::string child_key;
    std::string parent_key;
    AppendIndexKeyPart(value, column, /*prefix_length=*/0, &child_key);
    AppendIndexKeyPart(row[parent], column, /*prefix_length=*/0, &parent_key);
    return child_key == parent_key;
  });
}

// Encodes the key of the parent's entry for `child_row` in the key buffer of `entries`, and returns
// its partition, or nothing if no row can have that key.
std::optional<PartitionId> LocateParent(const ParentLink& link, const IndexCodec& child_rows,
                                        RowView child_row, EntryWriter& entries) {
  if (link.parent_index == nullptr) return std::nullopt;
  const catalog::Table& parent = link.parent_index->table();
  Row parent_row(parent.columns.size());
  for (size_t i = 0; i < link.parent_columns.size(); ++i) {
    const uint32_t position = link.parent_columns[i];
    if (!ConvertToParentValue(child_row[link.key->columns[i]], parent.columns[position].type,
                              &parent_row[position])) {
      return std::nullopt;
    }
  }
  link.parent_index->EncodeKey(parent_row, &entries.key_buffer());
  if (!parent.is_reference) return entries.Locate(*link.parent_index, parent_row);
  // The writer of a reference table locks every copy, so any one will do.
  const PartitionId partition = entries.Locate(child_rows, child_row);
  return partition == kEveryPartition ? partition : entries.ChooseReferenceCopy(partition);
}

// `parent_row` has the key of `child_row`. See ParentLink::conversions. A value that cannot be
// converted is refused elsewhere.
bool MatchesAfterConversion(const ParentLink& link, RowView child_row, RowView parent_row) {
  if (link.conversions.empty() || link.parent_index == nullptr) return true;
  const catalog::Table& table = link.parent_index->table();
  expression::EvaluationContext context = MakeChangeContext(table, {}, /*random_state=*/0);
  const auto encode = [&](RowView row, uint32_t position, const catalog::Column& hidden_column) {
    Value value = row[position];
    std::string key;
    const Status status = ConvertStoredValue(table.columns[position].type, hidden_column.type,
                                             {hidden_column.name}, context, &value);
    if (status.ok()) AppendIndexKeyPart(value, hidden_column, /*prefix_length=*/0, &key);
    return key;
  };
  return std::ranges::all_of(link.conversions, [&](const ParentLink::Conversion& conversion) {
    const std::string child_key =
        encode(child_row, link.key->columns[conversion.part], *conversion.hidden_child_column);
    const std::string parent_key =
        encode(parent_row, link.parent_columns[conversion.part], *conversion.hidden_parent_column);
    return child_key.empty() || parent_key.empty() || child_key == parent_key;
  });
}

bool MatchesInBothDefinitions(const ParentLink& link, RowView child_row, RowView parent_row) {
  return MatchesByBothWeights(link, child_row, parent_row) &&
         MatchesAfterConversion(link, child_row, parent_row);
}

// Shares the lock of the key that a row has in the previous definition of its table. `row` is from
// its entry in `index`, which is locked in `partition`.
Status ShareFormerKey(const IndexCodec& index, PartitionId partition, Row row,
                      EntryWriter& entries) {
  const catalog::Table& table = index.table();
  for (const catalog::Index& other : table.indexes) {
    const IndexCodec codec(table, other);
    if (!codec.StoresRows() || &other == &index.index()) continue;
    codec.EncodeKey(row, &entries.key_buffer());
    TL_ASSIGN_OR_RETURN(
        const bool exists,
        entries.LockAndGet(table.is_reference ? partition : entries.Locate(codec, row),
                           entries.key_buffer(), access::LockMode::kShared,
                           &entries.value_buffer()));
    if (exists) TL_RETURN_IF_ERROR(codec.DecodeValue(entries.value_buffer(), &row));
  }
  return OkStatus();
}

// Returns whether the update itself can change no child, so that the order does not matter.
bool CanCheckChildrenFirst(const WritableTable& table, RowView old_row, RowView new_row) {
  return std::ranges::all_of(table.children, [&](const ChildLink& link) {
    return link.child != &table && !HasCascade(link, old_row, new_row);
  });
}

bool IsPublic(const ChildLink& link) { return link.key->state == catalog::SchemaState::kPublic; }

// Returns whether a key can restrict the update, directly or after a cascade.
bool CanBeRestricted(const WritableTable& table, RowView old_row, RowView new_row) {
  return std::ranges::any_of(table.children, [&](const ChildLink& link) {
    return !AreColumnsEqual(link.parent_columns, old_row, new_row) &&
           (!IsCascading(link.key->on_update) || !link.child->children.empty());
  });
}

// Fails if `new_row` is a duplicate in an index before the one that `link` references.
Status CheckEarlierIndexes(const WritableTable& table, const ChildLink& link, RowView old_row,
                           RowView new_row, EntryWriter& entries) {
  Row locator;
  TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                      table.writer.FindDuplicate(new_row, old_row, entries, &locator));
  if (index == nullptr || index - table.writer.codecs().data() >= link.parent_index_position)
    return OkStatus();
  return MakeErrorFromText(errors::kDuplicateEntry, index->FormatDuplicateMessage(new_row));
}

StatusOr<Value> GenerateValue(const Sequence& sequence, Frame& frame) {
  const StatementContext& statement = *frame.statement();
  TL_ASSIGN_OR_RETURN(
      const uint64_t number,
      statement.sequences->Generate(*statement.client, sequence, 1, &frame.evaluation().warnings));
  return sequence.table.columns[sequence.position].type.is_unsigned
             ? Value::Uint(number)
             : Value::Int(static_cast<int64_t>(number));
}

}  // namespace

Status RequireParent(const ParentLink& link, const IndexCodec& child_rows, RowView child_row,
                     ParentCheck check, EntryWriter& entries, bool locks_former_keys) {
  if (HasNull(link.key->columns, child_row)) return OkStatus();
  const Constraint constraint{.missing_parent_message = &link.violation_message};
  const std::optional<PartitionId> location = LocateParent(link, child_rows, child_row, entries);
  if (!location) return constraint.MakeViolationError({});
  const PartitionId partition = *location;
  if (check != ParentCheck::kExistingChild && !link.parent_index->is_primary()) {
    entries.LockRowOfEntry(*link.parent_index, partition, entries.key_buffer(),
                           access::LockMode::kShared);
  }
  locks_former_keys &= link.IsInKeyCutover();
  if (check != ParentCheck::kImmediate && !link.ComparesValues() && !locks_former_keys) {
    return entries.Apply(partition, {Mutation::Kind::kRequire, entries.key_buffer()}, constraint);
  }
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(partition, entries.key_buffer(), access::LockMode::kShared,
                                         &entries.value_buffer()));
  if (!exists) {
    // A conversion tolerates the orphans that foreign_key_checks = 0 has left.
    const bool is_tolerated =
        check == ParentCheck::kExistingChild && link.key->state == catalog::SchemaState::kPublic;
    return is_tolerated ? OkStatus() : constraint.MakeViolationError({});
  }
  if (!link.ComparesValues() && !locks_former_keys) return OkStatus();
  Row parent_row;
  TL_RETURN_IF_ERROR(link.parent_index->DecodeValue(entries.value_buffer(), &parent_row));
  if (!MatchesInBothDefinitions(link, child_row, parent_row))
    return constraint.MakeViolationError({});
  if (!locks_former_keys) return OkStatus();
  return ShareFormerKey(*link.parent_index, partition, std::move(parent_row), entries);
}

bool HasCascade(const ChildLink& link, RowView old_row, RowView new_row) {
  if (new_row.empty()) return IsCascading(link.key->on_delete);
  return IsCascading(link.key->on_update) &&
         !AreColumnsEqual(link.parent_columns, old_row, new_row);
}

Status RowWriter::WriteRow(const WritableTable& table, RowView old_row, RowView new_row,
                           bool has_generated_value) {
  bool has_checked_children = false;
  if (old_row.empty()) {
    TL_RETURN_IF_ERROR(table.writer.InsertRow(new_row, has_generated_value, entries_));
  } else if (new_row.empty()) {
    TL_RETURN_IF_ERROR(table.writer.DeleteRow(old_row, entries_));
  } else {
    // The row could move behind the job that numbers the rows.
    const std::optional<uint32_t> position = table.writer.unnumbered_column();
    if (position && new_row[*position].is_null() && table.writer.IsRelocated(old_row, new_row)) {
      Row numbered_row(new_row.begin(), new_row.end());
      TL_ASSIGN_OR_RETURN(numbered_row[*position],
                          GenerateValue({table.writer.table(), *position}, frame_));
      return WriteRow(table, old_row, numbered_row);
    }
    // As in InnoDB, a child is then reported before a duplicate in the index that it references.
    if (checks_foreign_keys_ && cascade_depth_ == 0 &&
        std::ranges::all_of(table.children, IsPublic)) {
      has_checked_children = CanCheckChildrenFirst(table, old_row, new_row);
      TL_RETURN_IF_ERROR(has_checked_children
                             ? ApplyActions(table, old_row, new_row, /*is_before_write=*/true)
                             : RejectDuplicate(table, old_row, new_row));
    }
    TL_RETURN_IF_ERROR(table.writer.UpdateRow(old_row, new_row, entries_));
  }
  if (!checks_foreign_keys_) return OkStatus();
  TL_RETURN_IF_ERROR(RequireParents(table, old_row, new_row, ParentCheck::kDeferred));
  if (has_checked_children) return OkStatus();
  return ApplyActions(table, old_row, new_row, /*is_before_write=*/false);
}

Status RowWriter::RejectDuplicate(const WritableTable& table, RowView old_row, RowView new_row) {
  if (may_skip_row_ || !CanBeRestricted(table, old_row, new_row)) return OkStatus();
  Row locator;
  TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                      table.writer.FindDuplicate(new_row, old_row, entries_, &locator));
  if (index == nullptr) return OkStatus();
  // The statement fails in any case, and its rollback undoes these cascades.
  RowWriter cascades(frame_, entries_);
  cascades.checks_parents_ = false;
  TL_RETURN_IF_ERROR(cascades.ApplyActions(table, old_row, new_row, /*is_before_write=*/false,
                                           index - table.writer.codecs().data()));
  return MakeErrorFromText(errors::kDuplicateEntry, index->FormatDuplicateMessage(new_row));
}

Status RowWriter::CheckForeignKeys(const WritableTable& table, RowView old_row, RowView new_row) {
  if (!checks_foreign_keys_) return OkStatus();
  TL_RETURN_IF_ERROR(CheckParents(table, old_row, new_row));
  return ApplyActions(table, old_row, new_row, /*is_before_write=*/true);
}

Status RowWriter::CheckParents(const WritableTable& table, RowView old_row, RowView new_row) {
  if (!checks_foreign_keys_) return OkStatus();
  return RequireParents(table, old_row, new_row, ParentCheck::kImmediate);
}

Status RowWriter::WriteSkippableRow(const WritableTable& table, RowView old_row, RowView new_row) {
  may_skip_row_ = true;
  Status status = WriteRow(table, old_row, new_row);
  may_skip_row_ = false;
  cascade_depth_ = 0;
  if (!status.ok() && relocated_rows_ != nullptr) relocated_rows_->DiscardLatestUpdates();
  return status;
}

Status RowWriter::RequireParents(const WritableTable& table, RowView old_row, RowView new_row,
                                 ParentCheck check) {
  if (new_row.empty() || !checks_parents_) return OkStatus();
  for (const ParentLink& link : table.parents) {
    // The validation of a new foreign key, or of a conversion, could miss a child that is being
    // relocated.
    if (!old_row.empty() && AreColumnsEqual(link.key->columns, old_row, new_row) &&
        ((link.key->state == catalog::SchemaState::kPublic && !link.ComparesValues()) ||
         !table.writer.IsRelocated(old_row, new_row))) {
      continue;
    }
    if (link.key->References(table.writer.table()) &&
        ReferencesItself(table.writer.table(), *link.key, link.parent_columns, new_row) &&
        MatchesInBothDefinitions(link, new_row, new_row)) {
      continue;
    }
    const Status status = RequireParent(link, table.writer.codecs().front(), new_row, check,
                                        entries_, frame_.statement()->locks_former_keys);
    if (check == ParentCheck::kImmediate && link.key->state != catalog::SchemaState::kPublic &&
        HasErrorCode(status, errors::kNoReferencedRow)) {
      return MakeUnfinishedChangeError(table.writer.table(), GetMessage(status));
    }
    TL_RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

Status RowWriter::ApplyActions(const WritableTable& table, RowView old_row, RowView new_row,
                               bool is_before_write, ptrdiff_t last_index_position) {
  if (old_row.empty()) return OkStatus();
  for (const ChildLink& link : table.children) {
    if (link.parent_index_position > last_index_position) break;
    // A key that can still be rolled back must not change rows, or make IGNORE skip one.
    const bool is_public = IsPublic(link);
    const bool has_action =
        IsCascading(new_row.empty() ? link.key->on_delete : link.key->on_update);
    const bool is_cascading = is_public && has_action;
    const auto make_error = [&] {
      return is_public || !(has_action || is_before_write || may_skip_row_)
                 ? MakeErrorFromText(errors::kRowIsReferenced, link.violation_message)
                 : MakeUnfinishedChangeError(link.child->writer.table(), link.violation_message);
    };
    if ((is_cascading && is_before_write) || HasNull(link.parent_columns, old_row) ||
        (!new_row.empty() && AreColumnsEqual(link.parent_columns, old_row, new_row))) {
      continue;
    }
    // InnoDB counts the deleted row among its own children.
    if (!is_cascading && new_row.empty() && link.child == &table &&
        ReferencesItself(table.writer.table(), *link.key, link.parent_columns, old_row)) {
      return make_error();
    }
    Row old_key;
    for (const uint32_t position : link.parent_columns) old_key.push_back(old_row[position]);
    if (is_cascading) {
      TL_RETURN_IF_ERROR(Cascade(link, table.writer.table(), old_key, new_row));
      continue;
    }
    if (const auto rows = TakePrefetchedChildren(link, old_key, new_row); rows && rows->empty())
      continue;
    TL_RETURN_IF_ERROR(entries_.Flush());
    TL_ASSIGN_OR_RETURN(const ChildRows rows, link.probe->FindRows(old_key, frame_));
    if (rows.size() == 0) continue;
    if (is_before_write && !new_row.empty())
      TL_RETURN_IF_ERROR(CheckEarlierIndexes(table, link, old_row, new_row, entries_));
    return make_error();
  }
  return OkStatus();
}

std::optional<std::vector<Row>> RowWriter::TakePrefetchedChildren(const ChildLink& link,
                                                                  RowView old_key,
                                                                  RowView new_row) {
  if (prefetch_ == nullptr || !new_row.empty()) return std::nullopt;
  return prefetch_->TakeChildren(link, old_key);
}

StatusOr<ChildRows> RowWriter::FindChildren(const ChildLink& link, RowView old_key,
                                            std::optional<std::vector<Row>> prefetched_rows) {
  if (prefetched_rows) return ChildRows(*std::move(prefetched_rows));
  TL_RETURN_IF_ERROR(entries_.Flush());
  return link.lookup->FindRows(old_key, frame_);
}

Status RowWriter::Cascade(const ChildLink& link, const catalog::Table& parent, RowView old_key,
                          RowView new_row) {
  std::optional<std::vector<Row>> prefetched_rows = TakePrefetchedChildren(link, old_key, new_row);
  const bool is_prefetched = prefetched_rows.has_value();
  TL_ASSIGN_OR_RETURN(ChildRows rows, FindChildren(link, old_key, std::move(prefetched_rows)));
  if (rows.size() == 0) return OkStatus();
  if (cascade_depth_ + 1 >= kMaxCascadeDepth) {
    return MakeError(errors::kCascadeTooDeep,
                     "Foreign key cascade delete/update exceeds max depth of {}.",
                     kMaxCascadeDepth);
  }
  const WritableTable& child = *link.child;
  const bool sets_null = (new_row.empty() ? link.key->on_delete : link.key->on_update) ==
                         catalog::ReferentialAction::kSetNull;
  // The values that the child's columns get, unless its rows are deleted.
  Row new_key(sets_null || !new_row.empty() ? old_key.size() : 0);
  for (size_t i = 0; i < new_key.size(); ++i) {
    if (!sets_null) new_key[i] = new_row[link.parent_columns[i]];
    const catalog::Column& column = child.writer.table().columns[link.key->columns[i]];
    ConversionContext conversion{
        .strict = true, .allow_zero_dates = true, .allow_zero_date_parts = true};
    const DataType& parent_type = parent.columns[link.parent_columns[i]].type;
    const bool is_copy = IsCopiedUnrounded(parent_type, column.type);
    if (!AssignToColumn(is_copy ? MakeCopiedNumberType(column.type) : parent_type, column.type,
                        {column.name}, conversion, &new_key[i])
             .ok()) {
      return MakeErrorFromText(errors::kRowIsReferenced, link.violation_message);
    }
  }
  // The actions of one row can change the next.
  const bool has_actions = std::ranges::any_of(
      child.children, [](const ChildLink& grandchild) { return grandchild.lookup != nullptr; });

  const bool rereads_rows =
      is_prefetched || link.lookup->returns_locators() || (has_actions && rows.size() > 1);
  const bool prefetches_children = new_key.empty() && !child.children.empty() && rows.size() > 1 &&
                                   !(is_prefetched && prefetch_->is_complete());
  std::optional<ChildPrefetch> prefetch;
  const absl::Cleanup restore_prefetch = [this, outer = prefetch_] { prefetch_ = outer; };
  ++cascade_depth_;
  BatchLimit limit(ChildPrefetch::kParentCount);
  std::vector<Row> batch;
  for (size_t index = 0, batch_index = 0; index < rows.size(); ++index, ++batch_index) {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    if (batch_index == batch.size()) {
      batch_index = 0;
      limit.Reset();
      TL_ASSIGN_OR_RETURN(batch, rows.TakeBatch(limit));
      if (rereads_rows || prefetches_children) {
        if (!is_prefetched) entries_.DiscardPrefetchedEntries();
        TL_RETURN_IF_ERROR(entries_.PrefetchEntries(child.writer.codecs().front(), batch));
      }
      if (prefetches_children) {
        prefetch_ = &prefetch.emplace(frame_, entries_);
        TL_RETURN_IF_ERROR(prefetch_->LockAndPrefetchDescendants(child, batch));
      }
    }
    // It leaves the batch, because it can grow from a locator to a whole row.
    Row row = std::move(batch[batch_index]);
    if (rereads_rows) {
      TL_ASSIGN_OR_RETURN(const bool exists, child.writer.LockRow(row, entries_, &row));
      // Another key can have set a column of this one to NULL.
      if (!exists || (is_prefetched && HasNull(link.key->columns, row))) continue;
    }
    // The lookup compares the text of a SET, which can omit the member ''.
    if (!std::ranges::equal(link.key->columns, old_key, [&](uint32_t position, const Value& key) {
          return child.writer.table().columns[position].type.id != TypeId::kSet ||
                 row[position].IsMarked() == key.IsMarked();
        }))
      continue;
    Row changed_row;
    if (!new_key.empty()) changed_row = row;
    for (size_t i = 0; i < new_key.size(); ++i) {
      // The child may spell an unchanged part differently.
      if (sets_null || new_row[link.parent_columns[i]] != old_key[i]) {
        changed_row[link.key->columns[i]] = new_key[i];
      }
    }
    // The statement is not at fault for a child that violates a new check, so it can be retried.
    if (child.change_rules && !changed_row.empty()) {
      for (const auto& [position, value] : child.change_rules->automatic_assignments) {
        const catalog::Column& column = child.writer.table().columns[position];
        TL_RETURN_IF_ERROR(value->EvaluateForColumn(changed_row, column.type, {column.name},
                                                    frame_.evaluation(), &changed_row[position]));
      }
      TL_RETURN_IF_ERROR(ApplySchemaChange(*child.change_rules, /*is_insertion=*/false,
                                           /*is_retryable=*/true, /*row_number=*/1,
                                           frame_.evaluation(), changed_row));
    }
    if (relocated_rows_ != nullptr && !changed_row.empty()) {
      TL_RETURN_IF_ERROR(relocated_rows_->RecordUpdate(child.writer, row, changed_row));
    }
    TL_RETURN_IF_ERROR(WriteRow(child, row, changed_row));
  }
  --cascade_depth_;
  return OkStatus();
}

}  // namespace twinleaf::execution
