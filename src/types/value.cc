#include "types/value.h"

#include <new>
#include <string>

#include "base/node_memory.h"

namespace twinleaf {
namespace {

// Buffers from this capacity count against the node's memory budget.
constexpr size_t kMinCountedCapacity = size_t{32} << 10;

}  // namespace

void Value::SetBytes(ValueKind kind, std::string_view bytes) {
  if (bytes.size() > kInlineCapacity) {
    StoreInBuffer(kind, bytes);
    return;
  }
  Buffer* const old_buffer = has_buffer() ? buffer() : nullptr;
  std::char_traits<char>::move(storage_.bytes, bytes.data(), bytes.size());
  storage_.size = static_cast<uint8_t>(bytes.size());
  storage_.kind = kind;
  if (old_buffer != nullptr) ReleaseBuffer(old_buffer);
}

void Value::StoreInBuffer(ValueKind kind, std::string_view bytes) {
  if (has_buffer() && buffer()->capacity >= bytes.size() &&
      buffer()->reference_count.load(std::memory_order_acquire) == 1) {
    std::memmove(buffer()->data(), bytes.data(), bytes.size());
    buffer()->size = bytes.size();
    buffer()->is_marked = false;
    storage_.kind = kind;
    return;
  }
  constexpr size_t kAllocationUnit = 16;
  const size_t allocation_size =
      (sizeof(Buffer) + bytes.size() + kAllocationUnit - 1) & -kAllocationUnit;
  auto* const new_buffer = new (::operator new(allocation_size))
      Buffer{1, allocation_size - sizeof(Buffer), false, bytes.size()};
  if (new_buffer->capacity >= kMinCountedCapacity) AddReservedMemory(new_buffer->capacity);
  std::memcpy(new_buffer->data(), bytes.data(), bytes.size());
  SetScalar(kind, new_buffer);
  storage_.size = kBufferMarker;
}

void Value::ReleaseBuffer(Buffer* buffer) {
  // A sole owner skips the atomic update: nobody else can add a reference.
  if (buffer->reference_count.load(std::memory_order_acquire) == 1 ||
      buffer->reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
    if (buffer->capacity >= kMinCountedCapacity) SubtractReservedMemory(buffer->capacity);
    ::operator delete(buffer);
  }
}

// A wide decimal is held as text.
Decimal Value::GetWideDecimal() const { return Decimal::Parse(GetString()).value_or(Decimal()); }

void Value::SetWideDecimal(const Decimal& number) {
  StoreInBuffer(ValueKind::kDecimal, number.ToString());
}

bool Value::HasSameDecimal(const Value& other) const {
  const Decimal left = GetDecimal();
  const Decimal right = other.GetDecimal();
  return left.scale() == right.scale() && left == right;
}

}  // namespace twinleaf
