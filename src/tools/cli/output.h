#pragma once

#include <string>
#include <vector>

#include "controller/web/admin_json.h"
#include "tools/cli/command.h"

namespace evac {

using TableRow = std::vector<std::string>;

/// Prints `document` if --json was given, otherwise `text` as one or more lines, on stdout.
void print_result(const Invocation& invocation, const Json& document, std::string_view text);

/// Aligns the columns of `rows`, without a final newline. Control characters are replaced, because
/// cells can hold names that other users chose.
std::string format_table(std::vector<TableRow> rows);

std::string describe_client_latency(const ClusterStatus& status);
std::string describe_blocked_extents(const ClusterStatus& status);
std::string describe_shortfall(uint64_t byte_count, std::span<const RackShortfall> shortfalls);

}  // namespace evac
