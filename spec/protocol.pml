/* One block under the protocol of docs/design/protocol.md; see README.md. Every step is one d_step.
 * Parameters: d is a disk, r a round, w a write, E an epoch, V a version. (Spin rejects an inline
 * parameter whose name is a prefix of a field in its argument, hence the capitals.) */
#include "macros.pml"
#include "disk_sets.pml"
#include "parameters.pml"
#include "map.pml"
#include "round.pml"
#include "replica.pml"
#include "properties.pml"
#include "client.pml"
#include "synchronization.pml"
#include "controller.pml"
#include "faults.pml"
