#include "etcd/launcher/write_ahead_log.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/ids.h"

namespace evac {
namespace {

/// The values of walpb.Record.type.
enum class RecordType : uint64_t { metadata = 1, entry = 2, state = 3, checksum = 4, snapshot = 5 };

constexpr uint64_t kMaximumRecordSize = 64 * kMiB;

/// Fields 1 to 3 of a Protocol Buffers message, indexed by field number.
struct Message {
  std::array<uint64_t, 4> integers{};
  std::array<std::string, 4> bytes;
};

/// Varints and length-prefixed strings have the same encoding as in Decoder. The messages of the
/// log have no other wire types.
Message parse_message(std::string_view encoded) {
  Message message;
  Decoder decoder(encoded);
  for (uint64_t tag = 0; (tag = decoder.read<uint64_t>()) != 0;) {
    const uint64_t field = (tag >> 3U) < message.integers.size() ? tag >> 3U : 0;
    if ((tag & 7U) == 0) {
      decoder.decode(message.integers[field]);
    } else {
      decoder.decode(message.bytes[field]);
    }
  }
  return message;
}

/// A record is a length (56 bits, with the padding size in the top byte), a message and padding.
std::optional<Message> read_record(std::istream& file) {
  uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  const uint64_t size = header & ((uint64_t{1} << 56U) - 1);
  if (!file || size == 0 || size > kMaximumRecordSize) return std::nullopt;
  std::string encoded(size, '\0');
  if (!file.read(encoded.data(), static_cast<std::streamsize>(size))) return std::nullopt;
  file.ignore(static_cast<std::streamsize>((header >> 56U) & 7U));
  return parse_message(encoded);
}

class LogScanner {
 public:
  Result<void> scan_segment(const std::filesystem::path& path) {
    std::ifstream file(path, std::ios::binary);
    uint32_t checksum = 0;
    while (const std::optional<Message> record = read_record(file)) {
      const RecordType type{record->integers[1]};
      checksum = type == RecordType::checksum
                     ? static_cast<uint32_t>(record->integers[2])
                     : compute_crc32c(to_bytes(record->bytes[3]), checksum);
      if (checksum != record->integers[2]) break;
      apply_record(type, parse_message(record->bytes[3]));
    }
    if (file.is_open() && !file.bad()) return {};
    return make_system_error(ErrorCode::io_error, "cannot read " + path.string(), errno);
  }

  LogSummary get_summary() const {
    LogSummary summary = summary_;
    summary.position = std::max(summary.position, committed_snapshot_);
    summary.current_term = std::max(summary.current_term, summary.position.term);
    if (summary.position.term <= 1) summary.position = {};
    return summary;
  }

 private:
  void apply_record(RecordType type, const Message& message) {
    if (type == RecordType::metadata) {
      summary_.cluster_id = message.integers[2];
    } else if (type == RecordType::entry) {
      // An entry replaces all entries at and after its index.
      summary_.position = {message.integers[2], message.integers[3]};
    } else if (type == RecordType::snapshot) {
      last_snapshot_ = {message.integers[2], message.integers[1]};
    } else if (type == RecordType::state) {
      summary_.current_term = message.integers[1];
      // etcd ignores a snapshot beyond the recorded commit index.
      if (last_snapshot_.index > message.integers[3]) return;
      committed_snapshot_ = std::max(committed_snapshot_, last_snapshot_);
    }
  }

  LogSummary summary_;
  LogPosition last_snapshot_;
  LogPosition committed_snapshot_;
};

Result<std::vector<std::filesystem::path>> list_segments(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") paths.push_back(entry.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_system_error(ErrorCode::io_error, "cannot list " + directory.string(),
                             error.value());
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace

Result<LogSummary> read_log_summary(const std::filesystem::path& data_directory) {
  const auto paths = EVAC_TRY(list_segments(data_directory / "member" / "wal"));
  // The last segment can be empty, but a full one always holds entries.
  LogScanner scanner;
  for (const auto& path : std::span(paths).last(std::min<size_t>(paths.size(), 2))) {
    EVAC_TRY(scanner.scan_segment(path));
  }
  return scanner.get_summary();
}

}  // namespace evac
