#include "map/purge_record.h"

#include <boost/icl/interval_set.hpp>

#include "map/volume_id.h"

namespace evac {
namespace {

/// Holds creation numbers divided by kPurgeKeyCount.
using IndexSet = boost::icl::interval_set<uint32_t>;

uint32_t get_index(uint32_t number) { return number / kPurgeKeyCount; }

void set_purged(PurgeRecord& record, VolumeId id, bool is_purged) {
  const uint32_t number = get_creation_number(id);
  IndexSet indices;
  for (const auto& [first, last] : std::exchange(record.purged_numbers, {})) {
    indices.add(IndexSet::interval_type::closed(get_index(first), get_index(last)));
  }
  if (is_purged) {
    indices.add(get_index(number));
  } else {
    indices.subtract(get_index(number));
  }
  const auto make_number = [number](uint32_t index) {
    return index * kPurgeKeyCount + number % kPurgeKeyCount;
  };
  for (const auto& range : indices) {
    record.purged_numbers.push_back(
        {make_number(boost::icl::first(range)), make_number(boost::icl::last(range))});
  }
}

}  // namespace

PurgeRecord PurgeRecord::parse_value(const std::string* value) {
  return value != nullptr ? decode_record<PurgeRecord>(*value).value_or(PurgeRecord())
                          : PurgeRecord();
}

bool PurgeRecord::has_creation_number(VolumeId id) const {
  return std::ranges::any_of(purged_numbers,
                             [number = get_creation_number(id)](const NumberRange& range) {
                               return range.first <= number && number <= range.last;
                             });
}

void PurgeRecord::add_volume(const VolumeRecord& volume) {
  creation_id_high = volume.creation_id.high;
  creation_id_low = volume.creation_id.low;
  set_purged(*this, volume.id, true);
}

void PurgeRecord::remove_volume(const VolumeRecord& volume) {
  if (get_creation_id() == volume.creation_id) creation_id_high = creation_id_low = 0;
  if (has_creation_number(volume.id)) set_purged(*this, volume.id, false);
}

KeyValue encode_purge(const MapState& state, const VolumeRecord& volume) {
  const std::string key = make_purge_key(volume.id);
  PurgeRecord record = PurgeRecord::parse_value(state.find_stored_value(key));
  record.add_volume(volume);
  // A reconciliation can have overruled an earlier purge, or kept two volumes with one number.
  for (const auto& [id, other] : state.get_volumes()) {
    if (id != volume.id && record.has_creation_number(id) && make_purge_key(id) == key) {
      record.remove_volume(other);
    }
  }
  return encode_record(key, record);
}

}  // namespace evac
