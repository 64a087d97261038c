#include "fleet/model_cluster.h"

#include "controller/controller.h"

namespace evac::fleet {
namespace {

[[noreturn]] void abort_on_error(std::string_view process, const Error& error) {
  fmt::print(stderr, "process={} ended: {}\n", process, error.message);
  std::abort();
}

}  // namespace

ModelCluster::ModelCluster(uint64_t seed)
    : simulator_(seed),
      controller_(simulator_, fabric_, "controller", [this](Network& network) -> Task<void> {
        const std::unique_ptr<MapStore> store = database_.create_store("controller");
        abort_on_error("controller", co_await run_controller(network, *store,
                                                             {"controller", kControllerAddress}));
      }) {
  database_.add_observer([this](const std::vector<KeyValue>& changes, Revision revision) {
    for (const KeyValue& change : changes) apply_change(change, revision);
    for (const DiskId disk : map_.take_changes().disk_records)
      model_.add_disk(*map_.find_disk(disk));
  });
}

void ModelCluster::apply_change(const KeyValue& change, Revision revision) {
  if (change.key.starts_with(kPagePrefix)) {
    ExtentId extent = *parse_page_key(change.key);
    for (const ExtentPage page = *decode_record<ExtentPage>(*change.value);
         const ExtentEntry& after : page) {
      const FoundEntry before = map_.find_entry(extent);
      if (before == nullptr || before->epoch != after.epoch) {
        if (entry_observer_) entry_observer_(extent, before.get(), after);
        model_.change_entry(extent, before.get(), after);
      }
      ++extent.index;
    }
  }
  EVAC_CHECK(map_.apply(change, revision).has_value());
}

void ModelCluster::add_shard(fake::ShardOptions options) {
  while (stopped_servers_.contains(options.server)) run_for(1s);
  std::deque<simulation::Machine>& shards = servers_[options.server];
  options.shard_index = shards.size();
  options.address = fmt::format("{}:{}", options.server, shards.size() + 1);
  options.controllers = {kControllerAddress};
  options.extent_blocks = model_.get_extent_blocks();
  disk_count_ += options.firmwares.size();
  shards.emplace_back(
      simulator_, fabric_, options.server, [this, options](Network& network) -> Task<void> {
        abort_on_error(options.address,
                       (co_await fake::run_shard(network, model_, counters_, options)).error());
      });
}

void ModelCluster::wait_for_shards() {
  while (map_.get_disks().size() < disk_count_) run_for(100ms);
  run_for(2 * kHeartbeatInterval);
}

void ModelCluster::replace_conditions(const std::string& server, DiskCondition before,
                                      DiskCondition after) {
  for (const DiskRecord* record : map_.list_server_disks(server)) {
    if (model_.get_condition(record->id) == before) model_.set_condition(record->id, after);
  }
}

void ModelCluster::restart_server(const std::string& server, Duration downtime) {
  if (!stopped_servers_.insert(server).second) return;
  for (simulation::Machine& shard : servers_.at(server))
    shard.stop_process(simulation::StopKind::kill);
  replace_conditions(server, DiskCondition::working, DiskCondition::stopped);
  simulator_.schedule_event(downtime, [this, server] {
    stopped_servers_.erase(server);
    replace_conditions(server, DiskCondition::stopped, DiskCondition::working);
    std::ranges::for_each(servers_.at(server), &simulation::Machine::start_process);
  });
}

void ModelCluster::restart_controller() {
  controller_.stop_process(simulation::StopKind::kill);
  controller_.start_process();
}

Result<Revision> ModelCluster::commit_transaction(Transaction transaction) {
  return run_as_operator<Revision>([&](Network&) -> Task<Result<Revision>> {
    const std::unique_ptr<MapStore> store = database_.create_store("operator");
    co_return co_await store->commit(std::move(transaction));
  });
}

void ModelCluster::run_for(Duration duration) {
  bool has_elapsed = false;
  simulator_.schedule_event(duration, [&] { has_elapsed = true; });
  while (!has_elapsed) EVAC_CHECK(simulator_.run_event());
}

}  // namespace evac::fleet
