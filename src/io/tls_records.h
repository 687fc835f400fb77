#ifndef TWINLEAF_IO_TLS_RECORDS_H_
#define TWINLEAF_IO_TLS_RECORDS_H_

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace twinleaf::io {

// The records of a TLS 1.3 connection after its handshake (RFC 8446, section 5). As with kernel
// TLS, OpenSSL performs the handshake and the cryptography, and this class the framing. For short
// messages, libssl's own record layer costs several times as much. See
// journal/design/tls-records.md.
class TlsRecordLayer {
 public:
  // Returns null unless `ssl` has negotiated TLS 1.3 with AES-GCM or ChaCha20 and full-size
  // records. It must have finished its handshake, and have read and written no later record. The
  // secrets are the first application traffic secrets. A sending key encrypts about
  // `key_usage_limit` bytes.
  static std::unique_ptr<TlsRecordLayer> Create(const SSL& ssl, std::string_view sending_secret,
                                                std::string_view receiving_secret,
                                                uint64_t key_usage_limit);

  // Appends records that hold `plaintext` to `output`.
  void Encrypt(std::string_view plaintext, std::string* output);

  // Appends the data of the records that `input` completes to `plaintext`, and keeps the rest of
  // `input`. Returns errors::kTlsError at an alert or an invalid record, and in all later calls.
  Status Decrypt(std::string_view input, std::string* plaintext);

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

  // The key of one direction.
  class TrafficKey {
   public:
    TrafficKey(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view secret,
               bool is_sending);
    TrafficKey(const TrafficKey&) = delete;
    TrafficKey& operator=(const TrafficKey&) = delete;
    ~TrafficKey();

    void DeriveNextKey();
    // Returns the cipher for the body of the next record, which has `header`.
    EVP_CIPHER_CTX* StartRecord(const char* header);

   private:
    void InstallKey();

    EVP_CIPHER_CTX* context_;
    std::array<unsigned char, 12> initialization_vector_{};
    uint64_t sequence_number_ = 0;
    const EVP_MD* digest_;
    std::string secret_;
  };

  TlsRecordLayer(const EVP_CIPHER* cipher, const EVP_MD* digest, std::string_view sending_secret,
                 std::string_view receiving_secret, uint64_t key_usage_limit);

  void EncryptRecord(ContentType type, std::string_view content, std::string* output);
  Status DecryptRecords(std::string_view input, std::string* plaintext);
  Status DecryptRecord(std::string_view record, std::string* plaintext);
  Status HandleHandshakeFragment(std::string_view fragment);

  TrafficKey sending_key_;
  TrafficKey receiving_key_;
  const uint64_t key_usage_limit_;
  uint64_t key_usage_ = 0;  // The bytes that `sending_key_` has encrypted.
  Status input_status_;
  std::string partial_record_;
  std::string partial_key_update_;
};

}  // namespace twinleaf::io

#endif  // TWINLEAF_IO_TLS_RECORDS_H_
