#include "disk/health/smartctl_json.h"

#include <algorithm>
#include <cstdlib>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "config/json_depth.h"

namespace evac {
namespace {

using Json = nlohmann::json;

/// Returns null if a key of `path` is absent.
const Json& find_value(const Json& root, std::initializer_list<const char*> path) {
  static const Json null_value;
  const Json* value = &root;
  for (const char* key : path) {
    const auto member = value->find(key);
    if (member == value->end()) return null_value;
    value = &*member;
  }
  return *value;
}

/// Throws std::invalid_argument for a malformed value, which must not be mistaken for zero.
std::optional<uint64_t> find_count(const Json& root, std::initializer_list<const char*> path) {
  const Json& value = find_value(root, path);
  if (value.is_null()) return std::nullopt;
  // NVMe counters have 128 bits, and the parser reads the larger ones as floating point.
  if (value.is_number_float() && value.get<double>() >= 0x1p64) return UINT64_MAX;
  if (!value.is_number_unsigned()) {
    throw std::invalid_argument(fmt::format("{}={:.40} is not a non-negative integer",
                                            *std::prev(path.end()), value.dump()));
  }
  return value.get<uint64_t>();
}

/// Returns the value of the first of `keys` that holds a string.
std::string find_text(const Json& object, std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    const Json& value = find_value(object, {key});
    if (value.is_string()) return value.get<std::string>();
  }
  return {};
}

void set_alarm(HealthSample& sample, DeviceAlarm alarm, bool is_raised) {
  sample.alarms = sample.alarms.value_or(0) | (is_raised ? alarm : 0);
}

/// Vendors pack other fields into `raw.value`. `raw.string` starts with the count as smartctl's
/// drive database decodes it, unless its format is hexadecimal or a ratio.
std::optional<uint64_t> read_ata_count(const Json& attribute) {
  const std::optional<uint64_t> raw_value = find_count(attribute, {"raw", "value"});
  const std::string text = find_text(find_value(attribute, {"raw"}), {"string"});
  const bool is_packed = text.contains(' ') || text.contains('/');
  if (raw_value && is_packed) return std::strtoull(text.c_str(), nullptr, 10);
  return raw_value;
}

/// Some drives use the id of a media counter for something else, such as Host_Reads_GiB. Every
/// name that smartctl's drive database has for a count of defects contains one of these words.
bool is_defect_count(const Json& attribute) {
  constexpr std::array kWords = {"Bad",     "Error", "Fail", "Pending", "Realloc", "Retired",
                                 "Retried", "UE_",   "UErr", "UNC",     "Unc"};
  const std::string name = find_text(attribute, {"name"});
  return name.empty() ||
         std::ranges::any_of(kWords, [&](const char* word) { return name.contains(word); });
}

bool is_temperature(const Json& attribute) {
  const std::string name = find_text(attribute, {"name"});
  const std::optional<uint64_t> id = find_count(attribute, {"id"});
  return name.empty() ? id == 190 || id == 194 : name.contains("Temp");
}

bool is_below_threshold(const Json& attribute) {
  return find_value(attribute, {"flags", "prefailure"}) == true &&
         find_value(attribute, {"when_failed"}) == "now";
}

const Json& find_ata_attributes(const Json& root) {
  return find_value(root, {"ata_smart_attributes", "table"});
}

void read_ata_fields(const Json& root, HealthSample& sample) {
  for (const Json& attribute : find_ata_attributes(root)) {
    for (const MediaCounter& counter : kMediaCounters) {
      if (find_count(attribute, {"id"}) == static_cast<uint64_t>(counter.ata_attribute_id) &&
          is_defect_count(attribute)) {
        sample.*counter.field = read_ata_count(attribute);
      }
    }
    if (is_below_threshold(attribute) && !is_temperature(attribute)) {
      set_alarm(sample, kSelfAssessmentFailed, true);
    }
  }
}

void read_scsi_fields(const Json& root, HealthSample& sample) {
  if (const auto count = find_count(root, {"scsi_grown_defect_list"})) {
    sample.reallocated_sectors = count;
  }
  if (const auto count = find_count(root, {"scsi_pending_defects", "count"})) {
    sample.pending_sectors = count;
  }
  for (const char* operation : {"read", "write", "verify"}) {
    if (const auto count =
            find_count(root, {"scsi_error_counter_log", operation, "total_uncorrected_errors"})) {
      sample.uncorrectable_errors = sample.uncorrectable_errors.value_or(0) + *count;
    }
  }
}

void read_nvme_fields(const Json& root, HealthSample& sample) {
  const Json& log = find_value(root, {"nvme_smart_health_information_log"});
  if (const auto count = find_count(log, {"media_errors"})) sample.uncorrectable_errors = count;
  const auto spare = find_count(log, {"available_spare"});
  const auto threshold = find_count(log, {"available_spare_threshold"});
  if (spare && spare < threshold) set_alarm(sample, kSpareExhausted, true);
  // A drive that does not report its spare capacity has zeros in both fields.
  if (spare && (spare > 0U || threshold > 0U)) {
    sample.used_spare_percent = 100 - std::min<uint64_t>(*spare, 100);
  }
  auto warning = find_count(log, {"critical_warning"});
  if (!warning) warning = find_count(root, {"smart_status", "nvme", "value"});
  if (!warning) return;
  // Bit 1 is temperature, which heavy load alone can raise.
  set_alarm(sample, kSpareExhausted, (*warning & 0x01U) != 0);
  set_alarm(sample, kReliabilityDegraded, (*warning & 0x04U) != 0);
  set_alarm(sample, kReadOnly, (*warning & 0x08U) != 0);
  set_alarm(sample, kMemoryBackupFailed, (*warning & 0x10U) != 0);
}

std::optional<uint64_t> find_used_endurance(const Json& root) {
  if (auto percent = find_count(root, {"nvme_smart_health_information_log", "percentage_used"}))
    return percent;
  if (auto percent = find_count(root, {"scsi_percentage_used_endurance_indicator"})) return percent;
  constexpr uint64_t kRisingWearAttributeId = 230;
  // The normalized value of each of these attributes falls from 100.
  constexpr std::array kNames = {"Media_Wearout_Indicator", "Percent_Lifetime_Remain",
                                 "SSD_Life_Left", "Wear_Leveling_Count"};
  for (const Json& attribute : find_ata_attributes(root)) {
    if (std::ranges::count(kNames, find_text(attribute, {"name"})) == 0) continue;
    // WD gives the first name to an attribute that rises from 0, in an undocumented unit.
    if (find_count(attribute, {"id"}) == kRisingWearAttributeId) continue;
    // A drive that keeps only the raw value has 0 here.
    const uint64_t value = find_count(attribute, {"value"}).value_or(0);
    if (value > 0 && value <= 100) return 100 - value;
  }
  return std::nullopt;
}

/// Each log starts with its latest test. An aborted test has neither passed nor failed.
std::optional<uint64_t> count_failed_self_tests(const Json& root) {
  for (const char* name : {"extended", "standard"}) {
    const Json& log = find_value(root, {"ata_smart_self_test_log", name});
    if (log.is_null()) continue;
    const uint64_t total_count = find_count(log, {"error_count_total"}).value_or(0);
    return total_count -
           std::min(total_count, find_count(log, {"error_count_outdated"}).value_or(0));
  }
  constexpr uint64_t kExtendedTest = 2;
  constexpr uint64_t kScsiForegroundExtendedTest = 6;
  constexpr uint64_t kFirstScsiFailure = 3;
  constexpr uint64_t kFirstNvmeFailure = 5;
  constexpr uint64_t kLastFailure = 7;
  std::optional<uint64_t> failure_count;
  if (root.contains("nvme_self_test_log")) failure_count = 0;
  // Returns false once the earlier tests are outdated.
  const auto count_test = [&](auto code, auto result, uint64_t first_failure) {
    failure_count =
        failure_count.value_or(0) + (result >= first_failure && result <= kLastFailure ? 1 : 0);
    return result != 0U || (code != kExtendedTest && code != kScsiForegroundExtendedTest);
  };
  for (const Json& test : find_value(root, {"nvme_self_test_log", "table"})) {
    if (!count_test(find_count(test, {"self_test_code", "value"}),
                    find_count(test, {"self_test_result", "value"}), kFirstNvmeFailure))
      break;
  }
  for (size_t index = 0;; ++index) {
    const auto test = root.find(fmt::format("scsi_self_test_{}", index));
    if (test == root.end() ||
        !count_test(find_count(*test, {"code", "value"}), find_count(*test, {"result", "value"}),
                    kFirstScsiFailure)) {
      return failure_count;
    }
  }
}

void read_farm_fields(const Json& root, HealthSample& sample) {
  const auto add_count = [](auto& sum, const Json& page, const std::string& key) {
    const std::optional<uint64_t> count = find_count(page, {key.c_str()});
    if (count) sum = sum.value_or(0) + *count;
    return count.has_value();
  };
  const Json& log = find_value(root, {"seagate_farm_log"});
  const Json& ata_errors = find_value(log, {"page_3_error_statistics"});
  const Json& sas_errors = find_value(log, {"error_statistics"});
  for (const std::string key : {"unrecoverable_read_errors", "unrecoverable_write_errors"}) {
    add_count(sample.farm_unrecoverable_errors, ata_errors, "number_of_" + key);
    add_count(sample.farm_unrecoverable_errors, sas_errors, key);
  }
  add_count(sample.farm_reallocated_sectors, ata_errors, "number_of_reallocated_sectors");
  // A SAS drive has one count for each head.
  const Json& heads = find_value(log, {"head_information"});
  for (size_t head = 0; add_count(sample.farm_reallocated_sectors, heads,
                                  fmt::format("number_of_reallocated_sectors_{}", head));) {
    ++head;
  }
}

bool has_scsi_environment_warning(const Json& root) {
  constexpr uint64_t kWarningCode = 0x0B;
  const uint64_t qualifier = find_count(root, {"smart_status", "scsi", "ascq"}).value_or(0);
  // Temperature, enclosure, expected power loss, and the limits of temperature and humidity.
  return find_count(root, {"smart_status", "scsi", "asc"}) == kWarningCode &&
         (qualifier == 0x01 || qualifier == 0x02 || qualifier == 0x08 ||
          (qualifier >= 0x0A && qualifier <= 0x11));
}

/// smartctl also reports a failed self-assessment for a fault of the drive's environment, which
/// would flag a whole enclosure or room at once.
bool has_environment_warning(const Json& root) {
  constexpr uint64_t kNvmeTemperatureWarning = 0x02;
  for (const Json& attribute : find_ata_attributes(root)) {
    if (is_below_threshold(attribute) && is_temperature(attribute)) return true;
  }
  return has_scsi_environment_warning(root) ||
         find_count(root, {"smart_status", "nvme", "value"}) == kNvmeTemperatureWarning ||
         find_count(root, {"nvme_smart_health_information_log", "critical_warning"}) ==
             kNvmeTemperatureWarning;
}

void read_self_assessment(const Json& root, HealthSample& sample) {
  const Json& passed = find_value(root, {"smart_status", "passed"});
  if (passed.is_null()) return;
  if (!passed.is_boolean()) {
    throw std::invalid_argument(fmt::format("passed={:.40} is not a boolean", passed.dump()));
  }
  // The logical volume of a RAID controller always passes, whatever the state of its drives.
  if (passed == true && !sample.has_telemetry() && find_ata_attributes(root).empty()) return;
  set_alarm(sample, kSelfAssessmentFailed, passed == false && !has_environment_warning(root));
}

SmartctlReport read_report(const Json& root) {
  SmartctlReport report;
  report.drive = find_text(root, {"serial_number"});
  if (report.drive.empty()) report.drive = find_text(find_value(root, {"device"}), {"name"});
  const Json& messages = find_value(root, {"smartctl", "messages"});
  if (!messages.empty()) report.message = find_text(messages.front(), {"string"});

  const Json& version = find_value(root, {"smartctl", "version"});
  report.supports_farm_log = version.is_array() && version >= Json::array({7, 4});

  HealthSample& sample = report.sample;
  sample.model = find_text(root, {"model_name", "scsi_model_name"});
  sample.firmware = find_text(root, {"firmware_version", "scsi_revision", "revision"});
  read_ata_fields(root, sample);
  read_scsi_fields(root, sample);
  read_nvme_fields(root, sample);
  read_farm_fields(root, sample);
  sample.failed_self_tests = count_failed_self_tests(root);
  sample.used_endurance_percent = find_used_endurance(root);
  read_self_assessment(root, sample);
  return report;
}

/// smartctl 7.1 and 7.2 print this label before the document of some SAS drives.
std::string_view remove_label(std::string_view text) {
  constexpr std::string_view kLabel = "Pending defect count:";
  const auto skip_whitespace = [&] {
    text.remove_prefix(std::min(text.size(), text.find_first_not_of(" \t\r\n")));
  };
  skip_whitespace();
  if (text.starts_with(kLabel)) text.remove_prefix(kLabel.size());
  skip_whitespace();
  return text;
}

}  // namespace

bool is_smartctl_json(std::string_view text) { return remove_label(text).starts_with('{'); }

Result<SmartctlReport> parse_smartctl_json(std::string_view text) {
  if (text.size() > kMaximumSmartctlBytes) {
    return make_error(ErrorCode::invalid_argument, "smartctl JSON exceeds maximum_bytes={}",
                      kMaximumSmartctlBytes);
  }
  EVAC_TRY(check_json_depth(remove_label(text)));
  try {
    const Json root = Json::parse(remove_label(text));
    if (!root.is_object()) throw std::invalid_argument("the document is not an object");
    return read_report(root);
  } catch (const std::exception& error) {
    return make_error(ErrorCode::invalid_argument, "invalid smartctl JSON: {:.300}", error.what());
  }
}

}  // namespace evac
