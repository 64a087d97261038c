#include "simulation/scenario/ownership_monitor.h"

#include <ranges>

namespace evac::simulation {
namespace {

void ban_writes(OwnershipMonitor::WriteBan& ban, Duration time, std::string cause) {
  if (time < ban.time) ban = {time, std::move(cause)};
}

Uuid get_activation_id(const VolumeRecord& volume) {
  return volume.sessions.activation ? volume.sessions.activation->id : Uuid();
}

}  // namespace

void OwnershipMonitor::observe_commit() {
  const auto get_key = [](const VolumeRecord& volume) {
    return std::tie(volume.owner, volume.fences.owners, volume.generation,
                    volume.sessions.last_claim, volume.sessions.last_writer,
                    volume.sessions.contender_generation);
  };
  for (const auto& [id, volume] : map_.get_volumes()) {
    std::vector<State>& states = states_[id];
    if (states.empty() || get_key(states.back().record) != get_key(volume) ||
        get_activation_id(states.back().record) != get_activation_id(volume)) {
      states.push_back({volume});
    }
  }
}

OwnershipMonitor::Cache& OwnershipMonitor::add_cache(VolumeId volume) {
  return caches_.emplace_back(volume, get_state_index(volume));
}

OwnershipMonitor::Connection& OwnershipMonitor::add_connection(Cache& cache, std::string host,
                                                               SessionToken token,
                                                               size_t first_state_index,
                                                               Generation generation) {
  const std::vector<State>& states = states_.at(cache.volume);
  if (!cache.last_state_index) {
    cache.last_state_index = states.size() - 1;
    cache.first_open_end = simulator_.get_elapsed();
    if (token.predecessors.empty()) cache.boot_host = host;
  }
  while (is_shared(cache.volume) &&
         states[cache.first_state_index].record.generation > generation) {
    --cache.first_state_index;
  }
  const bool is_standby = !token.predecessors.empty() &&
                          states[first_state_index].record.sessions.last_writer != token.id;
  return connections_.emplace_back(connections_.size() + 1, cache, std::move(host),
                                   std::move(token), first_state_index, states.size() - 1,
                                   is_standby);
}

void OwnershipMonitor::record_fence(VolumeId volume, Generation generation) {
  for (State& state : states_.at(volume)) {
    if (state.record.generation > generation) break;
    state.fence_time = std::min(state.fence_time, simulator_.get_elapsed());
  }
}

Duration OwnershipMonitor::get_fence_time(const Cache& cache) const {
  return states_.at(cache.volume)[cache.last_state_index.value()].fence_time;
}

bool OwnershipMonitor::can_be_refused(const Connection& connection) const {
  const Cache& cache = connection.cache;
  const std::vector<State>& states = states_.at(cache.volume);
  if (is_shared(cache.volume)) {
    return states.back().record.generation > states[cache.first_state_index].record.generation;
  }
  if (connection.first_write_end == Duration::max() && has_excluded_predecessor(connection))
    return true;
  for (size_t index = states.size(); index-- > cache.first_state_index;) {
    const VolumeRecord& volume = states[index].record;
    const SessionState& sessions = volume.sessions;
    if (std::ranges::count(volume.fences.owners, connection.host) > 0) return true;
    if (sessions.last_writer == connection.token.id ||
        std::ranges::count(connection.token.predecessors, sessions.last_writer) > 0) {
      // A claim of the cache shows that it was valid until then. A connection stays refused after
      // the cause has ended.
      const bool has_claimed = sessions.last_writer == connection.token.id &&
                               connection.first_write_end != Duration::max();
      if (sessions.writer && (has_claimed || index <= connection.first_state_index)) return false;
      continue;
    }
    // A guest that has booted on the owner's host takes the ownership along when it migrates.
    const bool has_other_owner =
        volume.has_owner() && volume.owner != connection.host && volume.owner != cache.boot_host;
    if (sessions.writer || has_other_owner) return true;
    if (index > cache.first_state_index &&
        sessions.last_claim != states[index - 1].record.sessions.last_claim) {
      return true;
    }
  }
  return false;
}

bool OwnershipMonitor::has_excluded_predecessor(const Connection& connection) const {
  const std::vector<State>& states = states_.at(connection.cache.volume);
  std::vector<TokenId> ids = connection.token.predecessors;
  ids.push_back(connection.token.id);
  for (const Connection& earlier :
       connections_ | std::views::take(connection.number - 1) | std::views::reverse) {
    if (std::ranges::count(ids, earlier.token.id) == 0) continue;
    if (earlier.first_write_end != Duration::max()) break;
    ids.insert(ids.end(), earlier.token.predecessors.begin(), earlier.token.predecessors.end());
    for (const State& state : states | std::views::drop(earlier.first_state_index)) {
      const VolumeRecord& volume = state.record;
      const bool has_other_owner = volume.has_owner() && volume.owner != earlier.host &&
                                   volume.owner != earlier.cache.boot_host &&
                                   std::ranges::count(ids, volume.sessions.last_writer) == 0;
      if (has_other_owner || std::ranges::count(volume.fences.owners, earlier.host) > 0)
        return true;
    }
  }
  return false;
}

bool OwnershipMonitor::can_be_disconnected(const Connection& connection) const {
  const std::vector<State>& states = states_.at(connection.cache.volume);
  size_t change_count = 0;
  size_t contender_count = 0;
  for (size_t index = connection.first_state_index + 1; index < states.size(); ++index) {
    if (get_activation_id(states[index].record) != get_activation_id(states[index - 1].record)) {
      ++change_count;
    }
    if (states[index].record.sessions.contender_generation !=
        states[index - 1].record.sessions.contender_generation) {
      ++contender_count;
    }
  }
  return connection.is_standby ? change_count > 0 || contender_count > 1 : change_count > 1;
}

bool OwnershipMonitor::has_fence_returned(const Connection& connection, Duration start_time) const {
  const Duration fence_time = get_fence_time(connection.cache);
  return fence_time >= start_time && fence_time != Duration::max() &&
         (is_shared(connection.cache.volume) || connection.first_write_end != Duration::max());
}

void OwnershipMonitor::check_operation(Connection& connection, BlockAddress address,
                                       const Operation& operation,
                                       const std::deque<Operation>& history) {
  Cache& cache = connection.cache;
  if (operation.is_write) check_write(connection, operation);
  if (is_shared(cache.volume) || cache.connection_number != connection.number) return;
  if (!operation.is_write && cache.ban.time == Duration::max()) {
    check_read(cache, address, operation, history);
    const SessionState& sessions = states_.at(cache.volume).back().record.sessions;
    if (cache.ban.time != Duration::max() && sessions.last_writer != TokenId::none &&
        sessions.last_writer == connection.token.id) {
      simulator_.report_failure(cache.ban.cause);
    }
  }
  cache.operations[address].push_back(operation);
}

void OwnershipMonitor::check_write(Connection& connection, const Operation& write) {
  Cache& cache = connection.cache;
  const auto report_write = [&](std::string_view cause) {
    simulator_.report_failure(fmt::format("host={} wrote volume={} although {}: {}",
                                          connection.host, cache.volume, cause,
                                          format_operation(write)));
  };
  if (get_fence_time(cache) < write.start) return report_write("it is fenced");
  if (is_shared(cache.volume)) return;
  if (std::ranges::none_of(
          states_.at(cache.volume) | std::views::drop(connection.first_state_index),
          [&](const State& state) { return state.record.owner == connection.host; })) {
    return report_write("it is not the owner");
  }
  for (const WriteBan* ban : {&cache.ban, &connection.ban}) {
    if (ban->time < write.start) return report_write(ban->cause);
  }
  connection.first_write_end = std::min(connection.first_write_end, write.end);
  ban_other_writers(connection, write);
}

void OwnershipMonitor::ban_other_writers(const Connection& writer, const Operation& write) {
  for (Connection& other : connections_) {
    if (other.cache.volume != writer.cache.volume) continue;
    if (&other.cache == &writer.cache) {
      if (other.number >= writer.number) continue;
      ban_writes(other.ban, write.end, "a later connection of its session has written");
    } else if (other.cache.first_open_end < write.start) {
      ban_writes(other.cache.ban, write.end, "another session has written");
    }
  }
}

void OwnershipMonitor::check_read(Cache& cache, BlockAddress address, const Operation& read,
                                  const std::deque<Operation>& history) {
  for (const Operation& earlier : cache.operations[address]) {
    if (earlier.end >= read.start) continue;
    const size_t end = std::min(read.range.end, earlier.range.end);
    for (size_t segment = std::max(read.range.first, earlier.range.first); segment < end;
         ++segment) {
      const auto is_cause = [&](const Operation& write) {
        return write.is_write && write.range.first <= segment && segment < write.range.end &&
               write.value[segment] == read.value[segment] && is_permitted_change(earlier, write);
      };
      if (read.value[segment] == earlier.value[segment] || std::ranges::any_of(history, is_cause)) {
        continue;
      }
      return ban_writes(
          cache.ban, read.end,
          fmt::format("extent={} block_index={} changed under its session: {} after {}",
                      address.extent, address.index, format_operation(read),
                      format_operation(earlier)));
    }
  }
}

bool OwnershipMonitor::is_permitted_change(const Operation& earlier, const Operation& write) const {
  const Connection& reader = connections_[earlier.connection_number - 1];
  const Connection& writer = connections_[write.connection_number - 1];
  return &writer.cache == &reader.cache && writer.number >= reader.number &&
         write.end >= earlier.start;
}

}  // namespace evac::simulation
