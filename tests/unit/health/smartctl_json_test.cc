#include "disk/health/smartctl_json.h"

#include <gmock/gmock.h>

namespace evac::smartctl_json_test {
namespace {

using testing::HasSubstr;

HealthSample parse_sample(std::string_view text) {
  return parse_smartctl_json(text).value().sample;
}

TEST(SmartctlJsonTest, ReadsAtaAttributesDespiteExitStatusAndPacking) {
  const SmartctlReport report = parse_smartctl_json(R"j({
    "smartctl": {"exit_status": 68}, "serial_number": "S1", "model_name": "M",
    "firmware_version": "F", "smart_status": {"passed": true},
    "ata_smart_attributes": {"table": [
      {"id": 1, "raw": {"value": 200000000, "string": "200000000"}},
      {"id": 5, "raw": {"value": 131075, "string": "3 (0 2)"}},
      {"id": 187, "raw": {"value": 70000, "string": "70000"}},
      {"id": 190, "when_failed": "now", "flags": {"prefailure": false}},
      {"id": 197, "raw": {"value": 0, "string": "0"}}]}})j")
                                    .value();
  EXPECT_EQ(report.drive, "S1");
  EXPECT_EQ(report.sample, (HealthSample{.model = "M",
                                         .firmware = "F",
                                         .reallocated_sectors = 3,
                                         .uncorrectable_errors = 70000,
                                         .pending_sectors = 0,
                                         .alarms = 0}));
}

TEST(SmartctlJsonTest, CountsFailedSelfTestsSinceTheLastPassedExtendedOne) {
  EXPECT_EQ(parse_sample("{}").failed_self_tests, std::nullopt);
  EXPECT_EQ(parse_sample(R"({"ata_smart_self_test_log": {"standard":
    {"error_count_total": 4, "error_count_outdated": 1}}})")
                .failed_self_tests,
            3U);
  EXPECT_EQ(parse_sample(R"({
    "scsi_self_test_0": {"code": {"value": 1}, "result": {"value": 0}},
    "scsi_self_test_1": {"code": {"value": 2}, "result": {"value": 1}},
    "scsi_self_test_2": {"code": {"value": 2}, "result": {"value": 7}},
    "scsi_self_test_3": {"code": {"value": 2}, "result": {"value": 0}},
    "scsi_self_test_4": {"code": {"value": 2}, "result": {"value": 7}}})")
                .failed_self_tests,
            1U);
  EXPECT_EQ(parse_sample(R"({"nvme_self_test_log": {"table": [
    {"self_test_code": {"value": 1}, "self_test_result": {"value": 3}},
    {"self_test_code": {"value": 1}, "self_test_result": {"value": 5}},
    {"self_test_code": {"value": 2}, "self_test_result": {"value": 0}},
    {"self_test_code": {"value": 2}, "self_test_result": {"value": 7}}]}})")
                .failed_self_tests,
            1U);
}

TEST(SmartctlJsonTest, ReadsFarmLogSpareCapacityAndRareAttributeNames) {
  EXPECT_EQ(parse_sample(R"({"seagate_farm_log": {"page_3_error_statistics": {
    "number_of_reallocated_sectors": 8, "number_of_unrecoverable_read_errors": 1,
    "number_of_unrecoverable_write_errors": 2}}})"),
            (HealthSample{.farm_reallocated_sectors = 8, .farm_unrecoverable_errors = 3}));
  EXPECT_EQ(parse_sample(R"({"nvme_smart_health_information_log":
    {"available_spare": 53, "available_spare_threshold": 10}})")
                .used_spare_percent,
            47U);
  EXPECT_EQ(parse_sample(R"({"nvme_smart_health_information_log":
    {"available_spare": 0, "available_spare_threshold": 0}})")
                .used_spare_percent,
            std::nullopt);
  for (const char* name : {"Offline_UErr_Media_Scan", "Offline_Scan_UNC_SectCt"}) {
    const std::string text = fmt::format(R"({{"ata_smart_attributes": {{"table": [
      {{"id": 198, "name": "{}", "raw": {{"value": 700}}}}]}}}})",
                                         name);
    EXPECT_EQ(parse_sample(text).offline_uncorrectable_sectors, 700U) << name;
  }
}

