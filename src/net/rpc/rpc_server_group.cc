#include "net/rpc/rpc_server_group.h"

#include "runtime/event_loop.h"

namespace evac {

void RpcServerGroup::set_server(size_t index, RpcServer* server) {
  Member& member = members_.at(index);
  const std::scoped_lock lock(member.mutex);
  member.loop = server != nullptr ? &EventLoop::get_current() : nullptr;
  member.server = server;
}

void RpcServerGroup::post_function(size_t index,
                                   std::move_only_function<void(RpcServer*)> function) {
  if (index >= members_.size()) return;
  Member& member = members_[index];
  const std::scoped_lock lock(member.mutex);
  if (member.loop == nullptr) return;
  member.loop->post([&member, function = std::move(function)]() mutable {
    if (member.server != nullptr) function(member.server);
  });
}

}  // namespace evac
