#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <variant>
#include <vector>

#include "base/errors.h"
#include "execution/large_row.h"
#include "execution/row_buffer.h"
#include "execution/statement_body.h"
#include "execution/write/leaf_write.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using OnDuplicate = plan::Insert::OnDuplicate;

constexpr size_t kMaxLeafBatchSize = size_t{4} << 20;
constexpr size_t kPrefetchRowCount = 256;

// The converted rows of one statement.
struct NewRows {
  struct Header {
    uint64_t number = 0;
    bool has_generated_value = false;
  };

  NewRows(size_t column_count, MemoryBudget* memory) : width(column_count), charge(memory) {}

  size_t size() const { return headers.size(); }
  std::span<Value> GetValues(size_t row) { return std::span(values).subspan(row * width, width); }
  NewRow GetRow(size_t row) {
    return {GetValues(row), headers[row].number, headers[row].has_generated_value};
  }

  size_t width;
  MemoryCharge charge;
  absl::InlinedVector<Header, 1> headers;
  std::vector<Value> values;
  uint64_t source_row_count = 0;
};

// Reads and converts all rows, assigns their sequence values, and then writes them.
class InsertBody : public StatementBody {
 public:
  InsertBody(const plan::Insert& node, WriteGraph graph, const WritableTable& table,
             OperatorBuilder& builder)
      : node_(node),
        graph_(std::move(graph)),
        table_(table),
        program_(graph_.MakeProgram(node.on_duplicate == OnDuplicate::kFail && !node.is_ignore
                                        ? access::Program::Effect::kInsertion
                                        : access::Program::Effect::kAny)),
        values_(std::get_if<plan::Values>(&node.source->operation)),
        is_generated_column_(node.proposed_row.size()) {
    if (values_ != nullptr && values_->slots != node.proposed_row) values_ = nullptr;
    if (values_ == nullptr) source_ = builder.Build(node.source);
    is_source_self_contained_ = builder.IsSelfContained();
    builder.CountCall(/*is_repeated=*/true);
    for (const catalog::Column& column : node.target.table->columns) {
      nullable_types_.push_back(column.type.WithNullable(true));
    }
    for (const plan::Assignment& assignment : node.target.generated_columns) {
      is_generated_column_[assignment.column] = true;
    }
    defers_completion_ =
        !node.target.generated_columns.empty() ||
        std::ranges::any_of(node.target.table->checks, [](const catalog::CheckConstraint& check) {
          return check.state != catalog::SchemaState::kPublic;
        });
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
    RemoteEntryWriter entries(*frame.channel(), program_, &frame);
    WriteCounts counts;
    TargetWriter writer(node_.target, table_, node_.is_ignore, frame, entries, counts);
    NewRows rows(node_.proposed_row.size(), frame.memory());
    BulkWriter* bulk_writer = frame.statement()->bulk_writer;
    const auto read_rows = [&] { return ReadRows(frame, writer, rows); };
    TL_RETURN_IF_ERROR(bulk_writer ? bulk_writer->ConvertRows(is_source_self_contained_, read_rows)
                                   : read_rows());
    for (uint32_t position = 0; position < rows.width; ++position) {
      if (GetColumn(position).sequence_id == 0) continue;
      TL_RETURN_IF_ERROR(AssignSequenceValues(position, frame, rows));
    }
    if (defers_completion_) TL_RETURN_IF_ERROR(CompleteRows(writer, rows));
    if (bulk_writer != nullptr) return WriteInBulk(rows, *bulk_writer);
    const Status status = leaf_call_ ? WriteOnLeaves(rows, frame, counts)
                                     : WriteFromAggregator(rows, frame, writer, entries);
    if (HasErrorCode(status, errors::kGeneratedValueExists)) {
      frame.statement()->sequences->DiscardBlock(
          {*node_.target.table, *table_.writer.auto_increment_column()});
    }
    TL_RETURN_IF_ERROR(status);

    const uint64_t found_count = frame.statement()->count_found_rows ? counts.unchanged : 0;
    return StatementResult{
        .affected_rows = counts.inserted + counts.deleted + 2 * counts.changed + found_count,
        .matched_rows = rows.source_row_count,
        .changed_rows = counts.deleted + counts.changed + counts.ignored + found_count,
        .generated_id = counts.generated_id,
        .last_insert_id = counts.generated_id != 0 ? counts.generated_id : counts.last_id};
  }

