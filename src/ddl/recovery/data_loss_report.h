#ifndef TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORT_H_
#define TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORT_H_

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "ddl/recovery/data_loss_report.pb.h"
#include "topology/cluster_map.pb.h"

// The catalog keys of the reports of FORCE commands, and their texts for operators.
namespace twinleaf::ddl {

// The report that is not complete, if there is one. A complete report has the key of its id.
inline constexpr char kOpenDataLossReportKey[] = "data_loss/open";
std::string MakeDataLossReportKey(uint64_t id);

// The database of the tables in reported_rows.h, and the rows that one of them gets.
inline constexpr std::string_view kRecoveryDatabase = "twinleaf_recovery";
inline constexpr uint64_t kMaxCutRowCount = 1'000'000;

// Returns all reports, oldest first.
StatusOr<std::vector<DataLossReport>> ListDataLossReports(const topology::CatalogState& catalog);

// The union of the intervals of a report.
struct LossSummary {
  std::string partitions;  // Such as "0-3, 8".
  // Since 1970. The first is zero if any earlier write may be lost.
  int64_t begin_microseconds = 0;
  int64_t end_microseconds = 0;
  uint64_t begin_timestamp = UINT64_MAX;  // No commit at or below it is lost.
};
LossSummary SummarizeLoss(const DataLossReport& report);

// Returns a sentence that names the table of `finding` and the interval of `loss`.
std::string DescribeFinding(const DataLossReport& report, const LossSummary& loss,
                            const DataLossReport::Finding& finding);

// Returns the warnings for the findings that are not announced. Tables with lost writes share them.
std::vector<std::string> ListNewWarnings(const DataLossReport& report);

}  // namespace twinleaf::ddl

#endif  // TWINLEAF_DDL_RECOVERY_DATA_LOSS_REPORT_H_
