// Reads the raw rows and does all arithmetic itself, so that it does not depend on the joins and
// aggregates of the server that it checks.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "bench/commands.h"
#include "bench/dataset.h"
#include "bench/ledger.h"
#include "bench/parallel_task.h"
#include "bench/verification_report.h"

namespace twinleaf::bench {
namespace {

// A range is read from every partition, so it should have several rows in each of thousands.
constexpr int64_t kIdsPerRange = 20000;
constexpr size_t kPaymentsPerBatch = 100;

// Checks the customers and the items of one range of ids.
class RangeVerifier {
 public:
  RangeVerifier(const Dataset& dataset, IdRange range, SqlConnection* connection)
      : dataset_(dataset), range_(range), connection_(connection) {}

  StatusOr<VerificationReport> Verify() && {
    TL_RETURN_IF_ERROR(ReadOrders());
    CheckOrders();
    TL_RETURN_IF_ERROR(CheckItems());
    return std::move(report_);
  }

 private:
  struct Order {
    int row_count = 0;
    int payment_count = 0;
    int64_t total_cents = 0;
    int64_t line_cents = 0;
    int64_t paid_cents = 0;
  };

  // Calls `visit` with `id_column` and `other_columns` of each row, as integers. Amounts are in
  // cents. The outermost ranges are unbounded, so that rows with impossible ids are seen too.
  template <typename Visitor>
  Status VisitRows(std::string_view table, std::string_view id_column,
                   std::string_view other_columns, Visitor visit) {
    std::string sql =
        fmt::format("SELECT {}, {} FROM {} WHERE TRUE", id_column, other_columns, table);
    if (range_.first_id > 1) sql += fmt::format(" AND {} >= {}", id_column, range_.first_id);
    if (range_.last_id < dataset_.customer_count()) {
      sql += fmt::format(" AND {} <= {}", id_column, range_.last_id);
    }
    TL_ASSIGN_OR_RETURN(const QueryResult result, connection_->ExecuteText(sql));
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

  void AddSurplus(int64_t item_id, int64_t unit_count) {
    if (item_id == kSaleItemId) {
      report_.sale_item_surplus += unit_count;
    } else {
      report_.surpluses.AddUnits(item_id, unit_count);
    }
  }

  Status ReadOrders() {
    TL_RETURN_IF_ERROR(
        VisitRows("orders", "customer_id", "order_id, total, revision", [this](const auto& row) {
          Order& order = orders_[{row[0], row[1]}];
          ++order.row_count;
          order.total_cents = row[2];
          report_.status_update_count += row[3];
        }));
    TL_RETURN_IF_ERROR(
        VisitRows("payments", "customer_id", "order_id, amount", [this](const auto& row) {
          Order& order = orders_[{row[0], row[1]}];
          ++order.payment_count;
          order.paid_cents += row[2];
        }));
    return VisitRows("order_lines", "customer_id", "order_id, item_id, quantity, price",
                     [this](const auto& row) {
                       orders_[{row[0], row[1]}].line_cents += row[3] * row[4];
                       if (row[1] > kInitialOrderCount) AddSurplus(row[2], row[3]);
                     });
  }

  void CheckRowCount(std::string_view subject, int64_t row_count, int64_t rows_per_id) {
    const int64_t expected = (range_.last_id - range_.first_id + 1) * rows_per_id;
    if (row_count == expected) return;
    report_.AddViolation(fmt::format("{} {} exist for the ids {} to {}, expected {}", row_count,
                                     subject, range_.first_id, range_.last_id, expected));
  }

  void CheckOrders() {
    for (const auto& [key, order] : orders_) {
      if (key.second <= kInitialOrderCount) ++report_.explained_order_count;
      if (order.row_count != 1 || order.payment_count != 1 ||
          order.paid_cents != order.total_cents || order.line_cents != order.total_cents) {
        report_.AddViolation(fmt::format(
            "order {} of customer {} is incomplete: {} order rows with total {}, {} payments "
            "of {}, lines worth {}",
            key.second, key.first, order.row_count, FormatCents(order.total_cents),
            order.payment_count, FormatCents(order.paid_cents), FormatCents(order.line_cents)));
      }
    }
    report_.order_count = std::ssize(orders_);
    CheckRowCount("loaded orders", report_.explained_order_count, kInitialOrderCount);
  }

  Status CheckItems() {
    TL_RETURN_IF_ERROR(
        VisitRows("inventory", "item_id", "stock, promotion_units", [this](const auto& row) {
          ++report_.item_count;
          report_.hot_row_update_count -= row[2];
          AddSurplus(row[0], row[1] - Dataset::GetInitialStock(row[0]));
          if (row[1] < 0) {
            report_.AddViolation(fmt::format("item {} is oversold: stock {}", row[0], row[1]));
          }
        }));
    CheckRowCount("items", report_.item_count, 1);
    return OkStatus();
  }

  const Dataset dataset_;
  const IdRange range_;
  SqlConnection* connection_;
  absl::flat_hash_map<std::pair<int64_t, int64_t>, Order> orders_;
  VerificationReport report_;
};

// An order without its payment row is left to RangeVerifier.
Status CheckPayment(SqlConnection& connection, const Ledger::Payment& payment,
                    VerificationReport& report) {
  TL_ASSIGN_OR_RETURN(const QueryResult result,
                      connection.ExecutePrepared(
                          "SELECT amount FROM payments WHERE customer_id = ? AND order_id = ?",
                          {payment.customer_id, payment.order_id}));
  const bool exists = !result.rows.empty();
  ++report.ledger_payment_count;
  report.explained_order_count += exists ? 1 : 0;
  if (payment.outcome == Outcome::kRefused && exists) {
    report.AddViolation(fmt::format("refused payment {} of customer {} exists", payment.order_id,
                                    payment.customer_id));
  } else if (payment.outcome == Outcome::kAcknowledged &&
             (!exists || result.rows[0][0] != FormatCents(payment.cents))) {
    report.AddViolation(
        fmt::format("acknowledged payment {} of customer {} is missing or has another amount",
                    payment.order_id, payment.customer_id));
  }
  return OkStatus();
}

Status PrintReport(const VerificationReport& report, bool prints_json) {
  if (prints_json) {
    fmt::print("{}\n", report.FormatJson());
  } else {
    for (const std::string& example : report.examples) fmt::print("{}\n", example);
    fmt::print("Checked {} orders, {} items and {} ledger entries: {} violations.\n",
               report.order_count, report.item_count, report.ledger_payment_count,
               report.violation_count);
  }
  if (report.violation_count == 0) return OkStatus();
  return MakeError(errors::kCorruption, "verification found {} violations", report.violation_count);
}

}  // namespace

Status VerifyMarketplace(const Options& options) {
  TL_ASSIGN_OR_RETURN(LedgerReader ledger, LedgerReader::Open(options.ledger_directory));
  VerificationReport report{.instances = {options.instance % options.instance_count},
                            .instance_count = options.instance_count};
  std::mutex mutex;  // Guards `ledger` and `report`.
  const auto add_part = [&](const VerificationReport& part) {
    const std::lock_guard lock(mutex);
    report.Merge(part);
  };
  const auto read_payments = [&] {
    const std::lock_guard lock(mutex);
    return ledger.ReadPayments(kPaymentsPerBatch);
  };

  TL_RETURN_IF_ERROR(ForEachIdRange(
      options, kIdsPerRange, [&](SqlConnection& connection, IdRange range) -> Status {
        const auto part = RangeVerifier(Dataset(options.scale), range, &connection).Verify();
        if (part.ok()) add_part(*part);
        return part.status();
      }));
  const auto check_payments = [&](SqlConnection& connection) -> StatusOr<bool> {
    TL_ASSIGN_OR_RETURN(const auto payments, read_payments());
    VerificationReport part;
    for (const Ledger::Payment& payment : payments) {
      TL_RETURN_IF_ERROR(CheckPayment(connection, payment, part));
    }
    add_part(part);
    return !payments.empty();
  };
  TL_RETURN_IF_ERROR(RepeatOnConnections(options, check_payments));
  report.ledger_writes = ledger.counted_writes();
  if (options.instance_count == 1) report.CheckTotals();
  return PrintReport(report, options.prints_json || options.instance_count > 1);
}

Status MergeVerificationReports(const std::vector<std::string>& paths, bool prints_json) {
  VerificationReport report;
  for (const std::string& path : paths) {
    TL_ASSIGN_OR_RETURN(const auto part, VerificationReport::ReadJsonFile(path));
    report.Merge(part);
  }
  if (report.instances.size() != report.instance_count ||
      std::ranges::adjacent_find(report.instances) != report.instances.end()) {
    return MakeError(errors::kCorruption,
                     "the reports are from the instances {}, expected each of 0 to {} once",
                     report.instances, report.instance_count - 1);
  }
  report.CheckTotals();
  return PrintReport(report, prints_json);
}

}  // namespace twinleaf::bench
