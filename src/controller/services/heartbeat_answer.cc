#include "controller/services/heartbeat_answer.h"

#include <algorithm>

namespace evac {

HeartbeatRequest::Response HeartbeatAnswer::complete_response() && {
  if (!response.copies) return std::move(response);
  size_t total_bytes = 0;
  for (const auto& record : volume_records) total_bytes += record->value.size();
  if (total_bytes > page_bytes) {
    // The records that change while the shard fetches the others are then in its next response.
    std::ranges::sort(volume_records, std::greater(), &RecordCopy::revision);
  }
  std::vector<RecordCopy> records;
  for (size_t byte_count = 0; const auto& record : volume_records) {
    if (byte_count < page_bytes) {
      records.push_back(*record);
    } else {
      response.copies->omitted_records.push_back({record->key, "", record->revision});
    }
    byte_count += record->value.size();
  }
  std::ranges::move(response.copies->records, std::back_inserter(records));
  response.copies->records = std::move(records);
  return std::move(response);
}

}  // namespace evac
