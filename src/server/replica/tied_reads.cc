#include "server/replica/tied_reads.h"

namespace evac {

namespace {

constexpr Duration kConnectionCheckInterval = 100ms;
/// Prevents an overflow of the deadline.
constexpr Duration kMaximumQueueTimeout = 1h;

}  // namespace

TiedReads::Read::Read(TiedReads& reads, const RpcPeer& peer, uint64_t tie_id)
    : peer_(peer), key_(peer.connection_number, tie_id) {
  if (key_.second != 0) reads.reads_.insert(*this);
}

std::function<void()> TiedReads::Read::make_start_callback() {
  if (!is_linked()) return {};
  return [this] { leave_queue(State::running); };
}

Task<std::vector<Block>> TiedReads::Read::read_unless_cancelled(Task<std::vector<Block>> read) {
  std::optional<std::vector<Block>> blocks;
  if (!is_cancelled()) task_.spawn(internal::store_result(std::move(read), blocks));
  const ScopeExit cancel([&] { task_.cancel_all(); });
  TaskScope connection_check;
  connection_check.spawn(cancel_after_disconnection());
  co_await task_.join();
  co_return std::move(blocks).value_or(std::vector<Block>());
}

/// The connection can belong to another thread, so its end cannot notify a signal.
Task<void> TiedReads::Read::cancel_after_disconnection() {
  while (peer_.is_connected) co_await sleep_for(kConnectionCheckInterval);
  if (state_ == State::queued) leave_queue(State::cancelled);
}

void TiedReads::Read::leave_queue(State state) {
  state_ = state;
  if (is_cancelled()) task_.cancel_all();
  state_changed_.notify_all();
}

TiedReads::Read* TiedReads::find_read(Key key, Read::State state) {
  const auto found = reads_.find(key);
  return found != reads_.end() && found->state_ == state ? &*found : nullptr;
}

Task<Result<AwaitReadStartRequest::Response>> TiedReads::await_start(
    const AwaitReadStartRequest& request, const RpcServer::Peer& peer) {
  const Key key{peer->connection_number, request.tie_id};
  // The handler of the read, which arrived first, may not have registered it yet.
  co_await yield_round();
  const bool has_timeout = request.queue_timeout > Duration(0);
  if (Read* read = find_read(key, Read::State::queued)) {
    co_await read->state_changed_.wait_until(
        has_timeout ? get_now() + std::min(request.queue_timeout, kMaximumQueueTimeout)
                    : TimePoint::max());
  }
  if (Read* read = find_read(key, Read::State::running); read != nullptr && has_timeout) {
    co_await read->state_changed_.wait();
  }
  co_return AwaitReadStartRequest::Response{find_read(key, Read::State::running) != nullptr,
                                            find_read(key, Read::State::queued) != nullptr};
}

Task<Result<EmptyResponse>> TiedReads::cancel_read(const CancelReadRequest& request,
                                                   const RpcServer::Peer& peer) {
  co_await yield_round();
  if (Read* read = find_read({peer->connection_number, request.tie_id}, Read::State::queued)) {
    read->leave_queue(Read::State::cancelled);
  }
  co_return EmptyResponse{};
}

}  // namespace evac
