#include "net/tls/tls_stream.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/fork_guard.h"
#include "base/ids.h"
#include "net/tcp.h"

#include <charconv>

namespace evac {
namespace {

constexpr size_t kRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;
/// Holds a block and its framing.
constexpr size_t kInputSize = kBlockSize + kPageSize;
/// Plaintext per write. Larger writes save few system calls and leave the CPU cache.
constexpr size_t kMaximumWriteSize = 256 * kKiB;
constexpr uint64_t kBytesPerKey = kRecordsPerKey * kRecordSize;

std::vector<std::string> list_subject_values(const X509& certificate, int field) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  std::vector<std::string> values;
  for (int index = -1; (index = X509_NAME_get_index_by_NID(subject, field, index)) >= 0;) {
    const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
    values.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(text)),
                        ASN1_STRING_length(text));
  }
  return values;
}

std::string get_subject_field(const X509& certificate, int field) {
  const std::vector<std::string> values = list_subject_values(certificate, field);
  return values.empty() ? "" : values.front();
}

}  // namespace

TlsStream::TlsStream(std::unique_ptr<Stream> inner, SSL_CTX& context, bool is_server)
    : inner_(std::move(inner)), input_(Buffer::allocate(kInputSize)) {
  const ForkGuard guard;
  session_.reset(SSL_new(&context));
  BIO* bio = BIO_new(get_bio_method());
  if (session_ == nullptr || bio == nullptr) {
    BIO_free(bio);
    session_.reset();
    return;
  }
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  record_options_.is_server = is_server;
  (is_server ? SSL_set_accept_state : SSL_set_connect_state)(session_.get());
}

TlsStream::~TlsStream() { OPENSSL_cleanse(&record_options_, sizeof record_options_); }

void TlsStream::prepare_context(SSL_CTX& context) {
  if (AesGcm::is_available()) SSL_CTX_set_keylog_callback(&context, store_secret);
}

/// `line` is a label, the client's random and a secret, in the format of SSLKEYLOGFILE.
void TlsStream::store_secret(const SSL* session, const char* line) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(SSL_get_rbio(session)));
  const std::string_view text = line;
  const bool is_server_secret = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_server_secret && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  if (SSL_CIPHER_get_id(SSL_get_current_cipher(session)) != TLS1_3_CK_AES_128_GCM_SHA256) return;
  RecordLayer::Options& options = stream.record_options_;
  TrafficSecret& secret =
      is_server_secret == options.is_server ? options.write_secret : options.read_secret;
  size_t size = 0;
  EVAC_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(secret.data()), secret.size(), &size,
                                   line + text.rfind(' ') + 1, '\0') == 1 &&
             size == secret.size());
  ++stream.secret_count_;
}

/// OpenSSL has used neither secret, because it sends no session tickets and does not read ahead.
void TlsStream::install_record_layer() {
  auto* const socket = dynamic_cast<TcpStream*>(inner_.get());
  if (socket != nullptr && secret_count_ == 2) {
    EVAC_CHECK(SSL_get_num_tickets(session_.get()) == 0 && SSL_has_pending(session_.get()) == 0);
    auto record_layer = std::make_unique<RecordLayer>(record_options_, unread_input_);
    record_layer_ = record_layer.get();
    socket->set_codec(std::move(record_layer));
    unread_input_ = {};
    input_ = {};
    SSL_free_buffers(session_.get());
  }
  OPENSSL_cleanse(&record_options_, sizeof record_options_);
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "evac stream");
    BIO_meth_set_read_ex(created, read_ciphertext);
    BIO_meth_set_write_ex(created, write_ciphertext);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

