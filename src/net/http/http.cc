#include "net/http/http.h"

#include "base/buffer.h"
#include "base/codec.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr size_t kMaximumIdleStreams = 64;
constexpr size_t kReadSize = 64 * kKiB;
/// The parser applies its own limit to each call, not to a header that arrives in parts.
constexpr size_t kMaximumHeaderSize = 8 * kKiB;

}  // namespace

template <bool IsRequest>
HttpReader<IsRequest>::HttpReader(size_t maximum_body_size)
    : maximum_body_size_(maximum_body_size) {
  parser_.body_limit(boost::none);  // The limit would count the consumed part of a streamed body.
}

template <bool IsRequest>
Task<Result<void>> HttpReader<IsRequest>::receive_some(Stream& stream) {
  const Buffer buffer = Buffer::allocate(kReadSize);
  const iovec destination{buffer.data(), buffer.size()};
  const size_t size = EVAC_CO_TRY(co_await stream.read_some({&destination, 1}));
  unparsed_.append(to_text(buffer.get_span().first(size)));
  if (size == kReadSize) co_await yield_round();
  co_return parse_input();
}

template <bool IsRequest>
Task<Result<void>> HttpReader<IsRequest>::receive_all(Stream& stream) {
  while (!is_complete()) EVAC_CO_TRY(co_await receive_some(stream));
  co_return {};
}

template <bool IsRequest>
bool HttpReader<IsRequest>::is_body_too_large() const {
  return is_header_complete() && (parser_.content_length().value_or(0) > maximum_body_size_ ||
                                  parser_.get().body().size() > maximum_body_size_);
}

template <bool IsRequest>
Result<void> HttpReader<IsRequest>::parse_input() {
  std::string_view input = unparsed_;
  boost::beast::error_code error;
  while (!input.empty() && !is_complete() && !error) {
    // The header is parsed alone, because the body reserves its declared length.
    const bool is_body = is_header_complete();
    parser_.eager(is_body);
    try {
      const size_t size = parser_.put(boost::asio::buffer(input.data(), input.size()), error);
      input.remove_prefix(size);
      if (!is_body) header_size_ += size;
    } catch (const std::exception& exception) {
      // The header limit does not cover a trailer, whose fields throw from 64 KiB on.
      return make_error(ErrorCode::unavailable, "malformed HTTP message: {}", exception.what());
    }
    if (header_size_ > kMaximumHeaderSize) error = boost::beast::http::error::header_limit;
    if (is_body_too_large()) error = boost::beast::http::error::body_limit;
  }
  unparsed_.erase(0, unparsed_.size() - input.size());
  if (unparsed_.size() > kReadSize) error = boost::beast::http::error::buffer_overflow;
  if (!error || error == boost::beast::http::error::need_more) return {};
  return make_error(ErrorCode::unavailable, "malformed HTTP message: {}", error.message());
}

template class HttpReader<true>;
template class HttpReader<false>;

Task<Result<void>> send_http_request(Stream& stream, const std::string& host,
                                     const HttpRequest& request) {
  const std::string text =
      fmt::format("{} {} HTTP/1.1\r\nHost: {}\r\n{}Content-Length: {}\r\n\r\n{}",
                  request.body.empty() ? "GET" : "POST", request.target, host, request.headers,
                  request.body.size(), request.body);
  co_return co_await write_all(stream, to_bytes(text));
}

Task<Result<void>> send_http_response(Stream& stream, const HttpResponse& response) {
  const std::string text =
      fmt::format("HTTP/1.1 {} \r\nConnection: close\r\n{}Content-Length: {}\r\n\r\n{}",
                  response.status, response.headers, response.body.size(),
                  response.is_body_omitted ? std::string_view() : response.body);
  co_return co_await write_all(stream, to_bytes(text));
}

Task<Result<HttpResponse>> HttpClient::fetch(const HttpRequest& request) {
  std::unique_ptr<Stream> stream;
  Result<void> status;
  if (idle_streams_.empty()) {
    stream = EVAC_CO_TRY(co_await open_stream(request));
  } else {
    stream = std::move(idle_streams_.back());
    idle_streams_.pop_back();
    status = co_await send_http_request(*stream, address_, request);
  }
  HttpResponseReader reader;
  if (status) status = co_await reader.receive_all(*stream);
  if (!status) {
    idle_streams_.clear();  // A restart of the server has broken them all.
    co_return std::unexpected(std::move(status).error());
  }
  if (reader.is_reusable() && idle_streams_.size() < kMaximumIdleStreams) {
    idle_streams_.push_back(std::move(stream));
  }
  co_return HttpResponse{reader.get_message().result_int(), std::move(reader.get_message().body())};
}

Task<Result<std::unique_ptr<Stream>>> HttpClient::open_stream(const HttpRequest& request) {
  std::unique_ptr<Stream> stream = EVAC_CO_TRY(co_await network_.connect(address_));
  EVAC_CO_TRY(co_await send_http_request(*stream, address_, request));
  co_return stream;
}

}  // namespace evac
