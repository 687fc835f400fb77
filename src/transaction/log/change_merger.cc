#include "transaction/log/change_merger.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "storage/write_batch.h"
#include "transaction/participant/escrow/increments.h"

namespace twinleaf::transaction {

using storage::Mutation;

size_t ChangeMerger::BufferedChange::EstimateSize() const {
  constexpr size_t kTypicalCounterSize = 1024;
  return sizeof(*this) + sizeof(Order) + change.batches.GetMemorySize() +
         counters.size() * kTypicalCounterSize;
}

ChangeMerger::ChangeMerger(std::span<const PartitionId> partitions, Timestamp start_timestamp,
                           access::FieldCodec field_codec, spill::ChunkSpiller* spiller)
    : start_timestamp_(start_timestamp), field_codec_(field_codec), spiller_(spiller) {
  TL_CHECK(!partitions.empty());
  for (const PartitionId id : partitions) {
    logs_.emplace(id, PartitionLog{ChangeDecoder(start_timestamp)});
    closed_timestamps_.insert(start_timestamp);
  }
}

Timestamp ChangeMerger::GetClosedTimestamp(PartitionId partition) const {
  return std::max(start_timestamp_, logs_.at(partition).decoder.closed_timestamp());
}

StatusOr<std::optional<Record>> ChangeMerger::DecodeChange(ChangeDecoder& decoder,
                                                           std::string_view payload) {
  const size_t old_part_size = decoder.GetPartSize();
  StatusOr<std::optional<Record>> change = decoder.AddRecord(payload);
  if (ShouldSpill()) TL_RETURN_IF_ERROR(decoder.SpillParts(*spiller_));
  buffered_size_ = buffered_size_ - old_part_size + decoder.GetPartSize();
  return change;
}

Status ChangeMerger::AddRecord(PartitionId partition, std::string_view payload) {
  ChangeDecoder& decoder = logs_.at(partition).decoder;
  const Timestamp old_closed_timestamp = std::max(start_timestamp_, decoder.closed_timestamp());
  TL_ASSIGN_OR_RETURN(const std::optional<Record> record, DecodeChange(decoder, payload));
  if (record) return AddChange(partition, *record);
  if (decoder.closed_timestamp() < start_timestamp_) {
    return AddEarlierIncrements(partition, payload);
  }
  if (decoder.closed_timestamp() > old_closed_timestamp) {
    closed_timestamps_.erase(closed_timestamps_.find(old_closed_timestamp));
    closed_timestamps_.insert(decoder.closed_timestamp());
  }
  return OkStatus();
}

std::vector<ChangeMerger::CounterChange> ChangeMerger::DecodeCounters(const Record& record,
                                                                      const Order& order) {
  std::vector<CounterChange> counters;
  storage::VisitMutations(record.counter_rows, [&](const Mutation& row) {
    auto counter = std::ranges::find(counters, row.key, &CounterChange::key);
    if (counter == counters.end())
      counter = counters.insert(counter, {order, std::string(row.key)});
    counter->value = row.value;
  });
  storage::VisitMutations(record.increments, [&](const Mutation& operand) {
    const auto counter = std::ranges::find(counters, operand.key, &CounterChange::key);
    if (counter == counters.end()) return;
    const access::Increment increment = DecodeOperand(operand.value);
    counter->amounts_by_field.emplace_back(increment.field, increment.amount);
  });
  return counters;
}

void ChangeMerger::AddAmounts(const CounterChange& counter, int sign, std::string* row) const {
  for (const auto& [field, amount] : counter.amounts_by_field) {
    // In two halves, because the lowest amount has no negation.
    field_codec_.add_to_field(field, sign * (amount / 2), row);
    field_codec_.add_to_field(field, sign * (amount - amount / 2), row);
  }
}

size_t ChangeMerger::ReorderCounter(const std::deque<CounterChange*>& queue,
                                    CounterChange& counter) const {
  size_t index = queue.size();
  for (; index > 0 && queue[index - 1]->order > counter.order; --index) {
    AddAmounts(*queue[index - 1], -1, &counter.value);
    AddAmounts(counter, 1, &queue[index - 1]->value);
  }
  return index;
}

Status ChangeMerger::AddEarlierIncrements(PartitionId partition, std::string_view payload) {
  const auto& queues = logs_.at(partition).counters;
  if (queues.empty()) return OkStatus();
  TL_ASSIGN_OR_RETURN(const Record record, DecodeRecord(payload));
  for (CounterChange& counter : DecodeCounters(record, {})) {
    const auto queue = queues.find(counter.key);
    if (queue != queues.end()) ReorderCounter(queue->second, counter);
  }
  return OkStatus();
}

Status ChangeMerger::AddChange(PartitionId partition, const Record& record) {
  const Order order{record.timestamp, record.transaction, partition};
  std::unique_ptr<BufferedChange>& buffered = changes_[order];
  if (buffered != nullptr) {
    return MakeError(errors::kCorruption,
                     "partition {} has logged the change at timestamp {} twice", partition,
                     record.timestamp);
  }
  buffered = std::make_unique<BufferedChange>(
      BufferedChange{ProvesCommit(record.type) ? RecordType::kCommit : record.type,
                     {partition, record.tables, logs_.at(partition).decoder.TakeRows(record)},
                     DecodeCounters(record, order)});
  for (CounterChange& counter : buffered->counters) {
    std::deque<CounterChange*>& queue = logs_.at(partition).counters[counter.key];
    queue.insert(queue.begin() + ReorderCounter(queue, counter), &counter);
  }
  // The addresses of smaller batches in a file would save little memory.
  constexpr size_t kMinSpilledSize = 512;
  if (ShouldSpill() && buffered->change.batches.GetMemorySize() >= kMinSpilledSize) {
    TL_RETURN_IF_ERROR(buffered->change.batches.Spill(*spiller_));
  }
  buffered_size_ += buffered->EstimateSize();
  max_change_timestamp_ = std::max(max_change_timestamp_, record.timestamp);
  return OkStatus();
}

PartitionChange ChangeMerger::ReleaseChange(BufferedChange& buffered) {
  buffered_size_ -= buffered.EstimateSize();
  PartitionChange& change = buffered.change;
  for (CounterChange& counter : buffered.counters) {
    auto& queues = logs_.at(change.partition).counters;
    const auto queue = queues.find(counter.key);
    queue->second.pop_front();
    if (queue->second.empty()) queues.erase(queue);
    AppendMutation(Mutation{Mutation::Kind::kPut, counter.key, counter.value},
                   &change.batches.rows.last_chunk());
    AddAmounts(counter, -1, &counter.value);
    AppendMutation(Mutation{Mutation::Kind::kPut, counter.key, counter.value},
                   &change.batches.before_images.last_chunk());
  }
  return std::move(change);
}

std::optional<MergedChange> ChangeMerger::TakeChange(Timestamp max_timestamp) {
  if (changes_.empty()) return std::nullopt;
  auto entry = changes_.begin();
  MergedChange merged{entry->second->type, std::get<0>(entry->first), std::get<1>(entry->first)};
  if (merged.timestamp > std::min(closed_timestamp(), max_timestamp)) return std::nullopt;
  do {
    merged.partitions.push_back(ReleaseChange(*entry->second));
    entry = changes_.erase(entry);
  } while (merged.type == RecordType::kCommit && entry != changes_.end() &&
           std::get<0>(entry->first) == merged.timestamp &&
           std::get<1>(entry->first) == merged.transaction);
  return merged;
}

}  // namespace twinleaf::transaction
