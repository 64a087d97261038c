#include "tools/local_cluster/cluster_options.h"

#include <algorithm>
#include <array>

#include "config/units.h"
#include "map/extent_entry.h"

namespace evac {
namespace {

constexpr uint64_t kMaximumServerCount = 1000;
constexpr uint64_t kMaximumDisksPerServer = 256;

template <typename T, typename Parser, typename Formatter>
ClusterOptionField make_field(std::string key, std::string value_name, std::string description,
                              T ClusterOptions::* member, Parser parse, Formatter format) {
  return {std::move(key), std::move(value_name), std::move(description),
          [=](std::string_view text, ClusterOptions& options) -> Result<void> {
            options.*member = EVAC_TRY(parse(text));
            return {};
          },
          [=](const ClusterOptions& options) { return std::string(format(options.*member)); }};
}

ClusterOptionField make_integer_field(std::string key, std::string value_name,
                                      std::string description, uint32_t ClusterOptions::* member,
                                      uint64_t minimum, uint64_t maximum) {
  return make_field(std::move(key), std::move(value_name), std::move(description), member,
                    make_integer_parser(minimum, maximum),
                    [](uint32_t value) { return std::to_string(value); });
}

ClusterOptionField make_flag_field(std::string key, std::string description,
                                   bool ClusterOptions::* member) {
  return make_field(std::move(key), "", std::move(description), member, parse_boolean,
                    [](bool value) { return value ? "true" : "false"; });
}

Result<uint64_t> parse_flash_size(std::string_view text) {
  return parse_size(text) == 0 ? 0 : parse_disk_size(text);
}

}  // namespace

std::string ClusterOptionField::get_option_name() const {
  std::string name = "--" + key;
  std::ranges::replace(name, '_', '-');
  return name;
}

std::span<const ClusterOptionField> get_cluster_option_fields() {
  using Options = ClusterOptions;
  static const std::array fields = {
      make_integer_field("servers", "N", "Storage servers, at least 3", &Options::server_count, 0,
                         kMaximumServerCount),
      make_integer_field("disks_per_server", "N", "Disks of each server",
                         &Options::disks_per_server, 1, kMaximumDisksPerServer),
      make_integer_field("ssd_disks_per_server", "N",
                         "Further disks of each server, with the model ssd",
                         &Options::ssd_disks_per_server, 0, kMaximumDisksPerServer),
      make_integer_field("racks", "N", "Racks (default: one per server)", &Options::rack_count, 1,
                         kMaximumServerCount),
      make_field("disk_size", "SIZE", "Size of each disk file", &Options::disk_size,
                 parse_disk_size, format_exact_size),
      make_field("disk_model", "none|ssd|hdd|nearline", "Service time added to the file I/O",
                 &Options::disk_model, parse_disk_model, get_model_name),
      make_field("flash_size", "SIZE", "Give each server a flash device for its write log",
                 &Options::flash_size, parse_flash_size, format_exact_size),
      make_field("extent_size", "SIZE", "Unit of placement: a power of two from 64KiB",
                 &Options::extent_size, parse_extent_size, format_exact_size),
      make_integer_field("gateways", "N", "NBD gateways", &Options::gateway_count, 0,
                         kMaximumGatewayCount),
      make_integer_field("etcd_members", "3|5", "Members of etcd", &Options::etcd_member_count,
                         kSmallEtcdMemberCount, kLargeEtcdMemberCount),
      make_integer_field("base_port", "PORT", "First of the cluster's 500 loopback ports",
                         &Options::base_port, 1, UINT16_MAX),
      make_integer_field(
          "threads", "N",
          "Threads of each server (default: the least of its disks, the cores and 4)",
          &Options::thread_count, 1, kMaximumThreadCount),
      make_field("grace_period", "DURATION", "Initial value of `evac settings set --grace-period`",
                 &Options::grace_period, parse_duration, format_exact_duration),
      make_flag_field("prewrite", "Write the disk files in full, which makes first writes faster",
                      &Options::prewrite),
      make_flag_field("compact_disks",
                      "Store `evac bench` data as its headers, so that large disks fit in memory",
                      &Options::has_compact_disks),
      make_flag_field("plaintext_disks", "Do not encrypt the disks", &Options::has_plaintext_disks),
      make_flag_field("tls", "Use mutual TLS on all connections, NBD included",
                      &Options::uses_tls)};
  return fields;
}

Result<void> resolve_cluster_options(ClusterOptions& options) {
  if (options.rack_count == 0) options.rack_count = options.server_count;
  if (options.thread_count == 0) {
    options.thread_count = get_default_shard_count(options.count_data_disks_per_server());
  }
  if (options.server_count < kReplicaCount) {
    return make_error(ErrorCode::invalid_argument,
                      "--servers {} is too few: the {} copies of a block need at least {} servers",
                      options.server_count, kReplicaCount, kReplicaCount);
  }
  if (!is_valid_etcd_member_count(options.etcd_member_count)) {
    return make_error(ErrorCode::invalid_argument, "--etcd-members {} is neither 3 nor 5",
                      options.etcd_member_count);
  }
  if (options.rack_count > options.server_count) {
    return make_error(ErrorCode::invalid_argument, "--racks {} is above --servers {}",
                      options.rack_count, options.server_count);
  }
  if (options.extent_size > options.disk_size / 2) {
    return make_error(ErrorCode::invalid_argument,
                      "--extent-size {} is above half of --disk-size {}",
                      format_exact_size(options.extent_size), format_exact_size(options.disk_size));
  }
  return {};
}

}  // namespace evac
