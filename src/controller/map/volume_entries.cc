#include "controller/map/volume_entries.h"

#include "controller/map/map_cache.h"

namespace evac {

Result<void> add_missing_entries(const MapState& state, const VolumeRecord& volume,
                                 Transaction& transaction,
                                 const std::function<Result<ExtentEntry>(ExtentId)>& make_entry) {
  const uint64_t extent_count =
      divide_rounding_up(volume.size_bytes, state.get_cluster()->get_extent_size());
  ExtentId extent{volume.id, state.get_extent_count(volume.id)};
  if (extent.index >= extent_count) return {};
  transaction.conditions.push_back(state.make_condition(make_volume_key(volume.id)));
  while (extent.index < extent_count && transaction.changes.size() < kPagesPerTransaction) {
    const std::string key = make_page_key(extent);
    ExtentPage page = state.find_page(extent) != nullptr ? *state.find_page(extent) : ExtentPage();
    for (; page.size() < kEntriesPerPage && extent.index < extent_count; ++extent.index) {
      page.push_back(EVAC_TRY(make_entry(extent)));
    }
    add_guarded_change(transaction, state, encode_record(key, page));
  }
  return {};
}

}  // namespace evac
