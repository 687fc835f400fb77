#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <atomic>
#include <future>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "bench/commands.h"
#include "bench/dataset.h"
#include "bench/fibers.h"
#include "bench/ledger.h"
#include "bench/sql_connection.h"

namespace twinleaf::bench {
namespace {

constexpr size_t kMaxExampleCount = 10;
// The customers or items that one thread holds in memory at a time.
constexpr int64_t kIdsPerRange = 20'000;
constexpr size_t kMaxThreadCount = 16;

// Reads the raw rows and does all arithmetic itself, so that it does not depend on the joins and
// aggregates of the server that it checks.
class Verifier {
 public:
  Verifier(const Options& options, Ledger ledger)
      : options_(options), dataset_(options.scale), ledger_(std::move(ledger)) {
    payments_by_range_.resize(CountRanges(dataset_.customer_count()));
    for (const Ledger::Payment& payment : ledger_.payments) {
      const int64_t id = std::clamp<int64_t>(payment.customer_id, 0, dataset_.customer_count());
      payments_by_range_[static_cast<size_t>(id / kIdsPerRange)].push_back(&payment);
    }
  }

  Status Verify() {
    TL_RETURN_IF_ERROR(CheckRanges(dataset_.customer_count(), &Verifier::CheckCustomers));
    if (const int64_t expected = dataset_.customer_count() * kInitialOrderCount;
        initial_order_count_ != expected) {
      AddViolation("{} loaded orders exist, expected {}", initial_order_count_.load(), expected);
    }
    TL_RETURN_IF_ERROR(CheckRanges(dataset_.item_count(), &Verifier::CheckItems));
    if (item_count_ != dataset_.item_count()) {
      AddViolation("{} items exist, expected {}", item_count_.load(), dataset_.item_count());
    }
    CheckWriteCount("hot-row updates", hot_row_update_count_, ledger_.hot_row_updates);
    CheckWriteCount("status updates", revision_sum_, ledger_.status_updates);
    return OkStatus();
  }

  void PrintResult(bool prints_json) const {
    if (prints_json) {
      fmt::print("{}\n", nlohmann::json{{"order_count", order_count_.load()},
                                        {"ledger_payment_count", ledger_.payments.size()},
                                        {"violation_count", violation_count_},
                                        {"examples", examples_}}
                             .dump());
      return;
    }
    for (const std::string& example : examples_) fmt::print("{}\n", example);
    fmt::print("Checked {} orders, {} items and {} ledger entries: {} violations.\n",
               order_count_.load(), dataset_.item_count(), ledger_.payments.size(),
               violation_count_);
  }

  size_t violation_count() const { return violation_count_; }

 private:
  struct Order {
    int row_count = 0;
    int payment_count = 0;
    int64_t total_cents = 0;
    int64_t line_cents = 0;
    int64_t paid_cents = 0;
  };

  using Orders = absl::flat_hash_map<std::pair<int64_t, int64_t>, Order>;

  // The first and the last range are open, so they include the rows whose ids should not exist.
  struct IdRange {
    std::string FormatQuery(std::string_view select, std::string_view column) const {
      const int64_t first_id = static_cast<int64_t>(index) * kIdsPerRange;
      return fmt::format("{} WHERE {} BETWEEN {} AND {}", select, column,
                         index == 0 ? INT64_MIN : first_id,
                         is_last ? INT64_MAX : first_id + kIdsPerRange - 1);
    }

    size_t index = 0;
    bool is_last = false;
  };

  static size_t CountRanges(int64_t max_id) {
    return static_cast<size_t>(max_id / kIdsPerRange) + 1;
  }

  // Calls `check` for each range of the ids up to `max_id`, on several threads.
  Status CheckRanges(int64_t max_id, Status (Verifier::*check)(SqlConnection&, const IdRange&)) {
    const size_t range_count = CountRanges(max_id);
    std::atomic<size_t> next_index = 0;
    const auto check_ranges = [&](const io::Environment& environment) {
      const auto connection = CreateConnection(options_, environment);
      Status status;
      for (size_t i = 0; i < options_.hosts.size() && !connection->IsOpen(); ++i) {
        status = connection->Open(options_.hosts[i], options_.database);
      }
      for (size_t i = next_index++; status.ok() && i < range_count; i = next_index++) {
        status = (this->*check)(*connection, IdRange{i, i + 1 == range_count});
      }
      return status;
    };
    std::vector<std::future<Status>> results(std::min(range_count, kMaxThreadCount));
    for (auto& result : results) {
      result = std::async(std::launch::async, [&] { return RunOnFiber(check_ranges); });
    }
    Status status;
    for (auto& result : results) status.Update(result.get());
    return status;
  }

  template <typename... Arguments>
  void AddViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::scoped_lock lock(mutex_);
    if (++violation_count_ > kMaxExampleCount) return;
    examples_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Calls `visit` with each row's values as integers. Amounts are in cents.
  template <typename Visitor>
  static Status VisitRows(SqlConnection& connection, std::string_view sql, Visitor visit) {
    TL_ASSIGN_OR_RETURN(const QueryResult result, connection.ExecuteText(sql));
    std::vector<int64_t> values;
    for (const auto& row : result.rows) {
      values.clear();
      for (const std::string& text : row) {
        if (!absl::SimpleAtoi(absl::StrReplaceAll(text, {{".", ""}}), &values.emplace_back())) {
          return MakeError(errors::kCorruption, "'{}' returned '{}', expected a number", sql, text);
        }
      }
      visit(values);
    }
    return OkStatus();
  }

