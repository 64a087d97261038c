#pragma once

#include "etcd/client/gateway_json.h"
#include "etcd/launcher/start_decision.h"

/// Until etcd starts, its launcher listens on the peer port. One request, `GET /members`, is thus
/// answered either by a launcher with its log position or by etcd with its view of the cluster.
/// The request carries the sender's position, so both launchers learn from one exchange.
namespace evac {

/// Answers probes, and refuses Raft traffic, until it is cancelled.
Task<void> serve_probes(Listener& listener, StartEvidence& evidence);

/// Updates `peer`, an element of `evidence.peers`, from one exchange with `client`'s address.
Task<void> probe_peer(HttpClient& client, const StartEvidence& evidence, PeerState& peer);

/// Answers every request of an etcd client with an error that contains `describe_wait()`.
Task<void> serve_wait_notices(Listener& listener, std::function<std::string()> describe_wait);

}  // namespace evac
