#include "base/checksum.h"
#include "input_stream.h"
#include "net/rpc/frame.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/copy_messages.h"
#include "protocol/ownership_messages.h"
#include "protocol/range_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/shared_write_messages.h"
#include "protocol/storage_messages.h"
#include "runtime/event_loop.h"

namespace evac {
namespace {

/// Whatever decodes must encode to a body that decodes again.
template <typename... Messages>
void check_messages(std::string_view body, const Buffer& payload) {
  const auto check_message = [&]<typename Message>(const Result<Message>& message) {
    if (message) EVAC_CHECK(decode_value<Message>(encode_message(*message).body, payload));
  };
  (check_message(decode_value<Messages>(body, payload)), ...);
}

template <typename... Requests>
void check_methods(std::string_view body, const Buffer& payload) {
  check_messages<Error, Requests..., typename Requests::Response...>(body, payload);
}

/// Corrects the checksums of the first frame, which random mutation would never satisfy.
void correct_checksums(std::string& input) {
  std::array<uint32_t, 8> header{};
  if (input.size() < sizeof header) return;
  std::memcpy(header.data(), input.data(), sizeof header);
  header[6] = compute_crc32c(to_bytes(std::string_view(input).substr(sizeof header, header[4])));
  header[7] = compute_crc32c(std::as_bytes(std::span(header).first(7)));
  std::memcpy(input.data(), header.data(), sizeof header);
}

}  // namespace
}  // namespace evac

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace evac;
  static EventLoop loop;
  std::string input(reinterpret_cast<const char*>(data), size);
  correct_checksums(input);
  InputStream stream(input, 1 + size % 61);
  StreamReader reader(stream);
  const auto check_body = check_methods<
      CreateVolumeRequest, GrowVolumeRequest, DeleteVolumeRequest, ListDisksRequest,
      ChangeDisksRequest, SetDiskRiskRequest, UpdateSettingsRequest, GetStatusRequest,
      ListEventsRequest, OpenVolumeRequest, ActivateSessionRequest, ClaimVolumeRequest,
      LookupExtentsRequest, LookupDisksRequest, ReplaceReplicaRequest, ReportLatencyRequest,
      ListVolumesRequest, GetClusterRequest, RegisterDisksRequest, HeartbeatRequest,
      ReadBlockRequest, WriteBlockRequest, GetTableRequest, FetchBlocksRequest, SynchronizeRequest,
      CheckExtentRequest, ListExtentsRequest, AddDiskRequest, ProbeShardRequest,
      InjectFaultsRequest, ReportSessionsRequest, ReleaseVolumeRequest, ReadRangeRequest,
      WriteRangeRequest, PrefetchBlocksRequest, ReserveVersionRequest, SharedWriteRequest>;
  while (const Result<Frame> frame = loop.run(read_frame(reader))) {
    check_body(frame->body, frame->payload);
  }
  check_body(input, {});
  return 0;
}
