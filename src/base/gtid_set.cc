#include "base/gtid_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"

namespace twinleaf {
namespace {

bool IsValidRange(uint64_t first, uint64_t last) {
  return first >= 1 && first <= last && last < INT64_MAX;
}

// The first and the last of the eight bytes that count the UUIDs of a binary form with tags.
constexpr uint64_t kTaggedFormatMask = 0xff000000000000ff;
constexpr uint64_t kTaggedFormat = 0x0100000000000001;

// Reads "UUID:1-5:7:tag:1".
bool ParseUuidRanges(absl::string_view text, GtidSet& set) {
  const std::vector<absl::string_view> fields = absl::StrSplit(text, ':');
  std::string digits(absl::StripAsciiWhitespace(fields[0]));
  std::erase(digits, '-');
  if (digits.size() != 2 * kUuidSize || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return false;
  }
  std::string uuid = absl::HexStringToBytes(digits);
  for (size_t i = 1; i < fields.size(); ++i) {
    if (const std::string tag = absl::AsciiStrToLower(absl::StripAsciiWhitespace(fields[i]));
        IsValidGtidTag(tag)) {
      uuid.erase(kUuidSize).append(tag);
      continue;
    }
    const std::vector<absl::string_view> bounds =
        absl::StrSplit(fields[i], absl::MaxSplits('-', 1));
    uint64_t first = 0;
    uint64_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        !IsValidRange(first, last)) {
      return false;
    }
    set.AddRange(uuid, first, last);
  }
  return true;
}

}  // namespace

std::string FormatUuid(std::string_view uuid) {
  std::string text = absl::BytesToHexString({uuid.data(), std::min(uuid.size(), kUuidSize)});
  for (const size_t offset : {20, 16, 12, 8}) text.insert(offset, 1, '-');
  return text;
}

bool IsValidGtidTag(std::string_view tag) {
  constexpr size_t kMaxTagSize = 32;
  return !tag.empty() && tag.size() <= kMaxTagSize && !absl::ascii_isdigit(tag[0]) &&
         tag.find_first_not_of("abcdefghijklmnopqrstuvwxyz_0123456789") == std::string_view::npos;
}

StatusOr<GtidSet> GtidSet::Parse(std::string_view text) {
  GtidSet set;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipWhitespace())) {
    if (ParseUuidRanges(part, set)) continue;
    return MakeError(errors::kMalformedGtidSet, "Malformed GTID set specification '{}'.",
                     text.substr(0, 200));
  }
  return set;
}

StatusOr<GtidSet> GtidSet::Decode(std::string_view bytes) {
  GtidSet set;
  ByteReader reader(bytes);
  auto uuid_count = reader.ReadFixed<uint64_t>();
  const bool has_tags = (uuid_count & kTaggedFormatMask) == kTaggedFormat;
  if (has_tags) uuid_count = (uuid_count & ~kTaggedFormatMask) >> 8;
  for (; uuid_count > 0 && reader.ok(); --uuid_count) {
    std::string uuid(reader.ReadRaw(kUuidSize));
    const std::string_view tag = reader.ReadRaw(has_tags ? reader.ReadFixed<uint8_t>() / 2 : 0);
    if (!tag.empty() && !IsValidGtidTag(tag)) reader.MarkFailed();
    uuid += tag;
    for (auto count = reader.ReadFixed<uint64_t>(); count > 0 && reader.ok(); --count) {
      const auto first = reader.ReadFixed<uint64_t>();
      const uint64_t last = reader.ReadFixed<uint64_t>() - 1;
      IsValidRange(first, last) ? set.AddRange(uuid, first, last) : reader.MarkFailed();
    }
  }
  if (reader.ok() && reader.empty()) return set;
  return MakeError(errors::kMalformedGtidSet, "The GTID set is malformed");
}

std::string GtidSet::Format() const {
  std::string text;
  std::string_view previous_uuid;
  for (const auto& [start, last] : ranges_) {
    const auto& [uuid, first] = start;
    if (previous_uuid.substr(0, kUuidSize) != uuid.substr(0, kUuidSize)) {
      text += (text.empty() ? "" : ",\n") + FormatUuid(uuid);
    }
    if (std::exchange(previous_uuid, uuid) != uuid && uuid.size() > kUuidSize) {
      text += ":" + uuid.substr(kUuidSize);
    }
    text += first == last ? fmt::format(":{}", first) : fmt::format(":{}-{}", first, last);
  }
  return text;
}

