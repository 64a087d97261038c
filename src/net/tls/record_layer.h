#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "net/socket_codec.h"
#include "net/tls/record_cipher.h"

namespace evac {

/// AES-GCM keeps its safety margin for 2^24.5 full records (RFC 8446, section 5.5).
inline constexpr uint64_t kRecordsPerKey = uint64_t{1} << 22U;

/// The TLS 1.3 records that follow a handshake (RFC 8446, section 5). It takes the part that kernel
/// TLS would, and encrypts between the caller's memory and the socket without OpenSSL's four
/// copies. An idle connection holds no buffer. See journal/tls-cipher.md.
class RecordLayer final : public SocketCodec {
 public:
  struct Options {
    TrafficSecret read_secret{};
    TrafficSecret write_secret{};
    bool is_server = false;
    uint64_t records_per_key = kRecordsPerKey;
  };

  /// `early_input` was received after the handshake's last record.
  RecordLayer(const Options& options, std::span<const std::byte> early_input);

  /// Returns only authenticated bytes. After an error, all calls return it.
  Result<size_t> receive_bytes(SocketAccess& socket, std::span<const iovec> buffers) override;
  Result<size_t> send_bytes(SocketAccess& socket, std::span<const iovec> buffers) override;
  /// Makes all later output the content of alert records. Precondition: no send is in progress.
  void start_alert() { is_sending_alert_ = true; }

 private:
  class Source;

  Result<void> fill_buffer(SocketAccess& socket, std::span<std::byte>& destination);
  /// Returns an empty span unless a whole record has been received.
  Result<std::span<std::byte>> take_record();
  Result<size_t> receive_input(SocketAccess& socket);
  /// Puts application data in `destination`, and returns its size, or else in `plaintext_`.
  Result<size_t> open_record(std::span<std::byte> record, std::span<std::byte> destination);
  Result<void> process_content(std::span<std::byte> inner_plaintext);
  Result<void> process_handshake_messages();

  void seal_records(Source& source);
  /// Returns the end of the record.
  std::byte* seal_record(uint8_t content_type, Source& source, std::byte* destination);

  bool is_server_;
  uint64_t records_per_key_;
  std::atomic<bool> is_key_update_requested_ = false;

  RecordCipher read_cipher_;
  Buffer input_;
  /// The parts of `input_` that were not yet decrypted, and not yet returned.
  std::span<std::byte> ciphertext_;
  std::span<std::byte> plaintext_;
  std::string handshake_bytes_;
  size_t records_without_data_ = 0;
  std::optional<Error> read_error_;

  RecordCipher write_cipher_;
  Buffer output_;
  /// The bytes of the caller's buffers that have been encrypted.
  size_t sealed_size_ = 0;
  bool is_sending_alert_ = false;
};

}  // namespace evac
