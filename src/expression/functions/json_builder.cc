#include "expression/functions/json_builder.h"

namespace twinleaf::expression {
namespace {

// Appends the normalized text of `child`. The array around it counts for the limit on the depth.
Status AppendChild(JsonDocument child, std::string* output) {
  TL_ASSIGN_OR_RETURN(const Value array, MakeJsonValue(JsonDocument::array({std::move(child)})));
  output->append(array.GetString().substr(1, array.GetString().size() - 2));
  return output->size() < kMaxStringSize ? OkStatus() : MakeResultTooLargeError("json");
}

}  // namespace

Status JsonBuilder::AddElement(JsonDocument element) {
  text_ += text_.empty() ? "[" : ", ";
  TL_RETURN_IF_ERROR(AppendChild(std::move(element), &text_));
  return ReserveResultMemory(text_.size(), memory_);
}

Status JsonBuilder::SetMember(std::string_view key, JsonDocument member) {
  std::string text;
  TL_RETURN_IF_ERROR(AppendChild(std::move(member), &text));
  const auto [entry, is_new] = members_.try_emplace(std::string(key));
  members_size_ += text.size() + (is_new ? key.size() + sizeof(*entry) : 0) - entry->second.size();
  entry->second = std::move(text);
  return ReserveResultMemory(members_size_, memory_);
}

StatusOr<Value> JsonBuilder::TakeValue() {
  for (const auto& [key, member] : members_) {
    text_ += text_.empty() ? "{" : ", ";
    TL_RETURN_IF_ERROR(AppendChild(key, &text_));
    text_.append(": ").append(member);
  }
  if (text_.empty()) return Value::Null();
  text_ += members_.empty() ? ']' : '}';
  if (text_.size() > kMaxStringSize) return MakeResultTooLargeError("json");
  return Value::Json(text_);
}

}  // namespace twinleaf::expression
