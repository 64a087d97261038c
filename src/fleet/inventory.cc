#include "fleet/inventory.h"

#include <arpa/inet.h>

#include <boost/algorithm/string.hpp>
#include <map>

#include "disk/health/csv_table.h"
#include "map/extent_entry.h"
#include "map/names.h"
#include "roles/role_config.h"

namespace evac {
namespace {

/// With the longest role, a process name fits into a certificate.
constexpr size_t kMaximumMachineNameLength = 53;
constexpr size_t kMaximumHostLength = 253;
constexpr size_t kMaximumRackLength = 64;

const std::array<CsvColumn, 4>& get_columns() {
  static const std::array<CsvColumn, 4> columns = {{
      {{"name", "hostname", "servername", "machinename", "server", "machine", "host"}},
      {{"address", "ipaddress", "ip", "ipv4", "ipv6"}},
      {{"rack", "rackname", "rackid"}},
      {{"roles", "role"}, false},
  }};
  return columns;
}

/// Returns an IP address in its canonical form, or a DNS name in lower case.
Result<std::string> parse_host(const std::string& text) {
  for (const int family : {AF_INET, AF_INET6}) {
    in6_addr address{};
    std::array<char, INET6_ADDRSTRLEN> canonical{};
    if (::inet_pton(family, text.c_str(), &address) != 1) continue;
    if (IN6_IS_ADDR_UNSPECIFIED(&address)) break;
    return ::inet_ntop(family, &address, canonical.data(), canonical.size());
  }
  if (validate_name("host", text, kMaximumHostLength) && !text.contains('_') &&
      std::isalpha(static_cast<unsigned char>(text[text.rfind('.') + 1])) != 0) {
    return boost::to_lower_copy(text);
  }
  return make_error(ErrorCode::invalid_argument,
                    "address '{}' is neither the IP address nor the DNS name of a machine; give no "
                    "port, prefix length or leading zeros",
                    text);
}

Result<std::set<std::string, std::less<>>> parse_roles(const std::string& text) {
  std::vector<std::string> words;
  boost::split(words, boost::to_lower_copy(text), boost::is_any_of(" \t\r\n,;+/|"));
  std::set<std::string, std::less<>> roles(words.begin(), words.end());
  roles.erase("");
  for (const std::string& role : roles) {
    if (std::ranges::count(kServerRoles, role) > 0) continue;
    return make_error(ErrorCode::invalid_argument, "role '{}' is not one of {}", role,
                      fmt::join(kServerRoles, ", "));
  }
  if (roles.empty()) roles.insert(kStorageRole);
  return roles;
}

class InventoryBuilder {
 public:
  Result<void> add_machine(std::span<const std::string> fields) {
    EVAC_TRY(validate_name("machine", fields[0], kMaximumMachineNameLength));
    Machine machine{fields[0], EVAC_TRY(parse_host(fields[1])), fields[2],
                    EVAC_TRY(parse_roles(fields[3]))};
    if (machine.has_role(kStorageRole)) EVAC_TRY(check_rack(machine));
    EVAC_TRY(claim_key("address " + machine.host, machine));
    for (const std::string& role : machine.roles) {
      EVAC_TRY(claim_key("name " + get_process_name(machine, role), machine));
    }
    if (!machine.has_role(kStorageRole)) EVAC_TRY(claim_key("name " + machine.name, machine));
    machines_.push_back(std::move(machine));
    return {};
  }

  std::vector<Machine> take_machines() {
    std::ranges::sort(machines_, {}, &Machine::name);
    return std::move(machines_);
  }

 private:
  Result<void> claim_key(const std::string& key, const Machine& machine) {
    const auto [owner, is_new] = owners_.emplace(boost::to_lower_copy(key), machine.name);
    if (is_new) return {};
    return make_error(ErrorCode::invalid_argument, "the {} of '{}' is also that of '{}'", key,
                      machine.name, owner->second);
  }

  /// Two spellings of one rack would let it hold two copies of an extent.
  Result<void> check_rack(const Machine& machine) {
    const auto is_printable = [](char letter) { return letter >= ' ' && letter <= '~'; };
    if (machine.rack.empty() || machine.rack.size() > kMaximumRackLength ||
        !std::ranges::all_of(machine.rack, is_printable)) {
      return make_error(ErrorCode::invalid_argument,
                        "the rack '{}' of '{}' must have 1 to {} printable ASCII characters",
                        machine.rack, machine.name, kMaximumRackLength);
    }
    const std::string& spelling =
        rack_spellings_.emplace(normalize_rack(machine.rack), machine.rack).first->second;
    if (spelling == machine.rack) return {};
    return make_error(
        ErrorCode::invalid_argument,
        "the racks '{}' and '{}' may be the same; spell them alike or more differently", spelling,
        machine.rack);
  }

  /// Returns the runs of letters, and those of digits without leading zeros.
  static std::string normalize_rack(const std::string& rack) {
    std::string key;
    bool is_in_number = false;
    for (const unsigned char letter : rack) {
      const bool is_digit = std::isdigit(letter) != 0;
      if (is_digit && !is_in_number) key += ' ';
      if (std::isalnum(letter) != 0 && (letter != '0' || key.back() != ' ')) {
        key += static_cast<char>(std::tolower(letter));
      }
      is_in_number = is_digit;
    }
    return key;
  }

  std::vector<Machine> machines_;
  std::map<std::string, std::string> owners_;
  std::map<std::string, std::string> rack_spellings_;
};

Result<void> check_role_counts(const std::vector<Machine>& machines) {
  const auto count_role = [&](std::string_view role) -> size_t {
    return std::ranges::count_if(machines,
                                 [&](const auto& machine) { return machine.has_role(role); });
  };
  const size_t etcd_count = count_role(kEtcdRole);
  if ((etcd_count == 0 || is_valid_etcd_member_count(etcd_count)) &&
      count_role(kControllerRole) > 0 && count_role(kStorageRole) >= kReplicaCount) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "a cluster needs 3 or 5 machines with the role etcd (or none, for the "
                    "default), at least 1 with "
                    "controller and at least {} with storage, but the column 'roles' gives {}, {} "
                    "and {}",
                    kReplicaCount, etcd_count, count_role(kControllerRole),
                    count_role(kStorageRole));
}

}  // namespace

std::string get_process_name(const Machine& machine, std::string_view role) {
  return role == kStorageRole ? machine.name : fmt::format("{}-{}", machine.name, role);
}

Result<std::vector<Machine>> parse_inventory(std::string_view text) {
  InventoryBuilder builder;
  if (!EVAC_TRY(read_csv_table(text, get_columns(),
                               std::bind_front(&InventoryBuilder::add_machine, &builder)))) {
    return make_error(ErrorCode::invalid_argument,
                      "expected UTF-8 CSV with the columns 'name', 'address', 'rack' and 'roles'");
  }
  std::vector<Machine> machines = builder.take_machines();
  EVAC_TRY(check_role_counts(machines));
  return machines;
}

}  // namespace evac
