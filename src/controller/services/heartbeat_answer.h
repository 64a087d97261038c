#pragma once

#include <memory>

#include "protocol/shard_messages.h"

namespace evac {

/// The response to a heartbeat, without the copies of volume records, which any thread can add.
struct HeartbeatAnswer {
  HeartbeatRequest::Response complete_response() &&;

  HeartbeatRequest::Response response;
  std::vector<std::shared_ptr<const RecordCopy>> volume_records;
  /// The response has the values of `volume_records` up to this size.
  size_t page_bytes = SIZE_MAX;
};

}  // namespace evac
