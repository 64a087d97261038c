#pragma once

#include "client/volume_writer.h"
#include "runtime/semaphore.h"

namespace evac {

/// A writable session of an ordinary volume. It sends the requests that advance its
/// SessionStateMachine, one at a time. In the state `writing` it needs no controller.
class ExclusiveSession final : public VolumeSession, private VolumeWriter::Session {
 public:
  /// Creates a token unless `options` has one. `client_name` has the form of an owner.
  ExclusiveSession(ClientContext& context, std::shared_ptr<CachedVolume> volume,
                   OpenOptions options, std::string client_name);

  /// Fences the former writer. This or the next must succeed before a connection's first request.
  /// Neither has an effect on a session that is open already.
  Task<Result<void>> open_session(Duration timeout);
  /// Makes the session a reader. Precondition: the options have no token.
  void open_without_controllers();

  bool accepts_connections() const override;
  void add_connection(Connection& connection) override;
  /// The last connection starts to release the volume, unless `is_interrupted_` is set.
  void remove_connection(Connection& connection, bool is_clean) override;
  Result<void> get_connection_status() const override;
  bool can_write() const override { return !state_.has_ended() && VolumeSession::can_write(); }
  bool is_closing() const override { return !closing_.is_empty(); }
  bool is_releasing() const override { return is_releasing_; }

  Task<Result<ReadView>> prepare_read(const Connection& connection, ExtentRange range) override;
  Task<Result<void>> prepare_write(const Connection& connection) override;
  Task<Result<void>> write_patch(const Connection& connection, uint64_t block_number,
                                 BlockPatch patch) override {
    return writer_.write_patch(block_number, std::move(patch), connection.gate);
  }
  Task<Result<ZeroedBlocks>> zero_blocks(const Connection& /*connection*/,
                                         ExtentRange range) override {
    return writer_.find_zeroed_blocks(range);
  }
  Task<Result<void>> fence_failed_writes() override;

  SessionToken get_token() const override { return state_.get_token(); }
  SessionReport make_report() const override;
  void observe_record(const VolumeRecord& record) override;

 private:
  using State = SessionStateMachine::State;

  Task<Result<void>> acquire_claim() override;
  Task<Result<void>> end_generation(Generation generation) override;

  // These hold `request_lock_`.
  Task<Result<void>> run_claim(TimePoint deadline);
  Task<Result<void>> run_barrier(Generation generation, TimePoint deadline);
  /// Returns the controller's refusal of a session that has never written. Its request displaces
  /// an unreachable owner.
  Task<Result<std::string>> run_refused_claim(TimePoint deadline);

  /// Claims at the reconnection of a writer, so that its next write needs no controller.
  Task<void> renew_claim(bool needs_probe);
  bool lacks_renewed_claim() const;

  Task<Result<void>> request_activation(TimePoint deadline);
  Task<Result<void>> request_claim(TimePoint deadline);
  /// Disconnects the session, or fails, if its activation could supersede a later connection or
  /// session of a peer that has closed this one.
  Task<Result<void>> check_reactivation();
  /// True if a connection was open after the call. `is_open_by_default` stands for a connection
  /// without a probe.
  Task<bool> probe_connections(bool is_open_by_default);
  /// Delays the echo of a new challenge until the connections have looked for their end.
  void observe_challenge(Revision challenge);
  Task<void> detect_closed_peer(const WriteGate& gate);
  WriterProcess get_writer_process() const;
  bool can_have_successor() const;
  /// True if a standby can have opened before the present generation, which it then has to learn
  /// from the replicas.
  bool needs_propagation() const;
  Task<Result<void>> propagate_generation();
  /// Lets the tokens that have opened before this one activate again.
  Task<void> release_reader();
  Task<void> complete_session();
  SessionHeader make_header(Uuid activation_id) const;
  template <typename Request>
  Task<Result<SessionResponse>> call_controller(Request request, TimePoint deadline);

  std::string client_name_;
  SessionStateMachine state_;
  LayerTracker layers_;
  VolumeWriter writer_;
  Semaphore request_lock_{1};
  /// Every read quorum knows this generation.
  Generation propagated_generation_ = Generation::none;
  /// A connection that has written, or the last one, has ended without a clean close, and none has
  /// written since.
  bool is_interrupted_ = false;
  bool is_releasing_ = false;
  Revision observed_challenge_ = Revision::none;
  /// Of the running calls of `detect_closed_peer`.
  size_t detection_count_ = 0;
  TaskScope claim_renewal_;
  TaskScope propagation_;
  TaskScope closing_;
};

}  // namespace evac
