#include "map/command_lineage.h"

#include "map/map_keys.h"

namespace evac {
namespace {

void set_drain_cause(DiskRecord& record, DrainCause cause) {
  record.drain_cause = cause;
  if (!record.is_flagged()) record.is_drain_recorded = record.is_refilled = false;
}

/// True if the lower score of `copy` has cancelled the drain that the score of `record` causes.
bool is_drain_withdrawn(const DiskRecord& record, const DiskRecord& copy) {
  return record.drain_cause == DrainCause::risk_score && !record.health.is_flagged &&
         !record.is_lost() && !copy.is_flagged() && copy.external_risk < record.external_risk;
}

}  // namespace

bool merge_missed_commands(DiskRecord& record, const DiskRecord& copy) {
  if (record.uuid == Uuid() || copy.uuid != record.uuid) return false;
  const bool has_later_score = copy.score_revision > record.score_revision;
  if (has_later_score) {
    if (is_drain_withdrawn(record, copy)) set_drain_cause(record, DrainCause::none);
    record.score_revision = copy.score_revision;
    record.external_risk = copy.external_risk;
    record.acknowledged_external_risk = copy.acknowledged_external_risk;
  }
  if (copy.drain_revision <= record.drain_revision) return has_later_score;
  record.drain_revision = copy.drain_revision;
  if (record.presence == DiskPresence::removed) return true;
  record.health.acknowledgement = copy.health.acknowledgement;
  if (record.score_revision == copy.score_revision) {
    record.acknowledged_external_risk = copy.acknowledged_external_risk;
  }
  set_drain_cause(record, copy.presence == DiskPresence::removed ? DrainCause::operator_order
                                                                 : copy.drain_cause);
  return true;
}

bool merge_missed_commands(Settings& settings, const Settings& copy) {
  bool has_missed_command = false;
  boost::pfr::for_each_field(settings, [&](auto& field, auto index) {
    constexpr size_t kIndex = decltype(index)::value;
    if constexpr (kIndex < Settings::kPositionalFieldCount) {
      if (copy.command_revisions[kIndex] <= settings.command_revisions[kIndex]) return;
      settings.command_revisions[kIndex] = copy.command_revisions[kIndex];
      field = boost::pfr::get<kIndex>(copy);
      has_missed_command = true;
    }
  });
  return has_missed_command;
}

bool has_missed_commands(const RecordCopy& copy, const std::string& stored_value) {
  if (copy.key == kSettingsKey) {
    Result<Settings> settings = decode_record<Settings>(copy.value);
    const Result<Settings> stored = decode_record<Settings>(stored_value);
    return settings && stored && merge_missed_commands(*settings, *stored);
  }
  if (!copy.key.starts_with(kDiskPrefix)) return false;
  Result<DiskCopy> disk = decode_record<DiskCopy>(copy.value);
  const Result<DiskCopy> stored = decode_record<DiskCopy>(stored_value);
  return disk && stored && merge_missed_commands(disk->record, stored->record);
}

}  // namespace evac
