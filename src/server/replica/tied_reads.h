#pragma once

#include "net/rpc/rpc_server.h"
#include "protocol/tie_messages.h"

namespace evac {

/// The reads of a shard that their clients may also have queued on other replicas.
class TiedReads {
 public:
  /// The connection number and the tie id, so that a client reaches only its own reads.
  using Key = std::pair<uint64_t, uint64_t>;

  /// One read, from the arrival of its request until its answer. With tie id 0 it is not tied.
  class Read : public SetHook {
   public:
    /// `peer` must outlive the read.
    Read(TiedReads& reads, const RpcPeer& peer, uint64_t tie_id);
    Read(const Read&) = delete;
    ~Read() { state_changed_.notify_all(); }

    /// Returns the `on_start` of the store's read.
    std::function<void()> make_start_callback();
    /// Returns the result of `read`, or no block if it is cancelled. The end of its connection
    /// cancels a queued read too.
    Task<std::vector<Block>> run_read(Task<std::vector<Block>> read) {
      return is_linked() ? read_unless_cancelled(std::move(read)) : std::move(read);
    }
    bool is_cancelled() const { return state_ == State::cancelled; }

   private:
    friend TiedReads;
    enum class State : uint8_t { queued, running, cancelled };

    Task<std::vector<Block>> read_unless_cancelled(Task<std::vector<Block>> read);
    Task<void> cancel_after_disconnection();
    void leave_queue(State state);

    const RpcPeer& peer_;
    Key key_;
    State state_ = State::queued;
    /// Is also notified when the read ends.
    Signal state_changed_;
    TaskScope task_;
  };

  Task<Result<AwaitReadStartRequest::Response>> await_start(const AwaitReadStartRequest& request,
                                                            const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> cancel_read(const CancelReadRequest& request,
                                          const RpcServer::Peer& peer);

 private:
  struct KeyOfRead {
    using type = Key;  // NOLINT(readability-identifier-naming): Boost requires this name.
    const Key& operator()(const Read& read) const { return read.key_; }
  };

  /// Returns null unless the read exists and is in `state`.
  Read* find_read(Key key, Read::State state);

  boost::intrusive::multiset<Read, boost::intrusive::key_of_value<KeyOfRead>,
                             boost::intrusive::constant_time_size<false>>
      reads_;
};

}  // namespace evac
