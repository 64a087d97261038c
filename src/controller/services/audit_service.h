#pragma once

#include "controller/controller_state.h"
#include "controller/map/audit_log.h"

namespace evac {

/// Records who has opened a volume or run a command, around all handlers of a server. It never
/// changes the response to a request, and delays only commands.
class AuditService {
 public:
  AuditService(ControllerState& controller, RpcServer& server, std::shared_ptr<AuditQueues> queues);

 private:
  Task<Result<Encoder>> record_request(AuditClass audit_class, const Frame& frame,
                                       const RpcServer::Peer& peer, Task<Result<Encoder>> handling);
  Task<Result<EmptyResponse>> append_audit(const AppendAuditRequest& request,
                                           const RpcServer::Peer& peer);
  Task<Result<ListAuditRequest::Response>> list_audit(const ListAuditRequest& request);
  /// `client` replaces the one that the request names.
  AuditRecord make_record(const RpcPeer& peer, uint16_t method, std::string_view body,
                          const std::optional<ClientIdentity>& client = std::nullopt) const;

  ControllerState& controller_;
  AuditLog log_;
};

}  // namespace evac
