#include "controller/services/revocation_service.h"

#include <ranges>

#include "base/log.h"
#include "config/revocation_file.h"
#include "controller/services/record_wait.h"
#include "net/tls/certificate_registry.h"
#include "net/tls/tls_files.h"
#include "protocol/access.h"
#include "protocol/recovery_messages.h"

namespace evac {
namespace {

constexpr Duration kConfirmationTimeout = 8 * kRevocationPollInterval;
/// A check visits every disk of the map.
constexpr Duration kConfirmationCheckInterval = 50ms;
/// For a follower that the map does not list.
constexpr Duration kFollowerRetention = 1h;
constexpr size_t kMaximumSubjectFieldLength = 64;

static_assert(2 * RevokeCertificatesRequest::kMaximumCertificateCount + 2 <=
              Transaction::kMaximumSize);

std::string make_revocation_key(std::string_view serial) {
  return fmt::format("{}{}", kRevocationPrefix, serial);
}

/// Returns the keys for as many of the `serials` that `state` lacks as fit beside a timeline.
Transaction encode_missing_serials(const MapState& state, const std::vector<std::string>& serials) {
  Transaction transaction;
  for (const std::string& serial : serials) {
    if (state.find_stored_value(make_revocation_key(serial)) != nullptr) continue;
    const std::string key = fmt::format("{}{}", kRevokedSerialPrefix, serial);
    if (state.make_condition(key).revision != Revision::none) continue;
    add_guarded_change(transaction, state, encode_record(key, CertificateSummary{serial}));
    if (transaction.changes.size() + 1 == Transaction::kMaximumSize) break;
  }
  return transaction;
}

Result<void> validate_request(const RevokeCertificatesRequest& request) {
  if (request.certificates.size() > RevokeCertificatesRequest::kMaximumCertificateCount) {
    return make_error(ErrorCode::invalid_argument, "certificate_count={} exceeds {}",
                      request.certificates.size(),
                      RevokeCertificatesRequest::kMaximumCertificateCount);
  }
  for (const auto& [serial, role, name, expiry_time] : request.certificates) {
    if (!is_valid_serial(serial) ||
        std::max(role.size(), name.size()) > kMaximumSubjectFieldLength) {
      return make_error(ErrorCode::invalid_argument,
                        "the certificate with serial={:.64} has an invalid serial, role or name",
                        serial);
    }
    if (role == kEtcdRole) {
      return make_error(
          ErrorCode::invalid_argument,
          "etcd does not check revocations of its members, so the certificate of name={} ends only "
          "with `evac certificates rotate`",
          name);
    }
  }
  return {};
}

bool has_other_revocations(const ExchangeKeysRequest& request, const ControllerOptions& options) {
  return options.certificates && request.revocation_digest &&
         request.revocation_digest != options.certificates->get_revocation_digest();
}

bool has_working_disk(const MapState& state, const std::string& server) {
  return !std::ranges::all_of(state.list_server_disks(server), &DiskRecord::is_lost);
}

/// False if the map can have replaced a lost one. One or two servers can have blank disks.
bool is_established(const MapState& state) {
  if (state.get_last_volume_id() != VolumeId::none) return true;
  std::set<std::string_view> servers;
  for (const auto& [id, disk] : state.get_disks()) {
    servers.insert(disk.server);
    if (servers.size() == kReplicaCount) return true;
  }
  return false;
}

/// True unless `used` shows that no server depends on `certificate`. Controllers do not see each
/// other's certificates, nor that of a stopped server.
bool may_be_needed(const MapState& state, const CertificateSummary& certificate,
                   const std::vector<CertificateSummary>& used) {
  if (certificate.role == kControllerRole) return true;
  if (certificate.role != kStorageRole && certificate.role != kGatewayRole) return false;
  if (std::ranges::binary_search(used, certificate.serial, {}, &CertificateSummary::serial))
    return true;
  return has_working_disk(state, certificate.name) &&
         std::ranges::count(used, certificate.name, &CertificateSummary::name) == 0;
}

}  // namespace

RevocationService::RevocationService(ControllerState& controller, RpcServer& server,
                                     const ControllerOptions& options,
                                     const ProcessMonitor& processes)
    : controller_(controller), options_(options), processes_(processes) {
  server.add_method(*this, &RevocationService::watch_revocations);
  server.add_method(*this, &RevocationService::list_revoked_serials);
  server.add_method(*this, &RevocationService::revoke_certificates);
  server.add_method(*this, &RevocationService::list_certificates);
  if (!options.certificates) return;
  controller.cache.add_listener([this](const auto& changes) { apply_changes(changes); });
  tasks_.spawn(publish_missing_serials());
}

void RevocationService::apply_changes(const MapState::Changes& changes) {
  std::vector<std::string> serials;
  for (const std::string& key : changes.copied_keys) {
    const std::string* value = controller_.get_map().find_stored_value(key);
    if (value == nullptr || !key.starts_with(kRevocationPrefix)) continue;
    const std::string& serial = serials.emplace_back(key.substr(kRevocationPrefix.size()));
    revoked_[serial] =
        decode_record<CertificateSummary>(*value).value_or(CertificateSummary{serial});
  }
  if (serials.empty()) return;
  options_.certificates->revoke_serials(serials);
  tasks_.spawn(store_revocations());
}

Task<void> RevocationService::store_revocations(std::vector<std::string> serials) {
  if (options_.state_directory == nullptr) co_return options_.certificates->revoke_serials(serials);
  const Result<void> stored = co_await merge_revocation_file(
      *options_.state_directory, *options_.certificates, std::move(serials));
  if (stored) co_return;
  log_message(LogLevel::error, "cannot store the revoked serials: cause={}",
              stored.error().message);
}

Task<void> RevocationService::publish_missing_serials() {
  for (;; co_await sleep_for(kRevocationPollInterval)) {
    if (!controller_.get_map().get_cluster()) continue;
    Transaction transaction = encode_missing_serials(controller_.get_map(),
                                                     options_.certificates->list_revoked_serials());
    if (transaction.changes.empty()) continue;
    // The next iteration retries a failure.
    std::ignore = co_await controller_.cache.catch_up_by_commit(std::move(transaction));
  }
}

Result<void> RevocationService::check_tls() const {
  if (options_.certificates) return {};
  return make_error(ErrorCode::invalid_argument, "the cluster does not use TLS");
}

Task<Result<bool>> RevocationService::is_map_authoritative() {
  if (!controller_.cache.is_fresh()) co_return make_error(ErrorCode::retry, "etcd is unreachable");
  EVAC_CO_TRY(co_await controller_.prepare_read());
  co_return is_established(controller_.get_map()) && controller_.check_reconciled();
}

std::vector<std::string> RevocationService::corroborate_serials(
    const std::string& server, const std::vector<std::string>& serials) {
  named_serials_.erase(server);
  std::vector<std::string> corroborated;
  std::ranges::copy_if(serials, std::back_inserter(corroborated), [&](const std::string& serial) {
    return std::ranges::any_of(named_serials_,
                               [&](const auto& other) { return other.second.contains(serial); });
  });
  named_serials_[server] = {serials.begin(), serials.end()};
  return corroborated;
}

Result<void> RevocationService::check_operator(const RpcPeer& peer, uint16_t method) const {
  // `evac status` tells why the map is empty. No other role can change a map without volumes.
  const bool is_command = Method{method} >= Method::create_volume &&
                          Method{method} != Method::get_status &&
                          Method{method} != Method::list_disks;
  // One or two servers can have missed a revocation, but `evac disk fail` must work beside the last
  // server of an established map. That map can be rolled back until the servers confirm it.
  // Once one of them shows that it was, it counts as lost.
  const bool is_map_established =
      is_established(controller_.get_map()) && controller_.check_reconciled();
  const size_t required_count = is_map_established ? 1 : kReplicaCount;
  if (!is_command || !peer.identity || peer.identity->role != kOperatorRole ||
      reporting_servers_.size() >= required_count ||
      (is_map_established && controller_.cache.is_confirmed())) {
    return {};
  }
  return make_error(ErrorCode::retry,
                    "{} of {} required storage servers have reported the revoked certificates, and "
                    "{}; start more of them",
                    reporting_servers_.size(), required_count,
                    controller_.cache.is_loaded() ? "the map can be new, lost or rolled back"
                                                  : "the map is not loaded");
}

Task<Result<void>> RevocationService::check_key_source(const ExchangeKeysRequest& request) {
  if (!has_other_revocations(request, options_)) co_return {};
  // The sender can know serials that the map has never held, such as those of a former cluster.
  const bool is_authoritative = (co_await is_map_authoritative()).value_or(false);
  const MapState& state = controller_.get_map();
  const auto [timeline, revision] = request.position;
  if (is_authoritative && revision != Revision::none && revision <= state.get_revision() &&
      state.find_timeline(revision) == timeline) {
    co_return {};
  }
  co_return make_error(ErrorCode::retry, "the controller lacks revocations of the sender");
}

Result<void> RevocationService::check_key_receiver(const ExchangeKeysRequest& request,
                                                   const RpcPeer& peer) const {
  if (!has_other_revocations(request, options_)) return {};
  const auto follower = followers_.find({kStorageRole, peer.identity->name});
  if (follower != followers_.end() &&
      follower->second.digest == options_.certificates->get_revocation_digest()) {
    return {};
  }
  return make_error(ErrorCode::retry, "server name={} has not confirmed the revocations",
                    peer.identity->name);
}

Task<Result<WatchRevocationsRequest::Response>> RevocationService::watch_revocations(
    const WatchRevocationsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_tls());
  const std::string& role = peer->identity->role;
  const std::string& certificate_name = peer->identity->name;
  std::vector<std::string> serials = request.serials;
  std::erase_if(serials, [&](const std::string& serial) {
    return !is_valid_serial(serial) || options_.certificates->is_revoked(serial);
  });
  // While the map can tell, a stolen storage certificate must not revoke others. Without etcd,
  // it is unknown whether the map can, and a revocation is permanent.
  if (role == kStorageRole && !serials.empty()) {
    const Result<bool> is_authoritative = co_await is_map_authoritative();
    if (!is_authoritative) {
      std::vector<std::string> corroborated = corroborate_serials(certificate_name, serials);
      if (!corroborated.empty()) co_await store_revocations(std::move(corroborated));
    } else if (!*is_authoritative) {
      co_await store_revocations(std::exchange(serials, {}));
    }
  }
  if (role == kStorageRole && serials.empty() &&
      (!request.serials.empty() ||
       request.digest == options_.certificates->get_revocation_digest())) {
    reporting_servers_.insert(certificate_name);
  }
  // The first answer lets its receiver accept connections, so it must not be outdated.
  if (!request.digest) EVAC_CO_TRY(co_await controller_.prepare_read());
  const bool has_own_name = role == kGatewayRole && !request.name.empty();
  followers_[{role, has_own_name ? request.name : certificate_name}] = {request.digest, get_now(),
                                                                        request.controllers};
  WatchRevocationsRequest::Response response{options_.certificates->get_revocation_digest()};
  if (response.digest != request.digest) {
    response.serials = options_.certificates->list_revoked_serials();
  }
  if (!request.digest || controller_.cache.is_fresh()) {
    response.witnesses = witness_cache_.list_witnesses(controller_.get_map(), get_now());
  }
  co_return response;
}

