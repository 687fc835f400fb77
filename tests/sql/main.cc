#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "tests/sql/runner.h"

namespace twinleaf::sql_runner {
namespace {

struct Options {
  std::vector<std::string> paths;
  uint32_t partition_count = 16;
  std::optional<size_t> spill_threshold;
  uint16_t port = 0;
  std::string setup_statement;
  bool should_update = false;
};

Status RunFile(const std::string& path, const Options& options, Totals& totals) {
  TL_ASSIGN_OR_RETURN(std::vector<Record> records, ReadScript(path));
  TL_ASSIGN_OR_RETURN(
      const std::unique_ptr<Engine> engine,
      options.port != 0 ? ConnectToServer(options.port)
                        : CreateSimulatedEngine(options.partition_count, options.spill_threshold));
  if (!options.setup_statement.empty()) {
    const Answer answer = engine->Execute(options.setup_statement);
    if (answer.error_number != 0) return absl::InvalidArgumentError(answer.error_message);
  }
  TL_RETURN_IF_ERROR(RunScript(path, records, *engine, options.should_update, totals));
  return options.should_update ? WriteScript(records, path) : OkStatus();
}

}  // namespace
}  // namespace twinleaf::sql_runner

int main(int argument_count, char** arguments) {
  twinleaf::sql_runner::Options options;
  CLI::App app("Runs sqllogictest scripts, each in a new database named sqllogictest.");
  app.add_option("scripts", options.paths, "Script files, plain or gzip")->required();
  app.add_option("--partitions", options.partition_count, "Partitions of the in-process server")
      ->check(CLI::PositiveNumber);
  app.add_option("--port", options.port, "Use the Twinleaf or MySQL server on this loopback port");
  app.add_option("--setup", options.setup_statement, "A statement to run before each script");
  app.add_option("--spill-threshold", options.spill_threshold,
                 "The bytes from which each buffer of the in-process server spills");
  app.add_flag("--update", options.should_update, "Store the actual lines in `result` records");
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_level(spdlog::level::warn);
  twinleaf::sql_runner::Totals totals;
  for (const std::string& path : options.paths) {
    if (const twinleaf::Status status = RunFile(path, options, totals); !status.ok()) {
      fmt::print(stderr, "{}\n", twinleaf::GetMessage(status));
      return 2;
    }
  }
  fmt::print("{} passed, {} refused, {} wrong\n", totals.passed, totals.refused, totals.wrong);
  return totals.refused + totals.wrong == 0 ? 0 : 1;
}