int TlsStream::read_ciphertext(BIO* bio, char* destination, size_t size, size_t* read_size) {
  auto& unread = static_cast<TlsStream*>(BIO_get_data(bio))->unread_input_;
  BIO_clear_retry_flags(bio);
  *read_size = std::min(size, unread.size());
  if (unread.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(destination, unread.data(), *read_size);
  unread = unread.subspan(*read_size);
  return 1;
}

int TlsStream::write_ciphertext(BIO* bio, const char* source, size_t size, size_t* written_size) {
  static_cast<TlsStream*>(BIO_get_data(bio))->output_.append(source, size);
  *written_size = size;
  return 1;
}

Result<bool> TlsStream::advance_handshake() {
  if (session_ == nullptr) return make_error(ErrorCode::unavailable, "cannot create a TLS session");
  const ForkGuard guard;
  ERR_clear_error();
  const int status = SSL_do_handshake(session_.get());
  if (status == 1 || SSL_get_error(session_.get(), status) == SSL_ERROR_WANT_READ)
    return status == 1;
  return std::unexpected(take_error());
}

Task<Result<void>> TlsStream::perform_handshake() {
  while (true) {
    const Result<bool> is_complete = advance_handshake();
    if (!is_complete) {
      std::ignore = co_await send_output();  // The alert tells the peer the reason.
      co_return std::unexpected(is_complete.error());
    }
    EVAC_CO_TRY(co_await send_output());
    if (*is_complete) break;
    EVAC_CO_TRY(co_await receive_input());
  }
  install_record_layer();
  co_return {};
}

Task<Result<size_t>> TlsStream::read_some(std::span<const iovec> buffers) {
  return registry_ ? read_with_current_list(buffers) : read_plaintext(buffers);
}

Task<Result<size_t>> TlsStream::read_with_current_list(std::span<const iovec> buffers) {
  const size_t size = EVAC_CO_TRY(co_await read_plaintext(buffers));
  if (!registry_->is_list_expired()) co_return size;
  co_await registry_->wait_for_current_list();
  const CertificateSummary peer = summarize_certificate(get_peer_certificate());
  if (!registry_->is_revoked(peer.serial)) co_return size;
  co_return make_error(ErrorCode::permission_denied, "the certificate of name={} is revoked",
                       peer.name);
}

Task<Result<size_t>> TlsStream::read_plaintext(std::span<const iovec> buffers) {
  return record_layer_ != nullptr ? inner_->read_some(buffers) : read_with_openssl(buffers);
}

Task<Result<size_t>> TlsStream::write_with_current_list(std::span<const iovec> buffers) {
  co_await registry_->wait_for_current_list();
  co_return co_await write_some(buffers);
}

Task<Result<size_t>> TlsStream::write_some(std::span<const iovec> buffers) {
  if (registry_ && registry_->is_list_expired()) return write_with_current_list(buffers);
  return record_layer_ != nullptr ? inner_->write_some(buffers) : write_with_openssl(buffers);
}

Task<Result<void>> TlsStream::send_closure_alert() {
  if (record_layer_ != nullptr) {
    constexpr std::array kAlert = {std::byte{SSL3_AL_WARNING}, std::byte{SSL_AD_CLOSE_NOTIFY}};
    record_layer_->start_alert();
    co_return co_await write_all(*inner_, kAlert);
  }
  EVAC_CO_TRY(check_no_incomplete_write());
  {
    const ForkGuard guard;
    ERR_clear_error();
    if (SSL_shutdown(session_.get()) < 0) co_return std::unexpected(take_error());
  }
  co_return co_await send_output();
}

Result<void> TlsStream::check_no_incomplete_write() const {
  if (output_in_flight_.empty()) return {};
  return make_error(ErrorCode::unavailable, "an earlier TLS write failed or was cancelled");
}

Task<Result<size_t>> TlsStream::read_with_openssl(std::span<const iovec> buffers) {
  while (!read_error_) {
    if (const size_t size = decrypt_input(buffers); size > 0) co_return size;
    if (!read_error_) EVAC_CO_TRY(co_await receive_input());
  }
  co_return std::unexpected(*read_error_);
}

size_t TlsStream::decrypt_input(std::span<const iovec> buffers) {
  const ForkGuard guard;
  ERR_clear_error();
  size_t total_size = 0;
  for (const iovec& buffer : buffers) {
    for (std::span<std::byte> rest = to_span(buffer); !rest.empty();) {
      size_t size = 0;
      if (SSL_read_ex(session_.get(), rest.data(), rest.size(), &size) != 1) {
        if (SSL_get_error(session_.get(), 0) != SSL_ERROR_WANT_READ) read_error_ = take_error();
        return total_size;
      }
      rest = rest.subspan(size);
      total_size += size;
    }
  }
  return total_size;
}

Task<Result<size_t>> TlsStream::write_with_openssl(std::span<const iovec> buffers) {
  EVAC_CO_TRY(check_no_incomplete_write());
  const size_t size = EVAC_CO_TRY(encrypt_output(buffers));
  EVAC_CO_TRY(co_await send_output());
  co_return size;
}

/// Full records are encrypted from their source; smaller chunks are gathered into shared records.
Result<size_t> TlsStream::encrypt_output(std::span<const iovec> buffers) {
  std::array<std::byte, kRecordSize> gathered;
  size_t gathered_size = 0;
  size_t total_size = 0;
  for (const iovec& buffer : buffers) {
    std::span<const std::byte> rest = to_span(buffer);
    rest = rest.first(std::min(rest.size(), kMaximumWriteSize - total_size));
    total_size += rest.size();
    while (!rest.empty()) {
      const auto chunk = rest.first(std::min(rest.size(), kRecordSize - gathered_size));
      rest = rest.subspan(chunk.size());
      if (chunk.size() == kRecordSize) {
        EVAC_TRY(encrypt_record(chunk));
        continue;
      }
      std::memcpy(gathered.data() + gathered_size, chunk.data(), chunk.size());
      gathered_size = (gathered_size + chunk.size()) % kRecordSize;
      if (gathered_size == 0) EVAC_TRY(encrypt_record(gathered));
    }
  }
  if (gathered_size > 0) EVAC_TRY(encrypt_record(std::span(gathered).first(gathered_size)));
  return total_size;
}

Result<void> TlsStream::encrypt_record(std::span<const std::byte> plaintext) {
  const ForkGuard guard;
  bytes_since_key_update_ += plaintext.size();
  if (bytes_since_key_update_ > kBytesPerKey) {
    bytes_since_key_update_ = 0;
    if (SSL_version(session_.get()) == TLS1_3_VERSION)
      SSL_key_update(session_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  }
  size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) == 1) return {};
  Error error = take_error();
  return std::unexpected(read_error_.value_or(std::move(error)));
}

