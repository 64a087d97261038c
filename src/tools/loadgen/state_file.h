#pragma once

#include <boost/icl/interval_map.hpp>
#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"

namespace evac::bench {

/// For each written byte range of a volume, the lowest sequence number that a read may return.
using SequenceFloors =
    boost::icl::interval_map<uint64_t, uint64_t, boost::icl::partial_absorber, std::less,
                             boost::icl::inplace_max, boost::icl::inter_section,
                             boost::icl::right_open_interval<uint64_t>>;

/// What earlier invocations have written, by volume name.
using SavedState = std::map<std::string, SequenceFloors>;

Result<SavedState> load_state(const std::filesystem::path& path);
/// Replaces the file atomically.
Result<void> save_state(const std::filesystem::path& path, const SavedState& state);

}  // namespace evac::bench
