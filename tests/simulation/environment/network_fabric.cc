#include "simulation/environment/network_fabric.h"

#include <cstring>
#include <deque>

namespace evac::simulation {
namespace {

/// A writer blocks while this many bytes are unread.
constexpr size_t kWindowSize = 4 * kMiB;
/// The most that one write sends while any link is capped, so that data arrives gradually.
constexpr size_t kCappedSegmentSize = 64 * kKiB;
constexpr Duration kMinimumRetransmissionDelay = 50ms;
constexpr Duration kMaximumRetransmissionDelay = 1s;

}  // namespace

/// One direction of a connection. An empty segment ends the stream.
struct NetworkFabric::Pipe {
  struct Segment {
    Duration arrival_time;
    Buffer bytes;
  };

  void end_stream() {
    has_ended = true;
    readable.notify_all();
  }

  std::string source;
  std::string destination;
  std::weak_ptr<Pipe> reverse;
  /// A delivery event is pending exactly while this is not empty.
  std::deque<Segment> in_flight;
  std::deque<Buffer> received;
  size_t unread_bytes = 0;
  bool has_ended = false;
  bool is_reader_closed = false;
  ProcessSignal readable;
  ProcessSignal writable;
};

class NetworkFabric::PipeStream : public Stream, public ListHook {
 public:
  PipeStream(NetworkFabric& fabric, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : fabric_(fabric), input_(std::move(input)), output_(std::move(output)) {
    output_->reverse = input_;
    fabric.streams_.push_back(*this);
  }

  ~PipeStream() override {
    input_->is_reader_closed = true;
    input_->writable.notify_all();
    if (!fabric_.unpowered_hosts_.contains(get_host())) fabric_.send_segment(output_, {});
  }

  const std::string& get_host() const { return output_->source; }
  std::string get_peer_host() const override { return output_->destination; }
  std::optional<PeerIdentity> get_peer_identity() const override {
    return fabric_.identities_[output_->destination];
  }

  void reset_connection() {
    input_->end_stream();
    output_->end_stream();
  }

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    while (input_->received.empty()) {
      if (input_->has_ended) co_return make_error(ErrorCode::unavailable, "connection closed");
      co_await input_->readable.wait();
    }
    size_t total_size = 0;
    for (const iovec& buffer : buffers) {
      total_size += take_bytes({static_cast<std::byte*>(buffer.iov_base), buffer.iov_len});
    }
    input_->unread_bytes -= total_size;
    input_->writable.notify_all();
    co_return total_size;
  }

  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    while (output_->unread_bytes >= kWindowSize && !output_->is_reader_closed) {
      co_await output_->writable.wait();
    }
    if (input_->has_ended) co_return make_error(ErrorCode::unavailable, "broken pipe");
    size_t size = 0;
    for (const iovec& buffer : buffers) size += buffer.iov_len;
    if (!fabric_.capped_links_.empty()) size = std::min(size, kCappedSegmentSize);
    Random& random = fabric_.simulator_.get_random();
    if (random.draw_bool(fabric_.conditions_.short_write_probability)) {
      size = 1 + random.draw_below(size);
    }
    const Buffer segment = Buffer::allocate(size);
    for (size_t offset = 0; const iovec& buffer : buffers) {
      const size_t length = std::min(buffer.iov_len, size - offset);
      std::memcpy(segment.data() + offset, buffer.iov_base, length);
      offset += length;
    }
    fabric_.simulator_.add_to_trace(
        compute_crc32c(segment.get_span().first(std::min(size, 256UZ))));
    fabric_.send_segment(output_, segment);
    co_return size;
  }

 private:
  size_t take_bytes(std::span<std::byte> destination) {
    size_t offset = 0;
    while (offset < destination.size() && !input_->received.empty()) {
      Buffer& segment = input_->received.front();
      const size_t length = std::min(segment.size(), destination.size() - offset);
      std::memcpy(destination.data() + offset, segment.data(), length);
      offset += length;
      segment = segment.slice(length, segment.size() - length);
      if (segment.empty()) input_->received.pop_front();
    }
    return offset;
  }

  NetworkFabric& fabric_;
  std::shared_ptr<Pipe> input_;
  std::shared_ptr<Pipe> output_;
};

class NetworkFabric::QueueListener : public Listener {
 public:
  QueueListener(NetworkFabric& fabric, std::string address)
      : fabric_(fabric), address_(std::move(address)) {
    fabric_.listeners_[address_] = this;
  }
  ~QueueListener() override { fabric_.listeners_.erase(address_); }

  void add_stream(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    connected_.notify_all();
  }

  Task<std::unique_ptr<Stream>> accept() override {
    while (backlog_.empty()) co_await connected_.wait();
    std::unique_ptr<Stream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }

 private:
  NetworkFabric& fabric_;
  std::string address_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  ProcessSignal connected_;
};

class NetworkFabric::HostNetwork : public Network {
 public:
  HostNetwork(NetworkFabric& fabric, std::string host) : fabric_(fabric), host_(std::move(host)) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override {
    const std::string peer = EVAC_CO_TRY(parse_address(address)).host;
    co_await sleep_for(fabric_.draw_latency() + fabric_.draw_latency() +
                       fabric_.reserve_links(host_, peer, 0) +
                       fabric_.reserve_links(peer, host_, 0));
    while (!fabric_.is_reachable(host_, peer) || !fabric_.is_reachable(peer, host_)) {
      co_await sleep_for(kMaximumRetransmissionDelay);
    }
    const auto listener = fabric_.listeners_.find(address);
    if (listener == fabric_.listeners_.end()) {
      co_return make_error(ErrorCode::unavailable, "connection refused");
    }
    const auto request_pipe = std::make_shared<Pipe>(host_, peer);
    const auto response_pipe = std::make_shared<Pipe>(peer, host_);
    listener->second->add_stream(
        std::make_unique<PipeStream>(fabric_, request_pipe, response_pipe));
    co_return std::make_unique<PipeStream>(fabric_, response_pipe, request_pipe);
  }

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    if (fabric_.listeners_.contains(address)) {
      return make_error(ErrorCode::already_exists, "address={} is in use", address);
    }
    return std::make_unique<QueueListener>(fabric_, address);
  }

 private:
  NetworkFabric& fabric_;
  std::string host_;
};

