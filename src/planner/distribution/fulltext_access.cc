#include "planner/distribution/fulltext_access.h"

#include <algorithm>
#include <span>
#include <utility>

#include "expression/fulltext/fulltext_functions.h"
#include "planner/distribution/expression_planner.h"

namespace twinleaf::planner {
namespace {

using expression::FunctionId;
using Searches = std::vector<plan::FulltextSearch>;

// A search is taken to find this many rows.
constexpr double kFoundRowCount = 100;

// Returns searches that together find all rows of `source` that pass `condition`, or none.
Searches FindSearches(const Source& source, const Expression& condition) {
  const ExpressionList& arguments = condition->arguments();
  Searches searches;
  if (condition->IsCall({FunctionId::kAnd, FunctionId::kOr})) {
    Expression constant_term;
    for (const Expression& term : arguments) {
      if (constant_term == nullptr && !term->HasAny(~unsigned{expression::kUsesParameters})) {
        constant_term = term;
        continue;
      }
      Searches found = FindSearches(source, term);
      if (found.empty() == condition->IsCall(FunctionId::kOr)) return found;
      searches.insert(searches.end(), found.begin(), found.end());
    }
    if (constant_term != nullptr && !searches.empty()) {
      if (searches[0].finds_all_rows != nullptr) return {};
      searches[0].finds_all_rows = std::move(constant_term);
    }
  }
  if (!condition->IsCall(FunctionId::kFulltextMatch)) return searches;
  const int64_t mode = arguments[fulltext::kModeArgument]->constant().GetInt();
  const auto is_part = [&](const Expression& value, const catalog::IndexColumn& part) {
    return IsColumn(value) && value->index() == source.first_slot + part.position;
  };
  for (uint32_t position = 0; position < source.table->indexes.size(); ++position) {
    const catalog::Index& index = source.table->indexes[position];
    if (index.is_fulltext && !index.is_invisible &&
        index.folds_dotted_i == ((mode & fulltext::kFoldsDottedI) != 0) &&
        index.state == catalog::SchemaState::kPublic &&
        std::ranges::equal(std::span(arguments).subspan(fulltext::kFirstColumnArgument),
                           index.columns, is_part)) {
      return {
          {position, arguments[fulltext::kSearchArgument], (mode & fulltext::kBooleanMode) != 0}};
    }
  }
  return {};
}

}  // namespace

Searches ChooseFulltextSearches(const Source& source, const ExpressionList& filters,
                                optimizer::AccessPath& path) {
  const auto& indexes = source.table->indexes;
  if (filters.empty() || std::ranges::none_of(indexes, &catalog::Index::is_fulltext)) return {};
  Searches searches = FindSearches(source, expression::MakeConjunction(filters));
  if (searches.empty()) return {};
  plan::Route route = optimizer::FindRoute(source, filters);
  const double cost =
      kFoundRowCount + (route.kind == plan::Route::Kind::kAll ? optimizer::kFanOutCost : 0);
  if (!path.ranges.empty() && path.cost <= cost) return {};
  path = {.route = std::move(route),
          .row_count = std::min(path.row_count, kFoundRowCount),
          .cost = cost + 1};
  return searches;
}

StatusOr<Stream> PlanDocumentCounts(const Source& source, ExpressionPlanner& expressions) {
  Stream stream{.is_open = true,
                .route = optimizer::FindRoute(source, {}),
                .produced_slots = {*source.key_slot},
                .reads_snapshot = true,
                .cost = optimizer::kFanOutCost + kFoundRowCount};
  stream.partition_key.resize(source.table->shard_key.size());
  plan::FulltextSearch search = *source.counted_search;
  TL_ASSIGN_OR_RETURN(search.text, expressions.TryLower(search.text, stream));
  if (search.text == nullptr) {
    return MakeUnsupportedError("a variable in AGAINST in a statement that assigns variables");
  }
  stream.node = MakeNode(plan::Scan{.table = source.table,
                                    .key_slot = source.key_slot,
                                    .fulltext_searches = {std::move(search)},
                                    .counts_documents = true});
  return stream;
}

}  // namespace twinleaf::planner
