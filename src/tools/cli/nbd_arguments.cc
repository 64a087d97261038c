#include "tools/cli/nbd_arguments.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstdlib>

#include "controller/web/admin_json.h"
#include "tools/cli/command.h"
#include "tools/cli/shell_quoting.h"

namespace evac {
namespace {

namespace fs = std::filesystem;

/// Requests wait for the gateway this long, instead of failing when the connection ends.
constexpr Duration kReconnectDelay = 365 * 24h;

/// The directory that libnbd reads first if the URI names none; see nbd_set_tls_certificates(3).
fs::path get_default_credential_directory() {
  const char* const home = std::getenv("HOME");
  if (::geteuid() == 0 || home == nullptr) return "/etc/pki/libnbd";
  return fs::path(home) / ".pki/libnbd";
}

void warn_unless_default_credentials(const fs::path& credential_directory) {
  const fs::path link = get_default_credential_directory();
  if (std::error_code absence; fs::equivalent(link, credential_directory, absence)) return;
  print_diagnostic(
      "evac: warning: fio reads its credentials only from {}; link these with:\n"
      "mkdir -p {} && ln -sT {} {}\n",
      link.string(), quote_for_shell(link.parent_path()), quote_for_shell(credential_directory),
      quote_for_shell(link));
}

bool is_read_only_export(std::string_view name) {
  return name.find_first_of(":/") != std::string::npos;
}

std::vector<std::string> make_qemu_arguments(const fs::path& credential_directory,
                                             const HostPort& gateway,
                                             const std::string& volume_name, NbdProgram program) {
  const Json server = {{"type", "inet"},
                       {"host", gateway.host},
                       {"port", fmt::to_string(gateway.port)},
                       {"keep-alive", true}};
  Json file = {{"driver", "nbd"},
               {"server", server},
               {"export", volume_name},
               {"reconnect-delay", kReconnectDelay / 1s}};
  std::vector<std::string> arguments;
  if (!credential_directory.empty()) {
    // qemu refuses a second object with the same id, and one command can name several volumes.
    std::string id = "evac-" + volume_name;
    for (const char separator : {':', '@', '/'}) std::ranges::replace(id, separator, '.');
    file["tls-creds"] = id;
    // qemu-system does not accept the form --object=VALUE.
    arguments = {"--object",
                 fmt::format("tls-creds-x509,id={},endpoint=client,dir={}", id,
                             boost::replace_all_copy(credential_directory.string(), ",", ",,"))};
  }
  const Json image = {{"driver", "raw"}, {"file", file}};
  if (program == NbdProgram::qemu) {
    arguments.push_back("json:" + image.dump());
  } else {
    arguments.emplace_back("-drive");
    arguments.push_back(fmt::format("if=virtio,discard=unmap,readonly={},file=json:{}",
                                    is_read_only_export(volume_name) ? "on" : "off",
                                    boost::replace_all_copy(image.dump(), ",", ",,")));
  }
  return arguments;
}

/// Returns the lines of a disk element. A volume's name has no character that XML escapes.
std::vector<std::string> make_libvirt_disk(const fs::path& credential_directory, HostPort gateway,
                                           const std::string& export_name) {
  const bool uses_tls = !credential_directory.empty();
  if (uses_tls) {
    print_diagnostic("evac: note: libvirt needs nbd_tls_x509_cert_dir = \"{}\" in qemu.conf\n",
                     credential_directory.string());
  }
  for (const auto& [text, entity] : {std::pair("&", "&amp;"), {"<", "&lt;"}, {"'", "&apos;"}}) {
    boost::replace_all(gateway.host, text, entity);
  }
  std::vector<std::string> lines = {
      "<disk type='network' device='disk'>",
      "  <driver name='qemu' type='raw' cache='none' discard='unmap'/>",
      fmt::format("  <source protocol='nbd' name='{}' tls='{}'>", export_name,
                  uses_tls ? "yes" : "no"),
      fmt::format("    <host name='{}' port='{}'/>", gateway.host, gateway.port),
      fmt::format("    <reconnect delay='{}'/>", kReconnectDelay / 1s),
      "  </source>",
      "  <target dev='vdb' bus='virtio'/>"};
  if (is_read_only_export(export_name)) lines.emplace_back("  <readonly/>");
  lines.emplace_back("</disk>");
  return lines;
}

}  // namespace

Result<void> check_gateway_index(const ClientConfig& config, size_t gateway_index) {
  if (gateway_index < config.gateways.size()) return {};
  return make_error(ErrorCode::not_found,
                    "--gateway {} is out of range: the cluster configuration lists {} gateways, "
                    "and INDEX starts at 0",
                    gateway_index, config.gateways.size());
}

std::vector<std::string> make_nbd_arguments(const ClientConfig& config, size_t gateway_index,
                                            const std::string& volume_name, NbdProgram program) {
  const std::string uri = format_nbd_uri(config, gateway_index, volume_name);
  if (program == NbdProgram::libvirt) {
    return {fmt::to_string(
        fmt::join(make_libvirt_disk(config.certificates,
                                    *parse_address(config.gateways[gateway_index]), volume_name),
                  "\n"))};
  }
  if (program == NbdProgram::qemu || program == NbdProgram::qemu_system) {
    return make_qemu_arguments(config.certificates, *parse_address(config.gateways[gateway_index]),
                               volume_name, program);
  }
  if (config.certificates.empty() || program == NbdProgram::libnbd) return {uri};
  warn_unless_default_credentials(config.certificates);
  return {uri.substr(0, uri.find('?'))};
}

}  // namespace evac
