#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <variant>
#include <vector>

#include "access/retry_reason.h"
#include "base/errors.h"
#include "execution/row_buffer.h"
#include "execution/statement_body.h"
#include "execution/write/leaf_write.h"
#include "execution/write/loaded_fields.h"
#include "execution/write/parent_order.h"
#include "execution/write/transitional_columns.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using OnDuplicate = plan::Insert::OnDuplicate;
using TargetRead = plan::Insert::TargetRead;

constexpr size_t kMaxLeafBatchSize = size_t{4} << 20;
constexpr size_t kPrefetchRowCount = 256;
// Of the rows that an INSERT ... SELECT keeps decoded.
constexpr size_t kMaxDecodedSize = size_t{16} << 20;

std::set<plan::Slot> CollectSlots(const expression::Expression& root) {
  std::set<plan::Slot> slots;
  VisitNodes(root, [&](const expression::Expression& node) {
    if (node.kind() == expression::ExpressionKind::kColumn) slots.insert(node.index());
  });
  return slots;
}

BatchIds GetBatchIds(const StatementContext& context) {
  return context.virtual_tables == nullptr ? BatchIds() : context.virtual_tables->GetBatchIds();
}

// The converted rows of one statement. The indexes of its functions refer to the current batch.
struct NewRows {
  struct Header {
    uint64_t number = 0;
    bool has_generated_value = false;
  };

  NewRows(size_t column_count, Frame& frame, std::span<const plan::Slot> source_slots)
      : width(column_count), charge(frame.memory()), source_rows(frame, source_slots) {}

  size_t size() const { return headers.size(); }
  bool HasNextBatch() const {
    return backlog != nullptr && backlog->read_row_count < backlog->rows.size();
  }
  std::span<Value> GetValues(size_t row) { return std::span(values).subspan(row * width, width); }
  NewRow GetRow(size_t row) {
    return {GetValues(row), headers[row].number, headers[row].has_generated_value};
  }

  // Moves the row `order[i]` to the index `i`.
  Status Reorder(std::vector<size_t> order, Frame& frame) {
    for (size_t start = 0; start < order.size(); ++start) {
      size_t row = start;
      for (; order[row] != start; row = std::exchange(order[row], row)) {
        TL_RETURN_IF_ERROR(frame.CountRow());
        std::ranges::swap_ranges(GetValues(row), GetValues(order[row]));
        std::swap(headers[row], headers[order[row]]);
      }
      order[row] = row;
    }
    return OkStatus();
  }

  size_t width;
  MemoryCharge charge;
  absl::InlinedVector<Header, 1> headers;
  std::vector<Value> values;
  uint64_t source_row_count = 0;
  RowBuffer source_rows;  // Empty unless the assignments read columns of the source.
  Row restored_variables;

  // The rows of the later batches, or null while there is only one batch.
  struct Backlog {
    Backlog(Frame& frame, std::span<const plan::Slot> slots, uint64_t row_number)
        : rows(frame, slots), first_row_number(row_number) {}

    RowBuffer rows;
    uint64_t first_row_number;
    std::vector<bool> has_row;   // For each row number from that one on. IGNORE drops some rows.
    std::vector<bool> needs_id;  // For each of `rows`: its AUTO_INCREMENT value is generated.
    size_t read_row_count = 0;
    size_t read_number_count = 0;
  };
  std::unique_ptr<Backlog> backlog;
  // The AUTO_INCREMENT values that an earlier batch has generated for the next rows.
  uint64_t next_reserved_id = 0;
  size_t reserved_id_count = 0;
};

// Rows of a NewRows, without `end`.
struct RowRange {
  size_t begin = 0;
  size_t end = 0;
};

// Computes one column of a new row. See plan::Insert::row_steps.
struct RowStep {
  uint32_t column = 0;
  const expression::Expression* value = nullptr;
  std::vector<plan::Slot> fields = {};  // The variables of LOAD DATA that `value` may read.
  bool is_final = true;                 // No later step assigns the column.
};

