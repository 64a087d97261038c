#include "etcd/launcher/membership.h"

#include <boost/json/serialize.hpp>

#include "etcd/launcher/peer_probe.h"

namespace evac {
namespace {

constexpr Duration kRequestTimeout = 2s;

}  // namespace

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

Task<Result<void>> Membership::remove_member(uint64_t member_id) {
  EVAC_CO_TRY(co_await call_member_api("remove", fmt::format(R"({{"ID":"{}"}})", member_id)));
  co_return {};
}

Task<Result<uint64_t>> Membership::add_member() {
  const Json request{{"peerURLs", boost::json::array{Json(peer_url_)}}};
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
