#include "base/log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/log_queue.h"
#include "base/result.h"

namespace evac::log_test {
namespace {

std::string capture_record(LogFormat format, std::string_view cause) {
  configure_log("server \"1\"", LogLevel::info, format);
  testing::internal::CaptureStderr();
  log_message(LogLevel::warning, "open failed: {} times (id={:x}) cause={}", 3, 255, cause);
  configure_log("evac", LogLevel::warning);
  return testing::internal::GetCapturedStderr();
}

/// A pipe whose reader has stalled.
struct FullPipe {
  FullPipe() {
    std::array<int, 2> ends{};
    EVAC_CHECK(::pipe(ends.data()) == 0);
    reader = FileDescriptor(ends[0]);
    writer = FileDescriptor(ends[1]);
    size = ::fcntl(writer.get(), F_GETPIPE_SZ);
    write_text(writer.get(), std::string(size, 'x'));
  }

  std::string read_text(size_t maximum_size) const {
    std::string text(maximum_size, 0);
    text.resize(::read(reader.get(), text.data(), text.size()));
    return text;
  }

  FileDescriptor reader;
  FileDescriptor writer;
  size_t size = 0;
};

TEST(LogTest, QueueKeepsLinesUpToItsCapacityWhileTheReaderStalls) {
  const FullPipe pipe;
  LogQueue queue(pipe.writer.get());
  std::string expected(pipe.size, 'x');
  for (size_t index = 0; index < LogQueue::kCapacityBytes / kKiB; ++index) {
    const std::string line = fmt::format("{:1023}\n", index);
    EXPECT_TRUE(queue.try_append(line));
    expected += line;
  }
  EXPECT_FALSE(queue.try_append("dropped\n"));
  std::string received;
  while (received.size() < expected.size()) received += pipe.read_text(pipe.size);
  EXPECT_TRUE(received == expected);
}

TEST(LogTest, RecordsAreDroppedAndCountedWhileStderrBlocks) {
  const FullPipe pipe;
  const FileDescriptor original(::dup(STDERR_FILENO));
  ::dup2(pipe.writer.get(), STDERR_FILENO);
  for (int index = 0; index < 3; ++index) log_message(LogLevel::error, "lost");
  pipe.read_text(pipe.size);
  log_message(LogLevel::error, "kept");
  ::dup2(original.get(), STDERR_FILENO);
  EXPECT_THAT(pipe.read_text(pipe.size),
              testing::MatchesRegex(".*log records dropped: count=3\n.*kept\n"));
}

TEST(LogTest, TextRecordEscapesControlCharacters) {
  EXPECT_THAT(capture_record(LogFormat::text, "a\nb\x1b\\"),
              testing::EndsWith(R"(Z warning server "1" open failed: 3 times (id=ff) )"
                                R"(cause=a\x0ab\x1b\x5c)"
                                "\n"));
}

TEST(LogTest, ArgumentCannotAddJsonField) {
  const std::string line = capture_record(LogFormat::json, "\"}\n id=7 {}\xff");
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  const auto record = nlohmann::json::parse(line);
  EXPECT_EQ(record["level"], "warning");
  EXPECT_EQ(record["process"], "server \"1\"");
  EXPECT_EQ(record["event"], "open failed");
  EXPECT_EQ(record["fields"], (nlohmann::json{{"id", "ff"}, {"cause", "\"}\n id=7 {}\uFFFD"}}));
}

}  // namespace
}  // namespace evac::log_test
