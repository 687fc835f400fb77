#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "base/errors.h"
#include "bench/commands.h"
#include "bench/dataset.h"
#include "bench/fibers.h"
#include "bench/ledger.h"
#include "bench/sql_connection.h"
#include "io/fiber.h"

namespace twinleaf::bench {
namespace {

constexpr int64_t kKeysPerBatch = 500;
constexpr int kMaxAttemptCount = 100;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

std::vector<std::string> GetSchemaStatements(Dialect dialect) {
  const bool is_sharded = dialect == Dialect::kTwinleaf;
  const char* by_customer = is_sharded ? ", SHARD KEY (customer_id)" : "";
  return {
      fmt::format(
          "CREATE {}TABLE categories (category_id INT PRIMARY KEY, name VARCHAR(40) NOT NULL)",
          is_sharded ? "REFERENCE " : ""),
      "CREATE TABLE customers (customer_id BIGINT PRIMARY KEY, name VARCHAR(60) NOT NULL, "
      "email VARCHAR(80) NOT NULL)",
      "CREATE TABLE inventory (item_id BIGINT PRIMARY KEY, category_id INT NOT NULL, "
      "title VARCHAR(80) NOT NULL, price DECIMAL(10,2) NOT NULL, stock BIGINT NOT NULL, "
      "promotion_units BIGINT NOT NULL)",
      fmt::format("CREATE TABLE orders (customer_id BIGINT NOT NULL, order_id BIGINT NOT NULL, "
                  "status VARCHAR(12) NOT NULL, revision BIGINT NOT NULL, "
                  "total DECIMAL(12,2) NOT NULL, created_at {}(6) NOT NULL, "
                  "PRIMARY KEY (customer_id, order_id){})",
                  dialect == Dialect::kPostgresql ? "TIMESTAMP" : "DATETIME", by_customer),
      "CREATE INDEX orders_by_time ON orders (created_at)",
      fmt::format(
          "CREATE TABLE order_lines (customer_id BIGINT NOT NULL, order_id BIGINT NOT NULL, "
          "item_id BIGINT NOT NULL, quantity INT NOT NULL, price DECIMAL(10,2) NOT NULL, "
          "PRIMARY KEY (customer_id, order_id, item_id){})",
          by_customer),
      fmt::format("CREATE TABLE payments (customer_id BIGINT NOT NULL, order_id BIGINT NOT NULL, "
                  "amount DECIMAL(12,2) NOT NULL, PRIMARY KEY (customer_id, order_id){})",
                  by_customer)};
}

// A multi-row INSERT statement that is being built.
class Insert {
 public:
  explicit Insert(std::string_view table) : sql_(fmt::format("INSERT INTO {} VALUES ", table)) {}

  template <typename... Values>
  void AddRow(fmt::format_string<Values...> format, Values&&... values) {
    if (row_count_++ > 0) sql_ += ',';
    fmt::format_to(std::back_inserter(sql_), format, std::forward<Values>(values)...);
  }

  // Adds the number of rows to `loaded_row_count`.
  Status Execute(SqlConnection& connection, int64_t& loaded_row_count) const {
    Status status = connection.ExecuteText(sql_).status();
    for (int i = 1; i < kMaxAttemptCount && HasErrorCode(status, errors::kRetryable); ++i) {
      io::SleepFiber(kRetryDelay);
      status = connection.ExecuteText(sql_).status();
    }
    loaded_row_count += row_count_;
    return status;
  }

