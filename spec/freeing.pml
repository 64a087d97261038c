/* When a disk may free its copy, for one version of one block that moves from ABC to TARGET. Any of
 * the first copies can be damaged unnoticed, and any read can fail. A source can fail and return at
 * any time, and a disk can drop a write. No operator gives the block up. */

/* A bit for each disk, from 1 for A to 16 for E. */
#ifndef TARGET
#define TARGET 28
#endif
#ifndef DROPPED_WRITES
#define DROPPED_WRITES 1
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  read_back_before_cutover, leaving_member_masks_damage, former_holder_keeps_copy,
  former_holder_awaits_read_back
};

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define SOURCES 7
#define LEAVING (SOURCES & ~TARGET)

/* Sets of disks. A member of `has_version` without `has_bytes` stores a lost block. */
byte has_version = SOURCES, has_bytes = SOURCES, intact;
/* Those that have not read their new copy back. */
byte unread;
byte failed, synchronized, complete, former_holders;
bool is_cut_over;
byte dropped_write_count;

#define READABLE (intact & ~failed)
/* A table can show any stored block as intact, and as corrupt unless its disk masks that. */
#define STORING (has_bytes & ~failed)
#define MASKING (HAS_RULE(leaving_member_masks_damage) -> STORING & LEAVING : 0)
#define CAN_SYNCHRONIZE(disk) \
  (!is_cut_over && (disk & TARGET & ~failed & ~complete) && ((SOURCES | synchronized) & ~failed))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
/* A cutover that all I/O waits for, and that frees only failed disks, has no read-back. */
#define IS_READ_BACK(disk) \
  (!(disk & unread) || !HAS_RULE(read_back_before_cutover) || \
   (HAS_TWO(LEAVING) && !(LEAVING & ~failed)))

inline store_copy(disk) {
  has_version = has_version | disk;
  has_bytes = has_bytes | disk;
  unread = unread | disk;
  if
  :: intact = intact | disk
  :: dropped_write_count < DROPPED_WRITES -> dropped_write_count++; intact = intact & ~disk
  fi
}

inline free_copy(disk) {
  has_version = has_version & ~disk;
  has_bytes = has_bytes & ~disk;
  intact = intact & ~disk;
  /* The property `last_copy`. */
  assert(intact != 0)
}

proctype run_disk(byte disk) {
end:
  do
  :: atomic { disk & SOURCES -> failed = failed ^ disk }
  :: atomic { disk & unread & READABLE -> unread = unread & ~disk }

  :: atomic { CAN_SYNCHRONIZE(disk) && (READABLE & ~disk) -> store_copy(disk) }
  :: atomic { CAN_SYNCHRONIZE(disk) -> has_version = has_version | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & has_version & ~SOURCES) && IS_READ_BACK(disk) ->
       synchronized = synchronized | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & has_bytes) && IS_READ_BACK(disk) ->
       complete = complete | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & has_version) && !MASKING ->
       complete = complete | disk;
       WHEN(HAS_RULE(former_holder_keeps_copy), former_holders = former_holders | LEAVING & failed) }
  :: atomic { !is_cut_over && complete == TARGET ->
       is_cut_over = true;
       REPORT_REACHED(!(SOURCES & ~failed), cutover_without_sources) }

  :: atomic { is_cut_over && (disk & LEAVING & STORING & ~former_holders) -> free_copy(disk) }
  :: atomic { is_cut_over && (disk & TARGET & ~failed) && (former_holders & READABLE) ->
       REPORT_REACHED(!(TARGET & intact), restored_block);
       store_copy(disk) }
  :: atomic { is_cut_over && (disk & former_holders & STORING) &&
              (TARGET & (HAS_RULE(former_holder_awaits_read_back) -> READABLE : STORING)) ->
       free_copy(disk) }
  od
}

init {
  atomic {
    select(intact : 1 .. SOURCES);
    run run_disk(1); run run_disk(2); run run_disk(4); run run_disk(8); run run_disk(16)
  }
}