TEST(SmartctlJsonTest, ReadsFarmLogOfSasDrive) {
  EXPECT_EQ(parse_sample(R"({"seagate_farm_log": {
    "error_statistics": {"unrecoverable_read_errors": 1, "unrecoverable_write_errors": 2},
    "head_information": {"number_of_reallocated_sectors_0": 5, "number_of_reallocated_sectors_1": 0,
                         "number_of_reallocated_sectors_2": 3}}})"),
            (HealthSample{.farm_reallocated_sectors = 8, .farm_unrecoverable_errors = 3}));
}

TEST(SmartctlJsonTest, IgnoresWearIndicatorThatRises) {
  const auto parse_wear = [](int id, int value) {
    return parse_sample(fmt::format(R"({{"ata_smart_attributes": {{"table": [
      {{"id": {}, "name": "Media_Wearout_Indicator", "value": {}}}]}}}})",
                                    id, value))
        .used_endurance_percent;
  };
  EXPECT_EQ(parse_wear(233, 99), 1U);
  EXPECT_EQ(parse_wear(230, 1), std::nullopt);
}

TEST(SmartctlJsonTest, ReadsScsiCounters) {
  EXPECT_EQ(parse_sample(R"({
    "scsi_model_name": "M", "scsi_revision": "F", "scsi_grown_defect_list": 12,
    "scsi_pending_defects": {"count": 4},
    "scsi_error_counter_log": {"read": {"total_uncorrected_errors": 1},
                               "verify": {"total_uncorrected_errors": 2}}})"),
            (HealthSample{.model = "M",
                          .firmware = "F",
                          .reallocated_sectors = 12,
                          .uncorrectable_errors = 3,
                          .pending_sectors = 4}));
}

TEST(SmartctlJsonTest, ReadsUsedEnduranceOfEachProtocol) {
  const auto parse_percent = [](const std::string& text) {
    return parse_sample(text).used_endurance_percent;
  };
  EXPECT_EQ(parse_percent(R"({"nvme_smart_health_information_log":
    {"media_errors": 0, "percentage_used": 112}})"),
            112U);
  EXPECT_EQ(parse_percent(R"({"scsi_grown_defect_list": 0,
    "scsi_percentage_used_endurance_indicator": 7})"),
            7U);
  for (const auto& [value, expected] : {std::pair(91, std::optional(9UL)), {0, std::nullopt}}) {
    EXPECT_EQ(parse_percent(fmt::format(R"({{"ata_smart_attributes": {{"table": [
      {{"id": 5, "value": 50, "raw": {{"value": 0}}}},
      {{"id": 177, "name": "Wear_Leveling_Count", "value": {}, "raw": {{"value": 300}}}}]}}}})",
                                        value)),
              expected);
  }
}

TEST(SmartctlJsonTest, ReadsNvmeLog) {
  EXPECT_EQ(parse_sample(R"({"nvme_smart_health_information_log": {
    "critical_warning": 16, "media_errors": 2, "num_err_log_entries": 9000,
    "available_spare": 4, "available_spare_threshold": 10}})"),
            (HealthSample{.uncorrectable_errors = 2,
                          .alarms = kMemoryBackupFailed | kSpareExhausted,
                          .used_spare_percent = 96}));
}

TEST(SmartctlJsonTest, FailedSelfAssessmentIsAlarmUnlessCausedByTemperature) {
  for (const char* text : {R"({"smart_status": {"passed": false}})",
                           R"({"smart_status": {"passed": false, "scsi": {"asc": 93, "ascq": 1}}})",
                           R"({"ata_smart_attributes": {"table": [
                             {"id": 10, "when_failed": "now", "flags": {"prefailure": true}}]}})"}) {
    EXPECT_EQ(parse_sample(text).alarms, kSelfAssessmentFailed) << text;
  }
  for (const char* text : {R"({"smart_status": {"passed": false, "scsi": {"asc": 11, "ascq": 1}}})",
                           R"({"smart_status": {"passed": false, "nvme": {"value": 2}}})"}) {
    EXPECT_EQ(parse_sample(text).alarms, 0) << text;
  }
}

