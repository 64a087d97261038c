/* Faults of servers and disks. Loss, delay and reordering of messages need no step of their own. */

byte restart_count;
byte cold_start_count;
byte stall_count;
hidden byte disk_index;

inline stop_shard(d) {
  end_stall(d);
  end_synchronizations_of(d);
  rounds[0].admitted = rounds[0].admitted & ~BIT(d);
  rounds[CLIENT_COUNT - 1].admitted = rounds[CLIENT_COUNT - 1].admitted & ~BIT(d)
}

/* The answers that the shard has sent remain in their rounds. */
inline restart_shard(revision, d) {
  shard_start[d] = revision;
  peer_start[d] = (HAS_RULE(own_start_revision) -> revision : 0);
  view_epoch[d] = (HAS_RULE(start_revision) -> map_epoch : 0);
  offered_disks = offered_disks & ~BIT(d);
  known_generation[d] = (HAS_RULE(generation_from_map) -> map_generation : 0);
  WHEN(HAS_RULE(start_unverified), verified_disks = verified_disks & ~BIT(d));
  WHEN(!HAS_RULE(durable_before_answer), stored_version[d] = 0)
}

inline restart_server(d) {
  stop_shard(d);
  map_revision++;
  restart_shard(map_revision, d);
  normalize_revisions();
  failed_disks = failed_disks & ~BIT(d)
}

inline restart_cluster() {
  cold_start_count++;
  for (disk_index : 0 .. DISK_COUNT - 1) { stop_shard(disk_index) }
  map_revision++;
  FOR_EACH_DISK(restart_shard, map_revision);
  normalize_revisions()
}

inline roll_back_disk(d, V) {
  rollback_count++;
  restart_server(d);
  stored_version[d] = V;
  corrupt_disks = corrupt_disks & ~BIT(d);
  rolled_back_disks = rolled_back_disks | BIT(d)
}

inline corrupt_block(d) {
  corruption_count++;
  corrupt_disks = corrupt_disks | BIT(d);
  WHEN(!HAS_RULE(corrupt_keeps_version), stored_version[d] = 0)
}

/* A stalled disk answers tables without its admitted write, which it may store at any later time.
 * The requests that it refuses are lost messages. Needs SPLIT_WRITES=1. */
inline stall_disk(d) {
  stall_count++;
  stalled_disks = stalled_disks | BIT(d);
  expired_version = rounds[0].version;
  WHEN(HAS_RULE(expired_write_unacknowledged), rounds[0].admitted = rounds[0].admitted & ~BIT(d))
}

inline complete_expired_write(d) {
  REPORT_REACHED(expired_version > stored_version[d] && map_epoch == EPOCH_COUNT - 1,
                 late_completion);
  store_version(d, expired_version, true);
  end_stall(d)
}

#define CAN_FAIL(d) \
  (failure_count < FAILURES && IS_SERVED(d) && (!REPAIR_ONLY || acknowledged_version > 0))

active [DISK_COUNT] proctype inject_faults() {
end:
  do
  :: d_step { restart_count < RESTARTS -> restart_count++; restart_server(DISK) }
  :: d_step { stall_count < STALLS && IS_UPDATE(0) && CONTAINS(rounds[0].admitted, DISK) &&
              (stalled_disks == 0 || expired_version == rounds[0].version) -> stall_disk(DISK) }
  :: d_step { CONTAINS(stalled_disks, DISK) -> complete_expired_write(DISK) }
  :: d_step { cold_start_count < COLD_STARTS && DISK == 0 -> restart_cluster() }
  :: d_step { rollback_count < ROLLBACKS && stored_version[DISK] > 0 -> roll_back_disk(DISK, 0) }
  :: d_step { rollback_count < ROLLBACKS && stored_version[DISK] > issued_version[0] ->
       roll_back_disk(DISK, issued_version[0]) }
  :: d_step { CAN_FAIL(DISK) ->
       failure_count++; stop_shard(DISK);
       failed_disks = failed_disks | BIT(DISK) }
  :: d_step { !CORRUPTS_ALL && corruption_count < CORRUPTIONS && stored_version[DISK] > 0 ->
       corrupt_block(DISK) }
  :: d_step { CORRUPTS_ALL && corruption_count == 0 && DISK == 0 && acknowledged_version > 0 &&
              (READ_ERROR_DISKS == 0 || map_epoch == 0) ->
       corruption_count = CORRUPTIONS; corrupt_disks = HOLDERS }
  :: d_step { COUNT_DISKS(offline_disks) < OUTAGES && !CONTAINS(offline_disks, DISK) ->
       offline_disks = offline_disks | BIT(DISK) }
  od
}
