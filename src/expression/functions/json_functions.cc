// Functions that create, search and change JSON documents.

#include <algorithm>
#include <limits>
#include <set>

#include "base/errors.h"
#include "base/interruption.h"
#include "expression/function.h"
#include "expression/functions/json_builder.h"
#include "expression/functions/json_path.h"
#include "types/json.h"
#include "types/utf8.h"

namespace twinleaf::expression {
namespace {

using Step = JsonPath::Step;

// SQL NULL gives the JSON null.
JsonDocument GetDocument(const Invocation& call, size_t index) {
  return call.arguments[index].is_null()
             ? JsonDocument()
             : GetJsonDocument(call.arguments[index], /*is_interruptible=*/true);
}

StatusOr<JsonPath> ParseSinglePath(const Invocation& call, size_t index) {
  if (IsStepInterrupted()) return MakeErrorFromText(errors::kInterrupted, "");
  TL_ASSIGN_OR_RETURN(JsonPath path, JsonPath::Parse(call.GetString(index)));
  if (!path.HasWildcard()) return path;
  return MakeError(
      errors::kJsonPathWildcard,
      "In this situation, path expressions may not contain the * and ** tokens or an array range.");
}

JsonDocument* FindFirst(const JsonPath& path, JsonDocument& root) {
  const std::vector<JsonDocument*> matches = path.Find(root);
  return matches.empty() ? nullptr : matches[0];
}

// Returns the value at the optional path in argument `index`, or null if there is none.
StatusOr<JsonDocument*> FindTarget(const Invocation& call, size_t index, JsonDocument& root) {
  if (call.size() <= index) return &root;
  TL_ASSIGN_OR_RETURN(const JsonPath path, ParseSinglePath(call, index));
  return FindFirst(path, root);
}

bool AreEqual(const JsonDocument& left, const JsonDocument& right) {
  return GetJsonSortKey(left) == GetJsonSortKey(right);
}

JsonDocument& WrapInArray(JsonDocument& node) {
  if (!node.is_array()) node = JsonDocument::array({std::move(node)});
  return node;
}

StatusOr<Value> MakeArray(const Invocation& call) {
  JsonDocument array = JsonDocument::array();
  for (size_t i = 0; i < call.size(); ++i) array.push_back(GetDocument(call, i));
  return MakeJsonValue(array);
}

StatusOr<Value> MakeObject(const Invocation& call) {
  JsonDocument object = JsonDocument::object();
  for (size_t i = 0; i < call.size(); i += 2) {
    if (call.arguments[i].is_null())
      return MakeError(errors::kJsonNullKey, "JSON documents may not contain NULL member names.");
    object[std::string(call.GetString(i))] = GetDocument(call, i + 1);
  }
  return MakeJsonValue(object);
}

StatusOr<Value> ExtractJson(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  JsonBuilder array;
  for (size_t i = 1; i < call.size(); ++i) {
    TL_ASSIGN_OR_RETURN(const JsonPath path, JsonPath::Parse(call.GetString(i)));
    const bool returns_array = call.size() > 2 || path.HasWildcard();
    for (const JsonDocument* match : path.Find(root)) {
      if (!returns_array) return MakeJsonValue(*match);
      TL_RETURN_IF_ERROR(array.AddElement(*match));
    }
  }
  return array.TakeValue();
}

Status MakeArgumentTypeError(const Invocation& call) {
  return MakeError(errors::kIncorrectArgumentType, "Incorrect type for argument 1 in function {}.",
                   call.node.GetFunctionName());
}

// JSON_VALUE without clauses: NULL unless the path matches one value whose text fits in the result.
constexpr uint32_t kJsonValueLength = 512;

StatusOr<Value> ExtractText(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const JsonPath path, JsonPath::Parse(call.GetString(1)));
  const auto matches = path.Find(root);
  if (matches.size() != 1 || matches[0]->is_null()) return Value::Null();
  const JsonDocument& match = *matches[0];
  const std::string text = GetJsonString(match).value_or(FormatJson(match));
  return CountCharacters(text) > kJsonValueLength ? Value::Null() : Value::String(text);
}

StatusOr<Value> Unquote(const Invocation& call) {
  if (!call.GetType(0).IsString() && call.GetType(0).id != TypeId::kJson) {
    return MakeArgumentTypeError(call);
  }
  const std::string_view text = call.GetString(0);
  if (text.size() < 2 || !text.starts_with('"') || !text.ends_with('"')) return call.arguments[0];
  TL_ASSIGN_OR_RETURN(const JsonDocument document, ParseJson(text));
  return GetJsonScalar(document);
}

Value QuoteJson(const Invocation& call) {
  if (!call.GetType(0).IsString()) return call.Fail(MakeArgumentTypeError(call));
  const std::string quoted = FormatJson(call.GetString(0));
  return quoted.size() > kMaxStringSize ? call.ReportTooLarge() : Value::String(quoted);
}

Value IsValid(const Invocation& call) {
  const DataType& type = call.GetType(0);
  if (type.HasMembers() || type.IsNumeric() || type.IsTemporal()) return Value::Bool(false);
  if (call.arguments[0].is_null()) return Value::Null();
  return Value::Bool(type.id == TypeId::kJson ||
                     (!type.IsBinaryString() && ParseJson(call.GetString(0)).ok()));
}

Value GetType(const Invocation& call) {
  const JsonDocument document = GetDocument(call, 0);
  if (document.is_number_float()) return Value::String("DOUBLE");
  if (document.is_number_unsigned()) return Value::String("UNSIGNED INTEGER");
  if (const JsonSqlType type = GetJsonSqlType(document); type != JsonSqlType::kNone) {
    static constexpr std::string_view kNames[] = {"",         "DECIMAL",   "DATE", "TIME",
                                                  "DATETIME", "TIMESTAMP", "BIT",  "BLOB"};
    return Value::String(kNames[static_cast<size_t>(type)]);
  }
  if (document.is_number()) return Value::String("INTEGER");
  std::string name = document.type_name();
  for (char& letter : name) letter += 'A' - 'a';
  return Value::String(name);
}

int64_t GetDepth(const JsonDocument& node) {
  int64_t child_depth = 0;
  if (node.is_structured()) {
    for (const JsonDocument& child : node) child_depth = std::max(child_depth, GetDepth(child));
  }
  return child_depth + 1;
}

StatusOr<Value> GetLength(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const JsonPath path,
                      JsonPath::Parse(call.size() > 1 ? call.GetString(1) : "$"));
  const std::vector<JsonDocument*> matches = path.Find(root);
  if (matches.empty()) return Value::Null();
  if (path.HasWildcard()) return Value::Int(std::ssize(matches));
  const JsonDocument* const target = matches[0];
  return Value::Int(target->is_structured() ? static_cast<int64_t>(target->size()) : 1);
}

