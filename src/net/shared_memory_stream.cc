#include "net/shared_memory_stream.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cstring>

#include "net/byte_ring.h"

namespace evac {
namespace {

/// Unread wake-ups count against the sender's socket buffer, at under 1 KiB each.
constexpr size_t kMaximumUnreadWakeups = 32;
/// Without the release, every connection that ever carried a copy would keep a full ring.
constexpr Duration kMemoryReleaseDelay = 2s;

struct Rings {
  ByteRing to_server;
  ByteRing to_client;
};

using MappedRings =
    std::unique_ptr<Rings, decltype([](Rings* rings) { ::munmap(rings, sizeof(Rings)); })>;

Result<MappedRings> map_rings(const FileDescriptor& memory) {
  // An access beyond the end of the file would raise SIGBUS.
  const int seals = ::fcntl(memory.get(), F_GET_SEALS);
  struct stat status{};
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || ::fstat(memory.get(), &status) != 0 ||
      status.st_size != sizeof(Rings)) {
    return make_error(ErrorCode::unavailable, "the peer sent no sealed memory of size={}",
                      sizeof(Rings));
  }
  void* address =
      ::mmap(nullptr, sizeof(Rings), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) return make_system_error(ErrorCode::unavailable, "mmap", errno);
  return MappedRings(static_cast<Rings*>(address));
}

/// One byte with one file descriptor attached.
struct DescriptorMessage {
  char byte = 0;
  iovec buffer{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

Result<void> send_descriptor(const FileDescriptor& socket, int descriptor) {
  DescriptorMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &descriptor, sizeof descriptor);
  if (::sendmsg(socket.get(), &message.header, MSG_NOSIGNAL) == 1) return {};
  return make_system_error(ErrorCode::unavailable, "send", errno);
}

Task<Result<FileDescriptor>> receive_descriptor(const FileDescriptor& socket) {
  EventLoop::Watch watch(socket.get());
  DescriptorMessage message;
  while (::recvmsg(socket.get(), &message.header, MSG_CMSG_CLOEXEC) < 0) {
    if (errno != EAGAIN) co_return make_system_error(ErrorCode::unavailable, "receive", errno);
    co_await watch.readable.wait();
  }
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) {
    co_return make_error(ErrorCode::unavailable, "the peer sent no memory");
  }
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
  co_return FileDescriptor(descriptor);
}

class SharedMemoryStream final : public Stream {
 public:
  SharedMemoryStream(FileDescriptor socket, MappedRings rings, bool is_server)
      : socket_(std::move(socket)),
        watch_(socket_.get()),
        rings_(std::move(rings)),
        input_(is_server ? rings_->to_server : rings_->to_client),
        output_(is_server ? rings_->to_client : rings_->to_server) {
    const int size = 2 * kMaximumUnreadWakeups * kKiB;
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &size, sizeof size);
  }

  Task<Result<size_t>> read_some(std::span<const iovec> buffers) override {
    while (true) {
      if (const size_t size = input_.read_bytes(buffers); size > 0) {
        if (input_.get_writer_flag().take_request()) wake_peer();
        co_return size;
      }
      if (watch_.is_hung_up) co_return make_closed_error();
      if (!request_wakeup(input_.get_reader_flag())) co_await watch_.readable.wait();
    }
  }

  Task<Result<size_t>> write_some(std::span<const iovec> buffers) override {
    while (!watch_.is_hung_up) {
      if (const size_t size = output_.write_bytes(buffers); size > 0) {
        if (output_.get_reader_flag().take_request()) wake_peer();
        has_output_grown_ |= output_.has_grown();
        if (has_output_grown_ && release_task_.is_empty()) release_task_.spawn(release_memory());
        co_return size;
      }
      if (!request_wakeup(output_.get_writer_flag())) co_await watch_.readable.wait();
    }
    co_return make_closed_error();
  }

  void coalesce_events() override { watch_.coalesce_events(); }

 private:
  static std::unexpected<Error> make_closed_error() {
    return make_error(ErrorCode::unavailable, "connection closed by peer");
  }

  /// Returns true if the request is new, in which case the caller must try again before it waits.
  bool request_wakeup(ByteRing::WakeupFlag& flag) {
    if (!flag.request_wakeup()) return false;
    // Each byte is an event of its own, so several can be discarded with one system call.
    if (++request_count_ % kMaximumUnreadWakeups == 0) {
      std::array<char, 2 * kMaximumUnreadWakeups> bytes;
      ::recv(socket_.get(), bytes.data(), bytes.size(), 0);
      // The event of a discarded byte is not reported any more.
      watch_.readable.notify_all();
    }
    return true;
  }

  Task<void> release_memory() {
    do {
      has_output_grown_ = false;
      co_await sleep_for(kMemoryReleaseDelay);
    } while (has_output_grown_ || !output_.release_pages());
  }

  void wake_peer() const {
    // A lost wake-up would stall the stream for good, so a failure closes it.
    if (::send(socket_.get(), "", 1, MSG_NOSIGNAL) < 0) ::shutdown(socket_.get(), SHUT_RDWR);
  }

  FileDescriptor socket_;
  EventLoop::Watch watch_;
  MappedRings rings_;
  ByteRing& input_;
  ByteRing& output_;
  size_t request_count_ = 0;
  bool has_output_grown_ = false;
  TaskScope release_task_;
};

}  // namespace

Result<std::unique_ptr<Stream>> offer_shared_memory_stream(FileDescriptor socket) {
  const FileDescriptor memory(::memfd_create("evac-stream", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_valid() || ::ftruncate(memory.get(), sizeof(Rings)) != 0 ||
      ::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    return make_system_error(ErrorCode::unavailable, "cannot create shared memory", errno);
  }
  MappedRings rings = EVAC_TRY(map_rings(memory));
  EVAC_TRY(send_descriptor(socket, memory.get()));
  return std::make_unique<SharedMemoryStream>(std::move(socket), std::move(rings), true);
}

Task<Result<std::unique_ptr<Stream>>> receive_shared_memory_stream(FileDescriptor socket) {
  const FileDescriptor memory = EVAC_CO_TRY(co_await receive_descriptor(socket));
  MappedRings rings = EVAC_CO_TRY(map_rings(memory));
  co_return std::make_unique<SharedMemoryStream>(std::move(socket), std::move(rings), false);
}

}  // namespace evac
