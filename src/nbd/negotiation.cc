#include "nbd/negotiation.h"

#include <algorithm>

#include "base/log.h"
#include "map/snapshots.h"
#include "nbd/export_name.h"
#include "protocol/access.h"
#include "runtime/runtime.h"

namespace evac::nbd {
namespace {

constexpr size_t kMaximumOptionSize = 64 * kKiB;
constexpr size_t kExportNamePaddingSize = 124;
constexpr std::string_view kAllocationContext = "base:allocation";
constexpr std::string_view kBitmapContextPrefix = "qemu:dirty-bitmap:";

template <typename Message>
std::string encode(const Message& message) {
  const std::span<const std::byte> bytes = get_bytes(message);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Reads the fields of an option. After a field that does not fit, all fields are empty or zero.
class OptionParser {
 public:
  explicit OptionParser(std::string_view data) : data_(data) {}

  std::string_view take_bytes(size_t size) {
    is_valid_ = is_valid_ && size <= data_.size();
    if (!is_valid_) return {};
    const std::string_view bytes = data_.substr(0, size);
    data_.remove_prefix(size);
    return bytes;
  }

  template <typename Integer>
  size_t take_integer() {
    Integer value = 0;
    std::ranges::copy(take_bytes(sizeof value), value.data());
    return value;
  }

  std::string_view take_string() {
    const size_t size = take_integer<Uint32>();
    is_valid_ = is_valid_ && size <= kMaximumStringSize;
    return take_bytes(size);
  }

  bool is_valid() const { return is_valid_; }
  bool is_complete() const { return is_valid_ && data_.empty(); }

 private:
  std::string_view data_;
  bool is_valid_ = true;
};

std::string describe_malformed_option(Option option, std::string_view data) {
  return fmt::format("the fields of option={} do not match its length={}, or a string exceeds {}",
                     std::to_underlying(option), data.size(), kMaximumStringSize);
}

}  // namespace

Task<Result<void>> Negotiation::exchange_greetings() {
  output_ = encode(Greeting());
  EVAC_CO_TRY(co_await send_output());
  Uint32 flags = 0;
  EVAC_CO_TRY(co_await receive_exact(get_writable_bytes(flags)));
  if ((flags & ~uint32_t{kFixedNewstyleFlag | kNoZeroesFlag}) != 0) {
    co_return make_error(ErrorCode::invalid_argument, "unknown client flags={:#x}", flags.value());
  }
  omits_padding_ = (flags & kNoZeroesFlag) != 0;
  co_return {};
}

Task<Result<std::string>> Negotiation::receive_export_request(ExportCatalog& catalog) {
  while (true) {
    const std::string data = EVAC_CO_TRY(co_await receive_option());
    if (tls_ && !identity_ && option_ != Option::abort) {
      EVAC_CO_TRY(co_await serve_plaintext_option(data));
      continue;
    }
    switch (option_) {
      case Option::start_tls:
        queue_error(tls_ ? OptionReply::error_invalid : OptionReply::error_policy,
                    tls_ ? "TLS has already started" : "this gateway has no certificates");
        break;
      case Option::export_name:
      case Option::info:
      case Option::go:
        if (parse_export_request(data)) {
          std::string name = parse_export_name(export_name_).volume_name;
          const Result<void> access = co_await admit_export_request(name, catalog);
          if (access) co_return name;
          EVAC_CO_TRY(co_await answer_export_request(std::unexpected(access.error())));
          break;
        }
        if (option_ == Option::export_name) {
          co_return make_error(ErrorCode::invalid_argument, "export name length={} exceeds {}",
                               data.size(), kMaximumStringSize);
        }
        queue_error(OptionReply::error_invalid, describe_malformed_option(option_, data));
        break;
      case Option::abort:
        queue_reply(OptionReply::acknowledgement);
        EVAC_CO_TRY(co_await send_output());
        EVAC_CO_TRY(co_await stream_->send_closure_alert());
        co_return make_error(ErrorCode::unavailable, "the client ended the handshake");
      case Option::list:
        if (require_empty_data(data)) co_await list_exports(catalog);
        break;
      case Option::structured_reply:
        if (!require_empty_data(data)) break;
        has_structured_replies_ = true;
        queue_reply(OptionReply::acknowledgement);
        break;
      case Option::list_meta_context:
      case Option::set_meta_context:
        co_await negotiate_meta_contexts(data, catalog);
        break;
      default:
        queue_error(OptionReply::error_unsupported,
                    fmt::format("option={} is not supported", std::to_underlying(option_)));
    }
    EVAC_CO_TRY(co_await send_output());
  }
}

Task<Result<std::optional<SessionFeatures>>> Negotiation::answer_export_request(
    const Result<std::shared_ptr<Volume>>& volume) {
  if (volume) {
    describe_export(**volume);
  } else if (option_ == Option::export_name) {
    // This option has no error reply.
    co_return std::unexpected(volume.error());
  } else if (const Error& error = volume.error(); is_transient(error.code)) {
    log_message(LogLevel::warning, "cannot open an export: cause={}", error.message);
    // NBD has no temporary refusal. After ERR_SHUTDOWN, the client would have to disconnect.
    queue_error(OptionReply::error_unknown_export, "temporarily unavailable: " + error.message);
  } else {
    queue_error(error.code == ErrorCode::permission_denied ? OptionReply::error_policy
                                                           : OptionReply::error_unknown_export,
                error.message);
  }
  EVAC_CO_TRY(co_await send_output());
  if (!volume || option_ == Option::info) co_return std::nullopt;
  SessionFeatures features = context_export_name_ == export_name_ ? contexts_ : SessionFeatures();
  features.has_structured_replies = has_structured_replies_;
  co_return features;
}

OpenOptions Negotiation::get_open_options() const {
  const ExportName name = parse_export_name(export_name_);
  return {.client = {identity_ ? identity_->name : "", host_},
          .is_read_only = name.is_read_only || is_read_only(identity_),
          .volume_uuid = name.volume_uuid,
          .token = name.token,
          .is_query = option_ == Option::info};
}

Task<Result<void>> Negotiation::serve_plaintext_option(std::string_view data) {
  constexpr std::string_view kMessage = "this gateway requires TLS with a client certificate";
  if (option_ == Option::export_name) {
    co_return make_error(ErrorCode::permission_denied, "{}", kMessage);
  }
  if (option_ != Option::start_tls) {
    queue_error(OptionReply::error_tls_required, kMessage);
  } else if (require_empty_data(data)) {
    queue_reply(OptionReply::acknowledgement);
    EVAC_CO_TRY(co_await send_output());
    // The NBD specification requires TLS 1.2.
    auto upgraded = co_await tls_->upgrade_server(std::move(stream_), true);
    if (!upgraded)
      co_return make_error(ErrorCode::permission_denied, "{}", upgraded.error().message);
    stream_ = std::move(*upgraded);
    identity_ = stream_->get_peer_identity();
  }
  co_return co_await send_output();
}

Result<void> Negotiation::authorize_export(std::string_view name) const {
  if (identity_ && identity_->role != kClientRole && !is_read_only(identity_) &&
      identity_->role != kOperatorRole) {
    return make_error(ErrorCode::permission_denied, "permission denied: role={} cannot use NBD",
                      identity_->role);
  }
  return check_volume_access(identity_, parse_snapshot_path(name).volume_name);
}

Task<Result<void>> Negotiation::admit_export_request(std::string name, ExportCatalog& catalog) {
  co_await wait_for_request_rate();
  if (const Result<void> access = authorize_export(name); !access) {
    catalog.record_refusal(name, get_open_options(), access.error());
    co_return access;
  }
  if (limits_ != nullptr && is_restricted(identity_) && option_ != Option::info && !permit_) {
    permit_ = EVAC_CO_TRY(limits_->admit_connection(identity_->name));
  }
  co_return {};
}

Task<void> Negotiation::wait_for_request_rate() {
  if (limits_ != nullptr && identity_ && identity_->role != kOperatorRole) {
    co_await limits_->wait_for_request_rate(identity_->name);
  }
}

Task<Result<std::string>> Negotiation::receive_option() {
  // A client that sends options without pause must not occupy the thread.
  co_await yield_round();
  OptionHeader header;
  EVAC_CO_TRY(co_await receive_exact(get_writable_bytes(header)));
  if (header.magic != kOptionMagic) {
    co_return make_error(ErrorCode::invalid_argument, "option magic={:#x} is not {:#x}",
                         header.magic.value(), kOptionMagic);
  }
  option_ = Option{header.option.value()};
  if (header.length > kMaximumOptionSize) {
    const auto error = make_error(ErrorCode::invalid_argument, "option length={} exceeds {}",
                                  header.length.value(), kMaximumOptionSize);
    if (option_ != Option::export_name) {
      queue_error(OptionReply::error_too_big, error.error().message);
    }
    EVAC_CO_TRY(co_await send_output());
    co_return error;
  }
  std::string data(header.length, '\0');
  EVAC_CO_TRY(co_await receive_exact(std::as_writable_bytes(std::span(data))));
  co_return data;
}

bool Negotiation::parse_export_request(std::string_view data) {
  if (option_ == Option::export_name) {
    export_name_ = data;
    return data.size() <= kMaximumStringSize;
  }
  OptionParser parser(data);
  export_name_ = parser.take_string();
  // The information requests need no evaluation: the reply always holds all that is supported.
  parser.take_bytes(parser.take_integer<Uint16>() * sizeof(Uint16));
  return parser.is_complete();
}

Task<void> Negotiation::list_exports(ExportCatalog& catalog) {
  co_await wait_for_request_rate();
  const Result<std::vector<std::string>> names = co_await catalog.list_names();
  if (!names) co_return queue_error(OptionReply::error_policy, names.error().message);
  for (const std::string& name : *names) {
    if (authorize_export(name)) {
      queue_reply(OptionReply::server, encode(Uint32(name.size())) + name);
    }
  }
  queue_reply(OptionReply::acknowledgement);
}

Task<void> Negotiation::negotiate_meta_contexts(std::string_view data, ExportCatalog& catalog) {
  const bool is_listing = option_ == Option::list_meta_context;
  if (!is_listing) contexts_ = {};
  if (!is_listing && !has_structured_replies_) {
    co_return queue_error(OptionReply::error_invalid, "metadata contexts need structured replies");
  }
  OptionParser parser(data);
  const std::string_view name = parser.take_string();
  const size_t query_count = parser.take_integer<Uint32>();
  std::vector<std::string_view> queries;
  while (queries.size() < query_count && parser.is_valid()) queries.push_back(parser.take_string());
  if (!parser.is_complete()) {
    co_return queue_error(OptionReply::error_invalid, describe_malformed_option(option_, data));
  }
  const auto is_matched = [&](std::string_view context) {
    return (is_listing && queries.empty()) ||
           std::ranges::any_of(queries, [&](std::string_view query) {
             return query == context ||
                    (is_listing && query.ends_with(':') && context.starts_with(query));
           });
  };
  std::vector<SnapshotRecord> bases;
  const std::string path = parse_export_name(name).volume_name;
  const bool is_bitmap_queried =
      (is_listing && queries.empty()) || std::ranges::any_of(queries, [](std::string_view query) {
        return query.starts_with("qemu:");
      });
  if (is_bitmap_queried && !parse_snapshot_path(path).snapshot_name.empty() &&
      authorize_export(path)) {
    co_await wait_for_request_rate();
    Result<std::vector<SnapshotRecord>> listed = co_await catalog.list_base_snapshots(path);
    if (!listed) co_return queue_error(OptionReply::error_unknown_export, listed.error().message);
    bases = *std::move(listed);
  }
  SessionFeatures contexts{.has_allocation_context = is_matched(kAllocationContext)};
  const auto queue_context = [&](size_t id, std::string_view context) {
    queue_reply(OptionReply::meta_context, encode(Uint32(is_listing ? 0 : id)).append(context));
  };
  if (contexts.has_allocation_context) queue_context(kAllocationContextId, kAllocationContext);
  for (const SnapshotRecord& base : bases) {
    const std::string context = std::string(kBitmapContextPrefix) + base.name;
    if (!is_matched(context)) continue;
    queue_context(kFirstBitmapContextId + contexts.bitmap_bases.size(), context);
    contexts.bitmap_bases.push_back(base.uuid);
  }
  if (!is_listing) {
    contexts_ = std::move(contexts);
    context_export_name_ = name;
  }
  queue_reply(OptionReply::acknowledgement);
}

void Negotiation::describe_export(const Volume& volume) {
  const bool has_one_connection = parse_export_name(export_name_).token.id != TokenId::none &&
                                  !volume.is_shared() && !volume.is_read_only();
  const ExportDescription description{
      .size = volume.get_size(),
      .flags = kHasFlags | kSupportsFlush | kSupportsFua | kSupportsTrim | kSupportsWriteZeroes |
               kSupportsCache | (has_one_connection ? 0 : kSupportsMultipleConnections) |
               (volume.is_read_only() ? kIsReadOnly : 0) |
               (has_structured_replies_ ? kSupportsDoNotFragment : 0)};
  if (option_ == Option::export_name) {
    output_ += encode(description);
    if (!omits_padding_) output_.append(kExportNamePaddingSize, '\0');
    return;
  }
  queue_reply(OptionReply::info, encode(ExportInfo{.description = description}));
  // Also for a shared volume. Below the minimum, qemu would read, modify and write whole blocks,
  // and so undo the writes of other clients, instead of getting EINVAL.
  queue_reply(OptionReply::info, encode(BlockSizeInfo{.minimum = 1,
                                                      .preferred = uint32_t{kBlockSize},
                                                      .maximum = kMaximumPayloadSize}));
  queue_reply(OptionReply::acknowledgement);
}

bool Negotiation::require_empty_data(std::string_view data) {
  if (data.empty()) return true;
  queue_error(OptionReply::error_invalid, fmt::format("option={} takes no data, but has length={}",
                                                      std::to_underlying(option_), data.size()));
  return false;
}

void Negotiation::queue_reply(OptionReply type, std::string_view data) {
  output_ += encode(OptionReplyHeader{.option = std::to_underlying(option_),
                                      .type = std::to_underlying(type),
                                      .length = static_cast<uint32_t>(data.size())});
  output_ += data;
}

void Negotiation::queue_error(OptionReply type, std::string_view message) {
  queue_reply(type, message.substr(0, kMaximumStringSize));
}

Task<Result<void>> Negotiation::send_output() {
  for (size_t offset = 0; offset < output_.size();) {
    const iovec buffer{output_.data() + offset, output_.size() - offset};
    offset += EVAC_CO_TRY(co_await stream_->write_some({&buffer, 1}));
  }
  output_.clear();
  co_return {};
}

Task<Result<void>> Negotiation::receive_exact(std::span<std::byte> destination) {
  while (!destination.empty()) {
    const iovec buffer{destination.data(), destination.size()};
    const size_t size = EVAC_CO_TRY(co_await stream_->read_some({&buffer, 1}));
    destination = destination.subspan(size);
  }
  co_return {};
}

}  // namespace evac::nbd
