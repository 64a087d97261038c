#include "controller/fleet/process_monitor.h"

#include "controller/map/leader_activity.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr Duration kTickInterval = kProcessReportInterval / 4;
constexpr Duration kRefreshTimeout = 200ms;
constexpr size_t kMaximumGatewayCount = 10'000;

/// The value of such a key is the host from which the gateway first reported.
std::string make_gateway_key(std::string_view name = "") {
  return fmt::format("{}gateways/{}", kMonitoringPrefix, name);
}

}  // namespace

Task<void> ProcessMonitor::run() {
  TaskScope tasks;
  tasks.spawn(poll_members());
  tasks.spawn(register_gateways());
  while (true) {
    co_await sleep_for(kTickInterval);
    time_ += kTickInterval;
    std::erase_if(servers_,
                  [&](const auto& server) { return time_ - server.second.time > kOutageTimeout; });
    const Revision activity = get_leader_activity(cache_.get_state());
    if (std::exchange(leader_activity_, activity) != activity) leader_activity_time_ = time_;
  }
}

void ProcessMonitor::record_report(const RpcPeer& peer, const ReportProcessRequest& report) {
  if (!report.is_gateway) {
    servers_[peer.connection_number] = {time_, report.controllers, report.name};
  } else if (gateways_.size() < kMaximumGatewayCount || gateways_.contains(report.name)) {
    gateways_[report.name] = {time_, peer.host};
  }
}

Duration ProcessMonitor::get_leader_silence() const {
  const bool is_active = get_leader_activity(cache_.get_state()) != leader_activity_;
  return is_active ? Duration(0) : time_ - leader_activity_time_;
}

Task<void> ProcessMonitor::poll_members() {
  for (;; co_await sleep_for(kProcessReportInterval)) {
    record_members(co_await cache_.probe_members(), true);
  }
}

Task<void> ProcessMonitor::refresh_members() {
  const auto is_healthy = [](const Member& member) { return member.state.is_healthy(); };
  if (std::ranges::all_of(members_, is_healthy)) co_return;
  record_members(co_await cache_.probe_members(kRefreshTimeout), false);
}

void ProcessMonitor::record_members(std::vector<StoreMember> members, bool includes_failures) {
  members_.resize(members.size());
  store_alarms_.clear();
  for (size_t index = 0; StoreMember & state : members) {
    Member& member = members_[index++];
    if (state.is_healthy()) member.answer_time = time_;
    if (state.is_healthy() || includes_failures) member.state = std::move(state);
    store_alarms_.insert(member.state.alarms.begin(), member.state.alarms.end());
  }
}

Task<void> ProcessMonitor::register_gateways() {
  for (;; co_await sleep_for(kTickInterval)) {
    Transaction transaction;
    if (!add_new_gateways(cache_.get_state(), transaction) || transaction.changes.empty()) continue;
    // A failure is retried in the next tick.
    std::ignore = co_await cache_.update(std::bind_front(&ProcessMonitor::add_new_gateways, this));
  }
}

Result<void> ProcessMonitor::add_new_gateways(const MapState& state,
                                              Transaction& transaction) const {
  for (const auto& [name, gateway] : gateways_) {
    // A gateway that is not silent cannot be forgotten, so this undoes no operator's command.
    if (get_gateway_silence(name) < 2 * kProcessReportInterval &&
        state.find_stored_value(make_gateway_key(name)) == nullptr &&
        transaction.changes.size() < Transaction::kMaximumSize) {
      transaction.changes.push_back(encode_record(make_gateway_key(name), gateway.host));
    }
  }
  return {};
}

Duration ProcessMonitor::get_gateway_silence(const std::string& name) const {
  const auto gateway = gateways_.find(name);
  return gateway != gateways_.end() ? time_ - gateway->second.report_time : time_;
}

Task<Result<void>> ProcessMonitor::forget_gateway(std::string name) {
  const std::string key = make_gateway_key(name);
  EVAC_CO_TRY(
      co_await cache_.update([&](const MapState& state, Transaction& transaction) -> Result<void> {
        if (state.find_stored_value(key) == nullptr) return {};
        if (get_gateway_silence(name) < kOutageTimeout) {
          return make_error(ErrorCode::conflict,
                            "gateway '{}' has reported in the last {} s; stop it first", name,
                            kOutageTimeout / 1s);
        }
        add_guarded_change(transaction, state, {key});
        return {};
      }));
  co_return {};
}

std::vector<ControllerContact> ProcessMonitor::list_controllers() const {
  std::map<std::string_view, std::vector<const ControllerContact*>> contacts_by_address;
  for (const auto& [number, server] : servers_) {
    for (const ControllerContact& contact : server.controllers) {
      contacts_by_address[contact.address].push_back(&contact);
    }
  }
  std::vector<ControllerContact> controllers;
  for (auto& [address, contacts] : contacts_by_address) {
    std::ranges::sort(contacts, {}, &ControllerContact::outage_duration);
    ControllerContact& median = controllers.emplace_back(*contacts[(contacts.size() - 1) / 2]);
    if (median.outage_duration < kOutageTimeout) median.error.clear();
    for (const ControllerContact* contact : contacts) {
      if (median.identity.name.empty()) median.identity = contact->identity;
    }
  }
  return controllers;
}

std::set<std::string> ProcessMonitor::list_servers_without_contact(
    const std::string& controller_name) const {
  const auto may_be_contact = [&](const ControllerContact& contact) {
    // A contact has no name before its first answer.
    return contact.outage_duration < kOutageTimeout &&
           (contact.identity.name.empty() || contact.identity.name == controller_name);
  };
  std::set<std::string> names;
  for (const auto& [number, server] : servers_) {
    if (std::ranges::none_of(server.controllers, may_be_contact)) names.insert(server.name);
  }
  for (const auto& [number, server] : servers_) {
    // The report of a restarted server's former connection is kept for a while.
    if (std::ranges::any_of(server.controllers, may_be_contact)) names.erase(server.name);
  }
  return names;
}

std::vector<ProcessSummary> ProcessMonitor::list_processes() const {
  std::vector<ProcessSummary> processes;
  for (const ControllerContact& contact : list_controllers()) {
    processes.push_back({kControllerRole, contact.identity.name, contact.address, contact.error,
                         contact.outage_duration});
  }
  for (const auto& [state, answer_time] : members_) {
    processes.push_back({kEtcdMemberRole, "", state.address, state.error, time_ - answer_time});
  }
  const std::string prefix = make_gateway_key();
  for (const auto& [key, value] : cache_.get_state().list_stored_values(prefix)) {
    const std::string name = key.substr(prefix.size());
    const auto gateway = gateways_.find(name);
    const Duration silence = get_gateway_silence(name);
    processes.push_back({kGatewayRole, name,
                         gateway != gateways_.end()
                             ? gateway->second.host
                             : decode_record<std::string>(value).value_or(""),
                         silence < kOutageTimeout ? "" : "it sends no reports", silence});
  }
  return processes;
}

}  // namespace evac
