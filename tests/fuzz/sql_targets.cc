#include <algorithm>
#include <fstream>
#include <memory>

#include "base/check.h"
#include "base/errors.h"
#include "execution/fragment/leaf_program.h"
#include "sql/formatter.h"
#include "sql/parser.h"
#include "tests/fuzz/targets.h"
#include "tests/support/stepped_database/stepped_database.h"

namespace twinleaf::fuzz {
namespace {

using test_support::SteppedDatabase;

constexpr const char* kSetupStatements[] = {
    "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT, d DECIMAL(8, 2), f DOUBLE, "
    "s VARCHAR(20) UNIQUE, ts DATETIME(3), e ENUM('x', 'y'), j JSON, KEY (a))",
    "CREATE TABLE u (id INT PRIMARY KEY, b BIGINT UNSIGNED, "
    "FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE ON UPDATE CASCADE)",
    "CREATE REFERENCE TABLE r (id INT PRIMARY KEY, name TEXT)",
    "CREATE VIEW v AS SELECT id FROM u",
    R"(INSERT INTO t VALUES (1, 2, 1.25, 0.5, 'ab', '2020-02-29 23:59:59.999', 'x', '{"a": [1]}'), )"
    "(2, 2, -3, 1e20, 'é', '1000-01-01', 'y', '7'), (3, NULL, NULL, NULL, NULL, NULL, NULL, NULL)",
    "INSERT INTO u VALUES (1, 2), (3, 18446744073709551615)",
    "INSERT INTO r VALUES (2, 'two')"};

void SetUpTables(SteppedDatabase& database) {
  for (const char* statement : kSetupStatements) TL_CHECK(database.Run(statement).ok());
}

void RunScript(std::string_view script, SteppedDatabase& database) {
  while (!script.empty()) {
    const std::string_view statement = script.substr(0, script.find(';'));
    const Status status = database.Run(statement).status();
    TL_CHECK(!HasErrorCode(status, errors::kCorruption) && !HasErrorCode(status, errors::kInternal),
             "{}", GetMessage(status));
    script.remove_prefix(std::min(statement.size() + 1, script.size()));
  }
}

// Formatting adds parentheses, so its result may exceed the nesting limit.
void CheckFormatRoundTrip(const sql::Query& query) {
  const std::string text = sql::FormatQuery(query);
  const StatusOr<sql::QueryPointer> parsed = sql::ParseQuery(text);
  if (HasErrorCode(parsed.status(), errors::kNestingTooDeep)) return;
  TL_CHECK(parsed.ok(), "{}: {}", text, GetMessage(parsed.status()));
  TL_CHECK(sql::FormatQuery(**parsed) == text, "{} became {}", text, sql::FormatQuery(**parsed));
}

std::vector<std::string>* recorded_runs = nullptr;

// Records each run of a program as an input of FuzzLeafProgram().
class RecordingProgram : public access::LoadedProgram {
 public:
  explicit RecordingProgram(std::string_view code) : code_(code) {}

  Status Run(access::ProgramContext& context) const override {
    ByteWriter writer(&recorded_runs->emplace_back());
    writer.WriteString(context.GetSharedArguments());
    writer.WriteString(context.GetPartitionArguments(0));
    writer.WriteRaw(code_);
    return (*execution::LoadProgram(code_))->Run(context);
  }

 private:
  std::string code_;
};

// A run on one partition that is read-only, and so the same for every input.
class FixedContext : public access::ProgramContext, private access::PartitionAccess {
 public:
  using Entries = simulation::SimulatedPartitions::Entries;

  FixedContext(const Entries& entries, std::string_view shared_arguments,
               std::string_view arguments)
      : entries_(entries), shared_arguments_(shared_arguments), arguments_(arguments) {}

  size_t GetPartitionCount() const override { return 1; }
  PartitionAccess& GetPartition(size_t /*index*/) override { return *this; }
  std::string_view GetSharedArguments() const override { return shared_arguments_; }
  std::string_view GetPartitionArguments(size_t /*index*/) const override { return arguments_; }
  std::string& GetOutput() override { return output_; }
  Status FlushOutputIfFull() override {
    output_.clear();
    return ++flush_count_ < kMaxFlushCount ? OkStatus()
                                           : MakeError(errors::kInterrupted, "Too long");
  }

