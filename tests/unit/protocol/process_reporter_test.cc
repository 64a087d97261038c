#include "protocol/process_reporter.h"

#include <gtest/gtest.h>

#include "net/rpc/rpc_server.h"
#include "unit/net/test_support.h"

namespace evac::process_reporter_test {
namespace {

TEST(ProcessReporterTest, DoesNotTellAReturnedControllerThatItIsDown) {
  EventLoop loop;
  TcpNetwork network;
  const std::string address = find_free_address();
  std::vector<ControllerContact> contacts;
  Signal reported;
  RpcServer server;
  server.add_handler<ReportProcessRequest>(
      [&](const ReportProcessRequest& report) -> Task<Result<ControllerIdentity>> {
        contacts.push_back(report.controllers.at(0));
        reported.notify_all();
        if (contacts.size() == 1) co_return make_error(ErrorCode::unavailable, "not ready");
        co_return ControllerIdentity{"controller-0"};
      });
  const auto receive_reports = [&]() -> Task<void> {
    server.start(network.listen(address).value());
    const ProcessReporter reporter(network, {address}, "server-0", false);
    while (contacts.size() < 2) co_await reported.wait();
  };
  loop.run(receive_reports());
  EXPECT_EQ(contacts[1].error, "");
}

}  // namespace
}  // namespace evac::process_reporter_test
