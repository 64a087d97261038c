#include "net/tls/record_layer.h"

#include <openssl/ssl.h>

#include <algorithm>

#include "base/codec.h"
#include "base/ids.h"
#include "net/tls/tls_support.h"

namespace evac {
namespace {

constexpr size_t kHeaderSize = SSL3_RT_HEADER_LENGTH;
constexpr size_t kTagSize = std::tuple_size_v<AesGcm::Tag>;
constexpr size_t kMaximumContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
/// The content is followed by its type.
constexpr size_t kMaximumRecordSize = kHeaderSize + kMaximumContentSize + 1 + kTagSize;
constexpr size_t kHandshakeHeaderSize = SSL3_HM_HEADER_LENGTH;
/// Ciphertext per system call. More saves few calls and leaves the CPU cache.
constexpr size_t kBufferSize = 320 * kKiB;
/// Bounds the time of one call.
constexpr size_t kMaximumSendSize = 2 * kMiB;
/// Both bound the work that a peer can cause without sending data.
constexpr size_t kMaximumRecordsWithoutData = 32;
constexpr size_t kMaximumHandshakeMessageSize = 128 * kKiB;

std::unexpected<Error> make_tls_error(int reason) {
  ERR_clear_error();
  ERR_raise(ERR_LIB_SSL, reason);
  return std::unexpected(take_tls_error());
}

size_t read_big_endian(std::span<const std::byte> bytes) {
  size_t value = 0;
  for (const std::byte byte : bytes) value = value << 8U | std::to_integer<size_t>(byte);
  return value;
}

}  // namespace

/// The unencrypted rest of the caller's buffers.
class RecordLayer::Source {
 public:
  explicit Source(std::span<const iovec> buffers) : buffers_(buffers) { take_bytes(0); }

  bool is_empty() const { return current_.empty(); }

  /// Returns at most `maximum_size` contiguous bytes.
  std::span<const std::byte> take_bytes(size_t maximum_size) {
    const auto bytes = current_.first(std::min(current_.size(), maximum_size));
    for (current_ = current_.subspan(bytes.size()); current_.empty() && !buffers_.empty();) {
      current_ = to_span(buffers_.front());
      buffers_ = buffers_.subspan(1);
    }
    return bytes;
  }

  /// A large buffer starts a record, so that the receiver can decrypt it into its destination.
  size_t get_record_content_size() const {
    size_t size = current_.size();
    for (const iovec& buffer : buffers_) {
      if (size >= kMaximumContentSize || buffer.iov_len >= kMaximumContentSize) break;
      size += buffer.iov_len;
    }
    return std::min(size, kMaximumContentSize);
  }

