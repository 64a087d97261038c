#include "server/migration/position_file.h"

namespace evac {
namespace {

constexpr const char* kFileName = "map-position";

struct PositionFile {
  Uuid cluster_id;
  HistoryPosition position;
};

}  // namespace

Task<HistoryPosition> read_position_file(StateDirectory& directory, Uuid cluster_id) {
  const StateDirectory::Update keep_content = [](const std::string& content) { return content; };
  const Result<std::string> content = co_await directory.update_file(kFileName, keep_content);
  const Result<PositionFile> file = decode_value<PositionFile>(content.value_or(""));
  co_return file && file->cluster_id == cluster_id ? file->position : HistoryPosition();
}

}  // namespace evac
