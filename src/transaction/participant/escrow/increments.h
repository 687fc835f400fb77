#ifndef TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENTS_H_
#define TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENTS_H_

#include <string>
#include <string_view>

#include "access/increment.h"

// Operands: increments in the stored format of prepare records.
namespace twinleaf::transaction {

std::string EncodeOperand(const access::Increment& increment);
access::Increment DecodeOperand(std::string_view operand);

void ApplyOperand(std::string_view operand, const access::FieldCodec& codec, std::string* value);

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PARTICIPANT_ESCROW_INCREMENTS_H_
