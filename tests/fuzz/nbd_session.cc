/// Feeds arbitrary bytes to the NBD server. The first byte selects the phase in which they arrive.

#include <bitset>

#include "base/event_loop.h"
#include "nbd/negotiation.h"
#include "support/memory_catalog.h"
#include "support/scripted_stream.h"

namespace evac::nbd {
namespace {

Task<Result<void>> serve_input(std::bitset<8> selector, std::string input) {
  MemoryCatalog catalog;
  auto stream = std::make_unique<ScriptedStream>(std::move(input));
  stream->close_input();
  Negotiation negotiation(std::move(stream));
  Result<std::shared_ptr<Volume>> volume = co_await catalog.open_volume(selector[0] ? "a" : "b");
  std::optional<SessionFeatures> features;
  if (selector[1]) features = {selector[2], selector[2] && selector[3]};
  if (!features) EVAC_CO_TRY(co_await negotiation.exchange_greetings());
  while (!features) {
    std::string name = EVAC_CO_TRY(co_await negotiation.receive_export_request(catalog));
    volume = co_await catalog.open_volume(std::move(name));
    features = EVAC_CO_TRY(co_await negotiation.answer_export_request(volume));
  }
  co_return co_await serve_requests(negotiation.get_stream(), **volume, *features);
}

}  // namespace
}  // namespace evac::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  evac::EventLoop loop;
  std::ignore = loop.run(evac::nbd::serve_input(data[0], std::string(data + 1, data + size)));
  return 0;
}
