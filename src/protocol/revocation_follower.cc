#include "protocol/revocation_follower.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "net/rpc/rpc_client.h"
#include "net/tls/certificate_registry.h"
#include "protocol/access.h"
#include "protocol/certificate_messages.h"
#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

constexpr Duration kFirstAnswerRetryDelay = 20ms;
/// The witnesses replace controllers that have not renewed the list for this long.
constexpr Duration kControllerSilence = 2 * kRevocationPollInterval;
/// The witnesses are asked this many times before the list expires.
constexpr int kWitnessRoundsPerTimeout = 30;
/// Covers a connection with its handshake.
constexpr Duration kWitnessTimeout = 5s;

}  // namespace

struct RevocationFollower::Poller {
  Task<void> poll_controller(ControllerDigest& latest);
  Task<void> poll_witnesses();
  /// Adopts the witnesses' serials, and returns true once most of them have answered.
  Task<bool> ask_witnesses(RpcClientPool& connections);
  /// The registry has the revocations from before `request_time`.
  void renew_list(TimePoint request_time);

  TlsContext tls;
  ClusterNetwork network;
  std::string name;
  Duration timeout;
  StoreSerials store_serials;
  std::vector<ControllerDigest> controllers;
  std::vector<std::string> witnesses;
  /// Of the latest answer of a controller with a current map.
  TimePoint controller_answer_time;
  TimePoint renewal_time;
  Signal digest_changed;
  /// Created and destroyed on `thread`.
  std::optional<TaskScope> tasks;
  EventLoopThread thread;
};

void RevocationFollower::Poller::renew_list(TimePoint request_time) {
  renewal_time = std::max(renewal_time, request_time);
  tls.get_registry()->set_list_expiry_time(renewal_time + timeout);
}

Task<bool> RevocationFollower::Poller::ask_witnesses(RpcClientPool& connections) {
  const size_t required_count = witnesses.size() / 2 + 1;
  size_t pending_count = witnesses.size();
  size_t answer_count = 0;
  Signal call_ended;
  const auto ask_witness = [&](std::string address) -> Task<void> {
    const auto response =
        co_await connections.get_client(address).call(ListRevokedSerialsRequest{});
    if (response) {
      tls.get_registry()->revoke_serials(response->serials);
      ++answer_count;
    }
    --pending_count;
    call_ended.notify_all();
  };
  TaskScope calls;
  for (const std::string& address : witnesses) calls.spawn(ask_witness(address));
  co_await call_ended.wait_until(get_now() + kWitnessTimeout, [&] {
    return answer_count >= required_count || pending_count == 0;
  });
  co_return answer_count >= required_count;
}

Task<void> RevocationFollower::Poller::poll_witnesses() {
  const Duration interval = std::max(timeout / kWitnessRoundsPerTimeout, kRevocationPollInterval);
  std::optional<RpcClientPool> connections;
  for (bool was_expired = true;;) {
    co_await sleep_for(interval);
    if (const TimePoint now = get_now(); now < controller_answer_time + kControllerSilence) {
      connections.reset();
    } else {
      if (!connections) connections.emplace(network);
      if (co_await ask_witnesses(*connections)) renew_list(now);
    }
    const bool is_expired = tls.get_registry()->is_list_expired();
    if (std::exchange(was_expired, is_expired) || !is_expired) continue;
    log_message(LogLevel::error,
                "serving no connection until a controller or most witnesses answer, because a "
                "certificate can have been revoked: revocation_timeout={}s witnesses={}",
                to_seconds(timeout), fmt::join(witnesses, ","));
  }
}

Task<void> RevocationFollower::Poller::poll_controller(ControllerDigest& latest) {
  CertificateRegistry& registry = *tls.get_registry();
  const bool is_storage = tls.get_identity().role == kStorageRole;
  RpcClient controller(network, latest.address);
  std::optional<uint64_t> stored_digest;
  Signal store_ended;
  const auto store_response = [&](WatchRevocationsRequest::Response response,
                                  bool is_new) -> Task<void> {
    const Result<void> stored = co_await store_serials(std::move(response.serials));
    if (stored) stored_digest = response.digest;
    if (!stored && is_new) {
      log_message(LogLevel::error, "cannot store the revoked serials: cause={}",
                  stored.error().message);
    }
    store_ended.notify_all();
  };
  TaskScope store;
  while (true) {
    WatchRevocationsRequest request{stored_digest, name, {}, controllers};
    if (is_storage && stored_digest != registry.get_revocation_digest()) {
      request.serials = registry.list_revoked_serials();
    }
    const TimePoint request_time = get_now();
    const auto response = co_await controller.call(request);
    if (response && response->digest != request.digest) {
      const bool is_new = std::exchange(latest.digest, response->digest) != response->digest;
      if (is_new) digest_changed.notify_all();
      // A hung system disk delays only the confirmation, and blocks only one store.
      if (store.is_empty()) {
        store.spawn(store_response(*response, is_new));
        co_await store_ended.wait_for(kRevocationPollInterval);
      }
      registry.revoke_serials(response->serials);
    }
    if (response && response->witnesses) {
      witnesses = *response->witnesses;
      controller_answer_time = get_now();
      renew_list(request_time);
    }
    // The next request confirms a change.
    if (stored_digest != request.digest) continue;
    co_await digest_changed.wait_for(renewal_time == TimePoint() ? kFirstAnswerRetryDelay
                                                                 : kRevocationPollInterval);
  }
}

RevocationFollower::RevocationFollower(const TransportSecurity& security,
                                       const std::vector<std::string>& controller_addresses,
                                       std::string name, Duration timeout,
                                       StoreSerials store_serials)
    : poller_(std::make_unique<Poller>(*security.tls,
                                       ClusterNetwork(security, controller_addresses),
                                       std::move(name), timeout, std::move(store_serials))) {
  for (const std::string& address : controller_addresses) poller_->controllers.push_back({address});
  security.tls->get_registry()->set_list_expiry_time(TimePoint::min());
  poller_->thread.call([&] {
    TaskScope& tasks = poller_->tasks.emplace();
    tasks.spawn(poller_->poll_witnesses());
    for (ControllerDigest& controller : poller_->controllers) {
      tasks.spawn(poller_->poll_controller(controller));
    }
  });
}

RevocationFollower::~RevocationFollower() {
  poller_->thread.call([this] { poller_->tasks.reset(); });
}

}  // namespace evac
