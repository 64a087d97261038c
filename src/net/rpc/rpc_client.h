#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "net/rpc/connection_limiter.h"
#include "net/rpc/frame_queue.h"
#include "net/rpc/peer_monitor.h"
#include "runtime/task_scope.h"

namespace evac {

/// Period of server keepalives and of the client's check for them.
inline constexpr Duration kKeepaliveInterval = 100ms;

class RpcClientPool;

/// A multiplexed, self-reconnecting connection to one server.
///
/// A call has no timeout while the server is alive, because a busy server sends keepalives. When
/// the connection breaks or is silent, all calls fail with ErrorCode::unavailable, and later calls
/// fail at once until a background reconnection succeeds or the client has been idle for a second.
/// The silence may last longer while most of `peers` are delayed, because resent requests would add
/// to the congestion. Calls can be cancelled, and must not outlive the client.
class RpcClient {
 public:
  RpcClient(Network& network, std::string address,
            std::shared_ptr<PeerMonitor> peers = std::make_shared<PeerMonitor>());

  /// `Request` is an aggregate with a `kMethod` enumerator and a `Response` type. A response
  /// payload of the size of `destination` is received into it and viewed by the response.
  /// `destination` is not accessed after the call has ended or has been cancelled.
  template <typename Request>
  Task<Result<typename Request::Response>> call(const Request& request,
                                                std::span<std::byte> destination = {}) {
    return receive_response<typename Request::Response>(std::to_underlying(Request::kMethod),
                                                        encode_message(request), destination,
                                                        get_request_volume(request));
  }

  /// Sends an encoded request and returns the response frame.
  Task<Result<Frame>> exchange_frames(uint16_t method, Encoder request,
                                      std::span<std::byte> destination = {},
                                      VolumeId volume = VolumeId::none);

  /// Makes a server of another cluster refuse all later calls, also after a reconnection. Disk and
  /// volume ids are unique only within a cluster, and another one can take over the address.
  void bind_cluster(Uuid cluster_id);

  const std::string& get_address() const { return address_; }
  /// True from a failure of the connection until the server answers again.
  bool is_down() const { return get_carrier().down_since_.has_value(); }
  /// How many of its connections have failed.
  uint64_t get_failure_count() const { return get_carrier().failure_count_; }
  /// True if it is down because one side has refused the other's certificate or version.
  bool is_rejected() const {
    return is_down() && get_carrier().last_error_.code == ErrorCode::permission_denied;
  }
  /// The time that a message spends in the network and in the queues of both ends, but not in a
  /// handler: the round trip of a ping, plus the time since the connection failed.
  Duration get_delay() const {
    const RpcClient& carrier = get_carrier();
    return carrier.delay_ + (is_down() ? get_now() - *down_since_ : Duration(0));
  }
  bool is_late() const { return get_delay() >= kMinimumLateDelay; }
  const PeerMonitor::Peer& get_peer() const { return peer_; }
  /// Starts a background reconnection, unless one is running or failed a moment ago.
  void request_reconnect();
  /// Until `time`, sends pings only while the connection is late.
  void suspend_pings(TimePoint time) { ping_resumption_time_ = time; }
  /// Allows for the keepalive that a server omits; see RpcServer::set_held_request.
  void extend_silence_limit() { silence_extension_ = kKeepaliveInterval; }

 private:
  friend class RpcClientPool;

  /// The clients of the servers of one RpcServerGroup.
  struct Group {
    /// Returns null unless `carrier` is connected or connecting.
    RpcClient* find_carrier() const;

    std::vector<RpcClient*> members;
    RpcClient* carrier = nullptr;
  };

  struct PendingCall : ListHook {
    uint64_t call_id = 0;
    uint16_t method = 0;
    VolumeId volume = VolumeId::none;
    /// Holds the request until the connection is established.
    Encoder unsent_request;
    std::span<std::byte> destination;
    std::optional<Result<Frame>> response;
    Signal completed;
  };

  template <typename Response>
  Task<Result<Response>> receive_response(uint16_t method, Encoder request,
                                          std::span<std::byte> destination, VolumeId volume) {
    Frame frame =
        EVAC_CO_TRY(co_await exchange_frames(method, std::move(request), destination, volume));
    co_return decode_value<Response>(frame.body, std::move(frame.payload));
  }