StatusOr<Value> GetKeys(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const JsonDocument* target, FindTarget(call, 1, root));
  if (target == nullptr || !target->is_object()) return Value::Null();
  JsonDocument keys = JsonDocument::array();
  for (const auto& member : target->items()) keys.push_back(member.key());
  return MakeJsonValue(keys);
}

// Nested arrays and objects are compared pairwise, so the steps are bounded.
class ContainmentTest {
 public:
  explicit ContainmentTest(size_t operand_size)
      : max_step_count_(kBaseStepCount + kStepsPerByte * operand_size) {}

  // The result is meaningless if HasExceededLimit().
  bool Contains(const JsonDocument& target, const JsonDocument& candidate) {
    ++step_count_;
    if (poller_.IsInterrupted()) max_step_count_ = 0;
    if (HasExceededLimit()) return false;
    if (target.is_array()) return ContainsElements(target, candidate);
    if (!target.is_object())
      return candidate.is_primitive() && MakeKey(target) == MakeKey(candidate);
    return candidate.is_object() &&
           std::ranges::all_of(candidate.get_ref<const JsonDocument::object_t&>(),
                               [&](const auto& member) {
                                 step_count_ += member.first.size() / kBytesPerStep;
                                 const auto found = target.find(member.first);
                                 return found != target.end() && Contains(*found, member.second);
                               });
  }

