#include "tools/cli/transfer_progress.h"

#include <unistd.h>

#include "tools/cli/command.h"

namespace evac {

TransferProgress make_progress_printer(std::string label) {
  using Clock = std::chrono::steady_clock;
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  const TimePoint start_time = Clock::now();
  return [label = std::move(label), is_terminal, start_time, next_time = start_time + 1s,
          is_line_open = false](uint64_t copied_bytes, uint64_t total_bytes) mutable {
    const TimePoint now = Clock::now();
    const bool is_last = copied_bytes == total_bytes;
    if (is_last ? !is_line_open : now < next_time) return;
    next_time = now + (is_terminal ? 250ms : 5s);
    is_line_open = !is_last;
    const double rate = static_cast<double>(copied_bytes) / to_seconds(now - start_time);
    print_diagnostic("{}{}: {} of {}, {}/s{}", is_terminal ? "\r\x1b[K" : "", label,
                     format_size(copied_bytes), format_size(total_bytes),
                     format_size(static_cast<uint64_t>(rate)), is_terminal && !is_last ? "" : "\n");
  };
}

}  // namespace evac
