#include "disk/engine/log/ring_scan.h"

#include "disk/engine/device_probe.h"
#include "disk/engine/startup_io.h"

namespace evac::store {
namespace {

/// Sends its reads through the scheduler, because the host can be serving clients.
class ScheduledReads final : public Device {
 public:
  explicit ScheduledReads(IoScheduler& scheduler)
      : device_(scheduler.get_device()), stream_(scheduler, IoPriority::repair) {}

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    for (size_t position = 0; position < destination.size();) {
      co_await stream_.acquire();
      const size_t size =
          std::min(destination.size() - position, stream_.get_chunk_slots() * kSlotSize);
      EVAC_CO_TRY(co_await stream_.read(offset + position, destination.slice(position, size)));
      position += size;
    }
    co_return {};
  }

  const DeviceProperties& get_properties() const override { return device_.get_properties(); }
  Task<Result<void>> write(uint64_t /*offset*/, std::vector<Buffer> /*buffers*/) override {
    return flush();
  }
  Task<Result<void>> write_volatile(uint64_t /*offset*/, std::vector<Buffer> /*buffers*/) override {
    return flush();
  }
  Task<Result<void>> flush() override {
    co_return make_error(ErrorCode::permission_denied, "the scan of a ring only reads");
  }
  bool is_dead() const override { return device_.is_dead(); }
  HealthSample get_health_sample() override { return device_.get_health_sample(); }
  Result<void> inject_faults(const FaultInjection& faults) override {
    return device_.inject_faults(faults);
  }

 private:
  Device& device_;
  IoStream stream_;
};

class RingScan {
 public:
  RingScan(const Layout& layout, IoScheduler& scheduler)
      : layout_(layout), device_(scheduler), headers_(layout.log_ring.value().slot_count) {}

  Task<Result<RingContents>> run() {
    RingContents contents = co_await read_contents();
    if (!has_bad_read_) co_return contents;
    // A bad read counts only if it happens both before and after a probe.
    EVAC_CO_TRY(co_await check_device_reads(device_, layout_, ReadFault::stable));
    contents = co_await read_contents();
    EVAC_CO_TRY(co_await check_device_reads(device_, layout_, ReadFault::stable));
    co_return contents;
  }

 private:
  static constexpr size_t kChunkFrameCount = 16;

  const std::optional<FrameHeader>& get_header(uint64_t sequence) const {
    return headers_[sequence % headers_.size()];
  }
  const FrameHeader* find_new_header(uint64_t sequence) const {
    const std::optional<FrameHeader>& header = get_header(sequence);
    return header && header->sequence == sequence ? &*header : nullptr;
  }

  Task<RingContents> read_contents() {
    for (size_t first = 0; first < headers_.size(); first += kChunkFrameCount) {
      co_await read_headers(first, std::min(kChunkFrameCount, headers_.size() - first));
    }
    RingContents contents;
    for (const std::optional<FrameHeader>& header : headers_) {
      contents.has_valid_header.push_back(header.has_value());
      has_bad_read_ |= !header;
      if (header && header->sequence > contents.last_header.sequence)
        contents.last_header = *header;
    }
    if (contents.last_header.sequence > 0) co_await read_frames(contents);
    co_return contents;
  }

  /// Keeps the headers that an earlier call has found.
  Task<void> read_headers(size_t first, size_t count) {
    const auto is_complete = [&] {
      return std::ranges::all_of(std::span(headers_).subspan(first, count),
                                 [](const auto& header) { return header.has_value(); });
    };
    const auto add_headers = [&](size_t position, const Buffer& bytes) {
      for (size_t offset = 0; offset < bytes.size(); offset += kSlotSize, ++position) {
        auto header = parse_frame_header(layout_.uuid, bytes.slice(offset, kPageSize));
        if (header && (header->sequence == 0 || header->sequence % headers_.size() == position)) {
          headers_[position] = std::move(header);
        }
      }
    };
    if (is_complete() || co_await read_until_stable(device_, get_frame_offset(layout_, first),
                                                    count * kSlotSize, [&](const Buffer& bytes) {
                                                      add_headers(first, bytes);
                                                      return is_complete();
                                                    })) {
      co_return;
    }
    for (size_t position = first; position < first + count && !device_.is_dead(); ++position) {
      std::ignore = co_await read_until_stable(device_, get_frame_offset(layout_, position),
                                               kPageSize, [&](const Buffer& bytes) {
                                                 add_headers(position, bytes);
                                                 return headers_[position].has_value();
                                               });
    }
  }

