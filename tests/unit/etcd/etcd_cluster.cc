#include "etcd_cluster.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/log.h"
#include "etcd/launcher/etcd_command.h"

namespace evac {
namespace {

[[maybe_unused]] bool has_worker_thread() {
  return std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/task"),
                             [](const auto& task) {
                               std::string name;
                               std::ifstream(task.path() / "comm") >> name;
                               return name == "evac-worker";
                             });
}

}  // namespace

EtcdClusterTest::EtcdClusterTest(size_t member_count) { configure_members(member_count); }

void EtcdClusterTest::configure_members(size_t member_count) {
  pids_.resize(member_count);
  for (size_t index = common_options.members.size(); index < member_count; ++index) {
    common_options.members.push_back(
        {fmt::format("etcd-{}", index), find_free_address(), find_free_address()});
  }
}

EtcdClusterTest::~EtcdClusterTest() {
  kill_cluster();
  for (size_t index = 0; HasFailure() && index < pids_.size(); ++index) {
    const std::string log = read_log(index);
    fmt::print("etcd-{}:\n{}\n", index, log.substr(log.size() - std::min(log.size(), kKiB)));
  }
}

EtcdMemberOptions EtcdClusterTest::get_options(size_t index) const {
  EtcdMemberOptions options = common_options;
  options.name = options.members[index].name;
  options.data_directory = get_data_directory(index);
  return options;
}

std::filesystem::path EtcdClusterTest::get_data_directory(size_t index) const {
  return directory.get_path() / common_options.members[index].name;
}

std::string EtcdClusterTest::read_log(size_t index) const {
  std::ostringstream text;
  text << std::ifstream(get_data_directory(index).concat(".log")).rdbuf();
  return text.str();
}

void EtcdClusterTest::fork_member(size_t index, const std::function<Error()>& run_member) {
  ASSERT_EQ(pids_[index], 0);
#if __has_feature(thread_sanitizer)
  // ThreadSanitizer does not support the child of a process with several threads.
  wait_until([] { return !has_worker_thread(); });
#endif
  pids_[index] = ::fork();
  if (pids_[index] != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  const std::filesystem::path log_path = get_data_directory(index).concat(".log");
  const int log = ::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  ::dup2(log, STDOUT_FILENO);
  ::dup2(log, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  configure_log("launcher", LogLevel::info);
  log_message(LogLevel::error, "{}", run_member().message);
  ::_exit(1);
}

void EtcdClusterTest::start_member(size_t index) {
  fork_member(index, [&] { return run_etcd_member(get_options(index)); });
}

void EtcdClusterTest::start_unguarded_member(size_t index) {
  fork_member(index, [&] {
    const Result<EtcdMemberOptions> options = normalize_options(get_options(index));
    return options ? execute_etcd(*options, {}) : options.error();
  });
}

void EtcdClusterTest::start_cluster() {
  std::vector<std::string> addresses;
  for (size_t index = 0; index < pids_.size(); ++index) {
    start_member(index);
    addresses.push_back(common_options.members[index].client_address);
  }
  store = create_etcd_store(*network, addresses);
  wait_until_complete();
}

void EtcdClusterTest::signal_member(size_t index, int signal_number) const {
  if (pids_[index] > 0) ::kill(pids_[index], signal_number);
}

void EtcdClusterTest::kill_member(size_t index) {
  signal_member(index, SIGKILL);
  if (pids_[index] > 0) ::waitpid(std::exchange(pids_[index], 0), nullptr, 0);
}

void EtcdClusterTest::kill_cluster() {
  for (size_t index = 0; index < pids_.size(); ++index) signal_member(index, SIGKILL);
  for (size_t index = 0; index < pids_.size(); ++index) kill_member(index);
}

bool EtcdClusterTest::has_exited(size_t index) {
  if (pids_[index] > 0 && ::waitpid(pids_[index], nullptr, WNOHANG) > 0) pids_[index] = 0;
  return pids_[index] == 0;
}

void EtcdClusterTest::save_data(size_t index) const {
  std::filesystem::copy(get_data_directory(index), get_data_directory(index).concat(".saved"),
                        std::filesystem::copy_options::recursive);
}

void EtcdClusterTest::restore_data(size_t index) const {
  std::filesystem::remove_all(get_data_directory(index));
  std::filesystem::rename(get_data_directory(index).concat(".saved"), get_data_directory(index));
}

Result<Json> EtcdClusterTest::call_member(size_t index, const HttpRequest& request) {
  HttpClient client(*network, common_options.members[index].client_address);
  return loop.run(run_with_timeout(2s, call_gateway(client, request)));
}

void EtcdClusterTest::wait_until_complete() {
  for (size_t index = 0; index < pids_.size(); ++index) {
    wait_until(
        [&] { return call_member(index, {"/v3/kv/range", R"({"key":"AA=="})"}).has_value(); });
  }
}

size_t EtcdClusterTest::find_leader() {
  size_t index = 0;
  wait_until([&] {
    index = (index + 1) % pids_.size();
    const Result<Json> status = call_member(index, {"/v3/maintenance/status", "{}"});
    return status &&
           get_integer(*status, "leader") == get_integer(get_field(*status, "header"), "member_id");
  });
  return index;
}

Result<Revision> EtcdClusterTest::put_value(std::string key, std::string value) {
  return loop.run(store->commit({.changes = {{std::move(key), std::move(value)}}}));
}

std::map<std::string, std::string> EtcdClusterTest::load_values() {
  std::map<std::string, std::string> values;
  wait_until([&] {
    values.clear();
    const auto add_value = [&](const KeyValue& entry, Revision) {
      EXPECT_TRUE(values.emplace(entry.key, *entry.value).second);
    };
    return loop.run(store->load_snapshot(add_value)).has_value();
  });
  return values;
}

void EtcdClusterTest::wait_until(const std::function<bool()>& predicate) {
  if (!HasFailure()) ASSERT_TRUE(run_until(loop, predicate));
}

}  // namespace evac
