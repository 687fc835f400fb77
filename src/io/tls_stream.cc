#include "io/tls_stream.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "io/buffered_stream.h"
#include "io/handshake_queue.h"

namespace twinleaf::io {

// Immutable once a stream uses it.
struct TlsCredentials {
  struct SharedKey {
    std::string key;
    std::string identity;  // A hash of `key`, which the client sends in clear text.
  };

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context{SSL_CTX_new(TLS_method()),
                                                            SSL_CTX_free};
  std::vector<SharedKey> shared_keys;  // A client offers the first.
};

namespace {

template <auto Free>
struct Deleter {
  template <typename T>
  void operator()(T* pointer) const {
    Free(pointer);
  }
};
using BioPointer = std::unique_ptr<BIO, Deleter<BIO_free>>;
using CertificatePointer = std::unique_ptr<X509, Deleter<X509_free>>;

std::string ComputeSha256(std::string_view bytes) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
         reinterpret_cast<unsigned char*>(digest.data()));
  return digest;
}

TlsCredentials::SharedKey DeriveSharedKey(std::string_view secret) {
  const std::string key = ComputeSha256(secret);
  return {key, ComputeSha256(key)};
}

const std::vector<TlsCredentials::SharedKey>& GetSharedKeys(SSL* ssl) {
  return static_cast<const TlsCredentials*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))
      ->shared_keys;
}

Status MakeTlsError(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return MakeError(errors::kTlsError, "{}: {}", operation, reason ? reason : "closed by the peer");
}

BioPointer OpenMemory(std::string_view bytes) {
  return BioPointer(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

CertificatePointer ReadCertificate(BIO* input) {
  return CertificatePointer(PEM_read_bio_X509(input, nullptr, nullptr, nullptr));
}

SSL_SESSION* CreateSharedKeySession(SSL* ssl, std::string_view key) {
  static constexpr unsigned char kAes128GcmSha256[] = {0x13, 0x01};
  SSL_SESSION* session = SSL_SESSION_new();
  SSL_SESSION_set1_master_key(session, reinterpret_cast<const unsigned char*>(key.data()),
                              key.size());
  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kAes128GcmSha256));
  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION);
  return session;
}

int OfferSharedKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* identity_size,
                   SSL_SESSION** session) {
  const TlsCredentials::SharedKey& shared_key = GetSharedKeys(ssl).front();
  *identity = reinterpret_cast<const unsigned char*>(shared_key.identity.data());
  *identity_size = shared_key.identity.size();
  *session = CreateSharedKeySession(ssl, shared_key.key);
  return 1;
}

// For an unknown `identity`, the handshake fails when it verifies the client's proof.
int FindSharedKey(SSL* ssl, const unsigned char* identity, size_t identity_size,
                  SSL_SESSION** session) {
  const auto& keys = GetSharedKeys(ssl);
  const auto found = std::ranges::find(
      keys, std::string_view(reinterpret_cast<const char*>(identity), identity_size),
      &TlsCredentials::SharedKey::identity);
  *session = CreateSharedKeySession(ssl, found == keys.end() ? keys.front().key : found->key);
  return 1;
}

// Lends buffers to the streams of one thread, so that a message needs no allocation and an idle
// stream no buffer.
class SparePlaintextBuffers {
 public:
  // `buffer` must be empty.
  static void Borrow(std::string& buffer) {
    if (buffers_.empty()) return;
    buffer.swap(buffers_.back());
    buffers_.pop_back();
  }

  static void Return(std::string& buffer) {
    std::string spare;
    spare.swap(buffer);
    spare.clear();
    if (spare.capacity() <= kMaxCapacity && buffers_.size() < kMaxCount) {
      buffers_.push_back(std::move(spare));
    }
  }

 private:
  static constexpr size_t kMaxCount = 256;
  static constexpr size_t kMaxCapacity = size_t{8} << 10;

  static inline thread_local std::vector<std::string> buffers_;
};

class TlsStream final : public BufferedStream, private StreamHandler {
 public:
  TlsStream(std::shared_ptr<TlsCredentials> credentials, std::unique_ptr<Stream> stream,
            TlsContext::Role role, uint64_t key_usage_limit, EventLoop* loop,
            HandshakeQueue* handshake_queue)
      : BufferedStream(loop, {}),
        loop_(loop),
        handshake_queue_(handshake_queue),
        stream_(std::move(stream)),
        credentials_(std::move(credentials)),
        ssl_(SSL_new(credentials_->context.get())),
        key_usage_limit_(key_usage_limit) {
    BIO* transport = BIO_new(GetTransportMethod());
    BIO_set_data(transport, this);
    BIO_set_init(transport, 1);
    SSL_set_bio(ssl_.get(), transport, transport);
    if (role == TlsContext::Role::kClient) {
      // No certificate is trusted, so a server cannot replace the shared key with a certificate.
      SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
      SSL_set_connect_state(ssl_.get());
    } else {
      SSL_set_accept_state(ssl_.get());
    }
    stream_->SetHandler(this);
    stream_->SetInputPaused(false);
    if (role == TlsContext::Role::kClient) SSL_do_handshake(ssl_.get());
  }

