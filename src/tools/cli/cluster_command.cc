#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <map>

#include "config/credentials.h"
#include "config/map_key_file.h"
#include "config/text_file.h"
#include "protocol/access.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/local_cluster/cluster_startup.h"
#include "tools/local_cluster/process_control.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

/// The write-ahead log that an etcd member preallocates, and its database.
constexpr uint64_t kEtcdMemberSpace = 133 * kMiB;

struct UpOptions {
  /// The values given on the command line, by the key of their field.
  std::map<std::string, std::string> texts;
  std::map<std::string, bool> flags;
};

/// Serializes the commands that start or stop the processes of `directory`.
Result<FileDescriptor> lock_directory(const fs::path& directory) {
  FileDescriptor file(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file.is_valid() && ::flock(file.get(), LOCK_EX) == 0) return file;
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot lock " + directory.string(), error_number);
}

/// Returns `base` with the options that were given on the command line.
Result<ClusterOptions> apply_options(ClusterOptions base, UpOptions& given) {
  for (const ClusterOptionField& field : get_cluster_option_fields()) {
    const std::string text = given.flags[field.key] ? "true" : given.texts[field.key];
    if (text.empty()) continue;
    if (const Result<void> parsed = field.parse(text, base); !parsed) {
      return make_error(ErrorCode::invalid_argument, "{}: {}", field.get_option_name(),
                        parsed.error().message);
    }
  }
  return base;
}

Result<ClusterLayout> plan_new_cluster(const fs::path& directory, UpOptions& given) {
  return ClusterLayout::plan(directory, EVAC_TRY(apply_options({}, given)));
}

Result<ClusterLayout> load_matching_cluster(Invocation& invocation, UpOptions& given) {
  ClusterLayout layout = EVAC_TRY(ClusterLayout::load(invocation.cluster_path));
  const Result<ClusterOptions> requested = apply_options(layout.get_options(), given);
  if (!requested) return invocation.make_usage_error(requested.error().message);
  for (const ClusterOptionField& field : get_cluster_option_fields()) {
    const std::string existing_value = field.format(layout.get_options());
    if (field.format(*requested) == existing_value) continue;
    return invocation.make_usage_error(
        fmt::format("{} {} contradicts the cluster in {}, which was created with {}; omit the "
                    "option or use another directory",
                    field.get_option_name(), field.format(*requested), invocation.cluster_path,
                    existing_value));
  }
  return layout;
}

Result<void> check_new_directory(const ClusterLayout& layout) {
  const fs::path& directory = layout.get_directory();
  std::error_code error;
  if (!fs::is_empty(directory, error)) {
    return make_error(ErrorCode::already_exists,
                      "{} is neither empty nor a local cluster directory; use another directory",
                      directory.string());
  }
  const ClusterOptions& options = layout.get_options();
  const uint64_t disk_count =
      uint64_t{options.server_count} * options.count_data_disks_per_server();
  const uint64_t available_bytes = fs::space(directory, error).available;
  const uint64_t etcd_bytes = options.etcd_member_count * kEtcdMemberSpace;
  if (available_bytes < etcd_bytes ||
      (!options.has_compact_disks &&
       options.disk_size > (available_bytes - etcd_bytes) / disk_count)) {
    return make_error(ErrorCode::no_space,
                      "not enough space in {}: {} disks of {} and {} for etcd do not fit in the {} "
                      "available; reduce --disk-size",
                      directory.string(), disk_count, format_size(options.disk_size),
                      format_size(etcd_bytes), format_size(available_bytes));
  }
  if (!options.has_compact_disks &&
      options.flash_size >
          (available_bytes - etcd_bytes - disk_count * options.disk_size) / options.server_count) {
    return make_error(ErrorCode::no_space,
                      "not enough space in {}: {} flash devices of {} do not fit beside the disks "
                      "in the {} available; reduce --flash-size",
                      directory.string(), options.server_count, format_size(options.flash_size),
                      format_size(available_bytes));
  }
  if (::chmod(directory.c_str(), S_IRWXU) == 0) return {};
  const int error_number = errno;
  return make_system_error(ErrorCode::io_error, "cannot set the mode of " + directory.string(),
                           error_number);
}

