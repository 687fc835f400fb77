#ifndef TWINLEAF_EXPRESSION_EVALUATION_CONTEXT_H_
#define TWINLEAF_EXPRESSION_EVALUATION_CONTEXT_H_

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

#include "absl/functional/function_ref.h"
#include "base/bytes.h"
#include "base/status.h"
#include "types/conversion.h"
#include "types/value.h"

namespace twinleaf::expression {

struct EvaluationContext;

// Runs the subqueries of a plan. The execution layer implements it.
class SubqueryEvaluator {
 public:
  virtual ~SubqueryEvaluator() = default;

  // Computes the value of the node MakeSubquery(subquery_index, ...), whose arguments had the
  // values `arguments`.
  virtual Status EvaluateSubquery(uint32_t subquery_index, RowView arguments,
                                  EvaluationContext& context, Value* result) = 0;
};

// Lets long evaluations share their thread, and keeps what nodes have derived from the parameters
// of one run. The execution layer implements it.
class EvaluationHost {
 public:
  virtual ~EvaluationHost() = default;
  // Follows `work` units of StepCost. May suspend the fiber. Returns an error if the run must end.
  virtual Status ReportWork(uint64_t work) = 0;
  // Runs `step`, which needs `memory_size` bytes, on another thread if this one has other work. On
  // an error it has not run to its end.
  virtual Status RunLongStep(size_t memory_size, absl::FunctionRef<void()> step) = 0;
  // Returns the state of `owner`, which starts as null. The reference lives as long as the run.
  virtual std::shared_ptr<void>& GetRunState(const void* owner) = 0;
};

// An estimate for a step that cannot yield. A unit of work is the evaluation of one simple node,
// about 8 ns.
struct StepCost {
  uint64_t work = 0;
  size_t memory_size = 0;
};

class UserLockAccess;

// A call of a stored function.
struct StoredFunctionCall {
  // The node's arguments are these four as constants, a NULL of the result type, and `arguments`.
  static constexpr size_t kResultTypeIndex = 4;

  std::string_view database;
  std::string_view name;
  // The definer of the view that has the call, or empty.
  std::string_view caller_name;
  std::string_view caller_host;
  const DataType& result_type;
  RowView arguments;
  std::span<const DataType> argument_types;
};

// What functions read and change in a client's session. Only an aggregator has one.
class SessionAccess {
 public:
  virtual ~SessionAccess() = default;

  virtual std::string_view GetDatabase() const = 0;     // Empty if none is selected.
  virtual std::string_view GetUser() const = 0;         // "name@host" of the client.
  virtual std::string_view GetCurrentUser() const = 0;  // "name@host" of the account.
  virtual std::string GetCurrentRoles() const = 0;
  // Returns a number that no other call in the cluster returns.
  virtual uint64_t CreateUniqueNumber() = 0;
  virtual std::string_view GetServerVersion() const = 0;
  virtual uint64_t GetConnectionId() const = 0;
  virtual uint64_t GetLastInsertId() const = 0;
  virtual void SetLastInsertId(uint64_t id) = 0;
  virtual int64_t GetRowCount() const = 0;
  virtual uint64_t GetFoundRows() const = 0;
  virtual Value GetUserVariable(std::string_view name) const = 0;
  // Fails if the variables need too much memory.
  virtual Status SetUserVariable(std::string_view name, const Value& value,
                                 const DataType& type) = 0;
  // Suspends the statement. Fails if it is killed or times out.
  virtual Status Sleep(Duration duration) = 0;
  virtual UserLockAccess& GetUserLocks() = 0;
  // Runs statements inside the present one, and so can suspend it.
  virtual StatusOr<Value> CallStoredFunction(const StoredFunctionCall& call) = 0;
};

// The state of one run of a statement on one node. Not thread-safe. It owns none of its pointers.
struct EvaluationContext : ConversionContext {
  // The wire format of the settings that a leaf needs: statement_time, time_zone, strict,
  // the allow_* flags, random_state and group_concat_max_length. With default settings it takes
  // about 20 bytes. Parameters travel separately (WriteValues). Each call writes another seed.
  void WriteSettings(ByteWriter& writer);
  void ReadSettings(ByteReader& reader);

  // The wire format of what a leaf reports beside its rows: warnings and skipped_row_count.
  bool HasDiagnostics() const { return warnings.count() > 0 || skipped_row_count > 0; }
  void WriteDiagnostics(ByteWriter& writer) const;
  void ReadDiagnostics(ByteReader& reader);

  // Values of kParameter nodes. Each has the kind of its node's type, or is NULL.
  RowView parameters;
  // Values of kOuterReference nodes.
  RowView outer_values;
  SubqueryEvaluator* subqueries = nullptr;
  EvaluationHost* host =
      nullptr;  // Without one, only subqueries and the session suspend the fiber.
  SessionAccess* session = nullptr;
  // The state of RAND() and UUID(). Seed it for each statement, and add the partition number on a
  // leaf so that partitions draw different numbers.
  uint64_t random_state = 0;
  // What the next UUID() adds to the statement's time. The partitions of a call interleave theirs.
  uint32_t uuid_time_offset = 0;
  uint32_t uuid_time_stride = 1;
  uint64_t group_concat_max_length = 1024;
  // The rows that the OFFSET of the outermost query has skipped.
  uint64_t skipped_row_count = 0;

  // The first error of the running evaluation. Only this library uses these three members.
  Status error;
  // Records `status` unless it is OK or an error is recorded already. Returns NULL.
  const Value& Fail(Status status);
  Status TakeError() { return std::exchange(error, OkStatus()); }

  // Calls the host after each kWorkPerInterruptCheck units, and records its error.
  void CountWork(uint64_t work) {
    unchecked_work += work;
    if (unchecked_work >= kWorkPerInterruptCheck) [[unlikely]] {
      CheckInterrupt();
    }
  }
  // Runs `step`, through the host if `cost` is high, and records the host's error. `step` must not
  // evaluate subqueries or use the session.
  void RunStep(StepCost cost, absl::FunctionRef<void()> step);
  void CheckInterrupt();

  static constexpr uint64_t kWorkPerInterruptCheck = 4096;
  uint64_t unchecked_work = 0;
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_EVALUATION_CONTEXT_H_
