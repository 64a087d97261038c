#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "nbd/client_limits.h"
#include "nbd/connection_registry.h"
#include "nbd/export_catalog.h"
#include "nbd/request_memory.h"
#include "nbd/thread_assignment.h"
#include "protocol/cluster_network.h"

namespace evac::nbd {

/// A multi-threaded NBD server. A connection starts on the first thread and moves to the thread of
/// its export when it names one. Destruction closes all connections and joins the threads.
class Server {
 public:
  /// Called once on each thread.
  using CatalogFactory = std::function<std::unique_ptr<ExportCatalog>()>;

  /// `registry` is optional, and must outlive the server.
  Server(size_t thread_count, Duration negotiation_timeout, const CatalogFactory& create_catalog,
         ConnectionRegistry* registry = nullptr);
  ~Server();

  Result<void> listen(const std::string& address, const TransportSecurity& security = {});

 private:
  class Worker;

  Duration negotiation_timeout_;
  ConnectionRegistry* registry_;
  ThreadAssignment assignment_;
  ClientLimits client_limits_;
  std::shared_ptr<MemoryBudget> memory_budget_ = std::make_shared<MemoryBudget>();
  /// While the controllers are down, this leaves 128 MiB of `memory_budget_` for other requests.
  std::shared_ptr<MemoryBudget> first_write_budget_ = std::make_shared<MemoryBudget>(384 * kMiB);
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace evac::nbd
