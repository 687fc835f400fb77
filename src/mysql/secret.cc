#include "mysql/secret.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <memory>

#include "base/bytes.h"
#include "base/check.h"
#include "mysql/password.h"

namespace twinleaf::mysql {
namespace {

// Precedes the plain text, and so tells which cluster secret has encrypted it.
constexpr std::string_view kMagic = "twinleaf";

// Each salt gives a new key, so the counter can start at zero.
std::string ApplyAesCounterMode(std::string_view input, std::string_view cluster_secret,
                                std::string_view salt) {
  unsigned char key[EVP_MAX_MD_SIZE];
  TL_CHECK(HMAC(EVP_sha256(), salt.data(), static_cast<int>(salt.size()),
                reinterpret_cast<const unsigned char*>(cluster_secret.data()),
                cluster_secret.size(), key, nullptr) != nullptr);
  const unsigned char counter[16] = {};
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  std::string output(input);
  auto* bytes = reinterpret_cast<unsigned char*>(output.data());
  int size = static_cast<int>(output.size());
  TL_CHECK(EVP_EncryptInit(context.get(), EVP_aes_256_ctr(), key, counter) == 1 &&
           EVP_EncryptUpdate(context.get(), bytes, &size, bytes, size) == 1);
  return output;
}

}  // namespace

std::string EncryptSecret(std::string_view secret, std::string_view cluster_secret) {
  const std::string salt = GenerateNonce();
  std::string encrypted;
  ByteWriter(&encrypted).WriteString(salt);
  return encrypted + ApplyAesCounterMode(std::string(kMagic).append(secret), cluster_secret, salt);
}

std::optional<std::string> DecryptSecret(std::string_view encrypted,
                                         const ClusterSecrets& secrets) {
  if (encrypted.empty()) return "";
  ByteReader reader(encrypted);
  const std::string_view salt = reader.ReadString();
  const std::string_view candidates[] = {secrets.primary, secrets.secondary, ""};
  for (const std::string_view cluster_secret : candidates) {
    const std::string text = ApplyAesCounterMode(reader.remaining(), cluster_secret, salt);
    if (text.starts_with(kMagic)) return text.substr(kMagic.size());
  }
  return std::nullopt;
}

}  // namespace twinleaf::mysql
