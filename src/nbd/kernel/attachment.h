#pragma once

#include <filesystem>

#include "client/volume_client.h"

/// A volume as a block device of this host; see docs/mounting.md.
namespace evac::nbd {

inline constexpr const char* kAttachmentDirectory = "/run/evacstore/volumes";

/// Returns the path of the symbolic link to the device.
std::filesystem::path make_link_path(const std::string& volume_name);
std::optional<uint32_t> find_attached_device(const std::string& volume_name);

/// Creates the device, or resumes the one of an earlier process, and serves its requests. Succeeds
/// once the device has been disconnected. After an error, the device keeps its requests for the
/// next call.
Task<Result<void>> serve_attachment(VolumeClient& client, const std::string& volume_name,
                                    bool is_read_only);

}  // namespace evac::nbd
