/* Commits of the map, faults, the invariant and the initial step. */

hidden byte disk, epoch, answering_disks, voters, commit;
hidden byte reported_copies[MAXIMUM_DISK_COUNT];

/* Checks every copy that a read or a ballot could select, from every read quorum of every epoch. */
inline check_selectable_copies() {
  for (epoch : 0 .. map_epoch) {
    answering_disks = ANSWERING_DISKS(epoch);
    voters = answering_disks & current_set[epoch] & ~unverified_disks;
    if
    :: IS_READ_QUORUM(answering_disks, voters, epoch) ->
       for (disk : 0 .. DISK_COUNT - 1) { reported_copies[disk] = COPY_AT(disk, epoch) }
       for (disk : 0 .. DISK_COUNT - 1) {
         if
         :: CONTAINS(answering_disks, disk) &&
            REACHES_FLOOR(voters & SELECT_DISKS(reported_copies, <= (reported_copies[disk] | 3))) ->
            CHECK(no_stale_read, VALUE(reported_copies[disk]) >= completed_value);
            CHECK(stable_block, !is_decided || VALUE(reported_copies[disk]) == decided_value)
         :: else
         fi
       }
    :: else
    fi
  }
  skip
}

/* The answers that the disks have sent remain in their operations. */
inline restart_disks(set) {
  map_revision++;
  ballot_before_start[map_revision] = MAX(ballot_versions[0], ballot_versions[1]);
  WHEN((synchronization.target_set & (set)) != 0, end_synchronization());
  for (disk : 0 .. DISK_COUNT - 1) {
    if
    :: CONTAINS(set, disk) ->
       advance_view(disk, map_epoch);
       known_generation[disk] = map_generation;
       promise[disk] = 0;
       peer_start[disk] = map_revision
    :: else
    fi
  }
  failed_disks = failed_disks & ~(set);
  unverified_disks = unverified_disks | (set)
}

inline forget_unusable_copies() {
  for (disk : 0 .. DISK_COUNT - 1) { WHEN(!CAN_ROLL_BACK, previous_copy[disk] = 0) }
  WHEN(!CAN_ROLL_BACK, rollback_count = ROLLBACKS)
}

#define RESTARTABLE_DISKS (member_set[map_epoch] & RESTARTED_DISKS)

proctype inject_restarts(byte d) {
end:
  do
  :: atomic {
       map_revision < RESTARTS && map_epoch >= RESTART_EPOCH && CONTAINS(RESTARTABLE_DISKS, d) ->
       if
       :: d_step { restart_disks(BIT(d)) }
       :: d_step { restart_disks(RESTARTABLE_DISKS) }
       fi;
       if
       :: skip
       :: rollback_count < ROLLBACKS && stored_copy[d] != previous_copy[d] ->
          if :: stored_copy[d] = 0 :: stored_copy[d] = previous_copy[d] fi;
          previous_copy[d] = 0;
          rollback_count++
       fi;
       skip;
       d_step { forget_unusable_copies() }
     }
  od
}

bool have_disks_failed = (FAILED_DISKS == 0);

proctype run_environment() {
end:
  do
  :: d_step { completed_value > 0 || is_decided -> check_selectable_copies() }
  :: d_step { write_count < WRITES ->
       sent_writes[write_count] =
         MAKE_COPY(WRITE_VERSION(map_generation, write_count + 1), write_count + 1);
       write_count++;
       is_decided = false;
       decided_value = 0 }
  :: d_step { map_generation < TAKEOVERS && write_count > 0 -> map_generation++ }
  :: d_step { !have_disks_failed ->
       WHEN((synchronization.target_set & FAILED_DISKS) != 0, end_synchronization());
       failed_disks = FAILED_DISKS;
       have_disks_failed = true }
  :: d_step { map_epoch < LAST_EPOCH && have_disks_failed &&
              (IS_MOVING(map_epoch + 1) || synchronized_disks == write_set[map_epoch]) ->
       map_epoch++;
       REPORT_REACHED(!IS_MOVING(map_epoch) && completed_value > 0, cutover);
       entry_generation[map_epoch] = map_generation;
       synchronized_disks = 0 }
  od
}

inline derive_entries() {
  current_set[0] = ABC;
  write_set[0] = ABC;
  member_set[0] = ABC;
  common_set[0] = ABC;
  for (epoch : 1 .. LAST_EPOCH) {
    commit = (epoch == 1 -> COMMIT_1 : (epoch == 2 -> COMMIT_2 : COMMIT_3));
    if
    :: commit == CUTOVER ->
       current_set[epoch] = write_set[epoch - 1];
       write_set[epoch] = current_set[epoch];
       member_set[epoch] = current_set[epoch];
       common_set[epoch] = current_set[epoch]
    :: else ->
       current_set[epoch] = current_set[epoch - 1];
       write_set[epoch] = commit;
       member_set[epoch] = member_set[epoch - 1] | commit;
       common_set[epoch] = common_set[epoch - 1] & commit;
       transition_epochs = transition_epochs | BIT(epoch)
    fi;
    for (disk : 0 .. DISK_COUNT - 1) {
      JOIN_EPOCH(disk, epoch) =
        (CONTAINS(member_set[epoch - 1], disk) -> JOIN_EPOCH(disk, epoch - 1) : epoch)
    }
  }
  skip
}

init {
  byte d, o, E;
  atomic {
    d_step { derive_entries() };
    for (d : 0 .. DISK_COUNT - 1) {
      WHEN(RESTARTS > 0, run inject_restarts(d));
      for (E : 0 .. LAST_EPOCH) {
        WHEN(CONTAINS(member_set[E], d),
             run deliver_delayed_messages(d, E); run run_synchronizations(d, E))
      }
    }
    for (o : 0 .. OPERATIONS - 1) {
      run end_operations(o);
      for (E : 0 .. LAST_EPOCH) { WHEN(CONTAINS(OPERATION_EPOCHS, E), run start_operations(o, E)) }
      for (d : 0 .. DISK_COUNT - 1) { run serve_operation(o, d) }
    }
    /* Spin tries the last process first, so it checks the invariant when it reaches a state. */
    run run_environment()
  }
}