  Status CheckCustomers(SqlConnection& connection, const IdRange& range) {
    const auto visit_rows = [&](std::string_view select, auto visit) {
      return VisitRows(connection, range.FormatQuery(select, "customer_id"), visit);
    };
    Orders orders;
    TL_RETURN_IF_ERROR(visit_rows("SELECT customer_id, order_id, total, revision FROM orders",
                                  [&](const auto& row) {
                                    Order& order = orders[{row[0], row[1]}];
                                    ++order.row_count;
                                    order.total_cents = row[2];
                                    if (row[3] != 0) revision_sum_ += row[3];
                                  }));
    TL_RETURN_IF_ERROR(
        visit_rows("SELECT customer_id, order_id, amount FROM payments", [&](const auto& row) {
          Order& order = orders[{row[0], row[1]}];
          ++order.payment_count;
          order.paid_cents += row[2];
        }));
    TL_RETURN_IF_ERROR(
        visit_rows("SELECT customer_id, order_id, item_id, quantity, price FROM order_lines",
                   [&](const auto& row) {
                     orders[{row[0], row[1]}].line_cents += row[3] * row[4];
                     if (row[1] <= kInitialOrderCount) return;
                     const std::scoped_lock lock(mutex_);
                     sold_units_[row[2]] += row[3];
                   }));
    CheckOrders(orders);
    CheckLedger(orders, payments_by_range_[range.index]);
    return OkStatus();
  }

  void CheckOrders(const Orders& orders) {
    int64_t initial_order_count = 0;
    for (const auto& [key, order] : orders) {
      if (key.second <= kInitialOrderCount) ++initial_order_count;
      if (order.row_count != 1 || order.payment_count != 1 ||
          order.paid_cents != order.total_cents || order.line_cents != order.total_cents) {
        AddViolation(
            "order {} of customer {} is incomplete: {} order rows with total {}, {} payments "
            "of {}, lines worth {}",
            key.second, key.first, order.row_count, FormatCents(order.total_cents),
            order.payment_count, FormatCents(order.paid_cents), FormatCents(order.line_cents));
      }
    }
    initial_order_count_ += initial_order_count;
    order_count_ += std::ssize(orders);
  }

  void CheckLedger(const Orders& orders, const std::vector<const Ledger::Payment*>& payments) {
    for (const Ledger::Payment* entry : payments) {
      const Ledger::Payment& payment = *entry;
      const auto order = orders.find(std::pair(payment.customer_id, payment.order_id));
      const bool exists = order != orders.end();
      if (exists) ++ledger_order_count_;
      if (payment.outcome == Outcome::kRefused && exists) {
        AddViolation("refused payment {} of customer {} exists", payment.order_id,
                     payment.customer_id);
      } else if (payment.outcome == Outcome::kAcknowledged &&
                 (!exists || order->second.paid_cents != payment.cents)) {
        AddViolation("acknowledged payment {} of customer {} is missing or has another amount",
                     payment.order_id, payment.customer_id);
      }
    }
  }

  Status CheckItems(SqlConnection& connection, const IdRange& range) {
    int64_t item_count = 0;
    const std::string sql =
        range.FormatQuery("SELECT item_id, stock, promotion_units FROM inventory", "item_id");
    TL_RETURN_IF_ERROR(VisitRows(connection, sql, [&](const auto& row) {
      ++item_count;
      if (row[2] != 0) hot_row_update_count_ -= row[2];
      const int64_t initial_stock = Dataset::GetInitialStock(row[0]);
      const int64_t sold = sold_units_.contains(row[0]) ? sold_units_.at(row[0]) : 0;
      int64_t surplus = row[1] + sold - initial_stock;
      if (row[0] == kSaleItemId) {
        CheckWriteCount("restocks", surplus / kRestockUnitCount, ledger_.restocks);
        surplus %= kRestockUnitCount;
      }
      if (row[1] < 0 || surplus != 0) {
        AddViolation("item {} is oversold or miscounted: initial stock {}, sold {}, stock {}",
                     row[0], initial_stock, sold, row[1]);
      }
    }));
    item_count_ += item_count;
    return OkStatus();
  }

  // Without the ledgers of all runs only the lower bound is known.
  void CheckWriteCount(std::string_view kind, int64_t applied_count, const WriteCounts& counts) {
    const bool is_ledger_complete = initial_order_count_ + ledger_order_count_ == order_count_;
    if (applied_count < counts.acknowledged ||
        (is_ledger_complete && applied_count > counts.acknowledged + counts.unknown)) {
      AddViolation("{} {} were applied, but {} were acknowledged and {} had an unknown outcome",
                   applied_count, kind, counts.acknowledged, counts.unknown);
    }
  }

  const Options& options_;
  const Dataset dataset_;
  const Ledger ledger_;
  std::vector<std::vector<const Ledger::Payment*>> payments_by_range_;
  std::atomic<int64_t> order_count_ = 0;
  std::atomic<int64_t> initial_order_count_ = 0;
  std::atomic<int64_t> ledger_order_count_ = 0;
  std::atomic<int64_t> revision_sum_ = 0;
  std::atomic<int64_t> item_count_ = 0;
  std::atomic<int64_t> hot_row_update_count_ = 0;

  std::mutex mutex_;  // Guards changes of the following members.
  absl::flat_hash_map<int64_t, int64_t> sold_units_;
  size_t violation_count_ = 0;
  std::vector<std::string> examples_;
};

}  // namespace

Status VerifyMarketplace(const Options& options) {
  TL_ASSIGN_OR_RETURN(Ledger ledger, Ledger::Load(options.ledger_directory));
  Verifier verifier(options, std::move(ledger));
  TL_RETURN_IF_ERROR(verifier.Verify());
  verifier.PrintResult(options.prints_json);
  if (verifier.violation_count() == 0) return OkStatus();
  return MakeError(errors::kCorruption, "verification found {} violations",
                   verifier.violation_count());
}

}  // namespace twinleaf::bench
