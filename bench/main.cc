// The command line of the `twinleaf-bench` program.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <map>
#include <string>

#include "bench/commands.h"
#include "io/linux/process_limits.h"

namespace twinleaf::bench {
namespace {

template <typename Enum>
void AddChoice(CLI::App& command, const char* name, Enum& value, const char* description,
               const std::map<std::string, Enum>& choices) {
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& choice) { value = choices.at(choice); },
          description)
      ->check(CLI::IsMember(choices));
}

void AddOptions(CLI::App& command, Options& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--hosts", options.hosts, "HOST:PORT of each server")
      ->delimiter(',')
      ->required();
  command
      .add_option("--reconnect-hosts", options.reconnect_hosts,
                  "For lost connections; default: --hosts")
      ->delimiter(',');
  command.add_option("--tls-ca", options.tls_ca_path, "Use MySQL's TLS, and trust this PEM file");
  command.add_option("--user", options.user);
  command.add_option("--password", options.password);
  command.add_option("--database", options.database, "`load` drops and creates it");
  AddChoice(command, "--dialect", options.dialect, "Default: twinleaf",
            {{"twinleaf", Dialect::kTwinleaf},
             {"mysql", Dialect::kMysql},
             {"postgresql", Dialect::kPostgresql}});
  command.add_option("--scale", options.scale, "Customers and items, in ten thousands")
      ->check(CLI::Range(1, 100000));
  command
      .add_option("--connections", options.connection_count,
                  "The default grows with --rate. Dashboards use 4 more")
      ->check(CLI::Range(1, 1000000));
  command.add_option("--ledger", options.ledger_directory,
                     "The directory in which `run` records outcomes for `verify`");
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
  command.add_option("--seed", options.seed);
  command.add_option("--rate", options.rate, "Statements/s, offered open loop; 0 is a closed loop")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--duration", options.duration_seconds, "Seconds; SIGINT ends a run earlier")
      ->check(CLI::PositiveNumber);
  command.add_option("--warmup", options.warmup_seconds, "Seconds before the measured duration");
  command.add_option("--start-time", options.start_unix_time,
                     "Connect, and then wait until this Unix time");
  command.add_option("--error-log", options.error_log_path,
                     "Append each error to this file, as a line of JSON");
  AddChoice(command, "--protocol", options.protocol, "Default: prepared",
            {{"prepared", Protocol::kPrepared}, {"text", Protocol::kText}});
  AddChoice(command, "--mix", options.mix, "Default: marketplace",
            {{"marketplace", Mix::kMarketplace},
             {"hot-row", Mix::kHotRow},
             {"hot-item", Mix::kHotItem},
             {"sale", Mix::kSale}});
  command.add_flag("--reads-in-transactions", options.reads_in_transactions,
                   "Put each read between BEGIN and COMMIT, which are not counted");
  command.add_option("--dashboard-rate", options.dashboard_rate, "Dashboards per second")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--zipf", options.zipf_exponent, "The skew of customers and viewed items")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--checkout-zipf", options.checkout_zipf_exponent, "The skew of bought items")
      ->check(CLI::NonNegativeNumber);
  AddChoice(command, "--retry-policy", options.retry_mode,
            "Retry error 1213 with backoff: as the manual recommends, or without a budget",
            {{"budget", RetryMode::kBudget}, {"all", RetryMode::kAll}});
  command.add_option("--retries", options.retry_count, "Immediate retries after error 1213")
      ->excludes("--retry-policy");
  command
      .add_option("--pool-timeout", options.pool_timeout_seconds,
                  "Seconds that an operation waits for a connection; 0 is no limit")
      ->check(CLI::NonNegativeNumber);
  command
      .add_option("--read-cost", options.read_cost,
                  "Each point read hashes this many times 16 KB, to load the leaves")
      ->check(CLI::Range(0, 1000));
  command.add_option("--processes", options.process_count, "Worker processes; 0 chooses a count")
      ->check(CLI::Range(0U, kMaxProcessCount));
  command.add_option("--instance", options.instance, "Distinct for programs that run at one time")
      ->check(CLI::Range(0U, kMaxInstanceCount - 1));
}

}  // namespace
}  // namespace twinleaf::bench

int main(int argc, char** argv) {
  namespace bench = twinleaf::bench;
  twinleaf::io::PrepareProcessForConnections();

  bench::Options options;
  CLI::App app("A load generator for Twinleaf and other servers that speak the MySQL protocol");
  app.require_subcommand(1);
  CLI::App* marketplace =
      app.add_subcommand("marketplace", "Reads, updates, checkouts and dashboards")
          ->require_subcommand(1);
  CLI::App* load = marketplace->add_subcommand("load", "Create the database and its initial data");
  CLI::App* run = marketplace->add_subcommand("run", "Run the workload and check its answers");
  CLI::App* verify = marketplace->add_subcommand("verify", "Check the data against the ledger");
  for (CLI::App* command : {load, run, verify}) bench::AddOptions(*command, options);
  load->add_flag("--materialized-views", options.creates_views,
                 "Also create a materialized view for the dashboards");
  CLI11_PARSE(app, argc, argv);
  if (run->parsed() && run->count("--connections") == 0) {
    // Enough for an open loop whose statements take 20 ms.
    options.connection_count = static_cast<uint32_t>(
        std::clamp<double>(options.rate * 0.02, options.connection_count, 25'000));
  }

  const twinleaf::Status status = load->parsed()  ? LoadMarketplace(options)
                                  : run->parsed() ? RunMarketplace(options)
                                                  : VerifyMarketplace(options);
  if (status.ok()) return EXIT_SUCCESS;
  fmt::print(stderr, "twinleaf-bench: {}\n", twinleaf::GetMessage(status));
  return EXIT_FAILURE;
}
