#pragma once

#include <boost/json/value.hpp>
#include <span>

#include "net/http/http.h"

/// The JSON conventions of etcd's gateway: bytes are base64, 64-bit integers are strings, and
/// false, zero and empty fields are omitted. An accessor returns the default value for a field
/// that is absent or has another type.
namespace evac {

/// The field of a response in which a launcher says why it has not started etcd.
inline constexpr std::string_view kLauncherNoticeField = "launcher_notice";

using Json = boost::json::value;

std::string encode_base64(std::string_view bytes);
Result<Json> parse_json(std::string_view text);

/// Returns the body of a successful response, or the error that the gateway reports. An error
/// that another member or a later attempt may not have is ErrorCode::unavailable, and a
/// compacted revision is ErrorCode::not_found.
Result<Json> parse_gateway_response(const HttpResponse& response);
/// Sends one request to one member, without a timeout.
Task<Result<Json>> call_gateway(HttpClient& member, const HttpRequest& request);

const Json& get_field(const Json& object, std::string_view name);
uint64_t get_integer(const Json& object, std::string_view name);
bool get_flag(const Json& object, std::string_view name);
std::string_view get_text(const Json& object, std::string_view name);
std::span<const Json> get_array(const Json& object, std::string_view name);
/// Fails if the field is not valid base64.
Result<std::string> get_bytes(const Json& object, std::string_view name);

}  // namespace evac
