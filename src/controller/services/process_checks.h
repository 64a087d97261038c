#pragma once

#include "controller/fleet/process_monitor.h"
#include "protocol/admin_messages.h"

namespace evac {

/// Returns the checks that apply to etcd, the controllers and the gateways.
std::vector<HealthCheck> run_process_checks(const ProcessMonitor& monitor);

/// Returns the checks that apply to `certificates`, which may repeat.
std::vector<HealthCheck> run_certificate_checks(std::vector<CertificateSummary> certificates);

}  // namespace evac