std::string GtidSet::Encode() const {
  std::map<std::string_view, std::vector<uint64_t>> bounds_by_uuid;
  for (const auto& [start, last] : ranges_) {
    std::vector<uint64_t>& bounds = bounds_by_uuid[start.first];
    bounds.insert(bounds.end(), {start.second, last + 1});
  }
  std::string bytes;
  ByteWriter writer(&bytes);
  const bool has_tags = HasTags();
  const uint64_t uuid_count = bounds_by_uuid.size();
  writer.WriteFixed<uint64_t>(has_tags ? uuid_count << 8 | kTaggedFormat : uuid_count);
  for (const auto& [uuid, bounds] : bounds_by_uuid) {
    writer.WriteRaw(uuid.substr(0, kUuidSize));
    if (has_tags) writer.WriteFixed<uint8_t>(2 * (uuid.size() - kUuidSize));
    writer.WriteRaw(uuid.substr(kUuidSize));
    writer.WriteFixed<uint64_t>(bounds.size() / 2);
    for (const uint64_t bound : bounds) writer.WriteFixed(bound);
  }
  return bytes;
}

void GtidSet::RemoveRange(const std::string& uuid, uint64_t first, uint64_t last) {
  for (auto next = ranges_.upper_bound({uuid, last}); next != ranges_.begin();) {
    const auto range = std::prev(next);
    if (range->first.first != uuid || range->second < first) return;
    if (range->second > last) ranges_[{uuid, last + 1}] = range->second;
    if (range->first.second < first) {
      range->second = first - 1;
      return;
    }
    next = ranges_.erase(range);
  }
}

void GtidSet::AddRange(const std::string& uuid, uint64_t first, uint64_t last) {
  if (last < first) return;
  for (auto next = ranges_.upper_bound({uuid, last + 1}); next != ranges_.begin();) {
    const auto range = std::prev(next);
    if (range->first.first != uuid || range->second + 1 < first) break;
    first = std::min(first, range->first.second);
    last = std::max(last, range->second);
    next = ranges_.erase(range);
  }
  ranges_[{uuid, first}] = last;
}

void GtidSet::AddSet(const GtidSet& other) {
  for (const auto& [start, last] : other.ranges_) AddRange(start.first, start.second, last);
}

void GtidSet::SubtractSet(const GtidSet& other) {
  for (const auto& [start, last] : other.ranges_) RemoveRange(start.first, start.second, last);
}

void GtidSet::RetainServersOf(const GtidSet& other) {
  const std::set<std::string> uuids = other.ListUuids();
  std::erase_if(ranges_, [&](const auto& range) {
    return !uuids.contains(range.first.first.substr(0, kUuidSize));
  });
}

std::set<std::string> GtidSet::ListUuids() const {
  std::set<std::string> uuids;
  for (const auto& [start, last] : ranges_) uuids.insert(start.first.substr(0, kUuidSize));
  return uuids;
}

bool GtidSet::HasTags() const {
  return std::ranges::any_of(
      ranges_, [](const auto& range) { return range.first.first.size() > kUuidSize; });
}

bool GtidSet::Contains(const std::string& uuid, uint64_t number) const {
  auto range = ranges_.upper_bound({uuid, number});
  if (range == ranges_.begin()) return false;
  --range;
  return range->first.first == uuid && range->second >= number;
}

uint64_t GtidSet::FindFirstMissingNumber(const std::string& uuid) const {
  const auto range = ranges_.find({uuid, 1});
  return range == ranges_.end() ? 1 : range->second + 1;
}

uint64_t GtidSet::GetLastNumber(const std::string& uuid) const {
  auto range = ranges_.upper_bound({uuid, UINT64_MAX});
  if (range == ranges_.begin()) return 0;
  --range;
  return range->first.first == uuid ? range->second : 0;
}

}  // namespace twinleaf
