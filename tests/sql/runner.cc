#include "tests/sql/runner.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/errors.h"

namespace twinleaf::sql_runner {
namespace {

using Lines = std::vector<std::string>;

bool HasOption(const Record& record, std::string_view option) {
  return std::ranges::find(record.command, option) != record.command.end();
}

std::string FormatTypedValue(const std::optional<std::string>& value, char type) {
  if (!value) return "NULL";
  if (type == 'I') return std::to_string(std::strtoll(value->c_str(), nullptr, 10));
  if (type == 'R') return fmt::format("{:.3f}", std::strtod(value->c_str(), nullptr));
  std::string text = value->empty() ? "(empty)" : *value;
  std::ranges::replace_if(
      text, [](char byte) { return byte < ' ' || byte > '~'; }, '@');
  return text;
}

std::string HashValues(const Lines& values) {
  std::string text;
  for (const std::string& value : values) text += value + '\n';
  std::array<unsigned char, 16> digest{};
  EVP_Digest(text.data(), text.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  return fmt::format("{} values hashing to {:02x}", values.size(), fmt::join(digest, ""));
}

Lines FormatQueryAnswer(const Record& record, const Answer& answer) {
  const std::string& types = record.command[1];
  std::vector<Lines> rows;
  for (const TextRow& row : answer.rows) {
    Lines& values = rows.emplace_back();
    for (size_t i = 0; i < row.size(); ++i) {
      values.push_back(FormatTypedValue(row[i], i < types.size() ? types[i] : 'T'));
    }
  }
  if (HasOption(record, "rowsort")) std::ranges::sort(rows);
  Lines values;
  for (const Lines& row : rows) values.insert(values.end(), row.begin(), row.end());
  if (HasOption(record, "valuesort")) std::ranges::sort(values);
  const bool is_hashed = record.expected.size() == 1 &&
                         record.expected[0].find(" values hashing to ") != std::string::npos;
  return is_hashed ? Lines{HashValues(values)} : values;
}

Lines FormatResultAnswer(const Record& record, const Answer& answer) {
  Lines lines;
  for (const TextRow& row : answer.rows) {
    Lines values;
    for (const auto& value : row)
      values.push_back(value == "" ? "(empty)" : value.value_or("NULL"));
    lines.push_back(fmt::to_string(fmt::join(values, " | ")));
    // The measurements of EXPLAIN ANALYZE differ between runs.
    static const RE2 kMeasurements(R"( \(actual rows=.*\)$| \w*microseconds=\d+)");
    if (record.statement.starts_with("EXPLAIN"))
      RE2::GlobalReplace(&lines.back(), kMeasurements, "");
  }
  if (HasOption(record, "rowsort")) std::ranges::sort(lines);
  if (answer.affected_rows) lines = {fmt::format("ok {}", *answer.affected_rows)};
  if (answer.error_number != 0) lines = {fmt::format("error {}", answer.error_number)};
  if (HasOption(record, "calls")) {
    lines.push_back(fmt::format("calls={} partitions={}", answer.call_count, answer.target_count));
  }
  return lines;
}

void RunRecord(const std::string& path, Record& record, Engine& engine, bool should_update,
               Totals& totals) {
  const Answer answer = engine.Execute(record.statement);
  const bool has_failed = answer.error_number != 0;
  Lines actual;
  bool has_passed = false;
  if (record.command[0] == "statement") {
    has_passed = has_failed == HasOption(record, "error");
  } else if (record.command[0] == "query") {
    actual = FormatQueryAnswer(record, answer);
    has_passed = !has_failed && actual == record.expected;
  } else {
    actual = FormatResultAnswer(record, answer);
    if (should_update) record.expected = actual;
    has_passed = actual == record.expected;
  }
  ++(has_passed ? totals.passed : has_failed ? totals.refused : totals.wrong);
  if (has_passed) return;
  fmt::print("{} {}:{}\n{}\n  expected: {}\n  actual:   {} {}\n", has_failed ? "REFUSED" : "WRONG",
             path, record.line_number, record.statement, fmt::join(record.expected, "; "),
             fmt::join(actual, "; "), answer.error_message);
}

}  // namespace

Status RunScript(const std::string& path, std::vector<Record>& records, Engine& engine,
                 bool should_update, Totals& totals) {
  for (const char* statement : {"DROP DATABASE IF EXISTS sqllogictest",
                                "CREATE DATABASE sqllogictest", "USE sqllogictest"}) {
    const Answer answer = engine.Execute(statement);
    if (answer.error_number != 0) {
      return MakeError(errors::kInternal, "{}: {}", statement, answer.error_message);
    }
  }
  for (Record& record : records) {
    if (record.is_skipped || record.command.empty()) continue;
    const std::string& name = record.command[0];
    if (name == "halt") break;
    if (name == "hash-threshold") continue;
    if (name != "result" &&
        (record.command.size() < 2 || (name != "statement" && name != "query"))) {
      return MakeError(errors::kSyntax, "{}:{}: invalid record '{}'", path, record.line_number,
                       record.header.back());
    }
    RunRecord(path, record, engine, should_update, totals);
  }
  return OkStatus();
}

}  // namespace twinleaf::sql_runner