// Reads and converts all rows, assigns their sequence values, and then writes them.
class InsertBody : public StatementBody {
 public:
  InsertBody(const plan::Insert& node, WriteGraph graph, const WritableTable& table,
             OperatorBuilder& builder)
      : node_(node),
        graph_(std::move(graph)),
        table_(table),
        program_(graph_.MakeProgram(
            node.on_duplicate == OnDuplicate::kFail && !node.is_ignore &&
                    std::ranges::none_of(table.parents, &ParentLink::MayReadParent)
                ? access::Program::Effect::kInsertion
                : access::Program::Effect::kAny)),
        values_(std::get_if<plan::Values>(&node.source->operation)),
        is_generated_column_(node.proposed_row.size()) {
    if (values_ != nullptr && values_->slots != node.proposed_row) values_ = nullptr;
    if (values_ == nullptr) source_ = builder.Build(node.source);
    PrepareRowSteps(builder);
    is_source_self_contained_ = builder.IsSelfContained();
    builder.CountCall(/*is_repeated=*/true);
    for (const catalog::Column& column : node.target.table->columns) {
      nullable_types_.push_back(column.type.WithNullable(true));
    }
    for (const plan::Assignment& assignment : node.target.generated_columns) {
      is_generated_column_[assignment.column] = true;
    }
    for (const plan::Assignment& assignment : node.generated_values)
      is_generated_column_[assignment.column] = true;
    defers_completion_ =
        !node.target.generated_columns.empty() ||
        std::ranges::any_of(node.target.table->checks, [](const catalog::CheckConstraint& check) {
          return check.state != catalog::SchemaState::kPublic;
        });
    for (const plan::Check& check : node.target.checks) {
      const auto column = table_.writer.auto_increment_column();
      defers_completion_ |=
          column && CollectSlots(*check.condition).contains(node.target.row[*column]);
    }
    std::set<plan::Slot> read_slots;
    for (const plan::Assignment& item : node.target.assignments)
      read_slots.merge(CollectSlots(*item.value));
    for (const plan::Slot slot : node.target.row) read_slots.erase(slot);
    for (const plan::Slot slot : node.proposed_row) read_slots.erase(slot);
    for (const plan::Insert::RowVariable& variable : node.row_variables)
      read_slots.insert(variable.slot);
    source_slots_.assign(read_slots.begin(), read_slots.end());
    if (ShouldRunOnLeaf()) {
      leaf_call_.emplace(Fragment{.action = Fragment::Action::kInsert,
                                  .target = GetLeafTarget(),
                                  .is_ignore = node.is_ignore,
                                  .proposed_row = node.proposed_row,
                                  .on_duplicate = node.on_duplicate},
                         builder);
    }
  }

  StatusOr<StatementResult> Run(Frame& frame, ResultSink* /*sink*/) const override {
    if (node_.is_ignore) frame.evaluation().strict = false;
    MemoryCharge held_charge(frame.memory());
    RemoteEntryWriter entries(*frame.channel(), program_);
    entries.set_host(frame.evaluation().host);
    WriteCounts counts;
    TargetWriter writer(node_.target, table_, node_.is_ignore, frame, entries, counts);
    if (node_.target_read == TargetRead::kInitial) entries.HoldWrites(&held_charge);
    if (node_.target_read != TargetRead::kNone) {
      writer.SetDuplicateCallback([&]() -> Status {
        if (entries.HoldsWrites()) return OkStatus();
        TL_RETURN_IF_ERROR(entries.Flush());
        if (node_.target_read == TargetRead::kFirst) entries.HoldWrites(&held_charge);
        return OkStatus();
      });
    }
    NewRows rows(node_.proposed_row.size(), frame, source_slots_);
    BulkWriter* bulk_writer = frame.statement()->bulk_writer;
    const auto read_rows = [&] { return ReadRows(frame, writer, rows); };
    TL_RETURN_IF_ERROR(bulk_writer ? bulk_writer->ConvertRows(is_source_self_contained_, read_rows)
                                   : read_rows());
    TL_RETURN_IF_ERROR(AssignEarlySequenceValues(frame, rows));
    if (bulk_writer != nullptr) {
      TL_RETURN_IF_ERROR(CompleteRows({0, rows.size()}, writer, rows).status());
      return WriteInBulk(rows, *bulk_writer);
    }

    if (ReordersRows(frame)) {
      TL_ASSIGN_OR_RETURN(
          std::vector<size_t> order,
          OrderParentsFirst(*node_.target.table, rows.values, node_.is_ignore, frame));
      TL_RETURN_IF_ERROR(rows.Reorder(std::move(order), frame));
    }
    Status status = WriteRows(rows, frame, writer, entries, counts);
    while (status.ok() && rows.HasNextBatch()) {
      TL_RETURN_IF_ERROR(ReadNextBatch(frame, rows));
      status = WriteRows(rows, frame, writer, entries, counts);
    }
    if (access::GetRetryReason(status) == access::RetryReason::kGeneratedValueExists) {
      frame.statement()->sequences->DiscardBlock(
          {*node_.target.table, *table_.writer.auto_increment_column()});
      if (ReservedIds* file_ids = GetBatchIds(*frame.statement()).ids) file_ids->sequence_id = 0;
    }
    TL_RETURN_IF_ERROR(status);

    // MySQL reports only a generated id for an upsert from a query.
    if (values_ == nullptr && node_.on_duplicate == OnDuplicate::kUpdate) counts.last_id = 0;
    const uint64_t found_count = frame.statement()->count_found_rows ? counts.unchanged : 0;
    // With IGNORE, MySQL reports the rows that it has not written as the duplicates.
    const uint64_t duplicate_count =
        node_.is_ignore ? counts.ignored + counts.unchanged : counts.changed + found_count;
    return StatementResult{
        .affected_rows = counts.inserted + counts.deleted + 2 * counts.changed + found_count,
        .matched_rows = rows.source_row_count,
        .changed_rows = counts.deleted + duplicate_count,
        .generated_id = counts.generated_id,
        .last_insert_id = counts.generated_id != 0 ? counts.generated_id : counts.last_id};
  }