 private:
  std::string sql_;
  int64_t row_count_ = 0;
};

// Loads the customers and the items whose ids are from `first_id` to `last_id`.
Status LoadBatch(SqlConnection& connection, const Dataset& dataset, int64_t first_id,
                 int64_t last_id, int64_t& loaded_row_count) {
  Insert customers("customers");
  Insert inventory("inventory");
  Insert orders("orders");
  Insert lines("order_lines");
  Insert payments("payments");
  for (int64_t id = first_id; id <= last_id; ++id) {
    customers.AddRow("({},'{}','{}')", id, Dataset::GetCustomerName(id),
                     Dataset::GetCustomerEmail(id));
    inventory.AddRow("({},{},'{}',{},{},0)", id, Dataset::GetItemCategory(id),
                     Dataset::GetItemTitle(id), FormatCents(Dataset::GetItemPriceCents(id)),
                     Dataset::GetInitialStock(id));
    for (int64_t order_id = 1; order_id <= kInitialOrderCount; ++order_id) {
      const std::string total = FormatCents(dataset.GetInitialOrderCents(id, order_id));
      orders.AddRow("({},{},'delivered',0,{},'2020-{:02}-01 00:00:00.{:06}')", id, order_id, total,
                    order_id, id % 1000000);
      lines.AddRow("({},{},{},1,{})", id, order_id, dataset.GetInitialOrderItem(id, order_id),
                   total);
      payments.AddRow("({},{},{})", id, order_id, total);
    }
  }
  for (const Insert* insert : {&customers, &inventory, &orders, &lines, &payments}) {
    TL_RETURN_IF_ERROR(insert->Execute(connection, loaded_row_count));
  }
  return OkStatus();
}

Status CreateSchema(const Options& options, const io::Environment& environment,
                    int64_t& loaded_row_count) {
  const auto connection = CreateConnection(options, environment);
  TL_RETURN_IF_ERROR(connection->Open(options.hosts.front(), ""));
  for (const char* command : {"DROP DATABASE IF EXISTS ", "CREATE DATABASE "}) {
    TL_RETURN_IF_ERROR(connection->ExecuteText(command + options.database).status());
  }
  TL_RETURN_IF_ERROR(connection->Open(options.hosts.front(), options.database));
  for (const std::string& sql : GetSchemaStatements(options.dialect)) {
    TL_RETURN_IF_ERROR(connection->ExecuteText(sql).status());
  }
  Insert categories("categories");
  for (int64_t id = 1; id <= kCategoryCount; ++id) {
    categories.AddRow("({},'{}')", id, Dataset::GetCategoryName(id));
  }
  return categories.Execute(*connection, loaded_row_count);
}

// The other dashboards read only recent orders, through an index.
Status CreateViews(const Options& options, const io::Environment& environment) {
  const auto connection = CreateConnection(options, environment);
  TL_RETURN_IF_ERROR(connection->Open(options.hosts.front(), options.database));
  return connection
      ->ExecuteText(
          "CREATE MATERIALIZED VIEW stock_by_category AS SELECT category_id, COUNT(*), MIN(stock), "
          "AVG(price) FROM inventory GROUP BY category_id")
      .status();
}

}  // namespace

Status LoadMarketplace(const Options& options) {
  TL_RETURN_IF_ERROR(Ledger::Clear(options.ledger_directory));
  const Dataset dataset(options.scale);
  const auto start_time = std::chrono::steady_clock::now();
  int64_t row_count = 0;
  int64_t next_id = 1;
  TL_RETURN_IF_ERROR(RunOnFiber([&](const io::Environment& environment) {
    TL_RETURN_IF_ERROR(CreateSchema(options, environment, row_count));
    return RunConcurrently(environment.loop, options.connection_count, [&](size_t index) {
      const auto connection = CreateConnection(options, environment);
      TL_RETURN_IF_ERROR(
          connection->Open(options.hosts[index % options.hosts.size()], options.database));
      while (next_id <= dataset.customer_count()) {
        const int64_t first_id = std::exchange(next_id, next_id + kKeysPerBatch);
        TL_RETURN_IF_ERROR(LoadBatch(*connection, dataset, first_id,
                                     std::min(next_id - 1, dataset.customer_count()), row_count));
      }
      return OkStatus();
    });
  }));
  if (options.creates_views) {
    TL_RETURN_IF_ERROR(RunOnFiber(
        [&](const io::Environment& environment) { return CreateViews(options, environment); }));
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  if (options.prints_json) {
    fmt::print("{{\"row_count\": {}, \"seconds\": {:.3f}}}\n", row_count, elapsed.count());
  } else {
    fmt::print("Loaded {} rows in {:.1f} s.\n", row_count, elapsed.count());
  }
  return OkStatus();
}

}  // namespace twinleaf::bench
