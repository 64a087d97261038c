#pragma once

#include <set>

#include "client/read_log.h"
#include "client/request_deadlines.h"
#include "client/volume_writer.h"
#include "runtime/semaphore.h"

namespace evac {

/// What the connections of one client to one volume share: the ownership of the volume, and so its
/// writer. See "Ownership" in docs/protocol.md.
class VolumeSession {
 public:
  /// What a connection has learned, and whether it has written.
  struct Connection {
    /// Has no generation if the volume was opened without controllers.
    OwnershipClaim claim;
    /// Never replaced, so a fenced connection stays fenced.
    std::shared_ptr<VolumeWriter> writer;
    /// Ascends from 1 in the order of the opens.
    uint64_t number = 0;
    /// The generations up to this revision are those of earlier opens.
    Revision open_revision = Revision::none;
    /// See AttachVolumeRequest::confirmed_generation.
    Generation confirmed_generation = Generation::none;
    /// A probe has shown that the peer has closed the connection.
    bool is_abandoned = false;
    /// A delayed write can have changed what a former connection of the host has read.
    bool has_uncompared_reads = false;
  };

  VolumeSession(ClientContext& context, std::shared_ptr<BlockRegister> blocks, OpenOptions options,
                Uuid instance)
      : context_(context),
        blocks_(std::move(blocks)),
        options_(std::move(options)),
        instance_(instance),
        deadlines_(context.has_request_deadlines ? std::optional(context.io_timeout)
                                                 : std::nullopt) {}

  /// `name` is that under which the client owns volumes.
  void set_client_name(std::string name) { client_name_ = std::move(name); }
  /// `generation` is the one that opening the volume allocated, and the map had reached
  /// `revision` by then.
  Connection add_connection(const VolumeRecord& record, Generation generation, Revision revision);
  /// Starts to deliver the record of an open without controllers.
  void start_host_cache_addition(const HostCache& cache);
  /// Takes note that the map records the latest connection as HostCache::provisional_open_id.
  void add_provisional_open(HostCacheId cache_id, Uuid open_id) {
    provisional_opens_[latest_connection_number_] = {blocks_->get_volume(), cache_id, open_id};
  }
  /// The last connection starts to release the volume, unless one was not closed cleanly since the
  /// latest write.
  void remove_connection(const Connection& connection, bool is_clean);
  /// Waits briefly for a release that has started.
  Task<void> wait_for_release();
  /// Fails if a release that has started is still incomplete at `deadline`.
  Task<Result<void>> complete_release(TimePoint deadline);

  /// Gives `connection` a writer, for which it takes the ownership if necessary. `gate` must
  /// outlive the connection.
  Task<Result<void>> acquire_writer(Connection& connection, const WriteGate& gate);
  /// See VolumeWriter::wait_for_earlier_writes.
  Task<Result<void>> wait_for_earlier_writes(uint64_t connection_number,
                                             uint64_t first_block_number, uint64_t block_count);
  /// The present settler has returned `blocks` to a connection that has no writer.
  void log_reads(uint64_t first_block_number, std::span<const Block> blocks);
  /// The same for a read that can return data.
  void start_logged_read(ReadLog::ActiveRead& read) {
    if (has_read_log()) read_log_.start_read(read);
  }
  void complete_logged_read(ReadLog::ActiveRead& read, std::span<const Block> blocks) {
    read_log_.complete_read(read, blocks, latest_connection_number_);
    log_reads(read.first_block_number, blocks);
  }
  void record_write() { is_interrupted_ = false; }

  bool is_read_only() const { return options_.is_read_only; }
  LatencyReporter& get_latency_reporter() const { return context_.latency; }
  RequestDeadlines& get_deadlines() { return deadlines_; }
  BlockRegister& get_blocks() const { return *blocks_; }
  /// Replaced when the generation changes.
  const std::shared_ptr<VolumeSettler>& get_settler() const { return settler_; }

  bool has_connections() const { return connection_count_ > 0; }
  /// True if the session has connections, a writer that the next one can use, or a close to report.
  bool is_active() const {
    return has_connections() || writer_ != nullptr || is_reporting_close_ ||
           is_reporting_interruption() || !host_cache_updates_.is_empty();
  }
  bool is_releasing() const { return release_count_ > 0; }
  /// See OpenVolumeRequest::held_generation.
  Generation get_held_generation() const {
    return writer_ ? writer_->get_generation() : Generation::none;
  }
  SessionReport make_report() const;
  /// Fences the writer if the map has a higher generation.
  void observe_generation(Generation generation);
  void observe_owner(const std::string& owner);
  /// Starts to clear the provisional opens if `generation` makes all their reads final.
  void observe_settled(Generation generation);
  /// See SessionReport::completed_generation.
  void observe_completed_writer(Generation generation) {
    completed_generation_ = std::max(completed_generation_, generation);
  }

 private:
  struct WritingConnection {
    bool has_unanswered_write() const {
      return gate->has_unanswered_write && gate->has_unanswered_write();
    }

