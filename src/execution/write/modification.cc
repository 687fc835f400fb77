#include "execution/write/modification.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "base/batch_limit.h"
#include "execution/row_buffer.h"
#include "execution/row_sorter.h"

namespace twinleaf::execution {
namespace {

// Returns the rows of `table` in the source rows from `*next_index` on that fit in `limit`, and
// advances `*next_index` past them.
StatusOr<std::vector<Row>> LoadRows(RowBuffer& source_rows, const WritableTable& table,
                                    TargetWriter& writer, BatchLimit& limit, size_t* next_index) {
  const uint32_t key_position = table.writer.table().GetPrimaryIndex().columns.front().position;
  std::vector<Row> rows;
  for (; *next_index < source_rows.size(); ++*next_index) {
    TL_RETURN_IF_ERROR(source_rows.RestoreRow(*next_index));
    Row row = writer.LoadRow();
    if (!limit.TryAddRow(GetRowSize(row))) break;
    // An outer join can have found no row.
    if (!row[key_position].is_null()) rows.push_back(std::move(row));
  }
  return rows;
}

bool StartsCascade(const plan::WriteTarget& target, const WritableTable& table) {
  return std::ranges::any_of(table.children, [&](const ChildLink& link) {
    return IsCascading(link.key->on_update) &&
           std::ranges::any_of(link.parent_columns,
                               [&](uint32_t position) { return target.AssignsColumn(position); });
  });
}

}  // namespace

void VisitExpressions(const plan::WriteTarget& target,
                      absl::FunctionRef<void(const expression::Expression&)> visit) {
  for (const auto* assignments :
       {&target.assignments, &target.automatic_assignments, &target.generated_columns}) {
    for (const plan::Assignment& assignment : *assignments) visit(*assignment.value);
  }
  for (const plan::Check& check : target.checks) visit(*check.condition);
}

Modification::Modification(plan::Modify node, std::vector<const WritableTable*> tables,
                           OperatorBuilder& builder)
    : node_(std::move(node)), tables_(std::move(tables)), source_(builder.Build(node_.source)) {
  std::set<plan::Slot> slots;
  for (const plan::WriteTarget& target : node_.targets) {
    slots.insert(target.row.begin(), target.row.end());
    VisitExpressions(target, [&](const expression::Expression& root) {
      VisitNodes(root, [&](const expression::Expression& part) {
        if (part.kind() == expression::ExpressionKind::kColumn &&
            part.index() < builder.slot_types().size()) {
          slots.insert(part.index());
        }
      });
    });
  }
  saved_slots_.assign(slots.begin(), slots.end());

  for (const plan::WriteTarget& target : node_.targets) {
    VisitExpressions(target, [&](const expression::Expression& root) {
      assigns_before_writes_ |= target.reads_old_values || target.reads_first_target ||
                                root.HasAny(expression::kUsesSubqueries);
    });
  }
  for (size_t i = 0; i < tables_.size() && tables_.size() > 1; ++i) {
    assigns_before_writes_ |= StartsCascade(node_.targets[i], *tables_[i]);
    if (node_.is_delete || std::ranges::count(tables_, tables_[i]) == 1) continue;
    // As in MySQL, all aliases compute from the old rows, and the last one's values win.
    repeats_table_ = assigns_before_writes_ = node_.targets[i].reads_old_values = true;
  }
  if (std::ranges::any_of(node_.targets, &plan::WriteTarget::reads_first_target)) {
    // The other targets also read the new values of the first one's generated columns.
    plan::WriteTarget& first = node_.targets.front();
    std::ranges::copy_if(first.automatic_assignments, std::back_inserter(first.assignments),
                         [&](const plan::Assignment& assignment) {
                           return first.table->columns[assignment.column].IsGenerated();
                         });
  }
  if (assigns_before_writes_) {
    for (plan::WriteTarget& target : node_.targets) {
      EarlyAssignments& early = early_assignments_.emplace_back();
      early.assignments = std::exchange(target.assignments, {});
      for (const plan::Assignment& item : early.assignments)
        early.slots.push_back(target.row[item.column]);
    }
  }
  if (node_.is_delete) MoveChildrenFirst();
}

void Modification::MoveChildrenFirst() {
  for (size_t first = 0; first < tables_.size(); ++first) {
    const std::span remaining = std::span(tables_).subspan(first);
    const auto next = std::ranges::find_if(remaining, [&](const WritableTable* table) {
      return std::ranges::none_of(table->children, [&](const ChildLink& link) {
        return link.child != table && std::ranges::count(remaining, link.child) > 0;
      });
    });
    if (next == remaining.end()) continue;
    const size_t index = first + (next - remaining.begin());
    std::swap(tables_[first], tables_[index]);
    std::swap(node_.targets[first], node_.targets[index]);
  }
}

Status Modification::Run(Frame& frame, EntryWriter& entries, WriteCounts& counts) const {
  RowBuffer source_rows(frame, saved_slots_);
  TL_RETURN_IF_ERROR(source_->Run(frame, [&] { return source_rows.SaveRow(); }));

  AssignedRows assigned_rows;
  if (assigns_before_writes_) TL_RETURN_IF_ERROR(AssignAllRows(source_rows, &assigned_rows));

  std::vector<size_t> visited_counts(assigned_rows.size());
  RelocatedRows relocated_rows(frame.memory());
  const bool prefetches_children = node_.is_delete && tables_.size() == 1 &&
                                   !tables_[0]->children.empty() && source_rows.size() > 1 &&
                                   frame.statement() != nullptr &&
                                   frame.statement()->foreign_key_checks;
  std::optional<ChildPrefetch> prefetch;
  size_t prefetched_row_count = 0;
  return VisitTargetRows(source_rows, [&](size_t target, size_t source_row) -> Status {
    const size_t assigned_row = assigns_before_writes_ ? visited_counts[target]++ : 0;
    TargetWriter writer(node_.targets[target], *tables_[target], node_.is_ignore, frame, entries,
                        counts);
    Row row = writer.LoadRow();
    if (prefetches_children && source_row >= prefetched_row_count) {
      prefetched_row_count = source_row;
      BatchLimit limit(ChildPrefetch::kParentCount);
      TL_ASSIGN_OR_RETURN(const std::vector<Row> rows,
                          LoadRows(source_rows, *tables_[0], writer, limit, &prefetched_row_count));
      entries.DiscardPrefetchedEntries();
      if (tables_[0]->is_cascade_target) {
        TL_RETURN_IF_ERROR(entries.PrefetchEntries(tables_[0]->writer.codecs().front(), rows));
      }
      TL_RETURN_IF_ERROR(prefetch.emplace(frame, entries).PrefetchDescendants(*tables_[0], rows));
    }
    if (prefetch) writer.UseChildPrefetch(&*prefetch);
    Row original_row;
    if (!node_.is_delete && tables_.size() > 1) {
      if (tables_[target]->is_cascade_target) original_row = row;
      writer.TrackCascades(&relocated_rows);
      relocated_rows.UpdateLocator(tables_[target]->writer, &row);
    }
    // The statement itself may have changed the row since the source read it.
    if (tables_[target]->is_cascade_target || std::ranges::count(tables_, tables_[target]) > 1) {
      TL_ASSIGN_OR_RETURN(const bool exists, tables_[target]->writer.LockRow(row, entries, &row));
      if (!exists) return OkStatus();
      writer.StoreRow(node_.targets[target].row, row);
    }
    if (node_.is_delete) return writer.DeleteRow(row);
    if (assigns_before_writes_) {
      TL_RETURN_IF_ERROR(assigned_rows[target]->RestoreRow(assigned_row));
      // An assignment that changes nothing does not undo a cascade.
      for (size_t i = 0; i < original_row.size(); ++i) {
        Value& value = frame[node_.targets[target].row[i]];
        if (value == original_row[i]) value = row[i];
      }
    }
    const uint64_t changed_count = counts.changed;
    TL_RETURN_IF_ERROR(writer.UpdateRow(row, source_row + 1));
    // A later alias must find the row also if an automatic assignment has changed its key.
    const bool has_later_alias =
        std::ranges::count(std::span(tables_).subspan(target + 1), tables_[target]) > 0;
    if (!has_later_alias || counts.changed == changed_count) return OkStatus();
    return relocated_rows.RecordUpdate(tables_[target]->writer, row, writer.LoadRow());
  });
}

Status Modification::VisitTargetRows(RowBuffer& source_rows, TargetRowVisitor visit) const {
  if (!node_.has_joins) return VisitJoinedRows(source_rows, visit);
  TL_ASSIGN_OR_RETURN(const std::vector<bool> is_first_visit, FindFirstVisits(source_rows));
  size_t step = 0;
  return VisitJoinedRows(source_rows, [&](size_t target, size_t source_row) {
    return is_first_visit[step++] ? visit(target, source_row) : OkStatus();
  });
}

Status Modification::VisitJoinedRows(RowBuffer& source_rows, TargetRowVisitor visit) const {
  const size_t row_count = source_rows.size();
  const bool visits_by_target = node_.is_delete || repeats_table_;
  for (size_t step = 0; step < row_count * tables_.size(); ++step) {
    const size_t target = visits_by_target ? step / row_count : step % tables_.size();
    const size_t source_row = visits_by_target ? step % row_count : step / tables_.size();
    TL_RETURN_IF_ERROR(source_rows.frame().CountRow());
    TL_RETURN_IF_ERROR(source_rows.RestoreRow(source_row));
    TL_RETURN_IF_ERROR(visit(target, source_row));
  }
  return OkStatus();
}

StatusOr<std::vector<bool>> Modification::FindFirstVisits(RowBuffer& source_rows) const {
  // Maps the primary key of a row, followed by the index of its target, to its steps.
  RowSorter steps(source_rows.frame());
  size_t step_count = 0;
  Row row;
  TL_RETURN_IF_ERROR(VisitJoinedRows(source_rows, [&](size_t target, size_t /*source_row*/) {
    std::string step;
    ByteWriter(&step).WriteVarint(step_count++);
    std::string key = EncodeTargetKey(target, source_rows.frame(), row);
    if (key.empty()) return OkStatus();
    ByteWriter(&key).WriteVarint(target);
    return steps.AddEntry(key, step);
  }));

  std::vector<bool> is_first_visit(step_count);
  std::string previous_key;
  TL_RETURN_IF_ERROR(steps.VisitEntries([&](std::string_view key, std::string_view step) {
    is_first_visit[ByteReader(step).ReadVarint()] = key != previous_key;
    previous_key = key;
    return OkStatus();
  }));
  return is_first_visit;
}

std::string Modification::EncodeTargetKey(size_t target, Frame& frame, Row& scratch) const {
  const IndexCodec& primary = tables_[target]->writer.codecs().front();
  const plan::Slots& slots = node_.targets[target].row;
  scratch.resize(slots.size());
  for (const catalog::IndexColumn& column : primary.index().columns) {
    scratch[column.position] = frame[slots[column.position]];
  }
  std::string key;
  if (!scratch[primary.index().columns.front().position].is_null())
    primary.EncodeKey(scratch, &key);
  return key;
}

Status Modification::AssignAllRows(RowBuffer& source_rows, AssignedRows* assigned_rows) const {
  Frame& frame = source_rows.frame();
  for (const EarlyAssignments& early : early_assignments_) {
    assigned_rows->push_back(std::make_unique<RowBuffer>(frame, early.slots));
  }
  const bool shares_first_target =
      std::ranges::any_of(node_.targets, &plan::WriteTarget::reads_first_target);
  RowBuffer& first_rows = *assigned_rows->front();
  absl::flat_hash_map<std::string, size_t> first_row_indexes;  // By primary key.
  MemoryCharge charge(frame.memory());
  Row scratch;
  return VisitTargetRows(source_rows, [&](size_t target, size_t source_row) {
    if (shares_first_target && target == 0) {
      std::string key = EncodeTargetKey(0, frame, scratch);
      TL_RETURN_IF_ERROR(charge.Add(key.size() + kHashEntrySize));
      first_row_indexes.emplace(std::move(key), first_rows.size());
    } else if (node_.targets[target].reads_first_target) {
      const auto found = first_row_indexes.find(EncodeTargetKey(0, frame, scratch));
      if (found != first_row_indexes.end())
        TL_RETURN_IF_ERROR(first_rows.RestoreRow(found->second));
    }
    TL_RETURN_IF_ERROR(AssignEarly(target, source_row + 1, frame));
    return (*assigned_rows)[target]->SaveRow();
  });
}

Status Modification::AssignEarly(size_t target_index, uint64_t row_number, Frame& frame) const {
  const plan::WriteTarget& target = node_.targets[target_index];
  const EarlyAssignments& early = early_assignments_[target_index];
  Row values(early.slots.size());
  for (size_t i = 0; i < values.size(); ++i) {
    const plan::Assignment& assignment = early.assignments[i];
    const catalog::Column& column = target.table->columns[assignment.column];
    TL_RETURN_IF_ERROR(assignment.value->EvaluateForColumn(
        frame.slots(), column.type, {column.name, row_number}, frame.evaluation(), &values[i]));
    if (!target.reads_old_values) frame[early.slots[i]] = values[i];
  }
  for (size_t i = 0; i < values.size(); ++i) frame[early.slots[i]] = std::move(values[i]);
  return OkStatus();
}

}  // namespace twinleaf::execution
