#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>

#include "map/ownership.h"
#include "map/volume_layout.h"
#include "nbd/export_name.h"
#include "protocol/client_messages.h"
#include "protocol/session_concealment.h"
#include "tools/cli/cluster_session.h"
#include "tools/cli/commands.h"
#include "tools/cli/nbd_arguments.h"
#include "tools/cli/output.h"
#include "tools/cli/volume_lookup.h"

namespace evac {
namespace {

struct VolumeOptions {
  std::string name;
  uint64_t size_bytes = 0;
  bool is_shared = false;
  bool is_reserved = false;
  DiskClass disk_class;
  std::optional<uint32_t> stripe_width;
  std::optional<uint32_t> stripe_unit_blocks;
  std::optional<uint32_t> extent_blocks;
  bool is_read_only = false;
  uint64_t gateway_index = 0;
  uint64_t block_index = 0;
  NbdProgram program = NbdProgram::libnbd;
  /// The export name of the source of a live migration.
  std::optional<nbd::ExportName> source_export;
};

Result<uint32_t> parse_block_count(std::string_view text) {
  const uint64_t size_bytes = EVAC_TRY(parse_size(text));
  if (std::has_single_bit(size_bytes) && size_bytes >= kBlockSize &&
      size_bytes <= kMaximumExtentBlocks * kBlockSize) {
    return static_cast<uint32_t>(size_bytes / kBlockSize);
  }
  return make_error(ErrorCode::invalid_argument, "'{}' is not a power of two between 64KiB and {}",
                    text, format_exact_size(kMaximumExtentBlocks * kBlockSize));
}

Result<void> create_volume(Invocation& invocation, ClusterSession& session,
                           const VolumeOptions& options) {
  // Reports an unreachable cluster after the short default timeout.
  EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const CreateVolumeRequest request{.name = options.name,
                                    .size_bytes = options.size_bytes,
                                    .is_shared = options.is_shared,
                                    .creation_id = get_random().draw_uuid(),
                                    .stripe_width = options.stripe_width,
                                    .stripe_unit_blocks = options.stripe_unit_blocks,
                                    .is_reserved = options.is_reserved,
                                    .extent_blocks = options.extent_blocks,
                                    .disk_class = options.disk_class};
  const VolumeRecord volume = EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
  print_result(invocation, convert_to_json(volume),
               fmt::format("Created volume {} of {}", volume.name, format_size(volume.size_bytes)));
  return {};
}

Result<void> list_volumes(Invocation& invocation, ClusterSession& session) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  Json document = Json::array();
  const VolumeUsageTable usage = fetch_usage(session);
  std::vector<TableRow> rows = {{"NAME", "SIZE", "USED", "RESERVED", "SHARED", "CLASS"}};
  for (const VolumeRecord& volume : listing.volumes) {
    document.push_back(convert_to_json(volume, usage));
    rows.push_back({volume.name, format_size(volume.size_bytes), format_used_size(volume, usage),
                    volume.reserved_bytes > 0 ? "yes" : "no", volume.is_shared ? "yes" : "no",
                    describe_class(volume)});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> grow_volume(Invocation& invocation, ClusterSession& session,
                         const VolumeOptions& options) {
  const VolumeRecord listed = EVAC_TRY(fetch_volume(session, options.name));
  const GrowVolumeRequest request{listed.id, options.size_bytes, make_reference(listed)};
  const VolumeRecord volume = EVAC_TRY(session.call_controller(request, kVolumeChangeTimeout));
  print_result(invocation, convert_to_json(volume),
               fmt::format("Volume {} now has {}", volume.name, format_size(volume.size_bytes)));
  return {};
}

Result<nbd::ExportName> parse_source_export(std::string_view text) {
  // The name is copied from JSON, so it can have its quotation marks.
  nbd::ExportName name = nbd::parse_export_name(boost::erase_all_copy(std::string(text), "\""));
  if (name.token.id != TokenId::none && !name.is_read_only) return name;
  return make_error(ErrorCode::invalid_argument,
                    "'{}' is not a writable export name of the form NAME@UUID.LIMIT.ID; copy the "
                    "value of \"export\" from the options of the source's qemu",
                    text);
}

/// Returns the token for the destination of a live migration from `source`.
Result<SessionToken> make_destination_token(const VolumeRecord& volume, Uuid volume_uuid,
                                            const nbd::ExportName& source) {
  if (source.volume_uuid != volume_uuid) {
    return make_error(ErrorCode::not_found,
                      "--successor-of {} is no export of volume '{}', which has uuid={}",
                      nbd::format_export_name(source), volume.name, volume_uuid);
  }
  if (!is_eligible(volume, source.token)) {
    return make_error(ErrorCode::fenced,
                      "--successor-of {} can no longer write: volume '{}' was fenced or has had "
                      "another writer since that export name was printed",
                      nbd::format_export_name(source), volume.name);
  }
  return make_successor_token(volume, source.token);
}

Result<void> print_volume_uri(Invocation& invocation, ClusterSession& session,
                              const VolumeOptions& options) {
  EVAC_TRY(check_gateway_index(session.get_config(), options.gateway_index));
  const bool is_machine =
      options.program == NbdProgram::qemu_system || options.program == NbdProgram::libvirt;
  const bool is_reconnecting = is_machine || options.program == NbdProgram::qemu;
  if (options.source_export && (!is_machine || options.is_read_only)) {
    return make_error(
        ErrorCode::invalid_argument,
        "--successor-of needs --program qemu-system or libvirt, and excludes --read-only");
  }
  nbd::ExportName export_name{.volume_name = options.name, .is_read_only = options.is_read_only};
  const auto listing = session.call_controller(ListVolumesRequest{}, 3s);
  if (listing) {
    const VolumeRecord volume = EVAC_TRY(find_volume(*listing, options.name));
    const Uuid uuid = compute_volume_uuid(listing->cluster.id, volume);
    export_name.volume_uuid = uuid;
    if (options.source_export) {
      export_name.token = EVAC_TRY(make_destination_token(
          reveal_token(volume, options.source_export->token), uuid, *options.source_export));
    } else if (is_reconnecting && !options.is_read_only) {
      export_name.token = make_session_token(volume);
    }
  } else if (is_reconnecting) {
    // These forms reconnect, which is unsafe with a plain name.
    return std::unexpected(listing.error());
  } else {
    // Gateways serve known volumes without controllers.
    print_diagnostic("evac: warning: cannot check that volume '{}' exists: {}\n", options.name,
                     listing.error().message);
  }
  const std::vector<std::string> arguments =
      make_nbd_arguments(session.get_config(), options.gateway_index,
                         nbd::format_export_name(export_name), options.program);
  print_result(invocation, {{"uri", arguments.back()}, {"arguments", arguments}},
               fmt::to_string(fmt::join(arguments, "\n")));
  return {};
}

Result<void> locate_block(Invocation& invocation, ClusterSession& session,
                          const VolumeOptions& options) {
  const auto listing = EVAC_TRY(session.call_controller(ListVolumesRequest{}));
  const VolumeRecord volume = EVAC_TRY(find_volume(listing, options.name));
  const uint64_t block_count = divide_rounding_up(volume.size_bytes, kBlockSize);
  if (options.block_index >= block_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--block {} is out of range: volume '{}' has {} blocks of 64 KiB",
                      options.block_index, volume.name, block_count);
  }
  const uint32_t extent_index =
      VolumeLayout(listing.cluster, volume).locate_block(options.block_index).extent_index;
  const auto lookup = EVAC_TRY(session.call_controller(
      LookupExtentsRequest{{volume.id, extent_index}, 1, listing.revision}));
  if (lookup.entries.empty()) {
    return make_error(ErrorCode::not_found, "volume '{}' has no extent_index={}", volume.name,
                      extent_index);
  }
  const ExtentEntry& entry = lookup.entries.front();
  Json document = {{"epoch", std::to_underlying(entry.epoch)},
                   {"disks", format_disks(entry.current)},
                   {"moving", entry.is_moving()},
                   {"extent", extent_index}};
  std::vector<TableRow> rows = {{"Extent", fmt::to_string(extent_index)},
                                {"Epoch", fmt::format("{}", entry.epoch)},
                                {"Disks", fmt::format("{}", fmt::join(entry.current, " "))}};
  if (entry.next) {
    document["next_disks"] = format_disks(*entry.next);
    rows.push_back({"Moving to", fmt::format("{}", fmt::join(*entry.next, " "))});
  }
  if (entry.has_short_set()) {
    document["omitted_disk"] = fmt::format("{}", entry.omitted_member);
    rows.push_back({"Read without", fmt::format("{}", entry.omitted_member)});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

}  // namespace

void register_volume_commands(Command root) {
  const auto options = std::make_shared<VolumeOptions>();
  Command group = root.add_group("volume", "Create, find and delete volumes");
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const std::vector<std::string>& examples, auto function) {
    return group.add_command(name, description, examples, make_cluster_action(function, options))
        .add_option({"NAME", "", "Name of the volume", Presence::required}, options->name,
                    parse_text);
  };
  const OptionSpecification size{"--size", "SIZE", "Size of the volume", Presence::required};

  add_command(
      "create", "Create a thin volume that reads as zeros",
      {"evac volume create scans --size 10GiB", "evac volume create index --size 1GiB --shared",
       "evac volume create hospital-7 --size 4TiB --reserve"},
      create_volume)
      .add_option(size, options->size_bytes, parse_size)
      .add_flag("--shared", "Let several gateways write at once, in whole 64 KiB blocks",
                options->is_shared)
      .add_flag("--reserve", "Hold space for the whole volume, which no other volume can take",
                options->is_reserved)
      .add_option(
          {"--class", "hdd|ssd",
           "Kind of disk that holds the volume (default: hdd, if three servers have hard disks)"},
          options->disk_class, parse_disk_kind)
      .add_option({"--stripe-width", "COUNT",
                   "Extents over which consecutive data is spread; 1 disables striping (default: "
                   "16, or fewer in a small volume or cluster)"},
                  options->stripe_width, make_integer_parser(1, UINT32_MAX))
      .add_option({"--stripe-unit", "SIZE", "Consecutive data in one extent (default: 1MiB)"},
                  options->stripe_unit_blocks, parse_block_count)
      .add_option({"--extent-size", "SIZE",
                   "Unit of placement, from the cluster's extent size to 16GiB (default: by the "
                   "sizes of the volume and the disks)"},
                  options->extent_blocks, parse_block_count);
  group.add_command("list", "List the volumes and their used space", {"evac volume list --json"},
                    make_cluster_action(list_volumes));
  add_command("grow", "Enlarge a volume; clients see the size when they reconnect",
              {"evac volume grow scans --size 20GiB"}, grow_volume)
      .add_option(size, options->size_bytes, parse_size);
  add_command("uri", "Print the NBD URI of a volume",
              {"nbdinfo \"$(evac volume uri scans)\"", "evac volume uri scans --gateway 1",
               "qemu-img info $(evac volume uri scans --program qemu)"},
              print_volume_uri)
      .add_option({"--gateway", "INDEX", "Index of the gateway (default: 0)"},
                  options->gateway_index, make_integer_parser(0, UINT32_MAX))
      .add_flag("--read-only", "An export that cannot write, and so never owns the volume",
                options->is_read_only)
      .add_option(make_program_option(), options->program, parse_nbd_program)
      .add_option({"--successor-of", "EXPORT",
                   "Print the options for the destination of one live migration, whose source has "
                   "this export name"},
                  options->source_export, parse_source_export);
  register_reservation_commands(group);
  register_volume_settings_commands(group);
  register_import_command(group);
  register_export_command(group);
  register_statistics_command(group);
  register_volume_extents_command(group);
  register_ownership_commands(group);
  register_attach_commands(group);
  register_trash_commands(group);
  register_revert_commands(group);
  register_loss_command(group);
  add_command("locate", "Show the disks that hold a block",
              {"evac volume locate scans --block 0 --json"}, locate_block)
      .add_option({"--block", "INDEX", "Index of the 64 KiB block", Presence::required},
                  options->block_index, make_integer_parser(0, UINT64_MAX));
}

}  // namespace evac
