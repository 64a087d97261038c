#include "server/replica/tied_reads.h"

namespace evac {

TiedReads::Read::Read(TiedReads& reads, Key key) : key_(std::move(key)) {
  if (key_.second != 0) reads.reads_.insert(*this);
}

Task<Result<Block>> TiedReads::Read::read_block(BlockStore& store, ExtentId extent,
                                                uint32_t index) {
  return is_linked() ? read_unless_cancelled(store, extent, index)
                     : store.read_block(extent, index, IoPriority::client);
}

Task<Result<Block>> TiedReads::Read::read_unless_cancelled(BlockStore& store, ExtentId extent,
                                                           uint32_t index) {
  std::optional<Result<Block>> result;
  if (!is_cancelled()) {
    const auto on_start = [this] { leave_queue(State::running); };
    task_.spawn(internal::store_result(
        store.read_block(extent, index, IoPriority::client, on_start), result));
  }
  const ScopeExit cancel([&] { task_.cancel_all(); });
  co_await task_.join();
  if (result) co_return std::move(*result);
  co_return make_error(ErrorCode::retry, "the read with tie_id={} was cancelled", key_.second);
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