  ~TlsStream() override { EncryptOutput(); }

  std::string& GetOutputBuffer() override {
    if (!std::exchange(is_flush_scheduled_, true)) {
      loop_->DeferFlush(BindWeakly<TlsStream, &TlsStream::Flush>());
      if (plain_output_.empty()) SparePlaintextBuffers::Borrow(plain_output_);
    }
    return plain_output_;
  }

  size_t GetPendingOutputSize() const override {
    return plain_output_.size() + stream_->GetPendingOutputSize();
  }

  void SetInputPaused(bool is_paused) override {
    if (is_paused && !std::exchange(is_transport_paused_, true)) stream_->SetInputPaused(true);
    BufferedStream::SetInputPaused(is_paused);
  }

  std::string GetPeerAddress() const override { return stream_->GetPeerAddress(); }

  const SSL* ssl() const { return ssl_.get(); }

 private:
  // `stream_` resumes only once the handler has had the decrypted input, which bounds that input.
  bool HasWithheldInput() const override { return is_transport_paused_; }
  void DeliverWithheldInput() override {
    is_transport_paused_ = false;
    stream_->SetInputPaused(!handshake_input_.empty());
  }

  // Lets OpenSSL read the input and append to the output of `stream_` without buffers between.
  static const BIO_METHOD* GetTransportMethod() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "stream");
      BIO_meth_set_read_ex(result, ReadEncrypted);
      BIO_meth_set_write_ex(result, WriteEncrypted);
      BIO_meth_set_ctrl(
          result, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
      return result;
    }();
    return method;
  }

  static int ReadEncrypted(BIO* transport, char* buffer, size_t capacity, size_t* size) {
    std::string_view& input = static_cast<TlsStream*>(BIO_get_data(transport))->encrypted_input_;
    *size = input.copy(buffer, capacity);
    input.remove_prefix(*size);
    BIO_clear_retry_flags(transport);
    if (*size == 0) BIO_set_retry_read(transport);
    return *size > 0;
  }

  static int WriteEncrypted(BIO* transport, const char* data, size_t size, size_t* written_size) {
    static_cast<TlsStream*>(BIO_get_data(transport))->stream_->GetOutputBuffer().append(data, size);
    *written_size = size;
    return 1;
  }

  size_t HandleInput(std::string_view input) override {
    if (handshake_queue_ == nullptr) [[likely]] {
      DecryptInput(input);
    } else {
      handshake_input_ = input;
      stream_->SetInputPaused(true);
      using enum HandshakeQueue::Step;
      handshake_queue_->Push(SSL_in_before(ssl_.get()) ? kFirstMessage : kLaterMessage,
                             BindWeakly<TlsStream, &TlsStream::RunHandshakeStep>());
    }
    return input.size();
  }

  void RunHandshakeStep() {
    if (is_closed()) return;
    stream_->SetInputPaused(is_transport_paused_);
    DecryptInput(std::exchange(handshake_input_, {}));
  }

  // May destroy the stream.
  void DecryptInput(std::string_view input) {
    ERR_clear_error();
    encrypted_input_ = input;
    std::string plain_input;
    SparePlaintextBuffers::Borrow(plain_input);
    std::array<char, 16384> record;
    Status status;
    while (!encrypted_input_.empty() || SSL_has_pending(ssl_.get())) {
      const int size = SSL_read(ssl_.get(), record.data(), record.size());
      if (size <= 0) {
        if (SSL_get_error(ssl_.get(), size) != SSL_ERROR_WANT_READ)
          status = MakeTlsError("TLS connection failed");
        break;
      }
      plain_input.append(record.data(), size);
    }
    encrypted_input_ = {};
    if (handshake_queue_ != nullptr && SSL_is_init_finished(ssl_.get())) handshake_queue_ = nullptr;
    EncryptOutput();
    if (DeliverInput(plain_input) && !status.ok()) DeliverClose(status);
    SparePlaintextBuffers::Return(plain_input);
  }

  void HandleOutputDrained() override { DeliverOutputDrained(); }
  void HandleClose(const Status& reason) override { DeliverClose(reason); }

  void Flush() {
    is_flush_scheduled_ = false;
    EncryptOutput();
  }

  // Moves the plain output, once the handshake allows it, to `stream_`.
  void EncryptOutput() {
    if (plain_output_.empty() || !SSL_is_init_finished(ssl_.get())) return;
    if (key_usage_ >= key_usage_limit_ && SSL_version(ssl_.get()) == TLS1_3_VERSION &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      key_usage_ = 0;
    }
    size_t written_size = 0;
    SSL_write_ex(ssl_.get(), plain_output_.data(), plain_output_.size(), &written_size);
    key_usage_ += written_size;
    SparePlaintextBuffers::Return(plain_output_);
  }

  EventLoop* loop_;
  HandshakeQueue* handshake_queue_;  // Null after the handshake.
  std::unique_ptr<Stream> stream_;
  std::shared_ptr<TlsCredentials> credentials_;
  std::unique_ptr<SSL, Deleter<SSL_free>> ssl_;
  const uint64_t key_usage_limit_;
  uint64_t key_usage_ = 0;            // The bytes that the current sending key has encrypted.
  std::string_view encrypted_input_;  // Only during DecryptInput().
  std::string handshake_input_;  // The input of the queued step. `stream_` is paused meanwhile.
  std::string plain_output_;
  bool is_flush_scheduled_ = false;
  bool is_transport_paused_ = false;
};

}  // namespace

