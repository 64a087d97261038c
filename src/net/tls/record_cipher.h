#pragma once

#include "net/tls/aes_gcm.h"

namespace evac {

/// An application traffic secret of TLS_AES_128_GCM_SHA256.
using TrafficSecret = std::array<std::byte, 32>;

/// The key, nonces and key updates of one direction of a TLS 1.3 connection (RFC 8446, sections
/// 5.3, 7.2 and 7.3).
class RecordCipher {
 public:
  /// Precondition: no record has been protected with `secret`.
  RecordCipher(const TrafficSecret& secret, AesGcm::Direction direction);
  RecordCipher(const RecordCipher&) = delete;
  ~RecordCipher();

  /// Starts the message of the next record.
  AesGcm& start_record(std::span<const std::byte> header);
  /// The number of records under the present key.
  uint64_t get_record_count() const { return record_count_; }
  void update_key();

 private:
  void derive_key();

  TrafficSecret secret_;
  AesGcm::Nonce base_nonce_{};
  uint64_t record_count_ = 0;
  AesGcm cipher_;
};

}  // namespace evac
