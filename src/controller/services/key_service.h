#pragma once

#include "controller/controller_state.h"
#include "controller/services/revocation_service.h"
#include "keys/key_ring.h"

namespace evac {

/// Keeps the cluster keys on this machine, and passes them between the storage servers. A key never
/// reaches a process before the revocations that its sender knows.
class KeyService {
 public:
  KeyService(ControllerState& controller, RpcServer& server, RevocationService& revocations,
             StateDirectory* directory, const std::string& name);

 private:
  Task<Result<ExchangeKeysRequest::Response>> exchange_keys(const ExchangeKeysRequest& request,
                                                            const RpcServer::Peer& peer);
  Task<Result<EmptyResponse>> record_disk_key(const RecordDiskKeyRequest& request,
                                              const RpcServer::Peer& peer);
  Task<Result<ListKeysRequest::Response>> list_keys(const ListKeysRequest& request);
  Task<Result<RotateKeyRequest::Response>> rotate_key(const RotateKeyRequest& request);

  ControllerState& controller_;
  RevocationService& revocations_;
  KeyRing keys_;
  /// The latest report of each server of the map, by name.
  std::map<std::string, KeyFileReport> server_files_;
};

}  // namespace evac
