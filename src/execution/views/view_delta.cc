#include "execution/views/view_delta.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "execution/evaluation_host.h"
#include "types/conversion.h"
#include "types/key_encoding.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

using expression::FunctionId;

// The bits of ViewGroup::failure_mask after those of the measures.
constexpr size_t kFilterBitIndex = plan::ViewDefinition::kMaxMeasureCount;
constexpr size_t kFirstKeyBitIndex = kFilterBitIndex + 1;
// The memory of a group, measure or value beyond its strings.
constexpr size_t kElementOverhead = 96;

// Returns the part of the key of a group or value by which the stored entries are ordered.
std::string_view GetOrderedPart(std::string_view key) {
  return key.substr(0, ViewDelta::kMaxOrderedKeySize);
}

std::string ShortenKey(std::string_view key) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(key.data()), key.size(), digest.data());
  return std::string(GetOrderedPart(key)).append(digest.begin(), digest.end());
}

// Values such as 'a' and 'A' have equal key parts. They must be counted separately, because a query
// can tell them apart, and must not return the one that no row has any more.
void AppendTieBreaker(const Value& value, std::string* key) {
  if (value.kind() != ValueKind::kString && value.kind() != ValueKind::kJson &&
      value.kind() != ValueKind::kDouble && value.kind() != ValueKind::kDecimal) {
    return;
  }
  ByteWriter writer(key);
  WriteValue(value, writer);
}

// A key has up to three weights for each character, and the value itself.
expression::StepCost EstimateKeyCost(const Value& value) {
  constexpr uint64_t kWorkPerByte = 2;
  constexpr size_t kMemoryPerByte = 4;
  return {value.GetHeapSize() * kWorkPerByte, value.GetHeapSize() * kMemoryPerByte};
}

void AddToSum(const Decimal& addend, Value& sum) {
  sum.SetDecimal(sum.is_null() ? addend : ConvertToDecimal(sum) + addend);
}

}  // namespace

ViewDelta::ViewDelta(const plan::ViewDefinition& definition, access::PartitionAccess& partition,
                     expression::EvaluationHost& host)
    : definition_(definition),
      partition_(partition),
      host_(host),
      group_prefix_(MakeViewPrefix(definition.view(), ViewSection::kGroups)),
      states_(definition.measures.size()) {
  evaluation_.host = this;
  evaluation_.time_zone = definition.view().time_zone;
  evaluation_.allow_zero_dates = definition.view().allows_zero_dates;
  evaluation_.allow_zero_date_parts = definition.view().allows_zero_date_parts;
}

Status ViewDelta::ReportWork(uint64_t work) {
  if (host_status_.ok()) host_status_ = host_.ReportWork(work);
  return host_status_;
}

Status ViewDelta::RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) {
  if (host_status_.ok()) host_status_ = host_.RunLongStep(memory_size, step);
  return host_status_;
}

ViewGroup ViewDelta::MakeEmptyGroup() const {
  return {.sample_row = Row(definition_.view().input_column_ids.size()),
          .measures = std::vector<ViewGroup::Measure>(states_.size())};
}

Status ViewDelta::RecordFailure(Status status, size_t bit_index) {
  TL_RETURN_IF_ERROR(host_status_);
  // Any other error depends only on the row, so it recurs when the row is removed.
  if (status.ok() || HasErrorCode(status, errors::kOutOfMemory)) return status;
  failure_mask_ |= uint64_t{1} << bit_index;
  return OkStatus();
}

Status ViewDelta::AppendKey(const expression::Expression& key, RowView row) {
  Value value;
  Status status = key.Evaluate(row, evaluation_, &value);
  if (!status.ok()) value.SetNull();
  TL_RETURN_IF_ERROR(RunStep(this, EstimateKeyCost(value), [&] {
    AppendKeyPart(value, key.type(), SortOrder::kAscending, &key_);
  }));
  // An enclosing expression sees the digits of a quotient that Evaluate() has rounded off.
  AppendTieBreaker(
      value.kind() == ValueKind::kDecimal ? key.Compute(row, evaluation_, value) : value,
      &key_suffix_);
  return status;
}

