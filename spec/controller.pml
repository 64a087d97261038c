/* Any number of controllers. Each change is a compare-and-swap, so it is one step, and a controller
 * can retarget or cancel at any point of another controller's transition. */

byte transition_count;

#define TARGET \
  (transition_count == 0 -> TARGET_1 : \
   (transition_count == 1 -> TARGET_2 : (transition_count == 2 -> TARGET_3 : 0)))

inline commit_entry(new_current, new_next) {
  entry[map_epoch + 1].current = new_current;
  entry[map_epoch + 1].next = new_next;
  entry[map_epoch + 1].generation = map_generation;
  map_epoch++
}

inline start_transition() {
  if
  :: IS_MOVING(map_epoch) && HAS_RULE(retain_former_next) ->
     entry[map_epoch + 1].retained[0] = entry[map_epoch].next;
     entry[map_epoch + 1].retained[1] = entry[map_epoch].retained[0]
  :: else
  fi;
  commit_entry(entry[map_epoch].current, TARGET);
  WHEN(HAS_RULE(cutover_same_epoch), synchronized_disks = 0);
  transition_count++
}

inline cut_over() {
  REPORT_REACHED(acknowledged_version > 0, cutover);
  REPORT_REACHED(acknowledged_version > 0 && entry[map_epoch].retained[0] != 0, retarget_cutover);
  commit_entry(entry[map_epoch].next, 0);
  synchronized_disks = 0
}

active proctype run_controllers() {
end:
  do
  INVARIANT_STEPS
  :: d_step { TARGET != 0 && (!REPAIR_ONLY || failure_count + rollback_count == FAILURES + ROLLBACKS) ->
       start_transition() }
  :: d_step { IS_MOVING(map_epoch) && PENDING_DISKS == 0 -> cut_over() }
  od
}
