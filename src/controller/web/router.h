#pragma once

#include "controller/web/cluster_monitor.h"
#include "controller/web/web_options.h"
#include "net/http/http.h"

namespace evac {

using WebRequest = boost::beast::http::request<boost::beast::http::string_body>;

/// Returns the response {"error": message}.
HttpResponse make_error_response(boost::beast::http::status status, std::string_view message);

/// False if the role of `identity` permits no request.
bool has_web_access(const std::optional<PeerIdentity>& identity);

/// Authorizes and answers the HTTP requests; see docs/operations/monitoring.md.
class Router {
 public:
  Router(Network& network, const WebOptions& options, ClusterMonitor& monitor)
      : network_(network), options_(options), monitor_(monitor) {}

  /// Needs only the header. `identity` is that of the TLS client; absent without TLS.
  Result<void> authorize_request(const WebRequest& request,
                                 const std::optional<PeerIdentity>& identity) const;
  /// Precondition: `request` is authorized.
  Task<HttpResponse> handle_request(const WebRequest& request,
                                    const std::optional<PeerIdentity>& identity, std::string host);

 private:
  Task<Result<HttpResponse>> serve_read(std::string_view path);
  Task<Result<HttpResponse>> serve_push(std::string_view path, std::string_view body,
                                        ClientIdentity client);

  Network& network_;
  const WebOptions& options_;
  ClusterMonitor& monitor_;
};

}  // namespace evac
