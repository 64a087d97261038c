#include "keys/key_ring.h"

#include <gtest/gtest.h>

#include "keys/cipher.h"
#include "support/memory_state_directory.h"
#include "support/virtual_runtime.h"

namespace evac::key_ring_test {
namespace {

constexpr Uuid kClusterId{1, 2};

class KeyRingTest : public testing::Test {
 protected:
  KeyRingTest() { runtime_.run(ring_.create_key(kClusterId, 0)); }

  /// Exchanges the keys of `ring_` with a new ring of another process.
  void exchange_keys(const KeyRing::Holder& holder, MemoryStateDirectory directory = {}) {
    KeyRing other(&directory, holder);
    runtime_.run(other.merge_keys(ring_.list_keys({{kClusterId}})));
    runtime_.run(ring_.merge_keys(other.list_keys({{kClusterId}})));
  }

  VirtualRuntime runtime_;
  MemoryStateDirectory directory_;
  KeyRing ring_{&directory_, {&KeyDescription::controllers, "first"}};
};

TEST_F(KeyRingTest, UsesAKeyOnlyOnceThreeProcessesOfOneRoleHaveStoredIt) {
  MemoryStateDirectory read_only;
  read_only.is_read_only = true;
  exchange_keys({&KeyDescription::controllers, "second"});
  exchange_keys({&KeyDescription::controllers, "second"});
  exchange_keys({&KeyDescription::servers, "third"});
  exchange_keys({&KeyDescription::controllers, "third"}, read_only);
  EXPECT_FALSE(ring_.find_current_key(kClusterId));
  exchange_keys({&KeyDescription::controllers, "third"});
  EXPECT_TRUE(ring_.find_current_key(kClusterId));
  EXPECT_FALSE(ring_.find_current_key({3, 4}));
}

TEST_F(KeyRingTest, KeepsItsKeyAcrossARestart) {
  KeyRing restarted(&directory_, {&KeyDescription::controllers, "first"});
  runtime_.run(restarted.create_key(kClusterId, 0));
  EXPECT_EQ(encode_value(restarted.list_keys({{kClusterId}})),
            encode_value(ring_.list_keys({{kClusterId}})));
}

TEST_F(KeyRingTest, NeitherUsesNorOverwritesADamagedFile) {
  directory_.files[kKeyFileName].back() ^= 1;
  const std::string damaged = directory_.files[kKeyFileName];
  KeyRing restarted(&directory_, {&KeyDescription::controllers, "first"});
  runtime_.run(restarted.merge_keys({}));
  EXPECT_TRUE(restarted.list_keys({{kClusterId}}).empty());
  runtime_.run(restarted.merge_keys(ring_.list_keys({{kClusterId}})));
  EXPECT_EQ(restarted.list_keys({{kClusterId}}).size(), 1);
  EXPECT_EQ(directory_.files[kKeyFileName], damaged);
}

TEST_F(KeyRingTest, NoBitFlipChangesTheClusterOrTheRankOfAKey) {
  const std::string intact = directory_.files[kKeyFileName];
  const KeyDescription expected = ring_.list_keys({{kClusterId}}).at(0).description;
  for (size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    std::string& file = directory_.files[kKeyFileName] = intact;
    file[bit / 8] = static_cast<char>(file[bit / 8] ^ (1 << (bit % 8)));
    KeyRing restarted(&directory_, {&KeyDescription::controllers, "first"});
    runtime_.run(restarted.merge_keys({}));
    const std::optional<ClusterKey> key = restarted.find_key(expected.id);
    if (!key) continue;
    ASSERT_EQ(key->description.cluster_id, expected.cluster_id) << "bit=" << bit;
    ASSERT_EQ(key->description.generation, expected.generation) << "bit=" << bit;
    ASSERT_EQ(key->description.creation_time, expected.creation_time) << "bit=" << bit;
  }
}

TEST_F(KeyRingTest, AddsChecksumsToAFileOfFormat2) {
  const std::string expected = directory_.files[kKeyFileName];
  std::vector<ClusterKey> keys = ring_.list_keys({{kClusterId}});
  keys.at(0).description.checksum = {};
  directory_.files[kKeyFileName] = encode_value(keys);
  KeyRing restarted(&directory_, {&KeyDescription::controllers, "first"});
  runtime_.run(restarted.merge_keys({}));
  EXPECT_EQ(directory_.files[kKeyFileName], expected);
}

TEST_F(KeyRingTest, UnwrapsADiskKeyOnlyWithItsClusterKey) {
  const std::string cluster_key = runtime_.draw_secret(kClusterKeySize);
  const std::string disk_key = runtime_.draw_secret(kDiskKeySize);
  const std::string wrapped_key = wrap_key(cluster_key, disk_key);
  EXPECT_EQ(unwrap_key(cluster_key, wrapped_key), disk_key);
  EXPECT_FALSE(unwrap_key(runtime_.draw_secret(kClusterKeySize), wrapped_key));
  EXPECT_FALSE(unwrap_key(cluster_key, wrapped_key.substr(8)));
}

}  // namespace
}  // namespace evac::key_ring_test
