// An authenticated peer sends any records. The record layer may return only their application data.

#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"
#include "base/random.h"
#include "net/tls/record_layer.h"
#include "support/tls_record.h"

namespace evac {
namespace {

constexpr size_t kMaximumCiphertextSize = 1U << 20U;

struct Transmission {
  std::string ciphertext;
  /// That of the records before the first damaged one.
  std::string application_data;
  bool is_damaged = false;
};

Transmission make_transmission(FuzzedDataProvider& input) {
  RecordCipher cipher({}, AesGcm::Direction::encrypt);
  Transmission transmission;
  while (input.remaining_bytes() > 0 && transmission.ciphertext.size() < kMaximumCiphertextSize) {
    std::string text = input.ConsumeRandomLengthString();
    if (input.ConsumeBool())
      text.append(input.ConsumeIntegralInRange(0, SSL3_RT_MAX_PLAIN_LENGTH), 'x');
    if (input.ConsumeBool()) text.push_back(SSL3_RT_APPLICATION_DATA);
    if (input.ConsumeBool()) text.append(input.ConsumeIntegral<uint8_t>(), '\0');
    std::string record = seal_tls_record(cipher, text);
    const auto variant = input.ConsumeIntegral<uint8_t>();
    if (variant == 1) cipher.update_key();
    if (variant == 2) {
      char& byte = record[input.ConsumeIntegralInRange<size_t>(0, record.size() - 1)];
      const auto replacement = input.ConsumeIntegral<char>();
      transmission.is_damaged |= std::exchange(byte, replacement) != replacement;
    }
    transmission.ciphertext += record;
    const size_t type_index = text.find_last_not_of('\0');
    if (!transmission.is_damaged && type_index != std::string::npos &&
        text[type_index] == SSL3_RT_APPLICATION_DATA) {
      transmission.application_data.append(text, 0, type_index);
    }
  }
  return transmission;
}

void check_reception(const Transmission& transmission, Random& random) {
  const auto draw_size = [&] { return 1 + random.draw_below(size_t{1} << random.draw_below(16)); };
  std::array<int, 2> descriptors{};
  EVAC_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  const FileDescriptor receiver(descriptors[0]);
  const FileDescriptor sender(descriptors[1]);
  std::string_view ciphertext = transmission.ciphertext;
  std::string_view expected = transmission.application_data;
  const std::string_view early_input = ciphertext.substr(0, draw_size() - 1);
  ciphertext.remove_prefix(early_input.size());
  RecordLayer layer({.is_server = random.draw_bool(0.5)}, to_bytes(early_input));
  do {
    const ssize_t sent_size =
        ::send(sender.get(), ciphertext.data(), std::min(ciphertext.size(), draw_size()), 0);
    EVAC_CHECK(sent_size >= 0);
    ciphertext.remove_prefix(sent_size);
    for (Result<size_t> size = 1; *size > 0; expected.remove_prefix(*size)) {
      std::vector<char> bytes(draw_size());
      const iovec buffer{bytes.data(), bytes.size()};
      SocketAccess socket{receiver.get(), true};
      size = layer.receive_bytes(socket, {&buffer, 1});
      if (!size) return;
      EVAC_CHECK(expected.starts_with(std::string_view(bytes.data(), *size)));
    }
  } while (!ciphertext.empty());
  EVAC_CHECK(expected.empty());
}

}  // namespace
}  // namespace evac

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (!evac::AesGcm::is_available()) return 0;
  FuzzedDataProvider input(data, size);
  evac::Random random(input.ConsumeIntegral<uint8_t>());
  evac::check_reception(evac::make_transmission(input), random);
  return 0;
}
