#include <cmath>

#include "client/latency_reporter.h"
#include "client/volume_client.h"
#include "map/map_keys.h"
#include "map/map_load.h"
#include "net/tcp.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"

namespace evac::map_load {
namespace {

constexpr Duration kTimeout = 2min;
/// As in ExtentCache.
constexpr Duration kLookupTimeout = 1s;
/// A real client's lookups are bounded by its queue depth. Further ones count as errors.
constexpr size_t kMaximumPendingLookups = 64;
constexpr size_t kOpenReplacementsPerClient = 32;

struct Recording {
  template <typename T>
  void record_result(TimePoint start_time, const Result<T>& result) {
    latencies.record(get_now() - start_time);
    if (!result && error_count++ == 0) first_error = result.error().message;
  }

  void print() const {
    print_line({{"bucket_counts", latencies.bucket_counts},
                {"bucket_limits_ms", list_bucket_limits()},
                {"error_count", error_count},
                {"first_error", first_error}});
  }

  std::vector<double> list_bucket_limits() const {
    std::vector<double> limits(latencies.bucket_counts.size());
    for (size_t index = 0; index < limits.size(); ++index) {
      limits[index] = to_seconds(LatencyHistogram::get_upper_bound(index)) * 1000;
    }
    return limits;
  }

  LatencyHistogram latencies;
  uint64_t error_count = 0;
  std::string first_error;
};

/// The part of a client that talks to controllers.
struct Client {
  Client(Network& network, const Options& options)
      : connections(network), controllers(connections, options.controllers), latency(controllers) {}

