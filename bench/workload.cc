#include "bench/workload.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <numeric>
#include <vector>

#include "base/errors.h"

namespace twinleaf::bench {
namespace {

constexpr ErrorCode kWrongAnswer{60100, "HY000"};
constexpr ErrorCode kSoldOut{60101, "HY000"};

constexpr double kSecondItemProbability = 0.3;
// Stock decrements, order, lines, payment and commit.
constexpr double kStatementsPerCheckout = 5 + kSecondItemProbability;
// Operations per 100 statements, in the order of Workload::Kind: 75 reads and 25 writes.
constexpr double kCheckoutWeight = 2.5;
constexpr std::array<double, 6> kWeights = {
    25, 25, 10, 15, 25 - kCheckoutWeight* kStatementsPerCheckout, kCheckoutWeight};

// The share of the marketplace's checkouts that are for the sale item.
constexpr double kSaleProbability = 0.04;
// A checkout asks for two units on average, so this meets half of the demand.
constexpr double kRestockProbability = 1.0 / kRestockUnitCount;

constexpr size_t kPageSize = 10;
constexpr Duration kRevenueWindow = std::chrono::seconds(5);
constexpr std::array kStatuses = {"packed", "shipped", "delivered"};

constexpr int64_t kWorkerIdCount = kMaxInstanceCount * kMaxProcessCount;

// The high part of an order id: tens of microseconds since 1970.
int64_t GetOrderTime(WallTime time) {
  return time.time_since_epoch() / std::chrono::microseconds(10);
}

int64_t ParseInteger(const std::string& text) { return std::strtoll(text.c_str(), nullptr, 10); }

Status CheckAnswer(bool is_correct, std::string_view subject, int64_t id,
                   const QueryResult& result) {
  if (is_correct) return OkStatus();
  return MakeError(kWrongAnswer, "wrong answer for {} {}: {}", subject, id, result.rows);
}

// An error leaves the outcome of a commit unknown only if it says so or the connection broke.
Outcome GetOutcome(const SqlConnection& connection, const Status& status) {
  if (status.ok()) return Outcome::kAcknowledged;
  const bool is_unknown =
      !connection.IsOpen() || GetErrorCode(status).sql_state == errors::kOutcomeUnknown.sql_state;
  return is_unknown ? Outcome::kUnknown : Outcome::kRefused;
}

// The conditions are true, and differ so that no server evaluates them only once.
std::string FormatCostlyConditions(std::string_view column, uint32_t count) {
  std::string conditions;
  for (uint32_t index = 0; index < count; ++index) {
    conditions += fmt::format(" AND MD5(REPEAT(MD5(CONCAT({}, {})), 500)) <> ''", column, index);
  }
  return conditions;
}

}  // namespace

OperationCategory Workload::Operation::GetCategory() const {
  if (kind < Kind::kOrderHistory) return OperationCategory::kPointRead;
  if (kind == Kind::kOrderHistory) return OperationCategory::kHistory;
  if (kind >= Kind::kCategoryDashboard) return OperationCategory::kDashboard;
  return kind == Kind::kCheckout ? OperationCategory::kCheckout : OperationCategory::kUpdate;
}

ZipfKeys::ZipfKeys(int64_t count, double exponent) : count_(count) {
  std::vector<double> weights(count);
  for (int64_t rank = 0; rank < count; ++rank) weights[rank] = std::pow(rank + 1, -exponent);
  ranks_ = std::discrete_distribution<int64_t>(weights.begin(), weights.end());
}

int64_t ZipfKeys::DrawId(std::mt19937_64& random) {
  // A prime above every count, so the multiplication permutes the ranks.
  constexpr int64_t kMultiplier = 2654435761;
  return ranks_(random) * kMultiplier % count_ + 1;
}

Workload::Workload(const Options& options, uint32_t worker_index, const io::Clock* clock,
                   KeyDistributions* keys, std::span<CustomerHistory> histories, Counters* counters)
    : options_(options),
      dataset_(options.scale),
      worker_index_(options.instance * kMaxProcessCount + worker_index),
      clock_(clock),
      keys_(keys),
      histories_(histories),
      counters_(counters),
      customer_read_sql_("SELECT name, email FROM customers WHERE customer_id = ?" +
                         FormatCostlyConditions("name", options.read_cost)),
      item_read_sql_("SELECT title, price, stock FROM inventory WHERE item_id = ?" +
                     FormatCostlyConditions("title", options.read_cost)),
      order_read_sql_(
          "SELECT status, revision, total FROM orders WHERE customer_id = ? AND order_id = ?" +
          FormatCostlyConditions("status", options.read_cost)),
      random_(options.seed * kMaxInstanceCount * kMaxProcessCount + worker_index_),
      kinds_(kWeights.begin(), kWeights.end()) {}

double Workload::GetStatementsPerOperation() const {
  if (options_.mix == Mix::kHotRow) return 1;
  if (options_.mix != Mix::kMarketplace) return kStatementsPerCheckout - kSecondItemProbability;
  return 100 / std::accumulate(kWeights.begin(), kWeights.end(), 0.0);
}

Workload::Operation Workload::DrawOperation(MonotonicTime scheduled_time) {
  Operation operation{.kind = static_cast<Kind>(kinds_(random_)),
                      .scheduled_time = scheduled_time,
                      .customer_id = keys_->general.DrawId(random_),
                      .item_id = kHotItemId,
                      .small_number = static_cast<int64_t>(random_() % kInitialOrderCount) + 1};
  if (options_.mix == Mix::kSale ||
      (options_.mix == Mix::kMarketplace && operation.kind == Kind::kCheckout &&
       std::bernoulli_distribution(kSaleProbability)(random_))) {
    operation.item_id = kSaleItemId;
    operation.kind = std::bernoulli_distribution(kRestockProbability)(random_) ? Kind::kRestock
                                                                               : Kind::kCheckout;
  } else if (options_.mix != Mix::kMarketplace) {
    operation.kind = options_.mix == Mix::kHotRow ? Kind::kHotRowUpdate : Kind::kCheckout;
  } else if (operation.kind == Kind::kItemRead || operation.kind == Kind::kCheckout) {
    ZipfKeys& items = operation.kind == Kind::kCheckout ? keys_->bought_items : keys_->general;
    operation.item_id = items.DrawId(random_);
    if (operation.kind == Kind::kCheckout &&
        std::bernoulli_distribution(kSecondItemProbability)(random_)) {
      // Ascending ids keep checkouts from deadlocking, as a careful application would.
      const int64_t other_id = items.DrawId(random_);
      if (other_id != operation.item_id)
        operation.second_item_id = std::max(operation.item_id, other_id);
      operation.item_id = std::min(operation.item_id, other_id);
    }
  }
  return operation;
}

Workload::Operation Workload::DrawDashboard(MonotonicTime scheduled_time) {
  constexpr std::array kKinds = {Kind::kCategoryDashboard, Kind::kRecentOrdersDashboard,
                                 Kind::kRevenueDashboard};
  return {.kind = kKinds[dashboard_count_++ % kKinds.size()], .scheduled_time = scheduled_time};
}

Status Workload::Run(SqlConnection& connection, const Operation& operation) {
  Attempt attempt{connection, operation.scheduled_time};
  Status status = options_.reads_in_transactions && operation.kind <= Kind::kOrderHistory
                      ? RunAttemptInTransaction(attempt, operation)
                      : RunAttempt(attempt, operation);
  if (!status.ok()) RecordFailure(attempt, operation, status);
  return HasErrorCode(status, kSoldOut) ? OkStatus() : status;
}

Status Workload::RunAttemptInTransaction(Attempt& attempt, const Operation& operation) {
  SqlConnection& connection = attempt.connection;
  TL_RETURN_IF_ERROR(connection.ExecuteText("BEGIN").status());
  Status status = RunAttempt(attempt, operation);
  if (connection.IsOpen()) status.Update(connection.ExecuteText("COMMIT").status());
  return status;
}

Status Workload::RunAttempt(Attempt& attempt, const Operation& operation) {
  switch (operation.kind) {
    case Kind::kCustomerRead:
      return ReadCustomer(attempt, operation);
    case Kind::kItemRead:
      return ReadItem(attempt, operation);
    case Kind::kOrderRead:
      return ReadOrder(attempt, operation);
    case Kind::kOrderHistory:
      return ReadOrderHistory(attempt, operation);
    case Kind::kStatusUpdate:
      return UpdateStatus(attempt, operation);
    case Kind::kCheckout:
      return CheckOut(attempt, operation);
    case Kind::kHotRowUpdate:
      return WriteCounted(
          attempt, ledger_.hot_row_updates,
          "UPDATE inventory SET promotion_units = promotion_units - 1 WHERE item_id = ?",
          {operation.item_id});
    case Kind::kRestock:
      return WriteCounted(attempt, ledger_.restocks,
                          "UPDATE inventory SET stock = stock + ? WHERE item_id = ?",
                          {kRestockUnitCount, operation.item_id});
    case Kind::kCategoryDashboard:
      return ShowCategories(attempt);
    case Kind::kRecentOrdersDashboard:
      return ShowRecentOrders(attempt);
    case Kind::kRevenueDashboard:
      break;
  }
  return ShowRevenue(attempt);
}

Status Workload::ReadCustomer(Attempt& attempt, const Operation& operation) {
  const int64_t id = operation.customer_id;
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      Execute(attempt, LatencyKind::kRead, customer_read_sql_.c_str(), {id}));
  const auto& rows = result.rows;
  return CheckAnswer(rows.size() == 1 && rows[0][0] == Dataset::GetCustomerName(id) &&
                         rows[0][1] == Dataset::GetCustomerEmail(id),
                     "customer", id, result);
}

