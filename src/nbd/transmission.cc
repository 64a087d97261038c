#include "nbd/transmission.h"

#include <deque>

#include "base/log.h"
#include "nbd/idle_peer_check.h"
#include "nbd/request_validation.h"
#include "net/stream_reader.h"
#include "net/stream_writer.h"
#include "runtime/task_scope.h"

namespace evac::nbd {
namespace {

/// The payload of a rejected write is skipped up to this size; above it the connection is closed.
constexpr size_t kMaximumSkippedPayloadSize = size_t{2} * kMaximumPayloadSize;
/// Bounds the replies without block data that wait for a client which does not receive.
constexpr size_t kMaximumQueuedReplyBytes = kConnectionMemoryLimit + kMiB;
constexpr Duration kFinalReplyTimeout = 30s;
/// How long a peer that has not shut down is read after a reply has failed.
constexpr Duration kFinalInputTimeout = 1s;
constexpr Duration kFailureLogInterval = 1s;
constexpr Duration kMinimumProbePollInterval = 20us;
constexpr Duration kMaximumProbePollInterval = 5ms;
/// Linux delays its acknowledgement of one small segment, but not of two.
constexpr size_t kProbeSegmentCount = 2;
/// All replies of a session can start with these bytes: the magic number, and then the flags of a
/// final chunk or the high bytes of an error number.
constexpr size_t kReplyPrefixSize = 6;

/// The volume keeps the payload of a cancelled write, which counts for as long.
struct AccountedPayload {
  std::shared_ptr<RequestMemory> memory;
  RequestMemory::Permit permit;
  Buffer payload;
};

/// The client library transfers whole blocks, so a request holds memory for each that it touches.
size_t get_memory_cost(const Request& request) {
  const Command command = request.get_command();
  if (command != Command::read && command != Command::write) return kBlockSize;
  return divide_rounding_up(request.offset % kBlockSize + request.length, kBlockSize) * kBlockSize;
}

class Session {
 public:
  Session(Stream& stream, Volume& volume, SessionFeatures features, SessionContext context)
      : volume_(volume),
        features_(features),
        has_peer_shut_down_(std::move(context.has_peer_shut_down)),
        get_send_progress_(std::move(context.get_send_progress)),
        get_receive_state_(std::move(context.get_receive_state)),
        write_order_(std::move(context.write_order)),
        memory_(std::make_shared<RequestMemory>(std::move(context.memory_budget))),
        reader_(stream),
        writer_(stream) {
    WriteGate gate{[this] { return hold_abandoned_write(); }};
    if (get_send_progress_) gate.probe_peer = [this] { return probe_peer(/*is_for_writer=*/true); };
    volume_.set_write_gate(std::move(gate));
  }

  Task<Result<void>> run() {
    TaskScope tasks;
    tasks.spawn(send_replies());
    tasks.spawn(receive_until_disconnect());
    while (!result_) co_await ended_.wait();
    co_return *result_;
  }

 private:
  void end_session(Result<void> result) {
    if (!result_) result_ = std::move(result);
    ended_.notify_all();
  }

  Task<void> send_replies() {
    Error error = co_await writer_.run();
    // A client may close its socket right after its disconnect request.
    co_await wait_for_disconnect_request(std::move(error));
    co_await complete_requests();
    end_session({});
  }

  Task<void> complete_requests() {
    co_await requests_.join();
    if (is_disconnect_requested_) co_await volume_.close();
  }

  Task<void> hold_abandoned_write() {
    if (!has_peer_shut_down_()) co_return;
    co_await wait_for_disconnect_request({ErrorCode::unavailable, "connection closed by peer"});
  }

  /// Ends the session with `error`, and never completes, if the input has no disconnect request.
  Task<void> wait_for_disconnect_request(Error error) {
    const TimePoint deadline =
        has_peer_shut_down_() ? TimePoint::max() : get_now() + kFinalInputTimeout;
    co_await input_ended_.wait_until(deadline, [&] { return has_input_ended_; });
    if (is_disconnect_requested_) co_return;
    end_session(std::unexpected(std::move(error)));
    co_await sleep_until(TimePoint::max());
  }

  Task<void> receive_until_disconnect() {
    Result<void> result = co_await receive_requests();
    has_input_ended_ = true;
    input_ended_.notify_all();
    if (result || result.error().code != ErrorCode::unavailable) {
      co_await complete_requests();
      std::ignore = co_await run_with_timeout(kFinalReplyTimeout, flush_replies());
    }
    end_session(std::move(result));
  }

  Task<Result<void>> flush_replies() {
    co_await writer_.wait_until_at_most(0);
    co_return {};
  }

