#ifndef TWINLEAF_TRANSACTION_ENGINE_INCREMENTS_H_
#define TWINLEAF_TRANSACTION_ENGINE_INCREMENTS_H_

#include <span>
#include <string>
#include <string_view>

#include "access/increment.h"
#include "transaction/engine/branch.h"

// The increments of branches. A key with increments is locked in the mode kIncrement, and its lock
// has the value without them. They become a new value only when their commit is logged, so replicas
// and the row store never see one.
namespace twinleaf::transaction {

// Returns whether `increments` stay within their bounds, and with `counts_others` whether those of
// the holders of `lock` do too, whichever of them commit.
bool CanAdmitIncrements(Lock& lock, std::span<const access::Increment> increments,
                        const access::FieldCodec& codec, bool counts_others);

bool HasIncrements(const Branch& branch, std::string_view key);

// Turns the increments of `branch` on `key` into buffered writes, if it has the key exclusively.
void ConvertIncrements(Branch& branch, std::string_view key, const access::FieldCodec& codec);

// Returns the increments of `branch` as a batch of puts, whose values are operands.
std::string EncodeIncrements(const Branch& branch);

// Gives `branch` the increments of `batch`, a result of EncodeIncrements(), and their locks.
void RestoreIncrements(Branch& branch, std::string_view batch);

// Adds the increments of `branch` to the values of their locks, and appends those to `batch`.
void CommitIncrements(const Branch& branch, const access::FieldCodec& codec, std::string* batch);

void ApplyOperand(std::string_view operand, const access::FieldCodec& codec, std::string* value);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_ENGINE_INCREMENTS_H_
