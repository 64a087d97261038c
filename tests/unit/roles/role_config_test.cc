#include "roles/role_config.h"

#include <gmock/gmock.h>

#include "config/client_config.h"
#include "config/config_table.h"
#include "config/text_file.h"
#include "support/temporary_directory.h"

namespace evac::role_config_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kStorageKeys = R"(role = "storage"
name = "s1"
rack = 7
listen = "127.0.0.1:7100"
controllers = ["127.0.0.1:7000"]
)";

constexpr const char* kEtcdKeys = R"(role = "etcd"
name = "b"
data_directory = "/var/lib/etcd"
certificates = "b"
members = [{name = "a", client = "a:1", peer = "a:2"}, {name = "b", client = "b:1", peer = "b:2"},
)";

class ConfigTest : public testing::Test {
 protected:
  std::filesystem::path write_file(const std::string& text, std::string_view name = "role.toml") {
    EXPECT_TRUE(write_text_file(directory_ / name, text));
    return directory_ / name;
  }

  template <typename Role>
  Role load_role(const std::string& text) {
    return std::get<Role>(load_role_config(write_file(text)).value().role);
  }

  std::string get_load_error(const std::string& text) {
    const Result<RoleConfig> config = load_role_config(write_file(text));
    return config ? "no error" : config.error().message;
  }

  TemporaryDirectory directory_owner_;
  const std::filesystem::path directory_ = directory_owner_.get_path();
};

TEST_F(ConfigTest, LoadsStorageWithRealDisksByDefault) {
  const auto config = load_role<StorageConfig>(std::string(kStorageKeys) + R"(
threads = 3
advertise = "[fd00::1]:8100"
data_directory = "data"
[[disks]]
path = "/dev/sdb"
[[disks]]
path = "a.img"
size = "1GiB"
)");
  EXPECT_EQ(config.simulation_model, std::nullopt);
  const ShardOptions shard = config.get_shard_options(2);
  EXPECT_EQ(shard.rack, "7");
  EXPECT_EQ(shard.shard_index, 2);
  EXPECT_EQ(shard.shard_count, 3);
  EXPECT_EQ(shard.listen_address, "127.0.0.1:7102");
  EXPECT_EQ(shard.advertised_address, "[fd00::1]:8102");
  ASSERT_EQ(shard.disks.size(), 2);
  EXPECT_EQ(shard.disks[0].path, "/dev/sdb");
  EXPECT_EQ(shard.disks[0].size_bytes, 0);
  EXPECT_EQ(shard.disks[1].path, (directory_ / "data/a.img").string());
  EXPECT_EQ(shard.disks[1].size_bytes, kGiB);
}

TEST_F(ConfigTest, DiskOverridesPrecedeThoseOfTheServer) {
  const auto config = load_role<StorageConfig>(std::string(kStorageKeys) + R"(
data_directory = "data"
disk_kind = "hdd"
disk_queue_depth = 8
disks = [{path = "/dev/sdb"}, {path = "/dev/sdc", kind = "ssd", queue_depth = 16}]
)");
  const auto get_overrides = [&](size_t index) {
    const DiskOverrides overrides =
        config.get_device_options(config.get_shard_options(0).disks.at(index)).overrides;
    return std::pair(overrides.kind.value(), overrides.queue_depth.value());
  };
  EXPECT_EQ(get_overrides(0), std::pair(DiskKind::hdd, 8U));
  EXPECT_EQ(get_overrides(1), std::pair(DiskKind::ssd, 16U));
}

TEST_F(ConfigTest, LoadsControllerSavedOnWindows) {
  const auto config = load_role<ControllerConfig>(
      "\xef\xbb\xbfrole = 'Controller'\r\nname = 'c'\r\nlisten = '[::1]:1'\r\netcd = "
      "['e:1']\r\n\r\n"
      "extent_size = '4 mib'\r\n[initial_settings]\r\nlatency_ratio = 1.5\r\ngrace_period = '1m'");
  EXPECT_THAT(config.etcd_addresses, ElementsAre("e:1"));
  EXPECT_EQ(config.options.extent_blocks, 64);
  EXPECT_EQ(config.options.initial_settings.latency_ratio, 1.5);
  EXPECT_EQ(config.options.initial_settings.grace_period, 1min);
}

TEST_F(ConfigTest, RequiresThreeDistinctEtcdMembers) {
  const std::string keys = kEtcdKeys;
  EXPECT_EQ(load_role<EtcdMemberOptions>(keys + "{name = 'c', client = 'c:1', peer = 'c:2'}]")
                .members.back()
                .peer_address,
            "c:2");
  EXPECT_THAT(get_load_error(keys + "]"), HasSubstr(":5: key 'members': expected 3"));
  EXPECT_THAT(get_load_error(keys + "{name = 'a', client = 'c:1', peer = 'c:2'}]"),
              HasSubstr(":6: key 'name': 'a' is listed twice"));
}

