// The parent process of a run: starts the workers, prints progress and reports the result.

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/errors.h"
#include "bench/commands.h"
#include "bench/worker.h"

namespace twinleaf::bench {
namespace {

using Json = nlohmann::ordered_json;
using Phase = SharedState::Phase;
using std::chrono::steady_clock;

constexpr uint32_t kConnectionsPerProcess = 4000;
constexpr uint32_t kClosedLoopConnectionsPerProcess = 32;
constexpr double kRatePerProcess = 15000;
constexpr auto kProgressPollPeriod = std::chrono::milliseconds(10);

std::atomic<bool> is_interrupted = false;

uint32_t ChooseProcessCount(const Options& options) {
  const uint32_t for_load = options.rate > 0
                                ? static_cast<uint32_t>(options.rate / kRatePerProcess)
                                : options.connection_count / kClosedLoopConnectionsPerProcess;
  const uint32_t max_for_load = std::thread::hardware_concurrency() / 3;
  return 1 + std::max(std::min(for_load, max_for_load),
                      options.connection_count / kConnectionsPerProcess);
}

Json DescribeInterval(const Totals& totals, double seconds) {
  const auto get_rate = [seconds](uint64_t count) {
    return std::round(static_cast<double>(count) / seconds * 10) / 10;
  };
  const uint64_t statement_count =
      totals.GetCount(LatencyKind::kRead) + totals.GetCount(LatencyKind::kWrite);
  Json result = {{"statement_count", statement_count},
                 {"statements_per_second", get_rate(statement_count)}};
  for (size_t i = 0; i < kLatencyKindNames.size(); ++i) {
    const auto kind = static_cast<LatencyKind>(i);
    result[kLatencyKindNames[i]] = {{"count", totals.GetCount(kind)},
                                    {"per_second", get_rate(totals.GetCount(kind))},
                                    {"p50_ms", totals.GetQuantileMilliseconds(kind, 0.5)},
                                    {"p99_ms", totals.GetQuantileMilliseconds(kind, 0.99)},
                                    {"p999_ms", totals.GetQuantileMilliseconds(kind, 0.999)},
                                    {"max_ms", totals.GetQuantileMilliseconds(kind, 1)}};
  }
  for (size_t i = 0; i < kEventNames.size(); ++i) {
    const auto event = static_cast<Event>(i);
    (event == Event::kSoldOut ? result : result["errors"])[kEventNames[i]] = totals.GetCount(event);
  }
  for (size_t category = 0; category < kOperationCategoryNames.size(); ++category) {
    for (size_t i = 0; i < kOperationResultNames.size(); ++i) {
      result["operations"][kOperationCategoryNames[category]][kOperationResultNames[i]] =
          totals.GetCount(static_cast<OperationCategory>(category),
                          static_cast<OperationResult>(i));
    }
  }
  return result;
}

// Returns the operations that succeeded and the refusals of each category that had a refusal or a
// timeout, such as "; updates 620 of 1000, 410 refusals".
std::string FormatGoodput(const Json& interval) {
  std::string text;
  for (const auto& [name, counts] : interval["operations"].items()) {
    if (counts["refused"] == 0 && counts["timed_out"] == 0) continue;
    text += fmt::format("; {} {} of {}, {} refusals", name, counts["succeeded"].dump(),
                        counts["offered"].dump(), counts["refused"].dump());
  }
  return text;
}

void PrintOperations(const Json& report) {
  fmt::print("{:<12}{:>12}\n", "", fmt::join(kOperationResultNames, ""));
  for (const auto& [name, counts] : report["operations"].items()) {
    fmt::print("{:<12}", name);
    for (const Json& count : counts) fmt::print("{:>12}", count.dump());
    fmt::print("\n");
  }
}

std::string FormatErrors(const Json& interval) {
  std::string text;
  for (const auto& [name, count] : interval["errors"].items()) {
    if (count != 0) text += fmt::format("{}{} {}", text.empty() ? "" : ", ", name, count.dump());
  }
  return text.empty() ? "none" : text;
}

void PrintReport(const Json& report) {
  fmt::print("\n{:.0f} statements/s over {:.0f} s\n{:<12}{:>12}{:>10}{:>10}{:>10}\n",
             report["statements_per_second"].get<double>(), report["seconds"].get<double>(), "",
             "per second", "p50 ms", "p99 ms", "p99.9 ms");
  for (const char* name : kLatencyKindNames) {
    const auto get = [&](const char* field) { return report[name][field].get<double>(); };
    fmt::print("{:<12}{:>12.1f}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, get("per_second"),
               get("p50_ms"), get("p99_ms"), get("p999_ms"));
  }
  if (!FormatGoodput(report).empty()) PrintOperations(report);
  fmt::print("Sold-out checkouts: {}. Errors: {}.\n", report["sold_out"].dump(),
             FormatErrors(report));
}

void StartWorker(const Options& options, uint32_t index, KeyDistributions& keys,
                 SharedState& shared) {
  const pid_t pid = fork();
  TL_CHECK(pid >= 0, "fork failed with errno {}", errno);
  if (pid > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Status status = RunWorker(options, index, keys, shared);
  if (!status.ok()) fmt::print(stderr, "worker {}: {}\n", index, GetMessage(status));
  std::_Exit(status.ok() ? EXIT_SUCCESS : EXIT_FAILURE);
}

Status WaitForConnections(const Options& options, const SharedState::Control& control) {
  while (control.connected_worker_count < options.process_count) {
    if (is_interrupted || waitpid(-1, nullptr, WNOHANG) > 0) {
      return MakeError(errors::kNetwork, "the workers did not open all connections");
    }
    std::this_thread::sleep_for(kProgressPollPeriod);
  }
  return OkStatus();
}

Status WaitForWorkers() {
  Status status;
  for (int exit_status = 0; wait(&exit_status) > 0;) {
    if (exit_status != 0) status = MakeError(errors::kInternal, "a worker process failed");
  }
  return status;
}

}  // namespace

Status RunMarketplace(Options options) {
  if (options.process_count == 0) options.process_count = ChooseProcessCount(options);
  options.process_count =
      std::min({options.process_count, options.connection_count, kMaxProcessCount});
  SharedState shared(options);
  KeyDistributions keys(options);
  std::signal(SIGINT, [](int) { is_interrupted = true; });
  for (uint32_t index = 0; index < options.process_count; ++index)
    StartWorker(options, index, keys, shared);
  SharedState::Control& control = shared.control[0];
  TL_RETURN_IF_ERROR(WaitForConnections(options, control));
  fmt::print(stderr, "{} connections in {} processes\n", options.connection_count,
             options.process_count);

  std::this_thread::sleep_until(std::chrono::system_clock::time_point() +
                                std::chrono::duration<double>(options.start_unix_time));
  control.phase = Phase::kRunning;
  const auto start_time = steady_clock::now();
  const std::chrono::duration<double> start_wall_time =
      std::chrono::system_clock::now().time_since_epoch();
  Totals previous;
  Totals after_warmup;
  Json timeline = Json::array();
  uint32_t second = 0;
  while (second < options.warmup_seconds + options.duration_seconds && !is_interrupted) {
    std::this_thread::sleep_until(start_time + std::chrono::seconds(++second));
    const Totals current(shared.counters);
    const Json& interval = timeline.emplace_back(DescribeInterval(current - previous, 1));
    previous = current;
    if (second == options.warmup_seconds) after_warmup = current;
    // With --json a caller may leave standard error unread, so the timeline replaces these lines.
    if (options.prints_json) continue;
    fmt::print(
        stderr, "{:4} s {:8} statements/s, p99 read {:.2f} ms, write {:.2f} ms, errors: {}{}\n",
        second, interval["statement_count"].get<uint64_t>(),
        interval["reads"]["p99_ms"].get<double>(), interval["writes"]["p99_ms"].get<double>(),
        FormatErrors(interval), FormatGoodput(interval));
  }
  control.phase = Phase::kStopping;
  const Status status = WaitForWorkers();

  // The totals include the operations that finished late, so that the slowest ones are not hidden.
  const Totals totals(shared.counters);
  const double seconds = std::max<double>(1, second - std::min(second, options.warmup_seconds));
  Json report = DescribeInterval(totals - after_warmup, seconds);
  report.update(
      {{"seconds", seconds}, {"start_unix_time", start_wall_time.count()}, {"timeline", timeline}});
  options.prints_json ? fmt::print("{}\n", report.dump()) : PrintReport(report);
  TL_RETURN_IF_ERROR(status);
  if (const uint64_t count = totals.GetCount(Event::kWrongAnswer)) {
    return MakeError(errors::kCorruption, "{} answers were wrong", count);
  }
  return OkStatus();
}

}  // namespace twinleaf::bench