TlsContext::TlsContext() : credentials_(std::make_shared<TlsCredentials>()) {
  SSL_CTX* context = credentials_->context.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
}

void TlsContext::ReplaceCredentials(std::unique_ptr<TlsContext> source) {
  const std::lock_guard lock(mutex_);
  credentials_.swap(source->credentials_);
}

StatusOr<std::unique_ptr<TlsContext>> TlsContext::CreateWithCertificate(
    std::string_view certificate, std::string_view private_key) {
  std::unique_ptr<TlsContext> result(new TlsContext());
  SSL_CTX* context = result->credentials_->context.get();
  const BioPointer chain = OpenMemory(certificate);
  const CertificatePointer first_certificate = ReadCertificate(chain.get());
  if (!first_certificate || SSL_CTX_use_certificate(context, first_certificate.get()) != 1) {
    return MakeTlsError("cannot load the TLS certificate");
  }
  while (const CertificatePointer issuer = ReadCertificate(chain.get())) {
    if (SSL_CTX_add1_chain_cert(context, issuer.get()) != 1) break;
  }
  // This error is the regular end of the input.
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return MakeTlsError("cannot load the TLS certificate chain");
  }
  ERR_clear_error();
  // Without a passphrase, OpenSSL would wait at the terminal for that of an encrypted key.
  char passphrase[] = "";
  const std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>> key(
      PEM_read_bio_PrivateKey(OpenMemory(private_key).get(), nullptr, nullptr, passphrase));
  if (!key || SSL_CTX_use_PrivateKey(context, key.get()) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeTlsError(
        "cannot load the TLS private key, which must be unencrypted and match the certificate");
  }
  return result;
}

StatusOr<std::unique_ptr<TlsContext>> TlsContext::CreateWithSharedSecret(
    std::string_view secret, std::string_view secondary_secret) {
  std::unique_ptr<TlsContext> result(new TlsContext());
  TlsCredentials& credentials = *result->credentials_;
  credentials.shared_keys.push_back(DeriveSharedKey(secret));
  if (!secondary_secret.empty())
    credentials.shared_keys.push_back(DeriveSharedKey(secondary_secret));
  SSL_CTX* context = credentials.context.get();
  SSL_CTX_set_app_data(context, &credentials);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  if (SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1) {
    return MakeTlsError("cannot select the TLS cipher");
  }
  SSL_CTX_set_psk_use_session_callback(context, OfferSharedKey);
  SSL_CTX_set_psk_find_session_callback(context, FindSharedKey);
  return result;
}

std::unique_ptr<Stream> TlsContext::WrapStream(std::unique_ptr<Stream> stream, Role role,
                                               EventLoop* loop, HandshakeQueue* handshake_queue) {
  std::unique_lock lock(mutex_);
  std::shared_ptr<TlsCredentials> credentials = credentials_;
  lock.unlock();
  return std::make_unique<TlsStream>(std::move(credentials), std::move(stream), role,
                                     key_usage_limit_, loop, handshake_queue);
}

TlsParameters GetTlsParameters(const Stream& stream) {
  const auto* tls_stream = dynamic_cast<const TlsStream*>(&stream);
  if (tls_stream == nullptr || !SSL_is_init_finished(tls_stream->ssl())) return {};
  return {SSL_get_version(tls_stream->ssl()), SSL_get_cipher_name(tls_stream->ssl())};
}

}  // namespace twinleaf::io