 private:
  const catalog::Column& GetColumn(uint32_t position) const {
    return node_.target.table->columns[position];
  }

  // A plain INSERT takes one call from the aggregator too, and leaves the leaves less work.
  bool ShouldRunOnLeaf() const {
    if (!CanInsertOnLeaf(table_)) return false;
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
      return source_->Run(frame, [&] { return AddRow(nullptr, frame, writer, rows); });
    }
    rows.values.reserve(values_->rows.size() * rows.width);
    for (const std::vector<plan::Expression>& expressions : values_->rows) {
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(AddRow(&expressions, frame, writer, rows));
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
      TL_RETURN_IF_ERROR(AddRow(&values_->rows.at(instance.row_index), frame, writer, rows));
    }
    return OkStatus();
  }

  // The row is in the proposed slots, unless `expressions` is set. Those have their own types.
  Status AddRow(const std::vector<plan::Expression>* expressions, Frame& frame,
                TargetWriter& writer, NewRows& rows) const {
    const uint64_t row_number = frame.statement()->first_row_number + rows.source_row_count++;
    for (uint32_t column = 0; column < rows.width; ++column) {
      const plan::Slot proposed = node_.proposed_row[column];
      const AssignmentTarget target{GetColumn(column).name, row_number};
      Value& value = frame[node_.target.row[column]];
      if (expressions != nullptr) {
        TL_RETURN_IF_ERROR((*expressions)[column]->EvaluateForColumn(
            frame.slots(), nullable_types_[column], target, frame.evaluation(), &value));
      } else {
        value = frame[proposed];
        TL_RETURN_IF_ERROR(AssignToColumn(frame.GetType(proposed), nullable_types_[column], target,
                                          frame.evaluation(), &value));
      }
      if (value.is_null()) TL_RETURN_IF_ERROR(AssignNull(column, target, frame, &value));
    }
    if (!defers_completion_) {
      TL_ASSIGN_OR_RETURN(const bool is_valid, writer.CompleteRow(row_number));
      if (!is_valid) return OkStatus();
    }
    TL_RETURN_IF_ERROR(expressions == nullptr ? frame.GrowAhead(rows.values) : OkStatus());
    rows.headers.push_back({row_number});
    for (const plan::Slot slot : node_.target.row) rows.values.push_back(std::move(frame[slot]));
    return rows.charge.Add(GetRowSize(rows.GetValues(rows.size() - 1)));
  }

  // Completes the rows once they have their sequence values, and drops those that are ignored.
  Status CompleteRows(TargetWriter& writer, NewRows& rows) const {
    size_t kept_count = 0;
    for (size_t row = 0; row < rows.size(); ++row) {
      writer.StoreRow(node_.target.row, rows.GetValues(row));
      TL_ASSIGN_OR_RETURN(const bool is_valid, writer.CompleteRow(rows.headers[row].number));
      if (!is_valid) continue;
      std::ranges::copy(writer.LoadRow(), rows.GetValues(kept_count).begin());
      rows.headers[kept_count++] = rows.headers[row];
    }
    rows.headers.resize(kept_count);
    rows.values.resize(kept_count * rows.width);
    return OkStatus();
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

  // Each run of rows without a value gets consecutive ones, above the explicit values before it.
  Status AssignSequenceValues(uint32_t position, Frame& frame, NewRows& rows) const {
    const StatementContext& context = *frame.statement();
    const catalog::Table& table = *node_.target.table;
    const catalog::Column& column = GetColumn(position);
    const auto needs_value = [&](size_t row) {
      const Value& value = rows.GetValues(row)[position];
      return value.is_null() || (!context.no_auto_value_on_zero && ConvertToInteger(value) == 0);
    };
    for (size_t row = 0; row < rows.size();) {
      Int128 highest = 0;
      for (; row < rows.size() && !needs_value(row); ++row) {
        highest = std::max(highest, ConvertToInteger(rows.GetValues(row)[position]));
      }
      TL_RETURN_IF_ERROR(AdvanceSequence(table, position, highest, frame));
      size_t end = row;
      while (end < rows.size() && needs_value(end)) ++end;
      if (end == row) break;
      TL_ASSIGN_OR_RETURN(uint64_t next, context.sequences->Generate(*context.client,
                                                                     {table, position}, end - row));
      for (; row < end; ++row) {
        Value& value = rows.GetValues(row)[position];
        value = Value::Uint(next++);
        TL_RETURN_IF_ERROR(AssignToColumn(DataType::BigInt(/*is_unsigned=*/true), column.type,
                                          {column.name}, frame.evaluation(), &value));
        if (!column.is_hidden) rows.headers[row].has_generated_value = true;
      }
    }
    return OkStatus();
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

  Status WriteFromAggregator(NewRows& rows, Frame& frame, TargetWriter& writer,
                             RemoteEntryWriter& entries) const {
    // A single row locks its keys in order instead, so that upserts of one row do not deadlock.
    const bool should_prefetch =
        rows.size() > 1 && (node_.is_ignore || node_.on_duplicate != OnDuplicate::kFail);
    for (size_t row = 0; row < rows.size(); ++row) {
      if (should_prefetch && row % kPrefetchRowCount == 0) {
        TL_RETURN_IF_ERROR(PrefetchDuplicates(rows, row, entries));
      }
      TL_RETURN_IF_ERROR(frame.CountRow());
      TL_RETURN_IF_ERROR(
          writer.InsertRow(rows.GetRow(row), node_.on_duplicate, node_.proposed_row));
    }
    return entries.Finish();
  }

  // Reads the unique keys of the next rows in one call, and the rows that have them in another.
  Status PrefetchDuplicates(NewRows& rows, size_t begin, RemoteEntryWriter& entries) const {
    const size_t end = std::min(begin + kPrefetchRowCount, rows.size());
    const std::vector<IndexCodec>& codecs = table_.writer.codecs();
    entries.DiscardPrefetchedEntries();
    for (size_t row = begin; row < end; ++row) {
      for (const IndexCodec& codec : codecs) {
        if (!codec.HasUniqueKey(rows.GetValues(row))) continue;
        TL_RETURN_IF_ERROR(entries.AddToPrefetch(codec, rows.GetValues(row)));
      }
    }
    TL_RETURN_IF_ERROR(entries.Prefetch());
    if (node_.on_duplicate == OnDuplicate::kFail) return OkStatus();
    Row locator;
    for (size_t row = begin; row < end; ++row) {
      TL_ASSIGN_OR_RETURN(const IndexCodec* index,
                          table_.writer.FindDuplicate(rows.GetValues(row), {}, entries, &locator));
      if (index == nullptr || index->is_primary()) continue;
      TL_RETURN_IF_ERROR(entries.AddToPrefetch(codecs.front(), locator));
    }
    return entries.Prefetch();
  }

  Status WriteOnLeaves(NewRows& rows, Frame& frame, WriteCounts& counts) const {
    const IndexCodec& primary = table_.writer.codecs().front();
    PartitionArguments batch;
    size_t batch_size = 0;
    for (size_t index = 0; index < rows.size(); ++index) {
      const NewRow row = rows.GetRow(index);
      std::string& arguments = batch[primary.GetPartition(row.values, frame.partition_count())];
      batch_size -= arguments.size();
      ByteWriter writer(&arguments);
      writer.WriteVarint(row.number);
      writer.WriteBool(row.has_generated_value);
      TL_RETURN_IF_ERROR(CopyRow(&frame, SumHeapSizes(row.values), [&] {
        WriteValues(row.values, writer);
        return OkStatus();
      }));
      batch_size += arguments.size();
      const bool is_last = index + 1 == rows.size();
      if (!is_last && batch_size < kMaxLeafBatchSize) continue;
      TL_RETURN_IF_ERROR(
          CallWriteFragment(*leaf_call_, MakeTargets(batch), is_last, frame, counts));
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
  bool is_source_self_contained_ = false;
  std::vector<bool> is_generated_column_;
  // The hidden columns and checks of a running schema change can depend on a sequence value.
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
      graph.AddTarget(node.target.table, node.on_duplicate != OnDuplicate::kFail, catalog));
  return std::make_unique<InsertBody>(node, std::move(graph), *table, builder);
}

}  // namespace twinleaf::execution
