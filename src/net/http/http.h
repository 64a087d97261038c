#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <vector>

#include "base/ids.h"
#include "net/network.h"

/// The subset of HTTP/1.1 that etcd's JSON gateway and peer port and the web server need.
namespace evac {

/// Limit of a buffered body, or of one line of a streamed body.
inline constexpr size_t kMaximumHttpBodySize = 256 * kMiB;

/// Parses one message incrementally. The caller may consume the body while it arrives.
template <bool IsRequest>
class HttpReader {
 public:
  explicit HttpReader(size_t maximum_body_size = kMaximumHttpBodySize);

  /// Reads from `stream` once. Malformed input is ErrorCode::unavailable.
  Task<Result<void>> receive_some(Stream& stream);
  Task<Result<void>> receive_all(Stream& stream);

  bool is_header_complete() const { return parser_.is_header_done(); }
  bool is_complete() const { return parser_.is_done(); }
  /// True if the declared or the buffered size of the body exceeds `maximum_body_size`.
  bool is_body_too_large() const;
  /// True if the connection can carry another message.
  bool is_reusable() const { return is_complete() && parser_.keep_alive() && unparsed_.empty(); }
  auto& get_message() { return parser_.get(); }

 private:
  Result<void> parse_input();

  boost::beast::http::parser<IsRequest, boost::beast::http::string_body> parser_;
  size_t maximum_body_size_;
  size_t header_size_ = 0;
  std::string unparsed_;
};

using HttpRequestReader = HttpReader<true>;
using HttpResponseReader = HttpReader<false>;

/// A GET if `body` is empty, otherwise a POST.
struct HttpRequest {
  std::string target;
  std::string body;
  /// Additional header lines, each ending in CRLF.
  std::string headers;
};

struct HttpResponse {
  unsigned status = 0;
  std::string body;
  /// Additional header lines to send, each ending in CRLF.
  std::string headers;
  /// Only the size of `body` is sent, as in the response to HEAD.
  bool is_body_omitted = false;
};

Task<Result<void>> send_http_request(Stream& stream, const std::string& host,
                                     const HttpRequest& request);
/// Sends the last response of a connection.
Task<Result<void>> send_http_response(Stream& stream, const HttpResponse& response);

/// Keep-alive connections to one server. Each concurrent request uses its own connection.
class HttpClient {
 public:
  HttpClient(Network& network, std::string address)
      : network_(network), address_(std::move(address)) {}

  /// Has no timeout. Cancellation closes the connection.
  Task<Result<HttpResponse>> fetch(const HttpRequest& request);
  /// Sends `request` on a new connection, from which the caller reads the response.
  Task<Result<std::unique_ptr<Stream>>> open_stream(const HttpRequest& request);
  const std::string& get_address() const { return address_; }

 private:
  Network& network_;
  std::string address_;
  std::vector<std::unique_ptr<Stream>> idle_streams_;
};

}  // namespace evac