 private:
  static constexpr int kMaxFlushCount = 100;

  class EntryCursor : public Cursor {
   public:
    EntryCursor(const Entries& entries, KeyRange range)
        : next_(entries.begin()), end_(entries.end()), range_(std::move(range)) {}

    bool Next() override {
      while (next_ != end_ && !range_.Contains(next_->first)) ++next_;
      if (next_ == end_) return false;
      std::tie(key_, value_) = *next_++;
      return true;
    }

   private:
    Entries::const_iterator next_;
    Entries::const_iterator end_;
    KeyRange range_;
  };

  PartitionId GetPartitionId() const override { return 0; }
  StatusOr<bool> Get(std::string_view key, std::string* value) override {
    const auto found = entries_.find(key);
    if (found != entries_.end()) *value = found->second;
    return found != entries_.end();
  }
  std::unique_ptr<Cursor> Scan(const KeyRange& range, ScanDirection /*direction*/) override {
    return std::make_unique<EntryCursor>(entries_, range);
  }
  Status Lock(std::string_view /*key*/, access::LockMode /*mode*/,
              access::LockWait /*wait*/) override {
    return OkStatus();
  }
  Status Put(std::string_view /*key*/, std::string_view /*value*/) override { return OkStatus(); }
  Status Delete(std::string_view /*key*/) override { return OkStatus(); }

  const Entries& entries_;
  std::string_view shared_arguments_;
  std::string_view arguments_;
  std::string output_;
  int flush_count_ = 0;
};

}  // namespace

void FuzzSqlParser(std::string_view input) {
  const sql::Dialect dialect{(input.size() & 3) == 1, (input.size() & 3) == 2,
                             (input.size() & 7) == 3};
  std::string_view remaining_text = input;
  const StatusOr<sql::Statement> statement = sql::ParseNextStatement(&remaining_text, {dialect});

  sql::NormalizedStatement normalized;
  if (sql::Normalize(input, dialect, &normalized)) {
    TL_CHECK(sql::ParseNormalized(input, dialect, normalized).ok() == statement.ok());
    TL_CHECK(!statement.ok() || normalized.end_offset == input.size() - remaining_text.size());
  }
  if (!statement.ok()) return;
  if (const auto* select = std::get_if<sql::SelectStatement>(&statement->node)) {
    CheckFormatRoundTrip(*select->query);
  }
  FuzzSqlParser(remaining_text);
}

void FuzzSqlStatements(std::string_view input) {
  if (!sql::ParseStatement(input.substr(0, input.find(';'))).ok()) return;
  SteppedDatabase database(2);
  SetUpTables(database);
  RunScript(input, database);
}

std::vector<std::string> MakeSqlSeeds() {
  std::vector<std::string> seeds;
  std::ifstream file(SEED_SCRIPT_PATH);
  for (std::string line; std::getline(file, line);) seeds.push_back(line);
  return seeds;
}

void FuzzLeafProgram(std::string_view input) {
  static const FixedContext::Entries entries = [] {
    SteppedDatabase database(1);
    SetUpTables(database);
    return database.data().ReadCommittedEntries(0);
  }();
  ByteReader reader(input);
  FixedContext context{entries, reader.ReadString(), reader.ReadString()};
  const auto program = execution::LoadProgram(reader.remaining());
  if (program.ok()) (*program)->Run(context).IgnoreError();
}

std::vector<std::string> MakeLeafProgramSeeds() {
  std::vector<std::string> seeds;
  recorded_runs = &seeds;
  for (const std::string& script : MakeSqlSeeds()) {
    SteppedDatabase database(
        2, [](std::string_view code) -> StatusOr<std::shared_ptr<const access::LoadedProgram>> {
          return std::make_shared<const RecordingProgram>(code);
        });
    SetUpTables(database);
    RunScript(script, database);
  }
  recorded_runs = nullptr;
  std::ranges::sort(seeds);
  seeds.erase(std::unique(seeds.begin(), seeds.end()), seeds.end());
  return seeds;
}

}  // namespace twinleaf::fuzz
