#include "tests/simulation/overload/simulated_load.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace twinleaf::simulation {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kPoolTimeout = std::chrono::seconds(1);
constexpr size_t kConcurrentLoginCount = 32;

}  // namespace

SimulatedLoad::SimulatedLoad(SimulatedCluster* cluster, size_t connection_count,
                             bench::RetryPolicy policy)
    : cluster_(cluster),
      loop_(cluster->client_environment().loop),
      policy_(policy),
      random_(cluster->simulator().random()()),
      fibers_(loop_) {
  for (size_t index = 0; index < kConcurrentLoginCount; ++index) {
    fibers_.Start([this, connection_count] {
      const auto& aggregators = cluster_->aggregators();
      while (clients_.size() < connection_count) {
        aggregator::TestClient& client = clients_.emplace_back(
            &cluster_->simulator(), cluster_->client_environment(),
            aggregators[clients_.size() % aggregators.size()]->GetMysqlAddress());
        const std::string answer = client.LogIn("root", SimulatedCluster::kRootPassword, "shop");
        if (answer != "OK") return cluster_->ReportViolation("a login got " + answer);
        idle_clients_.push_back(&client);
      }
    });
  }
  cluster_->WaitUntil([this] { return fibers_.size() == 0; });
}

void SimulatedLoad::StartSource(const std::string& name, double operations_per_second,
                                Generator generator) {
  sources_[name] = {operations_per_second, std::move(generator), cluster_->now(),
                    std::make_unique<io::Timer>(loop_)};
  ScheduleArrival(name);
}

void SimulatedLoad::Drain() {
  sources_.clear();
  queue_.clear();
  is_draining_ = true;
  if (!cluster_->WaitUntil([this] { return fibers_.size() == 0; })) {
    cluster_->ReportViolation(fmt::format("{} operations did not end", fibers_.size()));
  }
}

SimulatedLoad::Summary SimulatedLoad::Summarize(const std::set<std::string>& names, Duration start,
                                                Duration end) const {
  const auto is_in_interval = [&](Duration time) { return start <= time && time < end; };
  double statement_count = 0;
  double started_count = 0;
  std::vector<Duration> latencies;
  for (const Operation& operation : operations_) {
    if (!names.contains(operation.name)) continue;
    if (is_in_interval(operation.start_time)) ++started_count;
    if (!operation.has_succeeded) continue;
    if (is_in_interval(operation.start_time)) {
      latencies.push_back(operation.end_time - operation.start_time);
    }
    if (!is_in_interval(operation.end_time)) continue;
    for (const std::string& sql : operation.statements) {
      if (sql != "BEGIN" && sql != "COMMIT") ++statement_count;
    }
  }
  std::ranges::sort(latencies);
  return {statement_count / Seconds(end - start).count(),
          static_cast<double>(latencies.size()) / std::max(started_count, 1.0),
          latencies.empty() ? Duration::max() : latencies[latencies.size() * 99 / 100]};
}

size_t SimulatedLoad::CountSuccesses(const std::string& name) const {
  return std::ranges::count_if(operations_, [&](const Operation& operation) {
    return operation.name == name && operation.has_succeeded;
  });
}

std::string SimulatedLoad::FormatTimeline(Duration start) const {
  constexpr Duration kStep = std::chrono::seconds(1);
  std::set<std::string> names;
  for (const Operation& operation : operations_) names.insert(operation.name);
  std::string text;
  for (Duration time = start; time < operations_.back().start_time; time += kStep) {
    text += fmt::format("\n{:2} s", (time - start) / kStep);
    for (const std::string& name : names) {
      const Summary summary = Summarize({name}, time, time + kStep);
      text += fmt::format(" | {} {:4.0f}/s {:3.0f}%", name, summary.statements_per_second,
                          100 * summary.success_share);
    }
  }
  return text;
}

// The arrival times do not depend on the delays of the clients' loop.
void SimulatedLoad::ScheduleArrival(const std::string& name) {
  Source& source = sources_.at(name);
  const Seconds delay(std::exponential_distribution(source.operations_per_second)(random_));
  source.next_time += duration_cast<Duration>(delay);
  source.timer->Start(source.next_time - cluster_->now(), [this, &source, name] {
    policy_.RecordOperation();
    Enqueue(&operations_.emplace_back(Operation{name, source.generator(random_), cluster_->now()}));
    ScheduleArrival(name);
  });
}

void SimulatedLoad::Enqueue(Operation* operation) {
  operation->queue_time = cluster_->now();
  queue_.push_back(operation);
  if (idle_clients_.empty()) return;
  aggregator::TestClient* client = idle_clients_.front();
  idle_clients_.pop_front();
  fibers_.Start([this, client] {
    while (!queue_.empty()) {
      Operation* next = queue_.front();
      queue_.pop_front();
      if (cluster_->now() - next->queue_time <= kPoolTimeout) RunOperation(*client, next);
    }
    idle_clients_.push_back(client);
  });
}

void SimulatedLoad::RunOperation(aggregator::TestClient& client, Operation* operation) {
  while (!is_draining_) {
    std::string answer;
    operation->has_succeeded = std::ranges::all_of(operation->statements, [&](const auto& sql) {
      answer = client.Query(sql);
      return answer.starts_with("OK") || client.rows().has_value();
    });
    operation->end_time = cluster_->now();
    if (operation->has_succeeded) return;
    if (!answer.starts_with("ERROR 1213:")) {
      return cluster_->ReportViolation(fmt::format("{} got {}", operation->name, answer));
    }
    const std::optional<Duration> delay = policy_.ChooseDelay(
        answer, cluster_->now() - operation->start_time, operation->history, random_);
    if (!delay) return;
    if (!policy_.KeepsConnection()) {
      if (!operation->backoff_timer) operation->backoff_timer = std::make_unique<io::Timer>(loop_);
      return operation->backoff_timer->Start(*delay, [this, operation] { Enqueue(operation); });
    }
    io::SleepFiber(*delay);
  }
}

}  // namespace twinleaf::simulation
