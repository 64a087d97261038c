#pragma once

#include <openssl/ssl.h>

#include <optional>

#include "base/buffer.h"
#include "net/network.h"
#include "net/tls/certificate_registry.h"
#include "net/tls/record_layer.h"
#include "net/tls/tls_support.h"

namespace evac {

PeerIdentity read_identity(const X509& certificate);

/// Runs OpenSSL over a Stream. OpenSSL only touches two memory buffers, so it never blocks, and a
/// read and a write can be pending together. After the handshake, a RecordLayer takes over if it
/// supports the negotiated cipher on this machine.
class TlsStream final : public Stream {
 public:
  TlsStream(std::unique_ptr<Stream> inner, SSL_CTX& context, bool is_server);
  TlsStream(const TlsStream&) = delete;
  ~TlsStream() override;

  /// Lets the streams of `context` use a RecordLayer. Precondition: it sends no session tickets.
  static void prepare_context(SSL_CTX& context);

  void accept_tls_1_2() {
    if (session_) SSL_set_min_proto_version(session_.get(), TLS1_2_VERSION);
  }
  /// Must succeed before the first read or write.
  Task<Result<void>> perform_handshake();

  /// Precondition: the handshake has succeeded.
  const X509& get_peer_certificate() const { return *SSL_get0_peer_certificate(session_.get()); }
  /// `registration` is destroyed before the inner stream.
  void keep_registration(std::shared_ptr<void> registration) {
    registration_ = std::move(registration);
  }
  /// Reads and writes wait while the revocation list of `registry` is expired. Without keepalives,
  /// the peer then treats this process as unreachable.
  void require_current_list(std::shared_ptr<const CertificateRegistry> registry) {
    registry_ = std::move(registry);
  }

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override;
  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override;
  Task<Result<void>> send_closure_alert() override;
  void pause_read() override { inner_->pause_read(); }
  std::string get_peer_host() const override { return inner_->get_peer_host(); }
  void mark_as_bulk() override { inner_->mark_as_bulk(); }
  void disable_workers() override { inner_->disable_workers(); }
  std::optional<PeerIdentity> get_peer_identity() const override;

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_ciphertext(BIO* bio, char* destination, size_t size, size_t* read_size);
  static int write_ciphertext(BIO* bio, const char* source, size_t size, size_t* written_size);
  static void store_secret(const SSL* session, const char* line);

  /// Returns true once the handshake is complete, and false if it needs more input.
  Result<bool> advance_handshake();
  void install_record_layer();
  Task<Result<size_t>> read_plaintext(std::span<const iovec> buffers);
  Task<Result<size_t>> read_with_current_list(std::span<const iovec> buffers);
  Task<Result<size_t>> read_with_openssl(std::span<const iovec> buffers);
  Task<Result<size_t>> write_with_current_list(std::span<const iovec> buffers);
  Task<Result<size_t>> write_with_openssl(std::span<const iovec> buffers);
  Result<void> check_no_incomplete_write() const;
  size_t decrypt_input(std::span<const iovec> buffers);
  Result<size_t> encrypt_output(std::span<const iovec> buffers);
  Result<void> encrypt_record(std::span<const std::byte> plaintext);
  Task<Result<void>> receive_input();
  Task<Result<void>> send_output();
  Error take_error() const;

  std::unique_ptr<Stream> inner_;
  OpensslPointer<SSL, SSL_free> session_;
  RecordLayer::Options record_options_;
  int secret_count_ = 0;
  /// Owned by `inner_`. Null while OpenSSL processes the records.
  RecordLayer* record_layer_ = nullptr;
  Buffer input_;
  std::span<const std::byte> unread_input_;
  std::string output_;
  /// Separate from `output_`, to which a concurrent read can append an alert.
  std::string output_in_flight_;
  uint64_t bytes_since_key_update_ = 0;
  std::optional<Error> read_error_;
  std::shared_ptr<const CertificateRegistry> registry_;
  std::shared_ptr<void> registration_;
};

}  // namespace evac
