#include "tools/loadgen/nbd_target.h"

#include <fcntl.h>
#include <libnbd.h>

#include <regex>

#include "runtime/event_loop.h"

namespace evac::bench {
namespace {

constexpr Duration kHandshakeTimeout = 30s;
constexpr Duration kDisconnectTimeout = 3s;
/// Bounds the time for which a busy connection delays the submission of new requests.
constexpr int kMaximumPollsPerRound = 4;

using NbdHandle =
    std::unique_ptr<nbd_handle, decltype([](nbd_handle* handle) { nbd_close(handle); })>;

/// Shared with libnbd, which uses the buffer even after the request has been cancelled.
struct Transfer {
  Buffer data;
  std::optional<int> error_number;
  Signal completed;
};

nbd_completion_callback make_completion_callback(std::shared_ptr<Transfer> transfer) {
  using Owner = std::shared_ptr<Transfer>;
  return {.callback =
              [](void* owner, int* error_number) {
                Transfer& completed = **static_cast<Owner*>(owner);
                completed.error_number = *error_number;
                completed.completed.notify_all();
                return 1;  // Retires the command.
              },
          .user_data = new Owner(std::move(transfer)),
          .free = [](void* owner) { delete static_cast<Owner*>(owner); }};
}

class NbdTarget final : public Target {
 public:
  explicit NbdTarget(NbdHandle handle)
      : handle_(std::move(handle)),
        size_(nbd_get_size(handle_.get())),
        socket_(::fcntl(nbd_aio_get_fd(handle_.get()), F_DUPFD_CLOEXEC, 0)),
        watch_(socket_.get()) {
    tasks_.spawn(drive_connection(watch_.readable));
    tasks_.spawn(drive_connection(watch_.writable));
  }

  uint64_t get_size() const override { return size_; }

  Task<Result<std::vector<Buffer>>> read(uint64_t offset, size_t length) override {
    const Buffer data = Buffer::allocate(length);
    EVAC_CO_TRY(co_await run_command(nbd_aio_pread, offset, data));
    co_return std::vector{data};
  }

  Task<Result<void>> write(uint64_t offset, Buffer data) override {
    return run_command(nbd_aio_pwrite, offset, std::move(data));
  }

  Task<Result<void>> trim(uint64_t offset, size_t length) override {
    const auto submit = [length](nbd_handle* handle, void* /*data*/, size_t /*size*/,
                                 auto... arguments) {
      return nbd_aio_trim(handle, length, arguments...);
    };
    return run_command(submit, offset, {});
  }

  Task<void> close() override {
    if (nbd_aio_disconnect(handle_.get(), 0) < 0) co_return;
    watch_.writable.notify_all();
    // The gateway ends the connection once it has released the volume.
    const TimePoint deadline = get_now() + kDisconnectTimeout;
    while (nbd_poll(handle_.get(), 0) >= 0 && get_now() < deadline) co_await sleep_for(1ms);
  }

 private:
  template <typename Submit>
  Task<Result<void>> run_command(Submit submit, uint64_t offset, Buffer data) {
    const auto transfer = std::make_shared<Transfer>(std::move(data));
    if (submit(handle_.get(), transfer->data.data(), transfer->data.size(), offset,
               make_completion_callback(transfer), 0) < 0) {
      co_return make_error(ErrorCode::io_error, "{}", nbd_get_error());
    }
    // With TLS, libnbd stops after one record although the socket is writable, so no event follows.
    if ((nbd_aio_get_direction(handle_.get()) & LIBNBD_AIO_DIRECTION_WRITE) != 0) {
      watch_.writable.notify_all();
    }
    while (!transfer->error_number) co_await transfer->completed.wait();
    if (*transfer->error_number == 0) co_return {};
    co_return make_system_error(ErrorCode::io_error, "NBD error", *transfer->error_number);
  }

  /// The events are edge-triggered, so libnbd runs until it finds the socket not ready.
  Task<void> drive_connection(Signal& event) {
    while (nbd_aio_is_dead(handle_.get()) == 0 && nbd_aio_is_closed(handle_.get()) == 0) {
      int poll_count = 0;
      while (poll_count < kMaximumPollsPerRound && nbd_poll(handle_.get(), 0) == 1) ++poll_count;
      if (poll_count == kMaximumPollsPerRound) {
        co_await yield_round();
      } else {
        co_await event.wait();
      }
    }
  }

  NbdHandle handle_;
  uint64_t size_;
  /// A duplicate, because libnbd closes its descriptor when the connection fails.
  FileDescriptor socket_;
  EventLoop::Watch watch_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Target>> connect_nbd_target(const std::string& uri) {
  NbdHandle handle(nbd_create());
  EVAC_CHECK(handle != nullptr);
  nbd_set_uri_allow_local_file(handle.get(), true);
  nbd_set_pread_initialize(handle.get(), false);
  int status = nbd_aio_connect_uri(handle.get(), uri.c_str());
  const TimePoint deadline = get_now() + kHandshakeTimeout;
  while (status >= 0 && nbd_aio_is_connecting(handle.get()) == 1) {
    if (get_now() >= deadline) {
      return make_error(ErrorCode::timeout, "no handshake with uri={} within {}s", uri,
                        to_seconds(kHandshakeTimeout));
    }
    status = nbd_poll(handle.get(), 100);
  }
  if (nbd_aio_is_ready(handle.get()) != 1) {
    const char* cause = nbd_get_error();
    return make_error(ErrorCode::unavailable, "cannot connect to uri={}: {}", uri,
                      cause != nullptr ? cause : "the server closed the connection");
  }
  return std::make_unique<NbdTarget>(std::move(handle));
}

Result<std::string> parse_export_name(const std::string& uri) {
  constexpr size_t kMaximumUriSize = 4096;
  static const std::regex pattern(R"(nbds?(?:\+\w+)?://[^/?]*/([^?]+)(?:\?.*)?)");
  std::smatch match;
  if (uri.size() <= kMaximumUriSize && std::regex_match(uri, match, pattern)) return match.str(1);
  return make_error(ErrorCode::invalid_argument, "--uri={} is not of the form nbd://HOST:PORT/NAME",
                    uri);
}

}  // namespace evac::bench
