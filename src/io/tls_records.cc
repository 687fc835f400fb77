#include "io/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/errors.h"

namespace twinleaf::io {
namespace {

// The outer type, the legacy version, and the size of the body.
constexpr size_t kRecordHeaderSize = 5;
constexpr std::string_view kRecordHeaderPrefix = "\x17\x03\x03";
constexpr size_t kRecordTagSize = 16;
constexpr size_t kMaxRecordContentSize = 16384;
// The body has the content, its type, any padding, and the tag.
constexpr size_t kMinRecordBodySize = 1 + kRecordTagSize;
constexpr size_t kMaxRecordBodySize = kMaxRecordContentSize + kMinRecordBodySize;
// The last byte states whether the receiver must update its own key too.
constexpr std::string_view kKeyUpdate{"\x18\x00\x00\x01\x00", 5};
constexpr std::string_view kRequestingKeyUpdate{"\x18\x00\x00\x01\x01", 5};

unsigned char* AsCipherBytes(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
const unsigned char* AsCipherBytes(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

Status MakeRecordError(std::string_view reason) {
  return MakeError(errors::kTlsError, "TLS connection failed: {}", reason);
}

// Returns the size of the record that starts `input`, or that of a header if `input` has none yet.
size_t GetRecordSize(std::string_view input) {
  if (input.size() < kRecordHeaderSize) return kRecordHeaderSize;
  return kRecordHeaderSize + static_cast<uint8_t>(input[3]) * size_t{256} +
         static_cast<uint8_t>(input[4]);
}

// HKDF-Expand-Label with an empty context. `output` may be `secret`.
void ExpandLabel(const EVP_MD* digest, std::string_view secret, std::string_view label,
                 unsigned char* output, size_t size) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const auto make_bytes = [](const char* name, std::string_view bytes) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(bytes.data()), bytes.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST,
                                       const_cast<char*>(EVP_MD_get0_name(digest)), 0),
      make_bytes(OSSL_KDF_PARAM_KEY, secret),
      make_bytes(OSSL_KDF_PARAM_PREFIX, "tls13 "),
      make_bytes(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(function);
  TL_CHECK(context != nullptr && EVP_KDF_derive(context, output, size, parameters.data()) == 1,
           "cannot derive the TLS {}", label);
  EVP_KDF_CTX_free(context);
}

}  // namespace

TlsRecordLayer::TrafficKey::TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest,
                                       std::string_view secret, bool is_sending)
    : context_(EVP_CIPHER_CTX_new()), digest_(digest), secret_(secret) {
  TL_CHECK(std::cmp_equal(secret.size(), EVP_MD_get_size(digest)), "the secret has {} bytes",
           secret.size());
  TL_CHECK(EVP_CipherInit_ex(context_, cipher, nullptr, nullptr, nullptr, is_sending) == 1);
  InstallKey();
}

TlsRecordLayer::TrafficKey::~TrafficKey() {
  EVP_CIPHER_CTX_free(context_);
  OPENSSL_cleanse(secret_.data(), secret_.size());
}

void TlsRecordLayer::TrafficKey::DeriveNextKey() {
  ExpandLabel(digest_, secret_, "traffic upd", AsCipherBytes(secret_.data()), secret_.size());
  InstallKey();
}

void TlsRecordLayer::TrafficKey::InstallKey() {
  std::array<unsigned char, EVP_MAX_KEY_LENGTH> key{};
  ExpandLabel(digest_, secret_, "key", key.data(), EVP_CIPHER_CTX_get_key_length(context_));
  ExpandLabel(digest_, secret_, "iv", initialization_vector_.data(), initialization_vector_.size());
  TL_CHECK(EVP_CipherInit_ex(context_, nullptr, nullptr, key.data(), nullptr, -1) == 1);
  OPENSSL_cleanse(key.data(), key.size());
  sequence_number_ = 0;
}

EVP_CIPHER_CTX* TlsRecordLayer::TrafficKey::StartRecord(const char* header) {
  auto nonce = initialization_vector_;
  for (size_t i = 0; i < sizeof(sequence_number_); ++i) {
    nonce[nonce.size() - 1 - i] ^= static_cast<unsigned char>(sequence_number_ >> (8 * i));
  }
  ++sequence_number_;
  int size = 0;
  TL_CHECK(EVP_CipherInit_ex(context_, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
           EVP_CipherUpdate(context_, nullptr, &size, AsCipherBytes(header), kRecordHeaderSize) ==
               1);
  return context_;
}

std::unique_ptr<TlsRecordLayer> TlsRecordLayer::Create(const SSL& ssl,
                                                       std::string_view sending_secret,
                                                       std::string_view receiving_secret,
                                                       uint64_t key_usage_limit) {
  const SSL_CIPHER* suite = SSL_get_current_cipher(&ssl);
  const int cipher_id = SSL_CIPHER_get_cipher_nid(suite);
  const uint8_t fragment_limit = SSL_SESSION_get_max_fragment_length(SSL_get_session(&ssl));
  if (SSL_version(&ssl) != TLS1_3_VERSION ||
      (cipher_id != NID_aes_128_gcm && cipher_id != NID_aes_256_gcm &&
       cipher_id != NID_chacha20_poly1305) ||
      (fragment_limit >= TLSEXT_max_fragment_length_512 &&
       fragment_limit <= TLSEXT_max_fragment_length_4096)) {
    return nullptr;
  }
  return std::unique_ptr<TlsRecordLayer>(
      new TlsRecordLayer(EVP_get_cipherbynid(cipher_id), SSL_CIPHER_get_handshake_digest(suite),
                         sending_secret, receiving_secret, key_usage_limit));
}

TlsRecordLayer::TlsRecordLayer(const EVP_CIPHER* cipher, const EVP_MD* digest,
                               std::string_view sending_secret, std::string_view receiving_secret,
                               uint64_t key_usage_limit)
    : sending_key_(cipher, digest, sending_secret, /*is_sending=*/true),
      receiving_key_(cipher, digest, receiving_secret, /*is_sending=*/false),
      key_usage_limit_(key_usage_limit) {}

void TlsRecordLayer::Encrypt(std::string_view plaintext, std::string* output) {
  if (key_usage_ >= key_usage_limit_) [[unlikely]] {
    EncryptRecord(ContentType::kHandshake, kKeyUpdate, output);
    sending_key_.DeriveNextKey();
    key_usage_ = 0;
  }
  key_usage_ += plaintext.size();
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxRecordContentSize) {
    EncryptRecord(ContentType::kApplicationData, plaintext.substr(offset, kMaxRecordContentSize),
                  output);
  }
}

void TlsRecordLayer::EncryptRecord(ContentType type, std::string_view content,
                                   std::string* output) {
  const size_t start = output->size();
  const size_t body_size = content.size() + kMinRecordBodySize;
  output->append(kRecordHeaderPrefix);
  output->push_back(static_cast<char>(body_size >> 8));
  output->push_back(static_cast<char>(body_size));
  output->append(content);
  output->append(kMinRecordBodySize, static_cast<char>(type));

  EVP_CIPHER_CTX* cipher = sending_key_.StartRecord(output->data() + start);
  unsigned char* body = AsCipherBytes(output->data() + start + kRecordHeaderSize);
  const auto inner_size = static_cast<int>(content.size() + 1);
  int size = 0;
  TL_CHECK(EVP_EncryptUpdate(cipher, body, &size, body, inner_size) == 1 && size == inner_size &&
           EVP_EncryptFinal_ex(cipher, body + inner_size, &size) == 1 &&
           EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, kRecordTagSize, body + inner_size) ==
               1);
}

