#pragma once

#include <string>

#include "controller/web/cluster_monitor.h"
#include "controller/web/web_options.h"

namespace evac {

/// Returns the Prometheus text format, version 0.0.4. `snapshot` is null if the controller cannot
/// report the state of the cluster; then only the metrics of the controller itself are present.
std::string format_metrics(const WebOptions& options, const ClusterSnapshot* snapshot);

}  // namespace evac