  Task<void> read_frames(RingContents& contents) {
    const FrameHeader& last = contents.last_header;
    const uint64_t end = last.request_end;
    // An old header proves that the last request has no mark, and so can be torn.
    const uint64_t marked_end = get_header(end) ? last.request_start : end;
    contents.is_lost = !get_header(end) && !get_header(end + 1);
    for (uint64_t sequence = last.first_retained; sequence < end; ++sequence) {
      const FrameHeader* const header = find_new_header(sequence);
      if (header == nullptr && sequence >= marked_end) {
        contents.torn_sequences.push_front(sequence);
        continue;
      }
      std::optional<FrameIdentity> identity;
      if (header != nullptr) {
        identity = header->identity;
      } else {
        contents.is_lost |= !find_identity_in_next_request(sequence, end, identity);
      }
      if (!identity || std::ranges::count(last.streams, identity->stream) == 0) continue;
      LoggedBlock logged{identity->number, identity->key.extent,
                         Block{identity->key.index, identity->version}};
      logged.block.layer = identity->layer;
      if (!identity->is_zero) {
        logged.is_damaged = header == nullptr || !co_await read_data(*header, logged.block);
      }
      has_bad_read_ |= logged.is_damaged;
      if (logged.is_damaged && sequence >= marked_end) {
        contents.torn_sequences.push_back(sequence);
      } else {
        contents.frames.push_back({sequence, identity->stream, std::move(logged)});
      }
    }
  }

  /// Returns false if no header of that request is valid. Leaves `identity` absent for a pure mark.
  bool find_identity_in_next_request(uint64_t sequence, uint64_t end,
                                     std::optional<FrameIdentity>& identity) const {
    for (uint64_t later = sequence + 1; later < end; ++later) {
      const FrameHeader* const header = find_new_header(later);
      if (header == nullptr || header->request_start <= sequence) continue;
      const std::vector<FrameIdentity>& previous = header->previous_identities;
      const uint64_t distance = header->request_start - sequence;
      if (distance > std::max<size_t>(previous.size(), 1)) return false;
      if (!previous.empty()) identity = previous[previous.size() - distance];
      return true;
    }
    return false;
  }

  /// Returns false, and leaves `block` without data, if the frame's data is not intact.
  Task<bool> read_data(const FrameHeader& header, Block& block) {
    const auto accept_data = [&](const Buffer& frame) {
      const Block candidate{block.index,          block.version,
                            header.data_checksum, frame.slice(kPageSize, kBlockSize),
                            header.data_hash,     block.layer};
      if (!is_intact(candidate)) return false;
      intact_blocks_[header.sequence] = candidate;
      return true;
    };
    if (!intact_blocks_.contains(header.sequence)) {
      std::ignore = co_await read_until_stable(device_, get_frame_offset(layout_, header.sequence),
                                               kSlotSize, accept_data);
    }
    const auto intact = intact_blocks_.find(header.sequence);
    if (intact == intact_blocks_.end()) co_return false;
    block = intact->second;
    co_return true;
  }

  const Layout& layout_;
  ScheduledReads device_;
  /// By position.
  std::vector<std::optional<FrameHeader>> headers_;
  /// By sequence.
  std::map<uint64_t, Block> intact_blocks_;
  bool has_bad_read_ = false;
};

}  // namespace

Task<Result<RingContents>> scan_ring(const Layout& layout, IoScheduler& scheduler) {
  RingScan scan(layout, scheduler);
  co_return co_await scan.run();
}

}  // namespace evac::store
