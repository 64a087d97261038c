#include "evac/client.h"

#include <algorithm>

#include "client/volume_handle.h"
#include "client/volume_transfer.h"
#include "client/write_outcome.h"
#include "config/client_config.h"
#include "library/executor.h"
#include "library/process_hooks.h"
#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/trash_messages.h"
#include "protocol/volume_deletion.h"

namespace evacstore {
namespace {

using evac::ErrorCode;
using evac::Task;
using namespace std::chrono_literals;

template <typename T>
using ResultTask = Task<evac::Result<T>>;

struct OpenVolume {
  std::shared_ptr<evac::Volume> handle;
  /// The writes above kMaximumCopySize, of which `handle` knows only the present part.
  size_t copy_count = 0;
  evac::Signal copy_completed;
};
/// A task holds its own reference, so that a volume can be closed with requests in progress.
using VolumePointer = std::shared_ptr<OpenVolume>;

constexpr std::chrono::milliseconds kMaximumIoTimeout = 365 * 24h;
constexpr evac::Duration kOpenRetryInterval = 100ms;
/// Bounds the memory of one write. It exceeds what a client has in flight.
constexpr size_t kMaximumCopySize = 64 * evac::kMiB;

evac_status to_status(ErrorCode code) {
  if (evac::is_transient(code)) return EVAC_UNAVAILABLE;
  switch (code) {
    case ErrorCode::invalid_argument:
      return EVAC_INVALID_ARGUMENT;
    case ErrorCode::not_found:
      return EVAC_NOT_FOUND;
    case ErrorCode::already_exists:
      return EVAC_ALREADY_EXISTS;
    case ErrorCode::fenced:
      return EVAC_FENCED;
    case ErrorCode::no_space:
      return EVAC_NO_SPACE;
    case ErrorCode::permission_denied:
      return EVAC_PERMISSION_DENIED;
    default:
      return EVAC_IO_ERROR;
  }
}

template <typename T>
Result<T> to_public_result(evac::Result<T> result) {
  if (!result) {
    return std::unexpected(Error{to_status(result.error().code), result.error().message});
  }
  if constexpr (std::is_void_v<T>) {
    return {};
  } else {
    return std::move(*result);
  }
}

template <typename T>
Result<T> run_request(Executor& executor, ResultTask<T> request) {
  return to_public_result(executor.run_task(std::move(request)));
}

/// Runs calls to the controllers, which can each take the I/O timeout, and longer under overload.
template <typename T>
Result<T> run_command(Executor& executor, ResultTask<T> command) {
  // A single call then reports the cause of its own timeout.
  const evac::Duration timeout = executor.get_io_timeout() + executor.get_io_timeout() / 10;
  return run_request(executor, evac::run_with_timeout(timeout, std::move(command)));
}

Task<void> run_and_complete(Executor& executor, ResultTask<void> request, Completion completion) {
  // The request is destroyed first, so that the caller finds no reference to its volume.
  const Result<void> result = to_public_result(co_await ResultTask<void>(std::move(request)));
  executor.count_completion();
  if (completion) completion(result);
  executor.leave_loop_if_forked();
}

void submit_request(Executor& executor, ResultTask<void> request, Completion completion) {
  if (const evac::Result<void> usable = executor.check_process(); !usable) {
    if (completion) completion(to_public_result(usable));
    return;
  }
  executor.submit_task(run_and_complete(executor, std::move(request), std::move(completion)));
}

ResultTask<void> read_into(VolumePointer volume, uint64_t offset,
                           std::span<std::byte> destination) {
  co_return co_await evac::read_exactly(*volume->handle, offset, destination);
}

ResultTask<void> write_from(VolumePointer volume, uint64_t offset,
                            std::span<const std::byte> source) {
  auto& handle = dynamic_cast<evac::VolumeHandle&>(*volume->handle);
  if (source.size() <= kMaximumCopySize) co_return co_await handle.write_copy(offset, source);
  EVAC_CO_TRY(handle.validate_write(offset, source.size()));
  ++volume->copy_count;
  evac::MultipartWrite outcome;
  while (!source.empty() && outcome.get_result()) {
    // No block is divided, so each is written atomically.
    const size_t size = std::min(source.size(), kMaximumCopySize - offset % evac::kBlockSize);
    outcome.add_part(co_await handle.write_copy(offset, source.first(size)));
    offset += size;
    source = source.subspan(size);
  }
  --volume->copy_count;
  volume->copy_completed.notify_all();
  co_return outcome.get_result();
}

ResultTask<void> zero_range(VolumePointer volume, uint64_t offset, uint64_t length) {
  co_return co_await volume->handle->write_zeroes(offset, length);
}

Task<void> release_volume(VolumePointer volume) {
  while (volume->copy_count > 0) co_await volume->copy_completed.wait();
  co_await volume->handle->close();
}

ResultTask<void> close_volume(evac::Volume& volume) {
  co_await volume.close();
  // The limiter of a later client would not know that the last request has not been paid for.
  if (volume.has_limit()) co_await volume.prepay_request(0);
  co_return {};
}

ResultTask<std::shared_ptr<evac::Volume>> open_with_retries(Executor& executor, std::string name) {
  std::string former_cause;
  const auto repeat_open = [&]() -> ResultTask<std::shared_ptr<evac::Volume>> {
    for (;; co_await evac::sleep_for(kOpenRetryInterval)) {
      auto opened = co_await executor.get_client().open_volume(name);
      if (opened || !evac::is_transient(opened.error().code)) co_return opened;
      former_cause = "; " + opened.error().message;
    }
  };
  auto opened = co_await evac::run_with_timeout(executor.get_io_timeout(), repeat_open());
  if (!opened && opened.error().code == ErrorCode::timeout) opened.error().message += former_cause;
  co_return opened;
}

using VolumeListing = evac::ListVolumesRequest::Response;

ResultTask<VolumeListing> fetch_volumes(Executor& executor, std::string name = {}) {
  evac::ControllerClient& controllers = executor.get_client().get_controllers();
  co_return co_await controllers.call(evac::ListVolumesRequest{std::move(name)},
                                      executor.get_io_timeout());
}

evac::Result<evac::VolumeRecord> find_volume(const VolumeListing& listing,
                                             const std::string& name) {
  const auto volume = std::ranges::find(listing.volumes, name, &evac::VolumeRecord::name);
  if (volume != listing.volumes.end()) return *volume;
  return make_error(ErrorCode::not_found, "volume '{}' does not exist", name);
}

/// Uses connections of its own. Once they are closed, a controller discards a delayed copy of the
/// request, which could otherwise take effect long after the call has failed.
template <typename Sender>
ResultTask<void> change_volume(Executor& executor, Sender send_requests) {
  evac::VolumeClient& client = executor.get_client();
  evac::RpcClientPool connections(executor.get_network());
  if (const auto& id = client.get_connections().get_cluster_id()) connections.bind_new_clients(*id);
  std::vector<std::string> addresses;
  for (const evac::RpcClient* controller : client.get_controllers().get_connections()) {
    addresses.push_back(controller->get_address());
  }
  evac::ControllerClient controllers(connections, addresses);
  EVAC_CO_TRY(co_await send_requests(controllers));
  co_return {};
}

ResultTask<void> raise_volume_size(Executor& executor, std::string name, uint64_t size_bytes) {
  const VolumeListing listing = EVAC_CO_TRY(co_await fetch_volumes(executor, name));
  const evac::VolumeRecord volume = EVAC_CO_TRY(find_volume(listing, name));
  co_return co_await change_volume(executor, [&](evac::ControllerClient& controllers) {
    return controllers.call(evac::GrowVolumeRequest{volume.id, size_bytes, make_reference(volume)},
                            executor.get_io_timeout());
  });
}

ResultTask<void> move_to_trash(Executor& executor, std::string name) {
  const VolumeListing listing = EVAC_CO_TRY(co_await fetch_volumes(executor, name));
  const evac::VolumeRecord volume = EVAC_CO_TRY(find_volume(listing, name));
  co_return co_await change_volume(executor, [&](evac::ControllerClient& controllers) {
    return request_deletion(controllers, volume, {.timeout = executor.get_io_timeout()});
  });
}

}  // namespace

struct Volume::State {
  State(std::shared_ptr<Executor> owner, VolumePointer opened)
      : executor(std::move(owner)),
        volume(std::move(opened)),
        size(volume->handle->get_size()),
        is_shared(volume->handle->is_shared()) {}
  ~State() {
    // Another host can write as soon as this returns. It is refused within a completion.
    if (executor->check_process() && volume.use_count() == 1) {
      std::ignore = executor->run_task(close_volume(*volume->handle));
    }
    if (executor->check_process()) {
      executor->submit_task_in_order(release_volume(std::move(volume)));
    } else {
      // The volume belongs to the parent process, so this reference is never dropped.
      std::construct_at(&volume);
    }
  }