  RpcClientPool connections;
  ControllerClient controllers;
  LatencyReporter latency;
  size_t pending_count = 0;
};

std::deque<Client> create_clients(Network& network, const Options& options) {
  std::deque<Client> clients;
  while (clients.size() < options.client_count) clients.emplace_back(network, options);
  return clients;
}

Task<Result<std::vector<VolumeId>>> list_volume_ids(Client& client, const Options& options) {
  const auto listed = EVAC_CO_TRY(co_await client.controllers.call(ListVolumesRequest{}, kTimeout));
  std::vector<VolumeId> ids;
  for (const VolumeRecord& volume : listed.volumes) {
    if (volume.size_bytes >= options.get_volume_size()) ids.push_back(volume.id);
  }
  if (!ids.empty()) co_return ids;
  co_return make_error(ErrorCode::not_found, "no volume has {} extents",
                       options.extents_per_volume);
}

ExtentId draw_extent(const std::vector<VolumeId>& volumes, const Options& options) {
  return {volumes[get_random().draw_below(volumes.size())],
          static_cast<uint32_t>(get_random().draw_below(options.extents_per_volume))};
}

Task<Result<LookupExtentsRequest::Response>> look_up_entries(Client& client, ExtentId first,
                                                             uint32_t count, Duration timeout) {
  auto response =
      EVAC_CO_TRY(co_await client.controllers.call(LookupExtentsRequest{first, count}, timeout));
  const auto is_valid = [](const ExtentEntry& entry) {
    return entry.epoch != Epoch::none && entry.current[0] != DiskId::none &&
           std::ranges::is_sorted(entry.current, std::less_equal());
  };
  if (response.entries.size() == count && std::ranges::all_of(response.entries, is_valid) &&
      response.disks.size() >= kReplicaCount) {
    co_return response;
  }
  co_return make_error(ErrorCode::corrupt, "wrong answer for extent={} count={}", first, count);
}

Task<void> time_lookup(Client& client, ExtentId extent, TimePoint start_time,
                       Recording& recording) {
  if (client.pending_count == kMaximumPendingLookups) {
    co_return recording.record_result<void>(
        start_time - kLookupTimeout, make_error(ErrorCode::overloaded, "too many pending lookups"));
  }
  ++client.pending_count;
  const auto response = co_await look_up_entries(client, extent, 1, kLookupTimeout);
  --client.pending_count;
  recording.record_result(start_time, response);
  client.latency.record_request(extent.volume, RequestKind::read,
                                from_seconds(0.008 + 0.02 * get_random().draw_fraction()),
                                kBlockSize);
}

/// Does what a gateway does before the first write of a connection.
Task<Result<void>> attach_volume(VolumeClient& client, std::string name,
                                 std::vector<std::shared_ptr<Volume>>& volumes) {
  const std::shared_ptr<Volume> volume = EVAC_CO_TRY(co_await client.open_volume(std::move(name)));
  volumes.push_back(volume);
  co_return co_await volume->acquire_writer();
}

Task<void> time_replacement(Client& client, ExtentId extent, ErrorCode cause,
                            Recording& recording) {
  const auto before = co_await look_up_entries(client, extent, 1, kTimeout);
  if (!before) co_return recording.record_result(get_now(), before);
  const ExtentEntry& entry = before->entries[0];
  const TimePoint start_time = get_now();
  ReplaceReplicaRequest request{extent, entry.epoch, before->revision, entry.get_write_set()[0],
                                cause};
  request.is_unreachable = cause == ErrorCode::unavailable;
  auto after = co_await client.controllers.call(request, kTimeout,
                                                mix_bits(hash_value(get_page_start(extent))));
  if (after && after->entries.at(0).epoch <= entry.epoch) {
    after = make_error(ErrorCode::corrupt, "the entry of extent={} did not change", extent);
  }
  recording.record_result(start_time, after);
}

}  // namespace

Task<Result<void>> create_volumes(const Options& options) {
  TcpNetwork network;
  Client client(network, options);
  Recording recording;
  EVAC_CO_TRY(co_await run_concurrently(
      options.volume_count, options.client_count, [&](size_t index) -> Task<Result<void>> {
        const TimePoint start_time = get_now();
        const CreateVolumeRequest request{make_volume_name(options.first_volume + index),
                                          options.get_volume_size(), false,
                                          get_random().draw_uuid()};
        recording.record_result(start_time, co_await client.controllers.call(request, kTimeout));
        co_return {};
      }));
  recording.print();
  co_return {};
}

Task<Result<void>> send_lookups(const Options& options) {
  TcpNetwork network;
  std::deque<Client> clients = create_clients(network, options);
  const auto volumes = EVAC_CO_TRY(co_await list_volume_ids(clients[0], options));
  Recording recording;
  TaskScope lookups;
  const TimePoint end_time = get_now() + from_seconds(options.duration_seconds);
  for (TimePoint time = get_now(); time < end_time;
       time += from_seconds(-std::log1p(-get_random().draw_fraction()) / options.lookup_rate)) {
    if (time > get_now()) co_await sleep_until(time);
    lookups.spawn(time_lookup(clients[get_random().draw_below(clients.size())],
                              draw_extent(volumes, options), time, recording));
  }
  co_await lookups.join();
  recording.print();
  co_return {};
}

Task<Result<void>> attach_clients(const Options& options) {
  TcpNetwork network;
  std::deque<VolumeClient> clients;
  while (clients.size() < options.client_count) {
    clients.emplace_back(network, VolumeClientOptions{options.controllers});
  }
  std::vector<std::shared_ptr<Volume>> volumes;
  Recording recording;
  const TimePoint start_time = get_now();
  EVAC_CO_TRY(co_await run_concurrently(
      clients.size(), clients.size(), [&](size_t index) -> Task<Result<void>> {
        const std::string name = make_volume_name(options.first_volume + index);
        recording.record_result(start_time, co_await attach_volume(clients[index], name, volumes));
        co_return {};
      }));
  recording.print();
  co_await sleep_until(TimePoint::max());
  co_return {};
}

Task<Result<void>> replace_replicas(const Options& options) {
  TcpNetwork network;
  Client client(network, options);
  const auto volumes = EVAC_CO_TRY(co_await list_volume_ids(client, options));
  Recording recording;
  TaskScope replacements;
  for (const TimePoint end_time = get_now() + from_seconds(options.duration_seconds);
       get_now() < end_time; co_await sleep_for(100ms)) {
    replacements.spawn(
        time_replacement(client, draw_extent(volumes, options), ErrorCode::io_error, recording));
  }
  co_await replacements.join();
  recording.print();
  co_return {};
}

Task<Result<void>> flood_replacements(const Options& options) {
  TcpNetwork network;
  std::deque<Client> clients = create_clients(network, options);
  const auto volumes = EVAC_CO_TRY(co_await list_volume_ids(clients[0], options));
  Recording recording;
  const TimePoint end_time = get_now() + from_seconds(options.duration_seconds);
  const auto send_requests = [&](Client& client) -> Task<void> {
    while (get_now() < end_time) {
      co_await time_replacement(client, draw_extent(volumes, options), ErrorCode::unavailable,
                                recording);
    }
  };
  TaskScope senders;
  for (size_t index = 0; index < clients.size() * kOpenReplacementsPerClient; ++index) {
    senders.spawn(send_requests(clients[index % clients.size()]));
  }
  co_await senders.join();
  recording.print();
  co_return {};
}

}  // namespace evac::map_load
