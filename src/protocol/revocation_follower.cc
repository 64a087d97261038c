#include "protocol/revocation_follower.h"

#include "net/rpc/rpc_client.h"
#include "net/tls/certificate_registry.h"
#include "protocol/certificate_messages.h"
#include "runtime/event_loop_thread.h"

namespace evac {
namespace {

constexpr Duration kFirstAnswerRetryDelay = 20ms;

Task<void> poll_controller(Network& network, std::string address, CertificateRegistry& registry) {
  RpcClient controller(network, std::move(address));
  for (WatchRevocationsRequest request;;) {
    const auto response = co_await controller.call(request);
    if (response) registry.revoke_serials(response->serials);
    // A controller of version 0.1 refuses the method, and its cluster has no revocations.
    if (response || (!is_transient(response.error().code) && !controller.is_down())) {
      registry.set_awaiting_revocations(false);
    }
    // The next request confirms a change.
    if (response && std::exchange(request.digest, response->digest) != response->digest) continue;
    co_await sleep_for(registry.is_awaiting_revocations() ? kFirstAnswerRetryDelay
                                                          : kRevocationPollInterval);
  }
}

}  // namespace

struct RevocationFollower::Poller {
  std::shared_ptr<CertificateRegistry> registry;
  ClusterNetwork network;
  /// Created and destroyed on `thread`.
  std::optional<TaskScope> tasks;
  EventLoopThread thread;
};

RevocationFollower::RevocationFollower(const TransportSecurity& security,
                                       const std::vector<std::string>& controller_addresses) {
  if (!security.tls) return;
  poller_ = std::make_unique<Poller>(security.tls->get_registry(),
                                     ClusterNetwork(security, controller_addresses));
  poller_->registry->set_awaiting_revocations(true);
  poller_->thread.call([&] {
    TaskScope& tasks = poller_->tasks.emplace();
    for (const std::string& address : controller_addresses) {
      tasks.spawn(poll_controller(poller_->network, address, *poller_->registry));
    }
  });
}

RevocationFollower::~RevocationFollower() {
  if (poller_) poller_->thread.call([this] { poller_->tasks.reset(); });
}

}  // namespace evac
