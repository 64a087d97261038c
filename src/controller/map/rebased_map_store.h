#pragma once

#include "map/map_store.h"

namespace evac {

/// Adds a constant to the revisions of a store. A restored map lives in a store that counts from 1
/// again, while disks and clients remember revisions and generations of the lost one.
class RebasedMapStore final : public MapStore {
 public:
  RebasedMapStore(MapStore& store, Revision base)
      : store_(store), base_(std::to_underlying(base)) {}

  Task<Result<Revision>> commit(Transaction transaction) override {
    for (Transaction::Condition& condition : transaction.conditions) {
      if (condition.revision != Revision::none) {
        condition.revision = subtract_base(condition.revision);
      }
    }
    co_return add_base(EVAC_CO_TRY(co_await store_.commit(std::move(transaction))));
  }

  Task<Result<Revision>> get_revision() override {
    co_return add_base(EVAC_CO_TRY(co_await store_.get_revision()));
  }

  Task<Result<Revision>> load_snapshot(KeyVisitor visitor) override {
    co_return add_base(EVAC_CO_TRY(co_await store_.load_snapshot(
        [&](const KeyValue& key, Revision revision) { visitor(key, add_base(revision)); })));
  }

  Task<Error> watch_changes(Revision revision, ChangeVisitor visitor) override {
    co_return co_await store_.watch_changes(
        subtract_base(revision), [&](const std::vector<KeyValue>& changes, Revision committed) {
          visitor(changes, add_base(committed));
        });
  }

  Task<std::vector<StoreMember>> probe_members(Duration timeout) override {
    return store_.probe_members(timeout);
  }

 private:
  Revision add_base(Revision revision) const {
    return Revision{std::to_underlying(revision) + base_};
  }
  Revision subtract_base(Revision revision) const {
    return Revision{std::to_underlying(revision) - base_};
  }

  MapStore& store_;
  uint64_t base_;
};

}  // namespace evac
