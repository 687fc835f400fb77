#include "transaction/participant/escrow/increments.h"

#include "base/bytes.h"

namespace twinleaf::transaction {

using access::Increment;

std::string EncodeOperand(const Increment& increment) {
  std::string operand;
  ByteWriter writer(&operand);
  writer.WriteVarint(increment.field);
  writer.WriteFixed(increment.amount);
  writer.WriteFixed(increment.min_result);
  writer.WriteFixed(increment.max_result);
  return operand;
}

Increment DecodeOperand(std::string_view operand) {
  ByteReader reader(operand);
  return {static_cast<uint32_t>(reader.ReadVarint()), reader.ReadFixed<int64_t>(),
          reader.ReadFixed<int64_t>(), reader.ReadFixed<int64_t>()};
}

void ApplyOperand(std::string_view operand, const access::FieldCodec& codec, std::string* value) {
  const Increment increment = DecodeOperand(operand);
  codec.add_to_field(increment.field, increment.amount, value);
}

}  // namespace twinleaf::transaction
