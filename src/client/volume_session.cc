#include "client/volume_session.h"

#include <ranges>

namespace evac {
namespace {

using Role = VolumeSettler::Role;

/// How long an owner's new connection waits for the map before it uses the present generation.
constexpr Duration kConfirmationTimeout = 1s;
/// How long closing waits for the release, which then continues in the background.
constexpr Duration kCloseTimeout = 2s;
/// The same for a session that has not written, and so seldom releases anything.
constexpr Duration kCloseReportTimeout = 500ms;
constexpr size_t kMaximumUnansweredClaimCount = 16;
constexpr Duration kWriterPollInterval = 100ms;

}  // namespace

template <typename Request>
Task<void> VolumeSession::deliver_request(Request request) {
  while (true) {
    const auto response = co_await context_.controllers.call(request);
    if (response || !is_transient(response.error().code)) break;
  }
}

VolumeSession::Connection VolumeSession::add_connection(const VolumeRecord& record,
                                                        Generation generation, Revision revision) {
  name_ = record.name;
  size_bytes_ = std::max(size_bytes_, record.size_bytes);
  is_shared_ = record.is_shared;
  latest_claim_ = std::max(latest_claim_, generation);
  ++connection_count_;
  interruption_expiry_.reset();
  context_.reports.record_change();

  observe_generation(record.generation);
  const bool is_candidate = !is_read_only() && !is_shared_;
  if (!settler_ || settler_->get_generation() < record.generation ||
      (is_candidate && settler_->get_role() == Role::reader &&
       settler_->get_generation() == record.generation)) {
    replace_settler(record.generation, is_candidate ? Role::candidate : Role::reader,
                    record.is_settled());
  }
  settler_->observe_connection(++latest_connection_number_);
  // The peer can have closed an earlier connection without this session's knowledge.
  if (writer_) writer_->order_before_reads(latest_connection_number_);
  observe_owner(record.owner);
  settler_->start_sweep(size_bytes_);
  const bool is_fenced = std::ranges::count(record.fenced_owners, client_name_) > 0;
  if (!is_shared_) {
    return {.claim = {.generation = generation,
                      .observed_generation = record.generation,
                      .observed_owner = record.owner,
                      .was_fenced = is_fenced,
                      .observed_fenced_owners = record.fenced_owners},
            .number = latest_connection_number_,
            .open_revision = revision};
  }
  if (!writer_) writer_ = std::make_shared<VolumeWriter>(settler_, true);
  return {.writer = writer_};
}

void VolumeSession::remove_connection(const Connection& connection, bool is_clean) {
  context_.reports.record_change();
  is_interrupted_ |= !is_clean;
  if (!is_clean && writer_) writer_->order_before_reads(0);
  const auto writing = writing_connections_.extract(connection.number);
  if (writing && (!is_clean || writing.mapped().has_unanswered_write())) {
    connection.writer->record_unanswered_write();
  }
  provisional_opens_.erase(connection.number);
  if (is_clean) start_host_cache_update(connection, true);
  if (--connection_count_ > 0 || (is_interrupted_ && writer_ && !is_shared_)) return;
  // The rewrite of a provisional read is a failed write.
  const bool has_failed_write =
      settler_->get_role() == Role::owner && settler_->has_provisional_reads();
  settler_->resign();
  read_log_ = ReadLog();
  std::shared_ptr<VolumeWriter> writer = std::move(writer_);
  const Generation generation = std::exchange(requested_generation_, Generation::none);
  if (is_read_only() || is_shared_) return;
  if (!is_clean) {
    interruption_expiry_ = get_now() + kReportLifetime;
    return;
  }
  ReleaseVolumeRequest request{.volume = blocks_->get_volume(),
                               .client = options_.client,
                               .instance = instance_,
                               .latest_claim = latest_claim_,
                               .hosts = context_.hosts};
  if (generation == Generation::none || is_interrupted_) {
    close_report_.cancel_all();
    is_reporting_close_ = true;
    close_report_deadline_ = get_now() + std::min(kCloseReportTimeout, context_.io_timeout);
    close_report_.spawn(report_close(std::move(request)));
    return;
  }
  request.generation = generation;
  request.has_failed_write = has_failed_write;
  request.unanswered_claims.assign(unanswered_claims_.begin(), unanswered_claims_.end());
  unanswered_claims_.clear();
  ++release_count_;
  releases_.spawn(release_volume(std::move(request), std::move(writer)));
}

Task<void> VolumeSession::release_volume(ReleaseVolumeRequest request,
                                         std::shared_ptr<VolumeWriter> writer) {
  if (writer) {
    co_await writer->wait_until_idle();
    request.has_failed_write |= writer->has_failed_write();
    request.has_unanswered_write = writer->has_unanswered_write();
    request.is_completed = !request.has_failed_write && !request.has_unanswered_write;
  } else {
    co_await completion_checks_.join();
    request.is_completed = request.generation == completed_generation_;
  }
  if (request.has_failed_write) released_generation_ = request.generation;
  co_await deliver_request(std::move(request));
  --release_count_;
  released_.notify_all();
}

Task<void> VolumeSession::report_close(ReleaseVolumeRequest request) {
  co_await deliver_request(std::move(request));
  is_reporting_close_ = false;
  released_.notify_all();
}

Task<void> VolumeSession::wait_for_release() {
  co_await released_.wait_until(get_now() + std::min(kCloseTimeout, context_.io_timeout),
                                [&] { return !is_releasing(); });
  co_await released_.wait_until(close_report_deadline_, [&] { return !is_reporting_close_; });
  // The last report of a polled client would otherwise list the connection until its next call.
  if (context_.is_polled && !is_read_only()) co_await context_.reports.wait_for_reports();
}

Task<Result<void>> VolumeSession::complete_release(TimePoint deadline) {
  const auto is_complete = [&] {
    return !is_releasing() && !(is_reporting_close_ && is_own_host_owner_);
  };
  if (co_await released_.wait_until(deadline, is_complete)) co_return {};
  co_return make_error(ErrorCode::timeout,
                       "no controller has confirmed the release of volume '{}', so this host can "
                       "still be its owner",
                       name_);
}

void VolumeSession::replace_settler(Generation generation, Role role, bool is_settled) {
  VolumeSettler::ProvisionalReads reads;
  if (settler_) reads = settler_->resign();
  if (role == Role::reader) reads = {};
  settler_ = std::make_shared<VolumeSettler>(context_.controllers, blocks_, generation, role,
                                             is_settled, std::move(reads));
}

bool VolumeSession::can_share_writer(const OwnershipClaim& claim) const {
  if (!writer_ || !writer_->get_status()) return false;
  return claim.observed_generation >= writer_observed_generation_ &&
         claim.permits_writes(owner_name_);
}

Task<Result<void>> VolumeSession::acquire_writer(Connection& connection, const WriteGate& gate) {
  const TimePoint deadline = get_now() + context_.io_timeout;
  const Semaphore::Permit permit = co_await attachment_.acquire();
  if (connection.writer) co_return {};
  std::shared_ptr<VolumeWriter> writer =
      EVAC_CO_TRY(co_await find_or_start_writer(connection, gate, deadline));
  co_await check_former_reads(connection);
  // The other writer is fenced now, so it has no write that the peer sends after this probe.
  if (gate.probe_peer && connection.number <= concurrent_connection_number_) {
    connection.is_abandoned = !co_await gate.probe_peer();
  }
  EVAC_CO_TRY(check_connection(connection));
  writing_connections_[connection.number] = {writer->get_generation(), &gate};
  connection.writer = std::move(writer);
  if (confirmed_cache_ids_.insert(connection.claim.cache_id).second) {
    start_host_cache_update(connection, false);
  }
  co_return {};
}

Task<void> VolumeSession::check_former_reads(Connection& connection) {
  const OwnershipClaim& claim = connection.claim;
  if (claim.uncompared_generation == Generation::none ||
      confirmed_cache_ids_.contains(claim.cache_id)) {
    co_return;
  }
  connection.has_uncompared_reads =
      claim.has_lost_provisional_reads ||
      !co_await wait_for_completed_writers(claim.uncompared_generation);
}

void VolumeSession::start_host_cache_addition(const HostCache& cache) {
  if (!has_read_log()) return;
  host_cache_updates_.spawn(deliver_request(
      UpdateHostCacheRequest{.volume = blocks_->get_volume(),
                             .cache_id = cache.id,
                             .open_id = cache.open_id,
                             .uncompared_generation = cache.uncompared_generation}));
}

void VolumeSession::start_host_cache_update(const Connection& connection, bool is_closed) {
  const OwnershipClaim& claim = connection.claim;
  if (claim.cache_id == HostCacheId::none || !has_read_log()) return;
  host_cache_updates_.spawn(deliver_request(UpdateHostCacheRequest{
      blocks_->get_volume(), claim.cache_id, claim.open_id,
      connection.writer ? connection.writer->get_generation() : Generation::none, is_closed}));
}

Result<void> VolumeSession::check_connection(const Connection& connection) const {
  if (connection.is_abandoned) {
    return make_error(ErrorCode::unavailable,
                      "write dropped: its connection is closed, and volume '{}' has had another "
                      "writer since it was opened",
                      name_);
  }
  if (connection.has_uncompared_reads) {
    return make_error(ErrorCode::fenced,
                      "write refused: volume '{}': a former writer can have changed a block that "
                      "this host read before it reconnected; attach it again, or print new options",
                      name_);
  }
  if (connection.number > outdated_connection_number_) return {};
  return make_error(ErrorCode::fenced,
                    "write refused: volume '{}': a former writer has changed a block since it was "
                    "read, or too many reads cannot be compared; reconnect to write",
                    name_);
}

Task<Result<std::shared_ptr<VolumeWriter>>> VolumeSession::find_or_start_writer(
    Connection& connection, const WriteGate& gate, TimePoint deadline) {
  OwnershipClaim& claim = connection.claim;
  while (true) {
    EVAC_CO_TRY(check_connection(connection));
    const std::shared_ptr<VolumeWriter> held = can_share_writer(claim) ? writer_ : nullptr;
    if (held && claim.generation <= std::max(held->get_generation(), spent_claim_)) co_return held;
    if (claim.generation == Generation::none) {
      if (claim.was_fenced) co_return std::unexpected(make_superseded_error());
      EVAC_CO_TRY(co_await run_with_timeout(deadline - get_now(), allocate_generation(connection)));
      continue;
    }
    if (claim.generation <= spent_claim_) co_return std::unexpected(make_superseded_error());

    if (gate) co_await gate();
    const Generation previous_request = requested_generation_;
    if (!held) {
      requested_generation_ = claim.generation;
      if (unanswered_claims_.size() == kMaximumUnansweredClaimCount) {
        unanswered_claims_.erase(unanswered_claims_.begin());
      }
      unanswered_claims_.insert(claim.generation);
    }
    // The owner may have written through another gateway since `held` was started.
    const auto grant = co_await run_with_timeout(
        held ? kConfirmationTimeout : deadline - get_now(),
        context_.controllers.call(
            AttachVolumeRequest{
                blocks_->get_volume(), claim.generation, claim.observed_generation,
                claim.observed_owner, options_.client,
                held ? held->get_generation() : Generation::none, claim.was_fenced, context_.hosts,
                gate.probe_peer ? std::optional(connection.confirmed_generation) : std::nullopt,
                claim.cache_id},
            // Its error, which names the cause, then precedes that of the deadline.
            held ? context_.io_timeout : deadline - get_now() - 1ms));
    if (grant || !is_transient(grant.error().code)) unanswered_claims_.erase(claim.generation);
    if (grant && gate.probe_peer && grant->unconfirmed_generation != Generation::none) {
      // A closed connection must not fence its client's open ones.
      requested_generation_ = previous_request;
      connection.is_abandoned = !co_await gate.probe_peer();
      connection.confirmed_generation = grant->unconfirmed_generation;
      continue;
    }
    if (grant && !grant->is_held) {
      if (connection.confirmed_generation != Generation::none || !claim.observed_owner.empty()) {
        concurrent_connection_number_ = latest_connection_number_;
      }
      EVAC_CO_TRY(co_await start_writer(claim, *grant));
      co_return writer_;
    }
    const bool is_refused = !grant && !is_transient(grant.error().code);
    if (is_refused) requested_generation_ = previous_request;
    if (held && !is_refused) co_return held;
    if (held && grant.error().code == ErrorCode::fenced) {
      held->fence(make_superseded_error());
    } else if (is_refused) {
      co_return std::unexpected(grant.error());
    } else {
      co_return make_error(ErrorCode::unavailable,
                           "the first write to volume '{}' needs a controller: {}", name_,
                           grant.error().message);
    }
  }
}

Task<Result<void>> VolumeSession::allocate_generation(Connection& connection) {
  OwnershipClaim& claim = connection.claim;
  // The claim would otherwise add the host's record, as that of a host without reads.
  co_await host_cache_updates_.join();
  const auto response = EVAC_CO_TRY(co_await context_.controllers.call(
      OpenVolumeRequest{name_, false, options_.client}, context_.io_timeout));
  if (response.is_read_only) {
    co_return make_error(ErrorCode::permission_denied,
                         "write refused: this certificate can only read volume '{}'", name_);
  }
  const VolumeRecord& record = response.volume;
  // The generation is later than the open, so the map cannot detect an owner in between.
  const bool is_own_generation =
      claim.observed_generation >= writer_observed_generation_ &&
      ((record.generation == settler_->get_generation() && record.generation <= spent_claim_) ||
       follows_own_release(record.generation));
  const bool is_own_writer = writer_ && writer_->get_generation() == record.generation;
  Generation foreign_claim = is_own_writer ? writer_observed_generation_ : record.generation;
  if (is_own_generation) foreign_claim = Generation::none;
  // The new generation would supersede a connection that was opened later.
  const bool is_superseded =
      std::to_underlying(foreign_claim) > std::to_underlying(connection.open_revision);
  if (record.id != blocks_->get_volume() || is_superseded ||
      std::ranges::count(claim.observed_fenced_owners, response.client_name) > 0) {
    co_return std::unexpected(make_superseded_error());
  }
  if (record.generation != claim.observed_generation && !is_own_generation) {
    // If one client has had every generation since, the claim counts as an open under that owner.
    const std::string& latest_owner = record.has_owner() ? record.owner : record.former_owner;
    if (latest_owner.empty() || !claim.permits_writes(latest_owner) ||
        record.preceding_generation > claim.observed_generation) {
      co_return std::unexpected(make_superseded_error());
    }
    claim.observed_owner = latest_owner;
    claim.observed_generation = record.generation;
  }
  apply_generation_limit(claim, record);
  claim.generation = response.generation;
  latest_claim_ = std::max(latest_claim_, claim.generation);
  co_return {};
}

bool VolumeSession::follows_own_release(Generation generation) const {
  return released_generation_ != Generation::none &&
         std::to_underlying(generation) == std::to_underlying(released_generation_) + 1;
}

Task<Result<void>> VolumeSession::start_writer(const OwnershipClaim& claim,
                                               const AttachVolumeRequest::Response& grant) {
  observe_generation(claim.generation);
  requested_generation_ = spent_claim_ = claim.generation;
  writer_observed_generation_ = follows_own_release(claim.observed_generation)
                                    ? released_generation_
                                    : claim.observed_generation;
  if (settler_->get_generation() > claim.generation) {
    co_return std::unexpected(make_superseded_error());
  }
  unfinished_generation_ = grant.unfinished_generation;
  earlier_unfinished_generation_ = grant.earlier_unfinished_generation;
  confirmed_cache_ids_.clear();
  // The new settler can forget their reads.
  provisional_opens_.clear();
  replace_settler(claim.generation, Role::owner, grant.is_settled);
  const std::shared_ptr<VolumeSettler> settler = settler_;
  // The ballots of the sweep would replace the logged versions.
  co_await compare_logged_reads(claim.generation);
  if (settler != settler_) co_return std::unexpected(make_superseded_error());
  settler->start_sweep(size_bytes_);
  if (settler->has_provisional_reads()) {
    // Unless they are confirmed, no connection that can have made these reads may write.
    spent_claim_ = latest_claim_;
    if (const Result<void> result = co_await settler->confirm_provisional_reads(); !result) {
      co_return make_error(ErrorCode::fenced, "write refused: volume '{}': {}; reconnect to write",
                           name_, result.error().message);
    }
    if (settler != settler_) co_return std::unexpected(make_superseded_error());
  }
  outdated_connection_number_ =
      std::max(outdated_connection_number_, settler->get_outdated_connection_number());
  if (known_generation_ > claim.generation) co_return std::unexpected(make_superseded_error());
  writer_ = std::make_shared<VolumeWriter>(settler, false);
  owner_name_ = grant.owner;
  co_return {};
}

Task<Result<void>> VolumeSession::wait_for_earlier_writes(uint64_t connection_number,
                                                          uint64_t first_block_number,
                                                          uint64_t block_count) {
  const std::shared_ptr<VolumeWriter> writer = writer_;
  if (!writer) co_return {};
  co_return co_await writer->wait_for_earlier_writes(connection_number, first_block_number,
                                                     block_count);
}

void VolumeSession::log_reads(uint64_t first_block_number, std::span<const Block> blocks) {
  if (!has_read_log()) return;
  for (uint64_t block_number = first_block_number; const Block& block : blocks) {
    // The settler compares the contents of a provisional read.
    if (!settler_->is_provisional(block_number)) {
      read_log_.record_read(blocks_->get_layout(), block_number, block, settler_->get_generation(),
                            latest_connection_number_);
    }
    ++block_number;
  }
}

Task<void> VolumeSession::compare_logged_reads(Generation generation) {
  ReadLog log = std::exchange(read_log_, ReadLog());
  if (!log.overlaps_writer(unfinished_generation_)) co_return;
  // If this task is cancelled, no connection that can have made these reads may write.
  const uint64_t previous_number =
      std::exchange(outdated_connection_number_, latest_connection_number_);
  uint64_t changed_number = co_await log.compare_reads(*blocks_, generation);
  if (changed_number > 0 && !log.overlaps_writer(earlier_unfinished_generation_) &&
      co_await wait_for_completed_writers(unfinished_generation_)) {
    changed_number = 0;
  }
  outdated_connection_number_ = std::max(previous_number, changed_number);
}

Task<bool> VolumeSession::wait_for_completed_writers(Generation lowest_generation) {
  const Generation generation = unfinished_generation_;
  if (generation < lowest_generation) co_return true;
  // Only the latest completion is known.
  if (earlier_unfinished_generation_ >= lowest_generation) co_return false;
  const TimePoint deadline = get_now() + std::min(kReportLifetime, context_.io_timeout);
  while (completed_generation_ == Generation::none || completed_generation_ < generation) {
    if (get_now() >= deadline) co_return false;
    context_.reports.record_change();
    co_await sleep_for(kWriterPollInterval);
  }
  co_return true;
}

SessionReport VolumeSession::make_report() const {
  return {blocks_->get_volume(),       options_.client,       is_read_only(),
          connection_count_,           get_held_generation(), latest_claim_,
          is_reporting_interruption(), writer_ != nullptr,    known_generation_,
          completed_generation_};
}

void VolumeSession::observe_generation(Generation generation) {
  known_generation_ = std::max(known_generation_, generation);
  if (!writer_ || writer_->get_generation() >= generation) return;
  if (!is_shared_) completion_checks_.spawn(check_completion(writer_));
  std::exchange(writer_, nullptr)->fence(make_superseded_error());
  settler_->resign();
}

Task<void> VolumeSession::check_completion(std::shared_ptr<VolumeWriter> writer) {
  co_await writer->wait_until_idle();
  const auto awaits_reply = [&](const auto& entry) {
    return entry.second.generation == writer->get_generation() &&
           entry.second.has_unanswered_write();
  };
  while (std::ranges::any_of(writing_connections_, awaits_reply)) {
    co_await sleep_for(kWriterPollInterval);
  }
  if (writer->has_failed_write() || writer->has_unanswered_write()) co_return;
  observe_completed_writer(writer->get_generation());
  context_.reports.record_change();
}

void VolumeSession::observe_owner(const std::string& owner) {
  const auto is_own_host = [&](const SenderHost& sender) {
    return sender.host == std::string_view(owner).substr(owner.rfind('@') + 1);
  };
  is_own_host_owner_ = !owner.empty() && (owner == client_name_ || client_name_.empty() ||
                                          std::ranges::any_of(context_.hosts, is_own_host));
  if (is_own_host_owner_) settler_->observe_other_writer();
}

void VolumeSession::observe_settled(Generation generation) {
  settler_->observe_settled(generation);
  if (!settler_->has_only_final_reads()) return;
  for (const auto& [number, request] : std::exchange(provisional_opens_, {})) {
    host_cache_updates_.spawn(deliver_request(request));
  }
}

Error VolumeSession::make_superseded_error() const {
  return {ErrorCode::fenced,
          fmt::format("write refused: volume '{}' was fenced or has had another writer since this "
                      "connection was opened; reconnect to write",
                      name_)};
}

}  // namespace evac
