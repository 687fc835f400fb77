#include "binlog/large_values.h"

#include <unicode/utf8.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/errors.h"
#include "binlog/column_encoding.h"
#include "binlog/json_encoding.h"
#include "io/fiber.h"
#include "types/latin1.h"

namespace twinleaf::binlog {
namespace {

using namespace std::chrono_literals;

constexpr size_t kPrefixSize = 16;
constexpr size_t kPlaceholderSize = kPrefixSize + sizeof(XXH128_hash_t);

bool HasBytes(const Value& value) {
  return value.kind() == ValueKind::kString || value.kind() == ValueKind::kJson;
}

}  // namespace

StatusOr<std::string> LargeValueStore::AddValue(const SpilledRange& bytes, Timestamp timestamp) {
  while (prefix_.size() < kPrefixSize)
    ByteWriter(&prefix_).WriteFixed<uint64_t>((*context_.resources.environment.random)());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_128bits_reset_withSeed(state.get(), ByteReader(prefix_).ReadFixed<uint64_t>());
  TL_RETURN_IF_ERROR(bytes.VisitPieces([&](std::string_view piece) {
    XXH3_128bits_update(state.get(), piece.data(), piece.size());
    return context_.check_interrupt();
  }));
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  std::string placeholder = prefix_;
  for (const uint64_t half : {hash.low64, hash.high64}) ByteWriter(&placeholder).WriteFixed(half);
  Entry& entry = entries_.try_emplace(placeholder, Entry{bytes}).first->second;
  entry.timestamp = std::max(entry.timestamp, timestamp);
  return placeholder;
}

StatusOr<SpilledRange> LargeValueStore::SpillBytes(std::string_view bytes) {
  const auto spilled = std::make_shared<spill::SpilledBytes>();
  TL_RETURN_IF_ERROR(spilled->Append(bytes, spiller_));
  return SpilledRange{spilled, 0, bytes.size()};
}

void LargeValueStore::ReleaseBefore(Timestamp timestamp) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.timestamp < timestamp; });
  conversions_.clear();
}

const SpilledRange& LargeValueStore::GetBytes(std::string_view placeholder) const {
  const auto entry = entries_.find(placeholder);
  TL_CHECK(entry != entries_.end());
  return entry->second.bytes;
}

bool LargeValueStore::IsPlaceholder(const Value& value) const {
  return !entries_.empty() && HasBytes(value) && value.GetString().size() == kPlaceholderSize &&
         entries_.contains(value.GetString());
}

Status LargeValueStore::ShortenValues(Row& row) {
  for (Value& value : row) {
    if (!HasBytes(value) || value.GetString().size() < kMinValueSize) continue;
    TL_ASSIGN_OR_RETURN(const SpilledRange bytes, SpillBytes(value.GetString()));
    TL_ASSIGN_OR_RETURN(const std::string placeholder, AddValue(bytes, /*timestamp=*/0));
    value =
        value.kind() == ValueKind::kJson ? Value::Json(placeholder) : Value::String(placeholder);
  }
  return OkStatus();
}

StatusOr<std::string> LargeValueStore::LoadValue(std::string_view placeholder) const {
  const SpilledRange& range = GetBytes(placeholder);
  std::string bytes;
  bytes.reserve(range.size);
  TL_RETURN_IF_ERROR(
      spill::SpilledBytes::Reader(range.bytes.get()).AppendRange(range.offset, range.size, &bytes));
  return bytes;
}

// A refusal would stop the log at this row for good. So a reader waits for its turn, and then takes
// what it needs.
Status LargeValueStore::ReserveMemory(size_t size, MemoryReservation& memory) const {
  const size_t total_size = memory.size() + size;
  const MonotonicTime deadline = context_.GetTime() + 10s;
  while (memory.size() == 0 && !memory.TryResize(std::min(size, GetMemoryBudget() * 2 / 3)) &&
         context_.GetTime() < deadline) {
    io::SleepFiber(10ms);
    TL_RETURN_IF_ERROR(context_.check_interrupt());
  }
  memory.ForceResize(total_size);
  return OkStatus();
}

Status LargeValueStore::RestoreValues(Row& row, MemoryReservation& memory) const {
  for (Value& value : row) {
    if (!IsPlaceholder(value)) continue;
    TL_RETURN_IF_ERROR(ReserveMemory(2 * GetBytes(value.GetString()).size, memory));
    TL_ASSIGN_OR_RETURN(const std::string bytes, LoadValue(value.GetString()));
    value.SetBytes(value.kind(), bytes);
  }
  return OkStatus();
}

