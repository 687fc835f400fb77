#ifndef TWINLEAF_BASE_CURSOR_H_
#define TWINLEAF_BASE_CURSOR_H_

#include <span>
#include <string_view>

#include "base/status.h"

namespace twinleaf {

// Iterates over key-value entries in key order. It starts before the first entry. A caller uses
// either Next() or NextBatch() on one cursor.
class Cursor {
 public:
  struct Entry {
    std::string_view key;
    std::string_view value;
  };

  virtual ~Cursor() = default;

  // Moves to the next entry. Returns false at the end or after an error, which status() reports.
  virtual bool Next() = 0;

  // Returns the next entries, which are valid until the next call. Returns none at the end or after
  // an error. The first batches are small, so a caller that stops early wastes little.
  virtual std::span<const Entry> NextBatch() {
    if (!Next()) return {};
    current_entry_ = {key_, value_};
    return {&current_entry_, 1};
  }

  // The views are valid until the next call of Next().
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }
  const Status& status() const { return status_; }

 protected:
  std::string_view key_;
  std::string_view value_;
  Status status_;

 private:
  Entry current_entry_;
};

// A cursor that implements NextBatch() instead of Next().
class BatchCursor : public Cursor {
 public:
  bool Next() final {
    if (unread_entries_.empty()) unread_entries_ = NextBatch();
    if (unread_entries_.empty()) return false;
    key_ = unread_entries_.front().key;
    value_ = unread_entries_.front().value;
    unread_entries_ = unread_entries_.subspan(1);
    return true;
  }

  std::span<const Entry> NextBatch() override = 0;

 private:
  std::span<const Entry> unread_entries_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_CURSOR_H_