Task<Result<void>> TlsStream::receive_input() {
  if (!unread_input_.empty()) co_return {};
  const iovec buffer{input_.data(), input_.size()};
  unread_input_ = input_.get_span().first(EVAC_CO_TRY(co_await inner_->read_some({&buffer, 1})));
  co_return {};
}

Task<Result<void>> TlsStream::send_output() {
  output_in_flight_.swap(output_);
  EVAC_CO_TRY(co_await write_all(*inner_, to_bytes(output_in_flight_)));
  output_in_flight_.clear();
  if (output_.empty()) output_.swap(output_in_flight_);  // Only one buffer needs to grow.
  co_return {};
}

Error TlsStream::take_error() const {
  Error error = take_tls_error();
  if (const long result = SSL_get_verify_result(session_.get()); result != X509_V_OK) {
    error.message += fmt::format(" ({})", X509_verify_cert_error_string(result));
  }
  return error;
}

std::optional<PeerIdentity> TlsStream::get_peer_identity() const {
  return read_identity(get_peer_certificate());
}

PeerIdentity read_identity(const X509& certificate) {
  const std::string quota = get_subject_field(certificate, NID_title);
  // A malformed quota stays 0, which permits no volume.
  uint64_t quota_bytes = 0;
  std::from_chars(quota.data(), quota.data() + quota.size(), quota_bytes);
  return PeerIdentity{get_subject_field(certificate, NID_organizationalUnitName),
                      get_subject_field(certificate, NID_commonName),
                      list_subject_values(certificate, NID_description),
                      get_subject_field(certificate, NID_businessCategory), quota_bytes};
}

}  // namespace evac
