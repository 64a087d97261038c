#pragma once

#include <list>
#include <mutex>
#include <set>

#include "base/file_descriptor.h"
#include "config/state_directory.h"
#include "nbd/reset_sender.h"
#include "net/resolver.h"

namespace evac::nbd {

/// Stores the addresses of a gateway's connections, and resets them after a restart. A power loss
/// sends neither a FIN nor a reset, and a client that awaits a reply sends nothing that would cause
/// one.
class ConnectionRegistry {
 public:
  ConnectionRegistry(StateDirectory& directory, const std::string& listen_address,
                     ResetSender reset_sender)
      : directory_(directory),
        file_name_("connections-" + listen_address),
        reset_sender_(std::move(reset_sender)) {}

  /// Must complete before the gateway listens, which prevents binding its port.
  Task<void> bind_former_connections();
  /// Resets those connections and keeps the file up to date. Never completes.
  Task<void> run();

  /// Both are thread-safe. The first returns the argument of the second.
  std::string add_connection(const FileDescriptor& socket);
  void remove_connection(const std::string& line);

 private:
  struct FormerConnection {
    std::string line;
    FileDescriptor socket;
    AddressList local;
    AddressList peer;
  };

  Result<void> bind_former_connection(const std::string& line);
  Task<void> reset_former_connections();
  std::string format_connections();

  StateDirectory& directory_;
  std::string file_name_;
  /// Has no sockets once no former connection is left.
  ResetSender reset_sender_;
  std::string stored_text_;
  std::list<FormerConnection> former_connections_;
  std::mutex mutex_;
  /// "LOCAL_ADDRESS PEER_ADDRESS" of the present and the former connections.
  std::multiset<std::string> lines_;
};

}  // namespace evac::nbd
