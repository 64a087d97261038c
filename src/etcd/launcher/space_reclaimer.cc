#include "etcd/launcher/space_reclaimer.h"

#include <boost/json/serialize.hpp>

#include "base/log.h"
#include "etcd/client/gateway_json.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kAlarmPollInterval = 2s;
constexpr Duration kMaximumDefragmentationInterval = 30min;
constexpr Duration kMaintenanceTimeout = 4s;
/// A member answers no read while it is defragmented, so it rests this many times as long.
constexpr int kRestFactor = 10;

using MemberIds = std::vector<std::string>;

class SpaceReclaimer {
 public:
  SpaceReclaimer(Network& network, const EtcdMemberOptions& options)
      : options_(options), member_(network, options.listen_client_address) {}

  Task<void> run() {
    for (Duration delay = kAlarmPollInterval;; co_await sleep_for(delay)) {
      const Result<Json> status = co_await call_maintenance("status");
      if (!status || !is_full(*status) || (co_await list_alarms()).value_or(MemberIds()).empty()) {
        delay = kAlarmPollInterval;
        continue;
      }
      const TimePoint start_time = get_now();
      const Result<void> result = co_await defragment_member(*status);
      if (result) {
        while (!co_await disarm_alarms()) co_await sleep_for(kAlarmPollInterval);
        continue;
      }
      log_message(LogLevel::error, "cannot end the alarm NOSPACE yet: cause={}",
                  result.error().message);
      delay = std::min(std::max(2 * delay, kRestFactor * (get_now() - start_time)),
                       kMaximumDefragmentationInterval);
    }
  }

 private:
  Task<Result<Json>> call_maintenance(std::string_view operation, std::string body = "{}") {
    const HttpRequest request{fmt::format("/v3/maintenance/{}", operation), std::move(body)};
    co_return co_await run_with_timeout(kMaintenanceTimeout, call_gateway(member_, request));
  }

  bool is_full(const Json& status) const {
    return get_integer(status, "dbSize") > options_.quota_bytes / 10 * 9;
  }

  /// Returns the member ids of the NOSPACE alarms. The request passes
  /// through the log, so a member that answers it does not lag. Before etcd 3.4.38, a snapshot that
  /// arrives during a defragmentation can corrupt the database.
  Task<Result<MemberIds>> list_alarms() {
    const Json response = EVAC_CO_TRY(co_await call_maintenance("alarm", R"({"action":"GET"})"));
    MemberIds ids;
    for (const Json& alarm : get_array(response, "alarms")) {
      if (get_text(alarm, "alarm") == "NOSPACE") ids.emplace_back(get_text(alarm, "memberID"));
    }
    co_return ids;
  }

  Task<Result<void>> defragment_member(Json status) {
    // etcd crashes if its file system fills up while it copies the database.
    const uint64_t required_bytes = 2 * get_integer(status, "dbSize");
    std::error_code error;
    const uintmax_t free_bytes = std::filesystem::space(options_.data_directory, error).available;
    if (error || free_bytes < required_bytes) {
      co_return make_error(ErrorCode::no_space, "a defragmentation needs {} free bytes in path={}",
                           required_bytes, options_.data_directory.string());
    }
    log_message(LogLevel::warning, "defragmenting etcd: size_bytes={}", required_bytes / 2);
    EVAC_CO_TRY(co_await call_gateway(member_, {"/v3/maintenance/defragment", "{}"}));
    // This member is no longer full, so a failure here would end the attempts.
    Result<Json> new_status;
    while (!(new_status = co_await call_maintenance("status")))
      co_await sleep_for(kAlarmPollInterval);
    if (!is_full(*new_status)) co_return {};
    co_return make_error(ErrorCode::no_space, "the database still has size_bytes={} of {}",
                         get_integer(*new_status, "dbSize"), options_.quota_bytes);
  }

  /// Includes the alarms of former member ids, which every rejoin leaves behind.
  Task<Result<void>> disarm_alarms() {
    const MemberIds ids = EVAC_CO_TRY(co_await list_alarms());
    for (const std::string& id : ids) {
      const Json request{{"action", "DEACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", id}};
      EVAC_CO_TRY(co_await call_maintenance("alarm", boost::json::serialize(request)));
    }
    co_return {};
  }

  const EtcdMemberOptions& options_;
  HttpClient member_;
};

}  // namespace

Task<void> run_space_reclaimer(Network& network, const EtcdMemberOptions& options) {
  co_await SpaceReclaimer(network, options).run();
}

}  // namespace evac
