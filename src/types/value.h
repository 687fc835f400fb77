#ifndef TWINLEAF_TYPES_VALUE_H_
#define TWINLEAF_TYPES_VALUE_H_

#include <atomic>
#include <cstdint>
#include <cstring>
#include <functional>
#include <limits>
#include <span>
#include <string_view>
#include <vector>

#include "types/decimal.h"
#include "types/temporal.h"

namespace twinleaf {

// The representation of a value. A DataType determines the kind of its non-NULL values.
enum class ValueKind : uint8_t {
  kNull,
  kInt,        // Signed integers.
  kUint,       // Unsigned integers, YEAR and BIT.
  kDouble,     // FLOAT and DOUBLE.
  kDecimal,    // Has the scale of its type.
  kDate,       // A DateTime at midnight.
  kDateTime,   // DATETIME.
  kTimestamp,  // A DateTime in UTC.
  kTime,       // Microseconds.
  kString,     // Text as UTF-8, binary strings, and the names of ENUM and SET members.
  kJson,       // The normalized text of a document.
};

// One SQL value in 24 bytes. It always owns its content: strings up to kInlineCapacity bytes are
// inline, and longer ones share a reference-counted buffer, so a copy never allocates. Setting a
// string reuses an unshared buffer, so decoding into the same Value repeatedly allocates nothing.
class Value {
 public:
  static constexpr size_t kInlineCapacity = 22;