  bool HasExceededLimit() const { return step_count_ > max_step_count_; }

 private:
  static constexpr size_t kBaseStepCount = 20'000'000;
  static constexpr size_t kStepsPerByte = 4;
  static constexpr size_t kBytesPerStep = 32;

  std::string MakeKey(const JsonDocument& scalar) {
    std::string key = GetJsonSortKey(scalar);
    step_count_ += 1 + key.size() / kBytesPerStep;
    return key;
  }

  bool ContainsElements(const JsonDocument& array, const JsonDocument& candidate) {
    std::set<std::string> scalar_keys;
    std::vector<const JsonDocument*> structures;
    step_count_ += array.size();
    for (const JsonDocument& element : array) {
      element.is_structured() ? structures.push_back(&element)
                              : void(scalar_keys.insert(MakeKey(element)));
    }
    const auto is_in_array = [&](const JsonDocument& item) {
      if (item.is_primitive() && scalar_keys.contains(MakeKey(item))) return true;
      return std::ranges::any_of(
          structures, [&](const JsonDocument* element) { return Contains(*element, item); });
    };
    return candidate.is_array() ? std::all_of(candidate.begin(), candidate.end(), is_in_array)
                                : is_in_array(candidate);
  }

  size_t max_step_count_;
  size_t step_count_ = 0;
  InterruptionPoller poller_;
};

StatusOr<Value> TestContainment(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const JsonDocument* target, FindTarget(call, 2, root));
  if (target == nullptr) return Value::Null();
  ContainmentTest test(call.GetString(0).size() + call.GetString(1).size());
  const bool is_contained = test.Contains(*target, GetDocument(call, 1));
  if (!test.HasExceededLimit()) return Value::Bool(is_contained);
  return MakeError(
      errors::kMatchTimeout,
      "JSON_CONTAINS() needs too many steps for the nested arrays and objects of its arguments");
}

StatusOr<bool> ParseOneOrAll(const Invocation& call) {
  const std::string mode = ToLowerAscii(call.GetString(1));
  if (mode == "one" || mode == "all") return mode == "all";
  return MakeError(errors::kJsonOneOrAll,
                   "The oneOrAll argument to {} may take these values: 'one' or 'all'.",
                   call.node.GetFunctionName());
}

StatusOr<Value> TestPaths(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const bool needs_all, ParseOneOrAll(call));
  for (size_t i = 2; i < call.size(); ++i) {
    TL_ASSIGN_OR_RETURN(const JsonPath path, JsonPath::Parse(call.GetString(i)));
    if (path.Find(root).empty() == needs_all) return Value::Bool(!needs_all);
  }
  return Value::Bool(needs_all);
}

// Collects the paths of the strings that match a LIKE pattern.
struct StringSearch {
  Status Visit(const JsonDocument& node, bool is_in_scope) {
    if (poller.IsInterrupted()) return MakeErrorFromText(errors::kInterrupted, "");
    is_in_scope |= scopes.contains(&node);
    if (node.is_string() && is_in_scope) {
      const std::optional<bool> matches =
          TryMatchLike(node.get_ref<const std::string&>(), pattern, escape, collation);
      if (!matches) return MakeLikeLimitError();
      if (!*matches) return OkStatus();
      if (match_count++ == 0) first_path = path;
      return paths.AddElement(path);
    }
    if (!node.is_structured()) return OkStatus();
    const size_t path_size = path.size();
    for (const auto& child : node.items()) {
      if (match_count > 0 && !needs_all) break;
      path.resize(path_size);
      path += node.is_array() ? "[" + child.key() + "]" : JsonPath::FormatMemberStep(child.key());
      TL_RETURN_IF_ERROR(Visit(child.value(), is_in_scope));
    }
    return OkStatus();
  }

  std::string_view pattern;
  std::string_view escape;
  Collation collation;
  bool needs_all;
  std::set<const JsonDocument*> scopes;
  std::string path = "$";  // Of the visited node.
  size_t match_count = 0;
  std::string first_path;
  JsonBuilder paths;
  InterruptionPoller poller;
};

