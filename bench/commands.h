#ifndef TWINLEAF_BENCH_COMMANDS_H_
#define TWINLEAF_BENCH_COMMANDS_H_

#include <string>
#include <vector>

#include "base/status.h"
#include "bench/options.h"

// The subcommands of `twinleaf-bench marketplace`. Each prints its result to standard output.
namespace twinleaf::bench {

// Replaces the database with one that has only the categories.
Status CreateMarketplace(const Options& options);

// Inserts this instance's share of the initial data, and clears the ledger. The only instance
// calls CreateMarketplace() first.
Status LoadMarketplace(const Options& options);

// Runs the workload and adds to the ledger. Fails if an answer was wrong.
Status RunMarketplace(Options options);

// Fails if the tables disagree with each other or with the ledger. No run may be in progress.
// One of several instances checks its share of the tables and its own ledger, and prints a report.
Status VerifyMarketplace(const Options& options);

// Completes a verification from the reports of all its instances.
Status MergeVerificationReports(const std::vector<std::string>& paths, bool prints_json);

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_COMMANDS_H_
