#include "disk/device/simulated_device.h"

#include <algorithm>

#include "disk/health/synthetic_telemetry.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr Duration kMaximumLatency = 1h;

void corrupt_random_byte(const Buffer& buffer) {
  Random& random = get_random();
  buffer.data()[random.draw_below(buffer.size())] ^= std::byte(1 + random.draw_below(255));
}

/// Damages a private copy, because the caller's buffers are shared.
void corrupt_random_buffer(std::vector<Buffer>& buffers, uint64_t total_size) {
  uint64_t position = get_random().draw_below(total_size);
  auto buffer = buffers.begin();
  for (; position >= buffer->size(); ++buffer) position -= buffer->size();
  *buffer = Buffer::copy_from(buffer->get_span());
  corrupt_random_byte(*buffer);
}

std::unexpected<Error> make_dead_error() {
  return make_error(ErrorCode::io_error, "the simulated disk is dead");
}

Result<void> assign_rate(double& rate, std::optional<double> value, std::string_view name) {
  if (value && !(*value >= 0 && *value <= 1)) {
    return make_error(ErrorCode::invalid_argument, "{}={} is not between 0 and 1", name, *value);
  }
  rate = value.value_or(rate);
  return {};
}

auto make_range_predicate(uint64_t offset, uint64_t size) {
  return [=](uint64_t page_index) {
    return page_index * kPageSize >= offset && page_index * kPageSize < offset + size;
  };
}

Result<void> add_bad_sectors(SimulatedFaults& faults, const BadSectors& sectors,
                             uint64_t device_size) {
  const uint64_t page_count = device_size / kPageSize;
  const uint64_t first_index = sectors.offset.value_or(0) / kPageSize;
  if (faults.bad_page_indices.size() + sectors.count > BadSectors::kMaximumCount) {
    return make_error(ErrorCode::invalid_argument, "a disk has at most {} bad sectors",
                      BadSectors::kMaximumCount);
  }
  if (first_index + sectors.count > page_count) {
    return make_error(ErrorCode::invalid_argument,
                      "count={} sectors from offset={} exceed size_bytes={}", sectors.count,
                      sectors.offset.value_or(0), device_size);
  }
  if (sectors.delay < 0s || sectors.delay > kMaximumLatency) {
    return make_error(ErrorCode::invalid_argument, "delay={}s is not between 0s and {}s",
                      to_seconds(sectors.delay), to_seconds(kMaximumLatency));
  }
  for (uint32_t index = 0; index < sectors.count; ++index) {
    faults.bad_page_indices.push_back(sectors.offset ? first_index + index
                                                     : get_random().draw_below(page_count));
  }
  faults.bad_sector_delay = sectors.delay;
  return {};
}

}  // namespace

SimulatedDevice::SimulatedDevice(std::unique_ptr<Device> inner, DiskModel model,
                                 SimulatedFaults faults, FaultWriter write_faults)
    : inner_(std::move(inner)),
      faults_(std::move(faults)),
      write_faults_(std::move(write_faults)),
      properties_(inner_->get_properties()) {
  properties_.has_no_model = model == DiskModel::none;
  if (properties_.has_no_model) return;
  timing_.emplace(model);
  properties_.is_rotational = timing_->is_rotational();
  properties_.queue_depth = timing_->get_queue_depth();
}

Task<Result<void>> SimulatedDevice::read(uint64_t offset, Buffer destination) {
  if (is_transparent()) return inner_->read(offset, std::move(destination));
  return simulate_request(DiskOperation::read, offset, {std::move(destination)});
}

Task<Result<void>> SimulatedDevice::write(uint64_t offset, std::vector<Buffer> buffers) {
  if (is_transparent()) return inner_->write(offset, std::move(buffers));
  return simulate_request(DiskOperation::durable_write, offset, std::move(buffers));
}

Task<Result<void>> SimulatedDevice::write_volatile(uint64_t offset, std::vector<Buffer> buffers) {
  return simulate_request(DiskOperation::volatile_write, offset, std::move(buffers));
}

Task<Result<void>> SimulatedDevice::flush() {
  return simulate_request(DiskOperation::flush, 0, {});
}

HealthSample SimulatedDevice::get_health_sample() {
  return generate_health_sample(faults_.telemetry_seed, faults_.degradation_level, get_wall_time());
}

