#pragma once

#include <string>
#include <vector>

#include "net/rpc/rpc_client.h"
#include "protocol/method.h"
#include "protocol/volume_paging.h"

namespace evac {

/// Sends a request to whichever controller answers. Requests are idempotent, so one that is not
/// answered soon is also sent to the next controller.
class ControllerClient {
 public:
  ControllerClient(RpcClientPool& connections, const std::vector<std::string>& addresses);

  /// Retries while controllers are unavailable or give a retry hint, for at most `timeout`; longer
  /// if a controller reports overload. All clients send requests with an equal `affinity` to the
  /// same controller first, as long as it answers. A PagedRequest has `timeout` for each page, and
  /// returns the first one with the volumes of all, sorted by name.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request, Duration timeout = 10s,
                                                std::optional<uint64_t> affinity = std::nullopt) {
    if constexpr (PagedRequest<Request>) {
      return fetch_pages(std::move(request), timeout, affinity);
    } else {
      return send_request(std::move(request), timeout, affinity);
    }
  }

  /// Lets the audit log tell the retries of later requests from those of another invocation.
  void begin_invocation();

  /// One connection for each controller, ordered by address.
  const std::vector<RpcClient*>& get_connections() const { return connections_; }
  /// The controller that sends a shard its updates of the map while all are backlogged.
  const RpcClient& get_update_source() const { return *connections_[source_index_]; }
  /// If `controller` is the source, chooses another one. Different values of `hash` spread the
  /// shards over them.
  void avoid_update_source(const RpcClient& controller, uint64_t hash);

 private:
  template <typename Request>
  Task<Result<typename Request::Response>> send_request(Request request, Duration timeout,
                                                        std::optional<uint64_t> affinity) {
    const Frame frame = EVAC_CO_TRY(co_await exchange_frames(std::to_underlying(Request::kMethod),
                                                             encode_message(request), timeout,
                                                             choose_first_index(affinity)));
    co_return decode_value<typename Request::Response>(frame.body);
  }

  template <PagedRequest Request>
  Task<Result<typename Request::Response>> fetch_pages(Request request, Duration timeout,
                                                       std::optional<uint64_t> affinity) {
    request.first_volume = VolumeId::none;
    auto response = EVAC_CO_TRY(co_await send_request(request, timeout, affinity));
    if (response.next_volume == VolumeId::none) co_return response;
    while (response.next_volume != VolumeId::none) {
      request.first_volume = response.next_volume;
      auto page = EVAC_CO_TRY(co_await send_request(request, timeout, affinity));
      std::ranges::move(page.volumes, std::back_inserter(response.volumes));
      response.next_volume = page.next_volume;
      // A fence or deletion spares the writers that have claimed after the list's revision, so that
      // must not precede any record. A backup's revision must not follow one.
      if constexpr (Request::kMethod == Method::list_volumes) response.revision = page.revision;
    }
    std::ranges::sort(response.volumes, {}, &VolumeRecord::name);
    co_return response;
  }

  Task<Result<Frame>> exchange_frames(uint16_t method, Encoder request, Duration timeout,
                                      size_t first_index);
  size_t choose_first_index(std::optional<uint64_t> affinity) const;

  std::vector<RpcClient*> connections_;
  /// When each controller last answered a lookup of extents.
  std::vector<TimePoint> lookup_answer_times_;
  /// When each controller last reported overload, or answered an open slowly.
  std::vector<TimePoint> busy_times_;
  /// The controller that last answered in place of the preferred one.
  size_t preferred_index_;
  size_t source_index_ = preferred_index_;
  uint64_t invocation_id_ = 0;
};

}  // namespace evac
