#include "server/heartbeat_sender.h"

namespace evac {

Task<void> HeartbeatSender::receive_response(Task<Response> exchange, std::shared_ptr<Call> call) {
  call->response = co_await exchange;
  call->ended.notify_all();
}

Task<std::optional<HeartbeatSender::Response>> HeartbeatSender::send_heartbeat(
    const HeartbeatRequest& request) {
  const auto call = std::make_shared<Call>();
  const auto detect_change = [&]() -> Task<void> {
    if (view_.get_awaited_revision() == request.awaited_revision) {
      co_await view_.get_report_signal().wait();
    }
    if (abandoned_call_ && !abandoned_call_->response) co_await abandoned_call_->ended.wait();
    call->ended.notify_all();
  };
  calls_.spawn(receive_response(controller_.call(request), call));
  {
    TaskScope detection;
    detection.spawn(detect_change());
    co_await call->ended.wait();
  }
  if (call->response) co_return std::move(call->response);
  abandoned_call_ = call;
  co_return std::nullopt;
}

}  // namespace evac
