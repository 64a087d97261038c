#include "etcd/client/watch_decoder.h"
#include "etcd/launcher/membership.h"
#include "input_stream.h"
#include "runtime/event_loop.h"

namespace evac {
namespace {

void check_body(const HttpResponse& response) {
  if (const Result<Json> json = parse_gateway_response(response)) {
    for (const Json& entry : get_array(*json, "kvs")) std::ignore = decode_key_value(entry);
    for (const Json& member : get_array(*json, "members")) decode_member_entry(member, "ID");
  }
  uint64_t revision = 1;
  WatchDecoder decoder(Revision{revision});
  std::ignore = decoder.append_input(response.body);
  while (const auto next = decoder.take_revision()) {
    EVAC_CHECK(next->revision == Revision{++revision});
  }
}

}  // namespace
}  // namespace evac

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace evac;
  static EventLoop loop;
  const std::string input(reinterpret_cast<const char*>(data), size);
  InputStream stream(input, 1 + size % 61);
  HttpResponseReader reader;
  if (loop.run(reader.receive_all(stream))) {
    check_body({reader.get_message().result_int(), reader.get_message().body()});
  }
  check_body({200, input});
  return 0;
}
