#include "tools/cli/disk_selection.h"

#include <boost/algorithm/string/predicate.hpp>

namespace evac {

std::string describe_property(const std::string& value) {
  return value.empty() ? "unknown" : value;
}

std::string describe_location(const DiskRecord& record) {
  return fmt::format("{} in {}{}, serial number {}", record.server, record.rack,
                     record.slot.empty() ? "" : ", slot " + record.slot,
                     describe_property(record.serial));
}

bool DiskFilter::matches(const DiskRecord& record) const {
  const auto is_match = [](const std::optional<std::string>& filter, const std::string& value) {
    return !filter || *filter == describe_property(value);
  };
  return is_match(server, record.server) && is_match(rack, record.rack) &&
         is_match(model, record.model) && is_match(firmware, record.firmware) &&
         (!serial || boost::iequals(*serial, describe_property(record.serial)));
}

Command& add_filter_options(Command& command, DiskFilter& filter) {
  return command
      .add_option({"--server", "NAME", "The disks of this server"}, filter.server, parse_text)
      .add_option({"--rack", "NAME", "The disks in this rack"}, filter.rack, parse_text)
      .add_option({"--model", "MODEL", "The disks of this model"}, filter.model, parse_text)
      .add_option({"--firmware", "VERSION", "The disks with this firmware"}, filter.firmware,
                  parse_text)
      .add_option({"--serial", "SERIAL", "The disk with this serial number"}, filter.serial,
                  parse_text);
}

Result<std::vector<std::string>> select_disk_ids(ClusterSession& session, const DiskFilter& filter,
                                                 bool includes_log_devices) {
  std::vector<std::string> selected;
  const ListDisksRequest request{.includes_log_devices = includes_log_devices};
  for (const DiskSummary& disk : EVAC_TRY(session.call_controller(request)).disks) {
    if (disk.state != DiskState::failed && filter.matches(disk.record)) {
      selected.push_back(fmt::format("{}", disk.record.id));
    }
  }
  if (!selected.empty()) return selected;
  return make_error(ErrorCode::not_found,
                    "the options select no disk that has not failed; see `evac disk list`");
}

}  // namespace evac
