#include "simulation/scenario/outage_log.h"

#include <algorithm>

#include "client/volume_client.h"
#include "simulation/environment/map_database.h"

namespace evac::simulation {
namespace {

bool is_client_host(const std::string& host) { return host.starts_with("client"); }

bool is_service_host(const std::string& host) {
  return host.starts_with("controller") || host == MapDatabase::kHost;
}

}  // namespace

void OutageLog::record_host_fault(const std::string& host, Duration duration) {
  if (!is_client_host(host) && !is_service_host(host)) return;
  Duration& end_time = is_client_host(host) ? client_end_times_[host] : service_end_time_;
  end_time = std::max(end_time, simulator_.get_elapsed() + duration);
}

void OutageLog::record_link_fault(const std::string& source, const std::string& destination,
                                  Duration duration) {
  if (is_service_host(destination)) {
    record_host_fault(source, duration);
  } else if (is_service_host(source)) {
    record_host_fault(destination, duration);
  }
}

bool OutageLog::can_explain_timeout(const std::string& client_host, Duration start) const {
  if (simulator_.get_elapsed() - start < ClientSessionTimeouts().cached_writable_open) return false;
  const auto client = client_end_times_.find(client_host);
  return service_end_time_ >= start ||
         (client != client_end_times_.end() && client->second >= start);
}

}  // namespace evac::simulation
