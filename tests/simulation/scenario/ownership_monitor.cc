#include "simulation/scenario/ownership_monitor.h"

namespace evac::simulation {

void OwnershipMonitor::observe_commit() {
  for (const auto& [id, volume] : map_.get_volumes()) {
    std::vector<State>& states = states_[id];
    if (states.empty() || states.back().owner != volume.owner ||
        states.back().generation != volume.generation) {
      states.push_back({volume.owner, volume.generation, simulator_.get_elapsed()});
    }
  }
}

void OwnershipMonitor::record_open_start(Connection& connection) const {
  connection.observed_generation = states_.at(connection.volume).back().generation;
}

void OwnershipMonitor::record_open(Connection& connection, const VolumeRecord& record) const {
  connection.open_index = states_.at(connection.volume).size() - 1;
  connection.observed_generation = std::min(connection.observed_generation, record.generation);
  const auto excludes_host = [&](const VolumeRecord& volume) {
    return (volume.has_owner() && volume.owner != connection.host) ||
           std::ranges::count(volume.fenced_owners, connection.host) > 0;
  };
  const VolumeRecord* latest = map_.find_volume(connection.volume);
  connection.is_excluded = excludes_host(record) || (latest != nullptr && excludes_host(*latest));
}

void OwnershipMonitor::record_fence(VolumeId volume, Generation generation) {
  for (State& state : states_.at(volume)) {
    if (state.generation > generation) break;
    state.fence_time = std::min(state.fence_time, simulator_.get_elapsed());
  }
}

bool OwnershipMonitor::can_be_refused(const Connection& connection) const {
  const Generation latest = states_.at(connection.volume).back().generation;
  if (connection.generation != Generation::none) return latest > connection.generation;
  return connection.is_excluded || latest > connection.observed_generation;
}

bool OwnershipMonitor::has_fence_returned(const Connection& connection, bool is_shared,
                                          Duration start_time) const {
  const auto is_fenced = [&](const State& state) {
    return state.fence_time >= start_time && state.fence_time != Duration::max();
  };
  const std::vector<State>& states = states_.at(connection.volume);
  if (is_shared) return is_fenced(states[connection.open_index]);
  return connection.generation != Generation::none &&
         std::ranges::any_of(states, [&](const State& state) {
           return state.generation == connection.generation && is_fenced(state);
         });
}

void OwnershipMonitor::check_operation(Connection& connection, BlockAddress address,
                                       Operation operation, const std::deque<Operation>& history) {
  operation.end = simulator_.get_elapsed();
  operation.is_write ? check_write(connection, address, operation)
                     : check_read(connection, address, operation, history);
}

void OwnershipMonitor::check_write(Connection& connection, BlockAddress address,
                                   const Operation& write) {
  const std::vector<State>& states = states_.at(connection.volume);
  const bool is_shared = !write.attachment;
  // The latest state in which the write can have been made. An open without controllers can show
  // an earlier state than that of the map.
  std::optional<size_t> latest_index;
  for (size_t index = 0; index < (is_shared ? connection.open_index + 1 : states.size()); ++index) {
    const std::string& owner = states[index].owner;
    if (is_shared || owner == connection.host) {
      latest_index = index;
    } else if (!owner.empty() && index >= connection.open_index) {
      break;
    }
  }
  if (!latest_index || states[*latest_index].fence_time < write.start) {
    return simulator_.report_failure(
        fmt::format("host={} wrote volume={} although it is fenced or not the owner: {}",
                    connection.host, connection.volume, format_operation(write)));
  }
  const std::optional<Version> version = copies_.find_first_version(address, write.value[0]);
  if (!is_shared && version && connection.generation == Generation::none) {
    connection.generation = Generation{version->major};
    connection.owner_time = write.end;
  }
}

void OwnershipMonitor::check_read(Connection& connection, BlockAddress address,
                                  const Operation& read, const std::deque<Operation>& history) {
  std::vector<Operation>& reads = connection.reads[address];
  reads.push_back(read);
  if (!read.attachment || read.start < connection.owner_time ||
      connection.generation != states_.at(connection.volume).back().generation) {
    return;
  }
  for (const Operation& earlier : reads) {
    if (earlier.end >= read.start) continue;
    const size_t end = std::min(read.range.end, earlier.range.end);
    for (size_t segment = std::max(read.range.first, earlier.range.first); segment < end;
         ++segment) {
      const auto is_cause = [&](const Operation& write) {
        return write.is_write && write.range.first <= segment && segment < write.range.end &&
               write.value[segment] == read.value[segment] &&
               is_permitted_change(connection, address, earlier, write);
      };
      if (read.value[segment] == earlier.value[segment] || std::ranges::any_of(history, is_cause)) {
        continue;
      }
      return simulator_.report_failure(fmt::format(
          "extent={} block_index={} changed under its owner: {} after {}", address.extent,
          address.index, format_operation(read), format_operation(earlier)));
    }
  }
}

bool OwnershipMonitor::is_permitted_change(const Connection& connection, BlockAddress address,
                                           const Operation& earlier, const Operation& write) const {
  if (write.attachment->host != connection.host ||
      (write.is_successful && write.end < earlier.start)) {
    return false;
  }
  if (earlier.start < connection.owner_time) return true;
  if (const std::optional<Version> version = copies_.find_first_version(address, write.value[0])) {
    return Generation{version->major} == connection.generation;
  }
  // Zeros identify no version. A trim can have the generation if its client and its time match.
  const auto state =
      std::ranges::find(states_.at(connection.volume), connection.generation, &State::generation);
  return write.attachment->open_start == earlier.attachment->open_start &&
         write.end >= state->start_time;
}

}  // namespace evac::simulation
