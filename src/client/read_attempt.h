#pragma once

#include "client/read_tie.h"
#include "client/read_view.h"
#include "client/replica_selector.h"
#include "protocol/range_messages.h"
#include "protocol/replica_round.h"

namespace evac {

/// One attempt to read consecutive blocks at one epoch; see "Read" in docs/design/protocol.md. Each
/// request is for all of them, and each block has its own quorum.
class ReadAttempt {
 public:
  static constexpr Duration kSupervisionInterval = 1s;
  /// Is started after kSupervisionInterval, and ends the attempt by completing.
  using Supervisor = std::function<Task<void>()>;

  /// Absent for a block that a member has to resolve.
  using Contents = std::vector<std::optional<Block>>;

  /// The round must not deliver responses after this object is destroyed. With
  /// `expects_doubtful_block`, the attempt asks all members at once.
  ReadAttempt(ReplicaRound& round, ReplicaSelector& selector, const ReadView& view,
              uint32_t first_index, BlockRange range, bool expects_doubtful_block);
  ReadAttempt(const ReadAttempt&) = delete;
  ~ReadAttempt();

  /// The data of each block is its part of the range, the whole block, or empty for zeros.
  /// ErrorCode::corrupt if all of `current` are verified and no member could supply a block.
  /// The data can be a view of `destination`, which is written until the round is destroyed.
  Task<Result<Contents>> run(std::span<std::byte> destination, DiskId prefetching_disk,
                             const Supervisor& supervise);
  /// True if the attempt has found a version that `view` does not know to be saved.
  bool has_doubtful_block() const { return has_doubtful_block_; }
  /// Call it before `run` to request no data until two verified members have responded.
  void defer_content() { is_content_deferred_ = true; }
  bool has_floor() const { return blocks_.front().floor.has_value(); }

 private:
  struct BlockRead {
    bool has_usable_content() const { return floor && content && content->version >= *floor; }

    Quorum quorum;
    /// The lowest floor seen so far, since every one of them is valid.
    std::optional<Version> floor;
    std::optional<Block> content;
  };

  Task<void> run_supervisor(const Supervisor& supervise);
  bool is_complete(const BlockRead& block) const;
  /// Precondition: `block` has content.
  bool is_known_saved(const BlockRead& block) const;
  Contents take_contents();
  Error describe_failure() const;
  bool is_waiting_only_for_silent_disks() const;
  bool is_content_pending() const;
  /// Precondition: `disk` was asked for data.
  bool is_content_pending(DiskId disk) const;
  bool can_supply_content(DiskId disk) const;
  void request_range(DiskId disk, bool is_version_only, std::span<std::byte> destination = {});
  void request_tied_content(DiskId disk, std::span<std::byte> destination = {});
  TimePoint get_tie_time() const { return tie_ ? tie_->get_next_member_time() : TimePoint::max(); }
  void extend_tie();
  void accept_response(DiskId disk, ReadRangeRequest::Response& response);
  void request_remaining_versions();
  void request_reconnected_versions();
  void request_other_content();
  void request_confirmations();
  void continue_attempt(bool is_overdue);

  ReplicaRound& round_;
  ReplicaSelector& selector_;
  const ReadView& view_;
  uint32_t first_index_;
  BlockRange range_;
  std::vector<BlockRead> blocks_;
  /// `current`, best first, followed by the other members of `next`.
  DiskList ranking_;
  DiskList version_requested_;
  DiskList content_requested_;
  DiskList content_answered_;
  /// Those that were asked with ReadDetail::completed_writes.
  DiskList completion_requested_;
  DiskList reconnected_;
  /// The disks that were pending when the last hedge delay ended.
  DiskList overdue_;
  bool has_answer_ = false;
  ReadDetail detail_;
  bool has_doubtful_block_ = false;
  bool is_abandoned_ = false;
  bool is_content_deferred_ = false;
  /// The tie id of all requests for data.
  uint64_t read_id_ = selector_.allocate_read_id();
  std::optional<ReadTie> tie_;
};

}  // namespace evac
