/* A writer with a `client` certificate can send a block of a former layer to any of three replicas
 * at any time, while a snapshot seals that layer. Controller 0 commits the seal, and controller 1
 * and each replica learn it at any later time, or never. A response grants its lease at once, which
 * is no earlier than in the product. */

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  write_needs_layer_lease, lease_needs_all_controllers, lease_adopts_seal, creation_awaits_majority,
  creation_awaits_expiry
};
mtype:property = { all_properties, sealed_layer };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define INFORMED_COUNT (has_seal[0] + has_seal[1] + has_seal[2])

bool controller_has_seal[2];
/* By replica: its view has the seal, or a peer has reported it. */
bool has_seal[3];
bool has_reported_seal[3];
/* By replica, the ticks until its lease expires. */
byte lease_ticks[3];
byte tick_count;
bool is_created;

active [3] proctype run_replica() {
end:
  do
  :: d_step {
       has_seal[_pid] = has_seal[_pid] || controller_has_seal[0];
       lease_ticks[_pid] = 2
     }
  :: d_step {
       has_seal[_pid] = has_seal[_pid] || controller_has_seal[1];
       WHEN(!HAS_RULE(lease_needs_all_controllers), lease_ticks[_pid] = 2)
     }
#define ASK_PEER(offset) d_step { \
    WHEN(HAS_RULE(lease_adopts_seal) && has_seal[(_pid + offset) % 3], \
         has_reported_seal[_pid] = true); \
    lease_ticks[_pid] = 2 }
  :: ASK_PEER(1) :: ASK_PEER(2)
  :: d_step {
       !has_seal[_pid] && !has_reported_seal[_pid] &&
           (lease_ticks[_pid] > 0 || !HAS_RULE(write_needs_layer_lease)) ->
       CHECK(sealed_layer, !is_created)
     }
  od
}

active proctype run_clock() {
  byte replica;
end:
  do
  :: d_step {
       for (replica : 0 .. 2) { WHEN(lease_ticks[replica] > 0, lease_ticks[replica]--) }
       replica = 0;
       WHEN(tick_count < 2, tick_count++)
     }
  :: controller_has_seal[1] = controller_has_seal[0]
  od
}

active proctype run_creation() {
  controller_has_seal[0] = true;
  d_step { INFORMED_COUNT >= (HAS_RULE(creation_awaits_majority) -> 2 : 1) -> tick_count = 0 }
  d_step {
    INFORMED_COUNT == 3 || tick_count == 2 || !HAS_RULE(creation_awaits_expiry) ->
    is_created = true;
    REPORT_REACHED(INFORMED_COUNT == 2, created_beside_lagging_replica)
  }
}