StatusOr<bool> ViewDelta::EvaluateRow(RowView row) {
  failure_mask_ = 0;
  if (definition_.filter != nullptr) {
    const StatusOr<bool> is_selected = definition_.filter->EvaluateCondition(row, evaluation_);
    if (!is_selected.value_or(true)) return false;
    TL_RETURN_IF_ERROR(RecordFailure(is_selected.status(), kFilterBitIndex));
  }
  key_ = group_prefix_;
  key_suffix_.clear();
  for (size_t i = 0; i < definition_.keys.size(); ++i) {
    TL_RETURN_IF_ERROR(RecordFailure(AppendKey(*definition_.keys[i], row), kFirstKeyBitIndex + i));
  }
  for (size_t i = 0; i < states_.size(); ++i) {
    states_[i] = {};
    TL_RETURN_IF_ERROR(
        RecordFailure(definition_.measures[i]->Add(row, evaluation_, states_[i]), i));
  }
  ByteWriter writer(&key_);
  writer.WriteString(key_suffix_);
  writer.WriteVarint(failure_mask_);
  return true;
}

Status ViewDelta::ResolveLongGroupKey() {
  std::string other_key;
  TL_RETURN_IF_ERROR(RunStep(this, {key_.size(), 0}, [&] { other_key = ShortenKey(key_); }));
  if (shortens_new_keys_) key_.swap(other_key);
  if (groups_.contains(key_)) return OkStatus();
  // A group keeps the form of key under which it was first stored.
  std::string group;
  TL_ASSIGN_OR_RETURN(const bool has_other_key, partition_.Get(other_key, &group));
  if (has_other_key) key_.swap(other_key);
  return OkStatus();
}

Status ViewDelta::AddRow(RowView row, int sign) {
  constexpr size_t kCopiedBytesPerWorkUnit = 16;
  size_t row_size = 0;
  for (const Value& value : row) row_size += sizeof(Value) + value.GetHeapSize();
  evaluation_.CountWork(row_size / kCopiedBytesPerWorkUnit);
  TL_RETURN_IF_ERROR(host_status_);
  TL_ASSIGN_OR_RETURN(const bool is_selected, EvaluateRow(row));
  TL_RETURN_IF_ERROR(host_status_);
  if (!is_selected) return OkStatus();
  if (key_.size() > kMaxOrderedKeySize) TL_RETURN_IF_ERROR(ResolveLongGroupKey());
  const auto [entry, is_new] = groups_.try_emplace(key_);
  GroupDelta& delta = entry->second;
  if (is_new) {
    delta.totals = {0, failure_mask_, Row(row.begin(), row.end()),
                    std::vector<ViewGroup::Measure>(states_.size())};
    delta.values.resize(states_.size());
    memory_size_ += key_.size() + (2 + states_.size()) * kElementOverhead + row_size;
    if (reads_stored_groups_) {
      TL_ASSIGN_OR_RETURN(const bool exists, partition_.Get(key_, &delta.stored_group));
      if (!exists) delta.stored_group.clear();
      stored_size_ += delta.stored_group.size();
    }
  }
  delta.totals.row_count += sign;
  for (size_t i = 0; i < states_.size(); ++i) {
    if (states_[i].count == 0) continue;
    ViewGroup::Measure& measure = delta.totals.measures[i];
    measure.count += sign;
    const FunctionId function = definition_.measures[i]->call().function;
    if (function == FunctionId::kSum) {
      const Decimal number = ConvertToDecimal(states_[i].value);
      AddToSum(sign > 0 ? number : -number, measure.value);
    } else if (function == FunctionId::kMin) {
      TL_RETURN_IF_ERROR(AddValue(i, states_[i].value, sign, delta.values[i]));
    }
  }
  return OkStatus();
}

