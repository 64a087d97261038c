#include "controller/services/audit_description.h"

#include <fmt/ranges.h>

#include "config/units.h"
#include "map/snapshots.h"
#include "protocol/admin_messages.h"
#include "protocol/certificate_messages.h"
#include "protocol/client_messages.h"
#include "protocol/key_messages.h"
#include "protocol/loss_messages.h"
#include "protocol/maintenance_messages.h"
#include "protocol/mirror_messages.h"
#include "protocol/recovery_messages.h"
#include "protocol/snapshot_messages.h"
#include "protocol/space_messages.h"
#include "protocol/storage_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/upgrade_messages.h"

namespace evac {
namespace {

/// Larger requests are recorded without their arguments.
constexpr size_t kMaximumDecodedSize = kMiB;

std::string describe_targets(const std::vector<MaintenanceTarget>& targets) {
  std::vector<std::string> texts(targets.size());
  std::ranges::transform(targets, texts.begin(), describe_target);
  return fmt::to_string(fmt::join(texts, " "));
}

std::string describe_retention(const SnapshotOptions& options) {
  return fmt::format("keep={} lock={}", format_exact_duration(options.keep_duration),
                     format_exact_duration(options.lock_duration));
}

/// Has one overload for each request type.
class Describer {
 public:
  using Description = RequestDescription;

  explicit Describer(const MapState& state) : state_(state) {}