Task<Result<ListRevokedSerialsRequest::Response>> RevocationService::list_revoked_serials(
    const ListRevokedSerialsRequest& /*request*/) {
  EVAC_CO_TRY(check_tls());
  co_return ListRevokedSerialsRequest::Response{options_.certificates->list_revoked_serials()};
}

Result<void> RevocationService::check_lockout(const RevokeCertificatesRequest& request,
                                              const RpcPeer& peer) const {
  const std::vector<CertificateSummary> used = options_.certificates->list_certificates();
  for (const CertificateSummary& certificate : request.certificates) {
    if (revoked_.contains(certificate.serial)) continue;
    if (certificate.serial == request.sender_serial) {
      return make_error(ErrorCode::conflict,
                        "name={} cannot revoke the certificate that it uses; run the command with "
                        "the certificate of another operator",
                        peer.identity->name);
    }
    if (!request.is_forced && may_be_needed(controller_.get_map(), certificate, used)) {
      return make_error(ErrorCode::conflict,
                        "revoking serial={} could cut off the {} name={}; renew its certificate "
                        "and restart it first, or pass --force",
                        certificate.serial, certificate.role, certificate.name);
    }
    // Another controller takes the request, unless this one is the last.
    if (certificate.serial == options_.certificate_serial) {
      return make_error(ErrorCode::retry,
                        "the certificate of controller name={} can be revoked only while another "
                        "controller with a valid certificate runs",
                        certificate.name);
    }
  }
  return {};
}