Result<ClientConfig> prepare_start(const ClusterLayout& layout,
                                   std::span<const LocalProcess> processes) {
  EVAC_TRY(check_ports(processes));
  EVAC_TRY(layout.write_missing_files());
  return load_client_config(layout.get_directory());
}

/// A running controller could not read what the others would encrypt.
Result<void> add_missing_map_key(const ClusterLayout& layout) {
  std::vector<fs::path> directories;
  for (const LocalProcess& process : layout.get_processes()) {
    if (process.role != kControllerRole) continue;
    if (find_process_id(process)) return {};
    directories.push_back(layout.get_certificate_directory() / process.name / kEtcdCredentialsName);
  }
  return introduce_map_key(layout.get_certificate_directory(), directories);
}

struct StartOutcome {
  size_t started_count = 0;
  bool is_upgrade_pending = false;
};

/// After a failure, no started process is left running, unless `map reconcile` needs them.
Result<StartOutcome> start_stopped_processes(const ClusterLayout& layout, bool is_new) {
  std::vector<LocalProcess> stopped;
  std::ranges::copy_if(layout.get_processes(), std::back_inserter(stopped),
                       [](const LocalProcess& process) { return !find_process_id(process); });
  ClusterSession session(EVAC_TRY(prepare_start(layout, stopped)));
  EVAC_TRY(add_missing_map_key(layout));
  Result<void> status = start_processes(session, stopped);
  if (status) status = wait_until_serving(session, layout);
  if (status && is_new) status = check_new_disks(session, layout);
  if (status) return StartOutcome{stopped.size(), is_upgrade_pending(session)};
  if (status.error().code != ErrorCode::conflict || !session.describe_map_loss()) {
    EVAC_TRY(kill_processes(stopped));
  }
  return std::unexpected(status.error());
}

Result<void> start_cluster(Invocation& invocation, UpOptions& given) {
  const fs::path directory = EVAC_TRY(invocation.get_cluster_path());
  const Result<ClusterLayout> new_layout = plan_new_cluster(directory, given);
  if (!new_layout && !ClusterLayout::exists(directory)) {
    return invocation.make_usage_error(new_layout.error().message);
  }
  EVAC_TRY(create_private_directory(directory));
  const FileDescriptor lock = EVAC_TRY(lock_directory(directory));
  const bool is_new = !ClusterLayout::exists(directory);
  const ClusterLayout layout =
      EVAC_TRY(is_new ? new_layout : load_matching_cluster(invocation, given));
  if (is_new) EVAC_TRY(check_new_directory(layout));
  const auto [started_count, is_pending] = EVAC_TRY(start_stopped_processes(layout, is_new));
  const std::string url = EVAC_TRY(layout.find_process("controller-0")).url;
  print_result(
      invocation,
      {{"directory", layout.get_directory()}, {"started_count", started_count}, {"url", url}},
      fmt::format("The cluster in {} {}; started {} of its {} processes\nWeb page: {}",
                  directory.string(),
                  is_pending ? "serves nothing before `evac upgrade finish`" : "is serving",
                  started_count, layout.get_processes().size(), url));
  return {};
}

Result<ClusterLayout> load_selected_cluster(Invocation& invocation) {
  return ClusterLayout::load(EVAC_TRY(invocation.get_cluster_path()));
}

