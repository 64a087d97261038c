#pragma once

#include <cstdlib>
#include <string_view>

namespace evac {

/// True if the environment variable EVAC_EXPERIMENTS contains `name`. Experiments exist to be
/// measured, some are unsafe, and all are off by default; see journal/data-path.md.
inline bool is_experiment_enabled(std::string_view name) {
  const char* names = std::getenv("EVAC_EXPERIMENTS");  // NOLINT(concurrency-mt-unsafe)
  return names != nullptr && std::string_view(names).contains(name);
}

}  // namespace evac
