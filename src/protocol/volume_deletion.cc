#include "protocol/volume_deletion.h"

#include "protocol/admin_messages.h"

namespace evac {

Task<Result<void>> request_deletion(ControllerClient& controllers, VolumeRecord volume,
                                    DeletionOptions options) {
  const TimePoint deadline = get_now() + options.timeout;
  DeleteVolumeRequest request{volume.id, options.is_forced, options.is_purge,
                              make_reference(volume), volume.sessions.last_claim};
  // These writers need no further claim, so `last_claim` would not show their later writes.
  if (volume.is_shared || volume.has_owner()) {
    request.preparation_id = get_random().draw_uuid();
    request.is_preparation = true;
    EVAC_CO_TRY(co_await controllers.call(request, options.timeout));
    request.is_preparation = false;
    request.last_claim.reset();
  }
  EVAC_CO_TRY(co_await controllers.call(request, deadline - get_now()));
  co_return {};
}

}  // namespace evac
