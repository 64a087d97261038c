#pragma once

#include "controller/controller.h"
#include "net/rpc/rpc_server.h"
#include "protocol/ownership_messages.h"

namespace evac {

/// Returns the name of `client`, for which `peer` acts, as this controller sees it.
std::string resolve_client_name(const RpcPeer& peer, const ClientIdentity& client = {});

/// Names the clients of volumes. The controllers can see one host under several addresses.
class ClientNames {
 public:
  explicit ClientNames(const ControllerOptions& options);

  const std::string& get_controller_name() const { return controller_name_; }
  /// The address of `peer`. A loopback address identifies no host, so this controller's name
  /// replaces it, unless the controller listens only on loopback.
  std::string resolve_sender_host(const RpcPeer& peer) const;
  /// Returns the names of `client` at the controllers that have answered it, this one first, and
  /// those of its source addresses.
  std::vector<HostAddress> list_addresses(const RpcPeer& peer, const ClientIdentity& client,
                                          const SenderHosts& hosts) const;
  /// Returns the name under which `client` owns `volume`. Of its names at all controllers, that is
  /// the one that `volume` records as fenced, or else as an owner, or else the most frequent one.
  std::string resolve_owner_name(const VolumeRecord& volume, const RpcPeer& peer,
                                 const ClientIdentity& client, const SenderHosts& hosts) const;

 private:
  std::string controller_name_;
  /// Empty if the controller listens only on loopback.
  std::string local_host_;
};

}  // namespace evac