  std::shared_ptr<Executor> executor;
  /// Used and destroyed only by the executor's tasks.
  VolumePointer volume;
  uint64_t size;
  bool is_shared;
};

uint64_t Volume::get_size() const { return state_->size; }

bool Volume::is_shared() const { return state_->is_shared; }

Result<void> Volume::read(uint64_t offset, std::span<std::byte> destination) const {
  return run_request(*state_->executor, read_into(state_->volume, offset, destination));
}

Result<void> Volume::write(uint64_t offset, std::span<const std::byte> source) const {
  return run_request(*state_->executor, write_from(state_->volume, offset, source));
}

Result<void> Volume::write_zeroes(uint64_t offset, uint64_t length) const {
  return run_request(*state_->executor, zero_range(state_->volume, offset, length));
}

void Volume::submit_read(uint64_t offset, std::span<std::byte> destination,
                         Completion completion) const {
  submit_request(*state_->executor, read_into(state_->volume, offset, destination),
                 std::move(completion));
}

void Volume::submit_write(uint64_t offset, std::span<const std::byte> source,
                          Completion completion) const {
  submit_request(*state_->executor, write_from(state_->volume, offset, source),
                 std::move(completion));
}

void Volume::submit_write_zeroes(uint64_t offset, uint64_t length, Completion completion) const {
  submit_request(*state_->executor, zero_range(state_->volume, offset, length),
                 std::move(completion));
}

Result<Client> Client::open(const std::string& cluster_path, const ClientOptions& options) {
  if (options.io_timeout <= 0ms || options.io_timeout > kMaximumIoTimeout) {
    return std::unexpected(
        Error{EVAC_INVALID_ARGUMENT, fmt::format("io_timeout={}ms is not between 1 ms and one year",
                                                 options.io_timeout.count())});
  }
  if (is_openssl_stopped()) {
    return std::unexpected(
        Error{EVAC_UNAVAILABLE, "cannot open the client: the process is exiting"});
  }
  const auto config = EVAC_TRY(to_public_result(evac::load_client_config(cluster_path)));
  const evac::VolumeClientOptions client_options{
      .controllers = config.controllers,
      .io_timeout = options.io_timeout,
      .has_request_deadlines = true,
      .maximum_session_count = evac::kMaximumLibrarySessionCount};
  return Client(EVAC_TRY(to_public_result(
      Executor::create_shared(client_options, config.security, options.is_polled))));
}

Result<void> Client::create_volume(const std::string& name, uint64_t size_bytes,
                                   bool is_shared) const {
  const auto create = [&]() -> ResultTask<void> {
    co_return co_await change_volume(*executor_, [&](evac::ControllerClient& controllers) {
      return controllers.call(
          evac::CreateVolumeRequest{name, size_bytes, is_shared, evac::get_random().draw_uuid()},
          executor_->get_io_timeout());
    });
  };
  return run_command(*executor_, create());
}

Result<std::vector<VolumeInfo>> Client::list_volumes() const {
  std::vector<VolumeInfo> volumes;
  const VolumeListing listing = EVAC_TRY(run_command(*executor_, fetch_volumes(*executor_)));
  volumes.reserve(listing.volumes.size());
  for (const auto& record : listing.volumes) {
    volumes.push_back({record.name, record.size_bytes, record.is_shared});
  }
  return volumes;
}

Result<void> Client::grow_volume(const std::string& name, uint64_t size_bytes) const {
  return run_command(*executor_, raise_volume_size(*executor_, name, size_bytes));
}

Result<void> Client::delete_volume(const std::string& name) const {
  return run_command(*executor_, move_to_trash(*executor_, name));
}

Result<Volume> Client::open_volume(const std::string& name) const {
  const auto open_handle = [&]() -> ResultTask<Volume> {
    const auto volume = std::make_shared<OpenVolume>();
    volume->handle = EVAC_CO_TRY(co_await open_with_retries(*executor_, name));
    co_return Volume(std::make_shared<Volume::State>(executor_, volume));
  };
  return run_request(*executor_, open_handle());
}

Result<size_t> Client::poll(std::chrono::nanoseconds timeout) const {
  return to_public_result(executor_->poll(timeout));
}

}  // namespace evacstore
