/* The two requests of a volume's deletion, beside a writer that needs no claim. Each request
 * arrives at any time, any number of times. Sessions are shared ones: an ordinary session's claim
 * has the effect of their open. */

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  preparation_fences, deletion_needs_preparation, open_cancels_preparation, open_checks_record
};
mtype:property = { all_properties, no_deleted_later_write };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

/* The record. Only the preparation raises the generation, so it also stands for last_claim. */
byte generation = 1;
bool is_pending, is_deleted;
/* The command. */
bool is_deletion_sent, has_failed;
/* The latest session, and whether one has written since the command failed. */
byte session_generation = 1;
bool has_later_write;

active proctype run_steps() {
end:
  do
  :: d_step { !is_deleted && generation == 1 && !is_pending -> is_pending = true;
              WHEN(HAS_RULE(preparation_fences), generation++) }
  :: d_step { is_pending && !has_failed -> is_deletion_sent = true }
  :: d_step { is_deletion_sent && !is_deleted &&
              (is_pending || !HAS_RULE(deletion_needs_preparation)) -> is_deleted = true;
              CHECK(no_deleted_later_write, !has_later_write);
              REPORT_REACHED(has_failed, late_deletion) }
  :: d_step { !has_failed -> has_failed = true }
  /* An open that a controller answers. */
  :: d_step { !is_deleted -> session_generation = generation;
              WHEN(HAS_RULE(open_cancels_preparation), is_pending = false) }
  /* An open from a record that the client has learned otherwise. */
  :: d_step { !is_deleted && (!is_pending || !HAS_RULE(open_checks_record)) ->
              session_generation = generation }
  :: d_step { !is_deleted && session_generation == generation -> has_later_write = has_failed;
              REPORT_REACHED(is_deletion_sent && has_failed, write_after_failure) }
  od
}