    Generation generation = Generation::none;
    const WriteGate* gate = nullptr;
  };

  bool has_read_log() const { return !is_read_only() && !is_shared_; }
  void replace_settler(Generation generation, VolumeSettler::Role role, bool is_settled);
  /// Returns whether a connection with `claim` may use `writer_`.
  bool can_share_writer(const OwnershipClaim& claim) const;
  Task<Result<std::shared_ptr<VolumeWriter>>> find_or_start_writer(Connection& connection,
                                                                   const WriteGate& gate,
                                                                   TimePoint deadline);
  /// Fails if `connection` is abandoned, or can have read a block that has changed since.
  Result<void> check_connection(const Connection& connection) const;
  Task<Result<void>> allocate_generation(Connection& connection);
  Task<Result<void>> start_writer(const OwnershipClaim& claim,
                                  const AttachVolumeRequest::Response& grant);
  /// Refuses the connections whose logged reads an unfinished writer has changed.
  Task<void> compare_logged_reads(Generation generation);
  /// Returns whether every unfinished writer from `lowest_generation` on is reported as completed.
  Task<bool> wait_for_completed_writers(Generation lowest_generation);
  /// Refuses `connection` if a former connection of its host has read beside an unfinished writer.
  Task<void> check_former_reads(Connection& connection);
  /// Starts to tell a controller that `connection` has got its writer, or is closed.
  void start_host_cache_update(const Connection& connection, bool is_closed);
  /// Records the superseded `writer` as completed once its connections have all their replies.
  Task<void> check_completion(std::shared_ptr<VolumeWriter> writer);
  /// True if the generation is the one to which the release after a failed write has raised it.
  bool follows_own_release(Generation generation) const;
  Task<void> release_volume(ReleaseVolumeRequest request, std::shared_ptr<VolumeWriter> writer);
  /// Completes a release that only this session's connections have deferred.
  Task<void> report_close(ReleaseVolumeRequest request);
  /// Repeats `request` until it succeeds or is refused.
  template <typename Request>
  Task<void> deliver_request(Request request);
  bool is_reporting_interruption() const { return interruption_expiry_ > get_now(); }
  Error make_superseded_error() const;

  ClientContext& context_;
  std::shared_ptr<BlockRegister> blocks_;
  OpenOptions options_;
  Uuid instance_;
  RequestDeadlines deadlines_;
  /// Empty until a controller has answered an open.
  std::string client_name_;
  std::string name_;
  uint64_t size_bytes_ = 0;
  bool is_shared_ = false;

  uint32_t connection_count_ = 0;
  uint64_t latest_connection_number_ = 0;
  /// See VolumeSettler::get_outdated_connection_number.
  uint64_t outdated_connection_number_ = 0;
  /// Connections up to this number were open beside another writer of the client.
  uint64_t concurrent_connection_number_ = 0;
  /// The highest generation that the map has shown.
  Generation known_generation_ = Generation::none;
  Generation completed_generation_ = Generation::none;
  /// Those of the volume record at the start of the latest writer.
  Generation unfinished_generation_ = Generation::none;
  Generation earlier_unfinished_generation_ = Generation::none;
  /// Those of the connections that have used that writer.
  std::set<HostCacheId> confirmed_cache_ids_;
  /// By connection number.
  std::map<uint64_t, WritingConnection> writing_connections_;
  /// By connection number, the requests that clear HostCache::provisional_open_id.
  std::map<uint64_t, UpdateHostCacheRequest> provisional_opens_;
  /// A connection has ended without a clean close, and none has written since.
  bool is_interrupted_ = false;
  /// Until when reports say that the last connection ended without a clean close.
  std::optional<TimePoint> interruption_expiry_;
  Generation latest_claim_ = Generation::none;
  /// Claims up to this generation cannot start a writer.
  Generation spent_claim_ = Generation::none;
  /// The highest generation at which the map may record this session as the owner.
  Generation requested_generation_ = Generation::none;
  /// See ReleaseVolumeRequest::unanswered_claims.
  std::set<Generation> unanswered_claims_;
  /// The generation of the latest writer that was released after a failed write.
  Generation released_generation_ = Generation::none;

  ReadLog read_log_;
  std::shared_ptr<VolumeSettler> settler_;
  std::shared_ptr<VolumeWriter> writer_;
  /// What the connection that started `writer_` had observed, and the name under which it did.
  Generation writer_observed_generation_ = Generation::none;
  std::string owner_name_;

  Semaphore attachment_{1};
  size_t release_count_ = 0;
  bool is_reporting_close_ = false;
  /// As the map has last shown it. A pending release can then depend on the report of the close.
  bool is_own_host_owner_ = false;
  TimePoint close_report_deadline_{};
  Signal released_;
  TaskScope completion_checks_;
  TaskScope host_cache_updates_;
  TaskScope releases_;
  TaskScope close_report_;
};

}  // namespace evac
