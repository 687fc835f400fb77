#ifndef TWINLEAF_TRANSACTION_PROTOCOL_MESSAGE_CODEC_H_
#define TWINLEAF_TRANSACTION_PROTOCOL_MESSAGE_CODEC_H_

#include <cstdint>
#include <cstring>
#include <memory>
#include <string>
#include <string_view>

#include "transaction/protocol/codec.h"

// A message is its type (1 byte), the size of its fields (4 bytes) and the fields. The size lets a
// later version add fields at the end; see DecodeFields().
namespace twinleaf::transaction {

using MessageSize = uint32_t;

template <typename Message>
void EncodeMessage(const Message& message, ByteWriter& writer) {
  constexpr size_t kPrefixSize = sizeof(Message::kType) + sizeof(MessageSize);
  std::string& output = *writer.output();
  const size_t start = output.size();
  FieldWriter fields(writer);
  fields.ReservePrefix<kPrefixSize>();
  fields.Write(message);
  fields.Flush();
  const auto size = static_cast<MessageSize>(output.size() - start - kPrefixSize);
  output[start] = static_cast<char>(Message::kType);
  std::memcpy(&output[start + sizeof(Message::kType)], &size, sizeof(size));
}

// Calls `handle(message)` for each message of `payload`. Returns false if one is malformed or is
// not among `Messages`.
template <typename... Messages, typename Handler>
bool DispatchMessages(std::string_view payload, Handler handle) {
  for (ByteReader reader(payload); !reader.empty();) {
    const auto type = reader.ReadFixed<uint8_t>();
    const std::string_view fields = reader.ReadRaw(reader.ReadFixed<MessageSize>());
    const auto dispatch = [&]<typename Message>() {
      Message message;
      if (!DecodeFields(fields, message)) return false;
      handle(message);
      return true;
    };
    if (!reader.ok() || !((type == static_cast<uint8_t>(Messages::kType) &&
                           dispatch.template operator()<Messages>()) ||
                          ...)) {
      return false;
    }
  }
  return true;
}

namespace internal {

template <auto kMethod>
struct MessageMethod;

template <typename Class, typename Sender, typename HandledMessage,
          void (Class::*kMethod)(Sender&, const HandledMessage&)>
struct MessageMethod<kMethod> {
  using Message = HandledMessage;
  static constexpr auto FindMethod(const Message& /*message*/) { return kMethod; }
};

}  // namespace internal

// A table of member functions `void HandleX(Sender&, const X&)`, one for each accepted message
// type.
template <auto... kMethods>
struct MessageHandlers : internal::MessageMethod<kMethods>... {
  using internal::MessageMethod<kMethods>::FindMethod...;

  // Calls `invoke(method, message)` for each message of `payload`. Fails like DispatchMessages().
  template <typename Invoker>
  static bool DispatchPayload(std::string_view payload, Invoker invoke) {
    return DispatchMessages<typename internal::MessageMethod<kMethods>::Message...>(
        payload, [&](const auto& message) { invoke(FindMethod(message), message); });
  }
};

// A copy of a message that owns the bytes of its views.
template <typename Message>
class OwnedMessage {
 public:
  explicit OwnedMessage(const Message& message) : message_(message) {
    size_t size = 0;
    VisitStrings(message_, [&](std::string_view view) { size += view.size(); });
    if (size > sizeof(inline_bytes_)) heap_bytes_ = std::make_unique_for_overwrite<char[]>(size);
    char* bytes = heap_bytes_ != nullptr ? heap_bytes_.get() : inline_bytes_;
    VisitStrings(message_, [&](std::string_view& view) {
      view = {bytes, view.copy(bytes, view.size())};
      bytes += view.size();
    });
  }
  OwnedMessage(const OwnedMessage&) = delete;
  OwnedMessage& operator=(const OwnedMessage&) = delete;

  const Message& operator*() const { return message_; }
  const Message* operator->() const { return &message_; }

 private:
  Message message_;
  char inline_bytes_[128];
  std::unique_ptr<char[]> heap_bytes_;
};

}  // namespace twinleaf::transaction

#endif  // TWINLEAF_TRANSACTION_PROTOCOL_MESSAGE_CODEC_H_
