#pragma once

#include <array>

#include "controller/map/map_cache.h"
#include "protocol/monitoring_messages.h"

namespace evac {

/// Each class has its own limit of records, so that programs cannot displace operators' commands.
enum class AuditClass : uint8_t { command = 0, access = 1 };

/// By AuditClass: the changes of keys that are not known to be committed. No value is a deletion.
using AuditQueues = std::array<std::map<std::string, std::optional<std::string>>, 2>;

/// Keeps the latest audit records in the map, one in each key. Records wait in memory while the map
/// cannot change, and are also written to the process's log.
///
/// A `tenant` is the name of a certificate that must not displace the records of others. While the
/// tenants have over half of a full class, the one with the most records loses its oldest.
class AuditLog {
 public:
  /// Of each class, in the map and again in memory.
  static constexpr size_t kMaximumRecordCount = 20'000;

  /// `queues` can come from the log of an earlier `cache`.
  explicit AuditLog(MapCache& cache, size_t maximum_record_count = kMaximumRecordCount,
                    std::shared_ptr<AuditQueues> queues = std::make_shared<AuditQueues>());

  /// Appends `record` with an unknown outcome, until `end_command` replaces it.
  void begin_command(AuditRecord record, std::string_view tenant = {});
  void end_command(AuditClass audit_class, AuditRecord record, std::string_view tenant = {});
  /// Repetitions within a minute are dropped, except those of a successful command.
  void append_record(AuditClass audit_class, AuditRecord record, std::string_view tenant = {});
  /// Waits until the commands appended so far are in the map, unless a commit fails.
  Task<void> wait_for_commands();
  /// Oldest first. The retries of a request appear once, with the outcome of the last one, or
  /// as a success if one has succeeded. A repetition by another invocation is no retry, nor is one
  /// without an invocation id after another successful command.
  std::vector<AuditRecord> list_records() const;

 private:
  auto& get_queue(AuditClass audit_class) const {
    return queues_->at(std::to_underlying(audit_class));
  }
  /// False if the queue has no room for another record with `key`.
  bool admit_record(AuditClass audit_class, const std::string& key);
  void enqueue_record(AuditClass audit_class, const std::string& key, const AuditRecord& record);
  Task<void> commit_records();
  /// Returns the next records to store, and the deletions of those that they displace.
  std::vector<KeyValue> list_changes(AuditClass audit_class, const MapState& state) const;

  MapCache& cache_;
  size_t maximum_record_count_;
  std::shared_ptr<AuditQueues> queues_;
  /// By class and tenant: the records that were queued since the queue has been half full.
  std::array<std::map<std::string, size_t, std::less<>>, 2> late_record_counts_;
  bool is_failing_ = false;
  Signal appended_;
  Signal commit_ended_;
  TaskScope committer_;
};

}  // namespace evac