  Description operator()(const OpenVolumeRequest& request) const {
    return {"open", request.name, request.is_read_only ? "read-only" : "", request.client};
  }
  Description operator()(const ClaimVolumeRequest& request) const {
    return {"take ownership", get_name(request.header.volume),
            request.is_standby ? "live migration" : "", request.header.client};
  }
  Description operator()(const CreateVolumeRequest& request) const {
    return {"volume create", request.name,
            fmt::format("size={} shared={}", format_size(request.size_bytes), request.is_shared)};
  }
  Description operator()(const GrowVolumeRequest& request) const {
    return {"volume grow", get_name(request.volume), "size=" + format_size(request.size_bytes)};
  }
  Description operator()(const DeleteVolumeRequest& request) const {
    return {"volume delete", get_name(request.volume),
            fmt::format("force={} purge={}", request.is_forced, request.is_purge)};
  }
  Description operator()(const FenceVolumeRequest& request) const {
    return {"volume fence", get_name(request.volume), "owner=" + request.owner};
  }
  Description operator()(const UnfenceVolumeRequest& request) const {
    return {"volume unfence", get_name(request.volume), "owner=" + request.owner};
  }
  Description operator()(const RestoreVolumeRequest& request) const {
    return {"volume restore", get_name(request.volume), "name=" + request.name};
  }
  Description operator()(const PurgeVolumeRequest& request) const {
    return {"volume purge", get_name(request.volume)};
  }
  Description operator()(const RenameVolumeRequest& request) const {
    return {"volume rename", request.name, "new_name=" + request.new_name};
  }
  Description operator()(const ReserveVolumeRequest& request) const {
    return {request.is_reserved ? "volume reserve" : "volume unreserve", get_name(request.volume)};
  }
  Description operator()(const CreateSnapshotRequest& request) const {
    return {"snapshot create", request.target,
            fmt::format("snapshot={} {}", request.name, describe_retention(request.options))};
  }
  Description operator()(const DeleteSnapshotsRequest& request) const {
    return describe_snapshots("snapshot delete", request.snapshots, "");
  }
  Description operator()(const LockSnapshotsRequest& request) const {
    return describe_snapshots("snapshot lock", request.snapshots,
                              " for=" + format_exact_duration(request.duration));
  }
  Description operator()(const HoldSnapshotsRequest& request) const {
    return describe_snapshots(request.is_release ? "snapshot release" : "snapshot hold",
                              request.snapshots, " hold=" + request.hold);
  }
  Description operator()(const SetSnapshotPolicyRequest& request) const {
    if (request.period == 0s)
      return {"snapshot policy remove", request.target, "policy=" + request.name};
    return {
        "snapshot policy set", request.target,
        fmt::format("policy={} every={} {}", request.name, format_exact_duration(request.period),
                    describe_retention(request.options))};
  }
  Description operator()(const SetGroupRequest& request) const {
    return {request.volumes.empty() ? "group delete" : "group create", request.name,
            fmt::to_string(fmt::join(request.volumes, " "))};
  }
  Description operator()(const SetMirrorRoleRequest& request) const {
    constexpr std::array kActions = {"mirror promote", "mirror demote", "mirror start"};
    const size_t index = std::to_underlying(request.role);
    return {index < kActions.size() ? kActions[index] : "mirror", request.target, request.source};
  }
  Description operator()(const BeginTransferRequest& request) const {
    return {"begin transfer", get_name(request.volume), request.transfer.command};
  }
  Description operator()(const FinishTransferRequest& request) const {
    return {"finish transfer", get_name(request.volume)};
  }
  Description operator()(const ConfigureVolumeRequest& request) const {
    if (request.disk_class) {
      return {"volume set-class", get_name(request.volume),
              fmt::format("class={}", get_kind_name(*request.disk_class))};
    }
    std::vector<std::string> limits;
    if (request.iops) limits.push_back(fmt::format("iops={}", *request.iops));
    if (request.bytes_per_second)
      limits.push_back("bandwidth=" + format_exact_size(*request.bytes_per_second));
    return {"volume limit", get_name(request.volume), fmt::to_string(fmt::join(limits, " "))};
  }
  Description operator()(const StartMaintenanceRequest& request) const {
    return {request.is_check_only ? "maintenance check" : "maintenance start", "",
            fmt::format("{} duration={} force={}", describe_targets(request.targets),
                        format_exact_duration(request.duration), request.is_forced)};
  }
  Description operator()(const EndMaintenanceRequest& request) const {
    return {"maintenance end", "", describe_targets(request.targets)};
  }
  Description operator()(const RevokeCertificatesRequest& request) const {
    std::string details = fmt::format("force={}", request.is_forced);
    for (const CertificateSummary& certificate : request.certificates) {
      details += fmt::format(" name={} serial={}", certificate.name, certificate.serial);
    }
    return {"certificates revoke", "", details};
  }
  Description operator()(const AcceptLossRequest& request) const {
    return {"volume accept-loss", get_name(request.volume),
            fmt::format("extent_count={}", request.extent_indices.size())};
  }
  Description operator()(const ChangeDisksRequest& request) const {
    constexpr std::array kActions = {"disk drain", "disk undrain", "disk remove", "disk fail"};
    const size_t index = std::to_underlying(request.action);
    return {index < kActions.size() ? kActions[index] : "disk", "",
            fmt::format("{}{} disks: {}", request.is_forced ? "--force, " : "",
                        request.disks.size(), fmt::join(request.disks, " "))};
  }
  Description operator()(const SetDiskRiskRequest& request) const {
    std::string details = fmt::format("score_count={}", request.scores.size());
    if (request.scores.size() == 1) {
      const auto& [disk, risk] = request.scores.front();
      details = fmt::format("{} risk={}", disk, risk ? fmt::to_string(*risk) : "none");
    }
    return {"disk set-risk", "", details, request.client};
  }
  Description operator()(const UpdateSettingsRequest& request) const {
    std::vector<std::string> changes;
    const auto add_change = [&](std::string_view name, const auto& value, auto format_value) {
      if (value) changes.push_back(fmt::format("{}={}", name, format_value(*value)));
    };
    add_change("evacuation_paused", request.is_evacuation_paused, std::identity());
    add_change("rebalancing", request.is_rebalancing_enabled, std::identity());
    add_change("latency_ratio", request.latency_ratio, std::identity());
    add_change("grace_period", request.grace_period, format_exact_duration);
    add_change("scrub_period", request.scrub_period, format_exact_duration);
    return {"settings set", "", fmt::to_string(fmt::join(changes, " "))};
  }
  Description operator()(const BackupMapRequest& /*request*/) const { return {"map backup"}; }
  Description operator()(const RestoreMapRequest& /*request*/) const { return {"map restore"}; }
  Description operator()(const ReconcileMapRequest& request) const {
    return {"map reconcile", "",
            fmt::format("incomplete={} accepted_volume_ids={}", request.allows_incomplete,
                        fmt::join(request.accepted_volumes, ","))};
  }
  Description operator()(const RotateKeyRequest& /*request*/) const { return {"key rotate"}; }
  Description operator()(const FinishUpgradeRequest& request) const {
    return {.action = "upgrade finish", .details = request.is_forced ? "--force" : ""};
  }
  Description operator()(const ForgetProcessRequest& request) const {
    return {"process forget", "", request.name};
  }
  Description operator()(const AddDiskRequest& request) const {
    return {"disk add", "", "path=" + request.path};
  }
  Description operator()(const AcceptBlockLossRequest& request) const {
    return {"disk accept-loss", "", fmt::format("{}", request.header.disk)};
  }
  Description operator()(const AcceptSalvageRequest& request) const {
    return {"disk accept-salvage", "",
            fmt::format("{}{}", request.header.disk, request.is_forced ? " --force" : "")};
  }
  Description operator()(const InjectFaultsRequest& request) const {
    return {"sim", "", fmt::format("{}", request.disk)};
  }

