// Requests that exceed the limits of HttpRequestReader, and seeded mutations of valid ones.

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "net/http/http.h"
#include "runtime/event_loop.h"

namespace evac::http_limits_test {
namespace {

constexpr size_t kBodyLimit = 4 * kKiB;
constexpr const char* kChunkedRequest =
    "POST /api/v1/risk HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"
    "2;name=value\r\n[]\r\n0\r\n";

/// Returns `input` in reads of at most `read_size` bytes, and then ends.
class InputStream final : public Stream {
 public:
  InputStream(std::string_view input, size_t read_size) : input_(input), read_size_(read_size) {}

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    if (input_.empty()) co_return make_error(ErrorCode::unavailable, "end of input");
    const size_t size = std::min({input_.size(), read_size_, buffers[0].iov_len});
    std::memcpy(buffers[0].iov_base, input_.data(), size);
    input_.remove_prefix(size);
    co_return size;
  }

  Task<Result<size_t>> write_some(std::span<const iovec> /*buffers*/) override {
    co_return make_error(ErrorCode::unavailable, "the stream is read-only");
  }

 private:
  std::string_view input_;
  size_t read_size_;
};

class HttpLimitsTest : public testing::Test {
 protected:
  Result<std::string> receive_body(const std::string& input, size_t read_size) {
    InputStream stream(input, read_size);
    HttpRequestReader reader(kBodyLimit);
    EVAC_TRY(loop.run(reader.receive_all(stream)));
    return reader.get_message().body();
  }

  EventLoop loop;
};

TEST_F(HttpLimitsTest, RefusesOversizedTrailer) {
  const auto add_trailer = [](size_t name_size, size_t value_size) {
    return fmt::format("{}{}: {}\r\n\r\n", kChunkedRequest, std::string(name_size, 'n'),
                       std::string(value_size, 'v'));
  };
  EXPECT_EQ(receive_body(add_trailer(100, 100), SIZE_MAX).value_or(""), "[]");
  EXPECT_FALSE(receive_body(add_trailer(1, 66'000), SIZE_MAX));
  EXPECT_FALSE(receive_body(add_trailer(66'000, 1), SIZE_MAX));
}

TEST_F(HttpLimitsTest, RefusesOversizedHeaderThatArrivesInParts) {
  std::string request = "GET / HTTP/1.1\r\n";
  while (request.size() < kMiB) request += "Name: value\r\n";
  EXPECT_FALSE(receive_body(request + "\r\n", 1000));
}

TEST_F(HttpLimitsTest, BoundsBodyOfMutatedRequests) {
  const std::array<std::string, 2> originals = {
      std::string(kChunkedRequest) + "Name: value\r\n\r\n",
      "PUT /a?b HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n[]"};
  constexpr std::array<size_t, 6> kSizes = {2, 16, 500, 4097, 8193, 66'000};
  size_t accepted_count = 0;
  for (uint64_t seed = 0; seed < 4000; ++seed) {
    std::mt19937_64 random(seed);
    std::string request = originals.at(random() % originals.size());
    for (uint64_t mutation = 0; mutation <= seed % 3; ++mutation) {
      const size_t offset = random() % request.size();
      const uint64_t kind = random() % 3;
      if (kind == 0) request[offset] = static_cast<char>(random());
      if (kind == 1) request.erase(offset, 1 + random() % 4);
      if (kind == 2) request.insert(offset, kSizes.at(random() % kSizes.size()), request[offset]);
    }
    const Result<std::string> body =
        receive_body(request, request.size() / (1 + random() % 40) + 1);
    if (body) ++accepted_count;
    ASSERT_LE(body.value_or("").size(), kBodyLimit) << "seed=" << seed;
  }
  EXPECT_GT(accepted_count, 0U);
}

}  // namespace
}  // namespace evac::http_limits_test