Task<Result<RevokeCertificatesRequest::Response>> RevocationService::revoke_certificates(
    const RevokeCertificatesRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_tls());
  EVAC_CO_TRY(validate_request(request));
  EVAC_CO_TRY(co_await controller_.update_map(
      peer, [&](const MapState& state, Transaction& transaction) -> Result<void> {
        EVAC_TRY(check_lockout(request, *peer));
        std::set<std::string_view> serials;
        for (const CertificateSummary& certificate : request.certificates) {
          if (revoked_.contains(certificate.serial) || !serials.insert(certificate.serial).second) {
            continue;
          }
          add_guarded_change(transaction, state,
                             encode_record(make_revocation_key(certificate.serial), certificate));
          transaction.changes.push_back(
              encode_event("revoked", DiskId::none,
                           fmt::format("certificate of role={} name={} serial={}, by operator={}",
                                       certificate.role, certificate.name, certificate.serial,
                                       peer->identity->name)));
        }
        if (serials.empty()) return {};
        // Of two requests that revoke each other's sender or controller, only one commits.
        for (const std::string& serial : {request.sender_serial, options_.certificate_serial}) {
          if (revoked_.contains(serial)) {
            return make_error(ErrorCode::retry, "the certificate with serial={} is revoked",
                              serial);
          }
          transaction.conditions.push_back(state.make_condition(make_revocation_key(serial)));
        }
        return {};
      }));
  // A server that this request cuts off cannot confirm it.
  for (const CertificateSummary& certificate : request.certificates) {
    if (request.is_forced) followers_.erase({certificate.role, certificate.name});
  }
  const TimePoint deadline = get_now() + kConfirmationTimeout;
  // The members of etcd poll like the followers, but confirm nothing.
  if (std::ranges::count(request.certificates, kControllerRole, &CertificateSummary::role) > 0) {
    co_await sleep_for(2 * kRevocationPollInterval);
  }
  const Result<void> stored = co_await confirm_stored_change(controller_);
  while (get_now() < deadline && !list_unconfirmed_names(request).empty()) {
    co_await sleep_for(kConfirmationCheckInterval);
  }
  co_return RevokeCertificatesRequest::Response{list_unconfirmed_names(request),
                                                stored ? "" : stored.error().message};
}