 private:
  const catalog::Column& GetColumn(uint32_t position) const {
    return node_.target.table->columns[position];
  }

  void PrepareRowSteps(OperatorBuilder& builder) {
    std::vector<size_t> last_steps(node_.proposed_row.size());  // By position.
    for (const auto& [column, value] : node_.row_steps) {
      last_steps[column] = row_steps_.size();
      RowStep& step = row_steps_.emplace_back(RowStep{column, value.get()});
      if (value == nullptr) continue;
      builder.NoteSideEffects(value);
      // A subquery, another variable or another column can pass any field on.
      bool has_indirect_input =
          value->HasAny(expression::kNeedsSession | expression::kUsesSubqueries);
      for (const plan::Slot slot : CollectSlots(*value)) {
        const bool is_field = std::ranges::count(node_.file_variables, slot) > 0;
        if (is_field) step.fields.push_back(slot);
        has_indirect_input |= !is_field;
      }
      if (has_indirect_input)
        step.fields.assign(node_.file_variables.begin(), node_.file_variables.end());
    }
    for (size_t i = 0; i < row_steps_.size(); ++i)
      row_steps_[i].is_final = last_steps[row_steps_[i].column] == i;
    if (values_ != nullptr || !row_steps_.empty()) return;
    for (uint32_t column = 0; column < last_steps.size(); ++column) row_steps_.push_back({column});
  }

  // A plain INSERT takes one call from the aggregator too, and leaves the leaves less work.
  bool ShouldRunOnLeaf() const {
    if (!CanInsertOnLeaf(table_) || !source_slots_.empty()) return false;
    if (node_.on_duplicate == OnDuplicate::kUpdate) return CanUpdateOnLeaf(table_, node_.target);
    return node_.on_duplicate == OnDuplicate::kReplace ? CanDeleteOnLeaf(table_) : node_.is_ignore;
  }

  // The aggregator has completed the new rows, so only an update needs the expressions.
  plan::WriteTarget GetLeafTarget() const {
    if (node_.on_duplicate == OnDuplicate::kUpdate) return node_.target;
    return {.table = node_.target.table, .row = node_.target.row};
  }

