#include "simulation/environment/machine.h"

namespace evac::simulation {

Machine::Machine(Simulator& simulator, NetworkFabric& fabric, std::string host, Program program)
    : simulator_(simulator),
      fabric_(fabric),
      host_(std::move(host)),
      program_(std::move(program)),
      network_(fabric.create_network(host_)) {
  start_process();
}

void Machine::stop_process(StopKind kind) {
  ++stop_count_;
  if (kind == StopKind::power_loss) fabric_.set_powered(host_, false);
  process_.reset();
  if (kind == StopKind::power_loss) runtime_files_.clear();
}

void Machine::start_process() {
  if (--stop_count_ > 0) return;
  log_message(LogLevel::debug, "starting process: host={}", host_);
  fabric_.set_powered(host_, true);
  process_ = std::make_shared<Process>(simulator_, host_);
  process_->shift_wall_clock(wall_clock_offset_);
  process_->set_paused(pause_count_ > 0);
  process_->spawn(program_(*network_));
}

void Machine::pause_process() {
  ++pause_count_;
  if (process_) process_->set_paused(true);
}

void Machine::resume_process() {
  if (--pause_count_ == 0 && process_) process_->set_paused(false);
}

void Machine::shift_wall_clock(Duration offset) {
  wall_clock_offset_ += offset;
  if (process_) process_->shift_wall_clock(offset);
}

}  // namespace evac::simulation