  Task<Result<void>> receive_requests() {
    while (true) {
      if (writer_.get_queued_bytes() > kMaximumQueuedReplyBytes) {
        co_await writer_.wait_until_at_most(kMaximumQueuedReplyBytes);
      }
      Request request;
      EVAC_CO_TRY(co_await reader_.read_exact(get_writable_bytes(request)));
      if (request.magic != kRequestMagic) {
        co_return make_error(ErrorCode::invalid_argument, "request magic={:#x} is not {:#x}",
                             request.magic.value(), kRequestMagic);
      }
      if (request.get_command() == Command::disconnect) {
        is_disconnect_requested_ = true;
        requests_.spawn(serve_deferred_requests());
        co_return {};
      }
      if (const Result<void> validity = validate_request(request, volume_, features_); !validity) {
        EVAC_CO_TRY(co_await reject_request(request, validity.error()));
        continue;
      }
      // The writes that hold the memory can be waiting for the end of the input.
      RequestMemory::Permit memory;
      if (deferred_requests_.empty()) {
        memory = co_await memory_->acquire_bytes(get_memory_cost(request), has_peer_shut_down_);
      }
      Buffer payload;
      if (request.get_command() == Command::write) {
        payload = Buffer::allocate(request.length);
        EVAC_CO_TRY(co_await reader_.read_exact(payload.get_span()));
      }
      if (result_) co_return {};
      if (memory) {
        requests_.spawn(serve_request(request, std::move(payload), std::move(memory)));
      } else {
        deferred_requests_.emplace_back(
            request, std::vector(payload.data(), payload.data() + payload.size()));
      }
    }
  }

  Task<void> serve_deferred_requests() {
    for (; !deferred_requests_.empty(); deferred_requests_.pop_front()) {
      const auto& [request, payload] = deferred_requests_.front();
      RequestMemory::Permit memory = co_await memory_->acquire_bytes(get_memory_cost(request));
      requests_.spawn(serve_request(request, Buffer::copy_from(payload), std::move(memory)));
    }
  }

  Task<Result<void>> reject_request(const Request& request, const Error& error) {
    size_t payload_size = request.get_command() == Command::write ? request.length.value() : 0;
    if (payload_size > kMaximumSkippedPayloadSize) {
      send_error(request, error);
      co_return std::unexpected(error);
    }
    // Clients do not expect the reply before they have sent the whole request.
    while (payload_size > 0) {
      const Buffer skipped = Buffer::allocate(std::min(payload_size, kBlockSize));
      EVAC_CO_TRY(co_await reader_.read_exact(skipped.get_span()));
      payload_size -= skipped.size();
    }
    send_error(request, error);
    co_return {};
  }

  Task<void> serve_request(Request request, Buffer payload, RequestMemory::Permit memory) {
    switch (request.get_command()) {
      case Command::read:
        co_return send_data(request, co_await volume_.read(request.offset, request.length),
                            std::move(memory));
      case Command::write:
        co_return co_await serve_write(
            request, write_payload(request.offset, std::move(payload), std::move(memory)));
      case Command::trim:
      case Command::write_zeroes:
        co_return co_await serve_write(request,
                                       volume_.write_zeroes(request.offset, request.length));
      case Command::block_status:
        co_return send_allocation(request,
                                  co_await volume_.get_allocation(request.offset, request.length));
      default:
        // Flush and cache: every acknowledged write is durable, and the gateway caches nothing.
        co_return send_status(request, {});
    }
  }

  Task<void> serve_write(Request request, Task<Result<void>> write) {
    send_status(request,
                co_await write_order_->run_write(
                    request.offset, request.length,
                    [this] { return probe_peer(/*is_for_writer=*/false); }, std::move(write)));
    has_answered_write_ = true;
  }

  Task<Result<void>> write_payload(uint64_t offset, Buffer payload, RequestMemory::Permit memory) {
    const auto owner = std::make_shared<AccountedPayload>(memory_, std::move(memory), payload);
    const Buffer accounted_payload(owner, payload.get_span());
    const Result<void> result = co_await volume_.write(offset, accounted_payload);
    owner->permit.reset();
    co_return result;
  }

  /// A closed socket answers data with a reset, even while its FIN waits behind unsent requests.
  /// NBD has no ping, so the data is the start of the next reply. Once all of that is sent,
  /// keepalive probes have to suffice. All writes wait while the connection acquires its writer, so
  /// no reply would free bytes for those probes, and the others leave them some.
  Task<bool> probe_peer(bool is_for_writer) {
    if (!get_send_progress_) co_return true;
    const uint64_t written_bytes = get_send_progress_().written_bytes;
    size_t segment_count = 0;
    IdlePeerCheck idle_check(get_now());
    for (Duration interval = kMinimumProbePollInterval;;
         interval = std::min(2 * interval, kMaximumProbePollInterval)) {
      const SendProgress progress = get_send_progress_();
      if (progress.acknowledged_bytes > written_bytes) co_return true;
      if (progress.is_closed) co_return false;
      const size_t prefix_limit = is_for_writer || has_answered_write_ || volume_.is_shared()
                                      ? kReplyPrefixSize
                                      : kProbeSegmentCount;
      if (segment_count == 0 && sent_prefix_size_ >= prefix_limit && get_receive_state_ &&
          idle_check.record_sample(get_now(), get_receive_state_())) {
        co_return true;
      }
      if (segment_count < kProbeSegmentCount && sent_prefix_size_ < prefix_limit &&
          writer_.get_queued_bytes() == 0) {
        ++segment_count;
        send_prefix_byte();
      }
      co_await sleep_for(interval);
    }
  }

