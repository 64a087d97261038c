#pragma once

#include <optional>
#include <string>

#include "map/records.h"

namespace evac::nbd {

/// Has the form `NAME[@UUID[.LIMIT[.CACHE]]][:read-only]`.
struct ExportName {
  std::string volume_name;
  /// With it, a client that reconnects reaches the same volume or none; see compute_volume_uuid.
  std::optional<Uuid> volume_uuid;
  bool is_read_only = false;
  /// See compute_generation_limit. Needs `volume_uuid`.
  Generation generation_limit = Generation::none;
  /// Needs `generation_limit`.
  HostCacheId cache_id = HostCacheId::none;
};

std::optional<Uuid> parse_uuid(std::string_view text);
/// A malformed suffix stays a part of `volume_name`, which no volume then has.
ExportName parse_export_name(std::string_view text);
std::string format_export_name(const ExportName& name);

}  // namespace evac::nbd
