#pragma once

#include "controller/recovery/map_plan.h"

namespace evac {

/// The steps that a rebuild and a completion share.
class Planner {
 public:
  Planner(const MapEvidence& evidence, MapPlan& plan, std::vector<std::string> notes);

  ExtentEvidence::Context& get_context() { return context_; }

  uint32_t count_extents(const VolumeRecord& volume) const;

  /// Returns nothing if the volume was purged or its creation was interrupted.
  std::optional<VolumeRecord> resolve_volume(VolumeId id, const VolumeEvidence& found);

  /// Applies the changes that an earlier rebuild has missed, and returns whether the name, the
  /// trash or the fences have changed. A missed purge moves the volume to the trash, because
  /// clients can have written to it since.
  bool merge_missed_changes(VolumeRecord& volume, const VolumeEvidence& found);

  /// Makes the size and any reservation cover the volume's last written extent.
  void extend_to_data(VolumeRecord& volume, const VolumeEvidence& found);

  void rename_volume(VolumeRecord& volume, std::string_view cause);

  ExtentEntry resolve_entry(ExtentId extent, bool is_layout_unknown, const ExtentEntry* previous);

  /// Adds the disks from index `first_index` on, and the notes.
  void add_records(size_t first_index);

 private:
  /// Returns the revision of a record of the volume's purge, or Revision::none.
  Revision find_purge(const VolumeRecord& volume) const;
  /// True if a purge of the id of `volume` can be that of another volume of a rolled-back map.
  bool may_have_reused_number(const VolumeRecord& volume, const VolumeEvidence& found) const;

  const MapEvidence& evidence_;
  MapPlan& plan_;
  std::vector<std::string> notes_;
  std::vector<DiskId> source_ids_;
  std::set<VolumeId> diverged_volumes_;
  /// Of the latest rebuild that the disks record.
  Revision recorded_base_ = Revision::none;
  ExtentEvidence::Context context_{plan_.table};
};

}  // namespace evac
