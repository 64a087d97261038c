#include "etcd/launcher/peer_probe.h"

#include <boost/json/serialize.hpp>

#include "etcd/launcher/membership.h"
#include "runtime/task_scope.h"

namespace evac {
namespace {

constexpr Duration kProbeTimeout = 1s;
constexpr uint64_t kProbeFormatVersion = 2;
constexpr std::string_view kPositionHeader = "Evac-Launcher";

std::string format_position(const StartEvidence& evidence) {
  const auto& [log, bootstrap_token, has_seen_five_members] = evidence.own;
  return boost::json::serialize(Json{{"version", kProbeFormatVersion},
                                     {"name", evidence.name},
                                     {"term", log.position.term},
                                     {"index", log.position.index},
                                     {"current_term", log.current_term},
                                     {"cluster_id", std::to_string(log.cluster_id)},
                                     {"bootstrap_token", bootstrap_token},
                                     {"has_seen_five_members", has_seen_five_members}});
}

/// Returns false if `message` is not a position of `peer`.
bool record_position(const Json& message, PeerState& peer) {
  if (get_integer(message, "version") != kProbeFormatVersion ||
      get_text(message, "name") != peer.name) {
    return false;
  }
  const LogSummary log{get_integer(message, "cluster_id"),
                       {get_integer(message, "term"), get_integer(message, "index")},
                       get_integer(message, "current_term")};
  peer.report = MemberReport{log, std::string(get_text(message, "bootstrap_token")),
                             get_flag(message, "has_seen_five_members")};
  return true;
}

Task<Result<void>> answer_probe(Stream& stream, StartEvidence& evidence) {
  HttpRequestReader reader;
  while (!reader.is_header_complete()) EVAC_CO_TRY(co_await reader.receive_some(stream));
  const Json message = parse_json(reader.get_message()[kPositionHeader]).value_or(nullptr);
  HttpResponse response{503, ""};
  for (PeerState& peer : evidence.peers) {
    if (record_position(message, peer)) response = {200, format_position(evidence)};
  }
  co_return co_await send_http_response(stream, response);
}

Task<void> serve_connection(std::unique_ptr<Stream> stream, StartEvidence& evidence) {
  std::ignore = co_await run_with_timeout(kProbeTimeout, answer_probe(*stream, evidence));
}

Task<Result<void>> answer_with_notice(Stream& stream, const std::string& notice) {
  HttpRequestReader reader;
  while (!reader.is_complete()) EVAC_CO_TRY(co_await reader.receive_some(stream));
  const HttpResponse response{503, boost::json::serialize(Json{{kLauncherNoticeField, notice}})};
  co_return co_await send_http_response(stream, response);
}

Task<void> serve_client(std::unique_ptr<Stream> stream, std::string notice) {
  std::ignore = co_await run_with_timeout(kProbeTimeout, answer_with_notice(*stream, notice));
}

}  // namespace

Task<void> serve_wait_notices(Listener& listener, std::function<std::string()> describe_wait) {
  TaskScope connections;
  while (true) {
    std::unique_ptr<Stream> stream = co_await listener.accept();
    connections.spawn(serve_client(std::move(stream), describe_wait()));
  }
}

Task<void> serve_probes(Listener& listener, StartEvidence& evidence) {
  TaskScope connections;
  while (true) connections.spawn(serve_connection(co_await listener.accept(), evidence));
}

Task<void> probe_peer(HttpClient& client, const StartEvidence& evidence, PeerState& peer) {
  const HttpRequest request{
      .target = "/members",
      .headers = fmt::format("{}: {}\r\n", kPositionHeader, format_position(evidence))};
  const auto response = co_await run_with_timeout(kProbeTimeout, client.fetch(request));
  peer.running_view.reset();
  peer.is_waiting = false;
  if (!response || response->status != 200) co_return;
  const Json message = parse_json(response->body).value_or(nullptr);
  peer.is_waiting = record_position(message, peer);
  if (!message.is_array()) co_return;
  peer.running_view.emplace();
  for (const Json& member : message.get_array()) {
    peer.running_view->push_back(decode_member_entry(member, "id"));
  }
}

}  // namespace evac
