#pragma once

#include "etcd/launcher/data_directory.h"
#include "etcd/launcher/etcd_member.h"

namespace evac {

/// The file that etcd compares with the peer's certificate in every handshake.
std::filesystem::path get_revocation_list_path(const EtcdMemberOptions& options);

/// Adds the installed revocations to that file, and forks a process. Each of the two ends with the
/// other. That process adds the map's revocations of controllers to the file, and then closes the
/// connections that etcd has accepted. It also kills a member whose listener has failed, and
/// defragments a full one. `options` are normalized and have TLS.
Result<void> start_revocation_process(const EtcdMemberOptions& options,
                                      const DataDirectory& directory);

}  // namespace evac
