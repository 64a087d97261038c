#pragma once

#include <array>
#include <memory>
#include <span>

namespace evac {

/// The AES-128-GCM of the intel-ipsec-mb library, because OpenSSL 3.0 does not use the VAES
/// instructions. A message is `start_message`, any number of transformations in one direction, and
/// `compute_tag`.
class AesGcm {
 public:
  using Key = std::array<std::byte, 16>;
  using Nonce = std::array<std::byte, 12>;
  using Tag = std::array<std::byte, 16>;
  enum class Direction : uint8_t { decrypt, encrypt };

  /// False if that library was absent at build time or is not installed, the CPU lacks AES-NI or
  /// AVX2, or OpenSSL is in FIPS mode.
  static bool is_available();

  /// Precondition: `is_available()`.
  explicit AesGcm(Direction direction);
  ~AesGcm();

  void set_key(const Key& key);
  void start_message(const Nonce& nonce, std::span<const std::byte> associated_data);
  /// `destination` can equal `source.data()`.
  void transform_text(std::span<const std::byte> source, std::byte* destination);
  Tag compute_tag();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace evac
