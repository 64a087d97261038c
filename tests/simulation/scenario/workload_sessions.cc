#include "client/volume_handle.h"
#include "protocol/client_messages.h"
#include "simulation/scenario/workload.h"

/// The opens, closes, reconnections, migrations and takeovers of the random workload.
namespace evac::simulation {
namespace {

constexpr Duration kSessionRequestTimeout = 2s;

std::unexpected<Error> make_cancelled_move_error() {
  return make_error(ErrorCode::retry, "the guest's reconnection or migration was cancelled");
}

}  // namespace

Task<void> Workload::run_sessions(Client client) {
  std::shared_ptr<Session> session;
  TaskScope workers;
  for (; !is_stopping_ && !client.volume.is_deleted; co_await wait_for_burst(simulator_, plan_)) {
    if (session && !session->is_closed && !co_await maintain_session(client, *session)) continue;
    SessionResult opened = co_await start_session(client, session && session->is_fenced);
    if (!opened || std::exchange(session, std::move(*opened))) continue;
    for (size_t index = 0; index < plan_.workers_per_volume; ++index) {
      workers.spawn(run_worker(session, client.index));
    }
  }
  co_await workers.join();
}

Task<bool> Workload::maintain_session(const Client& client, Session& session) {
  Random& random = simulator_.get_random();
  TestVolume& volume = client.volume;
  const bool is_writer = volume.record.is_shared || volume.writer_index == client.index;
  const bool is_lost = session.is_replaced() || !session.handle->get_connection_status();
  if ((session.has_written || is_lost) && random.draw_bool(is_writer ? 0.03 : 0.3)) {
    session.is_closed = true;
    if (!session.is_replaced()) session.connection.cache.connection_number = 0;
    co_await session.handle->close();
    co_return true;
  }
  if (is_writer && (is_lost || session.is_fenced || session.handle->is_read_only())) co_return true;
  if (is_success_required_) co_return false;
  if (volume.record.is_shared) {
    if (random.draw_bool(0.01)) std::ignore = co_await transfer_ownership(client);
  } else if (random.draw_bool(0.02)) {
    std::ignore = co_await raise_barrier(client);
  } else if (is_writer && session.guest && random.draw_bool(0.1)) {
    volume.writer_index = random.draw_below(plan_.client_count);
  }
  co_return false;
}

Task<Workload::SessionResult> Workload::start_session(const Client& client, bool was_refused) {
  Random& random = simulator_.get_random();
  TestVolume& volume = client.volume;
  if (volume.record.is_shared) co_return co_await open_plain_session(client, false);
  if (volume.writer_index != client.index) {
    co_return co_await open_plain_session(client, random.draw_bool(0.5));
  }
  const std::shared_ptr<Guest> guest = random.draw_bool(0.7) ? volume.guest : nullptr;
  if (was_refused && (!guest || guest->client_index == client.index)) {
    std::ignore = co_await transfer_ownership(client);
  }
  if (guest && guest->host == client.host && random.draw_bool(0.7)) {
    co_return co_await connect_guest(client, guest);
  }
  if (guest) co_return co_await migrate_guest(client, guest);
  if (random.draw_bool(0.5)) co_return co_await open_plain_session(client, false);
  OwnershipMonitor::Cache& cache = ownership_.add_cache(volume.record.id);
  const SessionToken token = make_session_token(EVAC_CO_TRY(co_await query_record(client)));
  volume.guest = std::make_shared<Guest>(cache, token, client.host);
  co_return co_await connect_guest(client, volume.guest);
}

Task<Result<VolumeRecord>> Workload::query_record(const Client& client) {
  const auto listing = EVAC_CO_TRY(
      co_await client.client.get_controllers().call(ListVolumesRequest{}, kSessionRequestTimeout));
  const auto volume =
      std::ranges::find(listing.volumes, client.volume.record.id, &VolumeRecord::id);
  if (volume != listing.volumes.end()) co_return *volume;
  co_return make_error(ErrorCode::not_found, "volume={} was deleted", client.volume.record.id);
}

Task<Result<void>> Workload::transfer_ownership(const Client& client) {
  ControllerClient& controllers = client.client.get_controllers();
  const VolumeId id = client.volume.record.id;
  const auto listing =
      EVAC_CO_TRY(co_await controllers.call(ListVolumesRequest{}, kSessionRequestTimeout));
  const auto volume = std::ranges::find(listing.volumes, id, &VolumeRecord::id);
  if (volume == listing.volumes.end()) co_return {};
  if (std::ranges::count(volume->fences.owners, client.host) > 0) {
    EVAC_CO_TRY(
        co_await controllers.call(UnfenceVolumeRequest{id, client.host}, kSessionRequestTimeout));
  }
  if (volume->owner == client.host) co_return {};
  const auto response = EVAC_CO_TRY(co_await controllers.call(
      FenceVolumeRequest{id, listing.revision, volume->owner}, kSessionRequestTimeout));
  if (response.unreachable_servers.empty() && (volume->is_shared || volume->has_owner())) {
    ownership_.record_fence(id, volume->generation);
  }
  co_return {};
}

Task<Result<void>> Workload::raise_barrier(const Client& client) {
  const VolumeRecord volume = EVAC_CO_TRY(co_await query_record(client));
  const std::optional<Activation>& activation = volume.sessions.activation;
  if (!activation) co_return {};
  const SessionHeader header{
      volume.id, {activation->token}, activation->id, {.host = activation->client}};
  EVAC_CO_TRY(co_await client.client.get_controllers().call(
      RaiseBarrierRequest{header, volume.generation}, kSessionRequestTimeout));
  co_return {};
}

Task<Workload::SessionResult> Workload::open_session(const Client& client,
                                                     OwnershipMonitor::Cache& cache,
                                                     OpenOptions options) {
  const size_t state_index = ownership_.get_state_index(cache.volume);
  const bool is_during_faults = !is_success_required_;
  const Duration start = simulator_.get_elapsed();
  options.client.host = client.host;
  std::shared_ptr<Volume> handle =
      EVAC_CO_TRY(co_await client.client.open_volume(client.volume.record.name, options));
  const auto& opened = dynamic_cast<VolumeHandle&>(*handle);
  options.token.id = opened.get_session().make_report().token;
  OwnershipMonitor::Connection& connection = ownership_.add_connection(
      cache, client.host, options.token, state_index, opened.get_record().generation);
  log_message(LogLevel::debug, "opened connection={} volume={} token={} is_standby={}",
              connection.number, cache.volume, std::to_underlying(options.token.id),
              connection.is_standby);
  const bool can_lack_controllers =
      is_during_faults &&
      outages_.can_explain_timeout(fmt::format("client-{}", client.index), start);
  co_return std::make_shared<Session>(client.volume, connection, std::move(handle), nullptr,
                                      can_lack_controllers);
}

Task<Workload::SessionResult> Workload::open_plain_session(const Client& client,
                                                           bool is_read_only) {
  OwnershipMonitor::Cache& cache = ownership_.add_cache(client.volume.record.id);
  const std::shared_ptr<Session> session =
      EVAC_CO_TRY(co_await open_session(client, cache, {.is_read_only = is_read_only}));
  cache.connection_number = session->connection.number;
  co_return session;
}

Task<Workload::SessionResult> Workload::connect_guest(const Client& client,
                                                      std::shared_ptr<Guest> guest) {
  const uint64_t move_count = ++guest->move_count;
  guest->client_index = client.index;
  guest->cache.connection_number = 0;
  const std::shared_ptr<Session> session =
      EVAC_CO_TRY(co_await open_session(client, guest->cache, {.token = guest->token}));
  if (guest->move_count != move_count) co_return make_cancelled_move_error();
  guest->cache.connection_number = session->connection.number;
  // Behind a proxy, the probes of a connection that the guest has left succeed too.
  session->handle->set_write_gate({.probe_peer = []() -> Task<bool> { co_return true; }});
  session->guest = std::move(guest);
  co_return session;
}

Task<Workload::SessionResult> Workload::migrate_guest(const Client& client,
                                                      std::shared_ptr<Guest> guest) {
  Random& random = simulator_.get_random();
  const uint64_t move_count = ++guest->move_count;
  const VolumeRecord record = EVAC_CO_TRY(co_await query_record(client));
  const SessionToken token = make_successor_token(record, guest->token);
  const std::shared_ptr<Session> session =
      EVAC_CO_TRY(co_await open_session(client, guest->cache, {.token = token}));
  if (random.draw_bool(0.5)) co_await scan_volume(*session);
  if (random.draw_bool(0.3)) {
    client.volume.writer_index = guest->client_index;
    if (random.draw_bool(0.5)) co_await session->handle->close();
    co_return make_cancelled_move_error();
  }
  ++guest->pause_count;
  const ScopeExit resume_guest([&] { --guest->pause_count; });
  while (guest->active_write_count > 0) co_await sleep_for(10ms);
  if (guest->move_count != move_count) co_return make_cancelled_move_error();
  guest->flush_request_count = move_count;
  const TimePoint deadline = get_now() + kSessionRequestTimeout;
  while (guest->flushed_move_count < move_count && get_now() < deadline) co_await sleep_for(10ms);
  if (guest->move_count != move_count) co_return make_cancelled_move_error();
  if (guest->flushed_move_count != move_count) {
    client.volume.writer_index = guest->client_index;
    co_return make_cancelled_move_error();
  }
  guest->token = token;
  guest->host = client.host;
  guest->client_index = client.index;
  guest->cache.connection_number = session->connection.number;
  session->guest = guest;
  co_return session;
}

Task<void> Workload::flush_migration_source(Session& session) {
  if (!session.guest || session.is_closed || session.is_replaced()) co_return;
  Guest& guest = *session.guest;
  const uint64_t move_count = std::exchange(guest.flush_request_count, 0);
  if (move_count != 0 && co_await session.handle->fence_failed_writes())
    guest.flushed_move_count = std::max(guest.flushed_move_count, move_count);
}

}  // namespace evac::simulation
