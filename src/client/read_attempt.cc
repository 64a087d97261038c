#include "client/read_attempt.h"

#include "client/range_request.h"
#include "client/write_outcome.h"

namespace evac {

ReadAttempt::ReadAttempt(ReplicaRound& round, ReplicaSelector& selector, uint32_t first_index,
                         BlockRange range)
    : round_(round),
      selector_(selector),
      first_index_(first_index),
      range_(range),
      blocks_(range.count_blocks(), BlockRead{Quorum(round.get_entry())}) {}

ReadAttempt::~ReadAttempt() {
  for (const DiskId disk : content_requested_) selector_.end_read(disk);
  for (const ReplicaRound::Failure& failure : round_.get_failures()) {
    selector_.penalize_disk(failure.disk);
  }
}

Task<Result<std::vector<Block>>> ReadAttempt::run(std::span<std::byte> destination,
                                                  DiskId prefetching_disk,
                                                  const Supervisor& supervise) {
  const ExtentEntry& entry = round_.get_entry();
  ranking_ = selector_.rank_disks({entry.current.begin(), entry.current.end()}, prefetching_disk);
  const bool is_prefetched = ranking_[0] == prefetching_disk;
  const int64_t time_factor = get_range_time_factor(blocks_.size());
  const auto get_hedge_delay = [&] { return time_factor * selector_.get_hedge_delay(); };
  // Only this request gets `destination`, so that no other response can overwrite checked data.
  if (!is_prefetched && selector_.can_tie(ranking_[0])) {
    tie_.emplace(selector_.get_directory(), selector_.get_tie_stagger());
    request_tied_content(ranking_[0], destination);
  } else {
    request_range(ranking_[0], false, destination);
  }
  request_range(ranking_[1], true);
  if (entry.is_moving()) {
    for (const DiskId disk : *entry.next) {
      if (!contains_disk(ranking_, disk)) ranking_.push_back(disk);
    }
    request_remaining_versions();
  }

  const TimePoint start_time = get_now();
  TimePoint hedge_time = start_time + get_hedge_delay();
  bool had_answer = false;
  TimePoint supervision_time = start_time + kSupervisionInterval;
  TaskScope supervisor;
  while (!round_.get_pending_disks().empty()) {
    const TimePoint deadline = std::min({hedge_time, get_tie_time(), supervision_time});
    const bool is_overdue = !co_await round_.wait_for_progress(deadline) && deadline == hedge_time;
    if (std::ranges::all_of(blocks_, &BlockRead::is_complete)) {
      // A read from memory says nothing about the time that a disk takes.
      if (!is_prefetched) {
        selector_.record_read_latency((get_now() - start_time) / time_factor,
                                      round_.get_pending_disks());
      }
      co_return take_contents();
    }
    if (get_now() >= supervision_time) {
      supervision_time = TimePoint::max();
      supervisor.spawn(run_supervisor(supervise));
    }
    if (round_.get_redirect() || is_abandoned_) break;
    if (has_answer_ && !std::exchange(had_answer, true)) {
      // The delay of the first answer is probably that of the client's link, which all share.
      hedge_time = std::max(hedge_time, get_now() + (get_now() - start_time));
      if (tie_) selector_.record_round_trip(get_now() - start_time);
    }
    if (tie_ && get_now() >= get_tie_time()) extend_tie();
    if (is_overdue) {
      if (has_refused_write_back()) break;
      overdue_ = round_.get_pending_disks();
      // A disk that is busy with scattered prefetches must still get its share of the next ones.
      for (const DiskId disk : overdue_) {
        if (disk != prefetching_disk) selector_.penalize_disk(disk);
      }
      request_reconnected_versions();
    }
    const bool is_stalled = is_overdue || is_waiting_only_for_silent_disks();
    if (is_stalled) hedge_time = get_now() + get_hedge_delay();
    continue_attempt(is_stalled);
  }
  co_return std::unexpected(describe_failure());
}

Task<void> ReadAttempt::run_supervisor(const Supervisor& supervise) {
  co_await supervise();
  is_abandoned_ = true;
  round_.notify_progress();
}

std::vector<Block> ReadAttempt::take_contents() {
  std::vector<Block> contents;
  contents.reserve(blocks_.size());
  for (BlockRead& block : blocks_) {
    const Version version = block.content->version;
    if (version < block.quorum.get_settling_version() ||
        block.quorum.depends_on_later_owner(version)) {
      return {};
    }
    contents.push_back(std::move(*block.content));
  }
  return contents;
}

Error ReadAttempt::describe_failure() const {
  // An abandoned attempt has not asked every holder for its copy.
  if (!is_abandoned_ && round_.get_failures().empty() && !round_.get_redirect() &&
      round_.get_pending_disks().empty()) {
    for (const BlockRead& block : blocks_) {
      if (!block.quorum.has_lowest_read_floor() || block.has_usable_content()) continue;
      return {ErrorCode::corrupt,
              fmt::format("no replica has an intact copy of version={}", *block.floor)};
    }
  }
  return round_.describe_failure();
}

void ReadAttempt::continue_attempt(bool is_overdue) {
  const bool is_idle = round_.get_pending_disks().empty();
  if (is_idle || is_overdue || !round_.get_failures().empty()) request_remaining_versions();
  if (std::ranges::all_of(blocks_, &BlockRead::has_usable_content)) {
    if (is_overdue || round_.get_pending_disks().empty()) write_back();
    return;
  }
  const bool needs_content = std::ranges::any_of(blocks_, [](const BlockRead& block) {
    return !block.has_usable_content() && (!block.content || block.floor);
  });
  // While no replica has answered, a second copy of the data would only load the client's link.
  const bool is_hedging = is_overdue && has_answer_;
  if (needs_content && (is_hedging || !is_content_pending())) request_other_content();
}

/// A read of a block that is being rewritten takes several steps, and a silent replica must not
/// cost a hedge delay at each. Until some data has arrived, the silence can be that of the client's
/// link.
bool ReadAttempt::is_waiting_only_for_silent_disks() const {
  const DiskList& pending = round_.get_pending_disks();
  const BlockRead& block = blocks_.front();
  return block.content && !pending.empty() && std::ranges::all_of(pending, [&](DiskId disk) {
           return contains_disk(overdue_, disk) && block.quorum.find_answer(disk) == nullptr;
         });
}

bool ReadAttempt::has_refused_write_back() const {
  return has_written_back_ && std::ranges::any_of(round_.get_failures(), [](const auto& failure) {
           return is_refusal(failure.error.code);
         });
}

bool ReadAttempt::is_content_pending() const {
  return std::ranges::any_of(content_requested_, [&](DiskId disk) {
    return !contains_disk(content_answered_, disk) && round_.find_failure(disk) == nullptr;
  });
}

void ReadAttempt::request_tied_content(DiskId disk, std::span<std::byte> destination) {
  request_range(disk, false, destination, tie_->get_id());
  tie_->add_member(disk);
}

void ReadAttempt::extend_tie() {
  const auto next = std::ranges::find_if(ranking_, [&](DiskId disk) {
    return contains_disk(round_.get_entry().current, disk) && can_supply_content(disk) &&
           selector_.can_tie(disk);
  });
  if (next == ranking_.end() || !content_answered_.empty()) return tie_->close();
  request_tied_content(*next);
}

void ReadAttempt::request_range(DiskId disk, bool is_version_only, std::span<std::byte> destination,
                                uint64_t tie_id) {
  version_requested_.push_back(disk);
  if (!is_version_only) {
    content_requested_.push_back(disk);
    selector_.begin_read(disk);
  }
  send_range_read(
      round_, disk, {{}, first_index_, is_version_only, range_, tie_id},
      [this, disk, is_version_only, range = range_](ReadRangeRequest::Response& response) {
        const bool is_content_awaited = !is_version_only && range == range_;
        if (is_content_awaited && response.is_cancelled) {
          // The replica that started can be outdated or hang, so this one may be asked again.
          content_requested_.erase(std::ranges::find(content_requested_, disk));
          selector_.end_read(disk);
        } else if (is_content_awaited) {
          content_answered_.push_back(disk);
        }
        for (BlockAnswer& answer : response.answers) answer.has_content &= is_content_awaited;
        accept_response(disk, response);
      },
      destination);
}

void ReadAttempt::accept_response(DiskId disk, ReadRangeRequest::Response& response) {
  has_answer_ = true;
  selector_.record_status(disk, response.status);
  selector_.record_disk_kind(disk, response.is_rotational);
  for (uint32_t position = 0; position < blocks_.size(); ++position) {
    BlockRead& read = blocks_[position];
    auto& [has_content, block] = response.answers[position];
    read.quorum.record_answer(make_answer(disk, response.status, block.version));
    if (const std::optional<Version> floor = read.quorum.get_read_floor()) {
      read.floor = std::min(*floor, read.floor.value_or(*floor));
    }
    // Keeping usable content bounds the attempt while the block is being rewritten.
    const bool is_better =
        !read.content || (block.version > read.content->version && !read.has_usable_content());
    if (has_content && is_better && block.index == first_index_ + position &&
        is_intact(block, range_.get_part(position).length)) {
      read.content = std::move(block);
    }
  }
}

void ReadAttempt::request_remaining_versions() {
  for (const DiskId disk : ranking_) {
    if (!contains_disk(version_requested_, disk)) request_range(disk, true);
  }
}

/// Otherwise a replica whose connection was down for an instant leaves the read to a silent one.
void ReadAttempt::request_reconnected_versions() {
  for (const DiskId disk : ranking_) {
    const ReplicaRound::Failure* failure = round_.find_failure(disk);
    if (failure != nullptr && failure->error.code == ErrorCode::unavailable &&
        !contains_disk(reconnected_, disk) && !selector_.check_down(disk)) {
      reconnected_.push_back(disk);
      request_range(disk, true);
    }
  }
}

bool ReadAttempt::can_supply_content(DiskId disk) const {
  const bool is_outdated = std::ranges::all_of(blocks_, [&](const BlockRead& block) {
    const ReplicaResponse* answer = block.quorum.find_answer(disk);
    return block.has_usable_content() ||
           (answer != nullptr && block.floor && answer->version < *block.floor);
  });
  return !is_outdated && !contains_disk(content_requested_, disk) &&
         round_.find_failure(disk) == nullptr;
}

void ReadAttempt::request_other_content() {
  for (const DiskId disk : ranking_) {
    if (can_supply_content(disk)) return request_range(disk, false);
  }
}

void ReadAttempt::request_whole_blocks() {
  range_ = BlockRange::cover_blocks(range_.count_blocks());
  for (BlockRead& block : blocks_) block.content.reset();
  for (const DiskId disk : std::exchange(content_requested_, {})) selector_.end_read(disk);
  // The disks that have answered come first, because the others may hang.
  std::ranges::partition(
      ranking_, [&](DiskId disk) { return !contains_disk(round_.get_pending_disks(), disk); });
  content_answered_.clear();
  request_other_content();
}

void ReadAttempt::write_back() {
  if (!range_.is_whole()) return request_whole_blocks();
  if (std::exchange(has_written_back_, true)) return;
  for (BlockRead& block : blocks_) {
    if (block.is_complete()) continue;
    Block& content = *block.content;
    // A connection can reference the data after the read has given the destination back.
    content.data = Buffer::copy_from(content.data.get_span());
    const bool is_agreed = block.quorum.is_agreed(content.version);
    for (const DiskId disk : ranking_) {
      if (block.quorum.is_holder(disk, content.version)) continue;
      round_.send(
          disk, WriteBlockRequest{.block = content, .is_write_back = true, .is_agreed = is_agreed},
          [&block, disk, version = content.version](WriteBlockRequest::Response& response) {
            // The replica may hold a higher version, so this answer must not lower the
            // floor.
            response.status.is_verified = false;
            block.quorum.record_answer(make_answer(disk, response.status, version));
          });
    }
  }
}

void request_higher_versions(ReplicaRound& round, Generation generation, Quorum& quorum,
                             Block& block) {
  // A later writer's version stays above this writer's, so it must not become a base.
  const auto is_higher = [&block, generation](Version version) {
    return version > block.version && Generation{version.major} <= generation;
  };
  for (const DiskId disk : round.get_entry().get_members()) {
    const auto accept_block = [&quorum, &block, disk, is_higher](ReadBlockRequest::Response& read) {
      quorum.record_answer(make_answer(disk, read.status));
      if (read.has_content && read.block.index == block.index && is_higher(read.block.version) &&
          is_intact(read.block)) {
        block = std::move(read.block);
      }
    };
    const uint32_t index = block.index;
    round.send(disk, ReadBlockRequest{.index = index, .is_version_only = true},
               [&round, disk, index, is_higher, accept_block](ReadBlockRequest::Response& read) {
                 if (!is_higher(read.block.version)) return accept_block(read);
                 round.send(disk, ReadBlockRequest{.index = index}, accept_block);
               });
  }
}

}  // namespace evac