Result<void> stop_cluster(Invocation& invocation) {
  const ClusterLayout layout = EVAC_TRY(load_selected_cluster(invocation));
  const FileDescriptor lock = EVAC_TRY(lock_directory(layout.get_directory()));
  // The start order kills etcd first, so the map does not record the shutdown as failures.
  const size_t stopped_count = EVAC_TRY(kill_processes(layout.get_processes()));
  print_result(invocation, {{"stopped_count", stopped_count}},
               fmt::format("Stopped {} processes; the data stays in {}", stopped_count,
                           invocation.cluster_path));
  return {};
}

Json convert_to_json(const LocalProcess& process, std::optional<pid_t> pid) {
  return {{"name", process.name},
          {"role", process.role},
          {"pid", pid ? Json(*pid) : Json()},
          {"address", process.addresses.front()},
          {"url", process.url.empty() ? Json() : Json(process.url)},
          {"data_directory", process.get_data_directory()},
          {"config_path", process.get_config_path()},
          {"log_path", process.get_log_path()}};
}

Result<void> list_local_processes(Invocation& invocation) {
  const ClusterLayout layout = EVAC_TRY(load_selected_cluster(invocation));
  Json document = Json::array();
  std::vector<TableRow> rows = {{"NAME", "ROLE", "PID", "ADDRESS", "DATA DIRECTORY"}};
  for (const LocalProcess& process : layout.get_processes()) {
    const std::optional<pid_t> pid = find_process_id(process);
    document.push_back(convert_to_json(process, pid));
    rows.push_back({process.name, process.role, pid ? std::to_string(*pid) : "stopped",
                    process.addresses.front(), process.get_data_directory()});
  }
  print_result(invocation, document, format_table(rows));
  return {};
}

Result<void> start_named_process(Invocation& invocation, const std::string& name) {
  const ClusterLayout layout = EVAC_TRY(load_selected_cluster(invocation));
  const std::array processes = {EVAC_TRY(layout.find_process(name))};
  const FileDescriptor lock = EVAC_TRY(lock_directory(layout.get_directory()));
  const bool was_running = find_process_id(processes[0]).has_value();
  if (!was_running) {
    ClusterSession session(EVAC_TRY(prepare_start(layout, processes)));
    EVAC_TRY(start_processes(session, processes));
  }
  print_result(invocation, convert_to_json(processes[0], find_process_id(processes[0])),
               was_running ? name + " is already running" : "Started " + name);
  return {};
}

void register_up_command(Command group) {
  const auto options = std::make_shared<UpOptions>();
  Command command = group.add_command(
      "up", "Create a cluster, or start the stopped processes of an existing one",
      {"evac cluster up --cluster demo",
       "evac cluster up --cluster storm --servers 12 --disks-per-server 10 --disk-size 128MiB "
       "--disk-model hdd"},
      [options](Invocation& invocation) { return start_cluster(invocation, *options); });
  for (const ClusterOptionField& field : get_cluster_option_fields()) {
    if (field.value_name.empty()) {
      command.add_flag(field.get_option_name(), field.description, options->flags[field.key]);
      continue;
    }
    const std::string default_value = field.format({});
    const std::string suffix = default_value == "0" ? "" : " (default: " + default_value + ")";
    command.add_option({field.get_option_name(), field.value_name, field.description + suffix},
                       options->texts[field.key], parse_text);
  }
}

}  // namespace

void register_cluster_commands(Command root) {
  Command group = root.add_group("cluster", "Run a whole cluster on this machine");
  register_up_command(group);
  group.add_command("down", "Stop every process and keep the data",
                    {"evac cluster down --cluster demo"}, stop_cluster);
  group.add_command("ps", "List the processes", {"evac cluster ps --cluster demo --json"},
                    list_local_processes);
  const auto name = std::make_shared<std::string>();
  group
      .add_command(
          "start", "Start one stopped process with whatever its data directory holds",
          {"evac cluster start storage-0 --cluster demo"},
          [name](Invocation& invocation) { return start_named_process(invocation, *name); })
      .add_option({"NAME", "", "Process name from `evac cluster ps`", Presence::required}, *name,
                  parse_text);
}

}  // namespace evac