Status TlsRecordLayer::Decrypt(std::string_view input, std::string* plaintext) {
  if (input_status_.ok()) input_status_ = DecryptRecords(input, plaintext);
  return input_status_;
}

Status TlsRecordLayer::DecryptRecords(std::string_view input, std::string* plaintext) {
  while (!input.empty()) {
    if (const size_t size = GetRecordSize(input); partial_record_.empty() && size <= input.size()) {
      TL_RETURN_IF_ERROR(DecryptRecord(input.substr(0, size), plaintext));
      input.remove_prefix(size);
      continue;
    }
    const std::string_view part =
        input.substr(0, GetRecordSize(partial_record_) - partial_record_.size());
    partial_record_.append(part);
    input.remove_prefix(part.size());
    const size_t size = GetRecordSize(partial_record_);
    if (size > kRecordHeaderSize + kMaxRecordBodySize) return MakeRecordError("record overflow");
    if (partial_record_.size() == size) {
      std::string record;
      record.swap(partial_record_);
      TL_RETURN_IF_ERROR(DecryptRecord(record, plaintext));
    }
  }
  return OkStatus();
}

Status TlsRecordLayer::DecryptRecord(std::string_view record, std::string* plaintext) {
  const std::string_view body = record.substr(kRecordHeaderSize);
  if (body.size() > kMaxRecordBodySize) return MakeRecordError("record overflow");
  if (record[0] != kRecordHeaderPrefix[0] || body.size() < kMinRecordBodySize) {
    return MakeRecordError("unexpected record");
  }
  const size_t start = plaintext->size();
  const size_t inner_size = body.size() - kRecordTagSize;
  plaintext->append(body);
  unsigned char* inner = AsCipherBytes(plaintext->data() + start);
  EVP_CIPHER_CTX* cipher = receiving_key_.StartRecord(record.data());
  int size = 0;
  if (EVP_DecryptUpdate(cipher, inner, &size, inner, static_cast<int>(inner_size)) != 1 ||
      EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, kRecordTagSize, inner + inner_size) != 1 ||
      EVP_DecryptFinal_ex(cipher, inner + inner_size, &size) != 1) {
    plaintext->resize(start);
    return MakeRecordError("decryption failed or bad record mac");
  }

  // The type is the last byte before the padding.
  size_t content_size = inner_size - 1;
  while (content_size > 0 && inner[content_size] == 0) --content_size;
  const auto type = static_cast<ContentType>(inner[content_size]);
  plaintext->resize(start + content_size);
  if (type == ContentType::kApplicationData && partial_key_update_.empty()) [[likely]] {
    return OkStatus();
  }
  const std::string content = plaintext->substr(start);
  plaintext->resize(start);
  if (type == ContentType::kHandshake) return HandleHandshakeFragment(content);
  if (type != ContentType::kAlert || content.size() != 2)
    return MakeRecordError("unexpected record");
  const auto description = static_cast<uint8_t>(content[1]);
  return MakeRecordError(description == SSL_AD_CLOSE_NOTIFY
                             ? "closed by the peer"
                             : SSL_alert_desc_string_long(description));
}

// Nodes issue no session tickets and request no certificates, so only KeyUpdate is valid.
Status TlsRecordLayer::HandleHandshakeFragment(std::string_view fragment) {
  partial_key_update_.append(fragment);
  if (fragment.empty() || (!kKeyUpdate.starts_with(partial_key_update_) &&
                           partial_key_update_ != kRequestingKeyUpdate)) {
    return MakeRecordError("unexpected handshake message");
  }
  if (partial_key_update_.size() < kKeyUpdate.size()) return OkStatus();
  if (partial_key_update_ == kRequestingKeyUpdate) key_usage_ = key_usage_limit_;
  partial_key_update_.clear();
  receiving_key_.DeriveNextKey();
  return OkStatus();
}

}  // namespace twinleaf::io
