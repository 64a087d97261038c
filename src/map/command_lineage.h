#pragma once

#include "map/record_copies.h"

/// Disk records and settings hold a command revision for each value that an operator sets: a
/// revision above that of the map in which the command ran. Revisions rise across rebuilds, so a
/// copy with a higher one than the map's record holds a command that a rebuild has missed.
namespace evac {

/// Applies the commands that only `copy` holds, and returns whether there are any. A removal
/// becomes a drain, because the disk can have received data since.
bool merge_missed_commands(DiskRecord& record, const DiskRecord& copy);
bool merge_missed_commands(Settings& settings, const Settings& copy);

/// True if `stored_value`, another value of the key of `copy`, holds a command that `copy` lacks.
bool has_missed_commands(const RecordCopy& copy, const std::string& stored_value);

}  // namespace evac
