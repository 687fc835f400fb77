#include "types/time_zone.h"

#include <absl/time/civil_time.h>
#include <absl/time/time.h>
#include <re2/re2.h>

#include <filesystem>
#include <map>
#include <mutex>

#include "base/errors.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

absl::CivilSecond ToCivil(const DateTime& value) {
  return absl::CivilSecond(value.year, value.month, value.day, value.hour, value.minute,
                           value.second);
}

DateTime FromCivil(absl::CivilSecond civil, int microsecond) {
  return {static_cast<int>(civil.year()),
          civil.month(),
          civil.day(),
          civil.hour(),
          civil.minute(),
          civil.second(),
          microsecond};
}

std::optional<absl::TimeZone> LoadRules(const std::string& name) {
  static const RE2 offset_pattern(R"(([+-])(\d{1,2}):([0-5]?\d))");
  static const RE2 name_pattern(R"([A-Z][\w+-]{0,30}(/[\w+-]{1,30}){0,2})");
  char sign = 0;
  int hours = 0;
  int minutes = 0;
  if (RE2::FullMatch(name, offset_pattern, &sign, &hours, &minutes)) {
    minutes += hours * 60;
    if (minutes > (sign == '-' ? 14 * 60 - 1 : 14 * 60)) return std::nullopt;
    return absl::FixedTimeZone(minutes * (sign == '-' ? -60 : 60));
  }
  // Abseil treats a name as a path and caches failures, so it gets only names of existing files.
  std::error_code error;
  absl::TimeZone rules;
  if (RE2::FullMatch(name, name_pattern) &&
      std::filesystem::is_regular_file("/usr/share/zoneinfo/" + name, error) &&
      absl::LoadTimeZone(name, &rules)) {
    return rules;
  }
  return std::nullopt;
}

}  // namespace

struct TimeZone::Zone {
  std::string name;
  absl::TimeZone rules;
};

StatusOr<TimeZone> TimeZone::Find(std::string_view name) {
  const std::string lower_name = ToLowerAscii(name);
  TimeZone result;
  if (lower_name == "system" || lower_name == "utc" || lower_name == "+00:00") return result;

  static std::mutex mutex;
  static auto& zones = *new std::map<std::string, Zone, std::less<>>;
  const std::scoped_lock lock(mutex);
  auto entry = zones.find(name);
  if (entry == zones.end()) {
    const std::optional<absl::TimeZone> rules = LoadRules(std::string(name));
    if (!rules) {
      return MakeError(errors::kUnknownTimeZone, "Unknown or incorrect time zone: '{:.64}'", name);
    }
    entry = zones.emplace(name, Zone{std::string(name), *rules}).first;
  }
  result.zone_ = &entry->second;
  return result;
}

std::string_view TimeZone::GetName() const {
  return is_utc() ? std::string_view("+00:00") : zone_->name;
}

DateTime TimeZone::ConvertToLocal(const DateTime& utc) const {
  if (is_utc() || utc.HasZeroPart()) return utc;
  const absl::Time instant = absl::FromCivil(ToCivil(utc), absl::UTCTimeZone());
  return FromCivil(absl::ToCivilSecond(instant, zone_->rules), utc.microsecond);
}

DateTime TimeZone::ConvertToUtc(const DateTime& local) const {
  if (is_utc() || local.HasZeroPart()) return local;
  const absl::Time instant = absl::FromCivil(ToCivil(local), zone_->rules);
  return FromCivil(absl::ToCivilSecond(instant, absl::UTCTimeZone()), local.microsecond);
}

bool TimeZone::IsUnique(const DateTime& local) const {
  return is_utc() || zone_->rules.At(ToCivil(local)).kind == absl::TimeZone::TimeInfo::UNIQUE;
}

}  // namespace twinleaf
