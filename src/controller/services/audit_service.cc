#include "controller/services/audit_service.h"

#include "controller/services/audit_description.h"
#include "controller/services/session_table.h"
#include "protocol/access.h"
#include "protocol/invocation_id.h"

namespace evac {
namespace {

/// Returns the `tenant` of AuditLog. A gateway sends the requests of its clients, whose roles it
/// does not name.
std::string get_tenant_name(const RpcPeer& peer, const AuditRecord& record) {
  if (!peer.identity || peer.identity->role == kOperatorRole ||
      peer.identity->role == kStorageRole || peer.identity->role == kControllerRole) {
    return "";
  }
  return record.client.substr(0, record.client.rfind('@'));
}

}  // namespace

AuditService::AuditService(ControllerState& controller, RpcServer& server,
                           std::shared_ptr<AuditQueues> queues)
    : controller_(controller),
      log_(controller.cache, AuditLog::kMaximumRecordCount, std::move(queues)) {
  server.add_method(*this, &AuditService::append_audit);
  server.add_method(*this, &AuditService::list_audit);
  server.set_interceptor(
      [this](const Frame& frame, const RpcServer::Peer& peer, Task<Result<Encoder>> handling) {
        const std::optional<AuditClass> audit_class = classify_method(Method{frame.method});
        if (!audit_class) return handling;
        return record_request(*audit_class, frame, peer, std::move(handling));
      });
}

AuditRecord AuditService::make_record(const RpcPeer& peer, uint16_t method, std::string_view body,
                                      const std::optional<ClientIdentity>& client) const {
  const uint64_t invocation_id = take_invocation_id(body);
  RequestDescription description = describe_request(controller_.get_map(), Method{method}, body);
  AuditRecord record{.time = get_wall_time(),
                     .client = resolve_client_name(peer, client.value_or(description.client)),
                     .via = resolve_client_name(peer),
                     .action = std::move(description.action),
                     .volume = std::move(description.volume),
                     .details = std::move(description.details),
                     .request_hash = std::hash<std::string_view>()(body) + method,
                     .invocation_id = invocation_id};
  if (record.via == record.client) record.via.clear();
  return record;
}

Task<Result<Encoder>> AuditService::record_request(AuditClass audit_class, const Frame& frame,
                                                   const RpcServer::Peer& peer,
                                                   Task<Result<Encoder>> handling) {
  AuditRecord record = make_record(*peer, frame.method, frame.body);
  const std::string tenant = get_tenant_name(*peer, record);
  // Only the holds that each pull of a mirror moves have no invocation.
  if (Method{frame.method} == Method::hold_snapshots && record.invocation_id != 0) {
    audit_class = AuditClass::command;
  }
  const bool is_command =
      audit_class == AuditClass::command && check_method_access(*peer, frame.method);
  if (is_command) {
    log_.begin_command(record, tenant);
    co_await log_.wait_for_commands();
  }
  Result<Encoder> response = co_await handling;
  if (!response) {
    const ErrorCode code = response.error().code;
    // The client repeats such a request, and recording it would add to the overload.
    if (audit_class == AuditClass::access && is_transient(code)) co_return response;
    if (code == ErrorCode::permission_denied) audit_class = AuditClass::access;
    record.error = response.error().message;
  } else if (Method{frame.method} == Method::claim_volume) {
    const OwnershipDecision decision =
        decode_value<SessionResponse>(response->body + response->tagged_fields).value().decision;
    // The session repeats such a claim after a new activation.
    if (decision.outcome == SessionOutcome::superseded) co_return response;
    record.error = decision.refusal;
  }
  if (is_command) {
    log_.end_command(audit_class, std::move(record), tenant);
    co_await log_.wait_for_commands();
  } else {
    log_.append_record(audit_class, std::move(record), tenant);
  }
  co_return response;
}

Task<Result<EmptyResponse>> AuditService::append_audit(const AppendAuditRequest& request,
                                                       const RpcServer::Peer& peer) {
  AuditRecord record = make_record(*peer, request.method, request.body, request.client);
  record.error = request.error;
  const std::string tenant = get_tenant_name(*peer, record);
  const bool is_open = Method{request.method} == Method::open_volume;
  log_.append_record(is_open ? AuditClass::access : AuditClass::command, std::move(record), tenant);
  co_return EmptyResponse{};
}

Task<Result<ListAuditRequest::Response>> AuditService::list_audit(
    const ListAuditRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  co_return log_.list_records();
}

}  // namespace evac
