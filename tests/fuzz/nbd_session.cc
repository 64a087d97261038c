/// Feeds arbitrary bytes to the NBD server. The first byte selects the phase in which they arrive.

#include <bitset>
#include <map>

#include "nbd/negotiation.h"
#include "runtime/event_loop.h"
#include "support/memory_catalog.h"
#include "support/scripted_stream.h"

namespace evac::nbd {
namespace {

/// Replaces a few byte values by the strings that mutation alone rarely produces.
std::string expand_input(std::span<const uint8_t> bytes) {
  using namespace std::string_literals;
  static const std::map<uint8_t, std::string> expansions = {{0xa5, "\x25\x60\x95\x13"},
                                                            {0xa6, "IHAVEOPT\0\0\0"s},
                                                            {0xa7, "\0\0\0"s},
                                                            {0xa8, "\0\0\0\1a"s},
                                                            {0xa9, "\0\0\0\17base:allocation"s}};
  std::string input;
  for (const uint8_t byte : bytes) {
    input += expansions.contains(byte) ? expansions.at(byte) : std::string{static_cast<char>(byte)};
  }
  return input;
}

Task<Result<void>> serve_stream(std::bitset<8> selector, std::unique_ptr<Stream> stream) {
  MemoryCatalog catalog;
  Negotiation negotiation(std::move(stream));
  Result<std::shared_ptr<Volume>> volume =
      co_await catalog.open_volume(selector[0] ? "a" : "b", {});
  std::optional<SessionFeatures> features;
  if (selector[1]) features = {selector[2], selector[2] && selector[3]};
  if (!features) EVAC_CO_TRY(co_await negotiation.exchange_greetings());
  while (!features) {
    std::string name = EVAC_CO_TRY(co_await negotiation.receive_export_request(catalog));
    volume = co_await catalog.open_volume(std::move(name), {});
    features = EVAC_CO_TRY(co_await negotiation.answer_export_request(volume));
  }
  co_return co_await serve_requests(negotiation.get_stream(), **volume, *features);
}

}  // namespace
}  // namespace evac::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  evac::EventLoop loop;
  auto stream =
      std::make_unique<evac::ScriptedStream>(evac::nbd::expand_input({data + 1, size - 1}));
  evac::ScriptedStream& input = *stream;
  std::optional<evac::Result<void>> result;
  evac::TaskScope tasks;
  tasks.spawn(
      evac::internal::store_result(evac::nbd::serve_stream(data[0], std::move(stream)), result));
  // The end of the input cancels the requests in progress, so they run first.
  while (loop.has_ready()) loop.run_round();
  if (!result) input.close_input();
  while (loop.has_ready()) loop.run_round();
  EVAC_CHECK(result.has_value());
  return 0;
}