Result<void> SimulatedDevice::inject_faults(const FaultInjection& injection) {
  SimulatedFaults faults = faults_;
  if (injection.heal) {
    faults = {.telemetry_seed = faults.telemetry_seed,
              .peak_degradation_level = faults.peak_degradation_level,
              .is_dead = faults.is_dead,
              .is_timing_suspended = faults.is_timing_suspended};
  }
  if (injection.degrade) faults.degradation_level = ++faults.peak_degradation_level;
  faults.is_dead |= injection.fail;
  EVAC_TRY(assign_rate(faults.read_error_rate, injection.read_error_rate, "read_error_rate"));
  EVAC_TRY(assign_rate(faults.write_error_rate, injection.write_error_rate, "write_error_rate"));
  EVAC_TRY(assign_rate(faults.corruption_rate, injection.corruption_rate, "corruption_rate"));
  faults.latency = injection.latency.value_or(faults.latency);
  if (faults.latency < 0s || faults.latency > kMaximumLatency) {
    return make_error(ErrorCode::invalid_argument, "latency={}s is not between 0s and {}s",
                      to_seconds(faults.latency), to_seconds(kMaximumLatency));
  }
  if (injection.hang) {
    EVAC_TRY(validate_hang(*injection.hang));
    faults.hang = injection.hang;
    faults.hang_start_time = get_wall_time();
  }
  faults.is_timing_suspended = injection.is_timing_suspended.value_or(faults.is_timing_suspended);
  if (injection.bad_sectors) {
    EVAC_TRY(add_bad_sectors(faults, *injection.bad_sectors, properties_.size_bytes));
  }
  if (write_faults_) EVAC_TRY(write_faults_(faults));
  faults_ = faults;
  faults_changed_.notify_all();
  return {};
}

bool SimulatedDevice::is_transparent() const {
  return !timing_ && !faults_.is_dead && !faults_.hang && faults_.latency == 0s &&
         faults_.bad_page_indices.empty() &&
         faults_.read_error_rate + faults_.write_error_rate + faults_.corruption_rate == 0;
}

TimePoint SimulatedDevice::get_hang_end_time() const {
  if (!faults_.hang || faults_.is_dead) return {};
  if (faults_.hang->duration == 0s) return TimePoint::max();
  Duration elapsed_time = std::max<Duration>(get_wall_time() - faults_.hang_start_time, 0s);
  if (faults_.hang->period > 0s) elapsed_time %= faults_.hang->period;
  return get_now() + (faults_.hang->duration - elapsed_time);
}

Task<void> SimulatedDevice::wait_for_hang_end() {
  for (TimePoint end_time = get_hang_end_time(); end_time > get_now();
       end_time = get_hang_end_time()) {
    co_await faults_changed_.wait_until(end_time);
  }
}

void SimulatedDevice::reallocate_sectors(uint64_t offset, uint64_t size) {
  if (std::erase_if(faults_.bad_page_indices, make_range_predicate(offset, size)) > 0 &&
      write_faults_) {
    std::ignore = write_faults_(faults_);
  }
}

Task<Result<void>> SimulatedDevice::simulate_request(DiskOperation operation, uint64_t offset,
                                                     std::vector<Buffer> buffers) {
  if (faults_.hang) co_await wait_for_hang_end();
  if (faults_.is_dead) co_return make_dead_error();
  const bool is_timed = timing_ && !faults_.is_timing_suspended;
  const uint64_t size = get_total_size(buffers);
  const bool is_unreadable =
      operation == DiskOperation::read &&
      std::ranges::any_of(faults_.bad_page_indices, make_range_predicate(offset, size));
  const Duration delay = is_unreadable ? faults_.bad_sector_delay : 0s;
  const TimePoint completion_time =
      faults_.latency +
      (is_timed ? timing_->schedule_request(operation, offset, size, delay) : get_now() + delay);
  Result<void> result = co_await execute_with_errors(operation, offset, std::move(buffers));
  if (is_unreadable)
    result = make_error(ErrorCode::io_error, "bad sector: offset={} size={}", offset, size);
  if (result && operation != DiskOperation::read) reallocate_sectors(offset, size);
  if (completion_time > get_now()) co_await sleep_until(completion_time);
  if (faults_.hang) co_await wait_for_hang_end();
  if (faults_.is_dead) co_return make_dead_error();
  co_return result;
}

Task<Result<void>> SimulatedDevice::execute_with_errors(DiskOperation operation, uint64_t offset,
                                                        std::vector<Buffer> buffers) {
  if (operation == DiskOperation::read) {
    if (get_random().draw_bool(faults_.read_error_rate)) {
      co_return make_error(ErrorCode::io_error, "injected read error: offset={}", offset);
    }
    const Result<void> result = co_await inner_->read(offset, buffers[0]);
    if (get_random().draw_bool(faults_.corruption_rate)) corrupt_random_byte(buffers[0]);
    co_return result;
  }
  if (get_random().draw_bool(faults_.write_error_rate)) {
    co_return make_error(ErrorCode::io_error, "injected write error: offset={}", offset);
  }
  if (operation == DiskOperation::flush) co_return co_await inner_->flush();
  if (get_random().draw_bool(faults_.corruption_rate)) {
    corrupt_random_buffer(buffers, get_total_size(buffers));
  }
  if (operation == DiskOperation::volatile_write) {
    co_return co_await inner_->write_volatile(offset, std::move(buffers));
  }
  co_return co_await inner_->write(offset, std::move(buffers));
}

}  // namespace evac
