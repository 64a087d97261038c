#pragma once

#include <functional>
#include <memory>

#include "map/map_store.h"

namespace evac {

/// Returns a MapStore that runs the result of `create_store` on a thread of its own, so that the
/// JSON, the sockets and the timeouts of etcd neither cost nor wait for the caller's thread.
/// The result belongs to the caller's EventLoop, on which it also calls the visitors. The inner
/// store's methods are called on the caller's thread, and must do nothing until their tasks start.
std::unique_ptr<MapStore> create_threaded_map_store(
    const std::function<std::unique_ptr<MapStore>()>& create_store);

}  // namespace evac
