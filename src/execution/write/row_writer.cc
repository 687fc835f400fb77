#include "execution/write/row_writer.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "types/conversion.h"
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

// `key` is a foreign key of the row's table to that same table.
bool ReferencesItself(const catalog::ForeignKey& key, const std::vector<uint32_t>& parent_columns,
                      RowView row) {
  return std::ranges::equal(key.columns, parent_columns, [&](uint32_t child, uint32_t parent) {
    return row[child] == row[parent];
  });
}

}  // namespace

Status RequireParent(const ParentLink& link, const IndexCodec& child_rows, RowView child_row,
                     bool is_immediate, EntryWriter& entries) {
  if (HasNull(link.key->columns, child_row)) return OkStatus();
  const Constraint constraint{.missing_parent_message = &link.violation_message};
  if (link.parent_index == nullptr) return constraint.MakeViolationError({});
  const catalog::Table& parent = link.parent_index->table();
  Row parent_row(parent.columns.size());
  for (size_t i = 0; i < link.parent_columns.size(); ++i) {
    const uint32_t position = link.parent_columns[i];
    if (ConvertToKeyValue(child_row[link.key->columns[i]], parent.columns[position].type, {},
                          &parent_row[position]) != KeyMatch::kExact) {
      return constraint.MakeViolationError({});
    }
  }
  link.parent_index->EncodeKey(parent_row, &entries.key_buffer());
  // The writer of a reference table locks every copy, so the one beside the child will do.
  const PartitionId partition = parent.is_reference
                                    ? entries.Locate(child_rows, child_row)
                                    : entries.Locate(*link.parent_index, parent_row);
  if (!is_immediate) {
    return entries.Apply(partition, {Mutation::Kind::kRequire, entries.key_buffer()}, constraint);
  }
  TL_ASSIGN_OR_RETURN(const bool exists,
                      entries.LockAndGet(partition, entries.key_buffer(), access::LockMode::kShared,
                                         &entries.value_buffer()));
  return exists ? OkStatus() : constraint.MakeViolationError({});
}

Status RowWriter::WriteRow(const WritableTable& table, RowView old_row, RowView new_row,
                           bool has_generated_value) {
  if (old_row.empty()) {
    TL_RETURN_IF_ERROR(table.writer.InsertRow(new_row, has_generated_value, entries_));
  } else if (new_row.empty()) {
    TL_RETURN_IF_ERROR(table.writer.DeleteRow(old_row, entries_));
  } else {
    TL_RETURN_IF_ERROR(table.writer.UpdateRow(old_row, new_row, entries_));
  }
  if (!checks_foreign_keys_) return OkStatus();
  TL_RETURN_IF_ERROR(RequireParents(table, old_row, new_row, /*is_immediate=*/false));
  return ApplyActions(table, old_row, new_row, /*only_restricts=*/false);
}

Status RowWriter::CheckForeignKeys(const WritableTable& table, RowView old_row, RowView new_row) {
  if (!checks_foreign_keys_) return OkStatus();
  TL_RETURN_IF_ERROR(RequireParents(table, old_row, new_row, /*is_immediate=*/true));
  return ApplyActions(table, old_row, new_row, /*only_restricts=*/true);
}

Status RowWriter::RequireParents(const WritableTable& table, RowView old_row, RowView new_row,
                                 bool is_immediate) {
  if (new_row.empty()) return OkStatus();
  for (const ParentLink& link : table.parents) {
    // The writer of the parent could miss a child that is being relocated.
    if (!old_row.empty() && AreColumnsEqual(link.key->columns, old_row, new_row) &&
        !table.writer.IsRelocated(old_row, new_row)) {
      continue;
    }
    if (link.key->References(table.writer.table()) &&
        ReferencesItself(*link.key, link.parent_columns, new_row)) {
      continue;
    }
    TL_RETURN_IF_ERROR(
        RequireParent(link, table.writer.codecs().front(), new_row, is_immediate, entries_));
  }
  return OkStatus();
}

Status RowWriter::ApplyActions(const WritableTable& table, RowView old_row, RowView new_row,
                               bool only_restricts) {
  if (old_row.empty()) return OkStatus();
  for (const ChildLink& link : table.children) {
    const bool is_cascading =
        IsCascading(new_row.empty() ? link.key->on_delete : link.key->on_update);
    if ((is_cascading && only_restricts) || HasNull(link.parent_columns, old_row) ||
        (!new_row.empty() && AreColumnsEqual(link.parent_columns, old_row, new_row))) {
      continue;
    }
    // InnoDB counts the deleted row among its own children.
    if (!is_cascading && new_row.empty() && link.child == &table &&
        ReferencesItself(*link.key, link.parent_columns, old_row)) {
      return MakeErrorFromText(errors::kRowIsReferenced, link.violation_message);
    }
    Row old_key;
    for (const uint32_t position : link.parent_columns) old_key.push_back(old_row[position]);
    TL_RETURN_IF_ERROR(entries_.Flush());
    if (is_cascading) {
      TL_RETURN_IF_ERROR(Cascade(link, table.writer.table(), old_key, new_row));
      continue;
    }
    MemoryCharge charge(frame_.memory());
    TL_ASSIGN_OR_RETURN(const std::vector<Row> rows, link.probe->FindRows(old_key, frame_, charge));
    if (!rows.empty()) return MakeErrorFromText(errors::kRowIsReferenced, link.violation_message);
  }
  return OkStatus();
}

Status RowWriter::Cascade(const ChildLink& link, const catalog::Table& parent, RowView old_key,
                          RowView new_row) {
  MemoryCharge charge(frame_.memory());
  TL_ASSIGN_OR_RETURN(std::vector<Row> rows, link.lookup->FindRows(old_key, frame_, charge));
  if (rows.empty()) return OkStatus();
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
    if (!AssignToColumn(parent.columns[link.parent_columns[i]].type, column.type, {column.name},
                        conversion, &new_key[i])
             .ok()) {
      return MakeErrorFromText(errors::kRowIsReferenced, link.violation_message);
    }
  }
  // The actions of one row can change the next.
  const bool has_actions = std::ranges::any_of(
      child.children, [](const ChildLink& grandchild) { return grandchild.lookup != nullptr; });

  ++cascade_depth_;
  for (Row& row : rows) {
    TL_RETURN_IF_ERROR(frame_.CountRow());
    if (link.lookup->returns_locators() || (has_actions && &row != &rows.front())) {
      TL_ASSIGN_OR_RETURN(const bool exists, child.writer.LockRow(row, entries_, &row));
      if (!exists) continue;
    }
    Row changed_row;
    if (!new_key.empty()) changed_row = row;
    for (size_t i = 0; i < new_key.size(); ++i) changed_row[link.key->columns[i]] = new_key[i];
    TL_RETURN_IF_ERROR(WriteRow(child, row, changed_row));
  }
  --cascade_depth_;
  return OkStatus();
}

}  // namespace twinleaf::execution