Status Workload::ReadItem(Attempt& attempt, const Operation& operation) {
  const int64_t id = operation.item_id;
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      Execute(attempt, LatencyKind::kRead, item_read_sql_.c_str(), {id}));
  const auto& rows = result.rows;
  return CheckAnswer(
      rows.size() == 1 && rows[0][0] == Dataset::GetItemTitle(id) &&
          rows[0][1] == FormatCents(Dataset::GetItemPriceCents(id)) &&
          ParseInteger(rows[0][2]) >= 0 &&
          (id == kSaleItemId || ParseInteger(rows[0][2]) <= Dataset::GetInitialStock(id)),
      "item", id, result);
}

Status Workload::ReadOrder(Attempt& attempt, const Operation& operation) {
  const int64_t id = operation.customer_id;
  const int64_t order_id = operation.small_number;
  const int64_t min_revision = histories_[id].status_update_counts[order_id - 1];
  TL_ASSIGN_OR_RETURN(const QueryResult result, Execute(attempt, LatencyKind::kRead,
                                                        order_read_sql_.c_str(), {id, order_id}));
  const auto& rows = result.rows;
  return CheckAnswer(rows.size() == 1 && ParseInteger(rows[0][1]) >= min_revision &&
                         rows[0][2] == FormatCents(dataset_.GetInitialOrderCents(id, order_id)),
                     "an order of customer", id, result);
}

