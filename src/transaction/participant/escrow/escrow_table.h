#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_ESCROW_TABLE_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_ESCROW_TABLE_H_

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "access/increment.h"
#include "transaction/participant/escrow/field_range.h"
#include "transaction/participant/program_cache.h"

namespace twinleaf::transaction {

// A row with undecided increments.
struct Counter {
  // Returns whether `increments` stay within their bounds, and with `counts_others` whether the
  // undecided ones do too, whichever of them commit. Requires `value`.
  bool CanAdmitIncrements(std::span<const access::Increment> increments,
                          const access::FieldCodec& codec, bool counts_others);
  // See FieldRange::CanMatch(). Requires `value`.
  bool CanMatch(std::span<const access::Increment> increments, const access::FieldCodec& codec);
  FieldRange& GetFieldRange(uint32_t field);

  std::string key;
  // The row after all logged commits, if it is known, and the record that must be committed before
  // something that depends on it is revealed.
  std::optional<std::string> value;
  Lsn value_lsn = 0;
  absl::InlinedVector<FieldRange, 1> field_ranges;
  size_t reference_count = 0;  // Undecided increments and pins.
};

// The part of an EscrowTable that belongs to one branch.
class EscrowAccount {
 public:
  struct PendingIncrement : access::Increment {
    Counter* counter = nullptr;
    uint64_t call_number = 0;
  };

  bool HasIncrements(std::string_view key) const;

  // Returns the increments as a batch of puts, whose values are operands.
  std::string EncodeIncrements() const;

  // Adds the increments to the values of their counters, which must be known, and appends those
  // values to `batch`.
  void CommitIncrements(const access::FieldCodec& codec, std::string* batch) const;

  // Records a call of an increment program, whether or not it makes increments.
  void AddCall(const CachedProgramPointer& program, uint64_t call_number) {
    calls_.push_back({program, call_number});
  }
  // Tells the programs of the recorded calls whether the transaction has depended on them, which it
  // has up to `last_dependent_call_number`.
  void ReportCalls(uint64_t last_dependent_call_number);

  const std::vector<PendingIncrement>& increments() const { return increments_; }
  bool has_increments() const { return !increments_.empty(); }
  size_t call_count() const { return calls_.size(); }

 private:
  friend class EscrowTable;

  struct IncrementCall {
    CachedProgramPointer program;
    uint64_t call_number = 0;
  };

  std::vector<PendingIncrement> increments_;  // In call order.
  List<IncrementCall> calls_;
  Counter* pinned_counter_ = nullptr;
};

// The undecided increments of one partition. They become a new value only when their commit is
// logged, so replicas and the row store never see one.
//
// The owner of an account holds the lock of every counter that the account refers to, so only
// increments can change a row while its counter exists.
class EscrowTable {
 public:
  // Returns the counter of `key`, which exists at least until UnpinCounter() or ReleaseAll(). An
  // account has at most one pin.
  Counter& PinCounter(EscrowAccount& account, std::string_view key);
  // Does nothing if `account` has no pin.
  void UnpinCounter(EscrowAccount& account);

  // Adds `increment` to the counter that `account` has pinned.
  static void AddIncrement(EscrowAccount& account, const access::Increment& increment,
                           uint64_t call_number);

  // Gives `account` the increments of `batch`, a result of EncodeIncrements().
  void RestoreIncrements(EscrowAccount& account, std::string_view batch);

  // Removes the increments of `account` on `key`, which its owner has locked exclusively, and calls
  // `write` with the row after each of them. Returns the record that those rows depend on.
  Lsn ConvertIncrements(
      EscrowAccount& account, std::string_view key, const access::FieldCodec& codec,
      absl::FunctionRef<void(std::string_view value, uint64_t call_number)> write);

  void UndoCalls(EscrowAccount& account, uint64_t first_call_number);

  // Removes all increments of `account`, and its pin.
  void ReleaseAll(EscrowAccount& account);

 private:
  void RemoveIncrement(const EscrowAccount::PendingIncrement& increment);
  void ReleaseCounter(Counter& counter);

  // A key points into its Counter.
  absl::flat_hash_map<std::string_view, std::unique_ptr<Counter>> counters_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_ESCROW_TABLE_H_