Status ViewDelta::AddValue(size_t measure_index, const Value& value, int sign,
                           ValueDeltas& values) {
  std::string key;
  TL_RETURN_IF_ERROR(
      RunStep(this, EstimateKeyCost(value), [&] { key = EncodeValueKey(measure_index, value); }));
  const auto [entry, is_new] = values.try_emplace(std::move(key));
  ValueDelta& delta = entry->second;
  if (is_new) delta.value = value;
  const size_t size = kElementOverhead + entry->first.size() + delta.value.GetHeapSize();
  if (is_new) memory_size_ += size;
  delta.count += sign;
  if (delta.count != 0) return OkStatus();
  memory_size_ -= size;
  values.erase(entry);
  return OkStatus();
}

std::string ViewDelta::EncodeValueKey(size_t measure_index, const Value& value) const {
  std::string key;
  AppendKeyPart(value, definition_.measures[measure_index]->type(), SortOrder::kAscending, &key);
  AppendTieBreaker(value, &key);
  return key;
}

std::string ViewDelta::MakeValuePrefix(std::string_view group_key, size_t measure_index) const {
  return MakeViewPrefix(definition_.view(), ViewSection::kValueCounts)
      .append(group_key.substr(group_prefix_.size()))
      .append(1, static_cast<char>(measure_index));
}

Status ViewDelta::MakeInconsistencyError() const {
  return MakeError(
      errors::kCorruption,
      "Materialized view '{}' has a negative count in partition {}; drop it and create it again",
      definition_.view().name, partition_.GetPartitionId());
}

Status ViewDelta::ApplyDelta(std::string_view key, const GroupDelta& delta,
                             ViewGroup& group) const {
  if (group.row_count == 0) {
    group.sample_row = delta.totals.sample_row;
    group.failure_mask = delta.totals.failure_mask;
  }
  group.row_count += delta.totals.row_count;
  if (group.row_count < 0) return MakeInconsistencyError();
  for (size_t i = 0; i < group.measures.size() && group.row_count > 0; ++i) {
    ViewGroup::Measure& measure = group.measures[i];
    const ViewGroup::Measure& change = delta.totals.measures[i];
    measure.count += change.count;
    if (!change.value.is_null()) AddToSum(change.value.GetDecimal(), measure.value);
    const ValueDeltas& values = delta.values[i];
    if (values.empty()) continue;
    TL_RETURN_IF_ERROR(UpdateExtremum(key, i, values, ScanDirection::kForward, measure.value));
    TL_RETURN_IF_ERROR(UpdateExtremum(key, i, values, ScanDirection::kBackward, measure.maximum));
  }
  return OkStatus();
}

Status ViewDelta::UpdateExtremum(std::string_view key, size_t measure_index,
                                 const ValueDeltas& values, ScanDirection direction,
                                 Value& extremum) const {
  const bool is_minimum = direction == ScanDirection::kForward;
  const auto get_change = [&](std::string_view value_key) {
    const auto entry = values.find(value_key);
    return entry == values.end() ? 0 : entry->second.count;
  };
  std::string best_key;
  TL_RETURN_IF_ERROR(RunStep(&host_, EstimateKeyCost(extremum),
                             [&] { best_key = EncodeValueKey(measure_index, extremum); }));
  const auto add_candidate = [&](const std::string& value_key, const Value& value) {
    if (!extremum.is_null() && (value_key < best_key) != is_minimum) return;
    best_key = value_key;
    extremum = value;
  };
  if (get_change(best_key) < 0) {
    const std::string prefix = MakeValuePrefix(key, measure_index);
    // It starts at the old extremum, because many deleted entries can lie beyond that.
    const std::string start_key = prefix + std::string(GetOrderedPart(best_key));
    const std::unique_ptr<Cursor> cursor =
        partition_.Scan(is_minimum ? KeyRange{start_key, GetPrefixSuccessor(prefix)}
                                   : KeyRange{prefix, GetPrefixSuccessor(start_key)},
                        direction);
    extremum.SetNull();
    Value value;
    // All long values with the same ordered part are compared.
    while ((extremum.is_null() || best_key.size() > kMaxOrderedKeySize) && cursor->Next()) {
      std::string value_key(cursor->key().substr(prefix.size()));
      if (!extremum.is_null() && GetOrderedPart(value_key) != GetOrderedPart(best_key)) break;
      ByteReader reader(cursor->value());
      const auto count = static_cast<int64_t>(reader.ReadVarint());
      ReadValue(reader, &value);
      if (value_key.size() > kMaxOrderedKeySize) {
        TL_RETURN_IF_ERROR(RunStep(&host_, EstimateKeyCost(value),
                                   [&] { value_key = EncodeValueKey(measure_index, value); }));
      }
      if (count > -get_change(value_key)) add_candidate(value_key, value);
    }
    TL_RETURN_IF_ERROR(cursor->status());
  }
  for (const auto& [value_key, delta] : values) {
    if (delta.count > 0) add_candidate(value_key, delta.value);
  }
  return OkStatus();
}

