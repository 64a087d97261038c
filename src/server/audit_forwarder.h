#pragma once

#include "net/rpc/rpc_server.h"
#include "protocol/controller_client.h"
#include "protocol/monitoring_messages.h"

namespace evac {

/// Passes the operators' commands that a shard handles on to the controllers' audit log.
class AuditForwarder {
 public:
  AuditForwarder(ControllerClient& controllers, RpcServer& server);

 private:
  Task<Result<Encoder>> record_request(const Frame& frame, const RpcServer::Peer& peer,
                                       Task<Result<Encoder>> handling);
  Task<void> send_record(AppendAuditRequest request);

  ControllerClient& controllers_;
  TaskScope senders_;
};

}  // namespace evac
