#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "net/rpc/rpc_client.h"
#include "protocol/shard_messages.h"

namespace evac {

/// Fetches the volume records that the heartbeat responses of one controller omit for their size.
class OmittedRecordFetcher {
 public:
  explicit OmittedRecordFetcher(RpcClient& controller) : controller_(controller) {}

  /// Adds the omitted records to `update`. Returns false if one has changed since, or if the next
  /// heartbeat is due first. The call for the next update then continues with what is missing.
  Task<Result<bool>> complete_update(RecordUpdate& update);

 private:
  bool has_record(const RecordCopy& omitted) const;

  RpcClient& controller_;
  /// By key. They are kept until an update omits nothing, because each disk of a starting shard can
  /// need them.
  boost::unordered_flat_map<std::string, RecordCopy> records_;
};

}  // namespace evac
