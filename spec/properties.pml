/* The properties, and the history that they need. A version identifies the data of its write. */

mtype:property = {
  all_properties,
  copy_count, no_stale_read, no_inversion, write_order, abandoned_write, no_lost_update,
  no_late_write, whole_block, intact_copy, fenced_epoch
};

#define IS_CHECKED(name) (PROPERTY == name || PROPERTY == all_properties)

byte acknowledged_version;  /* the highest one */
byte returned_version;      /* the highest one that a read returned, if it is above that */
byte base_version = 255;    /* the lowest one on which the second writer bases a partial write */
byte final_version = 255;   /* the result of its finality query */
byte rollback_count;
byte failure_count;
byte corruption_count;

#define COMPLETED_VERSION MAX(acknowledged_version, returned_version)
#define TRACKS_READS (IS_CHECKED(no_inversion) || (IS_CHECKED(write_order) && WRITE_COUNT > 1))
#define CHECKS_READS \
  (IS_CHECKED(no_stale_read) || IS_CHECKED(no_inversion) || IS_CHECKED(no_lost_update) || \
   IS_CHECKED(whole_block) || IS_CHECKED(fenced_epoch))

inline record_operation_start(r) {
  rounds[r].acknowledged_at_start = acknowledged_version;
  rounds[r].returned_at_start = returned_version
}

/* An absent block reads as zeros, like a trimmed one. */
#define IS_AS_NEW(V, expected) ((V) >= (expected) || ((V) == 0 && IS_TRIM(expected)))

inline check_read(r) {
  CHECK(no_stale_read, IS_AS_NEW(rounds[r].version, rounds[r].acknowledged_at_start));
  CHECK(no_inversion, IS_AS_NEW(rounds[r].version, rounds[r].returned_at_start));
  WHEN(TRACKS_READS && rounds[r].version > acknowledged_version,
       returned_version = MAX(returned_version, rounds[r].version));
  WHEN(VOLUME == READ_MODIFY_WRITE && rounds[r].version < base_version,
       base_version = rounds[r].version);
  REPORT_REACHED(rounds[r].version > acknowledged_version, unacknowledged_read)
}

inline check_write(r) {
  CHECK(fenced_epoch, rounds[r].generation >= entry[rounds[r].epoch].generation);
  CHECK(write_order, rounds[r].version > rounds[r].acknowledged_at_start &&
                     rounds[r].version > rounds[r].returned_at_start);
  /* With one client, write 0 has ended, possibly unacknowledged, before write 1 starts. */
  CHECK(abandoned_write, rounds[r].subject == 0 || rounds[r].version > issued_version[0]);
  REPORT_REACHED(rounds[r].subject == 1 && issued_version[0] > acknowledged_version,
                 write_after_abandoned);
  REPORT_REACHED(acknowledged_version > 0, second_write);
  REPORT_REACHED(rounds[r].epoch < map_epoch, stale_client_write);
  REPORT_REACHED(rounds[r].generation < MAX(map_generation, VERSION_GENERATION(issued_version[1])),
                 former_writer_write);
  acknowledged_version = MAX(acknowledged_version, rounds[r].version);
  WHEN(returned_version <= acknowledged_version, returned_version = 0)
}

/* The members that `health` does not count as copies. */
#define DAMAGED_DISKS \
  (failed_disks | corrupt_disks | \
   rolled_back_disks & (HAS_RULE(report_all_members) -> 255 : entry[map_epoch].current))
#define HOLDERS SELECT_DISKS(stored_version, >= acknowledged_version)

/* Three members hold the acknowledged version or a higher one, less one for each damaged member. */
#define HAS_ENOUGH_COPIES (COUNT_DISKS(MEMBERS(map_epoch) & (HOLDERS | DAMAGED_DISKS)) >= 3)

#define HAS_INTACT_COPY \
  ((MEMBERS(map_epoch) & HOLDERS & ~failed_disks & (~corrupt_disks | READ_ERROR_DISKS)) != 0)
#define HAS_WRITE_ABOVE_FINAL \
  ((MEMBERS(map_epoch) & SELECT_DISKS(stored_version, > final_version)) != 0)

#define INVARIANT_STEPS \
  :: d_step { IS_CHECKED(intact_copy) && acknowledged_version > 0 && !HAS_INTACT_COPY && \
              (rollback_count + failure_count + corruption_count < 3 || READ_ERROR_DISKS != 0) -> \
       CHECK(intact_copy, false) } \
  :: d_step { IS_CHECKED(no_late_write) && HAS_WRITE_ABOVE_FINAL -> \
       CHECK(no_late_write, false) } \
  :: d_step { IS_CHECKED(copy_count) && !HAS_ENOUGH_COPIES -> CHECK(copy_count, false) } \
  :: d_step { IS_CHECKED(no_lost_update) && acknowledged_version > base_version -> \
       CHECK(no_lost_update, false) }
