#pragma once

#include "controller/web/web_options.h"
#include "net/network.h"
#include "runtime/event_loop_thread.h"

namespace evac {

/// A controller's HTTP listener. It has its own thread and reaches the controller only through
/// the admin RPCs, so no HTTP client can delay the controller's loop.
class WebServer {
 public:
  WebServer();
  ~WebServer();

  /// Returns once the listener is bound. `network` applies the controller's TLS and admission
  /// policy; threads must be able to share it, and it must outlive this object.
  Result<void> start(Network& network, WebOptions options);

 private:
  class Service;

  EventLoopThread thread_;
  std::unique_ptr<Service> service_;
};

}  // namespace evac