Status Workload::ReadOrderHistory(Attempt& attempt, const Operation& operation) {
  const int64_t id = operation.customer_id;
  const int64_t min_order_id = histories_[id].highest_order_id;
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      Execute(attempt, LatencyKind::kRead,
                              "SELECT order_id, status, total FROM orders WHERE customer_id = ? "
                              "ORDER BY order_id DESC LIMIT 10",
                              {id}));
  const auto& rows = result.rows;
  const auto is_out_of_order = [](const auto& row, const auto& next_row) {
    return ParseInteger(row[0]) <= ParseInteger(next_row[0]);
  };
  return CheckAnswer(rows.size() >= kInitialOrderCount && rows.size() <= kPageSize &&
                         ParseInteger(rows[0][0]) >= min_order_id &&
                         (rows.size() == kPageSize || rows.back()[0] == "1") &&
                         std::ranges::adjacent_find(rows, is_out_of_order) == rows.end(),
                     "the history of customer", id, result);
}

Status Workload::UpdateStatus(Attempt& attempt, const Operation& operation) {
  TL_RETURN_IF_ERROR(WriteCounted(
      attempt, ledger_.status_updates,
      "UPDATE orders SET status = ?, revision = revision + 1 WHERE customer_id = ? AND order_id = "
      "?",
      {kStatuses[random_() % kStatuses.size()], operation.customer_id, operation.small_number}));
  ++histories_[operation.customer_id].status_update_counts[operation.small_number - 1];
  return OkStatus();
}

