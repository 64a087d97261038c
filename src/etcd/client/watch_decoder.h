#pragma once

#include <deque>

#include "etcd/client/key_space.h"

namespace evac {

struct RevisionChanges {
  Revision revision = Revision::none;
  std::vector<KeyValue> changes;
};

/// Turns the body of a watch on all of etcd's keys into whole, consecutive revisions.
class WatchDecoder {
 public:
  /// Skips the events up to and including `revision`.
  explicit WatchDecoder(Revision revision) : base_revision_(revision), last_revision_(revision) {}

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
  std::string partial_line_;
  std::deque<RevisionChanges> revisions_;
};

}  // namespace evac