Status ViewDelta::VisitGroups(const KeyRange& range, GroupVisitor visit) const {
  auto delta = groups_.lower_bound(range.begin);
  const auto end = groups_.lower_bound(range.end);
  const std::unique_ptr<Cursor> cursor = partition_.Scan(range, ScanDirection::kForward);
  ViewGroup group = MakeEmptyGroup();
  for (bool has_entry = cursor->Next(); cursor->status().ok() && (has_entry || delta != end);) {
    const bool is_stored = has_entry && (delta == end || cursor->key() <= delta->first);
    if (is_stored) {
      TL_RETURN_IF_ERROR(group.Decode(cursor->value()));
    } else {
      group = MakeEmptyGroup();
    }
    if (!is_stored || (delta != end && cursor->key() == delta->first)) {
      TL_RETURN_IF_ERROR(ApplyDelta(delta->first, delta->second, group));
      ++delta;
    }
    if (group.row_count > 0) TL_RETURN_IF_ERROR(visit(group));
    if (is_stored) has_entry = cursor->Next();
  }
  return cursor->status();
}

Status ViewDelta::VisitWrites(WriteVisitor visit) const {
  TL_CHECK(reads_stored_groups_);
  for (const auto& [key, delta] : groups_) {
    ViewGroup group = MakeEmptyGroup();
    if (!delta.stored_group.empty()) TL_RETURN_IF_ERROR(group.Decode(delta.stored_group));
    TL_RETURN_IF_ERROR(ApplyDelta(key, delta, group));
    const std::string value = group.row_count == 0 ? "" : group.Encode();
    if (value != delta.stored_group) TL_RETURN_IF_ERROR(visit(key, value));
    for (size_t i = 0; i < delta.values.size(); ++i) {
      if (delta.values[i].empty()) continue;
      TL_RETURN_IF_ERROR(VisitValueWrites(MakeValuePrefix(key, i), delta.values[i], visit));
    }
  }
  return OkStatus();
}

Status ViewDelta::VisitValueWrites(const std::string& prefix, const ValueDeltas& values,
                                   WriteVisitor visit) const {
  std::string key;
  std::string bytes;
  for (const auto& [value_key, delta] : values) {
    key.assign(prefix).append(value_key);
    TL_ASSIGN_OR_RETURN(bool exists, partition_.Get(key, &bytes));
    // A long value keeps the form of key under which it was first stored.
    if (!exists && value_key.size() > kMaxOrderedKeySize) {
      std::string short_key = prefix + ShortenKey(value_key);
      TL_ASSIGN_OR_RETURN(exists, partition_.Get(short_key, &bytes));
      if (exists || shortens_new_keys_) key = std::move(short_key);
    }
    const int64_t count =
        delta.count + (exists ? static_cast<int64_t>(ByteReader(bytes).ReadVarint()) : 0);
    if (count < 0) return MakeInconsistencyError();
    bytes.clear();
    if (count > 0) {
      ByteWriter writer(&bytes);
      writer.WriteVarint(count);
      WriteValue(delta.value, writer);
    }
    TL_RETURN_IF_ERROR(visit(key, bytes));
  }
  return OkStatus();
}

}  // namespace twinleaf::execution
