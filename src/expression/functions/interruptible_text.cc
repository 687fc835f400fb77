#include "expression/functions/interruptible_text.h"

#include <algorithm>

#include "base/interruption.h"

namespace twinleaf::expression {
namespace {

// In UTF-16 code units.
constexpr int32_t kChunkLength = 1 << 16;

// ICU does not check for a failed read inside the text, so only unwinding can end its scan.
struct SearchInterruption {};

// Makes the chunk around `index` current. `text->p` points to whether a search is running.
UBool AccessChunk(UText* text, int64_t index, UBool is_forward) {
  if (*static_cast<const bool*>(text->p) && IsStepInterrupted()) throw SearchInterruption();
  const auto& string = *static_cast<const icu::UnicodeString*>(text->context);
  const auto offset = static_cast<int32_t>(std::clamp<int64_t>(index, 0, string.length()));
  const int32_t start = std::max(offset - kChunkLength / 2, 0);
  const int32_t limit = std::min(offset + kChunkLength / 2, string.length());
  text->chunkNativeStart = string.getChar32Start(start);
  text->chunkNativeLimit = string.getChar32Limit(limit);
  text->chunkContents = string.getBuffer() + text->chunkNativeStart;
  text->chunkLength = static_cast<int32_t>(text->chunkNativeLimit - text->chunkNativeStart);
  text->nativeIndexingLimit = text->chunkLength;
  text->chunkOffset = static_cast<int32_t>(offset - text->chunkNativeStart);
  return static_cast<UBool>(is_forward != 0 ? offset < string.length() : offset > 0);
}

int32_t ExtractRange(UText* text, int64_t start, int64_t limit, UChar* output, int32_t capacity,
                     UErrorCode* error) {
  const icu::LocalUTextPointer whole(utext_openConstUnicodeString(
      nullptr, static_cast<const icu::UnicodeString*>(text->context), error));
  AccessChunk(text, limit, 1);
  return whole.isNull() != 0
             ? 0
             : utext_extract(whole.getAlias(), start, limit, output, capacity, error);
}

}  // namespace

void InterruptibleText::Attach(const icu::UnicodeString& string, icu::RegexMatcher& matcher,
                               UErrorCode& error) {
  if (string.length() <= 2 * kChunkLength) return;
  const icu::LocalUTextPointer text(utext_openConstUnicodeString(nullptr, &string, &error));
  if (U_FAILURE(error)) return;
  static const UTextFuncs kFunctions = [&] {
    UTextFuncs functions = *text->pFuncs;
    functions.access = AccessChunk;
    functions.extract = ExtractRange;
    return functions;
  }();
  text->pFuncs = &kFunctions;
  text->p = &is_searching_;
  AccessChunk(text.getAlias(), 0, 1);
  matcher.reset(text.getAlias());
  // After a failed attempt in a text of several chunks, ICU reads its first character again, and so
  // tries `index` even if no match can start there. Seeking to `index` prevents that.
  matcher.setFindProgressCallback(
      [](const void* context, int64_t index) -> UBool {
        utext_setNativeIndex(static_cast<const icu::RegexMatcher*>(context)->inputText(), index);
        return static_cast<UBool>(index % 16 != 0 || !IsStepInterrupted());
      },
      &matcher, error);
  // A margin, because ICU matches such a text with separate code, which counts its own steps.
  matcher.setTimeLimit(4 * matcher.getTimeLimit(), error);
}

bool InterruptibleText::RunSearch(absl::FunctionRef<UBool()> find, UErrorCode& error) {
  bool is_found = false;
  is_searching_ = true;
  try {
    is_found = find() != 0;
  } catch (const SearchInterruption&) {
    error = U_REGEX_STOPPED_BY_CALLER;
  }
  is_searching_ = false;
  return is_found;
}

}  // namespace twinleaf::expression
