#include "execution/views/view_log_reader.h"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>

#include "execution/malformed_error.h"
#include "execution/views/view_log.h"
#include "types/row_encoding.h"

namespace twinleaf::execution {
namespace {

constexpr size_t kIncrementOverhead = 144;

Status MakeMalformedEntryError() { return MakeMalformedError("log entry of a materialized view"); }

void SubtractAmount(Int128 amount, Value& counter) {
  if (counter.kind() == ValueKind::kDecimal) {
    const Decimal number = counter.GetDecimal();
    counter.SetDecimal(number - Decimal(amount, number.scale()));
  } else if (counter.kind() == ValueKind::kInt || counter.kind() == ValueKind::kUint) {
    counter.SetScalar(counter.kind(), counter.GetUint() - static_cast<uint64_t>(amount));
  }
}

}  // namespace

std::array<KeyRange, 2> GetLogRanges(const catalog::MaterializedView& view,
                                     const ViewHeader& header) {
  const auto make_range = [&](ViewSection section, const std::string& first_key) {
    KeyRange range = MakePrefixRange(MakeViewPrefix(view, section));
    range.begin = std::max(range.begin, first_key);
    return range;
  };
  return {make_range(ViewSection::kLoadedRows, header.first_loaded_key),
          make_range(ViewSection::kChanges, header.first_change_key)};
}

ViewLogReader::ViewLogReader(const ViewHeader& header, ViewDelta& delta)
    : header_(header), delta_(delta), row_(delta.definition().view().input_column_ids.size()) {}

StatusOr<bool> ViewLogReader::ReadEntries(absl::FunctionRef<bool(std::string_view)> should_read) {
  for (const KeyRange& range : GetLogRanges(delta_.definition().view(), header_)) {
    cursor_ = delta_.partition().Scan(range, ScanDirection::kForward);
    while (cursor_->Next()) {
      if (!should_read(cursor_->key())) return false;
      TL_RETURN_IF_ERROR(VisitEntry(cursor_->value(), /*is_read=*/true));
    }
    TL_RETURN_IF_ERROR(cursor_->status());
  }
  cursor_ = nullptr;
  return true;
}

StatusOr<bool> ViewLogReader::ResolveIncrements(size_t max_memory_size) {
  if (cursor_ != nullptr) {
    // Most of a long log is about other rows, and this tells so faster than `increments_` does.
    absl::flat_hash_set<size_t> key_hashes;
    const absl::Hash<std::string_view> hash_key;
    for (const auto& entry : increments_) key_hashes.insert(hash_key(entry.first));
    for (bool has_entry = true; has_entry && !increments_.empty(); has_entry = cursor_->Next()) {
      ByteReader reader(cursor_->value());
      reader.ReadFixed<uint8_t>();
      if (!key_hashes.contains(hash_key(reader.ReadString()))) continue;
      if (GetMemorySize() > max_memory_size) return false;
      TL_RETURN_IF_ERROR(VisitEntry(cursor_->value(), /*is_read=*/false));
    }
    TL_RETURN_IF_ERROR(cursor_->status());
  }
  if (increments_.empty()) return true;
  const plan::ViewDefinition& definition = delta_.definition();
  const EntryDecoder decoder = MakeInputDecoder(*definition.table, definition.view());
  std::string value;
  for (const auto& [row_key, increments] : increments_) {
    if (GetMemorySize() > max_memory_size) return false;
    TL_ASSIGN_OR_RETURN(const bool exists, delta_.partition().Get(row_key, &value));
    if (!exists) return MakeMalformedEntryError();
    TL_RETURN_IF_ERROR(decoder.Decode(value, row_));
    TL_RETURN_IF_ERROR(ApplyIncrements(increments, row_));
  }
  return true;
}

Status ViewLogReader::VisitEntry(std::string_view entry, bool is_read) {
  ByteReader reader(entry);
  const auto flags = reader.ReadFixed<uint8_t>();
  const std::string_view row_key = reader.ReadString();
  if (!header_.CoversRow(row_key)) return OkStatus();
  auto increments = increments_.find(row_key);
  if (!is_read && increments == increments_.end()) return OkStatus();
  if (flags == 0) {
    if (increments == increments_.end()) {
      increments = increments_.try_emplace(std::string(row_key)).first;
      increment_memory_size_ += kIncrementOverhead + row_key.size();
    }
    return AddAmounts(reader, is_read, increments->second);
  }
  for (const uint8_t flag : {kHasOldRow, kHasNewRow}) {
    if ((flags & flag) == 0) continue;
    ReadValues(reader, row_);
    if (!reader.ok()) return MakeMalformedEntryError();
    if (flag == kHasOldRow && increments != increments_.end()) {
      TL_RETURN_IF_ERROR(ApplyIncrements(increments->second, row_));
      increment_memory_size_ -= kIncrementOverhead + row_key.size();
      increments_.erase(increments);
    }
    if (is_read) TL_RETURN_IF_ERROR(delta_.AddRow(row_, flag == kHasOldRow ? -1 : 1));
  }
  return OkStatus();
}

Status ViewLogReader::AddAmounts(ByteReader& reader, bool is_read,
                                 RowIncrements& increments) const {
  for (Value amount; !reader.empty();) {
    const size_t index = reader.ReadVarint();
    ReadValue(reader, &amount);
    if (index >= row_.size() || amount.kind() != ValueKind::kInt) return MakeMalformedEntryError();
    auto* amounts = std::ranges::find(increments, index, &Amounts::column_index);
    if (amounts == increments.end()) amounts = &increments.emplace_back(Amounts{index});
    (is_read ? amounts->read_amount : amounts->unread_amount) += amount.GetInt();
  }
  return reader.ok() ? OkStatus() : MakeMalformedEntryError();
}

Status ViewLogReader::ApplyIncrements(const RowIncrements& increments, RowView last_row) {
  earlier_row_.assign(last_row.begin(), last_row.end());
  for (const Amounts& amounts : increments) {
    SubtractAmount(amounts.unread_amount, earlier_row_[amounts.column_index]);
  }
  TL_RETURN_IF_ERROR(delta_.AddRow(earlier_row_, 1));
  for (const Amounts& amounts : increments) {
    SubtractAmount(amounts.read_amount, earlier_row_[amounts.column_index]);
  }
  return delta_.AddRow(earlier_row_, -1);
}

}  // namespace twinleaf::execution