  Value() = default;  // NULL
  Value(const Value& other) : storage_(other.storage_) {
    if (has_buffer()) buffer()->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Value(Value&& other) noexcept : storage_(other.storage_) { other.storage_ = {}; }
  Value& operator=(const Value& other) {
    if (this != &other) *this = Value(other);
    return *this;
  }
  Value& operator=(Value&& other) noexcept {
    if (this != &other) {
      Release();
      storage_ = other.storage_;
      other.storage_ = {};
    }
    return *this;
  }
  ~Value() { Release(); }

  static Value Null() { return {}; }
  static Value Int(int64_t number) { return {ValueKind::kInt, number}; }
  static Value Uint(uint64_t number) { return {ValueKind::kUint, number}; }
  static Value Bool(bool truth) { return Int(truth ? 1 : 0); }
  static Value Double(double number) { return {ValueKind::kDouble, number}; }
  static Value FromDate(const DateTime& date) { return {ValueKind::kDate, date.GetDate().Pack()}; }
  static Value FromDateTime(const DateTime& time) { return {ValueKind::kDateTime, time.Pack()}; }
  static Value Timestamp(const DateTime& utc) { return {ValueKind::kTimestamp, utc.Pack()}; }
  static Value Time(int64_t microseconds) { return {ValueKind::kTime, microseconds}; }
  static Value FromDecimal(const Decimal& number) {
    Value value;
    value.SetDecimal(number);
    return value;
  }
  static Value String(std::string_view bytes) {
    Value value;
    value.SetString(bytes);
    return value;
  }
  // A string that only IsMarked() and operator== tell from String(bytes). In a type with the member
  // '', it is the invalid value of an ENUM, or a SET that has that member although `bytes` omit it.
  static constexpr size_t kMaxMarkedSize = 0x7f;
  static Value MakeMarkedString(std::string_view bytes) {
    Value value;
    value.StoreInBuffer(ValueKind::kString, bytes);
    value.buffer()->is_marked = true;
    return value;
  }
  static Value MakeEnumError() { return MakeMarkedString(""); }
  static Value Json(std::string_view normalized_text) {
    Value value;
    value.SetBytes(ValueKind::kJson, normalized_text);
    return value;
  }

  ValueKind kind() const { return storage_.kind; }
  bool is_null() const { return kind() == ValueKind::kNull; }

  // Returns whether this number, date or time has `kind` and `scale`, and GetInt() gives all of it
  // or of its coefficient.
  bool IsScalar(ValueKind kind, int scale) const {
    return storage_.kind == kind && storage_.size == scale &&
           (kind != ValueKind::kDecimal || Load<Int128>() == GetInt());
  }

  bool IsMarked() const { return has_buffer() && buffer()->is_marked; }
  bool IsEnumError() const { return has_buffer() && buffer()->size == 0; }

  // Each accessor requires the matching kind. GetInt() and GetUint() read either integer kind, and
  // GetInt() also reads kTime and the packed form of the date kinds.
  int64_t GetInt() const { return Load<int64_t>(); }
  uint64_t GetUint() const { return Load<uint64_t>(); }
  Int128 GetInt128() const { return kind() == ValueKind::kUint ? Int128{GetUint()} : GetInt(); }
  double GetDouble() const { return Load<double>(); }
  DateTime GetDateTime() const { return DateTime::Unpack(GetInt()); }
  Decimal GetDecimal() const {
    return has_buffer() ? GetWideDecimal() : Decimal(Load<Int128>(), storage_.size);
  }
  // For kString and kJson. The view is valid until this object changes or moves.
  std::string_view GetString() const {
    if (has_buffer()) return {buffer()->data(), buffer()->size};
    return {storage_.bytes, storage_.size};
  }

  void SetNull() { Reset(ValueKind::kNull, 0); }
  void SetInt(int64_t number) { SetScalar(ValueKind::kInt, number); }
  void SetUint(uint64_t number) { SetScalar(ValueKind::kUint, number); }
  void SetDouble(double number) { SetScalar(ValueKind::kDouble, number); }
  void SetString(std::string_view bytes) { SetBytes(ValueKind::kString, bytes); }
  void SetDecimal(Int128 coefficient, int scale) {
    Reset(ValueKind::kDecimal, scale);
    std::memcpy(storage_.bytes, &coefficient, sizeof(coefficient));
  }
  void SetDecimal(const Decimal& number) {
    if (number.is_wide()) [[unlikely]] {
      SetWideDecimal(number);
    } else {
      SetDecimal(number.coefficient(), number.scale());
    }
  }
  // Adds an integer or decimal to this kDecimal value in place, if the scales are equal and the sum
  // fits 128 bits. Otherwise returns false and changes nothing.
  bool TryAddToDecimal(const Value& number) {
    // The size of an integer is 0, which is also its scale.
    return TryAddToDecimal(
        number.kind() == ValueKind::kDecimal ? number.Load<Int128>() : number.GetInt128(),
        number.storage_.size);
  }
  bool TryAddToDecimal(Int128 addend, int scale) {
    if (kind() != ValueKind::kDecimal || has_buffer() || storage_.size != scale) return false;
    Int128 sum = 0;
    // Decimal cannot hold the lowest Int128.
    if (__builtin_add_overflow(Load<Int128>(), addend, &sum) ||
        sum == std::numeric_limits<Int128>::min())
      return false;
    std::memcpy(storage_.bytes, &sum, sizeof(sum));
    return true;
  }
  // For the kinds that are held in 8 bytes.
  template <typename T>
  void SetScalar(ValueKind kind, T scalar) {
    static_assert(sizeof(T) == 8);  // NOLINT(bugprone-*): T may be a pointer.
    Reset(kind, 0);
    std::memcpy(storage_.bytes, static_cast<const void*>(&scalar), 8);
  }
  // For kString and kJson. `bytes` may point into this value.
  void SetBytes(ValueKind kind, std::string_view bytes);

  // Returns the heap memory that this value refers to.
  size_t GetHeapSize() const { return has_buffer() ? sizeof(Buffer) + buffer()->capacity : 0; }

  // Compares representations, not SQL values: 'a' and 'A' differ, and NULL equals NULL. UPDATE uses
  // it to find changed rows.
  bool operator==(const Value& other) const {
    if (kind() != other.kind()) return false;
    if (kind() == ValueKind::kString || kind() == ValueKind::kJson) {
      return GetString() == other.GetString() && IsMarked() == other.IsMarked();
    }
    if (kind() == ValueKind::kDecimal) return HasSameDecimal(other);
    return is_null() || GetInt() == other.GetInt();
  }

  // A fast and weak hash that agrees with operator==, for caches.
  uint64_t HashRepresentation() const {
    if (kind() == ValueKind::kString || kind() == ValueKind::kJson) {
      return std::hash<std::string_view>()(GetString());
    }
    return is_null() || has_buffer() ? 0 : GetUint();
  }

 private:
  struct Buffer {
    char* data() { return reinterpret_cast<char*>(this + 1); }

    std::atomic<size_t> reference_count;
    size_t capacity : 63;
    bool is_marked : 1;
    size_t size;
  };

  // Storage::size of a value whose content is in a Buffer.
  static constexpr uint8_t kBufferMarker = 0xff;

  struct alignas(8) Storage {
    char bytes[kInlineCapacity] = {};
    uint8_t size = 0;  // Of an inline string, or the scale of an inline decimal.
    ValueKind kind = ValueKind::kNull;
  };

  template <typename T>
  Value(ValueKind kind, T scalar) {
    SetScalar(kind, scalar);
  }

  template <typename T>
  T Load() const {
    T result;
    // NOLINTNEXTLINE(bugprone-*): T may be a pointer, whose own bytes are copied.
    std::memcpy(static_cast<void*>(&result), storage_.bytes, sizeof(T));
    return result;
  }

  bool has_buffer() const { return storage_.size == kBufferMarker; }
  Buffer* buffer() const { return Load<Buffer*>(); }
  void Release() {
    if (has_buffer()) [[unlikely]] {
      ReleaseBuffer(buffer());
    }
  }
  void Reset(ValueKind kind, int size) {
    Release();
    storage_.size = static_cast<uint8_t>(size);
    storage_.kind = kind;
  }
  static void ReleaseBuffer(Buffer* buffer);
  void StoreInBuffer(ValueKind kind, std::string_view bytes);
  bool HasSameDecimal(const Value& other) const;
  Decimal GetWideDecimal() const;
  void SetWideDecimal(const Decimal& number);

  Storage storage_;
};

static_assert(sizeof(Value) == 24);

using Row = std::vector<Value>;
using RowView = std::span<const Value>;

}  // namespace twinleaf

#endif  // TWINLEAF_TYPES_VALUE_H_
