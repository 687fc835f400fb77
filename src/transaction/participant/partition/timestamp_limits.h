#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_TIMESTAMP_LIMITS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_TIMESTAMP_LIMITS_H_

#include <algorithm>
#include <chrono>
#include <deque>
#include <optional>

#include "base/identifiers.h"
#include "base/time.h"
#include "storage/metadata.h"
#include "transaction/log/record.h"

namespace twinleaf::transaction {

// How far a new timestamp ceiling can be ahead of the clock. A failover can take this much longer,
// and a read at a timestamp needs a record first if the partition has had none for this long.
inline constexpr Duration kMaxCeilingLead = std::chrono::milliseconds(200);

// The two logged bounds of a partition's timestamps. It performs no I/O.
//
// The *ceiling* is at or above every timestamp that a record or a read has used. A later primary
// starts above it, so the partition's timestamps increase across failovers and restarts, whatever
// the wall clocks do. No further change is logged at or below the *closed timestamp*.
class TimestampLimits {
 public:
  explicit TimestampLimits(const storage::Metadata& metadata);

  // Returns the ceiling that `record` must log, if the present one is not far enough ahead of it.
  std::optional<Timestamp> ChooseCeiling(const Record& record, Timestamp clock) const {
    // No read follows a close record, so a lead would only delay the next failover.
    if (record.type == RecordType::kClose) {
      return record.timestamp > ceiling_ ? std::optional(record.timestamp) : std::nullopt;
    }
    if (record.timestamp == 0 || !IsNearCeiling(record.timestamp)) return std::nullopt;
    return std::max(clock, record.timestamp) + GetCeilingLead(record.timestamp);
  }
  // Returns the lowest ceiling that covers the timestamps in use.
  Timestamp ChooseFinalCeiling(Timestamp clock) const {
    return std::max({clock, max_appended_timestamp_, inherited_ceiling_});
  }

  // These note what has been appended at `lsn`.
  void AddRecord(const Record& record, Lsn lsn);
  void SetCeiling(Timestamp ceiling, Lsn lsn);

  void AddRead(Timestamp timestamp) {
    max_read_timestamp_ = std::max(max_read_timestamp_, timestamp);
  }
  void HandleCommitted(Lsn lsn);

  // Return whether `timestamp` has used up half of the lead of the appended ceiling, or three
  // quarters of that of the committed one.
  bool IsNearCeiling(Timestamp timestamp) const {
    return timestamp + GetCeilingLead(timestamp) / 2 > ceiling_;
  }
  bool IsNearCommittedCeiling(Timestamp timestamp) const {
    return timestamp + GetCeilingLead(timestamp) / 4 > committed_ceiling_;
  }

  // Returns whether a change or a vote is above the closed timestamp.
  bool HasUnclosedRecords() const { return max_change_timestamp_ > closed_timestamp_; }

  // At or above every timestamp that an earlier term has used or refused.
  Timestamp inherited_ceiling() const { return inherited_ceiling_; }
  Timestamp committed_ceiling() const { return committed_ceiling_; }
  // At or above every change and vote that has been appended.
  Timestamp max_change_timestamp() const { return max_change_timestamp_; }
  Lsn ceiling_lsn() const { return ceiling_lsn_; }
  // Of the last close record that was appended.
  Timestamp closed_timestamp() const { return closed_timestamp_; }
  Lsn close_lsn() const { return close_lsn_; }

 private:
  struct PendingCeiling {
    Lsn lsn = 0;
    Timestamp ceiling = 0;
  };

  // Only reads at a new timestamp gain from a long lead. Without one in the last 10 s, the ceiling
  // leads by less than a failover takes anyway.
  Timestamp GetCeilingLead(Timestamp timestamp) const {
    using namespace std::chrono_literals;
    return (timestamp < max_read_timestamp_ + 10s / 1us ? kMaxCeilingLead : 30ms) / 1us;
  }

  const Timestamp inherited_ceiling_;
  Timestamp ceiling_ = inherited_ceiling_;
  Timestamp committed_ceiling_ = inherited_ceiling_;
  Lsn ceiling_lsn_ = 0;
  std::deque<PendingCeiling> pending_ceilings_;
  Timestamp max_appended_timestamp_ = 0;
  Timestamp max_read_timestamp_ = 0;

  Timestamp closed_timestamp_;
  Lsn close_lsn_ = 0;
  Timestamp max_change_timestamp_ = inherited_ceiling_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_PARTITION_TIMESTAMP_LIMITS_H_
