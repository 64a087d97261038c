#pragma once

#include <map>

#include "map/volume_record.h"

/// A list of volume records is fetched in pages of a bounded size, in the order of their ids. The
/// request has `first_volume`, which is absent if the sender expects all of them at once. The
/// response has `volumes`, and `next_volume`, which is none in the last page.
///
/// The pages can be of different revisions. Each volume that exists throughout is in exactly one.
namespace evac {

template <typename Request>
concept PagedRequest = requires(Request request, typename Request::Response response) {
  request.first_volume;
  response.next_volume;
};

/// Adds to `response` each record that `select_record(volume)` returns as an optional. The page
/// ends with the record that reaches `page_bytes`.
template <PagedRequest Request>
void fill_volume_page(const Request& request, const std::map<VolumeId, VolumeRecord>& volumes,
                      size_t page_bytes, const auto& select_record,
                      typename Request::Response& response) {
  size_t byte_count = 0;
  for (auto it = volumes.lower_bound(request.first_volume.value_or(VolumeId::none));
       it != volumes.end(); ++it) {
    if (byte_count >= page_bytes) {
      response.next_volume = it->first;
      return;
    }
    std::optional<VolumeRecord> record = select_record(it->second);
    if (!record) continue;
    if (request.first_volume) byte_count += encode_value(*record).size();
    response.volumes.push_back(*std::move(record));
  }
}

}  // namespace evac
