#include "server/position_file.h"

#include "base/log.h"

namespace evac {
namespace {

constexpr const char* kFileName = "map-position";
constexpr Duration kStoreInterval = 500ms;

struct PositionFile {
  Uuid cluster_id;
  HistoryPosition position;
};

}  // namespace

Task<void> maintain_position_file(StateDirectory& directory, const ShardView& view) {
  for (std::string last_error; !view.get_cluster().is_upgraded();
       co_await sleep_for(kStoreInterval)) {
    if (view.get_position().timeline == Uuid()) continue;
    std::string content = encode_value(PositionFile{view.get_cluster().id, view.get_position()});
    const StateDirectory::Update update = [content](const std::string&) { return content; };
    const Result<std::string> result = co_await directory.update_file(kFileName, update);
    if (!result && std::exchange(last_error, result.error().message) != result.error().message) {
      log_message(LogLevel::warning, "cannot store the map's position: cause={}", last_error);
    }
  }
}

Task<HistoryPosition> read_position_file(StateDirectory& directory, Uuid cluster_id) {
  const StateDirectory::Update keep_content = [](const std::string& content) { return content; };
  const Result<std::string> content = co_await directory.update_file(kFileName, keep_content);
  const Result<PositionFile> file = decode_value<PositionFile>(content.value_or(""));
  co_return file && file->cluster_id == cluster_id ? file->position : HistoryPosition();
}

}  // namespace evac
