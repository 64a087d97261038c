#include "client/resolution_merger.h"

namespace evac {

Task<Result<Block>> ResolutionMerger::resolve_block(Key key, uint64_t sequence_number,
                                                    TimePoint deadline, Resolver resolve) {
  while (resolutions_.contains(key)) {
    const std::shared_ptr<Resolution> other = resolutions_.at(key);
    if (!co_await other->ended.wait_until(deadline)) co_return co_await resolve();
    if (other->block && sequence_number <= other->last_sequence_number) co_return *other->block;
  }
  const auto resolution = std::make_shared<Resolution>(last_sequence_number_);
  resolutions_.emplace(key, resolution);
  const ScopeExit end([&] {
    resolutions_.erase(key);
    resolution->ended.notify_all();
  });
  resolution->block = EVAC_CO_TRY(co_await resolve());
  co_return *resolution->block;
}

}  // namespace evac
