#include "execution/operators/spilled_groups.h"

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {

using expression::AggregateState;
using expression::DistinctAccumulator;

// An entry's key is the group's key, a tag, and for a distinct value its key. The tag is zero for
// the group's slots and other states, and otherwise one more than the index of the aggregate. An
// entry's value starts with the size of the group's key.
Status SpilledGroups::AddGroup(std::span<const AggregateState> states) {
  key_.clear();
  frame_.AppendKey(node_.keys, &key_);
  const size_t group_key_size = key_.size();
  ByteWriter writer(&value_);
  const auto start_entry = [&](size_t tag) {
    key_.resize(group_key_size);
    ByteWriter(&key_).WriteVarint(tag);
    value_.clear();
    writer.WriteVarint(group_key_size);
  };

  start_entry(0);
  frame_.WriteSlots(group_slots_, &value_);
  for (size_t i = 0; i < states.size(); ++i) {
    const expression::Aggregate& function = *node_.aggregates[i].function;
    if (function.GetDistinctAccumulator() == nullptr)
      WriteValue(function.ExportPartial(states[i]), writer);
  }
  TL_RETURN_IF_ERROR(sorter_.AddEntry(key_, value_));

  for (size_t i = 0; i < states.size(); ++i) {
    const DistinctAccumulator* distinct = node_.aggregates[i].function->GetDistinctAccumulator();
    if (distinct == nullptr) continue;
    TL_RETURN_IF_ERROR(distinct->VisitValues(states[i], frame_.evaluation(),
                                             [&](std::string_view key, const Value& value) {
                                               TL_RETURN_IF_ERROR(frame_.CountRow());
                                               start_entry(i + 1);
                                               key_.append(key);
                                               WriteValue(value, writer);
                                               return sorter_.AddEntry(key_, value_);
                                             }));
  }
  return OkStatus();
}

Status SpilledGroups::EmitGroups(ResultWriter write_results, RowConsumer consume) {
  const size_t width = node_.aggregates.size();
  // Both are empty between two groups. Each aggregate uses its element of only one.
  std::vector<AggregateState> states;
  std::vector<AggregateState> totals;
  MemoryCharge charge(frame_.memory());
  const auto emit_group = [&]() -> Status {
    TL_RETURN_IF_ERROR(write_results(states));
    for (size_t i = 0; i < width; ++i) {
      const auto& [slot, function] = node_.aggregates[i];
      if (const DistinctAccumulator* distinct = function->GetDistinctAccumulator()) {
        TL_ASSIGN_OR_RETURN(frame_[slot], distinct->FinishTotal(totals[i]));
      }
    }
    states.clear();
    totals.clear();
    return consume();
  };

  std::string group_key;
  std::string previous_key;
  Value value;
  TL_RETURN_IF_ERROR(
      sorter_.VisitEntries([&](std::string_view key, std::string_view entry) -> Status {
        ByteReader reader(entry);
        const size_t group_key_size = reader.ReadVarint();
        if (const size_t tag = ByteReader(key.substr(group_key_size)).ReadVarint(); tag != 0) {
          if (key == previous_key) return OkStatus();
          previous_key = key;
          ReadValue(reader, &value);
          node_.aggregates[tag - 1].function->GetDistinctAccumulator()->AddValue(value,
                                                                                 totals[tag - 1]);
          return OkStatus();
        }

        if (!states.empty() && key != group_key) TL_RETURN_IF_ERROR(emit_group());
        if (states.empty()) {
          group_key = key;
          states.resize(width);
          totals.resize(width);
          frame_.ReadSlots(group_slots_, reader);
        } else {
          for (size_t i = 0; i < group_slots_.size(); ++i) ReadValue(reader, &value);
        }
        size_t state_size = 0;
        for (size_t i = 0; i < width; ++i) {
          const expression::Aggregate& function = *node_.aggregates[i].function;
          if (function.GetDistinctAccumulator() != nullptr) continue;
          ReadValue(reader, &value);
          TL_RETURN_IF_ERROR(function.MergePartial(value, frame_.evaluation(), states[i]));
          state_size += states[i].GetHeapSize();
        }
        return charge.Resize(state_size);
      }));
  return states.empty() ? OkStatus() : emit_group();
}

Status SpilledDistinctRows::AddRow() {
  key_.clear();
  frame_.AppendKey(keys_, &key_);
  value_.clear();
  ByteWriter(&value_).WriteBigEndian(row_count_++);
  frame_.WriteSlots(slots_, &value_);
  return sorter_.AddEntry(key_, value_);
}

Status SpilledDistinctRows::EmitRows(RowConsumer consume) {
  RowSorter first_rows(frame_);
  std::optional<std::string> previous_key;
  TL_RETURN_IF_ERROR(sorter_.VisitEntries([&](std::string_view key, std::string_view value) {
    if (previous_key == key) return OkStatus();
    previous_key = key;
    return first_rows.AddEntry(value.substr(0, sizeof(row_count_)),
                               value.substr(sizeof(row_count_)));
  }));
  return first_rows.VisitEntries([&](std::string_view /*row_number*/, std::string_view row) {
    ByteReader reader(row);
    frame_.ReadSlots(slots_, reader);
    return consume();
  });
}

}  // namespace twinleaf::execution
