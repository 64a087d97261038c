#include "etcd/client/watch_decoder.h"

namespace evac {

/// The watch starts at the last known revision, not after it, because etcd accepts a watch at the
/// compacted revision but has already dropped the deletions of that revision.
/// It does not ask for fragments: etcd's time to split a response is quadratic in its events.
std::string WatchDecoder::format_request() const {
  return fmt::format(R"({{"create_request":{{"key":"AA==","range_end":"AA==",)"
                     R"("start_revision":"{}"}}}})",
                     base_revision_);
}

Result<void> WatchDecoder::append_input(std::string_view bytes) {
  for (size_t end = bytes.find('\n'); end != std::string_view::npos; end = bytes.find('\n')) {
    partial_line_.append(bytes.substr(0, end));
    bytes.remove_prefix(end + 1);
    EVAC_TRY(decode_line(std::exchange(partial_line_, {})));
  }
  partial_line_.append(bytes);
  if (partial_line_.size() <= kMaximumHttpBodySize) return {};
  return make_error(ErrorCode::unavailable, "watch message exceeds limit={}", kMaximumHttpBodySize);
}

std::optional<RevisionChanges> WatchDecoder::take_revision() {
  if (revisions_.empty()) return std::nullopt;
  RevisionChanges revision = std::move(revisions_.front());
  revisions_.pop_front();
  return revision;
}

Result<void> WatchDecoder::decode_line(std::string_view line) {
  const Json message = EVAC_TRY(parse_json(line));
  const Json& result = get_field(message, "result");
  if (const uint64_t compacted = get_integer(result, "compact_revision"); compacted != 0) {
    return make_error(ErrorCode::not_found, "history after revision={} is compacted to revision={}",
                      last_revision_, compacted);
  }
  if (!result.is_object() || get_flag(result, "canceled")) {
    return make_error(ErrorCode::unavailable, "watch ended: {:.200}", line);
  }
  const std::span<const Json> events = get_array(result, "events");
  if (events.empty()) return {};
  for (const Json& event : events) EVAC_TRY(decode_event(event));
  return {};
}

Result<void> WatchDecoder::decode_event(const Json& event) {
  const Json& message = get_field(event, "kv");
  const Revision revision{get_integer(message, "mod_revision")};
  const std::hash<std::string_view> compute_hash;
  const uint64_t digest =
      compute_hash(get_text(message, "key")) ^ compute_hash(get_text(message, "value"));
  if (revision == base_revision_) {
    base_digest_ += digest;
    return {};
  }
  if (expected_digest_.value_or(base_digest_) != base_digest_) {
    return make_error(ErrorCode::not_found, "revision={} differs from the one that was delivered",
                      base_revision_);
  }
  if (revision != last_revision_ || revisions_.empty()) {
    if (std::to_underlying(revision) != std::to_underlying(last_revision_) + 1) {
      return make_error(ErrorCode::not_found, "watch has a gap: revision={} follows revision={}",
                        revision, last_revision_);
    }
    last_revision_ = revision;
    revisions_.push_back({revision, {}});
  }
  revisions_.back().digest += digest;
  std::optional<KeyValue> change = EVAC_TRY(decode_key_value(message));
  if (!change) return {};
  if (get_text(event, "type") == "DELETE") change->value.reset();
  revisions_.back().changes.push_back(std::move(*change));
  return {};
}

}  // namespace evac
