#include "disk/engine/log/log_bindings.h"

#include "disk/engine/log/log_ring.h"

namespace evac::store {

LogBindings::LogBindings(const Layout& layout, Metadata& metadata, const LoggedWrites& writes,
                         WriteLog* log)
    : layout_(layout), metadata_(metadata), writes_(writes), log_(log) {
  if (log_ == nullptr) return;
  std::vector<uint64_t> streams;
  std::ranges::transform(metadata_.get_log_state().position.bindings, std::back_inserter(streams),
                         &LogBinding::stream);
  log_->set_streams(layout_.uuid, std::move(streams));
}

LogBindings::~LogBindings() {
  if (log_ != nullptr) log_->erase_streams(layout_.uuid);
}

void LogBindings::start_replay(std::vector<LogBinding> missing,
                               std::vector<StreamPosition> positions) {
  missing_bindings_ = std::move(missing);
  replayed_positions_ = std::move(positions);
  replayed_bindings_ = metadata_.get_log_state().position.bindings;
  std::erase_if(replayed_bindings_, [&](const LogBinding& binding) {
    return std::ranges::count(missing_bindings_, binding.stream, &LogBinding::stream) > 0;
  });
  if (log_ != nullptr)
    log_->set_missing_hosts(layout_.uuid, layout_.cluster_id, list_missing_hosts());
}

Task<Result<void>> LogBindings::end_replay() {
  if (!replay_end_position_) {
    replay_end_position_ = metadata_.append_log_position({missing_bindings_, get_first_frame()});
  }
  EVAC_CO_TRY(co_await metadata_.get_journal().commit(*replay_end_position_));
  replayed_bindings_.clear();
  publish_streams();
  co_return {};
}

std::vector<Uuid> LogBindings::list_missing_hosts() const {
  std::vector<Uuid> hosts;
  for (const LogBinding& binding : missing_bindings_) {
    if (std::ranges::count(hosts, binding.host) == 0) hosts.push_back(binding.host);
  }
  return hosts;
}

bool LogBindings::has_late_ring() const {
  return log_ != nullptr && std::ranges::any_of(list_missing_hosts(), [&](Uuid host) {
           const std::shared_ptr<RingHandle> ring = log_->find_ring(host);
           return ring && ring->is_scanned;
         });
}

void LogBindings::abandon_missing_rings() {
  if (std::exchange(missing_bindings_, {}).empty()) return;
  append_position(get_first_frame());
  metadata_.get_journal().request_commit();
  publish_streams();
  if (log_ != nullptr) log_->set_missing_hosts(layout_.uuid, layout_.cluster_id, {});
}

LogBindings::Binding* LogBindings::find_binding(uint64_t stream) {
  const auto found = std::ranges::find(bindings_, stream, &Binding::stream);
  return found != bindings_.end() ? &*found : nullptr;
}

bool LogBindings::is_active(const Binding& binding) const {
  return binding.state == State::bound && metadata_.get_journal().is_durable(binding.position) &&
         binding.ring->is_usable();
}

LogBindings::Binding* LogBindings::select_binding() {
  if (bindings_.empty() || log_->is_stopping()) return nullptr;
  for (const std::shared_ptr<RingHandle>& ring : log_->select_rings(layout_.is_encrypted())) {
    for (Binding& binding : bindings_) {
      if (binding.ring == ring && is_active(binding)) return &binding;
    }
  }
  const auto other =
      std::ranges::find_if(bindings_, std::bind_front(&LogBindings::is_active, this));
  return other != bindings_.end() ? &*other : nullptr;
}

void LogBindings::update_bindings(bool is_writing) {
  if (has_missing_ring() || is_replaying()) return;
  const RingList rings = is_writing ? log_->select_rings(layout_.is_encrypted()) : RingList();
  JournalWriter& journal = metadata_.get_journal();
  const auto is_selected = [&](const Binding& binding) {
    return std::ranges::count(rings, binding.ring) > 0;
  };
  // A ring that is no longer selected serves until its successor does.
  const bool has_successor =
      rings.empty() || std::ranges::any_of(bindings_, [&](const Binding& binding) {
        return is_selected(binding) && is_active(binding);
      });
  for (auto it = bindings_.begin(); it != bindings_.end();) {
    Binding& binding = *it++;
    const bool is_needed = is_selected(binding) || (!has_successor && is_active(binding));
    if (binding.state == State::bound && !is_needed) binding.state = State::leaving;
    if (binding.can_unbind()) {
      binding.state = State::unbound;
      binding.position = append_position(get_first_frame());
      schedule_commit();
      if (!binding.ring->is_usable() || log_->is_stopping()) journal.request_commit();
    }
    if ((binding.state == State::listing && !is_needed) ||
        (binding.state == State::unbound && journal.is_durable(binding.position))) {
      erase_binding(binding.stream);
    }
  }
  for (const std::shared_ptr<RingHandle>& ring : rings) {
    const bool is_bound = std::ranges::any_of(bindings_, [&](const Binding& binding) {
      return binding.ring == ring && binding.state <= State::bound;
    });
    if (is_bound || bindings_.size() == kMaximumBindingCount) continue;
    bindings_.push_back({ring, WriteLog::draw_stream_id(layout_.uuid)});
    publish_streams();
    tasks_.spawn(bind_stream(ring, bindings_.back().stream));
  }
}

Task<void> LogBindings::bind_stream(std::shared_ptr<RingHandle> ring, uint64_t stream) {
  const Result<void> listed = co_await ring->call_method<void>(&LogRing::open_stream, stream);
  Binding* const binding = find_binding(stream);
  if (binding == nullptr) co_return;
  if (!listed) co_return erase_binding(stream);
  const bool has_other_binding = select_binding() != nullptr;
  binding->state = State::bound;
  binding->position = append_position(get_first_frame());
  schedule_commit();
  if (!has_other_binding) metadata_.get_journal().request_commit();
}

void LogBindings::schedule_commit() {
  if (std::ranges::count(writes_.get_frames(), FrameState::logged, &Frame::state) > 0) return;
  metadata_.get_journal().schedule_commit();
}

void LogBindings::erase_binding(uint64_t stream) {
  std::erase_if(bindings_, [&](const Binding& binding) { return binding.stream == stream; });
  publish_streams();
}

bool LogBindings::needs_destaging() const {
  return std::ranges::any_of(bindings_, [&](const Binding& binding) {
    return binding.sent_end > binding.first_frame &&
           (binding.ring->is_filling || !binding.ring->is_usable() || log_->is_stopping());
  });
}

bool LogBindings::has_full_ring() const {
  return std::ranges::any_of(bindings_,
                             [](const Binding& binding) { return binding.ring->is_full.load(); });
}

JournalPosition LogBindings::append_position(uint64_t first_frame) {
  LogPosition position{.first_frame = first_frame};
  if (!replay_end_position_) position.bindings = replayed_bindings_;
  for (const Binding& binding : bindings_) {
    if (binding.state == State::bound || binding.state == State::leaving) {
      position.bindings.push_back({binding.ring->host, binding.stream, binding.first_frame});
    }
  }
  return metadata_.append_log_position(position);
}

Task<Result<uint64_t>> LogBindings::commit_positions() {
  if (is_replaying()) {
    EVAC_CO_TRY(co_await end_replay());
    co_return writes_.get_end_number();
  }
  const auto find_unresolved_number = [&](const auto& is_selected) {
    const auto frame = std::ranges::find_if(writes_.get_frames(), [&](const Frame& candidate) {
      return candidate.state != FrameState::resolved && is_selected(candidate);
    });
    return frame != writes_.get_frames().end() ? frame->number : writes_.get_end_number();
  };
  const uint64_t first_frame = find_unresolved_number([](const Frame& /*frame*/) { return true; });
  std::vector<Binding*> unbound;
  for (Binding& binding : bindings_) {
    binding.first_frame = find_unresolved_number(
        [&](const Frame& frame) { return frame.stream == binding.stream || frame.stream == 0; });
    if (!binding.can_unbind()) continue;
    binding.state = State::unbound;
    unbound.push_back(&binding);
  }
  const JournalPosition position = append_position(first_frame);
  for (Binding* binding : unbound) binding->position = position;
  const std::list<Binding> committed = bindings_;
  EVAC_CO_TRY(co_await metadata_.get_journal().commit(position));
  for (const Binding& binding : committed) {
    if (binding.sent_end == 0) continue;
    binding.ring->post_function([stream = binding.stream, end = binding.first_frame](
                                    LogRing& ring) { ring.release_frames(stream, end); });
  }
  co_return first_frame;
}

void LogBindings::publish_streams() const {
  std::vector<uint64_t> streams;
  std::ranges::transform(bindings_, std::back_inserter(streams), &Binding::stream);
  std::ranges::transform(missing_bindings_, std::back_inserter(streams), &LogBinding::stream);
  std::ranges::transform(replayed_bindings_, std::back_inserter(streams), &LogBinding::stream);
  if (log_ != nullptr) log_->set_streams(layout_.uuid, std::move(streams));
}

std::vector<StreamPosition> LogBindings::list_acknowledged_positions() const {
  // The disk shows the replayed frames, of which the last ones can lack their mark.
  if (is_replaying()) return replayed_positions_;
  std::vector<StreamPosition> positions;
  for (const Binding& binding : bindings_) {
    if (binding.acknowledged_end > 0)
      positions.push_back({binding.stream, binding.acknowledged_end});
  }
  return positions;
}

}  // namespace evac::store
