#include "etcd/client/gateway_json.h"

#include <openssl/evp.h>

#include <boost/json/src.hpp>
#include <charconv>

namespace evac {
namespace {

constexpr uint64_t kGrpcInvalidArgument = 3;
constexpr uint64_t kGrpcOutOfRange = 11;

ErrorCode get_error_code(const Json& body) {
  const uint64_t code = get_integer(body, "code");
  // gRPC reports an oversized request with the code of an overload, but no retry can succeed.
  if (code == kGrpcInvalidArgument || get_text(body, "message").contains("larger than max")) {
    return ErrorCode::invalid_argument;
  }
  return code == kGrpcOutOfRange ? ErrorCode::not_found : ErrorCode::unavailable;
}

}  // namespace

std::string encode_base64(std::string_view bytes) {
  std::string text(4 * divide_rounding_up(bytes.size(), 3), '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

Result<Json> parse_json(std::string_view text) {
  boost::json::error_code error;
  Json value = boost::json::parse(
      text, error, boost::json::make_shared_resource<boost::json::monotonic_resource>());
  if (error) return make_error(ErrorCode::unavailable, "malformed JSON: {}", error.message());
  return value;
}

Result<Json> parse_gateway_response(const HttpResponse& response) {
  Result<Json> body = parse_json(response.body);
  if (response.status == 200 && body && body->is_object()) return body;
  if (body && !get_text(*body, kLauncherNoticeField).empty()) {
    return make_error(ErrorCode::retry, "{}", get_text(*body, kLauncherNoticeField));
  }
  if (body && get_text(*body, "message").contains("database space exceeded")) {
    return make_error(
        ErrorCode::no_space,
        "the map cannot change, because etcd has the alarm NOSPACE; see `evac status`");
  }
  return make_error(body ? get_error_code(*body) : ErrorCode::unavailable, "status={} body={:.200}",
                    response.status, response.body);
}

Task<Result<Json>> call_gateway(HttpClient& member, const HttpRequest& request) {
  const Result<HttpResponse> response = co_await member.fetch(request);
  Result<Json> body =
      response ? parse_gateway_response(*response) : std::unexpected(response.error());
  if (body || body.error().code == ErrorCode::no_space) co_return body;
  co_return make_error(body.error().code, "etcd request={} address={}: {}", request.target,
                       member.get_address(), body.error().message);
}

const Json& get_field(const Json& object, std::string_view name) {
  static const Json null_value;
  const Json* field = object.is_object() ? object.get_object().if_contains(name) : nullptr;
  return field != nullptr ? *field : null_value;
}

uint64_t get_integer(const Json& object, std::string_view name) {
  const std::string_view text = get_text(object, name);
  uint64_t number = 0;
  if (std::from_chars(text.begin(), text.end(), number).ec == std::errc()) return number;
  boost::json::error_code ignored;
  return get_field(object, name).to_number<uint64_t>(ignored);
}

bool get_flag(const Json& object, std::string_view name) { return get_field(object, name) == true; }

std::string_view get_text(const Json& object, std::string_view name) {
  const boost::json::string* text = get_field(object, name).if_string();
  return text != nullptr ? std::string_view(*text) : std::string_view();
}

std::span<const Json> get_array(const Json& object, std::string_view name) {
  const boost::json::array* array = get_field(object, name).if_array();
  return array != nullptr ? std::span(array->data(), array->size()) : std::span<const Json>();
}

Result<std::string> get_bytes(const Json& object, std::string_view name) {
  const std::string_view text = get_text(object, name);
  std::string bytes(text.size() / 4 * 3, '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()),
                                   static_cast<int>(text.size()));
  if (text.size() % 4 != 0 || std::cmp_not_equal(size, bytes.size())) {
    return make_error(ErrorCode::unavailable, "malformed base64: field={}", name);
  }
  bytes.resize(bytes.size() - (text.ends_with("==") ? 2 : text.ends_with('=') ? 1 : 0));
  return bytes;
}

}  // namespace evac