StatusOr<SpilledRange> LargeValueStore::ConvertJson(std::string_view placeholder) {
  // The parser and each open container have a copy, and small numbers grow.
  constexpr size_t kMemoryFactor = 8;
  const io::Environment& environment = context_.resources.environment;
  MemoryReservation memory;
  TL_RETURN_IF_ERROR(ReserveMemory(kMemoryFactor * kJsonWindowSize, memory));
  StatusOr<SpilledRange> result =
      EncodeSpilledJson(GetBytes(placeholder), {environment, spiller_, context_.check_interrupt});
  if (!HasErrorCode(result.status(), errors::kUnsupported)) return result;
  memory.ForceResize(0);
  TL_RETURN_IF_ERROR(ReserveMemory(kMemoryFactor * GetBytes(placeholder).size, memory));
  TL_ASSIGN_OR_RETURN(std::string bytes, LoadValue(placeholder));
  io::RunOnWorker(*environment.workers, [&] {
    const Value document = Value::Json(std::exchange(bytes, {}));
    bytes = EncodeBinaryJson(document);
  });
  return SpillBytes(bytes);
}

StatusOr<SpilledRange> LargeValueStore::ConvertToLatin1(std::string_view placeholder) {
  const auto output = std::make_shared<spill::SpilledBytes>();
  std::string text;
  const auto convert_prefix = [&](size_t size) {
    std::string bytes;
    io::RunOnWorker(*context_.resources.environment.workers,
                    [&] { bytes = EncodeLatin1(std::string_view(text).substr(0, size)); });
    text.erase(0, size);
    return output->Append(bytes, spiller_);
  };
  TL_RETURN_IF_ERROR(GetBytes(placeholder).VisitPieces([&](std::string_view piece) {
    text.append(piece);
    // The last character can continue in the next piece.
    size_t size = text.size() - 1;
    while (size > 0 && U8_IS_TRAIL(text[size])) --size;
    TL_RETURN_IF_ERROR(convert_prefix(size));
    return context_.check_interrupt();
  }));
  TL_RETURN_IF_ERROR(convert_prefix(text.size()));
  return SpilledRange{output, 0, output->size()};
}

StatusOr<std::string> LargeValueStore::ConvertValue(std::string_view placeholder, bool is_json) {
  const std::pair key(std::string(placeholder), is_json);
  if (const auto known = conversions_.find(key); known != conversions_.end()) return known->second;
  TL_ASSIGN_OR_RETURN(const SpilledRange bytes,
                      is_json ? ConvertJson(placeholder) : ConvertToLatin1(placeholder));
  TL_ASSIGN_OR_RETURN(std::string result, AddValue(bytes, /*timestamp=*/0));
  return conversions_[key] = std::move(result);
}

Status LargeValueStore::WriteColumnValue(const Value& placeholder, const DataType& type,
                                         ByteWriter& writer) {
  std::string logged(placeholder.GetString());
  const bool is_json = type.id == TypeId::kJson;
  if (is_json || IsLatin1(type.collation)) {
    TL_ASSIGN_OR_RETURN(logged, ConvertValue(logged, is_json));
  }
  WriteLittleEndian(GetBytes(logged).size, is_json ? sizeof(uint32_t) : GetLengthFieldSize(type),
                    writer);
  writer.WriteRaw(logged);
  return OkStatus();
}

size_t LargeValueStore::FindPlaceholder(std::string_view text, size_t offset) const {
  return entries_.empty() ? std::string_view::npos : text.find(prefix_, offset);
}

uint64_t LargeValueStore::GetExpandedSize(std::string_view images) const {
  uint64_t size = images.size();
  for (size_t offset = 0; (offset = FindPlaceholder(images, offset)) != std::string_view::npos;
       offset += kPlaceholderSize) {
    size += GetBytes(images.substr(offset, kPlaceholderSize)).size - kPlaceholderSize;
  }
  return size;
}

Event LargeValueStore::ExpandEvent(Event event) const {
  for (size_t offset = 0; (offset = FindPlaceholder(event.body, offset)) != std::string::npos;) {
    event.spilled_parts.emplace_back(offset, GetBytes(event.body.substr(offset, kPlaceholderSize)));
    event.body.erase(offset, kPlaceholderSize);
  }
  return event;
}

}  // namespace twinleaf::binlog
