#include "client/exclusive_session.h"

namespace evac {
namespace {

SessionStateMachine make_state_machine(const VolumeRecord& volume, const OpenOptions& options,
                                       const std::string& client_name) {
  using enum SessionStateMachine::TokenScope;
  if (options.token.id == TokenId::none) {
    return {{.id = make_session_token(volume).id}, local, client_name};
  }
  return {options.token, options.is_local_token ? local : exported, client_name};
}

}  // namespace

ExclusiveSession::ExclusiveSession(ClientContext& context, std::shared_ptr<CachedVolume> volume,
                                   OpenOptions options, std::string client_name)
    : VolumeSession(context, std::move(volume), std::move(options)),
      client_name_(std::move(client_name)),
      state_(make_state_machine(get_record(), get_options(), client_name_)),
      layers_(context.controllers, get_volume(),
              [this](Generation generation) { return end_generation(generation); }),
      writer_(*this, state_, layers_, get_volume(), context.session_timeouts) {}

template <typename Request>
Task<Result<SessionResponse>> ExclusiveSession::call_controller(Request request,
                                                                TimePoint deadline) {
  // Its error, which names the cause, then precedes that of the deadline.
  return get_context().controllers.call(std::move(request), deadline - get_now() - 1ms);
}

SessionHeader ExclusiveSession::make_header(Uuid activation_id) const {
  return {get_record().id, state_.get_token(), activation_id, get_options().client,
          get_context().hosts};
}

Task<Result<void>> ExclusiveSession::open_session(Duration timeout) {
  if (state_.get_state() != State::opening) co_return {};
  // Only the requests enforce the deadline, because an overloaded controller extends it.
  const TimePoint deadline = get_now() + timeout;
  const Semaphore::Permit lock = co_await request_lock_.acquire();
  // The responses name this host at each controller. A controller also ends a writer of this
  // process once a report lacks its connections.
  co_await get_context().reports.wait_for_reports();
  while (state_.get_state() == State::opening) EVAC_CO_TRY(co_await request_activation(deadline));
  if (lacks_renewed_claim() && (get_record().sessions.writer || get_options().is_local_token)) {
    claim_renewal_.spawn(renew_claim(false));
  }
  co_return {};
}

Task<Result<ReadView>> ExclusiveSession::prepare_read(const Connection& connection,
                                                      ExtentRange range) {
  if (lacks_renewed_claim() && claim_renewal_.is_empty()) claim_renewal_.spawn(renew_claim(true));
  return writer_.prepare_read(connection.number, range);
}

bool ExclusiveSession::lacks_renewed_claim() const {
  return state_.get_state() == State::active && !state_.has_claimed() &&
         is_unreleased_writer(get_record(), state_.get_token().id);
}

Task<void> ExclusiveSession::renew_claim(bool needs_probe) {
  // The claim refuses the sessions that have opened meanwhile, which can have replaced a dead peer.
  if (needs_probe && !co_await probe_connections(get_options().is_local_token)) co_return;
  while (lacks_renewed_claim()) {
    const Semaphore::Permit lock = co_await request_lock_.acquire();
    if (!lacks_renewed_claim()) break;
    const Result<void> result =
        co_await request_claim(get_now() + get_context().session_timeouts.open);
    if (!result && !is_transient(result.error().code)) break;
  }
}

void ExclusiveSession::open_without_controllers() {
  if (state_.get_state() == State::opening) state_.abandon_activation(get_record());
}

Task<Result<void>> ExclusiveSession::request_activation(TimePoint deadline) {
  const Uuid activation_id = get_random().draw_uuid();
  ActivateSessionRequest request{
      .header = make_header(activation_id),
      .observed_generation = get_record().generation,
      .is_new_token = state_.get_token().limit == Generation::none,
      .first_activation_id = state_.get_first_activation_id(),
      .are_controllers_upgraded = get_context().reports.are_controllers_upgraded()};
  if (state_.get_state() == State::opening &&
      is_unreleased_writer(get_record(), state_.get_token().id)) {
    state_.start_claim();
    get_context().reports.record_change();
    request.writer = get_writer_process();
  }
  const SessionResponse response =
      EVAC_CO_TRY(co_await call_controller(std::move(request), deadline));
  state_.complete_activation(activation_id, response);
  get_volume().update_record(response.volume, response.revision);
  co_return {};
}

WriterProcess ExclusiveSession::get_writer_process() const {
  const ClientContext& context = get_context();
  return {context.instance, context.report_sequence_number, context.is_polled};
}

Task<Result<void>> ExclusiveSession::request_claim(TimePoint deadline) {
  state_.start_claim();
  get_context().reports.record_change();
  const ClaimVolumeRequest request{make_header(state_.get_activation_id()), get_writer_process(),
                                   state_.get_state() == State::standby,
                                   state_.get_standby_generation(),
                                   get_options().token.id != TokenId::none};
  const SessionResponse response = EVAC_CO_TRY(co_await call_controller(request, deadline));
  state_.complete_claim(response);
  get_volume().update_record(response.volume, response.revision);
  co_return {};
}

Task<Result<void>> ExclusiveSession::prepare_write(const Connection& connection) {
  connection.has_written = true;
  if (!state_.is_writing()) {
    // The write of a closed connection must not make the token of its successor ineligible.
    if (connection.gate) co_await connection.gate();
    if (state_.can_displace_owner()) {
      const Duration timeout =
          std::min(get_context().session_timeouts.refused_claim, get_context().io_timeout / 2);
      const Result<std::string> refusal =
          co_await run_with_timeout(timeout, run_refused_claim(get_now() + timeout));
      if (refusal && !refusal->empty()) co_return make_error(ErrorCode::fenced, "{}", *refusal);
    }
    EVAC_CO_TRY(co_await acquire_claim());
  }
  is_interrupted_ = false;
  co_return {};
}

Task<Result<std::string>> ExclusiveSession::run_refused_claim(TimePoint deadline) {
  const Semaphore::Permit lock = co_await request_lock_.acquire();
  // No activation has this id, so the request is never granted.
  const ClaimVolumeRequest request{make_header(get_random().draw_uuid())};
  co_return EVAC_CO_TRY(co_await call_controller(request, deadline)).decision.refusal;
}

Task<Result<void>> ExclusiveSession::acquire_claim() {
  if (state_.has_ended()) co_return std::unexpected(state_.get_error());
  const Duration timeout = get_context().io_timeout;
  const Result<void> result = co_await run_with_timeout(timeout, run_claim(get_now() + timeout));
  if (state_.has_ended()) co_return std::unexpected(state_.get_error());
  if (result || !is_transient(result.error().code)) co_return result;
  co_return make_error(ErrorCode::unavailable, "the {} to volume '{}' needs a controller: {}",
                       state_.has_claimed() ? "first write of a new generation" : "first write",
                       get_record().name, result.error().message);
}

Task<Result<void>> ExclusiveSession::run_claim(TimePoint deadline) {
  const Semaphore::Permit lock = co_await request_lock_.acquire();
  while (!state_.is_writing() && !state_.has_ended()) {
    if (state_.get_state() == State::inactive) {
      EVAC_CO_TRY(co_await check_reactivation());
      if (!state_.has_ended()) EVAC_CO_TRY(co_await request_activation(deadline));
      continue;
    }
    EVAC_CO_TRY(co_await request_claim(deadline));
  }
  co_return {};
}

Task<Result<void>> ExclusiveSession::check_reactivation() {
  if (get_options().is_local_token) co_return {};
  if (get_options().token.id != TokenId::none) {
    if (state_.can_activate(get_record()) && co_await probe_connections(false)) co_return {};
    if (!state_.has_ended()) state_.disconnect_peer();
    get_change_signal().notify_all();
    co_return {};
  }
  if (!has_later_session(get_record(), client_name_, state_.get_token().id) ||
      co_await probe_connections(true)) {
    co_return {};
  }
  co_return make_error(ErrorCode::io_error,
                       "write dropped: its connection is closed, and {} has opened volume '{}' "
                       "through another gateway",
                       client_name_, get_record().name);
}

Task<bool> ExclusiveSession::probe_connections(bool is_open_by_default) {
  const auto is_connected = std::make_shared<bool>(false);
  const auto probe_peer = [](const WriteGate& gate, std::shared_ptr<bool> is_any_connected,
                             Signal& changed) -> Task<void> {
    const ScopeExit notify([&] { changed.notify_all(); });
    if (gate.probe_peer && co_await gate.probe_peer()) *is_any_connected = true;
  };
  for (Connection& connection : get_connections()) {
    if (!connection.gate.probe_peer && is_open_by_default) co_return true;
    connection.gate_tasks.spawn(probe_peer(connection.gate, is_connected, get_change_signal()));
  }
  const auto is_probing = [](const Connection& connection) {
    return !connection.gate_tasks.is_empty();
  };
  while (!*is_connected && std::ranges::any_of(get_connections(), is_probing)) {
    co_await get_change_signal().wait();
  }
  co_return *is_connected;
}

void ExclusiveSession::observe_challenge(Revision challenge) {
  if (std::exchange(observed_challenge_, challenge) == challenge || challenge == Revision::none ||
      !state_.is_writing()) {
    return;
  }
  for (Connection& connection : get_connections()) {
    if (connection.gate.detect_closed_peer)
      connection.gate_tasks.spawn(detect_closed_peer(connection.gate));
  }
}

Task<void> ExclusiveSession::detect_closed_peer(const WriteGate& gate) {
  ++detection_count_;
  const ScopeExit end_detection([&] {
    --detection_count_;
    get_context().reports.record_change();
    get_change_signal().notify_all();
  });
  co_await gate.detect_closed_peer();
}

Task<Result<void>> ExclusiveSession::end_generation(Generation generation) {
  const Duration timeout = get_context().io_timeout;
  const Result<void> result =
      co_await run_with_timeout(timeout, run_barrier(generation, get_now() + timeout));
  if (result) co_return {};
  co_return make_error(result.error().code,
                       "a write to this block of volume '{}' has an unknown outcome, which needs a "
                       "controller to decide: {}",
                       get_record().name, result.error().message);
}

Task<Result<void>> ExclusiveSession::run_barrier(Generation generation, TimePoint deadline) {
  const Semaphore::Permit lock = co_await request_lock_.acquire();
  if (get_record().generation > generation) co_return {};
  const SessionResponse response = EVAC_CO_TRY(co_await call_controller(
      RaiseBarrierRequest{make_header(state_.get_activation_id()), generation}, deadline));
  // Whichever event has raised the generation, it fences the write.
  get_volume().update_record(response.volume, response.revision);
  if (get_record().generation > generation) co_return {};
  co_return make_error(ErrorCode::unavailable, "the map still has generation={}",
                       get_record().generation);
}

bool ExclusiveSession::can_have_successor() const {
  return get_options().token.id != TokenId::none && !get_options().is_local_token &&
         state_.get_state() != State::refused;
}

Task<Result<void>> ExclusiveSession::fence_failed_writes() {
  if (!can_have_successor()) co_return {};
  EVAC_CO_TRY(co_await writer_.fence_failed_writes());
  if (needs_propagation()) co_return co_await propagate_generation();
  co_return {};
}

bool ExclusiveSession::needs_propagation() const {
  const VolumeRecord& record = get_record();
  const auto is_other = [&](const Standby& standby) {
    return standby.token.id != state_.get_token().id;
  };
  return can_have_successor() && !record.is_settled() &&
         record.generation > propagated_generation_ &&
         std::ranges::any_of(record.sessions.standbys, is_other);
}

Task<Result<void>> ExclusiveSession::propagate_generation() {
  const RaiseBarrierRequest request{.header = make_header(state_.get_activation_id()),
                                    .awaits_read_quorums = true};
  const SessionResponse response =
      EVAC_CO_TRY(co_await call_controller(request, get_now() + get_context().io_timeout));
  propagated_generation_ = std::max(propagated_generation_, response.volume.generation);
  co_return {};
}

bool ExclusiveSession::accepts_connections() const {
  return get_options().token.id == TokenId::none && !state_.has_ended();
}

void ExclusiveSession::add_connection(Connection& connection) {
  EVAC_CHECK(accepts_connections() || !has_connections());
  VolumeSession::add_connection(connection);
  // The peer can have closed an earlier connection without this session's knowledge.
  writer_.order_before_reads(connection.number);
}

void ExclusiveSession::remove_connection(Connection& connection, bool is_clean) {
  VolumeSession::remove_connection(connection, is_clean);
  is_interrupted_ |= !is_clean && (connection.has_written || !has_connections());
  if (has_connections()) return;
  claim_renewal_.cancel_all();
  propagation_.cancel_all();
  const bool is_recorded_reader =
      !state_.needs_release(get_record()) &&
      is_latest_connection(get_record(), {state_.get_token().id, state_.get_activation_id()});
  is_releasing_ = !is_interrupted_ && (is_recorded_reader || state_.needs_release(get_record()));
  state_.close_session();
  closing_.spawn(is_releasing_ && is_recorded_reader ? release_reader() : complete_session());
}

Task<void> ExclusiveSession::release_reader() {
  const ReleaseVolumeRequest request{.header = make_header(state_.get_activation_id()),
                                     .is_reader = true};
  const ClientContext& context = get_context();
  const Duration timeout = std::min(context.session_timeouts.release, context.io_timeout) / 2;
  // A failure only costs an earlier token a reconnection before its first write.
  std::ignore = co_await run_with_timeout(timeout, call_controller(request, get_now() + timeout));
  is_releasing_ = false;
  co_await complete_session();
}

Task<void> ExclusiveSession::complete_session() {
  co_await writer_.wait_until_idle();
  const ReleaseVolumeRequest request{make_header(state_.get_activation_id()),
                                     writer_.has_unfenced_write()};
  while (is_releasing_) {
    const Result<SessionResponse> response = co_await get_context().controllers.call(request);
    if (response) get_volume().update_record(response->volume, response->revision);
    is_releasing_ = !response && is_transient(response.error().code);
  }
  get_change_signal().notify_all();
}

Result<void> ExclusiveSession::get_connection_status() const {
  if (state_.get_state() != State::disconnected) return {};
  return std::unexpected(state_.get_error());
}

SessionReport ExclusiveSession::make_report() const {
  SessionReport report = VolumeSession::make_report();
  report.token = state_.get_token().id;
  report.write_generation = state_.get_write_generation();
  if (detection_count_ > 0) report.challenge = Revision::none;
  return report;
}

void ExclusiveSession::observe_record(const VolumeRecord& record) {
  state_.observe_record(record);
  observe_challenge(record.sessions.challenge);
  layers_.observe_record(state_.get_activation_id());
  writer_.forget_settled_writes();
  // The next flush then needs no controller.
  if (has_activation(record, state_.get_activation_id()) && !state_.has_ended() &&
      propagation_.is_empty() && needs_propagation()) {
    propagation_.spawn([](ExclusiveSession& session) -> Task<void> {
      std::ignore = co_await session.propagate_generation();
    }(*this));
  }
  if (!get_connection_status()) get_change_signal().notify_all();
}

}  // namespace evac
