#include "server/omitted_records.h"

#include "protocol/heartbeat_timing.h"

namespace evac {

bool OmittedRecordFetcher::has_record(const RecordCopy& omitted) const {
  const auto found = records_.find(omitted.key);
  return found != records_.end() && found->second.revision == omitted.revision;
}

Task<Result<bool>> OmittedRecordFetcher::complete_update(RecordUpdate& update) {
  constexpr size_t kKeysPerRequest = 4096;
  if (update.omitted_records.empty()) {
    records_ = {};
    co_return true;
  }
  std::vector<std::string> missing_keys;
  for (const RecordCopy& omitted : update.omitted_records) {
    if (!has_record(omitted)) missing_keys.push_back(omitted.key);
  }
  const TimePoint deadline = get_now() + kHeartbeatInterval;
  for (size_t index = 0; index < missing_keys.size();) {
    if (index > 0 && get_now() >= deadline) co_return false;
    const auto keys = std::span(missing_keys)
                          .subspan(index, std::min(missing_keys.size() - index, kKeysPerRequest));
    const FetchVolumeRecordsRequest request{{keys.begin(), keys.end()}};
    std::vector<RecordCopy> copies = EVAC_CO_TRY(co_await controller_.call(request));
    if (copies.empty()) co_return make_error(ErrorCode::corrupt, "the page has no volume record");
    index += copies.size();
    for (RecordCopy& copy : copies) std::swap(records_[copy.key], copy);
  }
  if (!std::ranges::all_of(update.omitted_records,
                           std::bind_front(&OmittedRecordFetcher::has_record, this))) {
    co_return false;
  }
  // The records of volumes precede the others, as in a response that omits none.
  for (RecordCopy& omitted : update.omitted_records) omitted.value = records_.at(omitted.key).value;
  std::ranges::move(update.records, std::back_inserter(update.omitted_records));
  update.records = std::exchange(update.omitted_records, {});
  co_return true;
}

}  // namespace evac