StatusOr<Value> SearchStrings(const Invocation& call) {
  constexpr size_t kEscapeIndex = 3;
  for (size_t i = 0; i < call.size(); ++i) {
    if (call.arguments[i].is_null() && i != kEscapeIndex) return Value::Null();
  }
  JsonDocument root = GetDocument(call, 0);
  TL_ASSIGN_OR_RETURN(const bool needs_all, ParseOneOrAll(call));
  const bool has_escape = call.size() > kEscapeIndex && !call.arguments[kEscapeIndex].is_null();
  // The strings of a document have the coercibility of literals.
  const DerivedCollation derived =
      CombineCollations({Collation::kUtf8mb4Bin, Coercibility::kLiteral},
                        GetDerivedCollation(*call.node.arguments()[2]), "like");
  StringSearch search{call.GetString(2), has_escape ? call.GetString(kEscapeIndex) : "\\",
                      derived.collation, needs_all};
  for (size_t i = kEscapeIndex + 1; i < call.size(); ++i) {
    TL_ASSIGN_OR_RETURN(const JsonPath path, JsonPath::Parse(call.GetString(i)));
    for (const JsonDocument* scope : path.Find(root)) search.scopes.insert(scope);
  }
  TL_RETURN_IF_ERROR(search.Visit(root, call.size() <= kEscapeIndex + 1));
  return search.match_count == 1 ? MakeJsonValue(search.first_path) : search.paths.TakeValue();
}

// Returns whether two arrays share an element. Any other value counts as an array of one.
bool ShareElement(JsonDocument left, JsonDocument right) {
  std::set<std::string> keys;
  for (const JsonDocument& element : WrapInArray(left)) keys.insert(GetJsonSortKey(element));
  WrapInArray(right);
  return std::any_of(right.begin(), right.end(), [&](const JsonDocument& element) {
    return keys.contains(GetJsonSortKey(element));
  });
}

Value TestOverlap(const Invocation& call) {
  const JsonDocument left = GetDocument(call, 0);
  const JsonDocument right = GetDocument(call, 1);
  if (!left.is_object() || !right.is_object()) return Value::Bool(ShareElement(left, right));
  return Value::Bool(
      std::ranges::any_of(left.get_ref<const JsonDocument::object_t&>(), [&](const auto& member) {
        return right.contains(member.first) && AreEqual(right[member.first], member.second);
      }));
}

Value TestMembership(const Invocation& call) {
  return Value::Bool(
      ShareElement(JsonDocument::array({GetDocument(call, 0)}), GetDocument(call, 1)));
}

enum class Edit : uint8_t { kSet, kInsert, kReplace, kArrayAppend, kArrayInsert };

Status ApplyEdit(Edit edit, JsonPath path, JsonDocument value, JsonDocument& root) {
  if (edit == Edit::kArrayInsert) {
    if (path.steps.empty() || path.steps.back().kind != Step::Kind::kElement) {
      return MakeError(errors::kJsonPathNotCell,
                       "A path expression is not a path to a cell in an array.");
    }
  } else if (JsonDocument* const target = FindFirst(path, root)) {
    if (edit == Edit::kArrayAppend) {
      WrapInArray(*target).push_back(std::move(value));
    } else if (edit != Edit::kInsert) {
      *target = std::move(value);
    }
    return OkStatus();
  }
  if (edit == Edit::kReplace || edit == Edit::kArrayAppend) return OkStatus();
  const Step step = std::move(path.steps.back());
  path.steps.pop_back();
  JsonDocument* const parent = FindFirst(path, root);
  if (parent == nullptr) return OkStatus();
  if (step.kind == Step::Kind::kMember) {
    if (parent->is_object()) (*parent)[step.key] = std::move(value);
  } else if (parent->is_array() || edit != Edit::kArrayInsert) {
    const size_t size = WrapInArray(*parent).size();
    parent->insert(parent->begin() +
                       std::clamp<int64_t>(step.first.Resolve(size), 0, static_cast<int64_t>(size)),
                   std::move(value));
  }
  return OkStatus();
}

