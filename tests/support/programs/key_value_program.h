#ifndef TWINLEAF_TESTS_SUPPORT_PROGRAMS_KEY_VALUE_PROGRAM_H_
#define TWINLEAF_TESTS_SUPPORT_PROGRAMS_KEY_VALUE_PROGRAM_H_

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "access/data_session.h"
#include "access/program.h"

// Small scripts that stand in for SQL in tests of the distributed layers.
namespace twinleaf::test_support {

// The table that scripts claim to use, for tests of fences.
inline constexpr TableId kKeyValueTableId = 1;

struct Step {
  enum class Kind : uint8_t {
    // These return what they find.
    kGet,
    kScan,           // The keys that start with `key`.
    kScanBackward,   // The same in descending order.
    kRequireAbsent,  // Fails with errors::kDuplicateEntry if `key` exists.
    kGetShared,
    kGetForUpdate,
    kGetForUpdateNoWait,
    // Scans that lock their range. A decimal integer `value` limits the number of rows.
    kScanShared,
    kScanForUpdate,
    kScanBackwardForUpdate,
    kScanEvenForUpdate,  // Its lock has a filter, which matches the even values.
    kScanForUpdateNoWait,
    // These lock `key` exclusively. The last two return the new value.
    kPut,
    kDelete,
    kAdd,     // Adds the decimal integer `value`. Fails with kNegativeBalance below zero.
    kAppend,  // Appends `value`.
    // Like kAdd, but returns nothing, and shares the key with other increments if it can.
    kIncrement,
  };

  Kind kind = Kind::kGet;
  PartitionId partition = 0;
  std::string key;
  std::string value;
};

inline constexpr ErrorCode kNegativeBalance{3819, "HY000"};

struct Row {
  bool operator==(const Row&) const = default;

  std::string key;
  std::string value;
};

struct ScriptOptions {
  // A script that only reads runs as a kScan program instead of a kShortRead one.
  bool is_scan = false;
  // The program has access::Program::Effect::kInsertion, so its rows may not be returned.
  bool is_insertion = false;
  // The program has one step and access::Program::Effect::kRowChange.
  bool is_row_change = false;
  // A scan first tries a single round, as those of a program that has run several times do.
  bool tries_single_round = false;
  bool is_deterministic = false;  // See access::Program.
  uint64_t table_version = 1;
  access::StatementOptions statement{.is_single_call = true};
};

// The access::ProgramLoader of the scripts.
StatusOr<std::shared_ptr<const access::LoadedProgram>> LoadKeyValueProgram(std::string_view code);

// For values that are one decimal integer.
access::FieldCodec GetKeyValueFieldCodec();

// Runs `steps` as one call of the session's current statement. The steps of a partition run in
// order, and so do their rows; the order of the partitions is unspecified.
StatusOr<std::vector<Row>> CallScript(access::DataSession& session, const std::vector<Step>& steps,
                                      const ScriptOptions& options = {});

// Runs `steps` as a whole statement.
StatusOr<std::vector<Row>> RunScript(access::DataSession& session, const std::vector<Step>& steps,
                                     const ScriptOptions& options = {});

}  // namespace twinleaf::test_support

#endif  // TWINLEAF_TESTS_SUPPORT_PROGRAMS_KEY_VALUE_PROGRAM_H_
