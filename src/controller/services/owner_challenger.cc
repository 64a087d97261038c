#include "controller/services/owner_challenger.h"

#include "controller/map/volume_update.h"

namespace evac {
namespace {

constexpr Duration kChallengePollInterval = 20ms;
/// Bounds the polls of many concurrent challenges, as after a restart of all clients.
constexpr Duration kPollIntervalPerChallenge = 100us;

}  // namespace

Task<Result<Revision>> OwnerChallenger::run_challenge(VolumeId id) {
  Revision challenge = Revision::none;
  EVAC_CO_TRY(co_await update_volume(
      controller_.volume_committer, id, [&](VolumeRecord& volume, Transaction&) -> Result<void> {
        if (volume.has_owner() && volume.sessions.challenge == Revision::none) {
          volume.sessions.challenge = controller_.get_map().get_revision();
        }
        challenge = volume.sessions.challenge;
        return {};
      }));
  const TimePoint start_time = get_now();
  ++running_count_;
  const ScopeExit end_challenge([&] { --running_count_; });
  while (challenge != Revision::none) {
    const VolumeRecord* volume = controller_.get_map().find_volume(id);
    if (volume == nullptr || volume->sessions.challenge != challenge ||
        sessions_.has_owner_report_since(id, start_time)) {
      break;
    }
    const bool is_disconnected =
        volume->sessions.writer &&
        sessions_.get_writer_presence(*volume) == WriterPresence::disconnected;
    if (is_disconnected || get_now() >= start_time + timeout_) co_return challenge;
    const Duration interval =
        std::max(kChallengePollInterval, kPollIntervalPerChallenge * running_count_);
    co_await sleep_until(
        std::min(get_now() + interval, start_time + timeout_ + kChallengePollInterval));
  }
  co_return Revision::none;
}

void OwnerChallenger::answer_challenge(const VolumeRecord& volume, TimePoint time) {
  if (volume.sessions.challenge != Revision::none &&
      sessions_.has_owner_report_since(volume.id, time) &&
      withdrawing_volumes_.insert(volume.id).second) {
    withdrawals_.spawn(withdraw_challenge(volume.id, volume.sessions.challenge));
  }
}

Task<void> OwnerChallenger::withdraw_challenge(VolumeId id, Revision challenge) {
  // After a failure the challenge can expire, which is safe.
  std::ignore = co_await update_volume(controller_.volume_committer, id,
                                       [&](VolumeRecord& volume, Transaction&) -> Result<void> {
                                         if (volume.sessions.challenge == challenge)
                                           volume.sessions.challenge = Revision::none;
                                         return {};
                                       });
  withdrawing_volumes_.erase(id);
}

}  // namespace evac