template <Edit Mode>
StatusOr<Value> EditDocument(const Invocation& call) {
  if (call.arguments[0].is_null()) return Value::Null();
  JsonDocument root = GetDocument(call, 0);
  for (size_t i = 1; i < call.size(); i += 2) {
    if (call.arguments[i].is_null()) return Value::Null();
    TL_ASSIGN_OR_RETURN(JsonPath path, ParseSinglePath(call, i));
    TL_RETURN_IF_ERROR(ApplyEdit(Mode, std::move(path), GetDocument(call, i + 1), root));
  }
  return MakeJsonValue(root);
}

StatusOr<Value> Remove(const Invocation& call) {
  JsonDocument root = GetDocument(call, 0);
  for (size_t i = 1; i < call.size(); ++i) {
    TL_ASSIGN_OR_RETURN(JsonPath path, ParseSinglePath(call, i));
    if (path.steps.empty())
      return MakeError(errors::kJsonRootPath,
                       "The path expression '$' is not allowed in this context.");
    const JsonDocument* const target = FindFirst(path, root);
    // A final [0] can denote the value itself, so the parent may be several steps up.
    while (target != nullptr && !path.steps.empty()) {
      const Step step = std::move(path.steps.back());
      path.steps.pop_back();
      JsonDocument& parent = *FindFirst(path, root);
      if (&parent == target) continue;
      parent.is_object() ? void(parent.erase(step.key))
                         : parent.erase(step.first.Resolve(parent.size()));
      break;
    }
  }
  return MakeJsonValue(root);
}

void MergePreserving(JsonDocument& target, JsonDocument added) {
  if (!target.is_object() || !added.is_object()) {
    WrapInArray(target);
    for (JsonDocument& element : WrapInArray(added)) target.push_back(std::move(element));
    return;
  }
  for (auto& [key, member] : added.get_ref<JsonDocument::object_t&>()) {
    if (target.contains(key)) {
      MergePreserving(target[key], std::move(member));
    } else {
      target[key] = std::move(member);
    }
  }
}

StatusOr<Value> MergeAll(const Invocation& call) {
  JsonDocument result = GetDocument(call, 0);
  for (size_t i = 1; i < call.size(); ++i) MergePreserving(result, GetDocument(call, i));
  return MakeJsonValue(result);
}

// A patch that is no object replaces everything before it, even NULL.
StatusOr<Value> ApplyPatches(const Invocation& call) {
  JsonDocument result = GetDocument(call, 0);
  bool is_null = call.arguments[0].is_null();
  for (size_t i = 1; i < call.size(); ++i) {
    const JsonDocument patch = GetDocument(call, i);
    is_null = call.arguments[i].is_null() || (is_null && patch.is_object());
    result.merge_patch(patch);
  }
  return is_null ? Value::Null() : MakeJsonValue(result);
}

// Returns the spaces that JSON_PRETTY() puts before `node`, which has `depth` ancestors, and its
// descendants.
size_t GetIndentationSize(const JsonDocument& node, size_t depth) {
  if (!node.is_structured() || node.empty()) return 2 * depth;
  size_t size = 4 * depth;
  for (const JsonDocument& child : node) size += GetIndentationSize(child, depth + 1);
  return size;
}

StatusOr<Value> FormatPretty(const Invocation& call) {
  const JsonDocument document = GetDocument(call, 0);
  const size_t indentation_size = GetIndentationSize(document, 0);
  if (indentation_size > kMaxStringSize) return call.ReportTooLarge();
  MemoryReservation memory;
  TL_RETURN_IF_ERROR(ReserveResultMemory(indentation_size, memory));
  const std::string text = FormatIndentedJson(document);
  return text.size() > kMaxStringSize ? call.ReportTooLarge() : Value::String(text);
}

DataType InferJson(const TypeInput& /*input*/) { return DataType::Json(); }
DataType InferJsonText(const TypeInput& /*input*/) {
  return DataType::Text(kLongTextLength, Collation::kUtf8mb4Bin);
}

