#include "execution/batch/cached_join.h"

#include <algorithm>
#include <deque>
#include <variant>
#include <vector>

#include "execution/batch/scan_batch.h"
#include "expression/batch/scalar_encoder.h"

namespace twinleaf::execution {
namespace {

// Above the capacity of a TupleCache, so that it can find out that it is useless.
constexpr size_t kMaxMatchCount = 32768;

}  // namespace

struct CachedJoin::Matches : OperatorState {
  struct Element {
    int64_t scalar = 0;
    uint8_t is_null = 0;
  };

  struct Column {
    explicit Column(expression::CacheBudget* budget)
        : encoder(budget, /*may_pad_decimals=*/false) {}

    expression::ScalarEncoder encoder;
    ScalarVector vector;
  };

  Matches(expression::CacheBudget* budget, size_t output_count) : numbers_by_key(budget) {
    while (columns.size() < output_count) columns.emplace_back(budget);
  }

  void Clear() {
    numbers_by_key.Clear();
    count = 0;
  }

  const access::PartitionAccess* partition = nullptr;
  expression::FailureBackoff backoff;
  std::vector<const ScalarVector*> keys;
  // The matches are numbered from 1. Zero means that the left row has no result.
  expression::TupleCache numbers_by_key;
  ScalarVector numbers;
  size_t count = 0;
  std::deque<Column> columns;
  std::vector<Element> elements;  // By match, then by column.
};

CachedJoin::CachedJoin(const plan::Join& node, OperatorBuilder& builder)
    : depends_on_partition_(builder.DependsOnPartition(node.right)) {
  is_cacheable_ = CollectSlots(*node.right) && AddInputs(node.condition);
  for (const plan::Slot slot : outputs_) std::erase(inputs_, slot);
  if (node.kind == plan::Join::Kind::kSemi || node.kind == plan::Join::Kind::kAnti)
    outputs_.clear();
}

bool CachedJoin::CollectSlots(const plan::Node& right) {
  if (const auto* filter = std::get_if<plan::Filter>(&right.operation))
    return AddInputs(filter->condition) && CollectSlots(*filter->input);
  if (const auto* limit = std::get_if<plan::Limit>(&right.operation)) {
    return AddInputs(limit->limit.count) && AddInputs(limit->limit.offset) &&
           limit->group_keys.empty() && CollectSlots(*limit->input);
  }
  if (const auto* table = std::get_if<plan::Materialize>(&right.operation)) {
    outputs_ = table->slots;
    return table->dependencies.empty() && !table->is_shared &&
           std::ranges::all_of(table->keys, [&](const auto& key) { return AddInputs(key.probe); });
  }
  const auto* scan = std::get_if<plan::Scan>(&right.operation);
  if (scan == nullptr || !scan->table->is_reference || scan->lock || scan->key_slot ||
      scan->previous_key || scan->last_key || scan->has_routed_intervals) {
    return false;
  }
  for (const plan::ColumnSlot& column : scan->columns) outputs_.push_back(column.slot);
  const auto add_range = [&](const plan::IndexRange& range) {
    return std::ranges::all_of(range.prefix,
                               [&](const auto& key) { return AddInputs(key.value); }) &&
           !range.lower && !range.upper && range.excluded.empty() && AddInputs(range.guard);
  };
  return AddInputs(scan->filter) && scan->alternatives.empty() &&
         std::ranges::all_of(scan->ranges, add_range);
}

bool CachedJoin::AddInputs(const plan::Expression& expression) {
  if (expression == nullptr) return true;
  VisitNodes(*expression, [&](const expression::Expression& node) {
    if (node.kind() == expression::ExpressionKind::kColumn &&
        std::ranges::find(inputs_, node.index()) == inputs_.end()) {
      inputs_.push_back(node.index());
    }
  });
  return expression::IsBatchable(*expression);
}

Status CachedJoin::RunBatches(Frame& frame, const Operator& left, RowJoiner join_row,
                              RowConsumer consume, BatchConsumer consume_batch) const {
  // The first row builds the hash table, whose diagnostics must not be discarded.
  bool has_joined_row = false;
  const auto consume_left_row = [&] {
    has_joined_row = true;
    return join_row(consume);
  };
  if (!is_cacheable_) return left.Run(frame, consume_left_row);
  return left.RunBatches(frame, consume_left_row, [&](ScanBatch* batch) {
    Matches& matches = batch->GetState<Matches>(this, batch->cache_budget(), outputs_.size());
    const auto join_batch = [&] { return JoinBatch(frame, join_row, matches, *batch); };
    return has_joined_row && matches.backoff.TryStep(join_batch) && batch->row_count() > 0
               ? consume_batch(batch)
               : OkStatus();
  });
}

bool CachedJoin::JoinBatch(Frame& frame, RowJoiner join_row, Matches& matches,
                           ScanBatch& batch) const {
  const size_t width = outputs_.size();
  const bool has_new_partition =
      depends_on_partition_ &&
      std::exchange(matches.partition, frame.partition()) != frame.partition();
  if (has_new_partition || matches.count > kMaxMatchCount) matches.Clear();
  if (matches.elements.size() < (matches.count + batch.row_count()) * width) {
    const size_t added_count = kMaxVectorSize * width;
    if (matches.count == 0 ||
        batch.cache_budget()->TryReserve(2 * added_count * sizeof(Matches::Element))) {
      matches.elements.resize(matches.elements.size() + added_count);
    } else {
      matches.Clear();
    }
  }
  const auto find_matches = [&] {
    return matches.numbers_by_key.MapTuples(
        matches.keys, batch.row_count(), matches.numbers, [&](size_t index) {
          return batch.LoadSlots(inputs_, index) && FindMatch(frame, join_row, matches, index);
        });
  };
  if (!batch.GetColumns(inputs_, &matches.keys) || !batch.RunSpeculatively(find_matches)) {
    matches.Clear();
    return false;
  }
  for (size_t column = 0; column < width && matches.count > 0; ++column) {
    ScalarVector& vector = matches.columns[column].vector;
    vector.format = matches.columns[column].encoder.format();
    for (size_t i = 0, row_count = batch.row_count(); i < row_count; ++i) {
      const size_t match = std::max<int64_t>(matches.numbers.scalars[i], 1) - 1;
      const Matches::Element element = matches.elements[match * width + column];
      vector.scalars[i] = element.scalar;
      vector.is_null[i] = element.is_null;
    }
    batch.AddComputedColumn(outputs_[column], vector);
  }
  batch.FilterRows(matches.numbers);
  return true;
}

bool CachedJoin::FindMatch(Frame& frame, RowJoiner join_row, Matches& matches, size_t index) const {
  int64_t& number = matches.numbers.scalars[index] = 0;
  const Status status = join_row([&] {
    if (number != 0) return StopRows();
    for (size_t i = 0; i < outputs_.size(); ++i) {
      auto& [encoder, vector] = matches.columns[i];
      if (!encoder.EncodeValue(frame[outputs_[i]], vector, 0)) return StopRows();
      matches.elements[matches.count * outputs_.size() + i] = {vector.scalars[0],
                                                               vector.is_null[0]};
    }
    number = static_cast<int64_t>(++matches.count);
    return OkStatus();
  });
  return status.ok();
}

}  // namespace twinleaf::execution
