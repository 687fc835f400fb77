#ifndef TWINLEAF_BASE_SHARED_TEXT_H_
#define TWINLEAF_BASE_SHARED_TEXT_H_

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace twinleaf {

// An immutable string whose copies share their bytes, also across threads.
class SharedText {
 public:
  // NOLINTBEGIN(google-explicit-constructor): it replaces a std::string.
  SharedText(std::string text = "") : text_(std::make_shared<const std::string>(std::move(text))) {}
  operator std::string_view() const { return *text_; }
  // NOLINTEND(google-explicit-constructor)

  const std::string& text() const { return *text_; }
  size_t size() const { return text_->size(); }

 private:
  std::shared_ptr<const std::string> text_;
};

}  // namespace twinleaf

#endif  // TWINLEAF_BASE_SHARED_TEXT_H_