  Status ReadRows(Frame& frame, TargetWriter& writer, NewRows& rows) const {
    if (!frame.statement()->row_instances.empty()) return ReadRowInstances(frame, writer, rows);
    if (values_ == nullptr) {
      return source_->Run(frame, [&] { return AddRow(std::nullopt, frame, writer, rows); });
    }
    rows.values.reserve(values_->rows.size() * rows.width);
    for (size_t index = 0; index < values_->rows.size(); ++index) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(AddRow(index, frame, writer, rows));
    }
    return OkStatus();
  }

  Status ReadRowInstances(Frame& frame, TargetWriter& writer, NewRows& rows) const {
    if (values_ == nullptr) return MakeError(errors::kInternal, "row instances need VALUES");
    const std::span<const RowInstance> instances = frame.statement()->row_instances;
    RowView& parameters = frame.evaluation().parameters;
    const RowView all_parameters = parameters;
    const absl::Cleanup restore_parameters = [&] { parameters = all_parameters; };
    rows.values.reserve(instances.size() * rows.width);
    for (const RowInstance& instance : instances) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      parameters = all_parameters.subspan(instance.parameter_offset);
      TL_RETURN_IF_ERROR(AddRow(instance.row_index, frame, writer, rows));
    }
    return OkStatus();
  }

  // Stores the converted value of `step` in the target's slot.
  Status RunStep(const RowStep& step, uint64_t row_number, Frame& frame) const {
    const AssignmentTarget target{GetColumn(step.column).name, row_number};
    const DataType& type = nullable_types_[step.column];
    Value& value = frame[node_.target.row[step.column]];
    if (step.value == nullptr) {
      const plan::Slot proposed = node_.proposed_row[step.column];
      value = frame[proposed];
      const auto assign = node_.converts_stored_values ? ConvertStoredValue : AssignToColumn;
      TL_RETURN_IF_ERROR(assign(frame.GetType(proposed), type, target, frame.evaluation(), &value));
    } else if (step.fields.empty()) {
      TL_RETURN_IF_ERROR(
          step.value->EvaluateForColumn(frame.slots(), type, target, frame.evaluation(), &value));
    } else {
      TL_RETURN_IF_ERROR(
          EvaluateLoadedValue(*step.value, step.fields, type, target, frame, &value));
    }
    return value.is_null() && step.is_final ? AssignNull(step.column, target, frame, &value)
                                            : OkStatus();
  }

  Status EvaluateValuesRow(size_t index, uint64_t row_number, Frame& frame) const {
    const std::vector<plan::Expression>& expressions = values_->rows.at(index);
    const bool has_order =
        index < node_.evaluation_orders.size() && !node_.evaluation_orders[index].empty();
    for (uint32_t i = 0; i < expressions.size(); ++i) {
      const uint32_t column = has_order ? node_.evaluation_orders[index][i] : i;
      TL_RETURN_IF_ERROR(RunStep({column, expressions[column].get()}, row_number, frame));
    }
    return OkStatus();
  }

  // Adds the row `values_index` of VALUES, or else the current row of the source.
  Status AddRow(std::optional<size_t> values_index, Frame& frame, TargetWriter& writer,
                NewRows& rows) const {
    const uint64_t row_number = frame.statement()->first_row_number + rows.source_row_count++;
    if (values_index) TL_RETURN_IF_ERROR(EvaluateValuesRow(*values_index, row_number, frame));
    for (const RowStep& step : row_steps_) TL_RETURN_IF_ERROR(RunStep(step, row_number, frame));
    if (!node_.generated_values.empty())
      TL_RETURN_IF_ERROR(writer.Assign(node_.generated_values, row_number));
    for (const plan::Insert::RowVariable& variable : node_.row_variables)
      frame[variable.slot] = frame.evaluation().session->GetUserVariable(variable.name);
    if (!source_slots_.empty()) TL_RETURN_IF_ERROR(rows.source_rows.SaveRow());
    if (!defers_completion_) {
      TL_ASSIGN_OR_RETURN(const bool is_valid, writer.CompleteRow(row_number));
      if (!is_valid) return OkStatus();
    }
    if (values_index) return AddToBatch(row_number, frame, rows);
    if (rows.backlog == nullptr && IsBatchFull(rows, frame) &&
        frame.statement()->bulk_writer == nullptr && !ReordersRows(frame)) {
      rows.backlog = std::make_unique<NewRows::Backlog>(frame, node_.target.row, row_number);
    }
    if (NewRows::Backlog* backlog = rows.backlog.get()) {
      backlog->has_row.resize(row_number - backlog->first_row_number);
      backlog->has_row.push_back(true);
      if (const std::optional<uint32_t> column = table_.writer.auto_increment_column())
        backlog->needs_id.push_back(NeedsSequenceValue(frame[node_.target.row[*column]], frame));
      return backlog->rows.SaveRow();
    }
    TL_RETURN_IF_ERROR(frame.GrowAhead(rows.values));
    return AddToBatch(row_number, frame, rows);
  }

  static bool IsBatchFull(const NewRows& rows, Frame& frame) {
    return rows.size() > 1 && (rows.charge.size() > kMaxDecodedSize ||
                               frame.memory()->ShouldSpill(rows.charge.size()));
  }

  bool ReordersRows(Frame& frame) const {
    return node_.writes_parents_first && frame.statement()->foreign_key_checks;
  }

  Status ReadNextBatch(Frame& frame, NewRows& rows) const {
    NewRows::Backlog& backlog = *rows.backlog;
    rows.headers.clear();
    rows.values.clear();
    rows.charge.Release(rows.charge.size());
    while (rows.HasNextBatch() && !IsBatchFull(rows, frame)) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      const size_t index = backlog.read_number_count++;
      if (!backlog.has_row[index]) continue;
      TL_RETURN_IF_ERROR(backlog.rows.RestoreRow(backlog.read_row_count++));
      TL_RETURN_IF_ERROR(AddToBatch(backlog.first_row_number + index, frame, rows));
    }
    return AssignEarlySequenceValues(frame, rows);
  }

  // Assigns the sequence values that WriteRows() does not.
  Status AssignEarlySequenceValues(Frame& frame, NewRows& rows) const {
    for (uint32_t position = 0; position < rows.width; ++position) {
      const catalog::Column& column = GetColumn(position);
      if (column.sequence_id == 0 ||
          (!column.is_hidden && frame.statement()->bulk_writer == nullptr))
        continue;
      TL_RETURN_IF_ERROR(
          AssignSequenceValues(position, 0, /*stops_at_new_block=*/false, frame, rows).status());
    }
    return OkStatus();
  }

  // Takes the row from the target's slots.
  Status AddToBatch(uint64_t row_number, Frame& frame, NewRows& rows) const {
    rows.headers.push_back({row_number});
    for (const plan::Slot slot : node_.target.row) rows.values.push_back(std::move(frame[slot]));
    return rows.charge.Add(GetRowSize(rows.GetValues(rows.size() - 1)));
  }

  // Completes the rows once they have their sequence values, and drops those that are ignored.
  // Returns the new end of `range`.
  StatusOr<size_t> CompleteRows(RowRange range, TargetWriter& writer, NewRows& rows) const {
    if (!defers_completion_) return range.end;
    size_t kept_end = range.begin;
    for (size_t row = range.begin; row < range.end; ++row) {
      writer.StoreRow(node_.target.row, rows.GetValues(row));
      TL_ASSIGN_OR_RETURN(const bool is_valid, writer.CompleteRow(rows.headers[row].number));
      if (!is_valid) continue;
      std::ranges::copy(writer.LoadRow(), rows.GetValues(kept_end).begin());
      rows.headers[kept_end++] = rows.headers[row];
    }
    return kept_end;
  }

  Status AssignNull(uint32_t position, const AssignmentTarget& target, Frame& frame,
                    Value* value) const {
    const catalog::Column& column = GetColumn(position);
    if (column.type.nullable || column.sequence_id != 0 || is_generated_column_[position]) {
      return OkStatus();
    }
    // MySQL refuses this in a single-row INSERT in every sql_mode.
    if (!node_.is_ignore && values_ != nullptr && values_->rows.size() == 1) {
      return MakeError(errors::kNullNotAllowed, "Column '{}' cannot be null", column.name);
    }
    return AssignToColumn(DataType::Null(), column.type, target, frame.evaluation(), value);
  }

  bool NeedsSequenceValue(const Value& value, Frame& frame) const {
    return value.is_null() || (!node_.keeps_zero_ids && !frame.statement()->no_auto_value_on_zero &&
                               ConvertToInteger(value) == 0);
  }

  // Returns the first of the sequence values for `run`, which are `step` apart. If the run goes on
  // in later batches, their AUTO_INCREMENT values are reserved with the same call.
  StatusOr<uint64_t> GenerateValues(uint32_t position, RowRange run, uint64_t step, Frame& frame,
                                    NewRows& rows) const {
    const StatementContext& context = *frame.statement();
    const bool is_id = position == table_.writer.auto_increment_column();
    const size_t count = run.end - run.begin;
    const auto [file_ids, row_index] = is_id ? GetBatchIds(context) : BatchIds();
    const catalog::StorageId sequence_id = GetColumn(position).sequence_id;
    if (file_ids != nullptr && file_ids->sequence_id == sequence_id &&
        rows.reserved_id_count == 0) {
      // IGNORE can skip rows, and its batches run in order. A repeated one gets the same values.
      if (node_.is_ignore && row_index > file_ids->first_row_index) {
        file_ids->first_row_index = row_index;
        file_ids->first_id = file_ids->next_id;
      }
      rows.next_reserved_id = file_ids->first_id + (row_index - file_ids->first_row_index) * step;
      rows.reserved_id_count = file_ids->row_count - row_index;
    }
    if (is_id && rows.reserved_id_count != 0) {
      rows.reserved_id_count -= count;
      if (file_ids != nullptr) file_ids->next_id = rows.next_reserved_id + count * step;
      return std::exchange(rows.next_reserved_id, rows.next_reserved_id + count * step);
    }
    size_t later_count = 0;
    if (file_ids != nullptr) {
      later_count = file_ids->row_count - row_index - count;
    } else if (is_id && run.end == rows.size() && rows.HasNextBatch()) {
      const std::vector<bool>& needs_id = rows.backlog->needs_id;
      const auto next_row = needs_id.begin() + static_cast<ptrdiff_t>(rows.backlog->read_row_count);
      later_count = std::find(next_row, needs_id.end(), false) - next_row;
    }
    TL_ASSIGN_OR_RETURN(
        uint64_t first,
        context.sequences->Generate(*context.client, {*node_.target.table, position},
                                    (count + later_count) * step, &frame.evaluation().warnings));
    if (step != 1) first += (step + context.auto_increment_offset - first % step) % step;
    if (is_id) {
      rows.next_reserved_id = first + count * step;
      rows.reserved_id_count = later_count;
    }
    if (file_ids != nullptr)
      *file_ids = {file_ids->row_count, sequence_id, row_index, first, first + count * step};
    return first;
  }

  // Each run of rows without a value gets consecutive ones, above the explicit values before it.
  // Returns the end of the rows from `begin` that have values. With `stops_at_new_block`, that is
  // after the first explicit values that need the allocators, which it has not told of them.
  StatusOr<size_t> AssignSequenceValues(uint32_t position, size_t begin, bool stops_at_new_block,
                                        Frame& frame, NewRows& rows) const {
    const StatementContext& context = *frame.statement();
    const catalog::Table& table = *node_.target.table;
    const catalog::Column& column = GetColumn(position);
    const auto needs_value = [&](size_t row) {
      return NeedsSequenceValue(rows.GetValues(row)[position], frame);
    };
    for (size_t row = begin; row < rows.size();) {
      uint64_t highest = 0;
      for (; row < rows.size() && !needs_value(row); ++row) {
        highest = std::max(highest, ConvertToSequenceValue(rows.GetValues(row)[position]));
      }
      if (stops_at_new_block &&
          (row == rows.size() || context.sequences->NeedsAllocators({table, position}, highest))) {
        return row;
      }
      TL_RETURN_IF_ERROR(AdvanceSequence(table, position, highest, frame));
      size_t end = row;
      while (end < rows.size() && needs_value(end)) ++end;
      if (end == row) break;
      if (!column.is_hidden && std::ranges::count(table.checks, kPendingSequenceCheckName,
                                                  &catalog::CheckConstraint::name) != 0) {
        return MakeUnfinishedChangeError(table, "the next AUTO_INCREMENT value is not known yet");
      }
      const uint64_t step = column.is_hidden ? 1 : context.auto_increment_increment;
      TL_ASSIGN_OR_RETURN(uint64_t next, GenerateValues(position, {row, end}, step, frame, rows));
      for (; row < end; ++row) {
        Value& value = rows.GetValues(row)[position];
        value = Value::Uint(std::exchange(next, next + step));
        TL_RETURN_IF_ERROR(AssignToColumn(DataType::BigInt(/*is_unsigned=*/true), column.type,
                                          {column.name}, frame.evaluation(), &value));
        if (!column.is_hidden) rows.headers[row].has_generated_value = true;
      }
    }
    return rows.size();
  }

  // An explicit AUTO_INCREMENT value reaches the allocators after its row is accepted, and before
  // the commit.
  Status WriteRows(NewRows& rows, Frame& frame, TargetWriter& writer, RemoteEntryWriter& entries,
                   WriteCounts& counts) const {
    const catalog::Table& table = *node_.target.table;
    const std::optional<uint32_t> column = table_.writer.auto_increment_column();
    for (size_t next = 0; next < rows.size();) {
      RowRange range{next, rows.size()};
      bool is_last = !rows.HasNextBatch();
      if (column) {
        TL_ASSIGN_OR_RETURN(
            range.end,
            AssignSequenceValues(*column, next, /*stops_at_new_block=*/true, frame, rows));
        uint64_t highest = 0;
        for (size_t row = range.begin; row < range.end; ++row) {
          if (rows.headers[row].has_generated_value) continue;
          highest = std::max(highest, ConvertToSequenceValue(rows.GetValues(row)[*column]));
        }
        is_last = is_last && range.end == rows.size() &&
                  !frame.statement()->sequences->NeedsAllocators({table, *column}, highest);
      }
      next = range.end;
      TL_ASSIGN_OR_RETURN(range.end, CompleteRows(range, writer, rows));
      if (leaf_call_ && !MaySkipGeneratedValues(rows, range)) {
        TL_RETURN_IF_ERROR(WriteOnLeaves(rows, range, is_last, frame, counts));
      } else {
        TL_RETURN_IF_ERROR(WriteFromAggregator(rows, range, writer, entries, counts));
        if ((next == rows.size() && !rows.HasNextBatch()) || !entries.HoldsWrites())
          TL_RETURN_IF_ERROR(is_last ? entries.Finish() : entries.Flush());
      }
      if (column)
        TL_RETURN_IF_ERROR(AdvanceSequence(table, *column, counts.highest_explicit_id, frame));
    }
    return OkStatus();
  }

  // Returns whether a row with a generated value can be a duplicate, and precede another such row.
  bool MaySkipGeneratedValues(const NewRows& rows, RowRange range) const {
    const auto headers = std::span(rows.headers).subspan(range.begin, range.end - range.begin);
    return node_.on_duplicate != OnDuplicate::kReplace &&
           std::ranges::count(headers, true, &NewRows::Header::has_generated_value) > 1 &&
           std::ranges::any_of(table_.writer.codecs(), [&](const IndexCodec& codec) {
             return codec.index().is_unique && !table_.writer.HasAutoIncrementColumn(codec);
           });
  }

  StatusOr<StatementResult> WriteInBulk(NewRows& rows, BulkWriter& bulk_writer) const {
    TL_RETURN_IF_ERROR(bulk_writer.WriteRows(rows.values));
    StatementResult result{.affected_rows = rows.size(), .matched_rows = rows.source_row_count};
    for (size_t row = 0; row < rows.size() && result.generated_id == 0; ++row) {
      if (!rows.headers[row].has_generated_value) continue;
      result.generated_id = static_cast<uint64_t>(
          ConvertToInteger(rows.GetValues(row)[*table_.writer.auto_increment_column()]));
    }
    return result;
  }

  Status WriteFromAggregator(NewRows& rows, RowRange range, TargetWriter& writer,
                             RemoteEntryWriter& entries, const WriteCounts& counts) const {
    Frame& frame = rows.source_rows.frame();
    // A single row locks its keys in order instead, so that upserts of one row do not deadlock.
    const bool should_prefetch =
        rows.size() > 1 && (node_.is_ignore || node_.on_duplicate != OnDuplicate::kFail);
    // The generated values of rows that were not inserted, from `used_count` on, go to later rows.
    std::vector<Value> spare_ids;
    size_t used_count = 0;
    for (size_t row = range.begin; row < range.end; ++row) {
      if (should_prefetch && (row - range.begin) % kPrefetchRowCount == 0) {
        TL_RETURN_IF_ERROR(
            PrefetchDuplicates(rows, {row, std::min(row + kPrefetchRowCount, range.end)}, entries));
      }
      TL_RETURN_IF_ERROR(frame.CountRow());
      const bool has_generated_value = rows.headers[row].has_generated_value;
      if (should_prefetch && has_generated_value) {
        Value& id = rows.GetValues(row)[*table_.writer.auto_increment_column()];
        spare_ids.push_back(id);
        if (id != spare_ids[used_count]) {
          id = spare_ids[used_count];
          TL_ASSIGN_OR_RETURN(const size_t end, CompleteRows({row, row + 1}, writer, rows));
          if (end == row) continue;
        }
      }
      if (!source_slots_.empty()) {
        TL_RETURN_IF_ERROR(rows.source_rows.RestoreRow(rows.headers[row].number -
                                                       frame.statement()->first_row_number));
        TL_RETURN_IF_ERROR(RestoreVariables(frame, rows.restored_variables));
      }
      const uint64_t inserted_count = counts.inserted;
      TL_RETURN_IF_ERROR(
          writer.InsertRow(rows.GetRow(row), node_.on_duplicate, node_.proposed_row));
      // `id = VALUES(id)` stores the generated value in an existing row.
      const bool is_id_stored = should_prefetch && has_generated_value &&
                                counts.last_id == ConvertToSequenceValue(spare_ids[used_count]);
      if (counts.inserted == inserted_count && !is_id_stored) continue;
      used_count = has_generated_value ? used_count + 1 : spare_ids.size();
    }
    if (used_count >= spare_ids.size()) return OkStatus();
    // The next batch continues with the spare values, unless they are from an earlier run.
    const uint64_t spare_size =
        (spare_ids.size() - used_count) * frame.statement()->auto_increment_increment;
    if (ConvertToSequenceValue(spare_ids[used_count]) + spare_size == rows.next_reserved_id) {
      rows.next_reserved_id -= spare_size;
    }
    return OkStatus();
  }

  // Repeats the changes of user variables by the source row in the slots. `previous` has their
  // values after the preceding source row. The others keep what the assignments gave them.
  Status RestoreVariables(Frame& frame, Row& previous) const {
    const bool is_first_row = previous.empty();
    previous.resize(node_.row_variables.size());
    for (size_t i = 0; i < previous.size(); ++i) {
      const auto& [name, slot] = node_.row_variables[i];
      if (!is_first_row && previous[i] == frame[slot]) continue;
      previous[i] = frame[slot];
      TL_RETURN_IF_ERROR(
          frame.evaluation().session->SetUserVariable(name, frame[slot], frame.GetType(slot)));
    }
    return OkStatus();
  }

  // Reads the unique keys of the next rows in one call, and the rows that have them in another.
  Status PrefetchDuplicates(NewRows& rows, RowRange range, RemoteEntryWriter& entries) const {
    const auto [begin, end] = range;
    const std::vector<IndexCodec>& codecs = table_.writer.codecs();
    entries.DiscardPrefetchedEntries();
    for (size_t row = begin; row < end; ++row) {
      for (const IndexCodec& codec : codecs) {
        if (!codec.HasUniqueKey(rows.GetValues(row))) continue;
        if (rows.headers[row].has_generated_value && table_.writer.HasAutoIncrementColumn(codec)) {
          continue;
        }
        TL_RETURN_IF_ERROR(entries.AddToPrefetch(codec, rows.GetValues(row)));
      }
    }
    TL_RETURN_IF_ERROR(entries.Prefetch());
    if (node_.on_duplicate == OnDuplicate::kFail) return OkStatus();
    Row locator;
    for (size_t row = begin; row < end; ++row) {
      TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                          table_.writer.FindDuplicate(rows.GetValues(row), {}, entries, &locator,
                                                      rows.headers[row].has_generated_value));
      if (index == nullptr || index->is_primary()) continue;
      TL_RETURN_IF_ERROR(entries.AddToPrefetch(codecs.front(), locator));
    }
    return entries.Prefetch();
  }

  Status WriteOnLeaves(NewRows& rows, RowRange range, bool is_last_range, Frame& frame,
                       WriteCounts& counts) const {
    const IndexCodec& primary = table_.writer.codecs().front();
    const auto is_large = [](const Value& value) {
      return value.GetHeapSize() > kMaxLeafBatchSize;
    };
    PartitionArguments batch;
    size_t batch_size = 0;
    for (size_t index = range.begin; index < range.end; ++index) {
      const NewRow row = rows.GetRow(index);
      std::string& arguments = batch[primary.GetPartition(row.values, frame.partition_count())];
      batch_size -= arguments.size();
      ByteWriter writer(&arguments);
      writer.WriteVarint(row.number);
      writer.WriteBool(row.has_generated_value);
      if (std::ranges::none_of(row.values, is_large)) {
        WriteValues(row.values, writer);
      } else {
        TL_RETURN_IF_ERROR(frame.RunLongStep(0, [&] { WriteValues(row.values, writer); }));
      }
      batch_size += arguments.size();
      const bool is_last = index + 1 == range.end;
      if (!is_last && batch_size < kMaxLeafBatchSize) continue;
      TL_RETURN_IF_ERROR(CallWriteFragment(*leaf_call_, MakeTargets(batch),
                                           is_last && is_last_range, frame, counts));
      batch.clear();
      batch_size = 0;
    }
    return OkStatus();
  }

  plan::Insert node_;
  WriteGraph graph_;
  const WritableTable& table_;
  ProgramPointer program_;
  // One of these two is set. `node_` owns the values.
  const plan::Values* values_;
  OperatorPointer source_;
  std::vector<RowStep> row_steps_;  // Empty for VALUES.
  bool is_source_self_contained_ = false;
  std::vector<bool> is_generated_column_;
  plan::Slots source_slots_;  // Those that the assignments read.
  // Checks, and the hidden columns of a running schema change, can depend on a sequence value.
  bool defers_completion_ = false;
  std::vector<DataType> nullable_types_;
  std::optional<FragmentCall> leaf_call_;
};

}  // namespace

StatusOr<StatementBodyPointer> MakeBody(const plan::Insert& node, const catalog::Catalog& catalog,
                                        OperatorBuilder& builder) {
  WriteGraph graph;
  TL_ASSIGN_OR_RETURN(
      const WritableTable* table,
      graph.AddTarget(node.target, node.on_duplicate != OnDuplicate::kFail, catalog));
  return std::make_unique<InsertBody>(node, std::move(graph), *table, builder);
}

}  // namespace twinleaf::execution
