#include "controller/web/router.h"

#include <arpa/inet.h>

#include <boost/algorithm/string/predicate.hpp>

#include "base/log.h"
#include "controller/web/assets.h"
#include "controller/web/metrics.h"
#include "controller/web/overview.h"
#include "disk/health/risk_scores.h"
#include "protocol/access.h"

namespace evac {
namespace {

namespace http = boost::beast::http;

constexpr std::string_view kBulkRiskPath = "/api/v1/risk";
constexpr std::string_view kDiskPrefix = "/api/v1/disks/";
constexpr std::string_view kRiskSuffix = "/risk";

HttpResponse make_response(std::string_view media_type, std::string body) {
  return {std::to_underlying(http::status::ok), std::move(body),
          fmt::format("Content-Type: {}; charset=utf-8\r\n"
                      "Cache-Control: no-store\r\n"
                      "X-Content-Type-Options: nosniff\r\n"
                      "Cross-Origin-Resource-Policy: same-origin\r\n"
                      "Content-Security-Policy: default-src 'self'; img-src data:; "
                      "base-uri 'none'; form-action 'none'; frame-ancestors 'none'\r\n",
                      media_type)};
}

HttpResponse make_json_response(const Json& document) {
  return make_response("application/json", format_json(document) + "\n");
}

HttpResponse convert_to_response(const Error& error) {
  switch (error.code) {
    case ErrorCode::invalid_argument:
      return make_error_response(http::status::bad_request, error.message);
    case ErrorCode::not_found:
      return make_error_response(http::status::not_found, error.message);
    case ErrorCode::permission_denied:
      return make_error_response(http::status::forbidden, error.message);
    default:
      return make_error_response(http::status::service_unavailable, error.message);
  }
}

/// A foreign page that rebinds its DNS name to this listener sends that name as Host. With TLS,
/// the browser's check of the certificate has the same effect.
Result<void> check_host(std::string_view header, const WebOptions& options) {
  const Result<HostPort> address = parse_address(header);
  const Result<HostPort> parsed = address ? address : parse_address(fmt::format("{}:80", header));
  const std::string host = parsed ? parsed->host : "";
  const auto is_match = [&](std::string_view name) { return boost::iequals(name, host); };
  in6_addr ignored_address{};
  if (::inet_pton(host.contains(':') ? AF_INET6 : AF_INET, host.c_str(), &ignored_address) == 1 ||
      is_match("localhost") || std::ranges::any_of(options.host_names, is_match)) {
    return {};
  }
  return make_error(ErrorCode::permission_denied,
                    "Host '{}' is not an IP address, localhost or listed in http_host_names",
                    header);
}

/// A browser attaches the operator's uid or certificate to the requests of any page. It sends
/// Origin with every POST and PUT, and this server's own page sends neither.
Result<void> check_origin(const WebRequest& request) {
  if (request.count(http::field::origin) == 0) return {};
  return make_error(ErrorCode::permission_denied,
                    "a request with an Origin header cannot change scores");
}

Result<void> check_role(const std::optional<PeerIdentity>& identity, Method method) {
  RpcPeer peer;
  peer.identity = identity;
  return check_method_access(peer, std::to_underlying(method));
}

std::string_view get_path(const WebRequest& request) {
  const std::string_view target = request.target();
  return target.substr(0, target.find('?'));
}

bool is_push_path(std::string_view path) {
  return path == kBulkRiskPath ||
         (path.starts_with(kDiskPrefix) && path.substr(kDiskPrefix.size()).ends_with(kRiskSuffix));
}

Result<std::vector<ExternalRisk>> parse_push(std::string_view path, std::string_view body) {
  if (path == kBulkRiskPath) return parse_risk_scores(body);
  path.remove_prefix(kDiskPrefix.size());
  path.remove_suffix(kRiskSuffix.size());
  const DiskId disk = EVAC_TRY(parse_disk_id(path));
  return std::vector<ExternalRisk>{{disk, EVAC_TRY(parse_risk_document(body))}};
}

}  // namespace

HttpResponse make_error_response(http::status status, std::string_view message) {
  HttpResponse response = make_json_response({{"error", message}});
  response.status = std::to_underlying(status);
  return response;
}

bool has_web_access(const std::optional<PeerIdentity>& identity) {
  return check_role(identity, Method::get_status).has_value();
}

Result<void> Router::authorize_request(const WebRequest& request,
                                       const std::optional<PeerIdentity>& identity) const {
  const bool is_push = is_push_path(get_path(request));
  EVAC_TRY(check_role(identity, is_push ? Method::set_disk_risk : Method::get_status));
  if (!identity) EVAC_TRY(check_host(request[http::field::host], options_));
  return is_push ? check_origin(request) : Result<void>();
}

Task<HttpResponse> Router::handle_request(const WebRequest& request,
                                          const std::optional<PeerIdentity>& identity,
                                          std::string host) {
  const std::string_view path = get_path(request);
  const bool is_push = is_push_path(path);
  const http::verb method = request.method();
  if (is_push ? method != http::verb::post && method != http::verb::put
              : method != http::verb::get && method != http::verb::head) {
    const std::string_view allowed = is_push ? "POST, PUT" : "GET, HEAD";
    HttpResponse response = make_error_response(
        http::status::method_not_allowed, fmt::format("path '{}' accepts only {}", path, allowed));
    response.headers += fmt::format("Allow: {}\r\n", allowed);
    co_return response;
  }
  const ClientIdentity client{identity ? identity->name : "", std::move(host)};
  Result<HttpResponse> response =
      co_await (is_push ? serve_push(path, request.body(), client) : serve_read(path));
  co_return response ? std::move(*response) : convert_to_response(response.error());
}

Task<Result<HttpResponse>> Router::serve_read(std::string_view path) {
  if (const auto asset = std::ranges::find(kAssets, path, &Asset::path); asset != kAssets.end()) {
    co_return make_response(asset->media_type, std::string(asset->content));
  }
  if (path == "/metrics") {
    const ClusterMonitor::Snapshot snapshot = co_await monitor_.get_snapshot();
    co_return make_response("text/plain; version=0.0.4",
                            format_metrics(options_, snapshot ? snapshot->get() : nullptr));
  }
  if (path == "/api/v1/overview") {
    const auto snapshot = EVAC_CO_TRY(co_await monitor_.get_snapshot());
    co_return make_json_response(build_overview(options_.controller_name, *snapshot));
  }
  if (path.starts_with(kDiskPrefix)) {
    const DiskId id = EVAC_CO_TRY(parse_disk_id(path.substr(kDiskPrefix.size())));
    const auto snapshot = EVAC_CO_TRY(co_await monitor_.get_snapshot());
    co_return make_json_response(EVAC_CO_TRY(build_disk_details(*snapshot, id)));
  }
  co_return make_error(ErrorCode::not_found, "unknown path '{}'", path);
}

Task<Result<HttpResponse>> Router::serve_push(std::string_view path, std::string_view body,
                                              ClientIdentity client) {
  const SetDiskRiskRequest request{EVAC_CO_TRY(parse_push(path, body)), std::move(client),
                                   path == kBulkRiskPath};
  // The controller stops committing when this connection closes, so a push that has timed out
  // does not continue to overwrite later ones.
  RpcClientPool connections(network_);
  ControllerClient controller(connections, {options_.controller_address});
  EVAC_CO_TRY(co_await controller.call(request, SetDiskRiskRequest::kTimeout));
  monitor_.expire_snapshot();
  log_message(LogLevel::info, "risk scores pushed over HTTP: score_count={}",
              request.scores.size());
  co_return make_json_response({{"score_count", request.scores.size()}});
}

}  // namespace evac
