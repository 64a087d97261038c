#include "tools/cli/output.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "controller/services/placement_status.h"

namespace evac {

void print_result(const Invocation& invocation, const Json& document, std::string_view text) {
  const std::string output = invocation.is_json ? format_json(document, 2) : std::string(text);
  // run_command_line reports write errors.
  if (!output.empty()) std::puts(output.c_str());
}

std::string format_table(std::vector<TableRow> rows) {
  std::vector<size_t> widths;
  for (TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      std::ranges::replace_if(
          row[column], [](unsigned char letter) { return std::iscntrl(letter) != 0; }, '?');
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const TableRow& row : rows) {
    std::string& line = lines.emplace_back();
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

std::string describe_client_latency(const ClusterStatus& status) {
  if (status.read_p99 == 0s && status.write_p99 == 0s) return "no traffic";
  const auto format_latency = [](Duration p99) { return p99 == 0s ? "-" : format_duration(p99); };
  return fmt::format("read {}, write {}", format_latency(status.read_p99),
                     format_latency(status.write_p99));
}

std::string describe_shortfall(uint64_t byte_count, std::span<const RackShortfall> shortfalls) {
  std::string text = "capacity to add: " + format_size(byte_count);
  for (const char* separator = ", of which"; const RackShortfall& shortfall : shortfalls) {
    text += fmt::format("{} {}", std::exchange(separator, ","), describe_rack_shortfall(shortfall));
  }
  return text;
}

std::string describe_blocked_extents(const ClusterStatus& status) {
  if (status.blocked_bytes == 0) return status.blocked_reason;
  return fmt::format("{} ({})", status.blocked_reason,
                     describe_shortfall(status.blocked_bytes, status.rack_shortfalls));
}

}  // namespace evac
