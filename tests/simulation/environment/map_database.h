#pragma once

#include <map>

#include "map/map_store.h"
#include "simulation/environment/network_fabric.h"

namespace evac::simulation {

struct MapConditions {
  /// Probability of each of these: a request is lost, its response is lost, a transaction is
  /// applied after its caller has timed out, a transaction is sent twice.
  double fault_probability = 0;
  /// Probability that a watch stalls before a revision, for up to `maximum_watch_lag`.
  double watch_lag_probability = 0;
  Duration maximum_watch_lag = 2s;
  /// If set, get_revision returns it, as a deposed etcd leader can.
  std::optional<Revision> stale_revision;
  /// Transactions that change this key fail.
  std::optional<std::string> read_only_key;
  /// Each transaction is applied this much later.
  Duration commit_delay{};
};

/// An in-memory linearizable replacement of etcd. It is the host kHost of the network, so
/// partitions and power loss make it unavailable. Only restore_image loses a commit.
class MapDatabase {
 public:
  static constexpr const char* kHost = "map";

  struct StoredValue {
    std::string value;
    Revision revision;
  };
  /// A copy of the data directories of all members. The default is an empty database.
  struct Image {
    Revision revision{1};
    std::map<std::string, StoredValue> values;
  };

  MapDatabase(Simulator& simulator, NetworkFabric& fabric)
      : simulator_(simulator), fabric_(fabric) {}

  /// Returns the client of one process on `host`.
  std::unique_ptr<MapStore> create_store(std::string host);

  /// From now on, committed entries lose the fields that a map of `format_version` did not store.
  /// That yields the histories of migrated data.
  void set_entry_format(uint8_t format_version) { entry_format_version_ = format_version; }
  void set_conditions(const MapConditions& conditions) { conditions_ = conditions; }
  /// `observer` is called at the instant of every commit.
  void add_observer(MapStore::ChangeVisitor observer) { observers_.push_back(std::move(observer)); }
  /// Discards the history, so that every watch that lags needs a new snapshot.
  void compact_history() { history_.clear(); }
  Revision get_revision() const { return revision_; }
  Image save_image() const { return {revision_, values_}; }
  void restore_image(Image image);

 private:
  class Client;

  Result<Revision> apply_transaction(const Transaction& transaction);

  Simulator& simulator_;
  NetworkFabric& fabric_;
  MapConditions conditions_;
  uint8_t entry_format_version_ = UINT8_MAX;
  Revision revision_{1};
  std::map<std::string, StoredValue> values_;
  std::map<Revision, std::vector<KeyValue>> history_;
  std::vector<MapStore::ChangeVisitor> observers_;
  IntrusiveList<ListHook> clients_;
};

}  // namespace evac::simulation
