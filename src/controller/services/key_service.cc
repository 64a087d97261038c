#include "controller/services/key_service.h"

namespace evac {

KeyService::KeyService(ControllerState& controller, RpcServer& server,
                       RevocationService& revocations, StateDirectory* directory,
                       const std::string& name)
    : controller_(controller),
      revocations_(revocations),
      keys_(directory, {&KeyDescription::controllers, name}) {
  server.add_method(*this, &KeyService::exchange_keys);
  server.add_method(*this, &KeyService::record_disk_key);
  server.add_method(*this, &KeyService::list_keys);
  server.add_method(*this, &KeyService::rotate_key);
}

Task<Result<ExchangeKeysRequest::Response>> KeyService::exchange_keys(
    const ExchangeKeysRequest& request, const RpcServer::Peer& peer) {
  if (const std::optional<KeyFileReport>& file = request.server_file;
      file && !controller_.get_map().list_server_disks(file->process).empty()) {
    server_files_[file->process] = *file;
  }
  const auto is_new = [&](const ClusterKey& key) { return !keys_.find_key(key.description.id); };
  if (std::ranges::any_of(request.keys, is_new)) {
    EVAC_CO_TRY(co_await revocations_.check_key_source(request));
  }
  co_await keys_.merge_keys(request.keys);
  if (request.needs_key && !request.cluster_ids.empty()) {
    co_await keys_.create_key(request.cluster_ids.front(), 0);
  }
  EVAC_CO_TRY(revocations_.check_key_receiver(request, *peer));
  co_return ExchangeKeysRequest::Response{keys_.list_keys(request.cluster_ids)};
}

Task<Result<EmptyResponse>> KeyService::record_disk_key(const RecordDiskKeyRequest& request,
                                                        const RpcServer::Peer& peer) {
  EVAC_CO_TRY(co_await controller_.cache.catch_up());
  EVAC_CO_TRY(controller_.check_reconciled());
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        const DiskRecord* stored = state.find_disk(request.disk);
        if (stored == nullptr || stored->shard_instance != request.shard_instance) {
          return make_error(ErrorCode::not_found, "the sender does not serve {}", request.disk);
        }
        DiskRecord record = *stored;
        if (std::exchange(record.key_id, request.key_id) != request.key_id) {
          add_guarded_change(transaction, state, encode_record(make_disk_key(record.id), record));
        }
        return {};
      }));
  co_return EmptyResponse{};
}

Task<Result<ListKeysRequest::Response>> KeyService::list_keys(const ListKeysRequest& /*request*/) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  co_await keys_.merge_keys({});
  const ClusterRecord& cluster = *controller_.get_map().get_cluster();
  ListKeysRequest::Response response{.controller_file = keys_.describe_file()};
  for (const auto& [server, file] : server_files_) response.server_files.push_back(file);
  for (const ClusterKey& key : keys_.list_keys(cluster.list_ids()))
    response.keys.push_back(key.description);
  if (const auto current = keys_.find_current_key(cluster.id))
    response.current_key_id = current->description.id;
  co_return response;
}

Task<Result<RotateKeyRequest::Response>> KeyService::rotate_key(const RotateKeyRequest& request) {
  EVAC_CO_TRY(co_await controller_.prepare_read());
  EVAC_CO_TRY(controller_.check_reconciled());
  co_return RotateKeyRequest::Response{
      co_await keys_.create_key(controller_.get_map().get_cluster()->id, request.generation)};
}

}  // namespace evac
