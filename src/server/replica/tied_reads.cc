#include "server/replica/tied_reads.h"

namespace evac {

TiedReads::Read::Read(TiedReads& reads, Key key) : key_(std::move(key)) {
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
  co_await task_.join();
  co_return std::move(blocks).value_or(std::vector<Block>());
}

void TiedReads::Read::leave_queue(State state) {
  state_ = state;
  if (is_cancelled()) task_.cancel_all();
  dequeued_.notify_all();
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
  if (Read* read = find_read(key, Read::State::queued)) co_await read->dequeued_.wait();
  co_return AwaitReadStartRequest::Response{find_read(key, Read::State::running) != nullptr};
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
