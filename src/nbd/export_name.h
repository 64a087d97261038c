#pragma once

#include <optional>
#include <string>

#include "map/session_state.h"

namespace evac::nbd {

/// Has the form `NAME[@UUID[.LIMIT[.ID[.PREDECESSOR...]]]][:read-only]`.
struct ExportName {
  /// `VOLUME` or `VOLUME/SNAPSHOT`.
  std::string volume_name;
  /// With it, a client that reconnects reaches the same volume or none; see compute_volume_uuid.
  std::optional<Uuid> volume_uuid;
  bool is_read_only = false;
  /// Needs `volume_uuid`. An absent ID equals LIMIT.
  SessionToken token;
};

std::optional<Uuid> parse_uuid(std::string_view text);
/// A malformed suffix stays a part of `volume_name`, which no volume then has.
ExportName parse_export_name(std::string_view text);
std::string format_export_name(const ExportName& name);

}  // namespace evac::nbd
