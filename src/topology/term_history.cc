#include "topology/term_history.h"

#include <algorithm>

namespace twinleaf::topology {
namespace {

constexpr int kMaxTermCount = 16;

}  // namespace

void RecordTermStart(uint64_t term_id, bool is_forced, ClusterState& state) {
  if (is_forced) state.clear_term_starts();
  if (state.term_starts_size() == kMaxTermCount) state.mutable_term_starts()->DeleteSubrange(0, 1);
  TermStart& start = *state.add_term_starts();
  start.set_id(term_id);
  start.set_first_version(state.version() + 1);
  start.set_catalog_version(state.catalog().version());
  start.set_is_forced(is_forced);
}

uint64_t GetTermId(const ClusterState& state) {
  return state.term_starts().empty() ? 0 : state.term_starts().rbegin()->id();
}

bool LacksCatalogChanges(const ClusterState& newer, const ClusterState& known) {
  const auto& newer_terms = newer.term_starts();
  const auto& known_terms = known.term_starts();
  if (newer_terms.empty() || known.version() < newer_terms[0].first_version()) return false;
  // On each side, the first term after the last common one.
  auto newer_term = newer_terms.begin();
  auto known_term = known_terms.begin();
  for (auto term = known_terms.begin(); term != known_terms.end(); ++term) {
    const auto common = std::ranges::find(newer_terms, term->id(), &TermStart::id);
    if (common == newer_terms.end()) continue;
    newer_term = common + 1;
    known_term = term + 1;
  }
  uint64_t common_version = newer.catalog().version();
  if (newer_term != newer_terms.end()) {
    if (newer_term->is_forced()) return false;
    common_version = newer_term->catalog_version();
  }
  if (known_term != known_terms.end()) {
    common_version = std::min(common_version, known_term->catalog_version());
  }
  return common_version < known.catalog().version();
}

}  // namespace twinleaf::topology
