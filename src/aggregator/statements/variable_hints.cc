#include "aggregator/statements/variable_hints.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <re2/re2.h>

#include <map>
#include <set>
#include <string>
#include <utility>

#include "base/errors.h"
#include "sql/lexer.h"
#include "types/conversion.h"

namespace twinleaf::aggregator {
namespace {

// Returns the text of the hint comments that follow the keywords of all query blocks, in the order
// in which the blocks end. `text` contains "/*+".
std::string CollectHints(std::string_view text, sql::Dialect dialect) {
  static const RE2 pattern(R"((?is)^(?:SELECT|INSERT|REPLACE|UPDATE|DELETE)\s*/\*\+(.*?)\*/)",
                           RE2::Latin1);
  const char* const last_hint = text.data() + text.rfind("/*+");
  std::string hints;
  // The hints of the open blocks, by their depth of parentheses. A write encloses its query.
  std::map<int, std::string> open_hints;
  const auto end_blocks = [&](int min_depth) {
    while (!open_hints.empty() && open_hints.rbegin()->first >= min_depth) {
      hints += open_hints.extract(open_hints.rbegin()->first).mapped() + ' ';
    }
  };
  int depth = 0;
  sql::Lexer lexer(text, dialect);
  for (sql::Token token = lexer.ReadToken(); token.text.data() < last_hint;) {
    const char* const start = std::exchange(token, lexer.ReadToken()).text.data();
    if (*start == '(') ++depth;
    if (*start == ')') end_blocks(depth--);
    std::string comment;
    const std::string_view part(start, token.text.data());
    if (absl::ascii_isalpha(*start) && part.find("/*+") != std::string_view::npos &&
        RE2::PartialMatch({part.data(), part.size()}, pattern, &comment)) {
      end_blocks(depth);
      open_hints[absl::ascii_toupper(*start) == 'S' ? depth : -1] = std::move(comment);
    }
  }
  end_blocks(-1);
  return hints;
}

// `text` is a quoted string, a word, or a number with an optional suffix K, M or G.
Value ParseHintValue(std::string_view text) {
  if (text.starts_with('\'') || text.starts_with('"')) {
    return Value::String(text.substr(1, text.size() - 2));
  }
  const size_t suffix_index = std::string_view("KMG").find(absl::ascii_toupper(text.back()));
  const bool has_suffix = suffix_index != std::string_view::npos;
  const std::string_view digits = text.substr(0, text.size() - has_suffix);
  static const RE2 number_pattern(R"(\d{1,20}(\.\d{1,6})?)");
  if (!RE2::FullMatch({digits.data(), digits.size()}, number_pattern)) return Value::String(text);
  Value number = ParseNumericLiteral(digits).value_or(Value::Null());
  if (digits.find('.') != std::string_view::npos) return number;
  const Int128 integer = ConvertToInteger(number) << (has_suffix ? 10 * (suffix_index + 1) : 0);
  return Value::Uint(std::min<Int128>(integer, UINT64_MAX));
}

Status ApplyHints(re2::StringPiece comment, Session& session) {
  static const RE2 hint_pattern(
      R"((?i)\bSET_VAR\s*\(\s*`?(\w+)`?\s*=\s*('[^']*'|"[^"]*"|[\w.]+)\s*\))", RE2::Latin1);
  // MySQL allows no hint for Twinleaf's other variables, or they have no effect here.
  std::set<std::string> unassigned_names = {"auto_increment_increment",
                                            "auto_increment_offset",
                                            "cte_max_recursion_depth",
                                            "div_precision_increment",
                                            "foreign_key_checks",
                                            "group_concat_max_len",
                                            "lock_wait_timeout",
                                            "max_execution_time",
                                            "sql_auto_is_null",
                                            "sql_mode",
                                            "sql_safe_updates",
                                            "sql_select_limit",
                                            "time_zone",
                                            "timestamp"};
  for (std::string name, value; RE2::FindAndConsume(&comment, hint_pattern, &name, &value);) {
    absl::AsciiStrToLower(&name);
    if (unassigned_names.erase(name) == 0) continue;
    const Status status = session.variables().Set(name, ParseHintValue(value));
    if (HasErrorCode(status, errors::kUnsupported)) return status;
    if (!status.ok()) session.evaluation().warnings.Add(status);
  }
  return OkStatus();
}

}  // namespace

Status RunWithVariableHints(std::string_view text, sql::Dialect dialect, Session& session,
                            ResultWriter& result, absl::FunctionRef<Status()> execute) {
  if (text.find("/*+") == std::string_view::npos) return execute();
  std::string comment;
  const auto collect = [&] { comment = CollectHints(text, dialect); };
  // A shorter statement uses its thread's scratch space, so it must not wait here.
  StatementCompiler::IsLongToNormalize(text, dialect)
      ? io::RunOnWorker(*session.thread().environment().compute_workers, collect)
      : collect();
  if (comment.empty()) return execute();
  SystemVariables saved = session.variables();
  const absl::Cleanup restore = [&] { session.variables() = std::move(saved); };
  TL_RETURN_IF_ERROR(ApplyHints(comment, session));
  // A hint comes too late to change how its statement is parsed.
  session.variables().set_dialect(saved.settings().dialect);
  result.set_time_zone(session.settings().time_zone);
  return execute();
}

}  // namespace twinleaf::aggregator
