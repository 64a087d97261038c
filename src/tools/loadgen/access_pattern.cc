#include "tools/loadgen/access_pattern.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace evac::bench {
namespace {

uint64_t find_stride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

}  // namespace

ZipfDistribution::ZipfDistribution(uint64_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      minimum_area_(integrate_density(1.5) - 1),
      maximum_area_(integrate_density(static_cast<double>(count) + 0.5)) {}

uint64_t ZipfDistribution::draw_rank(Random& random) const {
  while (true) {
    const double area = std::lerp(minimum_area_, maximum_area_, random.draw_fraction());
    const double rank =
        std::clamp(std::round(invert_integral(area)), 1.0, static_cast<double>(count_));
    if (area >= integrate_density(rank + 0.5) - std::pow(rank, -exponent_)) {
      return static_cast<uint64_t>(rank);
    }
  }
}

double ZipfDistribution::integrate_density(double x) const {
  const double power = 1 - exponent_;
  return power == 0 ? std::log(x) : std::expm1(power * std::log(x)) / power;
}

double ZipfDistribution::invert_integral(double area) const {
  const double power = 1 - exponent_;
  return std::exp(power == 0 ? area : std::log1p(std::max(power * area, -1.0)) / power);
}

AccessPattern::AccessPattern(const Workload& workload, uint64_t unit_count)
    : workload_(workload),
      unit_count_(unit_count),
      zipf_(unit_count, workload.zipf_exponent),
      rank_stride_(find_stride(unit_count)) {}

uint64_t AccessPattern::scatter_unit(uint64_t unit) const {
  return static_cast<unsigned __int128>(unit) * rank_stride_ % unit_count_;
}

uint64_t AccessPattern::draw_unit(Random& random) {
  switch (workload_.mode == Mode::mixed ? workload_.pattern : Pattern::sequential) {
    case Pattern::uniform:
      return random.draw_below(unit_count_);
    case Pattern::zipf:
      return scatter_unit(zipf_.draw_rank(random) - 1);
    case Pattern::sequential:
      return workload_.is_scattered ? scatter_unit(next_unit_++) : next_unit_++ % unit_count_;
    case Pattern::hot:
      return random.draw_below(random.draw_bool(workload_.hot_share)
                                   ? std::min(workload_.hot_count, unit_count_)
                                   : unit_count_);
  }
  std::unreachable();
}

}  // namespace evac::bench
