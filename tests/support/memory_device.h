#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "disk/device/device.h"
#include "runtime/signal.h"

namespace evac {

/// The durable contents of an in-memory disk. It is sparse, and a copy is a cheap snapshot: pages
/// reference the written buffers, which are immutable.
struct MemoryDisk {
  explicit MemoryDisk(uint64_t size) : size_bytes(size) {}

  /// Inverts one byte, as latent damage does.
  void corrupt_byte(uint64_t offset) {
    Buffer& page = pages[offset / kPageSize];
    page = page.empty() ? Buffer::allocate_zeroed(kPageSize) : Buffer::copy_from(page.get_span());
    page.data()[offset % kPageSize] ^= std::byte{0xFF};
  }

  uint64_t size_bytes;
  /// By page index. Absent pages read as zeros.
  boost::unordered_flat_map<uint64_t, Buffer> pages;
  /// A read that covers one of these page indices fails.
  std::set<uint64_t> unreadable_pages;
};

struct MemoryDeviceOptions {
  /// Each request takes a uniformly random time up to this, so requests complete out of order.
  Duration maximum_latency{};
  bool is_rotational = false;
  uint32_t queue_depth = 32;
  uint64_t seed = 0;
};

/// A Device on a MemoryDisk. A write is stored when it completes. Cancelling it, which destroying
/// the store does, is a power loss: it stores none, all or a random subset of its pages. Destroying
/// the device does the same to the volatile writes that were not flushed.
class MemoryDevice final : public Device {
 public:
  explicit MemoryDevice(std::shared_ptr<MemoryDisk> disk, MemoryDeviceOptions options = {})
      : disk_(std::move(disk)),
        maximum_latency_(options.maximum_latency),
        random_(options.seed),
        properties_{disk_->size_bytes, options.is_rotational, options.queue_depth} {}
  ~MemoryDevice() override { empty_cache(draw_stored_fraction()); }

  const DeviceProperties& get_properties() const override { return properties_; }

  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    check_range(offset, destination);
    co_await sleep_for(draw_latency());
    if (intercept_request) EVAC_CO_TRY(intercept_request(false, offset, destination.size()));
    for (size_t position = 0; position < destination.size(); position += kPageSize) {
      const uint64_t page_index = (offset + position) / kPageSize;
      if (disk_->unreadable_pages.contains(page_index)) {
        co_return make_error(ErrorCode::io_error, "page_index={} is unreadable", page_index);
      }
      std::copy_n(get_page(page_index).data(), kPageSize, destination.data() + position);
    }
    co_return {};
  }

  Task<Result<void>> write(uint64_t offset, std::vector<Buffer> buffers) override {
    return write_pages(offset, std::move(buffers), false);
  }

  Task<Result<void>> write_volatile(uint64_t offset, std::vector<Buffer> buffers) override {
    return write_pages(offset, std::move(buffers), true);
  }

  Task<Result<void>> flush() override {
    const uint64_t flush_count = ++flush_count_;
    co_await sleep_for(draw_latency());
    if (const Result<void> result = intercept_flush ? intercept_flush() : Result<void>(); !result) {
      empty_cache(0);
      co_return result;
    }
    std::erase_if(cached_pages_, [&](const auto& element) {
      if (element.second.flush_count >= flush_count) return false;
      disk_->pages[element.first] = element.second.data;
      return true;
    });
    co_return {};
  }

  bool is_dead() const override { return false; }
  HealthSample get_health_sample() override { return {.time = get_wall_time()}; }
  Result<void> inject_faults(const FaultInjection& /*faults*/) override {
    return make_error(ErrorCode::permission_denied, "MemoryDevice needs a SimulatedDevice wrapper");
  }

  /// Optional. Observes each completing request; an error fails it, and tears it if it is a write.
  std::function<Result<void>(bool is_write, uint64_t offset, uint64_t size)> intercept_request;
  /// Optional. Observes each completing flush; an error fails it and discards the cache.
  std::function<Result<void>()> intercept_flush;

  /// Stores each page of the volatile cache with probability `stored_fraction`, and loses the rest.
  void empty_cache(double stored_fraction) {
    for (auto& [page_index, page] : std::exchange(cached_pages_, {})) {
      if (random_.draw_bool(stored_fraction)) disk_->pages[page_index] = std::move(page.data);
    }
  }

 private:
  struct CachedPage {
    Buffer data;
    /// The number of flushes that had started when the write completed.
    uint64_t flush_count = 0;
  };

  const Buffer& get_page(uint64_t page_index) const {
    if (const auto cached = cached_pages_.find(page_index); cached != cached_pages_.end()) {
      return cached->second.data;
    }
    const auto page = disk_->pages.find(page_index);
    return page == disk_->pages.end() ? get_zero_block() : page->second;
  }

  double draw_stored_fraction() { return static_cast<double>(random_.draw_below(3)) / 2; }

  Task<Result<void>> write_pages(uint64_t offset, std::vector<Buffer> buffers, bool is_volatile) {
    double stored_fraction = draw_stored_fraction();
    uint64_t size = 0;
    for (const Buffer& buffer : buffers) {
      check_range(offset + size, buffer);
      size += buffer.size();
    }
    const ScopeExit store([&] { store_pages(offset, buffers, stored_fraction, is_volatile); });
    co_await sleep_for(draw_latency());
    if (intercept_request) EVAC_CO_TRY(intercept_request(true, offset, size));
    stored_fraction = 1;
    co_return {};
  }

  void check_range(uint64_t offset, const Buffer& buffer) const {
    const auto address = reinterpret_cast<uintptr_t>(buffer.data());
    EVAC_CHECK((offset | buffer.size() | address) % kPageSize == 0 && !buffer.empty());
    EVAC_CHECK(offset <= disk_->size_bytes && buffer.size() <= disk_->size_bytes - offset);
  }

  Duration draw_latency() { return Duration(random_.draw_below(maximum_latency_.count() + 1)); }

  void store_pages(uint64_t offset, const std::vector<Buffer>& buffers, double fraction,
                   bool is_volatile) {
    uint64_t page_index = offset / kPageSize;
    for (const Buffer& buffer : buffers) {
      for (size_t position = 0; position < buffer.size(); position += kPageSize, ++page_index) {
        if (!random_.draw_bool(fraction)) continue;
        if (is_volatile) {
          cached_pages_[page_index] = {buffer.slice(position, kPageSize), flush_count_};
        } else {
          cached_pages_.erase(page_index);
          disk_->pages[page_index] = buffer.slice(position, kPageSize);
        }
      }
    }
  }

  std::shared_ptr<MemoryDisk> disk_;
  Duration maximum_latency_;
  Random random_;
  DeviceProperties properties_;
  std::map<uint64_t, CachedPage> cached_pages_;
  uint64_t flush_count_ = 0;
};

}  // namespace evac