std::unique_ptr<Network> NetworkFabric::create_network(std::string host) {
  return std::make_unique<HostNetwork>(*this, std::move(host));
}

Duration NetworkFabric::draw_latency() {
  const bool is_spike = simulator_.get_random().draw_bool(conditions_.spike_probability);
  return is_spike
             ? simulator_.draw_duration(conditions_.maximum_latency, conditions_.maximum_spike)
             : simulator_.draw_duration(conditions_.minimum_latency, conditions_.maximum_latency);
}

void NetworkFabric::limit_bandwidth(const std::string& host, double bytes_per_second) {
  capped_links_[host].bytes_per_second = bytes_per_second;
}

Duration NetworkFabric::reserve_links(const std::string& source, const std::string& destination,
                                      size_t size) {
  const Duration now = simulator_.get_elapsed();
  Duration time = now;
  for (const auto& [host, direction] :
       {std::pair(&source, &Link::outbound), std::pair(&destination, &Link::inbound)}) {
    const auto found = capped_links_.find(*host);
    if (found == capped_links_.end()) continue;
    Link& link = found->second;
    const Duration duration = from_seconds(static_cast<double>(size) / link.bytes_per_second);
    Schedule& schedule = link.*direction;
    while (!schedule.empty() && schedule.begin()->second <= now) schedule.erase(schedule.begin());
    // A segment that still waits at its source leaves the destination's link to earlier arrivals.
    for (const auto& [start, end] : schedule) {
      if (time + duration <= start) break;
      time = std::max(time, end);
    }
    if (duration > 0s) schedule[time] = time + duration;
    time += duration;
  }
  return time - now;
}

void NetworkFabric::block_link(const std::string& source, const std::string& destination) {
  blocked_links_.emplace(source, destination);
}

void NetworkFabric::unblock_link(const std::string& source, const std::string& destination) {
  blocked_links_.erase(blocked_links_.find({source, destination}));
}

bool NetworkFabric::is_reachable(const std::string& source, const std::string& destination) const {
  return !unpowered_hosts_.contains(destination) && !blocked_links_.contains({source, destination});
}

void NetworkFabric::set_powered(const std::string& host, bool is_powered) {
  if (is_powered) {
    unpowered_hosts_.erase(host);
  } else {
    unpowered_hosts_.insert(host);
  }
}

void NetworkFabric::reset_connections(const std::string& host, double probability) {
  for (ListHook& hook : streams_) {
    auto& stream = static_cast<PipeStream&>(hook);
    if (stream.get_host() == host && simulator_.get_random().draw_bool(probability)) {
      stream.reset_connection();
    }
  }
}

Duration NetworkFabric::draw_loss_delay(const Pipe& pipe) {
  constexpr Duration kFirstRetransmissionTimeout = 200ms;
  Duration delay{};
  for (const auto& [host, rate] : loss_rates_) {
    while ((host == pipe.source || host == pipe.destination) &&
           simulator_.get_random().draw_bool(rate)) {
      delay = 2 * delay + kFirstRetransmissionTimeout;
    }
  }
  return delay;
}

void NetworkFabric::send_segment(const std::shared_ptr<Pipe>& pipe, Buffer segment) {
  const Duration latency = draw_latency() + draw_loss_delay(*pipe) +
                           reserve_links(pipe->source, pipe->destination, segment.size());
  if (pipe->in_flight.empty()) schedule_delivery(pipe, latency);
  pipe->unread_bytes += segment.size();
  pipe->in_flight.push_back({simulator_.get_elapsed() + latency, std::move(segment)});
}

void NetworkFabric::schedule_delivery(std::shared_ptr<Pipe> pipe, Duration delay) {
  simulator_.schedule_event(delay, [this, pipe = std::move(pipe)] { deliver_segments(pipe); });
}

void NetworkFabric::deliver_segments(const std::shared_ptr<Pipe>& pipe) {
  if (!is_reachable(pipe->source, pipe->destination)) {
    return schedule_delivery(
        pipe, simulator_.draw_duration(kMinimumRetransmissionDelay, kMaximumRetransmissionDelay));
  }
  for (; !pipe->in_flight.empty(); pipe->in_flight.pop_front()) {
    Pipe::Segment& segment = pipe->in_flight.front();
    if (segment.arrival_time > simulator_.get_elapsed()) {
      return schedule_delivery(pipe, segment.arrival_time - simulator_.get_elapsed());
    }
    if (segment.bytes.empty()) {
      pipe->end_stream();
    } else if (pipe->is_reader_closed) {
      // The destination answers with a reset, which is how a power loss is finally noticed.
      if (const auto reverse = pipe->reverse.lock()) send_segment(reverse, {});
    } else if (!pipe->has_ended) {
      pipe->received.push_back(std::move(segment.bytes));
      pipe->readable.notify_all();
    }
  }
}

}  // namespace evac::simulation
