#pragma once

#include <gtest/gtest.h>

#include <array>
#include <functional>
#include <map>

#include "etcd/client/etcd_store.h"
#include "etcd/client/gateway_json.h"
#include "etcd/launcher/etcd_member.h"
#include "net/tcp.h"
#include "support/temporary_directory.h"
#include "unit/net/test_support.h"

namespace evac {

/// Real etcd members on loopback, each started through run_etcd_member in a child process.
class EtcdClusterTest : public testing::Test {
 protected:
  static constexpr size_t kMemberCount = 3;

  explicit EtcdClusterTest(size_t member_count = kMemberCount);
  ~EtcdClusterTest() override;

  /// Extends the configuration of the members that start afterwards.
  void configure_members(size_t member_count);
  EtcdMemberOptions get_options(size_t index) const;
  std::filesystem::path get_data_directory(size_t index) const;
  std::string read_log(size_t index) const;

  void start_member(size_t index);
  /// Starts etcd on the member's data directory without the launcher's checks.
  void start_unguarded_member(size_t index);
  void start_cluster();
  void signal_member(size_t index, int signal_number) const;
  void kill_member(size_t index);
  void kill_cluster();
  bool has_exited(size_t index);

  /// Copies the data directory of a stopped or paused member.
  void save_data(size_t index) const;
  void restore_data(size_t index) const;

  Result<Json> call_member(size_t index, const HttpRequest& request);
  /// Waits until all configured members are voters and serve linearizable reads.
  void wait_until_complete();
  size_t find_leader();

  Result<Revision> put_value(std::string key, std::string value);
  /// Retries until the store answers.
  std::map<std::string, std::string> load_values();
  /// Fails the test if `predicate` does not hold within a minute.
  void wait_until(const std::function<bool()>& predicate);

  TemporaryDirectory directory;
  EventLoop loop;
  TcpNetwork tcp;
  Network* network = &tcp;
  /// The fields that all members share.
  EtcdMemberOptions common_options;
  std::unique_ptr<MapStore> store;

 private:
  void fork_member(size_t index, const std::function<Error()>& run_member);

  std::vector<pid_t> pids_;
};

}  // namespace evac