TEST(SmartctlJsonTest, ReportWithoutHealthFieldsHasNoTelemetry) {
  EXPECT_FALSE(
      parse_sample(R"({"model_name": "M", "temperature": {"current": 0}})").has_telemetry());
}

TEST(SmartctlJsonTest, ScsiWarningIsAlarmOnlyIfItConcernsTheDrive) {
  const auto parse_warning = [](int qualifier) {
    return parse_sample(
               fmt::format(
                   R"({{"smart_status": {{"passed": false, "scsi": {{"asc": 11, "ascq": {}}}}}}})",
                   qualifier))
        .alarms;
  };
  for (const int qualifier : {0x02, 0x0A, 0x0C, 0x0D}) EXPECT_EQ(parse_warning(qualifier), 0);
  for (const int qualifier : {0x03, 0x05, 0x06}) {
    EXPECT_EQ(parse_warning(qualifier), kSelfAssessmentFailed);
  }
}

TEST(SmartctlJsonTest, AtaTemperatureIsNoAlarmAndHidesNone) {
  const std::string start = R"({"smart_status": {"passed": false}, "ata_smart_attributes": {
    "table": [{"name": "Temperature_Celsius", "when_failed": "now", "flags": {"prefailure": true}})";
  const std::string spin_retries =
      R"(, {"id": 10, "when_failed": "now", "flags": {"prefailure": true}})";
  EXPECT_EQ(parse_sample(start + "]}}").alarms, 0);
  EXPECT_EQ(parse_sample(start + spin_retries + "]}}").alarms, kSelfAssessmentFailed);
}

TEST(SmartctlJsonTest, IgnoresAttributeWhoseNameIsNotADefectCount) {
  EXPECT_EQ(parse_sample(R"({"ata_smart_attributes": {"table": [
    {"id": 5, "name": "Retired_Block_Count", "raw": {"value": 3}},
    {"id": 197, "name": "Not_In_Use", "raw": {"value": 9}},
    {"id": 198, "name": "Host_Reads_GiB", "raw": {"value": 17}}]}})"),
            HealthSample{.reallocated_sectors = 3});
}

TEST(SmartctlJsonTest, CounterAbove64BitsSaturates) {
  EXPECT_EQ(parse_sample(R"({"nvme_smart_health_information_log": {
    "critical_warning": 8, "media_errors": 18446744073709551616}})"),
            (HealthSample{.uncorrectable_errors = UINT64_MAX, .alarms = kReadOnly}));
}

TEST(SmartctlJsonTest, PassedStatusWithoutCountersIsUnknown) {
  EXPECT_FALSE(parse_sample(R"({"smart_status": {"passed": true}})").has_telemetry());
}

TEST(SmartctlJsonTest, SkipsTheLabelOfOldVersions) {
  constexpr std::string_view kText = R"(  Pending defect count:{"scsi_grown_defect_list": 12})";
  EXPECT_TRUE(is_smartctl_json(kText));
  EXPECT_EQ(parse_sample(kText).reallocated_sectors, 12);
}

TEST(SmartctlJsonTest, RejectsMalformedDocuments) {
  const std::vector<std::pair<std::string, const char*>> cases = {
      {R"({"scsi_grown_defect_list": -1})", "scsi_grown_defect_list=-1"},
      {R"({"smart_status": {"passed": "no"}})", "passed=\"no\""},
      {R"({"smart_status": )", "parse error"},
      {"[]", "not an object"},
      {std::string(100000, '['), "maximum_depth"},
      {std::string(kMaximumSmartctlBytes + 1, ' '), "maximum_bytes"}};
  for (const auto& [text, expected_message] : cases) {
    const auto report = parse_smartctl_json(text);
    ASSERT_FALSE(report) << expected_message;
    EXPECT_THAT(report.error().message, HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace evac::smartctl_json_test
