#pragma once

#include "controller/map/audit_log.h"

namespace evac {

/// Returns nothing for a method that the audit log omits. An operator's method is a command unless
/// it is known to change nothing.
std::optional<AuditClass> classify_method(Method method);

struct RequestDescription {
  std::string action;
  std::string volume;
  std::string details;
  /// The client for which the sender claims to act.
  ClientIdentity client;
};

/// `body` is the encoded request, and may be malformed. `state` is from before the request.
RequestDescription describe_request(const MapState& state, Method method, std::string_view body);

}  // namespace evac
