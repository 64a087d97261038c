#pragma once

#include <memory>

#include "protocol/shard_messages.h"

namespace evac {

/// The response to a heartbeat, without the copies of volume records, which any thread can add.
struct HeartbeatAnswer {
  HeartbeatRequest::Response complete_response() && {
    if (response.copies) {
      std::vector<RecordCopy>& records = response.copies->records;
      records.insert(records.begin(), volume_records.size(), {});
      for (size_t index = 0; index < volume_records.size(); ++index) {
        records[index] = *volume_records[index];
      }
    }
    return std::move(response);
  }

  HeartbeatRequest::Response response;
  std::vector<std::shared_ptr<const RecordCopy>> volume_records;
};

}  // namespace evac