  void send_prefix_byte() {
    const ChunkHeader chunk_header;
    const SimpleReply simple_reply;
    std::span<const std::byte> header = get_bytes(simple_reply);
    if (features_.has_structured_replies) header = get_bytes(chunk_header);
    writer_.append_copy(header.subspan(sent_prefix_size_++, 1));
  }

  void send_reply_header(std::span<const std::byte> header) {
    writer_.append_copy(header.subspan(std::exchange(sent_prefix_size_, 0)));
  }

  void send_status(const Request& request, const Result<void>& status) {
    if (!status) return report_failure(request, status.error());
    if (features_.has_structured_replies && sent_prefix_size_ > 0) {
      return send_chunk_header(request, ChunkType::none, 0);
    }
    send_reply_header(get_bytes(SimpleReply{.cookie = request.cookie}));
  }

  void send_data(const Request& request, Result<std::vector<Buffer>> chunks,
                 RequestMemory::Permit memory) {
    if (!chunks) return report_failure(request, chunks.error());
    if (features_.has_structured_replies) {
      send_chunk_header(request, ChunkType::offset_data, sizeof request.offset + request.length);
      writer_.append_copy(get_bytes(request.offset));
    } else {
      send_status(request, {});
    }
    // The permit is released when the last chunk has been sent.
    const auto owner = std::make_shared<std::pair<std::vector<Buffer>, RequestMemory::Permit>>(
        std::move(*chunks), std::move(memory));
    for (const Buffer& chunk : owner->first) writer_.append_buffer({owner, chunk.get_span()});
  }

  void send_allocation(const Request& request, const Result<std::vector<AllocationRange>>& ranges) {
    if (!ranges) return report_failure(request, ranges.error());
    std::vector<BlockDescriptor> descriptors;
    for (const AllocationRange& range : *ranges) {
      descriptors.push_back({.length = static_cast<uint32_t>(range.length),
                             .state = range.is_hole ? kZeroHoleState : 0});
      if ((request.flags & kRequestOneFlag) != 0) break;
    }
    const std::span<const std::byte> bytes = std::as_bytes(std::span(descriptors));
    send_chunk_header(request, ChunkType::block_status, sizeof(Uint32) + bytes.size());
    writer_.append_copy(get_bytes(Uint32(kAllocationContextId)));
    writer_.append_copy(bytes);
  }

  /// Many clients discard the message of an error reply, so it is also logged.
  void report_failure(const Request& request, const Error& error) {
    if (get_now() >= next_log_time_) {
      next_log_time_ = get_now() + kFailureLogInterval;
      log_message(LogLevel::warning, "request failed: command={} offset={} length={} cause={}",
                  request.command.value(), request.offset.value(), request.length.value(),
                  error.message);
    }
    send_error(request, error);
  }

  void send_error(const Request& request, const Error& error) {
    const uint32_t number = std::to_underlying(to_error_number(error.code));
    if (!features_.has_structured_replies) {
      return send_reply_header(get_bytes(SimpleReply{.error = number, .cookie = request.cookie}));
    }
    const auto message = std::as_bytes(
        std::span(error.message).first(std::min(error.message.size(), kMaximumStringSize)));
    send_chunk_header(request, ChunkType::error, sizeof(ErrorChunk) + message.size());
    writer_.append_copy(get_bytes(
        ErrorChunk{.error = number, .message_length = static_cast<uint16_t>(message.size())}));
    writer_.append_copy(message);
  }

  /// Every structured reply is a single chunk, which also satisfies the do-not-fragment flag.
  void send_chunk_header(const Request& request, ChunkType type, size_t length) {
    send_reply_header(get_bytes(ChunkHeader{.type = std::to_underlying(type),
                                            .cookie = request.cookie,
                                            .length = static_cast<uint32_t>(length)}));
  }

  Volume& volume_;
  SessionFeatures features_;
  std::function<bool()> has_peer_shut_down_;
  std::function<SendProgress()> get_send_progress_;
  std::function<ReceiveState()> get_receive_state_;
  std::unique_ptr<WriteOrder> write_order_;
  bool is_disconnect_requested_ = false;
  bool has_input_ended_ = false;
  Signal input_ended_;
  /// What was read without memory after the peer had shut down. The receive buffer bounds it.
  std::deque<std::pair<Request, std::vector<std::byte>>> deferred_requests_;
  /// Declared before the writer, whose queue holds permits.
  std::shared_ptr<RequestMemory> memory_;
  StreamReader reader_;
  StreamWriter writer_;
  /// How much of the next reply the probes have sent.
  size_t sent_prefix_size_ = 0;
  bool has_answered_write_ = false;
  TimePoint next_log_time_;
  std::optional<Result<void>> result_;
  Signal ended_;
  TaskScope requests_;
};

}  // namespace

Task<Result<void>> serve_requests(Stream& stream, Volume& volume, SessionFeatures features,
                                  SessionContext context) {
  Session session(stream, volume, features, std::move(context));
  co_return co_await session.run();
}

}  // namespace evac::nbd
