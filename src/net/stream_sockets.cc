#include "net/stream_sockets.h"

#include <mutex>
#include <set>

#include "base/fork_guard.h"
#include "base/immortal.h"

namespace evac {
namespace {

/// Held only within a ForkGuard.
constinit std::mutex mutex;

std::set<int>& get_descriptors() {
  return get_immortal([] { return std::set<int>(); });
}

}  // namespace

StreamSocketRegistration::StreamSocketRegistration(const FileDescriptor& socket)
    : descriptor_(socket.get()) {
  const ForkGuard guard;
  const std::lock_guard lock(mutex);
  get_descriptors().insert(descriptor_);
}

StreamSocketRegistration::~StreamSocketRegistration() {
  const ForkGuard guard;
  const std::lock_guard lock(mutex);
  get_descriptors().erase(descriptor_);
}

void close_inherited_stream_sockets() {
  for (const int descriptor : get_descriptors()) ::close(descriptor);
  get_descriptors().clear();
}

}  // namespace evac
