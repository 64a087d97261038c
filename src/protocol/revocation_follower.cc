#include "protocol/revocation_follower.h"

#include "base/log.h"
#include "net/rpc/rpc_client.h"
#include "net/tls/certificate_registry.h"
#include "protocol/access.h"
#include "protocol/certificate_messages.h"
#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

constexpr Duration kFirstAnswerRetryDelay = 20ms;

}  // namespace

struct RevocationFollower::Poller {
  Task<void> poll_controller(ControllerDigest& latest);

  TlsContext tls;
  ClusterNetwork network;
  std::string name;
  StoreSerials store_serials;
  std::vector<ControllerDigest> controllers;
  Signal digest_changed;
  /// Created and destroyed on `thread`.
  std::optional<TaskScope> tasks;
  EventLoopThread thread;
};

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
    if (response) registry.set_awaiting_revocations(false);
    // The next request confirms a change.
    if (stored_digest != request.digest) continue;
    co_await digest_changed.wait_for(registry.is_awaiting_revocations() ? kFirstAnswerRetryDelay
                                                                        : kRevocationPollInterval);
  }
}

RevocationFollower::RevocationFollower(const TransportSecurity& security,
                                       const std::vector<std::string>& controller_addresses,
                                       std::string name, StoreSerials store_serials)
    : poller_(std::make_unique<Poller>(*security.tls,
                                       ClusterNetwork(security, controller_addresses),
                                       std::move(name), std::move(store_serials))) {
  for (const std::string& address : controller_addresses) poller_->controllers.push_back({address});
  security.tls->get_registry()->set_awaiting_revocations(true);
  poller_->thread.call([&] {
    TaskScope& tasks = poller_->tasks.emplace();
    for (ControllerDigest& controller : poller_->controllers) {
      tasks.spawn(poller_->poll_controller(controller));
    }
  });
}

RevocationFollower::~RevocationFollower() {
  poller_->thread.call([this] { poller_->tasks.reset(); });
}

}  // namespace evac
