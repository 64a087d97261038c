#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "map/map_keys.h"

namespace evac {
namespace {

/// `stored_hex` is the value that release 0.3 stores for `expected`, and never changes. When a
/// field becomes reserved, delete only its initializer from `expected`.
template <typename Record>
void expect_stored_record(const Record& expected, const std::string& stored_hex) {
  const Result<Record> decoded = decode_record<Record>(boost::algorithm::unhex(stored_hex));
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode_value(*decoded), encode_value(expected));
}

TEST(StoredRecordsTest, DecodesClusterRecordOfFormat3) {
  const ClusterRecord expected{.id = {1, 2},
                               .extent_blocks = 3,
                               .revision_base = Revision{4},
                               .is_recovering = true,
                               .format_version = 3,
                               .required_features = 1,
                               .recovery_cause = "cause",
                               .last_recovered_volume = VolumeId{5},
                               .interim_ids = {{6, 7}}};
  expect_stored_record(expected,
                       "020500000001020304010004010300050101000606056361757365000701050008030106"
                       "07");
}

TEST(StoredRecordsTest, DecodesSettingsOfFormat3) {
  const Settings expected{.is_evacuation_paused = true,
                          .is_rebalancing_enabled = false,
                          .latency_ratio = 2,
                          .grace_period = 3s,
                          .scrub_period = 4s,
                          .command_revisions = {Revision{5}, Revision{6}}};
  expect_stored_record(expected,
                       "02140000000100000000000000004080bcc1960b80d0acf30e0005050506000000");
}

TEST(StoredRecordsTest, DecodesDiskRecordOfFormat3) {
  const DiskRecord expected{.id = DiskId{1},
                            .uuid = {2, 3},
                            .server = "s",
                            .rack = "r",
                            .path = "p",
                            .model = "m",
                            .firmware = "f",
                            .shard_index = 4,
                            .address = "a",
                            .shard_instance = {5, 6},
                            .capacity_bytes = 7,
                            .presence = DiskPresence::offline,
                            .is_slow = true,
                            .drain_cause = DrainCause::risk_score,
                            .is_drain_recorded = true,
                            .health = {.has_current_telemetry = true, .is_flagged = true},
                            .external_risk = 0.5,
                            .acknowledged_external_risk = 0.25,
                            .incident_time = WallTime(8s),
                            .firmware_change_time = WallTime(9s),
                            .is_refilled = true,
                            .key_id = {10, 11},
                            .serial = "n",
                            .slot = "t",
                            .is_unreconciled = true,
                            .absence_balance = 12s,
                            .former_id = DiskId{13},
                            .drain_revision = Revision{14},
                            .score_revision = Revision{15}};
  expect_stored_record(expected,
                       "0268000000010203017301720170016d0166040161050607010102010000000000000000"
                       "010000000000000000000000000000000000000000000000000000000000000000000000"
                       "000000000000000000000000000000000001000001000000000000e03f000000000000d0"
                       "3f0012060180a0d9e61d0013060180b4c4c321001401010015020a0b001602016e001702"
                       "01740018010100190580f085da2c001a010d001b010e001c010f");
}

TEST(StoredRecordsTest, DecodesVolumeRecordOfFormat3) {
  // `sessions` and `preceding_claim` are the results of migrate_volume_ownership.
  const VolumeRecord expected{.id = VolumeId{1},
                              .name = "v",
                              .size_bytes = 2,
                              .is_shared = true,
                              .state = VolumeState::trashed,
                              .creation_id = {5, 6},
                              .trash_time_left = 9s,
                              .stripe_width = 10,
                              .stripe_unit_blocks = 11,
                              .reserved_bytes = 12,
                              .name_revision = Revision{13},
                              .is_layout_unknown = true,
                              .generation = Generation{4},
                              .settled_generation = Generation{7},
                              .owner = "o",
                              .owner_addresses = {{"o", {{"c", "n"}}}},
                              .sessions = {.last_claim = Generation{6}, .is_initialized = true},
                              .fences = {.owners = {"f"}, .is_unconfirmed = true},
                              .rebuilds = {.origin = {Revision{14}, Revision{15}, 16},
                                           .earlier_origins = {{Revision{28}, Revision{29}, 30}},
                                           .preceding_claim = Generation{36}}};
  expect_stored_record(expected,
                       "0209000000010176020103040506000702016f0008030101660009020170000a0107000b"
                       "0108000c0580b4c4c321000d010a000e010b000f010c0010010d001101010012030e0f10"
                       "0013011100140c01016f010163016e010201010015011200160113001701010018130114"
                       "1516170003011800040301191a00050101001902011b001a04011c1d1e001b071f202100"
                       "030122001c0123");
}

TEST(StoredRecordsTest, DecodesExtentPageOfFormat3) {
  const ExtentEntry entry{.epoch = Epoch{1},
                          .current = {DiskId{2}, DiskId{3}, DiskId{4}},
                          .next = ReplicaSet{DiskId{2}, DiskId{3}, DiskId{5}},
                          .retained = {{DiskId{2}, DiskId{3}, DiskId{6}}},
                          .evicted = {DiskId{7}},
                          .is_unconfirmed = true,
                          .fence = {{8, 9}, Revision{10}},
                          .joins = {{DiskId{5}, Epoch{11}, Revision{12}}},
                          .origins = {{Epoch{13}, {DiskId{14}}, DiskId{15}, Epoch{16}}},
                          .synchronized_members = {DiskId{17}},
                          .former_holders = {DiskId{18}},
                          .member_changes = {{19, Epoch{20}}}};
  expect_stored_record(ExtentPage{{}, entry},
                       "021600000002000000000000000102030401020305010203060107010501010106030809"
                       "0a01070701050b0002010c01080c010d010e0002010f000301100109020111010a020112"
                       "010b03011314");
}

}  // namespace
}  // namespace evac
