#include "tools/loadgen/state_file.h"

#include <array>

#include "config/text_file.h"
#include "tools/loadgen/json_file.h"

namespace evac::bench {
namespace {

constexpr const char* kStateFileFormat = "evac-bench-state-1";

}  // namespace

Result<SavedState> load_state(const std::filesystem::path& path) {
  return read_json_file(path, kStateFileFormat, [](const Json& document) {
    SavedState state;
    for (const auto& [name, ranges] : document.at("volumes").items()) {
      SequenceFloors& floors = state[name];
      for (const Json& range : ranges) {
        const auto [begin, end, floor] = range.get<std::array<uint64_t, 3>>();
        floors.add({{begin, end}, floor});
      }
    }
    return state;
  });
}

Result<void> save_state(const std::filesystem::path& path, const SavedState& state) {
  Json volumes = Json::object();
  for (const auto& [name, floors] : state) {
    Json& ranges = volumes[name] = Json::array();
    for (const auto& [range, floor] : floors) {
      ranges.push_back({range.lower(), range.upper(), floor});
    }
  }
  return write_text_file(
      path, Json{{"format", kStateFileFormat}, {"volumes", std::move(volumes)}}.dump());
}

}  // namespace evac::bench
