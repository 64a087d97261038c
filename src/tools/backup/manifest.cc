#include "tools/backup/manifest.h"

#include <charconv>
#include <nlohmann/json.hpp>

#include "config/json_depth.h"
#include "config/text_file.h"
#include "nbd/export_name.h"

namespace evac {
namespace {

constexpr int kManifestFormat = 1;
/// Suffices for a file of 200 TiB.
constexpr size_t kMaximumManifestSize = kGiB;

Result<Uuid> parse_manifest_uuid(const std::string& text) {
  if (const std::optional<Uuid> uuid = nbd::parse_uuid(text)) return *uuid;
  return make_error(ErrorCode::corrupt, "'{}' is not a UUID", text);
}

/// Throws nlohmann::json::exception if a field is missing or has another type.
Result<BackupManifest> convert_manifest(const nlohmann::json& document) {
  if (document.at("format") != kManifestFormat || document.at("chunk_bytes") != kBackupChunkSize) {
    return make_error(ErrorCode::corrupt, "format={} with chunk_bytes={} is not supported",
                      document.at("format").dump(), document.at("chunk_bytes").dump());
  }
  BackupManifest manifest{.volume = document.at("volume"),
                          .snapshot = document.at("snapshot"),
                          .uuid = EVAC_TRY(parse_manifest_uuid(document.at("uuid"))),
                          .creation_time = document.at("creation_time"),
                          .size_bytes = document.at("size_bytes"),
                          .file_bytes = document.at("file_bytes")};
  if (!document.at("base_uuid").is_null()) {
    manifest.base_uuid = EVAC_TRY(parse_manifest_uuid(document.at("base_uuid")));
  }
  if (const auto id = document.find("volume_creation_id"); id != document.end()) {
    manifest.volume_creation_id = EVAC_TRY(parse_manifest_uuid(*id));
  }
  if (const auto generation = document.find("chain_generation"); generation != document.end()) {
    manifest.chain_generation = generation->get<uint64_t>();
  }
  manifest.has_mirror_role = document.value("has_mirror_role", false);
  for (const nlohmann::json& checksum : document.at("xxh3")) {
    // A malformed checksum stays 0, which no chunk has.
    const auto& text = checksum.get_ref<const std::string&>();
    std::from_chars(text.data(), text.data() + text.size(), manifest.checksums.emplace_back(), 16);
  }
  if (manifest.checksums.size() == divide_rounding_up(manifest.file_bytes, kBackupChunkSize)) {
    return manifest;
  }
  return make_error(ErrorCode::corrupt, "checksum_count={} does not match file_bytes={}",
                    manifest.checksums.size(), manifest.file_bytes);
}

Result<BackupManifest> parse_manifest(const std::string& text) {
  EVAC_TRY(check_json_depth(text));
  try {
    return convert_manifest(nlohmann::json::parse(text));
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::corrupt, "{}", error.what());
  }
}

}  // namespace

std::string make_backup_name(Uuid uuid) { return fmt::format("{}.qcow2", uuid); }

std::filesystem::path get_manifest_path(std::filesystem::path backup_path) {
  return backup_path.replace_extension(".json");
}

std::filesystem::path get_pending_manifest_path(std::filesystem::path backup_path) {
  return backup_path.replace_extension(".pending.json");
}

Result<BackupManifest> load_manifest(const std::filesystem::path& backup_path) {
  std::filesystem::path path = get_pending_manifest_path(backup_path);
  if (std::error_code absence; !std::filesystem::exists(path, absence) ||
                               std::filesystem::exists(make_temporary_path(backup_path), absence)) {
    path = get_manifest_path(backup_path);
  }
  Result<BackupManifest> manifest =
      parse_manifest(EVAC_TRY(read_text_file(path, kMaximumManifestSize)));
  if (manifest) return manifest;
  return make_error(ErrorCode::corrupt, "{} is damaged: {}", path.string(),
                    manifest.error().message);
}

Result<void> store_pending_manifest(const std::filesystem::path& backup_path,
                                    const BackupManifest& manifest) {
  nlohmann::ordered_json document = {{"format", kManifestFormat},
                                     {"volume", manifest.volume},
                                     {"snapshot", manifest.snapshot},
                                     {"uuid", fmt::format("{}", manifest.uuid)},
                                     {"base_uuid", nullptr},
                                     {"creation_time", manifest.creation_time},
                                     {"size_bytes", manifest.size_bytes},
                                     {"file_bytes", manifest.file_bytes},
                                     {"chunk_bytes", kBackupChunkSize}};
  if (manifest.base_uuid) document["base_uuid"] = fmt::format("{}", *manifest.base_uuid);
  document["volume_creation_id"] = fmt::format("{}", manifest.volume_creation_id);
  if (manifest.chain_generation) document["chain_generation"] = *manifest.chain_generation;
  if (manifest.has_mirror_role) document["has_mirror_role"] = true;
  for (const uint64_t checksum : manifest.checksums) {
    document["xxh3"].push_back(fmt::format("{:016x}", checksum));
  }
  return write_text_file(get_pending_manifest_path(backup_path), document.dump(0) + '\n');
}

Result<std::vector<std::filesystem::path>> list_backup_paths(
    const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::filesystem::path& path = entry->path();
    if (path.extension() == ".qcow2" && nbd::parse_uuid(path.stem().string()))
      paths.push_back(path);
  }
  if (!error) return paths;
  return make_system_error(ErrorCode::io_error, "cannot read " + directory.string(), error.value());
}

}  // namespace evac
