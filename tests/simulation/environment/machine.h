#pragma once

#include <map>

#include "simulation/environment/network_fabric.h"

namespace evac::simulation {

enum class StopKind : uint8_t {
  /// The peers see their connections close.
  kill,
  /// The peers see silence.
  power_loss,
};

/// A host that runs one program, from its construction on. Stops nest, and so do pauses, so
/// independent faults can overlap.
class Machine {
 public:
  using Program = std::function<Task<void>(Network&)>;

  Machine(Simulator& simulator, NetworkFabric& fabric, std::string host, Program program);
  Machine(const Machine&) = delete;

  const std::string& get_host() const { return host_; }
  /// The files in the host's memory, by name, which a power loss erases.
  std::map<std::string, std::string>& get_runtime_files() { return runtime_files_; }
  bool is_running() const { return stop_count_ == 0; }

  void stop_process(StopKind kind);
  /// Undoes one stop_process; the last one starts a new process.
  void start_process();
  void pause_process();
  void resume_process();
  /// Runs the tasks that another process has woken directly.
  void schedule_round() {
    if (process_) process_->schedule_round();
  }
  /// Moves the wall clock, which keeps its offset across restarts.
  void shift_wall_clock(Duration offset);

 private:
  Simulator& simulator_;
  NetworkFabric& fabric_;
  std::string host_;
  Program program_;
  std::unique_ptr<Network> network_;
  int stop_count_ = 1;
  int pause_count_ = 0;
  Duration wall_clock_offset_{};
  std::map<std::string, std::string> runtime_files_;
  std::shared_ptr<Process> process_;
};

}  // namespace evac::simulation
