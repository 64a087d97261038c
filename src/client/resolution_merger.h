#pragma once

#include <functional>
#include <map>
#include <memory>

#include "protocol/block.h"
#include "runtime/signal.h"

namespace evac {

/// Lets the concurrent reads of one block share a resolution, so that its disk reads and transfers
/// do not grow with the queue depth. A read uses only a resolution that has started after it.
class ResolutionMerger {
 public:
  /// The block's number, and the generation of the read.
  using Key = std::pair<uint64_t, Generation>;
  using Resolver = std::function<Task<Result<Block>>()>;

  /// `last_sequence_number` counts the operations that have started, and must outlive this object.
  explicit ResolutionMerger(const uint64_t& last_sequence_number)
      : last_sequence_number_(last_sequence_number) {}

  /// Returns the result of another read's resolution, or else that of `resolve`. From `deadline`
  /// on, the read with `sequence_number` no longer waits for others.
  Task<Result<Block>> resolve_block(Key key, uint64_t sequence_number, TimePoint deadline,
                                    Resolver resolve);

 private:
  struct Resolution {
    /// The reads up to this number had started before the resolution.
    uint64_t last_sequence_number = 0;
    std::optional<Block> block;
    Signal ended;
  };

  const uint64_t& last_sequence_number_;
  std::map<Key, std::shared_ptr<Resolution>> resolutions_;
};

}  // namespace evac