std::vector<std::string> RevocationService::list_unconfirmed_names(
    const RevokeCertificatesRequest& request) const {
  const uint64_t digest = options_.certificates->get_revocation_digest();
  // The map also lists the processes that this controller has never heard from.
  std::set<std::pair<std::string, std::string>> unconfirmed;
  for (const auto& [id, disk] : controller_.get_map().get_disks()) {
    if (!disk.is_lost()) unconfirmed.emplace(kStorageRole, disk.server);
  }
  std::map<std::string, std::string> controller_names;
  for (const ProcessSummary& process : processes_.list_processes()) {
    if (process.role == kGatewayRole) unconfirmed.emplace(kGatewayRole, process.name);
    if (process.role == kControllerRole) controller_names[process.address] = process.name;
  }
  std::map<std::string, bool> is_confirmed_by_address;
  for (const auto& [process, follower] : followers_) {
    if (get_now() >= follower.request_time + kFollowerRetention) continue;
    if (follower.digest == digest) {
      unconfirmed.erase(process);
    } else {
      unconfirmed.insert(process);
    }
    for (const ControllerDigest& controller : follower.controllers) {
      is_confirmed_by_address[controller.address] |= controller.digest == digest;
    }
  }
  for (const auto& [address, is_confirmed] : is_confirmed_by_address) {
    const std::string& name = controller_names[address];
    if (!is_confirmed && name != options_.name) {
      unconfirmed.emplace(kControllerRole, name.empty() ? address : name);
    }
  }
  for (const CertificateSummary& certificate : request.certificates) {
    if (request.is_forced) unconfirmed.erase({certificate.role, certificate.name});
  }
  const auto names = std::views::values(unconfirmed);
  return {names.begin(), names.end()};
}

Task<Result<ListCertificatesRequest::Response>> RevocationService::list_certificates(
    const ListCertificatesRequest& /*request*/) {
  EVAC_CO_TRY(check_tls());
  EVAC_CO_TRY(co_await controller_.prepare_read());
  ListCertificatesRequest::Response response{options_.certificates->list_certificates()};
  for (const auto& [serial, certificate] : revoked_) response.revoked.push_back(certificate);
  co_return response;
}

}  // namespace evac
