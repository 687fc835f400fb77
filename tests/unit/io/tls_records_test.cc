// Checks the record layer against OpenSSL's, as the server of a TLS stream.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <array>
#include <string>
#include <utility>

#include "base/errors.h"
#include "io/tls_stream.h"
#include "tests/support/simulated_io/simulator.h"
#include "tests/unit/io/manual_stream.h"

namespace twinleaf::io {
namespace {

std::string DrainBio(BIO* bio) {
  std::string bytes(BIO_ctrl_pending(bio), '\0');
  BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

std::unique_ptr<TlsContext> CreateSelfSignedContext() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::unique_ptr<BIO, decltype(&BIO_free)> bio(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(bio.get(), certificate.get());
  const std::string certificate_text = DrainBio(bio.get());
  PEM_write_bio_PrivateKey(bio.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return *TlsContext::CreateWithCertificate(certificate_text, DrainBio(bio.get()));
}

struct ClientSettings {
  const char* suite = "TLS_AES_128_GCM_SHA256";
  int max_version = TLS1_3_VERSION;
  size_t padding_block_size = 0;
  uint8_t max_fragment_length = TLSEXT_max_fragment_length_DISABLED;
};

class TlsRecordsTest : public testing::TestWithParam<ClientSettings>, public StreamHandler {
 protected:
  ~TlsRecordsTest() override { process_.Kill(); }

  // The client's last handshake message stays in its output, and so arrives with the first data.
  void Connect(const ClientSettings& settings) {
    context_->set_key_usage_limit(50'000);
    transport_ = new ManualStream(loop_);
    server_ =
        context_->WrapStream(std::unique_ptr<Stream>(transport_), TlsContext::Role::kServer, loop_);
    server_->SetHandler(this);
    client_.reset(SSL_new(client_context_.get()));
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_ciphersuites(client_.get(), settings.suite);
    SSL_set_max_proto_version(client_.get(), settings.max_version);
    SSL_set_block_padding(client_.get(), settings.padding_block_size);
    SSL_set_tlsext_max_fragment_length(client_.get(), settings.max_fragment_length);
    for (int round_count = 0; SSL_connect(client_.get()) != 1; ++round_count) {
      ASSERT_LT(round_count, 3);
      transport_->DeliverInput(TakeClientOutput());
      TransferServerOutput();
    }
  }

  std::string TakeClientOutput() { return DrainBio(SSL_get_wbio(client_.get())); }

  std::string EncryptOnClient(std::string_view text) {
    EXPECT_EQ(SSL_write(client_.get(), text.data(), static_cast<int>(text.size())), text.size());
    return TakeClientOutput();
  }

  // Returns the size of the encrypted output.
  size_t TransferServerOutput() {
    simulator_.RunFor(std::chrono::milliseconds(1));
    const std::string output = std::exchange(transport_->GetOutputBuffer(), {});
    BIO_write(SSL_get_rbio(client_.get()), output.data(), static_cast<int>(output.size()));
    return output.size();
  }

  std::string ReadOnClient() {
    std::string text;
    std::array<char, 4096> buffer{};
    for (int size = 0; (size = SSL_read(client_.get(), buffer.data(), buffer.size())) > 0;) {
      text.append(buffer.data(), size);
    }
    return text;
  }

  size_t HandleInput(std::string_view input) override {
    received_.append(input);
    return input.size();
  }
  void HandleClose(const Status& reason) override { close_reason_ = reason; }

  simulated_io::Simulator simulator_{1};
  simulated_io::Process process_{&simulator_.GetHost("node")};
  EventLoop* loop_ = process_.CreateLoop("main", Runtime::Priority::kNormal).loop;
  std::unique_ptr<TlsContext> context_ = CreateSelfSignedContext();
  ManualStream* transport_ = nullptr;
  std::unique_ptr<Stream> server_;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> client_context_{SSL_CTX_new(TLS_method()),
                                                                    SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> client_{nullptr, SSL_free};
  std::string received_;
  Status close_reason_;
};

TEST_P(TlsRecordsTest, ExchangesRandomMessagesInRandomPiecesThroughKeyUpdates) {
  ASSERT_NO_FATAL_FAILURE(Connect(GetParam()));
  std::mt19937_64& random = simulator_.random();
  constexpr std::array<size_t, 7> kSizes{1, 2, 100, 16383, 16384, 16385, 40'000};
  // More than 256 records under one key use the second byte of the sequence number.
  for (int round = 0; round < 400; ++round) {
    std::string message(kSizes[random() % (round < 100 ? kSizes.size() : 3)], '\0');
    if (round % 3 != 0) std::ranges::generate(message, [&] { return static_cast<char>(random()); });
    if (GetParam().max_version == TLS1_3_VERSION && round < 100 && round % 10 == 5) {
      ASSERT_EQ(SSL_key_update(client_.get(), round / 10 % 2), 1);
    }
    std::string input = EncryptOnClient(message);
    input += EncryptOnClient("end");
    for (std::string_view rest = input; !rest.empty();) {
      const std::string_view piece = rest.substr(0, 1 + random() % (random() % 2 ? 8 : 30'000));
      transport_->DeliverInput(piece);
      rest.remove_prefix(piece.size());
    }
    ASSERT_EQ(close_reason_, OkStatus());
    ASSERT_EQ(std::exchange(received_, {}), message + "end");
    server_->GetOutputBuffer().append(message);
    TransferServerOutput();
    ASSERT_EQ(ReadOnClient(), message);
  }
  EXPECT_STREQ(GetTlsParameters(*server_).cipher, SSL_get_cipher_name(client_.get()));
}

INSTANTIATE_TEST_SUITE_P(
    Clients, TlsRecordsTest,
    testing::Values(ClientSettings{}, ClientSettings{.suite = "TLS_AES_256_GCM_SHA384"},
                    ClientSettings{.suite = "TLS_CHACHA20_POLY1305_SHA256"},
                    ClientSettings{.padding_block_size = 512},
                    ClientSettings{.max_fragment_length = TLSEXT_max_fragment_length_1024},
                    ClientSettings{.max_version = TLS1_2_VERSION}));

TEST_F(TlsRecordsTest, AnswersARequestedKeyUpdateOnce) {
  ASSERT_NO_FATAL_FAILURE(Connect({}));
  const auto measure_reply_size = [&] {
    transport_->DeliverInput(EncryptOnClient("request"));
    server_->GetOutputBuffer().append("reply");
    const size_t size = TransferServerOutput();
    EXPECT_EQ(ReadOnClient(), "reply");
    return size;
  };
  const size_t plain_size = measure_reply_size();
  SSL_key_update(client_.get(), SSL_KEY_UPDATE_REQUESTED);
  EXPECT_GT(measure_reply_size(), plain_size);
  EXPECT_EQ(measure_reply_size(), plain_size);
}

TEST_F(TlsRecordsTest, DeliversNothingFromOrAfterAChangedRecord) {
  constexpr size_t kRecordSize = 5 + 3 + 1 + 16;
  for (size_t index = 0; index < kRecordSize; ++index) {
    ASSERT_NO_FATAL_FAILURE(Connect({}));
    const std::string intact = EncryptOnClient("one");
    std::string changed = EncryptOnClient("two");
    ASSERT_EQ(changed.size(), kRecordSize);
    changed[index] ^= 0x40;
    transport_->DeliverInput(intact + changed + EncryptOnClient(std::string(100, 'x')));
    EXPECT_EQ(std::exchange(received_, {}), "one") << index;
    EXPECT_TRUE(HasErrorCode(std::exchange(close_reason_, {}), errors::kTlsError)) << index;
  }
}

TEST_F(TlsRecordsTest, RefusesARepeatedRecordAndAnEmptyOne) {
  for (const bool is_repeated : {true, false}) {
    ASSERT_NO_FATAL_FAILURE(Connect({}));
    transport_->DeliverInput(TakeClientOutput());
    const std::string record = EncryptOnClient("one");
    transport_->DeliverInput(record + (is_repeated ? record : std::string("\x17\x03\x03\0\0", 5)));
    EXPECT_EQ(std::exchange(received_, {}), "one");
    EXPECT_TRUE(HasErrorCode(std::exchange(close_reason_, {}), errors::kTlsError));
  }
}

TEST_F(TlsRecordsTest, ClosureAlertEndsTheStreamAfterItsData) {
  ASSERT_NO_FATAL_FAILURE(Connect({}));
  const std::string input = EncryptOnClient("last");
  SSL_shutdown(client_.get());
  transport_->DeliverInput(input + TakeClientOutput());
  EXPECT_EQ(received_, "last");
  EXPECT_THAT(GetMessage(close_reason_), testing::HasSubstr("closed by the peer"));
}

}  // namespace
}  // namespace twinleaf::io
