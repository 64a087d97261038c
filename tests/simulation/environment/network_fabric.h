#pragma once

#include <map>
#include <set>

#include "base/buffer.h"
#include "net/network.h"
#include "simulation/environment/simulator.h"

namespace evac::simulation {

struct NetworkConditions {
  /// One-way latency of a segment.
  Duration minimum_latency = 50us;
  Duration maximum_latency = 100us;
  /// Probability that a segment is lost and retransmitted, which delays it and the later segments
  /// of its connection by up to `maximum_spike`.
  double spike_probability = 0;
  Duration maximum_spike = 200ms;
  double short_write_probability = 0;
};

/// TCP between simulated hosts. Each connection is ordered and reliable; different connections are
/// reordered freely. Sent data is still delivered after its sender has crashed, and data that a
/// partition holds back is delivered after the partition, however late that is.
class NetworkFabric {
 public:
  explicit NetworkFabric(Simulator& simulator) : simulator_(simulator) {}

  /// Returns the network of the processes on `host`. Addresses have the form "host:port".
  std::unique_ptr<Network> create_network(std::string host);

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  Duration draw_latency();

  /// Caps each direction of the link of `host`. Its connections share one unbounded FIFO queue.
  void limit_bandwidth(const std::string& host, double bytes_per_second);
  /// Loses this share of the segments to and from `host`. Each loss doubles the time until the
  /// segment's next retransmission.
  void set_loss_rate(const std::string& host, double rate) { loss_rates_[host] = rate; }

  /// The peers of `host` see `identity` on its connections, as if it had that certificate.
  void set_identity(const std::string& host, PeerIdentity identity) {
    identities_[host] = std::move(identity);
  }

  /// Blocks one direction. Calls nest: the link is open after as many calls of unblock_link.
  void block_link(const std::string& source, const std::string& destination);
  void unblock_link(const std::string& source, const std::string& destination);
  bool is_reachable(const std::string& source, const std::string& destination) const;
  /// A host without power receives nothing, and its connections end without notice to their peers.
  void set_powered(const std::string& host, bool is_powered);
  /// Aborts each connection of `host` with the given probability. Data in flight is lost.
  void reset_connections(const std::string& host, double probability);

 private:
  struct Pipe;
  class PipeStream;
  class QueueListener;
  class HostNetwork;
  /// The end of each transmission in one direction, by its start.
  using Schedule = std::map<Duration, Duration>;
  struct Link {
    double bytes_per_second = 0;
    Schedule outbound;
    Schedule inbound;
  };

  /// Queues `size` bytes on the capped links of a path, and returns the delay that they add.
  Duration reserve_links(const std::string& source, const std::string& destination, size_t size);
  Duration draw_loss_delay(const Pipe& pipe);
  void send_segment(const std::shared_ptr<Pipe>& pipe, Buffer segment);
  void schedule_delivery(std::shared_ptr<Pipe> pipe, Duration delay);
  void deliver_segments(const std::shared_ptr<Pipe>& pipe);

  Simulator& simulator_;
  NetworkConditions conditions_;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, Link> capped_links_;
  std::map<std::string, double> loss_rates_;
  std::map<std::string, std::optional<PeerIdentity>> identities_;
  std::set<std::string> unpowered_hosts_;
  std::map<std::string, QueueListener*> listeners_;
  IntrusiveList<ListHook> streams_;
};

}  // namespace evac::simulation