Status Workload::CheckOut(Attempt& attempt, const Operation& operation) {
  SqlConnection& connection = attempt.connection;
  Ledger::Payment& payment = ledger_.payments.emplace_back(
      Ledger::Payment{operation.customer_id, CreateOrderId(), 0, Outcome::kRefused});
  if (Status status = WriteOrder(attempt, operation, payment); !status.ok()) {
    if (connection.IsOpen()) connection.ExecuteText("ROLLBACK").IgnoreError();
    return status;
  }
  payment.outcome = Outcome::kUnknown;
  const Status status = connection.ExecuteText("COMMIT").status();
  payment.outcome = GetOutcome(connection, status);
  TL_RETURN_IF_ERROR(status);

  const MonotonicTime now = clock_->GetMonotonicTime();
  counters_->RecordLatency(LatencyKind::kWrite, now - attempt.start_time);
  counters_->RecordLatency(LatencyKind::kCheckout, now - operation.scheduled_time);
  std::atomic<int64_t>& highest_id = histories_[operation.customer_id].highest_order_id;
  for (int64_t id = highest_id; id < payment.order_id;) {
    if (highest_id.compare_exchange_weak(id, payment.order_id)) break;
  }
  return OkStatus();
}

Status Workload::WriteOrder(Attempt& attempt, const Operation& operation,
                            Ledger::Payment& payment) {
  const int64_t quantity = operation.small_number;
  TL_RETURN_IF_ERROR(attempt.connection.ExecuteText("BEGIN").status());
  for (const int64_t item_id : {operation.item_id, operation.second_item_id}) {
    if (item_id == 0) continue;
    TL_ASSIGN_OR_RETURN(
        const QueryResult result,
        Execute(attempt, LatencyKind::kWrite,
                "UPDATE inventory SET stock = stock - ? WHERE item_id = ? AND stock >= ?",
                {quantity, item_id, quantity}));
    if (result.affected_row_count == 0) {
      return MakeError(Dataset::IsScarce(item_id) ? kSoldOut : kWrongAnswer,
                       "item {} has too little stock", item_id);
    }
    payment.cents += quantity * Dataset::GetItemPriceCents(item_id);
  }
  const int64_t id = payment.customer_id;
  const int64_t order_id = payment.order_id;
  TL_RETURN_IF_ERROR(Write(attempt, 1, "INSERT INTO orders VALUES (?, ?, 'paid', 0, ?, ?)",
                           {id, order_id, Cents{payment.cents}, FormatWallTime({})}));
  const Cents price{Dataset::GetItemPriceCents(operation.item_id)};
  TL_RETURN_IF_ERROR(operation.second_item_id == 0
                         ? Write(attempt, 1, "INSERT INTO order_lines VALUES (?, ?, ?, ?, ?)",
                                 {id, order_id, operation.item_id, quantity, price})
                         : Write(attempt, 2,
                                 "INSERT INTO order_lines VALUES (?, ?, ?, ?, ?), (?, ?, ?, ?, ?)",
                                 {id, order_id, operation.item_id, quantity, price, id, order_id,
                                  operation.second_item_id, quantity,
                                  Cents{Dataset::GetItemPriceCents(operation.second_item_id)}}));
  return Write(attempt, 1, "INSERT INTO payments VALUES (?, ?, ?)",
               {id, order_id, Cents{payment.cents}});
}

Status Workload::ShowCategories(Attempt& attempt) {
  TL_ASSIGN_OR_RETURN(
      const QueryResult result,
      Execute(attempt, LatencyKind::kDashboard,
              "SELECT c.name, COUNT(*), MIN(i.stock), AVG(i.price) FROM inventory i "
              "JOIN categories c ON c.category_id = i.category_id "
              "GROUP BY c.name ORDER BY c.name",
              {}));
  bool is_correct = result.rows.size() == kCategoryCount;
  for (int64_t i = 0; is_correct && i < kCategoryCount; ++i) {
    const auto& row = result.rows[i];
    is_correct = row[0] == Dataset::GetCategoryName(i + 1) &&
                 ParseInteger(row[1]) == dataset_.item_count() / kCategoryCount &&
                 ParseInteger(row[2]) >= 0;
  }
  return CheckAnswer(is_correct, "the categories, whose count is", kCategoryCount, result);
}

Status Workload::ShowRecentOrders(Attempt& attempt) {
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      Execute(attempt, LatencyKind::kDashboard,
                              "SELECT created_at, customer_id, total FROM orders "
                              "ORDER BY created_at DESC LIMIT 10",
                              {}));
  const auto is_later = [](const auto& row, const auto& other) { return row[0] > other[0]; };
  return CheckAnswer(
      result.rows.size() == kPageSize && std::ranges::is_sorted(result.rows, is_later),
      "the recent orders, whose count is", kPageSize, result);
}