TEST_F(ConfigTest, ErrorsNameTheFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"thread = 2", ":6: unknown key 'thread'; did you mean 'threads'?"},
      {"colour = 2", ":6: unknown key 'colour'; the keys of this table are advertise, "},
      {"threads = 0", ":6: key 'threads': '0' is not an integer in 1..256"},
      {"threads = [1]", ":6: key 'threads': expected a string, a number or a boolean"},
      {"threads = ", ":6: invalid TOML"},
      {"name = 'again'", ":6: invalid TOML"},
      {"advertise = 'host'", ":6: key 'advertise': address 'host' is not"},
      {"advertise = '0.0.0.0:1'", ":6: key 'advertise': other machines cannot connect"},
      {"advertise = 'a:65535'\nthreads = 2", ":6: key 'advertise': threads=2 needs ports above"},
      {"simulated_disk_model = 'tape'", ":6: key 'simulated_disk_model': 'tape' is not one of"},
      {"disks = ['/dev/sdb']", ":6: key 'disks': expected tables with the header [[disks]]"},
      {"\n[[disks]]\nsize = '1GiB'", ":7: key 'path': required"},
      {"[[disks]]\nPath = 'a'", ":7: unknown key 'Path'; did you mean 'path'?"},
      {"[[disks]]\npath = 'a'\nsize = '1GB'", ":8: key 'size': '1GB' is not a size"},
      {"[[disks]]\npath = '/a'\n[[flash]]\npath = '/./a'", ":9: key 'path': /a is listed twice"},
      {"[[disks]]\npath = '/a'\n[[disks]]\npath = '/./a'", ":9: key 'path': /a is listed twice"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_load_error(kStorageKeys + text),
                HasSubstr((directory_ / "role.toml").string() + expected));
  }
  EXPECT_THAT(get_load_error(""), HasSubstr("role.toml:1: key 'role': required"));
}

TEST_F(ConfigTest, RequiresTlsUnlessListenerIsLoopbackOrNetworkIsTrusted) {
  for (const std::string keys :
       {"role = 'storage'\nrack = 'r'\nadvertise = 'a:1'\ncontrollers = ['c:1']\n",
        "role = 'controller'\netcd = ['e:1']\n", "role = 'gateway'\ncontrollers = ['c:1']\n"}) {
    const auto get_error = [&](std::string_view host, std::string_view extra_keys) {
      return get_load_error(
          fmt::format("{}name = 'n'\nlisten = '{}:1'\n{}", keys, host, extra_keys));
    };
    for (const char* host : {"127.0.0.1", "127.8.9.10", "localhost", "[::1]"}) {
      EXPECT_EQ(get_error(host, ""), "no error");
    }
    for (const char* host : {"0.0.0.0", "[::]", "10.0.0.1", "127.example.org"}) {
      EXPECT_THAT(get_error(host, ""), HasSubstr("run `evac certificates issue "));
      EXPECT_EQ(get_error(host, "certificates = 'n'"), "no error");
      EXPECT_EQ(get_error(host, "trusted_network = true"), "no error");
    }
    EXPECT_THAT(get_error("10.0.0.1", "trusted_network = true\ncertificates = 'n'"),
                HasSubstr("contradicts"));
  }
}

TEST_F(ConfigTest, RefusesOversizedAndDeeplyNestedFiles) {
  EXPECT_THAT(get_load_error(std::string(5 * kMiB, '#')), HasSubstr("larger than the limit"));
  EXPECT_THAT(get_load_error("a = " + std::string(100'000, '[')), HasSubstr("invalid TOML"));
  std::string dotted_key = "a";
  for (size_t depth = 0; depth < 8192; ++depth) dotted_key += ".a";
  EXPECT_THAT(get_load_error(dotted_key + " = 1"), HasSubstr("key 'role'"));
  EXPECT_THAT(get_load_error(dotted_key + ".a = 1"), HasSubstr("limit of 8192 dots"));
}

TEST_F(ConfigTest, LoadsClientConfigFromFileOrDirectory) {
  const auto path =
      write_file("controllers = ['a:1', 'b:1']\ngateways = ['g:2']", kClientConfigName);
  EXPECT_THAT(load_client_config(path).value().controllers, ElementsAre("a:1", "b:1"));
  EXPECT_THAT(load_client_config(directory_).value().gateways, ElementsAre("g:2"));
  EXPECT_EQ(load_client_config(directory_ / "missing").error().code, ErrorCode::not_found);
  EXPECT_THAT(load_client_config(write_file("controllers = []")).error().message,
              HasSubstr(":1: key 'controllers': expected at least one element"));
}

TEST_F(ConfigTest, QuotedTextStaysText) {
  const std::string text = "a\"b'\\\n[x] = é";
  ConfigTable table = ConfigTable::load_file(write_file("key = " + quote_toml(text))).value();
  std::string value;
  table.read_required("key", value, parse_text);
  EXPECT_TRUE(table.finish());
  EXPECT_EQ(value, text);
}

}  // namespace
}  // namespace evac::role_config_test