 private:
  std::string get_name(VolumeId id) const {
    const VolumeRecord* volume = state_.find_volume(id);
    return volume != nullptr ? volume->name : fmt::format("(id {})", id);
  }

  Description describe_snapshots(std::string action,
                                 const std::vector<SnapshotReference>& snapshots,
                                 std::string_view suffix) const {
    if (snapshots.empty()) return {std::move(action)};
    const auto [id, uuid] = snapshots.front();
    const VolumeRecord* volume = state_.find_volume(id);
    const SnapshotRecord* snapshot = volume != nullptr ? find_snapshot(*volume, uuid) : nullptr;
    return {std::move(action), get_name(id),
            fmt::format("snapshot={} volume_count={}{}",
                        snapshot != nullptr ? snapshot->name : fmt::format("{}", uuid),
                        snapshots.size(), suffix)};
  }

  const MapState& state_;
};

template <typename... Requests>
RequestDescription describe_body(const MapState& state, Method method, std::string_view body) {
  RequestDescription description{fmt::format("method {}", std::to_underlying(method))};
  const auto describe_as = [&]<typename Request>() {
    if (method != Request::kMethod) return;
    const Result<Request> request = decode_value<Request>(body);
    description = request ? Describer(state)(*request)
                          : RequestDescription{Describer(state)(Request{}).action};
  };
  (describe_as.template operator()<Requests>(), ...);
  return description;
}

}  // namespace

std::optional<AuditClass> classify_method(Method method) {
  switch (method) {
    case Method::open_volume:
    case Method::claim_volume:
    case Method::set_disk_risk:
    // Each pull of a mirror moves a hold.
    case Method::hold_snapshots:
      return AuditClass::access;
    case Method::get_status:
    case Method::list_audit:
    case Method::list_certificates:
    case Method::list_disks:
    case Method::list_events:
    case Method::list_keys:
    case Method::list_lost_extents:
    case Method::list_maintenance:
    case Method::list_processes:
    case Method::list_trash:
    case Method::list_volume_statistics:
    case Method::list_volume_usage:
    case Method::plan_evacuation:
    case Method::show_volume:
    case Method::watch_layers:
      return std::nullopt;
    default:
      if (method < Method::create_volume) return std::nullopt;
      return AuditClass::command;
  }
}

RequestDescription describe_request(const MapState& state, Method method, std::string_view body) {
  return describe_body<
      OpenVolumeRequest, ClaimVolumeRequest, CreateVolumeRequest, GrowVolumeRequest,
      DeleteVolumeRequest, FenceVolumeRequest, UnfenceVolumeRequest, RestoreVolumeRequest,
      PurgeVolumeRequest, RenameVolumeRequest, ReserveVolumeRequest, StartMaintenanceRequest,
      EndMaintenanceRequest, RevokeCertificatesRequest, AcceptLossRequest, ChangeDisksRequest,
      SetDiskRiskRequest, UpdateSettingsRequest, BackupMapRequest, RestoreMapRequest,
      ReconcileMapRequest, RotateKeyRequest, FinishUpgradeRequest, ForgetProcessRequest,
      AddDiskRequest, AcceptSalvageRequest, AcceptBlockLossRequest, InjectFaultsRequest,
      CreateSnapshotRequest, DeleteSnapshotsRequest, LockSnapshotsRequest, HoldSnapshotsRequest,
      SetSnapshotPolicyRequest, SetGroupRequest, BeginTransferRequest, FinishTransferRequest,
      SetMirrorRoleRequest, ConfigureVolumeRequest>(state, method,
                                                    body.size() <= kMaximumDecodedSize ? body : "");
}

}  // namespace evac
