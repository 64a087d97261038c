#include "base/log_queue.h"

#include <unistd.h>

#include <utility>

#include "base/signal_blocker.h"

namespace evac {
namespace {

constexpr Duration kWriteTimeout = 10ms;

}  // namespace

void write_text(int descriptor, std::string_view text) {
  while (!text.empty()) {
    // A pipe keeps one line whole if other processes also write to it.
    const size_t line_size = std::min(text.find('\n'), text.size() - 1) + 1;
    const ssize_t size = ::write(descriptor, text.data(), line_size);
    if (size < 0 && errno != EINTR) return;
    if (size > 0) text.remove_prefix(size);
  }
}

LogQueue::LogQueue(int descriptor) : descriptor_(descriptor) {
  const SignalBlocker blocker;
  thread_ = std::jthread([this](const std::stop_token& stop) { write_lines(stop); });
}

bool LogQueue::try_append(std::string_view line) {
  std::unique_lock lock(mutex_);
  const bool was_empty = pending_bytes_ == 0;
  if (!was_empty && pending_bytes_ + line.size() > kCapacityBytes) return false;
  queued_text_ += line;
  pending_bytes_ += line.size();
  changed_.notify_all();
  lock.unlock();
  if (was_empty) flush_lines(kWriteTimeout);
  return true;
}

void LogQueue::flush_lines(Duration timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return pending_bytes_ == 0; });
}

void LogQueue::write_lines(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return !queued_text_.empty(); })) {
    const std::string text = std::exchange(queued_text_, {});
    lock.unlock();
    write_text(descriptor_, text);
    lock.lock();
    pending_bytes_ -= text.size();
    changed_.notify_all();
  }
}

}  // namespace evac
