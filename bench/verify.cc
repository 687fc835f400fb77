#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>

#include <map>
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

// Reads the raw rows and does all arithmetic itself, so that it does not depend on the joins and
// aggregates of the server that it checks.
class Verifier {
 public:
  Verifier(const Dataset& dataset, Ledger ledger) : dataset_(dataset), ledger_(std::move(ledger)) {}

  Status Verify(SqlConnection& connection) {
    TL_RETURN_IF_ERROR(ReadOrders(connection));
    CheckOrders();
    CheckLedger();
    TL_RETURN_IF_ERROR(CheckInventory(connection));
    CheckWriteCount("status updates", revision_sum_, ledger_.status_updates);
    return OkStatus();
  }

  void PrintResult(bool prints_json) const {
    if (prints_json) {
      fmt::print("{}\n", nlohmann::json{{"order_count", orders_.size()},
                                        {"ledger_payment_count", ledger_.payments.size()},
                                        {"violation_count", violation_count_},
                                        {"examples", examples_}}
                             .dump());
      return;
    }
    for (const std::string& example : examples_) fmt::print("{}\n", example);
    fmt::print("Checked {} orders, {} items and {} ledger entries: {} violations.\n",
               orders_.size(), dataset_.item_count(), ledger_.payments.size(), violation_count_);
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

  template <typename... Arguments>
  void AddViolation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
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

  Status ReadOrders(SqlConnection& connection) {
    TL_RETURN_IF_ERROR(VisitRows(connection,
                                 "SELECT customer_id, order_id, total, revision FROM orders",
                                 [this](const auto& row) {
                                   Order& order = orders_[{row[0], row[1]}];
                                   ++order.row_count;
                                   order.total_cents = row[2];
                                   revision_sum_ += row[3];
                                 }));
    TL_RETURN_IF_ERROR(VisitRows(connection, "SELECT customer_id, order_id, amount FROM payments",
                                 [this](const auto& row) {
                                   Order& order = orders_[{row[0], row[1]}];
                                   ++order.payment_count;
                                   order.paid_cents += row[2];
                                 }));
    return VisitRows(connection,
                     "SELECT customer_id, order_id, item_id, quantity, price FROM order_lines",
                     [this](const auto& row) {
                       orders_[{row[0], row[1]}].line_cents += row[3] * row[4];
                       if (row[1] > kInitialOrderCount) sold_units_[row[2]] += row[3];
                     });
  }

  void CheckOrders() {
    for (const auto& [key, order] : orders_) {
      if (key.second <= kInitialOrderCount) ++initial_order_count_;
      if (order.row_count != 1 || order.payment_count != 1 ||
          order.paid_cents != order.total_cents || order.line_cents != order.total_cents) {
        AddViolation(
            "order {} of customer {} is incomplete: {} order rows with total {}, {} payments "
            "of {}, lines worth {}",
            key.second, key.first, order.row_count, FormatCents(order.total_cents),
            order.payment_count, FormatCents(order.paid_cents), FormatCents(order.line_cents));
      }
    }
    if (const int64_t expected = dataset_.customer_count() * kInitialOrderCount;
        initial_order_count_ != expected) {
      AddViolation("{} loaded orders exist, expected {}", initial_order_count_, expected);
    }
  }

  void CheckLedger() {
    int64_t explained_order_count = initial_order_count_;
    for (const Ledger::Payment& payment : ledger_.payments) {
      const auto order = orders_.find(std::pair(payment.customer_id, payment.order_id));
      const bool exists = order != orders_.end();
      explained_order_count += exists ? 1 : 0;
      if (payment.outcome == Outcome::kRefused && exists) {
        AddViolation("refused payment {} of customer {} exists", payment.order_id,
                     payment.customer_id);
      } else if (payment.outcome == Outcome::kAcknowledged &&
                 (!exists || order->second.paid_cents != payment.cents)) {
        AddViolation("acknowledged payment {} of customer {} is missing or has another amount",
                     payment.order_id, payment.customer_id);
      }
    }
    is_ledger_complete_ = std::cmp_equal(explained_order_count, orders_.size());
  }

  Status CheckInventory(SqlConnection& connection) {
    int64_t item_count = 0;
    int64_t hot_row_update_count = 0;
    TL_RETURN_IF_ERROR(VisitRows(
        connection, "SELECT item_id, stock, promotion_units FROM inventory", [&](const auto& row) {
          ++item_count;
          hot_row_update_count -= row[2];
          const int64_t initial_stock = Dataset::GetInitialStock(row[0]);
          const int64_t sold = sold_units_[row[0]];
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
    if (item_count != dataset_.item_count()) {
      AddViolation("{} items exist, expected {}", item_count, dataset_.item_count());
    }
    CheckWriteCount("hot-row updates", hot_row_update_count, ledger_.hot_row_updates);
    return OkStatus();
  }

  // Without the ledgers of all runs only the lower bound is known.
  void CheckWriteCount(std::string_view kind, int64_t applied_count, const WriteCounts& counts) {
    if (applied_count < counts.acknowledged ||
        (is_ledger_complete_ && applied_count > counts.acknowledged + counts.unknown)) {
      AddViolation("{} {} were applied, but {} were acknowledged and {} had an unknown outcome",
                   applied_count, kind, counts.acknowledged, counts.unknown);
    }
  }

  const Dataset dataset_;
  const Ledger ledger_;
  absl::flat_hash_map<std::pair<int64_t, int64_t>, Order> orders_;
  absl::flat_hash_map<int64_t, int64_t> sold_units_;
  int64_t initial_order_count_ = 0;
  int64_t revision_sum_ = 0;
  bool is_ledger_complete_ = false;
  size_t violation_count_ = 0;
  std::vector<std::string> examples_;
};

}  // namespace

Status VerifyMarketplace(const Options& options) {
  TL_ASSIGN_OR_RETURN(Ledger ledger, Ledger::Load(options.ledger_directory));
  Verifier verifier(Dataset(options.scale), std::move(ledger));
  TL_RETURN_IF_ERROR(RunOnFiber([&](const io::Environment& environment) {
    const auto connection = CreateConnection(options, environment.loop);
    Status status;
    for (size_t i = 0; i < options.hosts.size() && !connection->IsOpen(); ++i) {
      status = connection->Open(options.hosts[i], options.database);
    }
    return status.ok() ? verifier.Verify(*connection) : status;
  }));
  verifier.PrintResult(options.prints_json);
  if (verifier.violation_count() == 0) return OkStatus();
  return MakeError(errors::kCorruption, "verification found {} violations",
                   verifier.violation_count());
}

}  // namespace twinleaf::bench
