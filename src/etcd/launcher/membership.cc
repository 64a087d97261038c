#include "etcd/launcher/membership.h"

#include <boost/json/serialize.hpp>

namespace evac {
namespace {

constexpr Duration kRequestTimeout = 2s;
/// The schemes unix and unixs name socket files, which do not exist.
constexpr std::string_view kRemovalUrl = "unix://removal:0";
constexpr std::string_view kReachableScheme = "http";
constexpr std::string_view kMarkedScheme = "unix";

}  // namespace

MemberEntry decode_member_entry(const Json& member, std::string_view id_field) {
  MemberEntry entry{.id = get_integer(member, id_field),
                    .has_started = !get_text(member, "name").empty()};
  for (const Json& url : get_array(member, "peerURLs")) {
    if (!url.is_string()) continue;
    if (url.get_string() == kRemovalUrl) {
      entry.is_marked_for_removal = true;
    } else {
      entry.peer_url = url.get_string();
    }
  }
  if (entry.is_marked_for_removal)
    entry.peer_url.replace(0, kMarkedScheme.size(), kReachableScheme);
  return entry;
}

Task<Result<Membership::Status>> Membership::read_members() {
  // Listing the alarms passes through the log, changes nothing and works on a full database.
  EVAC_CO_TRY(co_await client_.call(EtcdClient::RequestKind::commit,
                                    {"/v3/maintenance/alarm", R"({"action":"GET"})"}));
  const Json list = EVAC_CO_TRY(co_await call_member_api("list", "{}"));
  Status status{get_integer(get_field(list, "header"), "cluster_id")};
  for (const Json& member : get_array(list, "members")) {
    status.members.push_back(decode_member_entry(member, "ID"));
  }
  co_return status;
}

Task<Result<void>> Membership::mark_for_removal(MemberEntry member) {
  member.peer_url.replace(0, kReachableScheme.size(), kMarkedScheme);
  const Json request{{"ID", std::to_string(member.id)},
                     {"peerURLs", boost::json::array{Json(kRemovalUrl), Json(member.peer_url)}}};
  EVAC_CO_TRY(co_await call_member_api("update", boost::json::serialize(request)));
  co_return {};
}

Task<Result<void>> Membership::remove_member(uint64_t member_id) {
  EVAC_CO_TRY(co_await call_member_api("remove", fmt::format(R"({{"ID":"{}"}})", member_id)));
  co_return {};
}

Task<Result<uint64_t>> Membership::add_member(std::string peer_url) {
  const Json request{{"peerURLs", boost::json::array{Json(peer_url)}}};
  const Json response =
      EVAC_CO_TRY(co_await call_member_api("add", boost::json::serialize(request)));
  co_return get_integer(get_field(response, "member"), "ID");
}

/// Uses the member that applied the last commit, without hedging: these calls are not idempotent.
Task<Result<Json>> Membership::call_member_api(std::string_view operation, std::string body) {
  const HttpRequest request{fmt::format("/v3/cluster/member/{}", operation), std::move(body)};
  co_return co_await run_with_timeout(
      kRequestTimeout, call_gateway(client_.get_member(client_.get_preferred_index()), request));
}

}  // namespace evac
