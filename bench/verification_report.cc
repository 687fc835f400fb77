#include "bench/verification_report.h"

#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.h"
#include "bench/dataset.h"

namespace twinleaf::bench {
namespace {

constexpr size_t kMaxExampleCount = 10;
constexpr int kFormatVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WriteCounts, acknowledged, unknown)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CountedWrites, status_updates, hot_row_updates, restocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StockSketch, unit_sums, id_weighted_sums)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VerificationReport, instances, instance_count, violation_count,
                                   examples, item_count, order_count, explained_order_count,
                                   ledger_payment_count, ledger_writes, status_update_count,
                                   hot_row_update_count, sale_item_surplus, surpluses)

void StockSketch::AddUnits(int64_t item_id, int64_t unit_count) {
  const auto id = static_cast<uint64_t>(item_id);
  unit_sums[id % kBucketCount] += unit_count;
  id_weighted_sums[id % kBucketCount] += id * unit_count;
}

void VerificationReport::AddViolation(std::string description) {
  ++violation_count;
  if (examples.size() < kMaxExampleCount) examples.push_back(std::move(description));
}

void VerificationReport::Merge(const VerificationReport& part) {
  instances.insert(part.instances.begin(), part.instances.end());
  instance_count = std::max(instance_count, part.instance_count);
  for (const std::string& example : part.examples) AddViolation(example);
  violation_count += part.violation_count - std::ssize(part.examples);
  item_count += part.item_count;
  order_count += part.order_count;
  explained_order_count += part.explained_order_count;
  ledger_payment_count += part.ledger_payment_count;
  ledger_writes += part.ledger_writes;
  status_update_count += part.status_update_count;
  hot_row_update_count += part.hot_row_update_count;
  sale_item_surplus += part.sale_item_surplus;
  for (size_t i = 0; i < StockSketch::kBucketCount; ++i) {
    surpluses.unit_sums[i] += part.surpluses.unit_sums[i];
    surpluses.id_weighted_sums[i] += part.surpluses.id_weighted_sums[i];
  }
}

void VerificationReport::CheckTotals() {
  const auto report_surplus = [this](std::string_view subject, int64_t unit_count) {
    AddViolation(fmt::format("{} oversold or miscounted: stock and sales exceed the supply by {}",
                             subject, unit_count));
  };
  constexpr auto kBucketCount = static_cast<int64_t>(StockSketch::kBucketCount);
  for (int64_t i = 0; i < kBucketCount; ++i) {
    const auto unit_sum = static_cast<int64_t>(surpluses.unit_sums[i]);
    const auto weighted_sum = static_cast<int64_t>(surpluses.id_weighted_sums[i]);
    if (unit_sum != 0 && weighted_sum % unit_sum == 0 &&
        weighted_sum / unit_sum % kBucketCount == i) {
      report_surplus(fmt::format("item {} is", weighted_sum / unit_sum), unit_sum);
    } else if (unit_sum != 0 || weighted_sum != 0) {
      report_surplus(fmt::format("several items whose id is {} modulo {} are", i, kBucketCount),
                     unit_sum);
    }
  }
  if (const int64_t remainder = sale_item_surplus % kRestockUnitCount; remainder != 0) {
    report_surplus(fmt::format("item {} is", kSaleItemId), remainder);
  }

  // Without the ledgers of all runs only the lower bound is known.
  const bool is_ledger_complete = explained_order_count == order_count;
  const auto check_count = [&](std::string_view kind, int64_t applied_count, WriteCounts counts) {
    if (applied_count < counts.acknowledged ||
        (is_ledger_complete && applied_count > counts.acknowledged + counts.unknown)) {
      AddViolation(
          fmt::format("{} {} were applied, but {} were acknowledged and {} had an unknown outcome",
                      applied_count, kind, counts.acknowledged, counts.unknown));
    }
  };
  check_count("status updates", status_update_count, ledger_writes.status_updates);
  check_count("hot-row updates", hot_row_update_count, ledger_writes.hot_row_updates);
  check_count("restocks", sale_item_surplus / kRestockUnitCount, ledger_writes.restocks);
}

std::string VerificationReport::FormatJson() const {
  nlohmann::json json = *this;
  json["format_version"] = kFormatVersion;
  return json.dump();
}

StatusOr<VerificationReport> VerificationReport::ReadJsonFile(const std::string& path) {
  try {
    const auto json = nlohmann::json::parse(std::ifstream(path));
    if (json.at("format_version") == kFormatVersion) return json.get<VerificationReport>();
    return MakeError(errors::kCorruption, "{} has format version {}, expected {}", path,
                     json["format_version"].dump(), kFormatVersion);
  } catch (const nlohmann::json::exception& error) {
    return MakeError(errors::kCorruption, "{} is not the output of `verify --json`: {}", path,
                     error.what());
  }
}

}  // namespace twinleaf::bench
