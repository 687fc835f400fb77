#include "expression/fulltext/fulltext_functions.h"

#include <fmt/format.h>

#include <charconv>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "expression/fulltext/document_matcher.h"
#include "expression/function.h"

namespace twinleaf::expression {
namespace {

// Adds up the lists of numbers in `text`. Any other character than a space ends a list.
std::vector<uint64_t> SumCounts(std::string_view text) {
  std::vector<uint64_t> sums;
  for (size_t index = 0; !text.empty();) {
    uint64_t count = 0;
    const size_t size =
        std::from_chars(text.data(), text.data() + text.size(), count).ptr - text.data();
    if (size != 0) {
      if (index == sums.size()) sums.push_back(0);
      sums[index++] += count;
    } else if (text[0] != ' ') {
      index = 0;
    }
    text.remove_prefix(size != 0 ? size : 1);
  }
  return sums;
}

std::string_view GetTextOrEmpty(const Value& value) {
  return value.is_null() ? std::string_view() : value.GetString();
}

struct PreparedSearch {
  Value search;
  Value counts;
  fulltext::DocumentMatcher matcher;
};

// The search is parsed once for all rows of a run.
StatusOr<std::shared_ptr<PreparedSearch>> PrepareSearch(const Invocation& call) {
  const Value& search = call.arguments[fulltext::kSearchArgument];
  const Value& counts = call.arguments[fulltext::kCountsArgument];
  std::shared_ptr<void> local_state;
  std::shared_ptr<void>& state =
      call.context.host != nullptr ? call.context.host->GetRunState(&call.node) : local_state;
  auto prepared = std::static_pointer_cast<PreparedSearch>(state);
  if (prepared != nullptr && prepared->search == search && prepared->counts == counts)
    return prepared;

  const Value& collation_id = call.arguments[fulltext::kCollationArgument];
  const std::optional<Collation> collation =
      collation_id.is_null() ? std::nullopt : FindCollationByStoredId(collation_id.GetInt());
  if (!collation) return MakeError(errors::kInvalidArgument, "Incorrect collation of MATCH");
  const Value& mode = call.arguments[fulltext::kModeArgument];
  const int64_t mode_bits = mode.is_null() ? 0 : mode.GetInt();
  TL_ASSIGN_OR_RETURN(auto query,
                      fulltext::SearchQuery::Parse(
                          GetTextOrEmpty(search), (mode_bits & fulltext::kBooleanMode) != 0,
                          {*collation, (mode_bits & fulltext::kFoldsDottedI) != 0}));
  prepared = std::make_shared<PreparedSearch>(
      PreparedSearch{search, counts, fulltext::DocumentMatcher(std::move(query))});
  prepared->matcher.SetDocumentCounts(SumCounts(GetTextOrEmpty(counts)));
  state = prepared;
  return prepared;
}

// Returns `evaluate(matcher)` for the document of `call`. The work for phrases is known only once
// the words are found, so it is a step of its own.
template <typename Evaluate>
StatusOr<Value> EvaluateDocument(const Invocation& call, Evaluate evaluate) {
  TL_ASSIGN_OR_RETURN(const auto search, PrepareSearch(call));
  fulltext::DocumentMatcher& matcher = search->matcher;
  matcher.SetDocument(call.arguments.subspan(fulltext::kFirstColumnArgument));
  Value result;
  call.context.RunStep({.work = matcher.EstimateMatchWork()}, [&] { result = evaluate(matcher); });
  return result;
}

StatusOr<Value> MatchDocument(const Invocation& call) {
  return EvaluateDocument(call, [](fulltext::DocumentMatcher& matcher) {
    return Value::Int(matcher.MatchDocument() ? 1 : 0);
  });
}

StatusOr<Value> RankDocument(const Invocation& call) {
  return EvaluateDocument(call, [](fulltext::DocumentMatcher& matcher) {
    return Value::Double(matcher.RankDocument());
  });
}

Value MergeCounts(const Invocation& call) {
  return Value::String(fulltext::MergeCountLists(call.GetString(0)));
}

constexpr unsigned kIgnoresNull = Function::kAcceptsNull | Function::kNeverNull;

constexpr Function kFulltextFunctions[] = {
    {FunctionId::kFulltextMatch, "fulltext_match", "xiix|v*", InferBoolean,
     UnwrapResult<MatchDocument>, kIgnoresNull},
    {FunctionId::kFulltextRank, "fulltext_rank", "xiix|v*", InferDouble, UnwrapResult<RankDocument>,
     kIgnoresNull},
    {FunctionId::kFulltextCounts, "fulltext_counts", "s", InferLongString, MergeCounts},
};

}  // namespace

std::span<const Function> GetFulltextFunctions() { return kFulltextFunctions; }

}  // namespace twinleaf::expression

std::string twinleaf::fulltext::MergeCountLists(std::string_view lists) {
  return fmt::format("{}", fmt::join(expression::SumCounts(lists), " "));
}
