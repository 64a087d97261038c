#include "disk/engine/time_account.h"

#include <string>
#include <string_view>

#include "base/log.h"

namespace evac::store {
namespace {

constexpr Duration kTimeLogInterval = 1s;
constexpr auto kActivityNames = std::to_array<std::string_view>(
    {"client_read", "client_write", "log", "destaging", "scrub", "copy_read", "copy_write",
     "read_back", "seek_to_copy", "seek_between_copies", "idle_as_log_host", "idle_for_processor",
     "idle_for_peers", "idle_without_copies"});

}  // namespace

Task<void> TimeAccount::log_totals(Uuid disk_uuid) {
  static_assert(kActivityNames.size() == std::tuple_size_v<decltype(totals_)>);
  while (true) {
    co_await sleep_for(kTimeLogInterval);
    set_activity(activity_);
    std::string totals;
    for (size_t index = 0; index < totals_.size(); ++index) {
      totals += fmt::format(" {}={:.3f}", kActivityNames[index], to_seconds(totals_[index]));
    }
    log_message(LogLevel::debug, "seconds by activity: disk_uuid={}{}", disk_uuid, totals);
  }
}

}  // namespace evac::store
