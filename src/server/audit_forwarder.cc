#include "server/audit_forwarder.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr Duration kDeliveryTimeout = 10min;

bool is_command(Method method) {
  return method == Method::add_disk || method == Method::accept_salvage ||
         method == Method::accept_block_loss || method == Method::inject_faults;
}

}  // namespace

AuditForwarder::AuditForwarder(ControllerClient& controllers, RpcServer& server)
    : controllers_(controllers) {
  server.set_interceptor(
      [this](const Frame& frame, const RpcServer::Peer& peer, Task<Result<Encoder>> handling) {
        if (!is_command(Method{frame.method})) return handling;
        return record_request(frame, peer, std::move(handling));
      });
}

Task<Result<Encoder>> AuditForwarder::record_request(const Frame& frame,
                                                     const RpcServer::Peer& peer,
                                                     Task<Result<Encoder>> handling) {
  Result<Encoder> response = co_await handling;
  // Only an operator can make the shard keep a record in memory.
  if (!response && response.error().code == ErrorCode::permission_denied) co_return response;
  senders_.spawn(send_record({{peer->identity ? peer->identity->name : "", peer->host},
                              frame.method,
                              frame.body,
                              response ? "" : response.error().message}));
  co_return response;
}

Task<void> AuditForwarder::send_record(AppendAuditRequest request) {
  const Result<EmptyResponse> result = co_await controllers_.call(request, kDeliveryTimeout);
  if (result) co_return;
  log_message(LogLevel::warning, "cannot record a command: name={} host={} method={} cause={}",
              request.client.certificate_name, request.client.host, request.method,
              result.error().message);
}

}  // namespace evac
