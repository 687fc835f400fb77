#ifndef TWINLEAF_BENCH_WORKLOAD_H_
#define TWINLEAF_BENCH_WORKLOAD_H_

#include <array>
#include <atomic>
#include <cstdint>
#include <fstream>
#include <random>
#include <set>
#include <string>

#include "bench/dataset.h"
#include "bench/ledger.h"
#include "bench/options.h"
#include "bench/sql_connection.h"
#include "bench/statistics.h"
#include "io/clock.h"

namespace twinleaf::bench {

// What the processes of a run know to be acknowledged for one customer. A read that starts later
// must reflect it.
struct CustomerHistory {
  std::atomic<int64_t> highest_order_id;
  std::array<std::atomic<int64_t>, kInitialOrderCount> status_update_counts;
};

// Draws ranks from 0 to `count`, exclusive, with probabilities that fall as 1 / rank^`exponent`,
// and scatters them over the ids from 1 to `count`.
class ZipfKeys {
 public:
  ZipfKeys(int64_t count, double exponent);
  int64_t DrawId(std::mt19937_64& random);

 private:
  int64_t count_;
  std::discrete_distribution<int64_t> ranks_;
};

struct KeyDistributions {
  explicit KeyDistributions(const Options& options)
      : general(Dataset(options.scale).customer_count(), options.zipf_exponent),
        bought_items(Dataset(options.scale).item_count(), options.checkout_zipf_exponent) {}

  ZipfKeys general;
  ZipfKeys bought_items;
};

// The marketplace's operations for one worker process: draws them, runs them on the current fiber,
// checks their answers and records their latencies and outcomes.
class Workload {
 public:
  enum class Kind {
    kCustomerRead,
    kItemRead,
    kOrderRead,
    kOrderHistory,
    kStatusUpdate,
    kCheckout,
    kHotRowUpdate,
    kRestock,
    kCategoryDashboard,
    kRecentOrdersDashboard,
    kRevenueDashboard,
  };

  struct Operation {
    OperationCategory GetCategory() const;

    Kind kind;
    // Latency counts from here.
    MonotonicTime scheduled_time;
    int64_t customer_id;
    int64_t item_id;
    // The second item of a checkout, or zero.
    int64_t second_item_id;
    // From 1 to kInitialOrderCount: the order to read or update, or the quantity to buy.
    int64_t small_number;
  };

  // The pointers must outlive the workload. `histories` is indexed by customer id.
  Workload(const Options& options, uint32_t worker_index, const io::Clock* clock,
           KeyDistributions* keys, std::span<CustomerHistory> histories, Counters* counters);

  // BEGIN and dashboards are not counted as statements; COMMIT is.
  double GetStatementsPerOperation() const;

  Operation DrawOperation(MonotonicTime scheduled_time);
  Operation DrawDashboard(MonotonicTime scheduled_time);

  // Makes one attempt, and leaves `connection` outside a transaction, or closed. A sold-out
  // checkout is no error.
  Status Run(SqlConnection& connection, const Operation& operation);

  std::mt19937_64& random() { return random_; }
  const Ledger& ledger() const { return ledger_; }

 private:
  // The connection of one attempt, and the time from which its next statement's latency counts.
  struct Attempt {
    SqlConnection& connection;
    MonotonicTime start_time;
  };

  Status RunAttemptInTransaction(Attempt& attempt, const Operation& operation);
  Status RunAttempt(Attempt& attempt, const Operation& operation);
  Status ReadCustomer(Attempt& attempt, const Operation& operation);
  Status ReadItem(Attempt& attempt, const Operation& operation);
  Status ReadOrder(Attempt& attempt, const Operation& operation);
  Status ReadOrderHistory(Attempt& attempt, const Operation& operation);
  Status UpdateStatus(Attempt& attempt, const Operation& operation);
  Status CheckOut(Attempt& attempt, const Operation& operation);
  Status WriteOrder(Attempt& attempt, const Operation& operation, Ledger::Payment& payment);
  Status ShowCategories(Attempt& attempt);
  Status ShowRecentOrders(Attempt& attempt);
  Status ShowRevenue(Attempt& attempt);

  StatusOr<QueryResult> Execute(Attempt& attempt, LatencyKind kind, const char* sql,
                                std::initializer_list<Parameter> parameters);
  Status Write(Attempt& attempt, uint64_t expected_row_count, const char* sql,
               std::initializer_list<Parameter> parameters);
  // An autocommit write of one row, whose outcome goes into `counts`.
  Status WriteCounted(Attempt& attempt, WriteCounts& counts, const char* sql,
                      std::initializer_list<Parameter> parameters);
  void RecordFailure(const Attempt& attempt, const Operation& operation, const Status& status);
  int64_t CreateOrderId();
  std::string FormatWallTime(Duration offset) const;

  const Options& options_;
  const Dataset dataset_;
  const uint32_t worker_index_;
  const io::Clock* clock_;
  KeyDistributions* keys_;
  std::span<CustomerHistory> histories_;
  Counters* counters_;
  const std::string customer_read_sql_;
  const std::string item_read_sql_;
  const std::string order_read_sql_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> kinds_;
  Ledger ledger_;
  int64_t last_order_time_ = 0;
  uint32_t dashboard_count_ = 0;
  std::set<uint16_t> reported_error_numbers_;
  std::ofstream error_log_{options_.error_log_path, std::ios::app};
};

}  // namespace twinleaf::bench

#endif  // TWINLEAF_BENCH_WORKLOAD_H_
