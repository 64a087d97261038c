/* When a disk may free its copy, for one version of one block that moves from ABC to TARGET. Any of
 * the first copies can be damaged unnoticed. A disk can misread for a while, drop a write, or fail
 * and return. No operator gives the block up. */

/* A bit for each disk, from 1 for A to 16 for E. */
#ifndef TARGET
#define TARGET 28
#endif
#ifndef MISREADS
#define MISREADS 2
#endif
#ifndef FAILURES
#define FAILURES 3
#endif
#ifndef DROPPED_WRITES
#define DROPPED_WRITES 1
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY last_copy
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  read_back_before_cutover, leaving_member_masks_damage, former_holder_keeps_copy,
  former_holder_awaits_read_back
};
mtype:property = { last_copy };

#define HAS_RULE(name) (REMOVED_RULE != name)
#define REPORT_REACHED(condition, name) \
  WHEN(condition, c_code { static int is_reported; if (!is_reported) puts("reached " #name); \
                           is_reported = 1; })
#define WHEN(condition, statements) if :: (condition) -> statements :: else fi

#define SOURCES 7
#define LEAVING (SOURCES & ~TARGET)

/* Sets of disks. A member of `has_version` without `has_bytes` stores a lost block. */
byte has_version = SOURCES, has_bytes = SOURCES, intact;
/* Those whose index shows the block as corrupt, and those that have not read their new copy. */
byte marked, unread;
byte misreading, failed, synchronized, complete, former_holders;
bool is_cut_over;
byte misread_count, failure_count, dropped_write_count;

#define READABLE (intact & ~misreading & ~failed)
#define SHOWS_DATA (has_bytes & ~marked & ~failed)
#define MASKING (HAS_RULE(leaving_member_masks_damage) -> has_bytes & LEAVING & ~failed : 0)
#define CAN_SYNCHRONIZE(disk) \
  (!is_cut_over && (disk & TARGET & ~failed) && ((SOURCES | synchronized) & ~failed))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
/* A cutover that all I/O waits for, and that frees only failed disks, has no read-back. */
#define IS_READ_BACK(disk) \
  (!(disk & unread) || !HAS_RULE(read_back_before_cutover) || \
   (HAS_TWO(LEAVING) && !(LEAVING & ~failed)))

inline store_copy(disk) {
  has_version = has_version | disk;
  has_bytes = has_bytes | disk;
  marked = marked & ~disk;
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
  assert(intact != 0)
}

proctype run_disk(byte disk) {
end:
  do
  :: atomic { !(disk & misreading) && misread_count < MISREADS ->
       misread_count++; misreading = misreading | disk }
  :: atomic { disk & misreading -> misreading = misreading & ~disk }
  :: atomic { disk & SOURCES & ~failed && failure_count < FAILURES ->
       failure_count++; failed = failed | disk }
  :: atomic { disk & failed -> failed = failed & ~disk }
  /* A client, a peer, the scrubber or the read-back reads the block. */
  :: atomic { disk & has_bytes & ~failed ->
       marked = (disk & READABLE -> marked & ~disk : marked | disk); unread = unread & ~disk }
  /* A restart forgets the mark, and the new copy is read back again. */
  :: atomic { disk & marked -> marked = marked & ~disk; unread = unread | disk & ~SOURCES }

  :: atomic { CAN_SYNCHRONIZE(disk) && !(disk & (SHOWS_DATA | complete)) && (READABLE & ~disk) ->
       store_copy(disk) }
  :: atomic { CAN_SYNCHRONIZE(disk) && !(disk & has_version) && !READABLE ->
       has_version = has_version | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & has_version & ~SOURCES) && IS_READ_BACK(disk) ->
       synchronized = synchronized | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & SHOWS_DATA) && IS_READ_BACK(disk) ->
       complete = complete | disk }
  :: atomic { CAN_SYNCHRONIZE(disk) && (disk & has_version) && !(SHOWS_DATA | MASKING) ->
       complete = complete | disk;
       WHEN(HAS_RULE(former_holder_keeps_copy), former_holders = former_holders | LEAVING & failed) }
  :: atomic { !is_cut_over && complete == TARGET ->
       is_cut_over = true;
       REPORT_REACHED(!(SOURCES & ~failed), cutover_without_sources) }

  :: atomic { is_cut_over && (disk & LEAVING & has_bytes & ~failed & ~former_holders) ->
       free_copy(disk) }
  :: atomic { is_cut_over && (disk & TARGET & ~failed & ~READABLE) && (former_holders & READABLE) ->
       store_copy(disk) }
  :: atomic { is_cut_over && (disk & former_holders & has_bytes & ~failed) &&
              (TARGET & (HAS_RULE(former_holder_awaits_read_back) -> READABLE : SHOWS_DATA)) ->
       REPORT_REACHED(intact == (disk | TARGET & ~SOURCES), restored_block);
       free_copy(disk) }
  od
}

init {
  atomic {
    select(intact : 1 .. SOURCES);
    run run_disk(1); run run_disk(2); run run_disk(4); run run_disk(8); run run_disk(16)
  }
}
