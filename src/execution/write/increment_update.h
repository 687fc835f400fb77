#ifndef TWINLEAF_EXECUTION_WRITE_INCREMENT_UPDATE_H_
#define TWINLEAF_EXECUTION_WRITE_INCREMENT_UPDATE_H_

#include <optional>
#include <vector>

#include "access/increment.h"
#include "execution/fragment/fragment.h"
#include "execution/frame.h"
#include "execution/table_codec.h"
#include "execution/views/view_log.h"

namespace twinleaf::execution {

// An UPDATE of one row by its primary key that only adds to counters: integer or DECIMAL columns
// without an index. Its conditions and the table's checks compare a counter with a constant, or use
// no counter. Immutable. See journal/design/concurrent-increments.md.
class IncrementUpdate {
 public:
  // Returns nothing if `fragment` has another form. `fragment` must outlive the result.
  static std::optional<IncrementUpdate> Match(const Fragment& fragment);

  // After kNeedsLock it has written nothing, and the update must run in the ordinary way.
  StatusOr<access::IncrementResult> TryRun(Frame& frame) const;

 private:
  // The counter is compared with `operand`, before or after the update.
  struct Comparison {
    plan::Expression operand;
    // What the limits of the counter exceed the operand by, in units of its last digit.
    std::optional<int> min_offset;
    std::optional<int> max_offset;
    bool is_after_update = false;
  };

  struct Counter {
    uint32_t position = 0;
    plan::Expression addend;  // Null if the counter is only compared.
    bool is_subtraction = false;
    bool has_unsigned_sum = false;
    std::vector<Comparison> comparisons;
  };

  IncrementUpdate(const plan::Scan& scan, const plan::WriteTarget& target);

  // These return false if the argument has no supported form.
  bool AddAssignment(const plan::Assignment& assignment);
  bool AddCondition(const plan::Expression& condition, bool is_after_update);

  // Returns the position of the column that `expression` is.
  std::optional<uint32_t> FindColumn(const expression::Expression& expression) const;
  // Returns null if `expression` is not a counter.
  Counter* FindOrAddCounter(const expression::Expression& expression);
  std::optional<access::Increment> EvaluateIncrement(const Counter& counter, Frame& frame) const;
  StatusOr<access::IncrementResult> TryIncrement(Frame& frame) const;
  Status LogIncrements(access::PartitionAccess& partition, std::string_view key,
                       std::span<const access::Increment> increments) const;

  const plan::Scan* scan_;
  const plan::WriteTarget* target_;
  IndexCodec codec_;
  EntryDecoder decoder_;
  std::vector<ViewLogEncoder> view_logs_ = MakeViewLogEncoders(codec_.table());
  std::vector<Counter> counters_;
  std::vector<plan::Expression> stable_conditions_;  // No increment can change their result.
};

access::Program::Effect GetFragmentEffect(const Fragment& fragment);

// For the rows of tables. A field is a column id.
access::FieldCodec GetRowFieldCodec();

}  // namespace twinleaf::execution

#endif  // TWINLEAF_EXECUTION_WRITE_INCREMENT_UPDATE_H_