 private:
  std::span<const std::byte> current_;
  std::span<const iovec> buffers_;
};

RecordLayer::RecordLayer(const Options& options, std::span<const std::byte> early_input)
    : is_server_(options.is_server),
      records_per_key_(options.records_per_key),
      read_cipher_(options.read_secret, AesGcm::Direction::decrypt),
      input_(Buffer::copy_from(early_input)),
      ciphertext_(input_.get_span()),
      write_cipher_(options.write_secret, AesGcm::Direction::encrypt) {}

Result<size_t> RecordLayer::receive_bytes(SocketAccess& socket, std::span<const iovec> buffers) {
  size_t total_size = 0;
  for (const iovec& buffer : buffers) {
    // The next record is left for the next call, which can have a destination for all of it.
    if (read_error_ || (total_size > 0 && plaintext_.empty())) break;
    std::span<std::byte> rest = to_span(buffer);
    if (total_size > 0) rest = rest.first(std::min(rest.size(), plaintext_.size()));
    const size_t requested_size = rest.size();
    if (Result<void> status = fill_buffer(socket, rest); !status) read_error_ = status.error();
    total_size += requested_size - rest.size();
    if (!rest.empty()) break;
  }
  if (ciphertext_.empty() && plaintext_.empty()) input_ = {};
  if (read_error_ && total_size == 0) return std::unexpected(*read_error_);
  return total_size;
}

Result<void> RecordLayer::fill_buffer(SocketAccess& socket, std::span<std::byte>& destination) {
  while (!destination.empty()) {
    if (!plaintext_.empty()) {
      const size_t size = std::min(plaintext_.size(), destination.size());
      std::ranges::copy(plaintext_.first(size), destination.begin());
      plaintext_ = plaintext_.subspan(size);
      destination = destination.subspan(size);
    } else if (const std::span<std::byte> record = EVAC_TRY(take_record()); !record.empty()) {
      destination = destination.subspan(EVAC_TRY(open_record(record, destination)));
    } else if (!socket.is_ready || EVAC_TRY(receive_input(socket)) == 0) {
      break;
    }
  }
  return {};
}

Result<std::span<std::byte>> RecordLayer::take_record() {
  if (ciphertext_.size() < kHeaderSize) return {};
  if (ciphertext_[0] != std::byte{SSL3_RT_APPLICATION_DATA}) {
    return make_tls_error(SSL_R_BAD_RECORD_TYPE);
  }
  const size_t size = kHeaderSize + read_big_endian(ciphertext_.subspan(3, 2));
  if (size > kMaximumRecordSize) return make_tls_error(SSL_R_ENCRYPTED_LENGTH_TOO_LONG);
  if (size <= kHeaderSize + kTagSize) return make_tls_error(SSL_R_LENGTH_TOO_SHORT);
  if (size > ciphertext_.size()) return {};
  return std::exchange(ciphertext_, ciphertext_.subspan(size)).first(size);
}

Result<size_t> RecordLayer::receive_input(SocketAccess& socket) {
  const auto get_free_space = [&] {
    return std::span(ciphertext_.data() + ciphertext_.size(), input_.data() + input_.size());
  };
  if (ciphertext_.empty() || get_free_space().size() < kBufferSize / 2) {
    const Buffer previous = input_;
    if (input_.size() != kBufferSize) input_ = Buffer::allocate(kBufferSize);
    if (!ciphertext_.empty()) std::memmove(input_.data(), ciphertext_.data(), ciphertext_.size());
    ciphertext_ = input_.get_span().first(ciphertext_.size());
  }
  const iovec buffer{get_free_space().data(), get_free_space().size()};
  const size_t size = EVAC_TRY(socket.receive_bytes({&buffer, 1}));
  ciphertext_ = {ciphertext_.data(), ciphertext_.size() + size};
  return size;
}

Result<size_t> RecordLayer::open_record(std::span<std::byte> record,
                                        std::span<std::byte> destination) {
  const auto text = record.subspan(kHeaderSize, record.size() - kHeaderSize - kTagSize);
  // Unless the record is padded, all but its last byte is content.
  const auto direct =
      destination.first(text.size() - 1 <= destination.size() ? text.size() - 1 : 0);
  AesGcm& cipher = read_cipher_.start_record(record.first(kHeaderSize));
  cipher.transform_text(text.first(direct.size()), direct.data());
  cipher.transform_text(text.subspan(direct.size()), text.data() + direct.size());
  if (CRYPTO_memcmp(cipher.compute_tag().data(), record.last(kTagSize).data(), kTagSize) != 0) {
    std::ranges::fill(direct, std::byte{0});
    return make_tls_error(SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC);
  }
  if (!direct.empty() && text.back() == std::byte{SSL3_RT_APPLICATION_DATA} &&
      handshake_bytes_.empty()) {
    records_without_data_ = 0;
    return direct.size();
  }
  std::ranges::copy(direct, text.begin());
  std::ranges::fill(direct, std::byte{0});
  EVAC_TRY(process_content(text));
  records_without_data_ = plaintext_.empty() ? records_without_data_ + 1 : 0;
  if (records_without_data_ > kMaximumRecordsWithoutData) {
    return make_tls_error(SSL_R_RECORD_TOO_SMALL);
  }
  return 0;
}

Result<void> RecordLayer::process_content(std::span<std::byte> inner_plaintext) {
  std::span<std::byte> content = inner_plaintext;
  int type = 0;
  for (; type == 0 && !content.empty(); content = content.first(content.size() - 1)) {
    type = std::to_integer<int>(content.back());
  }
  if (type == SSL3_RT_HANDSHAKE && !content.empty()) {
    handshake_bytes_ += to_text(content);
    return process_handshake_messages();
  }
  if (type == SSL3_RT_APPLICATION_DATA && handshake_bytes_.empty()) {
    plaintext_ = content;
    return {};
  }
  if (type != SSL3_RT_ALERT || content.size() != 2) return make_tls_error(SSL_R_UNEXPECTED_RECORD);
  const int description = std::to_integer<int>(content[1]);
  if (description == SSL_AD_CLOSE_NOTIFY) {
    return make_error(ErrorCode::unavailable, "connection closed by peer");
  }
  return make_tls_error(SSL_AD_REASON_OFFSET + description);
}

Result<void> RecordLayer::process_handshake_messages() {
  while (handshake_bytes_.size() >= kHandshakeHeaderSize) {
    const std::span<const std::byte> bytes = to_bytes(handshake_bytes_);
    const int type = std::to_integer<int>(bytes[0]);
    const size_t size = kHandshakeHeaderSize + read_big_endian(bytes.subspan(1, 3));
    if (size > kMaximumHandshakeMessageSize) return make_tls_error(SSL_R_EXCESSIVE_MESSAGE_SIZE);
    if (size > bytes.size()) break;
    if (type == SSL3_MT_KEY_UPDATE) {
      // It has one byte, and ends its record.
      if (size != kHandshakeHeaderSize + 1 || size != bytes.size() ||
          bytes.back() > std::byte{SSL_KEY_UPDATE_REQUESTED}) {
        return make_tls_error(SSL_R_BAD_KEY_UPDATE);
      }
      if (bytes.back() == std::byte{SSL_KEY_UPDATE_REQUESTED}) is_key_update_requested_ = true;
      read_cipher_.update_key();
    } else if (type != SSL3_MT_NEWSESSION_TICKET || is_server_) {
      return make_tls_error(SSL_R_UNEXPECTED_MESSAGE);
    }
    handshake_bytes_.erase(0, size);
  }
  return {};
}

Result<size_t> RecordLayer::send_bytes(SocketAccess& socket, std::span<const iovec> buffers) {
  // After a wait for the socket, the caller learns of its progress before more is encrypted.
  Source source(output_.empty() ? buffers : std::span<const iovec>());
  do {
    if (!socket.is_ready) return 0;
    if (output_.empty()) seal_records(source);
    while (!output_.empty()) {
      const iovec buffer{output_.data(), output_.size()};
      const size_t size = EVAC_TRY(socket.send_bytes({&buffer, 1}));
      if (size == 0) return 0;
      output_ = size < output_.size() ? output_.slice(size, output_.size() - size) : Buffer();
    }
  } while (!source.is_empty() && sealed_size_ < kMaximumSendSize);
  return std::exchange(sealed_size_, 0);
}

void RecordLayer::seal_records(Source& source) {
  const Buffer buffer = Buffer::allocate(kBufferSize);
  std::byte* end = buffer.data();
  if (write_cipher_.get_record_count() >= records_per_key_ ||
      (is_key_update_requested_ && is_key_update_requested_.exchange(false))) {
    std::array<uint8_t, kHandshakeHeaderSize + 1> message{SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                          SSL_KEY_UPDATE_NOT_REQUESTED};
    const iovec message_buffer{message.data(), message.size()};
    Source message_source({&message_buffer, 1});
    end = seal_record(SSL3_RT_HANDSHAKE, message_source, end);
    write_cipher_.update_key();
  }
  while (!source.is_empty() && end <= buffer.data() + kBufferSize - kMaximumRecordSize) {
    sealed_size_ += source.get_record_content_size();
    end = seal_record(is_sending_alert_ ? SSL3_RT_ALERT : SSL3_RT_APPLICATION_DATA, source, end);
  }
  output_ = buffer.slice(0, end - buffer.data());
}

std::byte* RecordLayer::seal_record(uint8_t content_type, Source& source, std::byte* destination) {
  const size_t content_size = source.get_record_content_size();
  const size_t length = content_size + 1 + kTagSize;
  const std::array<std::byte, kHeaderSize> header{
      std::byte{SSL3_RT_APPLICATION_DATA}, std::byte{TLS1_2_VERSION_MAJOR},
      std::byte{TLS1_2_VERSION_MINOR}, static_cast<std::byte>(length >> 8U),
      static_cast<std::byte>(length)};
  AesGcm& cipher = write_cipher_.start_record(header);
  std::byte* end = std::ranges::copy(header, destination).out;
  for (const std::byte* const content_end = end + content_size; end < content_end;) {
    const std::span<const std::byte> bytes = source.take_bytes(content_end - end);
    cipher.transform_text(bytes, end);
    end += bytes.size();
  }
  const std::byte type{content_type};
  cipher.transform_text({&type, 1}, end);
  return std::ranges::copy(cipher.compute_tag(), end + 1).out;
}

}  // namespace evac
