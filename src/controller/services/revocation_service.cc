#include "controller/services/revocation_service.h"

#include "base/log.h"
#include "config/state_directory.h"
#include "net/tls/certificate_registry.h"
#include "net/tls/tls_files.h"
#include "protocol/access.h"

namespace evac {
namespace {

constexpr const char* kRevocationFileName = "revoked-serials";
constexpr Duration kConfirmationTimeout = 4 * kRevocationPollInterval;
/// A gateway that has been silent for longer counts as decommissioned.
constexpr Duration kFollowerRetention = 1h;
/// RFC 5280 limits a serial number to 20 bytes.
constexpr size_t kMaximumSerialLength = 40;
constexpr size_t kMaximumSubjectFieldLength = 64;

static_assert(2 * RevokeCertificatesRequest::kMaximumCertificateCount + 2 <=
              Transaction::kMaximumSize);

std::string make_revocation_key(std::string_view serial) {
  return fmt::format("{}{}", kRevocationPrefix, serial);
}

Result<void> validate_request(const RevokeCertificatesRequest& request) {
  if (request.certificates.size() > RevokeCertificatesRequest::kMaximumCertificateCount) {
    return make_error(ErrorCode::invalid_argument, "certificate_count={} exceeds {}",
                      request.certificates.size(),
                      RevokeCertificatesRequest::kMaximumCertificateCount);
  }
  for (const auto& [serial, role, name, expiry_time] : request.certificates) {
    if (serial.empty() || serial.size() > kMaximumSerialLength ||
        serial.find_first_not_of("0123456789ABCDEF") != std::string::npos ||
        std::max(role.size(), name.size()) > kMaximumSubjectFieldLength) {
      return make_error(ErrorCode::invalid_argument,
                        "the certificate with serial={:.64} has an invalid serial, role or name",
                        serial);
    }
    if (role == kEtcdRole) {
      return make_error(ErrorCode::invalid_argument,
                        "etcd does not check revocations, so the certificate of name={} ends only "
                        "with `evac certificates rotate`",
                        name);
    }
  }
  return {};
}

bool has_working_disk(const MapState& state, const std::string& server) {
  return !std::ranges::all_of(state.list_server_disks(server), &DiskRecord::is_lost);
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

Task<Result<void>> merge_revocation_file(StateDirectory& directory, CertificateRegistry& registry) {
  using Serials = std::vector<std::string>;
  const auto add_serials =
      [known = registry.list_revoked_serials()](const std::string& content) -> Result<std::string> {
    const Serials stored = content.empty() ? Serials() : EVAC_TRY(decode_value<Serials>(content));
    Serials merged;
    std::ranges::set_union(stored, known, std::back_inserter(merged));
    return merged.empty() ? "" : encode_value(merged);
  };
  const std::string content =
      EVAC_CO_TRY(co_await directory.update_file(kRevocationFileName, add_serials));
  if (!content.empty()) registry.revoke_serials(EVAC_CO_TRY(decode_value<Serials>(content)));
  co_return {};
}

RevocationService::RevocationService(ControllerState& controller, RpcServer& server,
                                     const ControllerOptions& options)
    : controller_(controller), options_(options) {
  server.add_method(*this, &RevocationService::watch_revocations);
  server.add_method(*this, &RevocationService::revoke_certificates);
  server.add_method(*this, &RevocationService::list_certificates);
  if (!options.certificates) return;
  controller.cache.add_listener([this](const auto& changes) { apply_changes(changes); });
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
  if (options_.state_directory != nullptr) tasks_.spawn(store_revocations());
}

Task<void> RevocationService::store_revocations() {
  const Result<void> stored =
      co_await merge_revocation_file(*options_.state_directory, *options_.certificates);
  if (stored) co_return;
  log_message(LogLevel::error, "cannot store the revoked serials: cause={}",
              stored.error().message);
}

Result<void> RevocationService::check_tls() const {
  if (options_.certificates) return {};
  return make_error(ErrorCode::invalid_argument, "the cluster does not use TLS");
}

Task<Result<WatchRevocationsRequest::Response>> RevocationService::watch_revocations(
    const WatchRevocationsRequest& request, const RpcServer::Peer& peer) {
  EVAC_CO_TRY(check_tls());
  // The first answer lets its receiver accept connections, so it must not be outdated.
  if (!request.digest) EVAC_CO_TRY(co_await controller_.prepare_read());
  followers_[peer->identity->name] = {request.digest, get_now()};
  follower_changed_.notify_all();
  WatchRevocationsRequest::Response response{options_.certificates->get_revocation_digest()};
  if (response.digest != request.digest) {
    response.serials = options_.certificates->list_revoked_serials();
  }
  co_return response;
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
        if (!state.is_upgraded()) {
          return make_error(ErrorCode::conflict,
                            "servers of version 0.1 ignore revocations; finish the upgrade first");
        }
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
  // A restarted controller has not heard from every server yet.
  for (const auto& [id, disk] : controller_.get_map().get_disks()) {
    if (!disk.is_lost()) followers_.try_emplace(disk.server, Follower{.request_time = get_now()});
  }
  // A server that this request cuts off cannot confirm it.
  for (const CertificateSummary& certificate : request.certificates) {
    if (request.is_forced) followers_.erase(certificate.name);
  }
  co_await follower_changed_.wait_until(get_now() + kConfirmationTimeout,
                                        [&] { return list_unconfirmed_names().empty(); });
  co_return RevokeCertificatesRequest::Response{list_unconfirmed_names()};
}

std::vector<std::string> RevocationService::list_unconfirmed_names() const {
  std::vector<std::string> names;
  for (const auto& [name, follower] : followers_) {
    if (follower.digest != options_.certificates->get_revocation_digest() &&
        get_now() < follower.request_time + kFollowerRetention) {
      names.push_back(name);
    }
  }
  return names;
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