Status Workload::ShowRevenue(Attempt& attempt) {
  // Orders that this worker began well inside the window and saw acknowledged must count.
  const int64_t first_order_id =
      GetOrderTime(clock_->GetWallTime() - kRevenueWindow / 2) * kWorkerIdCount;
  const std::string start_time = FormatWallTime(-kRevenueWindow);
  int64_t min_count = 0;
  for (auto payment = ledger_.payments.rbegin();
       payment != ledger_.payments.rend() && payment->order_id >= first_order_id; ++payment) {
    min_count += payment->outcome == Outcome::kAcknowledged ? 1 : 0;
  }
  TL_ASSIGN_OR_RETURN(
      const QueryResult result,
      Execute(attempt, LatencyKind::kDashboard,
              "SELECT COUNT(*), SUM(total) FROM orders WHERE created_at >= ?", {start_time}));
  return CheckAnswer(result.rows.size() == 1 && ParseInteger(result.rows[0][0]) >= min_count,
                     "the revenue, whose order count is at least", min_count, result);
}

StatusOr<QueryResult> Workload::Execute(Attempt& attempt, LatencyKind kind, const char* sql,
                                        std::initializer_list<Parameter> parameters) {
  StatusOr<QueryResult> result =
      options_.protocol == Protocol::kPrepared
          ? attempt.connection.ExecutePrepared(sql, parameters)
          : attempt.connection.ExecuteText(InterpolateParameters(sql, parameters));
  const MonotonicTime now = clock_->GetMonotonicTime();
  if (result.ok()) counters_->RecordLatency(kind, now - std::exchange(attempt.start_time, now));
  return result;
}

Status Workload::Write(Attempt& attempt, uint64_t expected_row_count, const char* sql,
                       std::initializer_list<Parameter> parameters) {
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      Execute(attempt, LatencyKind::kWrite, sql, parameters));
  if (result.affected_row_count == expected_row_count) return OkStatus();
  return MakeError(kWrongAnswer, "'{}' affected {} rows, expected {}",
                   InterpolateParameters(sql, parameters), result.affected_row_count,
                   expected_row_count);
}

Status Workload::WriteCounted(Attempt& attempt, WriteCounts& counts, const char* sql,
                              std::initializer_list<Parameter> parameters) {
  ++counts.unknown;
  Status status = Write(attempt, 1, sql, parameters);
  const Outcome outcome = GetOutcome(attempt.connection, status);
  if (outcome != Outcome::kUnknown) --counts.unknown;
  if (outcome == Outcome::kAcknowledged) ++counts.acknowledged;
  return status;
}

void Workload::RecordFailure(const Attempt& attempt, const Operation& operation,
                             const Status& status) {
  const ErrorCode code = GetErrorCode(status);
  Event event = Event::kOtherError;
  if (code == kWrongAnswer) {
    event = Event::kWrongAnswer;
  } else if (code == kSoldOut) {
    event = Event::kSoldOut;
  } else if (code == errors::kRetryable) {
    event = Event::kRetryableError;
  } else if (code.sql_state == errors::kOutcomeUnknown.sql_state) {
    event = Event::kUnknownOutcome;
  } else if (!attempt.connection.IsOpen()) {
    event = Event::kConnectionLost;
  }
  counters_->RecordEvent(event);
  if (event != Event::kSoldOut && error_log_.is_open()) {
    using Seconds = std::chrono::duration<double>;
    const nlohmann::json entry = {
        {"unix_time", Seconds(clock_->GetWallTime().time_since_epoch()).count()},
        {"latency_seconds", Seconds(clock_->GetMonotonicTime() - attempt.start_time).count()},
        {"is_dashboard", operation.GetCategory() == OperationCategory::kDashboard},
        {"number", code.number},
        {"message", std::string(GetMessage(status))}};
    error_log_ << entry.dump() << '\n' << std::flush;
  }
  if (event != Event::kSoldOut && reported_error_numbers_.insert(code.number).second) {
    fmt::print(stderr, "first error {} of worker {}: {}\n", code.number, worker_index_,
               GetMessage(status));
  }
}

// Unique among all workers of all instances and runs, and ascending within a worker.
int64_t Workload::CreateOrderId() {
  last_order_time_ = std::max(last_order_time_ + 1, GetOrderTime(clock_->GetWallTime()));
  return last_order_time_ * kWorkerIdCount + worker_index_;
}

std::string Workload::FormatWallTime(Duration offset) const {
  return absl::FormatTime("%Y-%m-%d %H:%M:%E6S", absl::FromChrono(clock_->GetWallTime() + offset),
                          absl::UTCTimeZone());
}

}  // namespace twinleaf::bench
