#include "net/rpc/frame_queue.h"

#include <gmock/gmock.h>

#include "unit/net/test_support.h"

namespace evac::frame_queue_test {
namespace {

class FrameQueueTest : public testing::Test {
 protected:
  void add_frames(uint64_t first_id, uint64_t count, uint32_t volume, size_t size) {
    for (uint64_t id = first_id; id < first_id + count; ++id) {
      queue.add_frame({FrameKind::request, 1, id, encode_message(Buffer::allocate_zeroed(size)),
                       VolumeId{volume}});
    }
  }

  std::vector<uint64_t> receive_ids(size_t count) {
    const auto send_frames = [&]() -> Task<void> { co_await queue.run(); };
    TaskScope tasks;
    tasks.spawn(send_frames());
    StreamReader reader(*receiver);
    std::vector<uint64_t> ids;
    while (ids.size() < count) ids.push_back(loop.run(read_frame(reader)).value().call_id);
    loop.run(queue.wait_until_at_most(0));
    return ids;
  }

  EventLoop loop;
  std::string address = find_free_address();
  std::unique_ptr<Listener> listener = TcpNetwork().listen(address).value();
  std::unique_ptr<Stream> sender = loop.run(TcpNetwork().connect(address)).value();
  std::unique_ptr<Stream> receiver = loop.run(listener->accept());
  FrameQueue queue{*sender};
};

TEST_F(FrameQueueTest, VolumesShareTheBytesAndAFrameWithoutVolumeOvertakesNothing) {
  add_frames(10, 4, 1, kMiB);
  add_frames(20, 5, 2, 400 * kKiB);
  add_frames(99, 1, 0, 0);
  add_frames(30, 1, 3, 0);
  // Frame 10 has reached the writer before the others.
  EXPECT_THAT(receive_ids(11), testing::ElementsAre(10, 30, 20, 21, 11, 22, 23, 24, 12, 13, 99));
}

}  // namespace
}  // namespace evac::frame_queue_test
