/* What a read may return, and what a synchronization must ask, beside a takeover; see README.md.
 * Parameters: d is a disk, o an operation, E an epoch, C a copy. */
#include "macros.pml"
#include "disk_sets.pml"
#include "visibility/parameters.pml"
#include "visibility/replica.pml"
#include "visibility/operation.pml"
#include "visibility/synchronization.pml"
#include "visibility/environment.pml"
