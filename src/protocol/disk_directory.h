#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "map/synchronization_quorum.h"
#include "protocol/client_messages.h"
#include "protocol/controller_client.h"
#include "protocol/storage_messages.h"

namespace evac {

/// Routes requests to disks. Locations are looked up in batches, on first use and after a failure.
/// An outdated location is harmless, because the receiver checks the disk id.
class DiskDirectory {
 public:
  DiskDirectory(ControllerClient& controllers, RpcClientPool& connections)
      : controllers_(controllers), connections_(connections) {}

  /// Sends a request that has a ReplicaHeader to the disk named in it. See RpcClient::call for
  /// `destination`.
  template <typename Request>
  Task<Result<typename Request::Response>> call(Request request,
                                                std::span<std::byte> destination = {}) {
    const DiskId disk = request.header.disk;
    if (find_connection(disk) == nullptr) co_await refresh_locations({disk});
    RpcClient* connection = find_connection(disk);
    if (connection == nullptr) {
      co_return make_error(ErrorCode::unavailable, "the location of {} is unknown", disk);
    }
    auto response = co_await connection->call(request, destination);
    if (!response && response.error().code == ErrorCode::unavailable) request_lookup(disk);
    if (!response && response.error().code == ErrorCode::no_space) record_fullness(disk, true);
    if constexpr (requires { response->status; }) {
      if (response && !response->status.is_stale)
        record_fullness(disk, response->status.is_nearly_full);
    }
    co_return response;
  }

  void add_locations(const std::vector<DiskLocation>& locations);
  /// Adds only the disks whose location is unknown, since a peer's may be older than a known one.
  void add_unknown_locations(const std::vector<DiskLocation>& locations);
  /// Looks up the unknown ones of `disks` in the background.
  void prefetch_locations(const DiskList& disks);
  std::vector<DiskLocation> list_known_locations(const DiskList& disks) const;
  /// Waits for one lookup of `disks`, which may fail.
  Task<void> refresh_locations(DiskList disks);

  /// Returns null if the location is unknown.
  RpcClient* find_connection(DiskId disk) const;
  /// A disk that was lost as of a revision below `minimum_revision` may have returned since, so it
  /// counts only as offline.
  DiskPresence get_presence(DiskId disk, Revision minimum_revision) const;
  /// The result uses `get_presence`, and must not outlive this object.
  SynchronizationQuorum::PresenceLookup make_presence_lookup(Revision minimum_revision) const;
  /// True if `disk` was nearly full at its last answer or lookup, or that was too long ago.
  bool may_be_full(DiskId disk) const;
  void record_fullness(DiskId disk, bool is_nearly_full);

 private:
  struct Route {
    RpcClient* connection = nullptr;
    DiskPresence presence = DiskPresence::online;
    Revision revision = Revision::none;
    bool is_nearly_full = false;
    TimePoint fullness_time;
    bool is_failure_assumed = false;
  };

  void request_lookup(DiskId disk);
  Task<void> run_lookups();

  ControllerClient& controllers_;
  RpcClientPool& connections_;
  boost::unordered_flat_map<DiskId, Route> routes_;
  std::set<DiskId> requested_;
  uint64_t started_lookup_count_ = 0;
  uint64_t completed_lookup_count_ = 0;
  Signal lookup_awaited_;
  Signal lookup_completed_;
  bool is_lookup_awaited_ = false;
  TaskScope lookups_;
};

}  // namespace evac