constexpr Function kJsonFunctionTable[] = {
    {FunctionId::kJsonArray, "json_array", "|q*", InferJson, UnwrapResult<MakeArray>,
     Function::kAcceptsNull},
    {FunctionId::kJsonObject, "json_object", "|xq*", InferJson, UnwrapResult<MakeObject>,
     Function::kAcceptsNull},
    {FunctionId::kJsonExtract, "json_extract", "jx|x*", InferJson, UnwrapResult<ExtractJson>},
    {FunctionId::kJsonValue, "json_value", "jx",
     InferVarchar<kJsonValueLength, Collation::kUtf8mb4NoPadBin>, UnwrapResult<ExtractText>},
    {FunctionId::kJsonUnquote, "json_unquote", "x", InferJsonText, UnwrapResult<Unquote>},
    {FunctionId::kJsonQuote, "json_quote", "x", InferJsonText, QuoteJson},
    {FunctionId::kJsonPretty, "json_pretty", "j", InferJsonText, UnwrapResult<FormatPretty>},
    {FunctionId::kJsonValid, "json_valid", "v", InferBoolean, IsValid, Function::kAcceptsNull},
    {FunctionId::kJsonValidBytes, "json_valid_bytes", "x", InferBoolean,
     [](const Invocation& call) { return Value::Bool(ParseJson(call.GetString(0)).ok()); }},
    {FunctionId::kJsonType, "json_type", "j", InferVarchar<17, Collation::kUtf8mb4Bin>, GetType},
    {FunctionId::kJsonDepth, "json_depth", "j", InferInteger,
     [](const Invocation& call) { return Value::Int(GetDepth(GetDocument(call, 0))); }},
    {FunctionId::kJsonLength, "json_length", "j|x", InferInteger, UnwrapResult<GetLength>},
    {FunctionId::kJsonKeys, "json_keys", "j|x", InferJson, UnwrapResult<GetKeys>},
    {FunctionId::kJsonContains, "json_contains", "jj|x", InferBoolean,
     UnwrapResult<TestContainment>},
    {FunctionId::kJsonContainsPath, "json_contains_path", "jxx|x*", InferBoolean,
     UnwrapResult<TestPaths>},
    {FunctionId::kJsonSearch, "json_search", "jxx|x*", InferJson, UnwrapResult<SearchStrings>,
     Function::kAcceptsNull},
    {FunctionId::kJsonOverlaps, "json_overlaps", "jj", InferBoolean, TestOverlap},
    {FunctionId::kMemberOf, "member_of", "qj", InferBoolean, TestMembership},
    {FunctionId::kJsonSet, "json_set", "jxq|xq*", InferJson, UnwrapResult<EditDocument<Edit::kSet>>,
     Function::kAcceptsNull},
    {FunctionId::kJsonInsert, "json_insert", "jxq|xq*", InferJson,
     UnwrapResult<EditDocument<Edit::kInsert>>, Function::kAcceptsNull},
    {FunctionId::kJsonReplace, "json_replace", "jxq|xq*", InferJson,
     UnwrapResult<EditDocument<Edit::kReplace>>, Function::kAcceptsNull},
    {FunctionId::kJsonArrayAppend, "json_array_append", "jxq|xq*", InferJson,
     UnwrapResult<EditDocument<Edit::kArrayAppend>>, Function::kAcceptsNull},
    {FunctionId::kJsonArrayInsert, "json_array_insert", "jxq|xq*", InferJson,
     UnwrapResult<EditDocument<Edit::kArrayInsert>>, Function::kAcceptsNull},
    {FunctionId::kJsonRemove, "json_remove", "jx|x*", InferJson, UnwrapResult<Remove>},
    {FunctionId::kJsonMergePatch, "json_merge_patch", "jj|j*", InferJson,
     UnwrapResult<ApplyPatches>, Function::kAcceptsNull},
    {FunctionId::kJsonMergePreserve, "json_merge_preserve json_merge", "jj|j*", InferJson,
     UnwrapResult<MergeAll>},
};

}  // namespace

std::span<const Function> GetJsonFunctions() { return kJsonFunctionTable; }

}  // namespace twinleaf::expression
