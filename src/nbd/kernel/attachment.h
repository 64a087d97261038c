#pragma once

#include <filesystem>

#include "client/volume_client.h"
#include "protocol/client_messages.h"

/// A volume as a block device of this host; see docs/guide/mounting.md.
namespace evac::nbd {

inline constexpr const char* kAttachmentDirectory = "/run/evacstore/volumes";

/// Returns the path of the symbolic link to the device.
std::filesystem::path make_link_path(const std::string& volume_name);
bool has_link(const std::string& volume_name);
std::optional<uint32_t> find_attached_device(const std::string& volume_name);
/// Returns the request that resolves the name.
OpenVolumeRequest make_lookup_request(const std::string& volume_name);
/// Returns ErrorCode::not_found unless the device with `backend` belongs to the volume of `lookup`.
Result<void> check_device_volume(const std::string& backend,
                                 const OpenVolumeRequest::Response& lookup);
/// Fails unless the device with `backend` has written `volume` last, and has not released it.
Result<void> check_device_owner(const std::string& backend, const VolumeRecord& volume);

struct AttachmentOptions {
  std::string volume_name;
  bool is_read_only = false;
  /// Creates neither a device nor a link, and disconnects a device whose volume has lost its name.
  bool is_restart = false;
  /// Called once the device is served.
  std::function<void()> on_ready;
  /// Called once the device can never write again.
  std::function<void()> on_fenced;
  /// Creates a device only after this host has become the volume's owner, and resumes only one that
  /// owns it.
  bool takes_ownership = false;
  /// Called periodically while the cluster confirms that the device can write.
  std::function<void()> on_confirmed;
};

/// Creates the device, or resumes the one of an earlier process, and serves its requests. Succeeds
/// once the device has been disconnected and the volume released. After an error, the device keeps
/// its requests for the next call.
Task<Result<void>> serve_attachment(Network& network, VolumeClientOptions client_options,
                                    AttachmentOptions options);

}  // namespace evac::nbd
