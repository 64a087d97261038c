#include "disk/device/simulated_device.h"

#include "disk/health/synthetic_telemetry.h"
#include "runtime/runtime.h"

namespace evac {
namespace {

constexpr Duration kSeekTime = 8ms;
constexpr double kHddBytesPerSecond = 150e6;
constexpr Duration kSsdLatency = 100us;
constexpr double kSsdBytesPerSecond = 500e6;
constexpr uint32_t kSsdQueueDepth = 32;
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

}  // namespace

SimulatedDevice::SimulatedDevice(std::unique_ptr<Device> inner, DiskModel model,
                                 SimulatedFaults faults, FaultWriter write_faults)
    : inner_(std::move(inner)),
      model_(model),
      faults_(faults),
      write_faults_(std::move(write_faults)),
      properties_(inner_->get_properties()) {
  if (model_ == DiskModel::none) return;
  properties_.is_rotational = model_ == DiskModel::hdd;
  properties_.queue_depth = model_ == DiskModel::hdd ? 1 : kSsdQueueDepth;
  for (uint32_t index = 0; index < properties_.queue_depth; ++index) idle_times_.emplace();
}

Task<Result<void>> SimulatedDevice::read(uint64_t offset, Buffer destination) {
  if (is_transparent()) return inner_->read(offset, std::move(destination));
  return simulate_read(offset, std::move(destination));
}

Task<Result<void>> SimulatedDevice::write(uint64_t offset, std::vector<Buffer> buffers) {
  if (is_transparent()) return inner_->write(offset, std::move(buffers));
  return simulate_write(offset, std::move(buffers));
}

HealthSample SimulatedDevice::get_health_sample() {
  return generate_health_sample(faults_.telemetry_seed, faults_.degradation_level, get_wall_time());
}

Result<void> SimulatedDevice::inject_faults(const FaultInjection& injection) {
  SimulatedFaults faults = faults_;
  if (injection.heal) {
    faults = {.telemetry_seed = faults.telemetry_seed,
              .peak_degradation_level = faults.peak_degradation_level,
              .is_dead = faults.is_dead};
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
  if (write_faults_) EVAC_TRY(write_faults_(faults));
  faults_ = faults;
  return {};
}

bool SimulatedDevice::is_transparent() const {
  return model_ == DiskModel::none && !faults_.is_dead && faults_.latency == 0s &&
         faults_.read_error_rate + faults_.write_error_rate + faults_.corruption_rate == 0;
}

TimePoint SimulatedDevice::schedule_request(uint64_t offset, uint64_t size) {
  if (model_ == DiskModel::none) return get_now() + faults_.latency;
  const auto byte_count = static_cast<double>(size);
  const Duration service_time = model_ == DiskModel::ssd
                                    ? kSsdLatency + from_seconds(byte_count / kSsdBytesPerSecond)
                                    : (offset == head_offset_ ? 0s : kSeekTime) +
                                          from_seconds(byte_count / kHddBytesPerSecond);
  head_offset_ = offset + size;
  const TimePoint end_time = std::max(get_now(), idle_times_.top()) + service_time;
  idle_times_.pop();
  idle_times_.push(end_time);
  return end_time + faults_.latency;
}

Task<Result<void>> SimulatedDevice::simulate_read(uint64_t offset, Buffer destination) {
  if (faults_.is_dead) co_return make_dead_error();
  const TimePoint completion_time = schedule_request(offset, destination.size());
  Result<void> result;
  if (get_random().draw_bool(faults_.read_error_rate)) {
    result = make_error(ErrorCode::io_error, "injected read error: offset={}", offset);
  } else {
    result = co_await inner_->read(offset, destination);
    if (get_random().draw_bool(faults_.corruption_rate)) corrupt_random_byte(destination);
  }
  co_return co_await complete_request(completion_time, std::move(result));
}

Task<Result<void>> SimulatedDevice::simulate_write(uint64_t offset, std::vector<Buffer> buffers) {
  if (faults_.is_dead) co_return make_dead_error();
  const uint64_t size = get_total_size(buffers);
  const TimePoint completion_time = schedule_request(offset, size);
  Result<void> result;
  if (get_random().draw_bool(faults_.write_error_rate)) {
    result = make_error(ErrorCode::io_error, "injected write error: offset={}", offset);
  } else {
    if (get_random().draw_bool(faults_.corruption_rate)) corrupt_random_buffer(buffers, size);
    result = co_await inner_->write(offset, std::move(buffers));
  }
  co_return co_await complete_request(completion_time, std::move(result));
}

Task<Result<void>> SimulatedDevice::complete_request(TimePoint completion_time,
                                                     Result<void> result) {
  if (completion_time > get_now()) co_await sleep_until(completion_time);
  if (faults_.is_dead) co_return make_dead_error();
  co_return result;
}

}  // namespace evac
