#include "expression/evaluation_context.h"

namespace twinleaf::expression {
namespace {

enum SettingFlag : uint8_t {
  kStrict = 1,
  kAllowZeroDates = 2,
  kHasTimeZone = 4,
  kAllowZeroDateParts = 8,
  kAllowDivisionByZero = 16
};

constinit const Value kNull;

// About 2 ms, against which the switch to another thread is cheap.
constexpr uint64_t kMinLongStepWork = 256 << 10;

}  // namespace

void EvaluationContext::CheckInterrupt() {
  const uint64_t work = std::exchange(unchecked_work, 0);
  if (host != nullptr && error.ok()) Fail(host->ReportWork(work));
}

void EvaluationContext::RunStep(StepCost cost, absl::FunctionRef<void()> step) {
  if (host == nullptr || cost.work < kMinLongStepWork) {
    step();
    return CountWork(cost.work);
  }
  EvaluationHost* const own_host = std::exchange(host, nullptr);
  const Status earlier_error = error;
  if (Status status = own_host->RunLongStep(cost.memory_size, step); !status.ok()) {
    // The error of an interrupted step is meaningless.
    error = earlier_error;
    Fail(std::move(status));
  }
  host = own_host;
  CheckInterrupt();
}

void EvaluationContext::WriteSettings(ByteWriter& writer) {
  writer.WriteFixed<uint8_t>((strict ? kStrict : 0) | (allow_zero_dates ? kAllowZeroDates : 0) |
                             (allow_zero_date_parts ? kAllowZeroDateParts : 0) |
                             (allow_division_by_zero ? kAllowDivisionByZero : 0) |
                             (time_zone.is_utc() ? 0 : kHasTimeZone));
  writer.WriteFixed<int64_t>(statement_time.time_since_epoch().count());
  writer.WriteFixed(random_state);
  // Skips the seeds that the receivers derive by adding a 32-bit partition id.
  random_state += uint64_t{1} << 32;
  writer.WriteVarint(group_concat_max_length);
  if (!time_zone.is_utc()) writer.WriteString(time_zone.GetName());
}

void EvaluationContext::ReadSettings(ByteReader& reader) {
  const auto flags = reader.ReadFixed<uint8_t>();
  strict = (flags & kStrict) != 0;
  allow_zero_dates = (flags & kAllowZeroDates) != 0;
  allow_zero_date_parts = (flags & kAllowZeroDateParts) != 0;
  allow_division_by_zero = (flags & kAllowDivisionByZero) != 0;
  statement_time = WallTime(Duration(reader.ReadFixed<int64_t>()));
  random_state = reader.ReadFixed<uint64_t>();
  group_concat_max_length = reader.ReadVarint();
  time_zone = {};
  if ((flags & kHasTimeZone) == 0) return;
  if (const StatusOr<TimeZone> zone = TimeZone::Find(reader.ReadString()); zone.ok()) {
    time_zone = *zone;
  } else {
    reader.MarkFailed();
  }
}

void EvaluationContext::WriteDiagnostics(ByteWriter& writer) const {
  warnings.Write(writer);
  writer.WriteVarint(skipped_row_count);
}

void EvaluationContext::ReadDiagnostics(ByteReader& reader) {
  warnings.ReadAndAppend(reader);
  skipped_row_count = std::max(skipped_row_count, reader.ReadVarint());
}

const Value& EvaluationContext::Fail(Status status) {
  error.Update(std::move(status));
  return kNull;
}

}  // namespace twinleaf::expression
