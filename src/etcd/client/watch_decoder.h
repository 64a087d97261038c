#pragma once

#include <deque>

#include "etcd/client/key_space.h"

namespace evac {

struct RevisionChanges {
  Revision revision = Revision::none;
  std::vector<KeyValue> changes;
  /// Covers all keys and values of the revision, including the random id of its commit.
  uint64_t digest = 0;
};

/// Turns the body of a watch on all of etcd's keys into whole, consecutive revisions.
class WatchDecoder {
 public:
  /// Skips the events up to and including `revision`. If `digest` is given and is not that of
  /// `revision`, etcd has another history, and nothing is decoded.
  explicit WatchDecoder(Revision revision, std::optional<uint64_t> digest = std::nullopt)
      : base_revision_(revision), last_revision_(revision), expected_digest_(digest) {}

  /// Returns the body of the request that this decoder expects the response to.
  std::string format_request() const;

  /// Decodes the next bytes of the body. ErrorCode::not_found means that history is missing; after
  /// any other error a new watch can continue.
  Result<void> append_input(std::string_view bytes);
  /// Returns the oldest decoded revision. After an error the last one can be incomplete.
  std::optional<RevisionChanges> take_revision();

 private:
  Result<void> decode_line(std::string_view line);
  Result<void> decode_event(const Json& event);

  Revision base_revision_;
  Revision last_revision_;
  std::optional<uint64_t> expected_digest_;
  uint64_t base_digest_ = 0;
  std::string partial_line_;
  std::deque<RevisionChanges> revisions_;
};

}  // namespace evac
