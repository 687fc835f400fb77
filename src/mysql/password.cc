#include "mysql/password.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <optional>

#include "base/bytes.h"
#include "base/check.h"
#include "base/cluster_version.h"

namespace twinleaf::mysql {
namespace {

constexpr uint8_t kRecordVersion = GetConstantFormatVersion<StoredFormat::kPasswordRecord>();
constexpr size_t kNonceSize = 20;
constexpr size_t kSaltSize = 16;
constexpr size_t kDigestSize = SHA256_DIGEST_LENGTH;
constexpr uint32_t kIterationCount = 10000;

struct PasswordRecord {
  uint32_t iteration_count;
  std::string_view salt;
  std::string_view slow_hash;
  std::string_view key_fingerprint;
  std::string_view encrypted_verifier;
};

unsigned char* GetBytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::string GenerateRandomBytes(size_t size) {
  std::string bytes(size, '\0');
  TL_CHECK(RAND_bytes(GetBytes(bytes), size) == 1);
  return bytes;
}

std::string ComputeSha256(std::string_view first, std::string_view second = {}) {
  // An explicit fetch avoids a search of the providers, under a lock, for every digest.
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::string input = std::string(first).append(second);
  std::string digest(kDigestSize, '\0');
  TL_CHECK(EVP_Digest(input.data(), input.size(), GetBytes(digest), nullptr, algorithm, nullptr));
  return digest;
}

std::string ComputeSlowHash(std::string_view password, std::string_view salt,
                            uint32_t iteration_count) {
  std::string hash(kDigestSize, '\0');
  TL_CHECK(PKCS5_PBKDF2_HMAC(password.data(), password.size(),
                             reinterpret_cast<const unsigned char*>(salt.data()), salt.size(),
                             iteration_count, EVP_sha256(), hash.size(), GetBytes(hash)));
  return hash;
}

// `mask` is at least as long as `bytes`.
std::string ApplyMask(std::string_view bytes, std::string_view mask) {
  std::string result(bytes);
  for (size_t i = 0; i < result.size(); ++i) result[i] ^= mask[i];
  return result;
}

bool AreEqualInConstantTime(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

// The salt is random, so each key encrypts one verifier only.
std::string DeriveKey(std::string_view cluster_secret, std::string_view salt) {
  return ComputeSha256(salt, cluster_secret);
}

std::optional<PasswordRecord> ParseRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  if (reader.ReadFixed<uint8_t>() != kRecordVersion) return std::nullopt;
  const PasswordRecord record{reader.ReadFixed<uint32_t>(), reader.ReadRaw(kSaltSize),
                              reader.ReadRaw(kDigestSize), reader.ReadRaw(kDigestSize),
                              reader.ReadRaw(kDigestSize)};
  if (!reader.ok() || record.iteration_count == 0) return std::nullopt;
  return record;
}

std::string EncodeRecord(uint32_t iteration_count, std::string_view salt,
                         std::string_view slow_hash, std::string_view verifier,
                         std::string_view cluster_secret) {
  const std::string key = DeriveKey(cluster_secret, salt);
  std::string record;
  ByteWriter writer(&record);
  writer.WriteFixed(kRecordVersion);
  writer.WriteFixed(iteration_count);
  writer.WriteRaw(salt);
  writer.WriteRaw(slow_hash);
  writer.WriteRaw(ComputeSha256(key));
  writer.WriteRaw(ApplyMask(verifier, key));
  return record;
}

std::optional<std::string> DecryptVerifier(const PasswordRecord& fields,
                                           const ClusterSecrets& secrets) {
  // A record may date from before the cluster had a secret.
  const std::string_view candidates[] = {secrets.primary, secrets.secondary, ""};
  for (const std::string_view secret : candidates) {
    const std::string key = DeriveKey(secret, fields.salt);
    if (ComputeSha256(key) == fields.key_fingerprint)
      return ApplyMask(fields.encrypted_verifier, key);
  }
  return std::nullopt;
}

}  // namespace

std::string GenerateNonce() {
  std::string nonce = GenerateRandomBytes(kNonceSize);
  // Some clients treat the nonce as text, so it consists of printable ASCII characters.
  for (char& byte : nonce) byte = static_cast<char>('0' + (byte & 0x3f));
  return nonce;
}

std::string CreatePasswordRecord(std::string_view password, std::string_view cluster_secret) {
  if (password.empty()) return {};
  const std::string salt = GenerateRandomBytes(kSaltSize);
  return EncodeRecord(kIterationCount, salt, ComputeSlowHash(password, salt, kIterationCount),
                      ComputeSha256(ComputeSha256(password)), cluster_secret);
}

std::optional<std::string> ReencryptPasswordRecord(std::string_view record,
                                                   const ClusterSecrets& secrets) {
  if (record.empty()) return "";
  const std::optional<PasswordRecord> fields = ParseRecord(record);
  if (!fields) return std::nullopt;
  const std::optional<std::string> verifier = DecryptVerifier(*fields, secrets);
  if (!verifier) return std::nullopt;
  return EncodeRecord(fields->iteration_count, fields->salt, fields->slow_hash, *verifier,
                      secrets.primary);
}

ScrambleResult VerifyScramble(std::string_view record, const ClusterSecrets& secrets,
                              std::string_view nonce, std::string_view scramble) {
  if (record.empty()) {
    // For an empty password, clients send nothing or one zero byte.
    const bool is_empty = scramble.empty() || scramble == std::string_view("\0", 1);
    return is_empty ? ScrambleResult::kAccepted : ScrambleResult::kRejected;
  }
  const std::optional<PasswordRecord> fields = ParseRecord(record);
  if (!fields || scramble.size() != kDigestSize) return ScrambleResult::kRejected;
  const std::optional<std::string> verifier = DecryptVerifier(*fields, secrets);
  if (!verifier) return ScrambleResult::kPasswordRequired;
  const std::string password_digest = ApplyMask(scramble, ComputeSha256(*verifier, nonce));
  return AreEqualInConstantTime(ComputeSha256(password_digest), *verifier)
             ? ScrambleResult::kAccepted
             : ScrambleResult::kRejected;
}

bool VerifyPassword(std::string_view record, std::string_view password) {
  const std::optional<PasswordRecord> fields = ParseRecord(record);
  return fields &&
         AreEqualInConstantTime(ComputeSlowHash(password, fields->salt, fields->iteration_count),
                                fields->slow_hash);
}

std::string ComputeScramble(std::string_view password, std::string_view nonce) {
  if (password.empty()) return {};
  const std::string password_digest = ComputeSha256(password);
  return ApplyMask(password_digest, ComputeSha256(ComputeSha256(password_digest), nonce));
}

}  // namespace twinleaf::mysql