  /// Returns the client whose connection carries the calls of this one.
  const RpcClient& get_carrier() const {
    const RpcClient* carrier = find_other_carrier();
    return carrier != nullptr ? *carrier : *this;
  }
  RpcClient* find_other_carrier() const;
  Task<Result<Frame>> run_call(uint16_t method, Encoder request, std::span<std::byte> destination,
                               VolumeId volume);
  void join_group(const Greeting& greeting);
  void volunteer_as_carrier();
  void update_idle_state();
  bool has_monitored_call() const {
    return !pending_calls_.empty() && calls_by_id_.size() > long_poll_count_;
  }

  Task<void> run_connection();
  Task<Error> exchange_until_failure(Stream& stream);
  Task<Error> receive_frames(StreamReader& reader, FrameQueue& writer);
  Result<void> start_sending(const Frame& first_frame, FrameQueue& writer);
  Task<Error> detect_silence(const StreamReader& reader);
  Task<void> measure_delay();
  Buffer allocate_payload(uint64_t call_id, size_t size);
  void send_ping();
  void end_sample();
  Task<void> sample_late_share();
  void send_request(PendingCall& call);
  void send_notification(uint16_t method, Encoder message = {});
  void fail_calls(const Error& error);

  Network& network_;
  /// Set if the pool limits its connections.
  RpcClientPool* limited_pool_ = nullptr;
  ConnectionLimiter::IdleConnection idle_connection_;
  std::shared_ptr<Group> group_;
  uint16_t group_index_ = 0;
  std::string address_;
  std::shared_ptr<PeerMonitor> peers_;
  PeerMonitor::Peer& peer_;
  std::optional<Uuid> cluster_id_;
  /// Set while a connection is established.
  StreamReader* reader_ = nullptr;
  /// Set once the server has also sent its Greeting.
  FrameQueue* writer_ = nullptr;
  /// The call into whose destination `reader_` is receiving, or 0.
  uint64_t receiving_call_id_ = 0;
  std::optional<TimePoint> down_since_;
  uint64_t failure_count_ = 0;
  TimePoint next_connect_time_;
  bool has_connect_timed_out_ = false;
  Error last_error_;
  uint64_t last_call_id_ = 0;
  /// A request was sent after the last received frame, even if its call was cancelled since.
  bool is_answer_due_ = false;
  /// The age of the unanswered ping. On a new connection, the greeting is the answer.
  std::optional<Duration> ping_age_;
  /// The ping in flight is a sample of the peer's LateShare.
  bool is_ping_sample_ = false;
  TimePoint ping_resumption_time_;
  Duration delay_{};
  Duration silence_extension_{};
  Signal request_sent_;
  IntrusiveList<PendingCall> pending_calls_;
  boost::unordered_flat_map<uint64_t, PendingCall*> calls_by_id_;
  size_t long_poll_count_ = 0;
  TaskScope connection_;
  TaskScope sampling_;
};

/// One RpcClient per address, created on first use and kept for the lifetime of the pool.
class RpcClientPool {
 public:
  explicit RpcClientPool(Network& network) : network_(network) {}

  RpcClient& get_client(const std::string& address);
  PeerMonitor& get_peers() { return *peers_; }
  /// Applies RpcClient::bind_cluster to the clients that the pool creates from now on.
  void bind_new_clients(Uuid cluster_id) { cluster_id_ = cluster_id; }
  const std::optional<Uuid>& get_cluster_id() const { return cluster_id_; }
  /// Puts the clients that the pool creates from now on under a ConnectionLimiter. Once they have
  /// used half of its limit, the servers of each RpcServerGroup share one connection.
  void limit_connections() { limiter_.emplace(); }

 private:
  friend class RpcClient;

  Network& network_;
  std::shared_ptr<PeerMonitor> peers_ = std::make_shared<PeerMonitor>();
  std::optional<Uuid> cluster_id_;
  std::optional<ConnectionLimiter> limiter_;
  boost::unordered_flat_map<std::string, std::unique_ptr<RpcClient>> clients_;
};

}  // namespace evac
