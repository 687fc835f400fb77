#include "types/time_zone.h"

#include <absl/time/civil_time.h>
#include <absl/time/time.h>
#include <re2/re2.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

#include "base/errors.h"
#include "types/utf8.h"

namespace twinleaf {
namespace {

constexpr char kZoneDirectory[] = "/usr/share/zoneinfo";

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

// Returns the relative path of the file of the zone `lower_name`, as the time zone database spells
// it.
StatusOr<std::optional<std::filesystem::path>> FindZoneFile(const std::string& lower_name) {
  const std::filesystem::path root = kZoneDirectory;
  std::filesystem::path path;
  std::error_code error;
  // The caller holds the mutex of the zones. An unknown name in each row must not list directories.
  static auto& directories =
      *new std::map<std::filesystem::path, std::map<std::string, std::string>>;
  for (const std::filesystem::path& component : std::filesystem::path(lower_name)) {
    const auto [directory, is_new] = directories.try_emplace(path);
    std::map<std::string, std::string>& names = directory->second;
    if (is_new) {
      for (std::filesystem::directory_iterator entry(root / path, error); entry != end(entry);
           entry.increment(error)) {
        names.emplace(ToLowerAscii(entry->path().filename().string()), entry->path().filename());
      }
    }
    const auto found = names.find(component);
    if (found == names.end()) {
      if (error) directories.erase(directory);
      if (!error || error.value() == ENOENT || error.value() == ENOTDIR) return std::nullopt;
      return MakeSystemError(error.value(), "cannot list the time zones");
    }
    path /= found->second;
  }
  return std::filesystem::is_regular_file(root / path, error) ? std::optional(path) : std::nullopt;
}

// Abseil caches a failure under the name that it got. So it gets only files that could just be
// read, and after a failure another spelling of their paths.
StatusOr<std::optional<absl::TimeZone>> LoadZoneFile(const std::filesystem::path& path) {
  static size_t separator_count = 1;  // The caller holds the mutex of the zones.
  const std::string name = kZoneDirectory + std::string(separator_count, '/') + path.string();
  std::string magic(4, '\0');
  if (!std::ifstream(name).read(magic.data(), std::ssize(magic))) {
    return MakeSystemError(errno, "cannot read " + name);
  }
  if (magic != "TZif") return std::nullopt;
  absl::TimeZone rules;
  errno = 0;
  if (absl::LoadTimeZone(name, &rules)) return rules;
  // Abseil also refuses the zones with leap seconds.
  if (errno != EMFILE && errno != ENFILE && errno != ENOMEM && errno != EIO) return std::nullopt;
  ++separator_count;
  return MakeSystemError(errno, "cannot read " + name);
}

// `name` is in lower case. Returns nothing if there is no such zone.
StatusOr<std::optional<absl::TimeZone>> LoadRules(const std::string& name) {
  static const RE2 offset_pattern(R"(([+-])(\d{1,2}):([0-5]?\d))");
  static const RE2 name_pattern(R"([a-z][\w+-]{0,30}(/[\w+-]{1,30}){0,2})");
  char sign = 0;
  int hours = 0;
  int minutes = 0;
  if (RE2::FullMatch(name, offset_pattern, &sign, &hours, &minutes)) {
    minutes += hours * 60;
    if (minutes > (sign == '-' ? 14 * 60 - 1 : 14 * 60)) return std::nullopt;
    return absl::FixedTimeZone(minutes * (sign == '-' ? -60 : 60));
  }
  // The link "localtime" would differ between nodes.
  if (!RE2::FullMatch(name, name_pattern) || name == "localtime") return std::nullopt;
  TL_ASSIGN_OR_RETURN(const std::optional<std::filesystem::path> path, FindZoneFile(name));
  if (!path) return std::nullopt;
  return LoadZoneFile(*path);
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
  auto entry = zones.find(lower_name);
  if (entry == zones.end()) {
    TL_ASSIGN_OR_RETURN(const std::optional<absl::TimeZone> rules, LoadRules(lower_name));
    if (!rules) {
      return MakeError(errors::kUnknownTimeZone, "Unknown or incorrect time zone: '{:.64}'", name);
    }
    entry = zones.emplace(lower_name, Zone{std::string(name), *rules}).first;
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

DateTime TimeZone::ConvertToLatestUtc(const DateTime& local) const {
  if (is_utc() || local.HasZeroPart()) return local;
  const absl::Time instant = zone_->rules.At(ToCivil(local)).post;
  return FromCivil(absl::ToCivilSecond(instant, absl::UTCTimeZone()), local.microsecond);
}

bool TimeZone::IsUnique(const DateTime& local) const {
  return is_utc() || zone_->rules.At(ToCivil(local)).kind == absl::TimeZone::TimeInfo::UNIQUE;
}

}  // namespace twinleaf
