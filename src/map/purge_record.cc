#include "map/purge_record.h"

#include <boost/icl/interval_set.hpp>

namespace evac {
namespace {

/// Holds volume ids divided by kPurgeKeyCount.
using IndexSet = boost::icl::interval_set<uint32_t>;

uint32_t get_index(VolumeId id) { return std::to_underlying(id) / kPurgeKeyCount; }

void set_purged(PurgeRecord& record, VolumeId id, bool is_purged) {
  IndexSet indices;
  for (const auto& [first, last] : std::exchange(record.purged_ids, {})) {
    indices.add(IndexSet::interval_type::closed(get_index(first), get_index(last)));
  }
  if (is_purged) {
    indices.add(get_index(id));
  } else {
    indices.subtract(get_index(id));
  }
  const auto make_id = [id](uint32_t index) {
    return VolumeId{index * kPurgeKeyCount + std::to_underlying(id) % kPurgeKeyCount};
  };
  for (const auto& range : indices) {
    record.purged_ids.push_back(
        {make_id(boost::icl::first(range)), make_id(boost::icl::last(range))});
  }
}

}  // namespace

PurgeRecord PurgeRecord::parse_value(const std::string* value) {
  return value != nullptr ? decode_record<PurgeRecord>(*value).value_or(PurgeRecord())
                          : PurgeRecord();
}

bool PurgeRecord::has_id(VolumeId id) const {
  return std::ranges::any_of(
      purged_ids, [id](const IdRange& range) { return range.first <= id && id <= range.last; });
}

void PurgeRecord::add_volume(const VolumeRecord& volume) {
  creation_id_high = volume.creation_id.high;
  creation_id_low = volume.creation_id.low;
  set_purged(*this, volume.id, true);
}

void PurgeRecord::remove_volume(const VolumeRecord& volume) {
  if (get_creation_id() == volume.creation_id) creation_id_high = creation_id_low = 0;
  if (has_id(volume.id)) set_purged(*this, volume.id, false);
}

KeyValue encode_purge(const MapState& state, const VolumeRecord& volume) {
  const std::string key = make_purge_key(volume.id);
  PurgeRecord record = PurgeRecord::parse_value(state.find_stored_value(key));
  // A reconciliation can have overruled an earlier purge.
  for (const auto& [id, other] : state.get_volumes()) {
    if (record.has_id(id) && make_purge_key(id) == key) record.remove_volume(other);
  }
  record.add_volume(volume);
  return encode_record(key, record);
}

}  // namespace evac
