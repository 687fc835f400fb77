#include "expression/functions/json_path.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/errors.h"
#include "base/interruption.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Step = JsonPath::Step;

// Returns the size of the identifier at the start of `text`, or 0.
size_t GetIdentifierSize(std::string_view text) {
  const auto belongs = [](uint8_t byte) {
    return std::isalnum(byte) != 0 || byte == '_' || byte == '$' || byte >= 0x80;
  };
  return text.empty() || IsDigit(text[0]) ? 0
                                          : std::ranges::find_if_not(text, belongs) - text.begin();
}

class PathParser {
 public:
  explicit PathParser(std::string_view text) : rest_(text) {}

  bool Parse(std::vector<Step>* steps) {
    if (!Consume("$")) return false;
    while (!(rest_ = TrimWhitespace(rest_)).empty()) {
      if (steps->size() == 2 * kMaxJsonDepth) return false;
      Step& step = steps->emplace_back();
      if (Consume("**")) {
        step.kind = Step::Kind::kDescendants;
        if (rest_.empty() || rest_[0] == '*') return false;
      } else if (!(Consume(".") ? ParseMember(step)
                                : Consume("[") && ParseElements(step) && Consume("]"))) {
        return false;
      }
    }
    return true;
  }

  size_t remaining_size() const { return rest_.size(); }

 private:
  bool Consume(std::string_view token) {
    rest_ = TrimWhitespace(rest_);
    if (!rest_.starts_with(token)) return false;
    rest_ = TrimWhitespace(rest_.substr(token.size()));
    return true;
  }

  bool ParseMember(Step& step) {
    if (Consume("*")) {
      step.kind = Step::Kind::kAnyMember;
      return true;
    }
    size_t size = 0;
    if (rest_.starts_with('"')) {
      for (size = 1; size < rest_.size() && rest_[size] != '"';)
        size += rest_[size] == '\\' ? 2 : 1;
      const StatusOr<JsonDocument> key = ParseJson(rest_.substr(0, ++size));
      if (!key.ok()) return false;
      step.key = key->get<std::string>();
    } else {
      size = GetIdentifierSize(rest_);
      if (size == 0) return false;
      step.key = rest_.substr(0, size);
    }
    rest_.remove_prefix(size);
    return true;
  }

  bool ParseElements(Step& step) {
    if (Consume("*")) {
      step = {.kind = Step::Kind::kAnyElement, .last = {.from_end = true}};
      return true;
    }
    if (!ParseIndex(&step.first)) return false;
    step.last = step.first;
    step.kind = Consume("to") ? Step::Kind::kRange : Step::Kind::kElement;
    return step.kind == Step::Kind::kElement || ParseIndex(&step.last);
  }

  bool ParseIndex(JsonPath::Index* index) {
    *index = {.from_end = Consume("last")};
    if (index->from_end && !Consume("-")) return true;
    uint32_t offset = 0;
    const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), offset);
    rest_.remove_prefix(end - rest_.data());
    index->offset = offset;
    return error == std::errc();
  }

  std::string_view rest_;
};

// The distinct matches of a path's prefix.
class MatchSet {
 public:
  void ApplyStep(const Step& step, JsonDocument& node, bool wraps_scalars) {
    if (step.kind == Step::Kind::kDescendants) {
      if (!Add(node) || !node.is_structured()) return;
      for (JsonDocument& child : node) ApplyStep(step, child, wraps_scalars);
    } else if (step.kind == Step::Kind::kMember) {
      if (const auto member = node.find(step.key); member != node.end()) Add(*member);
    } else if (step.kind == Step::Kind::kAnyMember) {
      if (!node.is_object()) return;
      for (JsonDocument& member : node) Add(member);
    } else if (node.is_array() || (wraps_scalars && step.kind != Step::Kind::kAnyElement)) {
      // Any other value counts as an array of one element.
      const size_t size = node.is_array() ? node.size() : 1;
      const int64_t last = std::min(step.last.Resolve(size), static_cast<int64_t>(size) - 1);
      for (int64_t i = std::max<int64_t>(step.first.Resolve(size), 0); i <= last; ++i)
        Add(node.is_array() ? node[i] : node);
    }
  }

  std::vector<JsonDocument*> TakeNodes() { return std::move(nodes_); }

 private:
  bool Add(JsonDocument& node) {
    const bool is_new = seen_.insert(&node).second;
    if (is_new) nodes_.push_back(&node);
    return is_new;
  }

  std::vector<JsonDocument*> nodes_;
  absl::flat_hash_set<const JsonDocument*> seen_;
};

}  // namespace

StatusOr<JsonPath> JsonPath::Parse(std::string_view text) {
  JsonPath path;
  PathParser parser(text);
  if (parser.Parse(&path.steps)) return path;
  return MakeError(errors::kInvalidJsonPath,
                   "Invalid JSON path expression. The error is around character position {}.",
                   text.size() - parser.remaining_size());
}

std::string JsonPath::FormatMemberStep(const std::string& key) {
  return "." + (!key.empty() && GetIdentifierSize(key) == key.size() ? key : FormatJson(key));
}

bool JsonPath::HasWildcard() const {
  return std::ranges::any_of(steps,
                             [](const Step& step) { return step.kind > Step::Kind::kElement; });
}

std::vector<JsonDocument*> JsonPath::Find(JsonDocument& root) const {
  std::vector<JsonDocument*> nodes = {&root};
  bool follows_descendants = false;
  for (const Step& step : steps) {
    MatchSet matches;
    // Callers rely on the prefixes of a matching path without wildcards to match too.
    if (step.kind > Step::Kind::kElement && IsStepInterrupted()) return {};
    for (JsonDocument* node : nodes) matches.ApplyStep(step, *node, !follows_descendants);
    nodes = matches.TakeNodes();
    follows_descendants = step.kind == Step::Kind::kDescendants;
  }
  return nodes;
}

}  // namespace twinleaf::expression
