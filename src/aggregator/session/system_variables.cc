#include "aggregator/session/system_variables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/errors.h"
#include "types/format.h"

namespace twinleaf::aggregator {
namespace {

using enum VariableDefinition::Type;

constexpr uint64_t kMaxTimeoutSeconds = 365 * 24 * 3600;

// In the order in which MySQL prints them.
constexpr std::string_view kSupportedModes[] = {"PIPES_AS_CONCAT",
                                                "ANSI_QUOTES",
                                                "IGNORE_SPACE",
                                                "ONLY_FULL_GROUP_BY",
                                                "NO_UNSIGNED_SUBTRACTION",
                                                "NO_DIR_IN_CREATE",
                                                "NO_AUTO_VALUE_ON_ZERO",
                                                "NO_BACKSLASH_ESCAPES",
                                                "STRICT_TRANS_TABLES",
                                                "STRICT_ALL_TABLES",
                                                "NO_ZERO_IN_DATE",
                                                "NO_ZERO_DATE",
                                                "ERROR_FOR_DIVISION_BY_ZERO",
                                                "TRADITIONAL",
                                                "NO_ENGINE_SUBSTITUTION"};

std::string GetUpperCase(const Value& value) {
  return absl::AsciiStrToUpper(std::string(value.GetString()));
}

Status SetSqlMode(Value* value, SessionSettings* settings) {
  std::set<std::string> modes = absl::StrSplit(GetUpperCase(*value), ',', absl::SkipWhitespace());
  if (modes.contains("TRADITIONAL")) {
    modes.insert({"STRICT_TRANS_TABLES", "STRICT_ALL_TABLES", "NO_ZERO_IN_DATE", "NO_ZERO_DATE",
                  "ERROR_FOR_DIVISION_BY_ZERO", "NO_ENGINE_SUBSTITUTION"});
  }
  settings->dialect = {.ansi_quotes = modes.contains("ANSI_QUOTES"),
                       .no_backslash_escapes = modes.contains("NO_BACKSLASH_ESCAPES"),
                       .pipes_as_concat = modes.contains("PIPES_AS_CONCAT")};
  settings->plan.only_full_group_by = modes.contains("ONLY_FULL_GROUP_BY");
  settings->plan.has_signed_subtraction = modes.contains("NO_UNSIGNED_SUBTRACTION");
  settings->plan.is_strict =
      modes.contains("STRICT_TRANS_TABLES") || modes.contains("STRICT_ALL_TABLES");
  settings->allows_zero_dates = !modes.contains("NO_ZERO_DATE");
  settings->allows_zero_date_parts = !modes.contains("NO_ZERO_IN_DATE");
  settings->allows_division_by_zero = !modes.contains("ERROR_FOR_DIVISION_BY_ZERO");
  settings->generates_id_for_zero = !modes.contains("NO_AUTO_VALUE_ON_ZERO");
  std::vector<std::string_view> ordered_modes;
  for (const std::string_view mode : kSupportedModes) {
    if (modes.erase(std::string(mode)) > 0) ordered_modes.push_back(mode);
  }
  if (!modes.empty()) return MakeUnsupportedError(fmt::format("sql_mode {}", *modes.begin()));
  value->SetString(fmt::to_string(fmt::join(ordered_modes, ",")));
  return OkStatus();
}

Status SetIsolation(Value* value, SessionSettings* settings) {
  const std::string level = GetUpperCase(*value);
  if (level == "READ-UNCOMMITTED" || level == "READ-COMMITTED") {
    settings->isolation = access::Isolation::kReadCommitted;
  } else if (level == "REPEATABLE-READ") {
    settings->isolation = access::Isolation::kRepeatableRead;
  } else if (level == "SERIALIZABLE") {
    settings->isolation = access::Isolation::kSerializable;
  } else {
    return MakeError(errors::kWrongVariableValue,
                     "Variable 'transaction_isolation' can't be set to the value of '{}'", level);
  }
  settings->has_assigned_isolation = true;
  value->SetString(level);
  return OkStatus();
}

Status ListMysqlDatabase(Value* /*value*/, SessionSettings* settings) {
  settings->lists_mysql_database = true;
  return OkStatus();
}

Status SetTimeZone(Value* value, SessionSettings* settings) {
  TL_ASSIGN_OR_RETURN(settings->time_zone, TimeZone::Find(value->GetString()));
  return OkStatus();
}

Status SetTimestamp(Value* value, SessionSettings* settings) {
  const double seconds = value->GetDouble();
  if (seconds != 0 && (seconds < 1 || seconds > INT32_MAX)) {
    return MakeError(errors::kWrongVariableValue,
                     "Variable 'timestamp' can't be set to the value of '{}'", seconds);
  }
  settings->timestamp = WallTime(std::chrono::microseconds(std::llround(seconds * 1e6)));
  return OkStatus();
}

Status SetLongQueryTime(Value* value, SessionSettings* settings) {
  value->SetDouble(std::clamp<double>(value->GetDouble(), 0, kMaxTimeoutSeconds));
  settings->long_query_time = std::chrono::microseconds(std::llround(value->GetDouble() * 1e6));
  return OkStatus();
}

StatusOr<Collation> ResolveCharacterSet(Value* value) {
  TL_ASSIGN_OR_RETURN(const Collation collation, FindDefaultCollation(value->GetString()));
  value->SetString(GetCollationInfo(collation).character_set_name);
  return collation;
}

Status SetClientCharacterSet(Value* value, SessionSettings* settings) {
  TL_ASSIGN_OR_RETURN(const Collation collation, ResolveCharacterSet(value));
  settings->is_client_latin1 = collation == Collation::kLatin1SwedishCi;
  return OkStatus();
}

Status SetResultCharacterSet(Value* value, SessionSettings* settings) {
  settings->result_collation.reset();
  if (value->is_null()) return OkStatus();
  TL_ASSIGN_OR_RETURN(settings->result_collation, ResolveCharacterSet(value));
  return OkStatus();
}

Status SetConnectionCharacterSet(Value* value, SessionSettings* settings) {
  TL_ASSIGN_OR_RETURN(settings->plan.connection_collation, ResolveCharacterSet(value));
  return OkStatus();
}

Status SetDatabaseCharacterSet(Value* value, SessionSettings* settings) {
  TL_ASSIGN_OR_RETURN(settings->database_collation, ResolveCharacterSet(value));
  return OkStatus();
}

Status SetTrackedVariables(Value* value, SessionSettings* /*settings*/) {
  if (value->is_null()) return OkStatus();
  const std::string list = absl::AsciiStrToLower(std::string(value->GetString()));
  std::vector<std::string_view> names;
  // Drivers also list variables that Twinleaf lacks, which never change.
  for (const absl::string_view part : absl::StrSplit(list, absl::ByAnyChar(", "))) {
    const std::string_view name(part.data(), part.size());
    if ((name == "*" || FindVariable(name).ok()) && std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  }
  value->SetString(fmt::to_string(fmt::join(names, ",")));
  return OkStatus();
}

Status SetCollation(Value* value, SessionSettings* settings) {
  TL_ASSIGN_OR_RETURN(settings->plan.connection_collation, FindCollation(value->GetString()));
  return OkStatus();
}

template <auto Member>
Status SetNumber(Value* value, SessionSettings* settings) {
  settings->*Member = value->GetUint();
  return OkStatus();
}

template <auto Member>
Status SetTimeout(Value* value, SessionSettings* settings) {
  value->SetUint(std::clamp<uint64_t>(value->GetUint(), 1, kMaxTimeoutSeconds));
  return SetNumber<Member>(value, settings);
}

Status SetProcedureRecursionDepth(Value* value, SessionSettings* settings) {
  value->SetUint(std::min<uint64_t>(value->GetUint(), UINT8_MAX));
  return SetNumber<&SessionSettings::max_procedure_recursion_depth>(value, settings);
}

template <auto Member>
Status SetSequenceParameter(Value* value, SessionSettings* settings) {
  value->SetUint(std::clamp<uint64_t>(value->GetUint(), 1, UINT16_MAX));
  return SetNumber<Member>(value, settings);
}

// As in MySQL, zero sets no limit of its own.
Status SetRetentionPeriod(Value* value, SessionSettings* settings) {
  settings->binary_log_retention_seconds = std::min(value->GetUint() - 1, kMaxTimeoutSeconds) + 1;
  return OkStatus();
}

Status SetParallelStreamCount(Value* value, SessionSettings* settings) {
  constexpr uint64_t kMaxCount = 16;
  if (value->GetUint() <= kMaxCount)
    return SetNumber<&SessionSettings::parallel_stream_count>(value, settings);
  return MakeError(
      errors::kWrongVariableValue,
      "Variable 'binlog_parallel_streams' can't be set to the value of '{}'; the limit is {}",
      value->GetUint(), kMaxCount);
}

// For variables that tune MySQL's implementation and change no result.
Status AcceptValue(Value* /*value*/, SessionSettings* /*settings*/) { return OkStatus(); }

constexpr bool kOnlyDefault = true;

constexpr VariableDefinition kVariables[] = {
    // Ends the fan-out of foreign keys, and lets ANALYZE TABLE end that of selective indexes. It is
    // off because each write then needs more partitions. Turn it on for a schema from MySQL on many
    // leaves; see journal/design/lookup-indexes.md.
    {"auto_global_indexes", kBoolean, "0", AcceptValue},
    {"auto_increment_increment", kInteger, "1",
     SetSequenceParameter<&SessionSettings::auto_increment_increment>},
    {"auto_increment_offset", kInteger, "1",
     SetSequenceParameter<&SessionSettings::auto_increment_offset>},
    {"auto_master_election", kBoolean, "1"},
    {"autocommit", kBoolean, "1", SetNumber<&SessionSettings::autocommit>},
    {"automatic_sp_privileges", kBoolean, "1"},
    {"big_tables", kBoolean, "0", AcceptValue},
    {"binlog_checksum", kString, "CRC32"},
    {"binlog_expire_logs_seconds", kInteger, "86400", SetRetentionPeriod},
    {"binlog_format", kString, "ROW", AcceptValue, kOnlyDefault},
    {"binlog_parallel_streams", kInteger, "0", SetParallelStreamCount},
    {"binlog_row_image", kString, "FULL", AcceptValue, kOnlyDefault},
    {"binlog_row_metadata", kString, "FULL", AcceptValue, kOnlyDefault},
    {"binlog_row_value_options", kString, "", AcceptValue, kOnlyDefault},
    {"binlog_transaction_compression", kBoolean, "0", AcceptValue, kOnlyDefault},
    {"block_encryption_mode", kString, "aes-128-ecb", AcceptValue, kOnlyDefault},
    {"bulk_insert_buffer_size", kInteger, "8388608", AcceptValue},
    {"character_set_client", kString, "utf8mb4", SetClientCharacterSet},
    {"character_set_connection", kString, "utf8mb4", SetConnectionCharacterSet},
    {"character_set_database", kString, "utf8mb4", SetDatabaseCharacterSet},
    {"character_set_filesystem", kString, "binary"},
    {"character_set_results", kString, "utf8mb4", SetResultCharacterSet},
    {"character_set_server", kString, "utf8mb4", AcceptValue, kOnlyDefault},
    {"character_set_system", kString, "utf8mb3"},
    {"collation_connection", kString, "utf8mb4_0900_ai_ci", SetCollation},
    {"collation_database", kString, "utf8mb4_0900_ai_ci"},
    {"collation_server", kString, "utf8mb4_0900_ai_ci", AcceptValue, kOnlyDefault},
    {"connect_timeout", kInteger, "0"},
    {"cte_max_recursion_depth", kInteger, "1000", SetNumber<&SessionSettings::max_recursion_depth>},
    {"default_collation_for_utf8mb4", kString, "utf8mb4_0900_ai_ci", AcceptValue, kOnlyDefault},
    {"default_storage_engine", kString, "InnoDB", AcceptValue, kOnlyDefault},
    {"default_tmp_storage_engine", kString, "InnoDB", AcceptValue, kOnlyDefault},
    {"default_week_format", kInteger, "0", AcceptValue, kOnlyDefault},
    {"div_precision_increment", kInteger, "4", AcceptValue, kOnlyDefault},
    {"enforce_gtid_consistency", kString, "ON"},
    {"eq_range_index_dive_limit", kInteger, "200", AcceptValue},
    {"error_count", kInteger, "0"},
    {"explicit_defaults_for_timestamp", kBoolean, "1", AcceptValue, kOnlyDefault},
    {"foreign_key_checks", kBoolean, "1", SetNumber<&SessionSettings::checks_foreign_keys>},
    {"group_concat_max_len", kInteger, "1024",
     SetNumber<&SessionSettings::group_concat_max_length>},
    {"gtid_executed", kString, ""},
    {"gtid_mode", kString, "OFF"},
    {"gtid_purged", kString, "", AcceptValue},
    {"have_ssl", kString, "DISABLED"},
    {"hostname", kString, ""},
    {"identity", kInteger, "0"},
    {"information_schema_stats_expiry", kInteger, "0", ListMysqlDatabase},
    {"init_connect", kString, ""},
    {"innodb_default_row_format", kString, "dynamic"},
    {"innodb_file_per_table", kBoolean, "1"},
    {"innodb_lock_wait_timeout", kInteger, "50",
     SetTimeout<&SessionSettings::lock_wait_timeout_seconds>},
    {"innodb_read_only", kBoolean, "0"},
    {"innodb_stats_auto_recalc", kBoolean, "1", AcceptValue},
    {"innodb_strict_mode", kBoolean, "1", AcceptValue},
    {"insert_id", kInteger, "0", AcceptValue, kOnlyDefault},
    {"interactive_timeout", kInteger, "28800", AcceptValue},
    {"join_buffer_size", kInteger, "262144", AcceptValue},
    {"last_insert_id", kInteger, "0"},
    {"lc_messages", kString, "en_US", AcceptValue, kOnlyDefault},
    {"lc_time_names", kString, "en_US", AcceptValue, kOnlyDefault},
    {"license", kString, ""},
    {"local_infile", kBoolean, "1"},
    {"lock_wait_timeout", kInteger, "31536000",
     SetTimeout<&SessionSettings::table_lock_timeout_seconds>},
    {"log_archive", kString, ""},
    {"log_archive_expire_seconds", kInteger, "604800"},
    {"log_bin", kBoolean, "0"},
    {"log_replica_updates", kBoolean, "1"},
    {"log_slave_updates", kBoolean, "1"},
    {"long_query_time", kDouble, "10", SetLongQueryTime},
    {"lower_case_file_system", kBoolean, "0"},
    {"lower_case_table_names", kInteger, "0"},
    {"max_allowed_packet", kInteger, "0"},
    {"max_connections", kInteger, "0"},
    {"max_error_count", kInteger, "64", AcceptValue, kOnlyDefault},
    {"max_execution_time", kInteger, "0", SetNumber<&SessionSettings::max_execution_time_ms>},
    {"max_heap_table_size", kInteger, "16777216", AcceptValue},
    {"max_join_size", kInteger, "18446744073709551615", AcceptValue, kOnlyDefault},
    {"max_prepared_stmt_count", kInteger, "0"},
    {"max_sort_length", kInteger, "1024", AcceptValue},
    {"max_sp_recursion_depth", kInteger, "0", SetProcedureRecursionDepth},
    {"net_buffer_length", kInteger, "16384"},
    {"net_read_timeout", kInteger, "30", AcceptValue},
    {"net_write_timeout", kInteger, "60", SetTimeout<&SessionSettings::write_timeout_seconds>},
    {"optimizer_search_depth", kInteger, "62", AcceptValue},
    {"optimizer_switch", kString, "", AcceptValue},
    {"performance_schema", kBoolean, "0"},
    {"port", kInteger, "0"},
    {"profiling", kBoolean, "0", AcceptValue, kOnlyDefault},
    {"protocol_version", kInteger, "10"},
    {"range_optimizer_max_mem_size", kInteger, "8388608", AcceptValue},
    {"read_buffer_size", kInteger, "131072", AcceptValue},
    {"read_only", kBoolean, "0", SetNumber<&SessionSettings::is_server_read_only>},
    {"read_rnd_buffer_size", kInteger, "262144", AcceptValue},
    {"require_secure_transport", kBoolean, "0"},
    {"server_id", kInteger, "0"},
    {"server_uuid", kString, ""},
    {"session_track_schema", kBoolean, "1", SetNumber<&SessionSettings::tracks_schema>},
    {"session_track_state_change", kBoolean, "0", SetNumber<&SessionSettings::tracks_state_change>},
    {"session_track_system_variables", kString,
     "time_zone,autocommit,character_set_client,character_set_results,character_set_connection",
     SetTrackedVariables},
    {"slow_query_log", kBoolean, "0", SetNumber<&SessionSettings::logs_slow_queries>},
    {"socket", kString, ""},
    {"sort_buffer_size", kInteger, "262144", AcceptValue},
    {"spare_delay_seconds", kInteger, "0"},
    {"sql_auto_is_null", kBoolean, "0", AcceptValue, kOnlyDefault},
    {"sql_big_selects", kBoolean, "1", AcceptValue, kOnlyDefault},
    {"sql_buffer_result", kBoolean, "0", AcceptValue},
    {"sql_generate_invisible_primary_key", kBoolean, "0", AcceptValue, kOnlyDefault},
    {"sql_log_bin", kBoolean, "1", AcceptValue},
    {"sql_log_off", kBoolean, "0", AcceptValue},
    {"sql_mode", kString,
     "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,"
     "ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION",
     SetSqlMode},
    {"sql_notes", kBoolean, "1", SetNumber<&SessionSettings::records_notes>},
    {"sql_quote_show_create", kBoolean, "1", AcceptValue, kOnlyDefault},
    {"sql_require_primary_key", kBoolean, "0", AcceptValue, kOnlyDefault},
    {"sql_safe_updates", kBoolean, "0", SetNumber<&SessionSettings::refuses_unrestricted_writes>},
    {"sql_select_limit", kInteger, "18446744073709551615",
     SetNumber<&SessionSettings::select_limit>},
    {"sql_warnings", kBoolean, "0", AcceptValue},
    {"super_read_only", kBoolean, "0", SetNumber<&SessionSettings::is_server_super_read_only>},
    {"system_time_zone", kString, "UTC"},
    {"time_zone", kString, "SYSTEM", SetTimeZone},
    {"timestamp", kDouble, "0", SetTimestamp},
    {"tmp_table_size", kInteger, "16777216", AcceptValue},
    {"transaction_isolation", kString, "READ-COMMITTED", SetIsolation},
    {"transaction_read_only", kBoolean, "0", SetNumber<&SessionSettings::is_read_only>},
    {"unique_checks", kBoolean, "1", AcceptValue},
    {"version", kString, kServerVersion},
    {"version_comment", kString, "Twinleaf"},
    {"version_compile_os", kString, "Linux"},
    {"wait_timeout", kInteger, "28800", SetTimeout<&SessionSettings::idle_timeout_seconds>},
    {"warning_count", kInteger, "0"},
};
static_assert(std::ranges::is_sorted(kVariables, {}, &VariableDefinition::name));

Value GetDefaultValue(const VariableDefinition& variable) {
  if (variable.type == kString) return Value::String(variable.default_text);
  uint64_t number = 0;
  TL_CHECK(absl::SimpleAtoi(std::string(variable.default_text), &number));
  if (variable.type == kDouble) return Value::Double(static_cast<double>(number));
  return variable.type == kBoolean ? Value::Bool(number != 0) : Value::Uint(number);
}

Status MakeWrongValueError(const VariableDefinition& variable, const Value& value) {
  return MakeError(errors::kWrongVariableValue, "Variable '{}' can't be set to the value of {}",
                   variable.name, FormatLiteral(value));
}

}  // namespace

std::span<const VariableDefinition> GetVariableDefinitions() { return kVariables; }

StatusOr<const VariableDefinition*> FindVariable(std::string_view name) {
  // The names of MySQL 5.7, which older drivers still use.
  if (name == "tx_isolation") name = "transaction_isolation";
  if (name == "tx_read_only") name = "transaction_read_only";
  const auto* found = std::ranges::lower_bound(kVariables, name, {}, &VariableDefinition::name);
  if (found == std::end(kVariables) || found->name != name) {
    return MakeError(errors::kUnknownVariable, "Unknown system variable '{}'", name);
  }
  return found;
}

Status ConvertVariableValue(const VariableDefinition& variable, Value* value) {
  const bool is_string = value->kind() == ValueKind::kString;
  const bool is_integer = value->kind() == ValueKind::kInt || value->kind() == ValueKind::kUint;
  if (value->is_null()) {
    if (variable.setter == SetResultCharacterSet || variable.setter == SetTrackedVariables) {
      return OkStatus();
    }
    return MakeWrongValueError(variable, *value);
  }
  // A session keeps the value outside the memory budget, except that of gtid_purged.
  const size_t max_size = variable.name == "gtid_purged" ? 256 << 10 : 4096;
  if (is_string && value->GetString().size() > max_size) {
    return MakeError(errors::kWrongVariableValue,
                     "Variable '{}' can't be set to a value of {} bytes; the limit is {}",
                     variable.name, value->GetString().size(), max_size);
  }
  if (variable.type == kBoolean && (is_string || is_integer)) {
    const std::string text = is_string ? GetUpperCase(*value) : fmt::to_string(value->GetUint());
    const bool is_on = text == "ON" || text == "TRUE" || text == "1";
    if (!is_on && text != "OFF" && text != "FALSE" && text != "0") {
      return MakeWrongValueError(variable, *value);
    }
    *value = Value::Bool(is_on);
  } else if (variable.type == kInteger && is_integer) {
    value->SetUint(std::max<Int128>(value->GetInt128(), 0));
  } else if (variable.type == kDouble && value->kind() <= ValueKind::kDecimal) {
    value->SetDouble(ConvertToDouble(*value));
  } else if (variable.type != kString || !is_string) {
    return MakeError(errors::kWrongVariableType, "Incorrect argument type to variable '{}'",
                     variable.name);
  }
  return OkStatus();
}

std::string FormatVariableValue(const VariableDefinition& variable, const Value& value) {
  if (value.is_null()) return "";
  if (variable.type == kBoolean) return value.GetUint() != 0 ? "ON" : "OFF";
  if (variable.type == kString) return std::string(value.GetString());
  if (variable.type == kDouble) return fmt::format("{:.6f}", ConvertToDouble(value));
  return fmt::to_string(value.GetUint());
}

Value SystemVariables::Get(const VariableDefinition& variable) const {
  const CollationInfo& collation = GetCollationInfo(settings_.plan.connection_collation);
  if (variable.setter == SetCollation) return Value::String(collation.name);
  if (variable.setter == SetConnectionCharacterSet) {
    return Value::String(collation.character_set_name);
  }
  const auto found = assigned_values_.find(&variable);
  return found == assigned_values_.end() ? GetDefaultValue(variable) : found->second;
}

Status SystemVariables::Set(const VariableDefinition& variable, Value value) {
  if (variable.setter == nullptr) {
    return MakeError(errors::kReadOnlyVariable, "Variable '{}' is a read only variable",
                     variable.name);
  }
  TL_RETURN_IF_ERROR(ConvertVariableValue(variable, &value));
  const Value default_value = GetDefaultValue(variable);
  if (variable.accepts_only_default && value != default_value &&
      (variable.type != kString || GetUpperCase(value) != GetUpperCase(default_value))) {
    return MakeUnsupportedError(fmt::format("{} = {}", variable.name, FormatLiteral(value)));
  }
  SessionSettings settings = settings_;
  TL_RETURN_IF_ERROR(variable.setter(&value, &settings));
  settings_ = settings;
  if (value == default_value) {
    assigned_values_.erase(&variable);
  } else {
    assigned_values_[&variable] = std::move(value);
  }
  return OkStatus();
}

Status SystemVariables::Set(std::string_view name, Value value) {
  TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable(name));
  return Set(*variable, std::move(value));
}

Status SystemVariables::SetConnectionCollation(Collation collation) {
  const Value character_set = Value::String(GetCollationInfo(collation).character_set_name);
  TL_RETURN_IF_ERROR(Set("character_set_client", character_set));
  TL_RETURN_IF_ERROR(Set("character_set_results", character_set));
  settings_.plan.connection_collation = collation;
  settings_.result_collation = collation;
  return OkStatus();
}

Status SystemVariables::AddSqlMode(std::string_view mode) {
  TL_ASSIGN_OR_RETURN(const VariableDefinition* variable, FindVariable("sql_mode"));
  return Set(*variable, Value::String(fmt::format("{},{}", Get(*variable).GetString(), mode)));
}

bool SystemVariables::IsTracked(const VariableDefinition& variable) const {
  const VariableDefinition& tracked = **FindVariable("session_track_system_variables");
  const std::string list = FormatVariableValue(tracked, Get(tracked));
  const std::set<std::string, std::less<>> names = absl::StrSplit(list, ',');
  return names.contains("*") || names.contains(variable.name);
}

}  // namespace twinleaf::aggregator
